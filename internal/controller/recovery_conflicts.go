package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// A recovery cannot tell a lost node from one behind a partition. If the two sides meet again, neither adopts the
// other's ring, and one stops and keeps its data directories. journal/bug-recover-erases-data.md has the rules.

// conflictName holds the reason why the node's Raft group has stopped in favor of an earlier one.
const conflictName = "controller/conflict"

const keptDirectoryAdvice = "keep the data directory, which may hold saved writes that the other nodes lack; to rejoin them, start this node with another, empty one"

const abandonedConflict = "ringkv recover gave this node up as lost, and the cluster has gone on without it"

// CheckRing reports whether the host may adopt next. It may not if next follows a recovery that has abandoned this
// disk, which also stops a node that has just started, or has replaced the Raft group whose leader the node still hears.
func (c *Controller) CheckRing(next *ring.Ring) bool {
	current := c.config.Host.GetRing()
	if current == nil || current.Incarnation == next.Incarnation {
		return true
	}
	isAbandoned := current.FindNodeByDisk(c.diskID) != nil && next.FindNodeByDisk(c.diskID) == nil
	if isAbandoned && c.hasJustStarted() {
		c.config.Loop.Defer(func() { c.failAsSeparated(abandonedConflict) })
	}
	return !isAbandoned && !c.client.followsOtherGroup(next.Version)
}

func (c *Controller) failAsSeparated(conflict string) {
	if !c.isClosed {
		c.fail(fmt.Errorf("%w: %s; %s", ErrSeparated, conflict, keptDirectoryAdvice))
	}
}

// hasJustStarted reports whether the leader of a later Raft group may not have announced itself to this process yet.
// Lost nodes that start again together may elect a leader first, which must not count against their recovery.
func (c *Controller) hasJustStarted() bool {
	return c.config.Loop.Now()-c.startedAt < 3*c.config.DemoteAfter
}

// getLeaderRingVersion returns the ring version of a leader that was heard recently. It is zero if there is none, or if the node has just started.
func (l *leaderClient) getLeaderRingVersion() uint64 {
	if l.link == nil || l.config.Loop.Now()-l.link.heardAt > l.getLinkTimeout() || l.controller.hasJustStarted() {
		return 0
	}
	return l.link.ringVersion
}

// followsOtherGroup reports whether the node has a leader whose Raft group is not that of ringVersion.
func (l *leaderClient) followsOtherGroup(ringVersion uint64) bool {
	followed := l.getLeaderRingVersion()
	return followed != 0 && placement.GetGroup(followed) != placement.GetGroup(ringVersion)
}

// findConflict returns why a recovery separates the sender of heartbeat from this leader, or "".
func (l *leader) findConflict(heartbeat *wire.Heartbeat) string {
	current, diskID := l.getPlacement(), heartbeat.Report.DiskID
	switch {
	case placement.GetGroup(heartbeat.RingVersion) > placement.GetGroup(current.Ring.Version):
		return "ringkv recover restarted the controller for this node, but an earlier one still has a leader at " + l.config.Address
	case heartbeat.AdmittedDiskID == diskID && heartbeat.RingVersion < current.IncarnationVersion && current.Ring.FindNodeByDisk(diskID) == nil:
		return abandonedConflict
	default:
		return ""
	}
}

// handleConflict stops the node, unless its own side may still have a leader.
func (l *leaderClient) handleConflict(redirect *wire.Redirect) {
	c := l.controller
	switch {
	case redirect.IsGroupStopping:
		l.stop()
		l.config.Store.PutMetadata(conflictName, []byte(redirect.Conflict))
		l.config.Store.Sync(func() { c.fail(c.loadConflict()) })
	case c.hasLostLeader() || c.hasJustStarted() && redirect.RingVersion > c.getRingVersion():
		c.failAsSeparated(redirect.Conflict)
	default:
		l.retryLater(leaderCandidate{}, fmt.Errorf("%w: %s", ErrSeparated, redirect.Conflict))
	}
}

// loadConflict returns an error if the node's Raft group has stopped in favor of an earlier one.
func (c *Controller) loadConflict() error {
	if conflict := c.config.Store.GetMetadata(conflictName); conflict != nil {
		return fmt.Errorf("%w: %s; %s; to run the recovered side instead, stop the others and start this node once with --skip-disk-verification",
			ErrSeparated, conflict, keptDirectoryAdvice)
	}
	return nil
}

// checkForEarlierGroup takes the reply of node to an announcement, which may be nil. If the node keeps following the
// leader of an earlier Raft group, this leader stops that node if most members report here, and else its own side.
func (l *leader) checkForEarlierGroup(node *nodeRecord, reply *wire.InspectReply) {
	current, now := l.getRing(), l.config.Loop.Now()
	if l.isStopped || reply == nil || reply.ClusterID != current.ClusterID || reply.LeaderRingVersion == 0 ||
		placement.GetGroup(reply.LeaderRingVersion) >= placement.GetGroup(current.Version) {
		node.conflictSince = 0
		return
	}
	// A leader that resumes from a pause leads itself until it notices that it has no majority.
	if node.conflictSince = cmp.Or(node.conflictSince, now); now-node.conflictSince < l.config.DemoteAfter {
		return
	}
	reportingCount := 0
	for _, member := range current.Nodes {
		if l.detector.isReporting(l.getRecord(member.ID)) {
			reportingCount++
		}
	}
	if 2*reportingCount > len(current.Nodes) {
		conflict := fmt.Sprintf("ringkv recover gave this node up as lost, and %d of %d nodes follow the restarted controller at %s", reportingCount, len(current.Nodes), l.config.Address)
		request := &wire.Inspect{ClusterID: current.ClusterID, RingVersion: current.Version, Conflict: conflict}
		callNode(l.replica.controller, reply.Address, request, l.config.DemoteAfter, func(*wire.InspectReply, error) {})
		return
	}
	conflict := fmt.Sprintf("ringkv recover restarted the controller for this node without node %s, which still has the leader of an earlier one", reply.Address)
	for _, open := range slices.SortedFunc(maps.Values(l.sessions), compareSessions) {
		if placement.GetGroup(open.heartbeat.RingVersion) == placement.GetGroup(current.Version) {
			l.rejectSession(open, &wire.Redirect{Conflict: conflict, IsGroupStopping: true})
		}
	}
}

// handleStopRequest stops a node whose Raft group the sender of request has replaced.
func (c *Controller) handleStopRequest(request *wire.Inspect) {
	if request.ClusterID == c.getClusterID() && c.client.followsOtherGroup(request.RingVersion) && c.getRingVersion() < request.RingVersion {
		c.failAsSeparated(request.Conflict)
	}
}
