package controller

import (
	"time"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/placement"
)

// These are multiples of Config.DemoteAfter.
const (
	// graceMultiple is how long demotions wait after most nodes restarted or fell silent.
	graceMultiple = 5
	// replicaExpiryMultiple is how long a silent node keeps its controller replica.
	// Moving one is cheap, so it does not wait for ReplaceAfter.
	replicaExpiryMultiple = 10
)

// liveness is the state of a node at the last tick.
type liveness struct {
	isReporting, isSteady, isSilent, isReplicaExpired, isExpired bool
}

// failureDetector turns the times of heartbeats into liveness states. A new leader counts
// every node as heard at its start, so a change of leader demotes nobody.
type failureDetector struct {
	config *env.Config
	// Until graceEndsAt, no node that was last heard by graceCauseAt is declared silent.
	graceCauseAt, graceEndsAt time.Duration
	updatedAt                 time.Duration
	suspectsPartition         bool
}

func newFailureDetector(config *env.Config, isAfterFullRestart bool) failureDetector {
	detector := failureDetector{config: config, updatedAt: config.Loop.Now()}
	if isAfterFullRestart {
		detector.startGrace(graceMultiple * config.DemoteAfter)
	}
	return detector
}

func (d *failureDetector) startGrace(duration time.Duration) {
	d.graceCauseAt = d.config.Loop.Now()
	d.extendGrace(duration)
}

func (d *failureDetector) isInGrace(node *nodeRecord) bool {
	return d.config.Loop.Now() < d.graceEndsAt && (node.heardAt <= d.graceCauseAt || node.lastSession == 0)
}

func (d *failureDetector) extendGrace(duration time.Duration) {
	d.graceEndsAt = max(d.graceEndsAt, d.config.Loop.Now()+duration)
}

// handleFirstContact keeps a grace period going while nodes are still starting.
func (d *failureDetector) handleFirstContact() {
	if d.config.Loop.Now() < d.graceEndsAt {
		d.extendGrace(2 * d.config.DemoteAfter)
	}
}

func (d *failureDetector) getSilence(node *nodeRecord) time.Duration {
	return d.config.Loop.Now() - node.heardAt
}

func (d *failureDetector) getDowntime(node *nodeRecord) time.Duration {
	return d.config.Loop.Now() - node.upAt
}

func (d *failureDetector) isRecentlyHeard(node *nodeRecord) bool {
	return d.getSilence(node) <= 2*d.config.GetHeartbeatInterval()
}

func (d *failureDetector) isReporting(node *nodeRecord) bool {
	return node.session != nil && d.isRecentlyHeard(node)
}

func (d *failureDetector) isSuspected(node *nodeRecord) bool {
	return !d.isRecentlyHeard(node) || node.lastSession != 0 && node.session == nil
}

// isSteady reports whether node has been reporting for long enough that its neighbors have probed it, and it them.
func (d *failureDetector) isSteady(node *nodeRecord) bool {
	return d.isReporting(node) && node.heardAt-node.reportingSince >= d.config.DemoteAfter
}

// hasTimedOut allows for a node failing, on average, half an interval after its last heartbeat.
func (d *failureDetector) hasTimedOut(node *nodeRecord) bool {
	return d.getSilence(node) > d.config.DemoteAfter+d.config.GetHeartbeatInterval()/3
}

// updateLiveness sets the liveness of each member of current, and reports whether one
// changed. It removes the nodes that requested to join and then timed out.
func (d *failureDetector) updateLiveness(current *placement.Placement, nodes map[nodeKey]*nodeRecord) (hasChanged bool) {
	now := d.config.Loop.Now()
	if now-d.updatedAt > d.config.GetHeartbeatInterval() {
		// This process was paused, and heartbeats may be waiting in its sockets.
		d.startGrace(d.config.DemoteAfter)
	}
	d.updatedAt = now
	var nodeCount, suspectCount int
	for key, node := range nodes {
		switch flags := current.Members[node.id]; {
		case node.id == 0 && node.session == nil && d.hasTimedOut(node):
			delete(nodes, key)
		case node.id == 0 || flags.IsReplaced:
		case flags.IsDown && d.getDowntime(node) >= min(graceMultiple*d.config.DemoteAfter, d.config.ReplaceAfter):
			// An outage that has outlasted a grace period is no evidence about the next failure.
		case flags.IsDown || d.isSuspected(node):
			nodeCount, suspectCount = nodeCount+1, suspectCount+1
		default:
			nodeCount++
		}
	}
	suspectsPartition := placement.ExceedsSilentLimit(suspectCount, nodeCount)
	if suspectsPartition && !d.suspectsPartition {
		d.startGrace(graceMultiple * d.config.DemoteAfter)
	} else if suspectsPartition {
		d.graceCauseAt = now
	}
	d.suspectsPartition = suspectsPartition
	for _, node := range nodes {
		isSilent := d.hasTimedOut(node) && (node.liveness.isSilent || !d.isInGrace(node))
		var downtime time.Duration
		if isSilent || d.isReporting(node) && current.Members[node.id].IsDown {
			downtime = d.getDowntime(node)
		}
		observed := liveness{
			isReporting: d.isReporting(node), isSteady: d.isSteady(node), isSilent: isSilent,
			isReplicaExpired: downtime > replicaExpiryMultiple*d.config.DemoteAfter, isExpired: downtime > d.config.ReplaceAfter,
		}
		hasChanged = hasChanged || observed != node.liveness
		node.liveness = observed
	}
	return hasChanged
}

// observeNode returns the input for a placement decision.
func (d *failureDetector) observeNode(node *nodeRecord) placement.Observation {
	if d.isReporting(node) {
		heartbeat := *node.session.heartbeat
		heartbeat.Report.Usage = node.session.usage
		return placement.Observation{
			IsReporting: true, IsSteady: d.isSteady(node), IsExpired: node.liveness.isExpired, Downtime: d.getDowntime(node),
			NeedsSpare:            heartbeat.Report.IsFull() && d.config.Loop.Now()-node.usableAt > d.config.ReplaceAfter,
			IsIdentifiedByAddress: heartbeat.Node != node.id,
			Address:               heartbeat.Address, Rack: heartbeat.Rack, Report: heartbeat.Report,
		}
	}
	hasTimedOut := d.hasTimedOut(node)
	return placement.Observation{
		IsSuspected: d.isSuspected(node) && !d.isInGrace(node),
		IsSilent:    hasTimedOut && node.liveness.isSilent, IsExpired: hasTimedOut && node.liveness.isExpired, Downtime: d.getDowntime(node),
	}
}
