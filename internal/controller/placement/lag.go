package placement

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A member that IsLagging gives up its votes wherever two others remain, and follows its ranges as a learner. Spares vote instead.
// It does not count as down, so it keeps its arc. For example, if C lags in a range of A, B and C, the voters become A and B, and
// then A, B and the spare D. If A fails before D has its copy, the first of C and D to catch up restores the quorum.
// If C is one of LagFindings.InterimVoters, it votes while D copies, and a swap then replaces it.

// nodesPerLaggingNode limits the demoted members to a fifth, since the others take their load.
const nodesPerLaggingNode = 5

// LagFindings is what the leader has concluded from the nodes' lag and outages.
type LagFindings struct {
	// Nodes are to stay demoted, or to be demoted where that is possible, in this order.
	Nodes []ring.NodeID
	// InterimVoters are demoted for their outages, and have caught up since. They vote in each range until a spare can.
	InterimVoters []ring.NodeID
	// RecentlyLagging have lagged in the last seconds. StarvedNodes stall, or have just survived an outage. Neither makes a good spare.
	RecentlyLagging, StarvedNodes []ring.NodeID
	// DegradedEpochs has the ranges of two voters in which one keeps lagging, or stays overloaded. They get a spare that is not overloaded.
	DegradedEpochs []uint64
	// SlowLearners has the planned voters that copy too slowly to take the place of a spare.
	// StalledLearners have done so for a while. Their ranges get a spare that is not overloaded.
	SlowLearners, StalledLearners []ring.NodeID
}

// isSlow reports whether node id has recently lagged or been starved.
func (f *LagFindings) isSlow(id ring.NodeID) bool {
	return slices.Contains(f.RecentlyLagging, id) || slices.Contains(f.StarvedNodes, id)
}

// ListLaggingNodes returns the sorted IDs of the members with IsLagging.
func (p *Placement) ListLaggingNodes() (ids []ring.NodeID) {
	for id, flags := range p.Members {
		if flags.IsLagging {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// GetMaxLaggingCount returns how many members may have IsLagging. A leader of release 0.5 expects at most one.
func (p *Placement) GetMaxLaggingCount() int {
	if p.Ring.FormatVersion < wire.FormatVersion6 {
		return 1
	}
	return max(1, len(p.Ring.Nodes)/nodesPerLaggingNode)
}

// updateLaggingNodes sets IsLagging for those of Inputs.Lag.Nodes that have spares. Maintenance or a replacement ends a demotion.
// A new demotion needs spares that are not slow themselves, and must not take a second vote from a range.
func (d *planner) updateLaggingNodes() {
	previous := d.ListLaggingNodes()
	if len(previous)+len(d.inputs.Lag.Nodes) == 0 {
		return
	}
	budget := &copyBudget{held: d.sumSizesByNode(ListHolders), planned: d.sumSizesByNode(listHoldersAndTarget)}
	isEligible := func(id ring.NodeID) bool {
		return d.Ring.FindNode(id) != nil && !d.Members[id].IsInMaintenance && !d.Members[id].IsReplaced && slices.Contains(d.inputs.Lag.Nodes, id)
	}
	laggingCount := 0
	for _, id := range previous {
		if isEligible(id) && d.hasSparesFor(id, budget, true) {
			laggingCount++
		} else {
			d.updateMember(id, func(flags *Member) { flags.IsLagging = false })
		}
	}
	for _, id := range d.inputs.Lag.Nodes {
		if laggingCount < d.GetMaxLaggingCount() && !d.base.Members[id].IsLagging && !d.Members[id].IsLagging &&
			isEligible(id) && !d.sharesRangeWithDemotion(id) && d.hasSparesFor(id, budget, false) {
			d.updateMember(id, func(flags *Member) { flags.IsLagging = true })
			laggingCount++
		}
	}
}

// NeedsVote reports whether node id votes in current, or is the planned voter that it lacks.
func NeedsVote(current *ring.Range, id ring.NodeID) bool {
	return current.HasVoter(id) || len(current.Voters) < ring.ReplicaCount && slices.Contains(current.Target, id)
}

// sharesRangeWithDemotion reports whether a range needs the votes of both id and a member that IsLagging. It does until a spare votes there.
func (d *planner) sharesRangeWithDemotion(id ring.NodeID) bool {
	return slices.ContainsFunc(d.Ring.Ranges, func(current ring.Range) bool {
		return current.HasVoter(id) && slices.ContainsFunc(ListInvolvedNodes(&current), func(other ring.NodeID) bool {
			return d.Members[other].IsLagging && NeedsVote(&current, other)
		})
	})
}

// hasSparesFor reports whether each range that needs the vote of id has another node with room for it, in a rack that may vote there.
// Otherwise a slow third voter is better than none. A spare may be slow itself only if allowsSlowSpare.
func (d *planner) hasSparesFor(id ring.NodeID, budget *copyBudget, allowsSlowSpare bool) bool {
	return !slices.ContainsFunc(d.Ring.Ranges, func(current ring.Range) bool {
		if !NeedsVote(&current, id) {
			return false
		}
		size, _ := d.estimateSize(current.Span)
		learners := FilterIDs(current.Learners, func(learner ring.NodeID) bool {
			return d.getHealth(learner) == healthGood || allowsSlowSpare && d.getHealth(learner) == healthUnknown
		})
		spares := FilterIDs(slices.Concat(learners, d.listSpares(&current, size, budget.held, budget.planned)), func(spare ring.NodeID) bool {
			return spare != id && (allowsSlowSpare || !d.inputs.Lag.isSlow(spare))
		})
		if current.Voters = removeID(current.Voters, id); d.awaitsOtherRack(&current, current.Voters) {
			spares = d.listInOtherRacks(spares, current.Voters)
		}
		return len(spares) == 0
	})
}

// isInterimVoter reports whether node id is demoted, but may vote until a spare can.
func (d *planner) isInterimVoter(id ring.NodeID) bool {
	return d.getHealth(id) == healthLagging && slices.Contains(d.inputs.Lag.InterimVoters, id)
}

// findDemotedVoter returns the one of three voters of current that IsLagging, or zero.
func (d *planner) findDemotedVoter(current *ring.Range) ring.NodeID {
	index := slices.IndexFunc(current.Voters, func(id ring.NodeID) bool { return d.Members[id].IsLagging })
	if index < 0 || len(current.Voters) < ring.ReplicaCount {
		return 0
	}
	return current.Voters[index]
}

// isDegraded reports whether current has fewer than three voters, not counting a demoted one.
func (d *planner) isDegraded(current *ring.Range) bool {
	return len(current.Voters) < ring.ReplicaCount || d.findDemotedVoter(current) != 0
}

// lacksDemotedVoter reports whether current, which isDegraded, lacks the vote of a member that IsLagging, or relies on it.
func (d *planner) lacksDemotedVoter(current *ring.Range) bool {
	return slices.ContainsFunc(ListInvolvedNodes(current), func(id ring.NodeID) bool { return d.Members[id].IsLagging })
}

// needsSpareForLag reports whether current, which has fewer than three voters, has a voter that lags, or waits for a learner that does not catch up.
func (d *planner) needsSpareForLag(current *ring.Range) bool {
	return slices.Contains(d.inputs.Lag.DegradedEpochs, current.Epoch) ||
		slices.ContainsFunc(ListInvolvedNodes(current), func(id ring.NodeID) bool { return slices.Contains(d.inputs.Lag.StalledLearners, id) })
}
