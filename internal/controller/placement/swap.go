package placement

import (
	"cmp"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// A planned move swaps one voter for another, and never passes through two voters:
//
//  1. The caught-up learner becomes Joining beside the three voters, under a new epoch.
//  2. Once it has caught up in that epoch, a new epoch has it in Voters, and the old three in Previous.
//     The two that stay save writes at once. The incoming voter takes part once it has fully pulled any two of
//     Previous in this epoch: those have stopped the old epoch, and hold every write that it saved.
//  3. Once it reports that, a new epoch clears Previous.
//
// So whichever node fails, the others form a quorum without the controller. journal/decisions/planned-moves.md has the reasons.

// canStay reports whether ids are fit to remain as voters during a swap. A full disk qualifies,
// although it may lag: it still serves its data, and only a move can free its space.
func (d *planner) canStay(ids []ring.NodeID, current *ring.Range) bool {
	return d.areCurrent(FilterIDs(ids, func(id ring.NodeID) bool { return d.getHealth(id) != healthFull }), current)
}

// findOutgoingVoter returns a voter, demoted or outside Target, that successor can replace now, or zero.
// It prefers one whose replacement leaves no two voters in a rack, and reports whether it found one.
func (d *planner) findOutgoingVoter(current *ring.Range, successor ring.NodeID) (outgoing ring.NodeID, isSpread bool) {
	for _, id := range current.Voters {
		staying := removeID(current.Voters, id)
		if slices.Contains(current.Target, id) && !d.Members[id].IsLagging || !d.getHealth(id).isLive() || !d.canStay(staying, current) {
			continue
		}
		if len(d.listInOtherRacks([]ring.NodeID{successor}, staying)) > 0 {
			return id, true
		}
		isLastOutsideRack := d.HasUnplannedRackQuorum(current) && d.countRacks(staying) < d.countRacks(current.Voters)
		if !isLastOutsideRack && !d.awaitsOtherRack(current, staying) {
			outgoing = cmp.Or(outgoing, id)
		}
	}
	return outgoing, false
}

func (d *planner) canSucceed(id ring.NodeID, current *ring.Range) bool {
	return (slices.Contains(current.Target, id) || d.findDemotedVoter(current) != 0) && d.getHealth(id) == healthGood
}

// prepareSwap makes a learner that can replace a voter Joining, if there is one.
func (d *planner) prepareSwap(current *ring.Range) {
	var successor ring.NodeID
	for _, id := range current.Learners {
		if !d.canSucceed(id, current) || !d.isCaughtUp(id, current) {
			continue
		}
		if outgoing, isSpread := d.findOutgoingVoter(current, id); isSpread || outgoing != 0 && successor == 0 {
			successor = id
		}
	}
	if successor != 0 {
		current.Joining = successor
		d.renewEpoch(current)
	}
}

// startSwap puts Joining in the place of a voter, or gives up if the swap is no longer possible.
func (d *planner) startSwap(current *ring.Range) {
	joining := current.Joining
	outgoing, _ := d.findOutgoingVoter(current, joining)
	switch {
	case d.findFailedVoter(current.Voters) != 0 || !d.canSucceed(joining, current) || outgoing == 0 && d.areCurrent(current.Voters, current):
		current.Joining = 0
		d.renewEpoch(current)
		d.startRemoval(current)
	case outgoing != 0 && d.isCaughtUp(joining, current):
		current.Previous, current.Voters = current.Voters, addID(removeID(current.Voters, outgoing), joining)
		current.Joining, current.Learners = 0, removeID(current.Learners, joining)
		d.renewEpoch(current)
	}
}

// advanceSwap ends a swap once its incoming voter has fully pulled, or has failed while the two that stay have not.
func (d *planner) advanceSwap(current *ring.Range) {
	incoming, outgoing := current.FindSwap()
	staying := removeID(current.Voters, incoming)
	hasFailed := d.getHealth(incoming) == healthDown || d.getHealth(incoming) == healthFull || d.getHealth(incoming) == healthLagging
	switch {
	case d.isCaughtUp(incoming, current):
		if current.Previous = nil; d.Members[outgoing].IsLagging {
			current.Learners = addID(current.Learners, outgoing)
		}
	// The incoming voter may have voted, so the old three cannot simply return. It is removed like any other voter, once
	// the two that stay have fully pulled each other: until then a write may be on only one of them and the outgoing voter.
	case hasFailed && !slices.ContainsFunc(staying, func(id ring.NodeID) bool { return !d.getHealth(id).isLive() || !d.isCaughtUp(id, current) }):
		current.Voters, current.Previous, current.Learners = staying, current.Voters, addID(current.Learners, outgoing)
	default:
		return
	}
	d.renewEpoch(current)
}

// removeLostDiskFromSwap reduces a swap to the nodes that stay. It does nothing unless id is part of it.
func (d *planner) removeLostDiskFromSwap(current *ring.Range, id ring.NodeID) {
	incoming, outgoing := current.FindSwap()
	switch {
	case id != outgoing && !current.HasVoter(id):
		return
	case d.isCaughtUp(incoming, current):
		current.Previous = nil
	default:
		current.Voters = removeID(current.Voters, incoming)
		current.Previous = current.Voters
	}
	d.renewEpoch(current)
}
