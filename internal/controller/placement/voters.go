package placement

import (
	"cmp"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A voter set changes by one node at a time, so that old and new quorums meet.
//
// Removal: Voters becomes two of the three in Previous, under a new epoch. Once
// both have fully pulled each other in that epoch, Previous is cleared.
//
// Addition: a learner that has caught up becomes Joining, under a new epoch. Once
// it has caught up in that epoch too, it becomes a voter, under another.
//
// A planned move is a swap instead, which swap.go describes.
//
// Exchange: one of two voters gives its vote to a learner of its rack. The last epoch of the addition
// is also the first of the removal, so in no epoch do both vote. The other voter is in the old and the new quorum.

// advanceRange takes the next step toward three live voters, then toward Target.
func (d *planner) advanceRange(current *ring.Range) {
	switch {
	case current.IsSwapping():
		d.advanceSwap(current)
	case len(current.Previous) > 0:
		d.advanceRemoval(current)
	case current.Joining != 0 && len(current.Voters) == ring.ReplicaCount:
		d.startSwap(current)
	case current.Joining != 0:
		d.advanceAddition(current)
	case len(current.Voters) == ring.ReplicaCount && d.findFailedVoter(current.Voters) != 0:
		d.startRemoval(current)
	case len(current.Voters) == ring.ReplicaCount && d.findSurplusVoter(current) != 0:
		d.removeVoter(current, d.findSurplusVoter(current))
	case len(current.Voters) == ring.ReplicaCount && d.findFillingSpare(current) != 0:
		d.removeVoter(current, d.findFillingSpare(current))
	case len(current.Voters) == ring.ReplicaCount:
		d.prepareSwap(current)
	case len(current.Voters) > 0:
		d.startAddition(current)
	}
	current.Learners = FilterIDs(current.Learners, func(id ring.NodeID) bool {
		return id == current.Joining || slices.Contains(current.Target, id) ||
			d.isDegraded(current) && d.getHealth(id) != healthDown && !d.isSurplusLearner(id, current) && !d.mustFreeIndex(id, current)
	})
}

// isSurplusLearner reports whether the two voters of current run steadily, and the learner id may not join them because of its rack.
// Its copy would occupy disk and index space for as long as the third rack is down.
func (d *planner) isSurplusLearner(id ring.NodeID, current *ring.Range) bool {
	steadyVoters := FilterIDs(d.listLiveNodes(current.Voters), func(voter ring.NodeID) bool {
		observed := d.getObservation(voter)
		return observed.IsSteady && !observed.IsSuspected && (observed.Report.IsFull() || d.isCaughtUp(voter, current))
	})
	return len(current.Previous) == 0 && len(current.Voters) == ring.QuorumSize && len(steadyVoters) == ring.QuorumSize &&
		d.mustYieldToOtherRack(id, current) && d.findExchangedVoter(id, current) == 0
}

func (d *planner) isCaughtUp(id ring.NodeID, current *ring.Range) bool {
	report, _ := d.findRangeReport(id, current.Epoch)
	return report.IsCaughtUp
}

// areCurrent reports whether all of ids are healthy, caught up and not lagging.
func (d *planner) areCurrent(ids []ring.NodeID, current *ring.Range) bool {
	return !slices.ContainsFunc(ids, func(id ring.NodeID) bool {
		report, _ := d.findRangeReport(id, current.Epoch)
		return d.getHealth(id) != healthGood || !report.IsCaughtUp || report.Lag > MaxHealthyLag
	})
}

func (d *planner) listLiveNodes(ids []ring.NodeID) []ring.NodeID {
	return FilterIDs(ids, func(id ring.NodeID) bool { return d.getHealth(id).isLive() })
}

// findFailedVoter returns the one of three voters that the other two are better
// off without, or zero.
func (d *planner) findFailedVoter(voters []ring.NodeID) ring.NodeID {
	sorted := slices.Clone(voters)
	slices.SortStableFunc(sorted, func(a, b ring.NodeID) int { return cmp.Compare(d.getHealth(a), d.getHealth(b)) })
	secondWorst, worst := d.getHealth(sorted[1]), d.getHealth(sorted[2])
	if worst == healthGood || worst == healthUnknown || !secondWorst.isLive() || d.isInterimVoter(sorted[2]) ||
		worst == healthFull && secondWorst == healthFull {
		return 0
	}
	return sorted[2]
}

func (d *planner) startRemoval(current *ring.Range) {
	if removed := d.findFailedVoter(current.Voters); removed != 0 && !d.awaitsReachableVoter(removed, current) {
		d.removeVoter(current, removed)
	}
}

// awaitsReachableVoter reports whether the voter id is in maintenance, and new clients would reach no quorum of current without it.
// A learner that can take its vote at once ends that wait.
func (d *planner) awaitsReachableVoter(id ring.NodeID, current *ring.Range) bool {
	isUnreachable := func(other ring.NodeID) bool { return other != id && d.getObservation(other).IsUnreachable }
	isSuccessor := func(learner ring.NodeID) bool {
		return d.canSucceed(learner, current) && d.isCaughtUp(learner, current)
	}
	return d.getHealth(id) == healthMaintenance && slices.ContainsFunc(current.Voters, isUnreachable) && !slices.ContainsFunc(current.Learners, isSuccessor)
}

func (d *planner) removeVoter(current *ring.Range, id ring.NodeID) {
	current.Previous, current.Voters = current.Voters, removeID(current.Voters, id)
	d.renewEpoch(current)
}

func (d *planner) advanceRemoval(current *ring.Range) {
	if len(current.Voters) < ring.QuorumSize {
		return
	}
	if d.isCaughtUp(current.Voters[0], current) && d.isCaughtUp(current.Voters[1], current) {
		for _, id := range current.Previous {
			if !current.HasVoter(id) {
				current.Learners = addID(current.Learners, id)
			}
		}
		current.Previous = nil
		return
	}
	if len(current.Previous) < ring.ReplicaCount {
		d.endMergeWithFullVoter(current)
		return
	}
	hasRackQuorum := func(voters []ring.NodeID) bool {
		return d.HasUnplannedRackQuorum(&ring.Range{Voters: voters, Target: current.Target})
	}
	failed := d.findFailedVoter(current.Previous)
	if failed != 0 && d.getHealth(failed) == healthMaintenance && hasRackQuorum(removeID(current.Previous, failed)) {
		failed = 0
	}
	switch {
	case failed != 0 && current.HasVoter(failed):
		current.Voters = removeID(current.Previous, failed)
		d.renewEpoch(current)
	case failed == 0 && d.inputs.StalledEpochs[current.Epoch] && len(d.listLiveNodes(current.Previous)) == ring.ReplicaCount:
		// The two voters may be cut off from each other, while the third reaches one of them.
		if sameRack := d.findVoterInRack(current.FindOutgoing(), current); sameRack != 0 && hasRackQuorum(current.Previous) {
			current.Voters = removeID(current.Previous, sameRack)
		} else {
			current.Voters, current.Previous = current.Previous, nil
		}
		d.renewEpoch(current)
	}
}

// endMergeWithFullVoter makes a learner of a voter that has no space to pull the other, once that other has pulled it and so holds every write.
// A full voter that trusts its disk still serves reads and deletes, so it stays until a learner can take its vote.
func (d *planner) endMergeWithFullVoter(current *ring.Range) {
	hasSuccessor := slices.ContainsFunc(current.Learners, func(id ring.NodeID) bool { return d.getHealth(id) == healthGood && d.isCaughtUp(id, current) })
	needsSpace := func(wait wire.DiskWait) bool { return wait.Epoch == current.Epoch && wait.NeedsSpace }
	for _, id := range current.Voters {
		staying := removeID(current.Voters, id)
		if d.getHealth(id) == healthFull && d.getHealth(staying[0]).isLive() && d.isCaughtUp(staying[0], current) &&
			(hasSuccessor || slices.ContainsFunc(d.getObservation(id).Report.DiskWaits, needsSpace)) {
			current.Voters, current.Previous, current.Learners = staying, nil, addID(current.Learners, id)
			d.renewEpoch(current)
			return
		}
	}
}

// hasQuorum reports whether enough voters of current are not known to be down.
func (d *planner) hasQuorum(current *ring.Range) bool {
	return len(FilterIDs(current.Voters, func(voter ring.NodeID) bool { return !d.Members[voter].IsDown })) >= ring.QuorumSize
}

// canJoin reports whether a learner may become a voter. One that lags or is in maintenance may
// only if the range has no quorum without it, or as an interim voter.
func (d *planner) canJoin(id ring.NodeID, current *ring.Range) bool {
	switch d.getHealth(id) {
	case healthGood:
		return true
	case healthLagging, healthMaintenance:
		return !d.hasQuorum(current) || d.isInterimVoter(id)
	default:
		return false
	}
}

func (d *planner) startAddition(current *ring.Range) {
	candidates := FilterIDs(current.Learners, func(id ring.NodeID) bool {
		return d.canJoin(id, current) && !d.mustFreeIndex(id, current) && (!d.mustYieldToOtherRack(id, current) || d.canExchange(id, current))
	})
	if slices.ContainsFunc(candidates, func(id ring.NodeID) bool { return d.getHealth(id) == healthGood && d.isCaughtUp(id, current) }) {
		candidates = FilterIDs(candidates, func(id ring.NodeID) bool { return !d.isInterimVoter(id) })
	}
	// A removed voter returns only if its successor cannot join.
	targeted := FilterIDs(candidates, func(id ring.NodeID) bool {
		return slices.Contains(current.Target, id) && !slices.Contains(d.inputs.Lag.SlowLearners, id)
	})
	if len(candidates) > 0 && len(d.listLiveNodes(current.Voters)) >= ring.QuorumSize {
		if len(targeted) > 0 {
			candidates = targeted
		}
		if spread := d.listInOtherRacks(candidates, current.Voters); len(spread) > 0 {
			candidates = spread
		}
		targeted = nil
	}
	for _, id := range slices.Concat(targeted, candidates) {
		if d.isCaughtUp(id, current) {
			current.Joining = id
			d.renewEpoch(current)
			return
		}
	}
}

func (d *planner) advanceAddition(current *ring.Range) {
	joining := current.Joining
	switch mustYield := d.mustYieldToOtherRack(joining, current); {
	case d.getHealth(joining) == healthUnknown:
		return
	case !d.canJoin(joining, current), mustYield && !d.canExchange(joining, current):
	case !d.isCaughtUp(joining, current):
		return
	case mustYield:
		staying := removeID(current.Voters, d.findExchangedVoter(joining, current))
		if !d.isCaughtUp(staying[0], current) {
			return
		}
		current.Previous, current.Voters, current.Learners = addID(current.Voters, joining), addID(staying, joining), removeID(current.Learners, joining)
	default:
		current.Voters, current.Learners = addID(current.Voters, joining), removeID(current.Learners, joining)
	}
	current.Joining = 0
	d.renewEpoch(current)
}

// removeLostDisk takes away every role in which a node is trusted to hold data.
// If fewer than two intact members of an unfinished removal remain, the range
// cannot go on: none of them alone is known to hold every saved write.
func (d *planner) removeLostDisk(current *ring.Range, id ring.NodeID) {
	if current.IsSwapping() {
		d.removeLostDiskFromSwap(current, id)
	}
	switch {
	case slices.Contains(current.Previous, id):
		current.Previous = removeID(current.Previous, id)
		current.Voters = current.Previous
	case current.HasVoter(id) && len(current.Voters) == ring.ReplicaCount:
		current.Voters = removeID(current.Voters, id)
		current.Previous = current.Voters
	case current.HasVoter(id):
		current.Voters = removeID(current.Voters, id)
	case current.Joining != id:
		return
	}
	current.Joining = 0
	d.renewEpoch(current)
}

// IsSettled reports whether the voters of current are its target, with no change under way.
func IsSettled(current *ring.Range) bool {
	return !current.IsChanging() && len(current.Learners) == 0 && slices.Equal(current.Voters, current.Target)
}

// CanMerge reports whether two adjacent ranges are to become one.
func CanMerge(left, right *ring.Range) bool {
	return IsSettled(left) && IsSettled(right) && slices.Equal(left.Voters, right.Voters)
}

// mergeRanges joins adjacent settled ranges with equal voters, all of them current.
func (d *planner) mergeRanges() {
	var merged []ring.Range
	isLastCurrent := false
	for _, current := range d.Ring.Ranges {
		isCurrent := d.areCurrent(current.Voters, &current)
		if last := len(merged) - 1; isLastCurrent && isCurrent && CanMerge(&merged[last], &current) {
			merged[last].Last = current.Last
			d.renewEpoch(&merged[last])
			continue
		}
		merged, isLastCurrent = append(merged, current), isCurrent
	}
	d.Ring.Ranges = merged
}
