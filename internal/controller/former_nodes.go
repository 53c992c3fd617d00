package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// formerNode is an address outside the ring at which a node that a recovery has abandoned may run.
// Such nodes may have a leader and quorums of their own, and then never ask this leader.
type formerNode struct {
	// conflictSince is as in nodeRecord.
	conflictSince, nextProbeAt time.Duration
	isProbing                  bool
}

// watchAddress has address probed, until no node from before the last recovery answers there.
func (l *leader) watchAddress(address string) {
	if l.formerNodes[address] == nil && len(l.formerNodes) < 2*placement.MaxAbandonedAddresses {
		l.formerNodes[address] = &formerNode{}
	}
}

func (l *leader) probeFormerNodes() {
	for _, address := range l.getPlacement().AbandonedAddresses {
		l.watchAddress(address)
	}
	for _, address := range slices.Sorted(maps.Keys(l.formerNodes)) {
		if node := l.formerNodes[address]; !node.isProbing && l.config.Loop.Now() >= node.nextProbeAt {
			node.isProbing = true
			l.formerNodeProbes.addRequest(func(finish func()) { l.probeFormerNode(address, node, finish) })
		}
	}
}

// probeFormerNode asks before it announces this leader, since the address may now belong to another cluster.
func (l *leader) probeFormerNode(address string, node *formerNode, finish func()) {
	c := l.replica.controller
	node.nextProbeAt = l.config.Loop.Now() + l.config.DemoteAfter
	handleReply := func(reply *wire.InspectReply, err error) {
		node.isProbing = false
		l.checkForEarlierGroup(&node.conflictSince, reply)
		if !l.isStopped && err == nil && reply.ClusterID == l.getRing().ClusterID && reply.RingVersion < l.getPlacement().IncarnationVersion {
			callNode(c, address, l.newAnnouncement(), l.config.DemoteAfter, func(*wire.InspectReply, error) {})
		} else if !slices.Contains(l.getPlacement().AbandonedAddresses, address) {
			delete(l.formerNodes, address)
		}
		finish()
	}
	if l.isStopped || l.getRing().FindNodeByAddress(address) != nil {
		// A member gets announcements.
		handleReply(nil, errNoReplyYet)
	} else {
		callNode(c, address, &wire.Inspect{}, l.config.DemoteAfter, handleReply)
	}
}

// reportEarlierLeader passes the announcement of an earlier Raft group to this node's leader, which may not know its address.
func (l *leaderClient) reportEarlierLeader(announcement wire.Inspect) {
	if current := l.controller.getLeader(); current != nil {
		current.watchAddress(announcement.LeaderAddress)
	} else if !announcement.IsForwarded && l.getLeaderAddress() != "" {
		announcement.IsForwarded = true
		l.link.connection.Send(&announcement)
	}
}
