package placement

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// copyBudget counts what the copies in progress use of each node.
type copyBudget struct {
	receiving, sending map[ring.NodeID]int
	held               map[ring.NodeID]dataSize
	// planned adds to held what each node is yet to copy. It is nil until a range needs a spare.
	planned map[ring.NodeID]dataSize
}

// startCopies makes target nodes learners, within the limits of each node. Ranges
// that lack a voter come first, and planned moves do not count against them.
func (d *planner) startCopies() {
	budget := copyBudget{
		receiving: map[ring.NodeID]int{}, sending: map[ring.NodeID]int{},
		held: d.sumSizesByNode(ListHolders),
	}
	for _, isDegraded := range []bool{true, false} {
		var ranges []*ring.Range
		for index := range d.Ring.Ranges {
			current := &d.Ring.Ranges[index]
			if d.isDegraded(current) != isDegraded || IsSettled(current) || !d.hasCopySource(current) {
				continue
			}
			ranges = append(ranges, current)
			for _, id := range current.Learners {
				if d.getHealth(id) == healthGood && !d.isCaughtUp(id, current) {
					budget.addCopy(id, current)
				}
			}
		}
		for _, current := range ranges {
			d.decideRange(current, func(current *ring.Range) { d.startRangeCopies(current, &budget) })
		}
		if isDegraded {
			d.addSpareLearners(&budget)
		}
	}
}

func (b *copyBudget) addCopy(receiver ring.NodeID, current *ring.Range) {
	b.receiving[receiver]++
	for _, id := range current.Voters {
		b.sending[id]++
	}
}

func (d *planner) startRangeCopies(current *ring.Range, budget *copyBudget) {
	size, isKnown := d.estimateSize(current.Span)
	// A learner reads from only one of the voters, so each may serve more copies than it may receive.
	isBusySource := func(id ring.NodeID) bool { return budget.sending[id] >= 2*d.inputs.MaxCopiesPerNode }
	for _, id := range current.Target {
		if isKnown && !slices.Contains(ListHolders(current), id) && d.getHealth(id) == healthGood &&
			budget.receiving[id] < d.inputs.MaxCopiesPerNode && !slices.ContainsFunc(current.Voters, isBusySource) {
			if !d.canReceive(id, current, size, budget) {
				d.nodesWithoutRoom = addID(d.nodesWithoutRoom, id)
				continue
			}
			current.Learners = addID(current.Learners, id)
			budget.addCopy(id, current)
			budget.held[id] = budget.held[id].add(size)
		}
	}
}

// canReceive reports whether the node has room for a copy of current with data of size. To relieve
// a voter that is past maxFillPercent, it may pass that limit itself, with up to half of its free space.
func (d *planner) canReceive(id ring.NodeID, current *ring.Range, size dataSize, budget *copyBudget) bool {
	report, held := d.getObservation(id).Report, budget.held[id].add(size)
	needsRelief := func(voter ring.NodeID) bool {
		return !slices.Contains(current.Target, voter) && !d.hasCapacity(voter, budget.held[voter])
	}
	return d.hasCapacity(id, held) || d.fitsIndex(id, held, copiedIndexPercent) &&
		d.estimateDiskBytes(id, held) <= report.StoredBytes+report.FreeBytes/2 && slices.ContainsFunc(current.Voters, needsRelief)
}

// hasCopySource reports whether a learner of current can catch up. In a committed
// set of fewer than three, each voter holds every saved write.
func (d *planner) hasCopySource(current *ring.Range) bool {
	liveCount := len(d.listLiveNodes(current.Voters))
	if current.HasVoter(d.findRequiredCutVoter(current)) {
		liveCount++
	}
	return liveCount >= ring.QuorumSize ||
		liveCount > 0 && len(current.Previous) == 0 && len(current.Voters) < ring.ReplicaCount
}

func getTarget(current *ring.Range) []ring.NodeID { return current.Target }

// ListHolders returns the nodes that hold or copy current, once each.
func ListHolders(current *ring.Range) []ring.NodeID {
	if _, outgoing := current.FindSwap(); outgoing != 0 {
		return slices.Concat(current.Voters, []ring.NodeID{outgoing}, current.Learners)
	}
	if len(current.Previous) > 0 {
		return slices.Concat(current.Previous, current.Learners)
	}
	return slices.Concat(current.Voters, current.Learners)
}
