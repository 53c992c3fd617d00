package health

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Every way of being slow adds to one penalty, which sets the hold: the least time for which spares replace the node.
// A lag adds lagPenalty. An outage that the process survives adds outagePenalty: it was starved, cut off, or its disk had stalled.
// For example, a node is not held after one pause, and for 21 s after the end of a second one. Demotions for lag last 21 s, then 42 s.

const (
	// The shortest hold is minHoldMultiple times Config.DemoteAfter. A node may be demoted just as its
	// fault ends, and the cluster must still be healthy within 30 s.
	minHoldMultiple = 7
	// The shortest hold needs a penalty of lagPenalty, and each further lagPenalty doubles it, up to maxHoldDoublings times.
	lagPenalty, outagePenalty, maxHoldDoublings = 2, 1, 4
)

// demotionHistory is the backoff of one node.
type demotionHistory struct {
	penalty int
	// The present or last demotion began at demotedAt, or was last prolonged then. It ends no earlier than holdEndsAt.
	demotedAt, holdEndsAt time.Duration
	// downAt is the last time within an outage that the process has survived, and penalizedAt the last such time or time as demoted.
	downAt, penalizedAt time.Duration
	// silentAt is the end of the last of those outages in which the leader did not hear it.
	silentAt  time.Duration
	isDemoted bool
	// isInOutage means that the penalty includes the present outage.
	isInOutage bool
	// allowsInterimVotes means that outages have caused the demotion, and that the node has not lagged as an interim voter.
	allowsInterimVotes bool
	// interimSince is the time from which it is one of placement.LagFindings.InterimVoters, or zero.
	interimSince time.Duration
}

func (d *LagDetector) getMinHold() time.Duration { return minHoldMultiple * d.config.DemoteAfter }

// computeHold takes a penalty of at least lagPenalty.
func (d *LagDetector) computeHold(penalty int) time.Duration {
	return d.getMinHold() << min(penalty/lagPenalty-1, maxHoldDoublings)
}

func (d *LagDetector) ensureDemotionHistory(id ring.NodeID) *demotionHistory {
	if d.demotions[id] == nil {
		d.demotions[id] = &demotionHistory{}
	}
	return d.demotions[id]
}

// ResumeDemotion continues the demotion of node id, which has lasted for elapsed under earlier leaders, with the shortest hold.
// A node that votes in current may be an interim voter.
func (d *LagDetector) ResumeDemotion(current *ring.Ring, id ring.NodeID, elapsed time.Duration) {
	now := d.config.Loop.Now()
	d.nodes[id] = &lagHistory{lastAt: now}
	d.demotions[id] = &demotionHistory{
		penalty: lagPenalty, demotedAt: now - elapsed, holdEndsAt: now - elapsed + d.getMinHold(), penalizedAt: now, isDemoted: true,
		allowsInterimVotes: slices.ContainsFunc(current.Ranges, func(shared ring.Range) bool { return shared.HasVoter(id) }),
	}
}

// GetDemotedTime returns for how long node id has been demoted, up to the shortest hold, or zero.
func (d *LagDetector) GetDemotedTime(id ring.NodeID) time.Duration {
	if history := d.demotions[id]; history != nil && history.isDemoted {
		return min(d.config.Loop.Now()-history.demotedAt, d.getMinHold())
	}
	return 0
}

// recordOutages penalizes each node that counts as down, and reports from the process that it had before. A restart opens a new log epoch.
func (d *LagDetector) recordOutages(current *placement.Placement) {
	now := d.config.Loop.Now()
	for _, node := range current.Ring.Nodes {
		report, flags := d.findReport(node.ID), current.Members[node.ID]
		logEpoch, isKnown := d.logEpochs[node.ID]
		switch {
		case report == nil:
		case !flags.IsDown:
			d.logEpochs[node.ID] = report.Position.LogEpoch
		case isKnown && logEpoch == report.Position.LogEpoch && !flags.IsInMaintenance:
			history := d.ensureDemotionHistory(node.ID)
			// A longer hold helps only if voting is the cause, so a late recurrence repeats the last hold.
			isAdded := history.penalty < lagPenalty || now-history.penalizedAt < d.getMinHold()
			if isAdded && !history.isInOutage && !history.isDemoted {
				history.penalty += outagePenalty
			}
			history.isInOutage, history.downAt, history.penalizedAt = true, now, now
			if !flags.IsImpaired {
				history.silentAt = now
			}
		}
	}
}

// updateDemotions records the start and the end of each demotion. A penalty ends once the node has voted for twice its next hold.
func (d *LagDetector) updateDemotions(current *placement.Placement) {
	d.recordOutages(current)
	now := d.config.Loop.Now()
	for _, id := range current.ListLaggingNodes() {
		history := d.ensureDemotionHistory(id)
		if !history.isDemoted {
			history.allowsInterimVotes, history.interimSince = d.hasRecentOutage(id), 0
			if d.hasRecentOutage(id) {
				// The outage has been counted, and explains any lag.
				history.penalty = max(history.penalty, lagPenalty)
			} else {
				history.penalty += lagPenalty
			}
			hold := d.computeHold(history.penalty)
			d.config.Logger.Warn("node lags behind its neighbors, and gives up its votes", "address", current.Ring.FindNode(id).Address, "min_duration", hold)
			history.demotedAt, history.holdEndsAt = now, now+hold
		}
		if history.downAt > history.demotedAt {
			history.demotedAt, history.holdEndsAt = history.downAt, max(history.holdEndsAt, history.downAt+d.getMinHold())
		}
		history.penalizedAt = now
		d.updateInterimVotes(current, id)
	}
	for id, history := range d.demotions {
		history.isDemoted, history.isInOutage = current.Members[id].IsLagging, history.isInOutage && current.Members[id].IsDown
		if now-history.penalizedAt > 2*d.computeHold(history.penalty+lagPenalty) {
			delete(d.demotions, id)
		}
	}
}

// updateInterimVotes lets the demoted node id vote once it has caught up after an outage, until it has lagged for Config.DemoteAfter.
// The spares get one heartbeat interval first, in which they copy a small range and so save the ring versions of a swap.
func (d *LagDetector) updateInterimVotes(current *placement.Placement, id ring.NodeID) {
	now, history, report := d.config.Loop.Now(), d.demotions[id], d.findReport(id)
	isBehind := func(progress wire.RangeReport) bool { return progress.Lag > placement.MaxHealthyLag }
	switch {
	case current.Members[id].IsDown || history.downAt != 0 && now-history.downAt < d.config.GetHeartbeatInterval():
		history.interimSince = 0
	case history.interimSince == 0:
		if history.allowsInterimVotes && report != nil && !slices.ContainsFunc(report.Ranges, isBehind) {
			history.interimSince = now
		}
	case d.keepsLagging(id) && d.nodes[id].observedAt-history.interimSince >= d.config.DemoteAfter:
		history.allowsInterimVotes, history.interimSince = false, 0
	}
}

// isInterimVoter takes the ID of a demoted node.
func (d *LagDetector) isInterimVoter(id ring.NodeID) bool { return d.demotions[id].interimSince != 0 }

// hasRecentOutage reports whether node id has survived an outage within Config.DemoteAfter.
func (d *LagDetector) hasRecentOutage(id ring.NodeID) bool {
	history := d.demotions[id]
	return history != nil && history.downAt != 0 && d.config.Loop.Now()-history.downAt < d.config.DemoteAfter
}

// hasRepeatedOutage reports whether node id has a recent outage, and a penalty that calls for a hold.
func (d *LagDetector) hasRepeatedOutage(id ring.NodeID) bool {
	return d.hasRecentOutage(id) && d.demotions[id].penalty >= lagPenalty
}

// isStarved reports whether node id stalls, or has been silent within the shortest hold although its process ran.
func (d *LagDetector) isStarved(id ring.NodeID) bool {
	if report := d.findReport(id); report != nil && report.StallTime > MinRelativeLag {
		return true
	}
	history := d.demotions[id]
	return history != nil && history.silentAt != 0 && d.config.Loop.Now()-history.silentAt < d.getMinHold()
}

// mustStayDemoted reports whether the hold of the demoted node id lasts, or it has lagged recently.
func (d *LagDetector) mustStayDemoted(id ring.NodeID) bool {
	return d.config.Loop.Now() < d.demotions[id].holdEndsAt || d.hasLagged(id)
}
