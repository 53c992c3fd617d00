// Package health judges nodes. On the leader, FailureDetector finds the silent nodes and LagDetector the slow ones.
// On every node, ImpairmentDetector finds a stalled disk and unreachable neighbors. None of them changes the ring.
package health

import (
	"time"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Liveness is the state of a node at the last FailureDetector.UpdateLiveness.
type Liveness struct {
	IsReporting, IsSteady, IsSilent bool
	// IsReplicaExpired means that another node may take its controller replica, and IsExpired that others may take its arc.
	IsReplicaExpired, IsExpired bool
}

// Node holds the times at which a leader has heard one node. Only a FailureDetector changes it.
type Node struct {
	hasSession, hasHadSession bool
	heardAt                   time.Duration
	// reportingSince is the time of the first heartbeat after a silence or a new session.
	reportingSince time.Duration
	// upAt and usableAt are the starts of the two durations of a replicated.Outage.
	upAt, usableAt time.Duration
	liveness       Liveness
}

// GetLiveness returns the result of the last FailureDetector.UpdateLiveness.
func (n *Node) GetLiveness() Liveness { return n.liveness }

// NewNode returns a node that counts as heard now. It continues the timers of outage, which an earlier
// leader has measured. For example, a node that was down for 2 min expires 3 min later, however long the election took.
func (d *FailureDetector) NewNode(outage replicated.Outage) *Node {
	now := d.config.Loop.Now()
	return &Node{heardAt: now, upAt: now - outage.Down, usableAt: now - outage.Unusable}
}

// RecordSessionStart notes an established session. A first contact keeps a grace period going, since other nodes may still be starting.
func (d *FailureDetector) RecordSessionStart(node *Node) {
	if !node.hasHadSession && d.config.Loop.Now() < d.graceEndsAt {
		d.ExtendGrace(2 * d.config.DemoteAfter)
	}
	node.hasSession, node.hasHadSession = true, true
}

// RecordSessionEnd notes that node has no session any more.
func (d *FailureDetector) RecordSessionEnd(node *Node) { node.hasSession = false }

// RecordHeartbeat notes a heartbeat on the session of node. isFirst means that it has established the session.
func (d *FailureDetector) RecordHeartbeat(node *Node, isFirst bool) {
	invariant.Check(node.hasSession, "a heartbeat counts for a node without a session")
	if isFirst || !d.IsReporting(node) {
		node.reportingSince = d.config.Loop.Now()
	}
	node.heardAt = d.config.Loop.Now()
}

// EndOutage restarts the downtime of node at its last heartbeat and, if it isUsable, also the time for which it was unusable.
func (d *FailureDetector) EndOutage(node *Node, isUsable bool) {
	if node.upAt = node.heardAt; isUsable {
		node.usableAt = node.heardAt
	}
}

// MeasureOutage returns the timers of node that are worth replicating. Each counts from Config.DemoteAfter until Config.ReplaceAfter.
func (d *FailureDetector) MeasureOutage(node *Node) replicated.Outage {
	getElapsed := func(since time.Duration) time.Duration {
		if elapsed := d.config.Loop.Now() - since; elapsed > d.config.DemoteAfter {
			return min(elapsed.Truncate(d.config.GetHeartbeatInterval()), d.config.ReplaceAfter)
		}
		return 0
	}
	return replicated.Outage{Down: getElapsed(node.upAt), Unusable: getElapsed(node.usableAt)}
}

// ObserveReporting returns the input for a placement decision about a node that IsReporting with report.
func (d *FailureDetector) ObserveReporting(node *Node, report wire.NodeReport) placement.Observation {
	return placement.Observation{
		IsReporting: true, IsSteady: d.isSteady(node), IsExpired: node.liveness.IsExpired, Downtime: d.GetDowntime(node),
		NeedsSpare: report.IsFull() && d.config.Loop.Now()-node.usableAt > d.config.ReplaceAfter, Report: report,
	}
}

// ObserveAbsent returns the input for a placement decision about any other node.
func (d *FailureDetector) ObserveAbsent(node *Node) placement.Observation {
	hasTimedOut := d.HasTimedOut(node)
	return placement.Observation{
		IsSuspected: d.isSuspected(node) && !d.isInGrace(node),
		IsSilent:    hasTimedOut && node.liveness.IsSilent, IsExpired: hasTimedOut && node.liveness.IsExpired, Downtime: d.GetDowntime(node),
	}
}
