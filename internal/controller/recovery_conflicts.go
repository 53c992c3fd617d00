package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A recovery cannot tell a lost node from one behind a partition. If the two sides meet again, neither adopts the
// other's ring, and one stops and keeps its data directories. journal/bugs/recovery/recover-erases-data.md has the rules.

// conflictName holds the reason why the node's side has stopped for good.
const conflictName = "controller/conflict"

const keptDirectoryAdvice = "keep the data directory, which may hold saved writes that the other nodes lack; to rejoin them, start this node with another, empty one"

const abandonedConflict = "ringkv recover gave this node up as lost, and the cluster has gone on without it"

// CheckRing reports whether the host may adopt next. It may not if next follows a recovery that has abandoned this
// disk, which also suspends a node without an established leader, or has replaced the Raft group whose leader the node still hears.
func (c *Controller) CheckRing(next *ring.Ring) bool {
	current := c.config.Host.GetRing()
	if current == nil || current.Incarnation == next.Incarnation {
		return true
	}
	isAbandoned := current.FindNodeByDisk(c.diskID) != nil && next.FindNodeByDisk(c.diskID) == nil
	if isAbandoned {
		c.config.Loop.Defer(func() { c.client.suspendNode(abandonedConflict, next.Version) })
	}
	return !isAbandoned && !c.client.followsOtherGroup(next.Version)
}

func (c *Controller) failAsSeparated(conflict string) {
	if !c.isClosed {
		c.fail(fmt.Errorf("%w: %s; %s", ErrSeparated, conflict, keptDirectoryAdvice))
	}
}

// getLeaderRingVersion returns the ring version of an established leader that was heard recently, or zero.
func (l *leaderClient) getLeaderRingVersion() uint64 {
	if l.link == nil || l.config.Loop.Now()-l.link.heardAt > l.getLinkTimeout() || !l.hasEstablishedLeader() {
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
	if redirect.IsGroupStopping || redirect.IsFinal {
		c.stopPermanently(redirect.Conflict)
		return
	}
	l.retryLater(leaderCandidate{}, fmt.Errorf("%w: %s", ErrSeparated, redirect.Conflict))
	if redirect.RingVersion > c.getRingVersion() {
		l.suspendNode(redirect.Conflict, redirect.RingVersion)
	} else if c.hasLostLeader() {
		c.failAsSeparated(redirect.Conflict)
	}
}

// stopPermanently stores conflict, or a supervisor would restart the node and it would serve clients again.
func (c *Controller) stopPermanently(conflict string) {
	c.client.stop()
	c.config.Store.PutMetadata(conflictName, []byte(conflict))
	stop := func() {
		if !c.isClosed {
			c.fail(c.loadConflict())
		}
	}
	c.config.Store.Sync(stop)
	// The disk may hang.
	c.config.Loop.After(c.config.getHeartbeatInterval(), stop)
}

// loadConflict returns an error if the node's side has stopped for good.
func (c *Controller) loadConflict() error {
	if conflict := c.config.Store.GetMetadata(conflictName); conflict != nil {
		return fmt.Errorf("%w: %s; %s; to run this node's side instead, stop the others and start this node once with --skip-disk-verification",
			ErrSeparated, conflict, keptDirectoryAdvice)
	}
	return nil
}

// prevailsOver reports whether this side goes on, whatever the state of an abandoned node with ringVersion.
func (l *leader) prevailsOver(ringVersion uint64) bool {
	current := l.getRing()
	return ringVersion < current.Version &&
		(placement.GetGroup(ringVersion) == placement.GetGroup(current.Version) || 2*l.countRecentMembers() > len(current.Nodes))
}

// countRecentMembers counts the members that have been up on this side within the grace period, so that a restart changes nothing.
func (l *leader) countRecentMembers() (recentCount int) {
	// A new leader knows of no longer outage than ReplaceAfter.
	maxDowntime := min(l.config.getConflictGrace(), l.config.ReplaceAfter)
	for _, member := range l.getRing().Nodes {
		node := l.getRecord(member.ID)
		if l.detector.isReporting(node) ||
			member.DiskID != placement.AbandonedDiskID && node.conflictSince == 0 && l.detector.getDowntime(node) < maxDowntime {
			recentCount++
		}
	}
	return recentCount
}

// hasEarlierGroupGoneOn reports whether the sender of reply has recently had an established leader of an earlier Raft group, while this group existed.
func (l *leader) hasEarlierGroupGoneOn(reply *wire.InspectReply) bool {
	heardAt := l.config.Loop.Now() + reply.RemainingGrace - l.config.getConflictGrace()
	return placement.GetGroup(reply.RingVersion) < placement.GetGroup(l.getRing().Version) && reply.RemainingGrace > 0 && heardAt > l.replica.firstLeaderAt
}

// checkForEarlierGroup takes the reply of a node that does not report, which may be nil. If the node keeps following the
// leader of an earlier Raft group, this leader stops that node if it has most members, and else its own side.
func (l *leader) checkForEarlierGroup(conflictSince *time.Duration, reply *wire.InspectReply) {
	current, now := l.getRing(), l.config.Loop.Now()
	if l.isStopped || reply == nil || reply.ClusterID != current.ClusterID || !l.hasEarlierGroupGoneOn(reply) {
		*conflictSince = 0
		return
	}
	*conflictSince = cmp.Or(*conflictSince, now)
	if l.prevailsOver(reply.RingVersion) {
		conflict := fmt.Sprintf("ringkv recover gave this node up as lost, and %d of %d nodes follow the restarted controller at %s",
			l.countRecentMembers(), len(current.Nodes), l.config.Address)
		request := &wire.Inspect{ClusterID: current.ClusterID, RingVersion: current.Version, Conflict: conflict}
		callNode(l.replica.controller, reply.Address, request, l.config.DemoteAfter, func(*wire.InspectReply, error) {})
		return
	}
	// The delay lets this side's members report to a new leader, and the other side's leader see whom it loses.
	if now-*conflictSince < l.config.DemoteAfter {
		return
	}
	conflict := fmt.Sprintf("ringkv recover restarted the controller for this node without node %s, which has gone on under an earlier one", reply.Address)
	for _, open := range slices.SortedFunc(maps.Values(l.sessions), compareSessions) {
		if placement.GetGroup(open.heartbeat.RingVersion) == placement.GetGroup(current.Version) {
			l.rejectSession(open, &wire.Redirect{Conflict: conflict, IsGroupStopping: true})
		}
	}
}

// handleStopRequest stops a node whose Raft group the sender of request has replaced.
func (c *Controller) handleStopRequest(request *wire.Inspect) {
	if request.ClusterID == c.getClusterID() && c.client.followsOtherGroup(request.RingVersion) && c.getRingVersion() < request.RingVersion {
		c.stopPermanently(request.Conflict)
	}
}
