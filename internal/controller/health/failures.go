package health

import (
	"iter"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// These are multiples of Config.DemoteAfter.
const (
	// GraceMultiple is how long demotions wait after most nodes restarted or fell silent.
	GraceMultiple = 5
	// ReplicaExpiryMultiple is how long a silent node keeps its controller replica.
	// Moving one is cheap, so it does not wait for ReplaceAfter.
	ReplicaExpiryMultiple = 10
)

// FailureDetector turns the times of heartbeats into liveness states. A new leader counts
// every node as heard at its start, so a change of leader demotes nobody.
// For example, with the defaults a node is suspected after 2 s of silence, is silent after 3.3 s, and expires after 5 min.
type FailureDetector struct {
	config *env.Config
	// Until graceEndsAt, no node that was last heard by graceCauseAt is declared silent.
	graceCauseAt, graceEndsAt time.Duration
	updatedAt                 time.Duration
	suspectsPartition         bool
}

// NewFailureDetector starts with a grace period if isAfterFullRestart.
func NewFailureDetector(config *env.Config, isAfterFullRestart bool) *FailureDetector {
	detector := &FailureDetector{config: config, updatedAt: config.Loop.Now()}
	if isAfterFullRestart {
		detector.startGrace(GraceMultiple * config.DemoteAfter)
	}
	return detector
}

func (d *FailureDetector) startGrace(duration time.Duration) {
	d.graceCauseAt = d.config.Loop.Now()
	d.ExtendGrace(duration)
}

func (d *FailureDetector) isInGrace(node *Node) bool {
	return d.config.Loop.Now() < d.graceEndsAt && (node.heardAt <= d.graceCauseAt || !node.hasHadSession)
}

// ExtendGrace lets the grace period last for at least duration from now.
func (d *FailureDetector) ExtendGrace(duration time.Duration) {
	d.graceEndsAt = max(d.graceEndsAt, d.config.Loop.Now()+duration)
}

// GetSilence returns the time since the last heartbeat of node.
func (d *FailureDetector) GetSilence(node *Node) time.Duration {
	return d.config.Loop.Now() - node.heardAt
}

// GetDowntime returns the time since node was last up, under any leader.
func (d *FailureDetector) GetDowntime(node *Node) time.Duration {
	return d.config.Loop.Now() - node.upAt
}

func (d *FailureDetector) isRecentlyHeard(node *Node) bool {
	return d.GetSilence(node) <= 2*d.config.GetHeartbeatInterval()
}

// IsReporting reports whether node has a session, and a heartbeat within two intervals.
func (d *FailureDetector) IsReporting(node *Node) bool {
	return node.hasSession && d.isRecentlyHeard(node)
}

func (d *FailureDetector) isSuspected(node *Node) bool {
	return !d.isRecentlyHeard(node) || node.hasHadSession && !node.hasSession
}

// isSteady reports whether node has been reporting for long enough that its neighbors have probed it, and it them.
func (d *FailureDetector) isSteady(node *Node) bool {
	return d.IsReporting(node) && node.heardAt-node.reportingSince >= d.config.DemoteAfter
}

// HasTimedOut allows for a node failing, on average, half an interval after its last heartbeat.
func (d *FailureDetector) HasTimedOut(node *Node) bool {
	return d.GetSilence(node) > d.config.DemoteAfter+d.config.GetHeartbeatInterval()/3
}

// UpdateLiveness sets the liveness of each of nodes, and reports whether one changed. A node that asks to join has the ID zero.
func (d *FailureDetector) UpdateLiveness(current *placement.Placement, nodes iter.Seq2[ring.NodeID, *Node]) (hasChanged bool) {
	now := d.config.Loop.Now()
	if now-d.updatedAt > d.config.GetHeartbeatInterval() {
		// This process was paused, and heartbeats may be waiting in its sockets.
		d.startGrace(d.config.DemoteAfter)
	}
	d.updatedAt = now
	var nodeCount, suspectCount int
	for id, node := range nodes {
		switch flags := current.Members[id]; {
		case id == 0 || flags.IsReplaced:
		case flags.IsDown && d.GetDowntime(node) >= min(GraceMultiple*d.config.DemoteAfter, d.config.ReplaceAfter):
			// An outage that has outlasted a grace period is no evidence about the next failure.
		case flags.IsDown || d.isSuspected(node):
			nodeCount, suspectCount = nodeCount+1, suspectCount+1
		default:
			nodeCount++
		}
	}
	suspectsPartition := placement.ExceedsSilentLimit(suspectCount, nodeCount)
	if suspectsPartition && !d.suspectsPartition {
		d.startGrace(GraceMultiple * d.config.DemoteAfter)
	} else if suspectsPartition {
		d.graceCauseAt = now
	}
	d.suspectsPartition = suspectsPartition
	for id, node := range nodes {
		isSilent := d.HasTimedOut(node) && (node.liveness.IsSilent || !d.isInGrace(node))
		var downtime time.Duration
		if isSilent || d.IsReporting(node) && current.Members[id].IsDown {
			downtime = d.GetDowntime(node)
		}
		observed := Liveness{
			IsReporting: d.IsReporting(node), IsSteady: d.isSteady(node), IsSilent: isSilent,
			IsReplicaExpired: downtime > ReplicaExpiryMultiple*d.config.DemoteAfter, IsExpired: downtime > d.config.ReplaceAfter,
		}
		hasChanged = hasChanged || observed != node.liveness
		node.liveness = observed
	}
	return hasChanged
}
