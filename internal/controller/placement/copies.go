package placement

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/ring"
)

// maxFillPercent is how much of a disk live data may take. The log and the
// cleaner need the rest.
const maxFillPercent = 80

// copyBudget counts what the copies in progress use of each node.
type copyBudget struct {
	receiving, sending map[ring.NodeID]int
	heldBytes          map[ring.NodeID]int64
}

// startCopies makes target nodes learners, within the limits of each node. Ranges
// that lack a voter come first, and planned moves do not count against them.
func (d *draft) startCopies() {
	budget := copyBudget{
		receiving: map[ring.NodeID]int{}, sending: map[ring.NodeID]int{},
		heldBytes: d.sumBytesByNode(ListHolders),
	}
	for _, isDegraded := range []bool{true, false} {
		var ranges []*ring.Range
		for index := range d.Ring.Ranges {
			current := &d.Ring.Ranges[index]
			if (len(current.Voters) < ring.ReplicaCount) != isDegraded || IsSettled(current) || !d.hasCopySource(current) {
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
			d.startRangeCopies(current, &budget)
		}
		if isDegraded {
			d.startRescueCopies(&budget)
		}
	}
}

func (b *copyBudget) addCopy(receiver ring.NodeID, current *ring.Range) {
	b.receiving[receiver]++
	for _, id := range current.Voters {
		b.sending[id]++
	}
}

func (d *draft) startRangeCopies(current *ring.Range, budget *copyBudget) {
	bytes, isKnown := d.estimateBytes(current.Span)
	// A learner reads from only one of the voters, so each may serve more copies than it may receive.
	isBusySource := func(id ring.NodeID) bool { return budget.sending[id] >= 2*d.inputs.MaxCopiesPerNode }
	for _, id := range current.Target {
		if isKnown && !slices.Contains(ListHolders(current), id) && d.getHealth(id) == healthGood &&
			budget.receiving[id] < d.inputs.MaxCopiesPerNode && !slices.ContainsFunc(current.Voters, isBusySource) &&
			d.canReceive(id, current, bytes, budget) {
			current.Learners = addID(current.Learners, id)
			budget.addCopy(id, current)
			budget.heldBytes[id] += bytes
		}
	}
}

// canReceive reports whether the node has room for a copy of current with bytes of data. To relieve
// a voter that is past maxFillPercent, it may pass that limit itself, with up to half of its free space.
func (d *draft) canReceive(id ring.NodeID, current *ring.Range, bytes int64, budget *copyBudget) bool {
	report, heldBytes := d.getObservation(id).Report, budget.heldBytes[id]+bytes
	needsRelief := func(voter ring.NodeID) bool {
		return !slices.Contains(current.Target, voter) && !d.hasCapacity(voter, budget.heldBytes[voter])
	}
	return d.hasCapacity(id, heldBytes) || heldBytes <= report.StoredBytes+report.FreeBytes/2 && slices.ContainsFunc(current.Voters, needsRelief)
}

// hasCopySource reports whether a learner of current can catch up. In a committed
// set of fewer than three, each voter holds every saved write.
func (d *draft) hasCopySource(current *ring.Range) bool {
	liveCount := len(d.listLiveNodes(current.Voters))
	return liveCount >= ring.QuorumSize ||
		liveCount > 0 && len(current.Previous) == 0 && len(current.Voters) < ring.ReplicaCount
}

// hasCapacity reports whether the node's disk can hold bytes of live data in all.
func (d *draft) hasCapacity(id ring.NodeID, bytes int64) bool {
	observed := d.getObservation(id)
	if !observed.IsReporting {
		return true
	}
	report := &observed.Report
	return !report.IsFull() && (report.FreeBytes <= 0 || bytes <= (report.StoredBytes+report.FreeBytes)/100*maxFillPercent)
}

// estimateBytes returns the live data in span, in proportion to the reports for the
// committed ranges. isKnown is false if one of them has no report yet.
func (d *draft) estimateBytes(span ring.Span) (bytes int64, isKnown bool) {
	isKnown = true
	for _, committed := range d.base.Ring.Ranges[d.base.Ring.FindRangeIndex(span.First) : d.base.Ring.FindRangeIndex(span.Last)+1] {
		rangeBytes := int64(-1)
		for _, id := range committed.Voters {
			if report, exists := d.findRangeReport(id, committed.Epoch); exists {
				rangeBytes = max(rangeBytes, report.StoredBytes)
			}
		}
		overlap := ring.Span{First: max(span.First, committed.First), Last: min(span.Last, committed.Last)}
		bytes += max(0, rangeBytes) * int64(overlap.CountSlots()) / int64(committed.CountSlots())
		isKnown = isKnown && rangeBytes >= 0
	}
	return bytes, isKnown
}

func (d *draft) sumBytesByNode(listNodes func(*ring.Range) []ring.NodeID) map[ring.NodeID]int64 {
	sums := make(map[ring.NodeID]int64, len(d.Ring.Nodes))
	for index := range d.Ring.Ranges {
		bytes, _ := d.estimateBytes(d.Ring.Ranges[index].Span)
		for _, id := range listNodes(&d.Ring.Ranges[index]) {
			sums[id] += bytes
		}
	}
	return sums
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
