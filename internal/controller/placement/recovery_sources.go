package placement

import (
	"cmp"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// survivingCopy is what a reporting node has of a range without a quorum.
type survivingCopy struct {
	node      ring.NodeID
	byteCount float64
	// heldEntries is a version vector: for each node, the entry of its log up to which the copy has received every change.
	heldEntries map[ring.NodeID]uint64
	// hasGaps says that the copy may since have lost some of them.
	hasGaps bool
	// pulledLogs has the cursors from which heldEntries was computed.
	pulledLogs []wire.PulledLog
	// endEpochs lists the log epochs in which the node's own log has had its present end.
	endEpochs []uint64
	// bounds is empty, or has the elements of [wire.NodeUsage.CopyBounds] that cover the range.
	bounds []wire.PulledLog
}

// describeCopy returns node id's copy of old, which is a range of before that involves it.
func (d *draft) describeCopy(id ring.NodeID, old *ring.Range, before *ring.Ring) survivingCopy {
	report := d.getObservation(id).Report
	described := survivingCopy{node: id, byteCount: d.estimateCopyBytes(id, old, before), heldEntries: map[ring.NodeID]uint64{}}
	entries, slotCounts := map[ring.NodeID][]uint64{}, map[ring.NodeID]int{}
	for _, pulled := range report.Usage.PulledLogs {
		if old.Overlaps(pulled.GetSpan()) && before.IsAdmitted(pulled.Node, pulled.DiskID) {
			described.pulledLogs = append(described.pulledLogs, pulled)
			described.hasGaps = described.hasGaps || pulled.HasGaps
			entries[pulled.Node] = append(entries[pulled.Node], pulled.Entry)
			if slotCounts[pulled.Node] += old.CountSharedSlots(pulled.GetSpan()); slotCounts[pulled.Node] == old.CountSlots() {
				described.heldEntries[pulled.Node] = slices.Min(entries[pulled.Node])
			}
		}
	}
	boundedSlotCount := 0
	for _, bound := range report.Usage.CopyBounds {
		if old.Overlaps(bound.GetSpan()) && before.IsAdmitted(bound.Node, bound.DiskID) {
			described.bounds, boundedSlotCount = append(described.bounds, bound), boundedSlotCount+old.CountSharedSlots(bound.GetSpan())
		}
	}
	if boundedSlotCount != old.CountSlots() {
		described.bounds = nil
	}
	// An earlier release answers a survey without its position.
	if report.Position.LogEpoch != 0 {
		described.heldEntries[id], described.endEpochs = report.Position.Entry, []uint64{report.Position.LogEpoch}
		for _, start := range report.Usage.StartPositions {
			if start.Entry == report.Position.Entry {
				described.endEpochs = append(described.endEpochs, start.LogEpoch)
			}
		}
	}
	return described
}

// exists also holds for a copy whose keys were all deleted.
func (c survivingCopy) exists() bool { return c.byteCount > 0 || len(c.heldEntries) > 1 }

// isAheadOf reports whether c has received more than other of a log that both have followed, except those of ignored.
func (c survivingCopy) isAheadOf(other survivingCopy, ignored ...ring.NodeID) bool {
	for id, entry := range other.heldEntries {
		if c.heldEntries[id] > entry && !slices.Contains(ignored, id) {
			return true
		}
	}
	return false
}

// precedes reports whether the log of c lacks entries that other has received from it, or other has followed a third node's log further,
// or has passed the bounds of c.
// That each is ahead in its own log shows nothing.
func (c survivingCopy) precedes(other survivingCopy) bool {
	return other.isAheadOf(c, other.node) && !c.isAheadOf(other, c.node) || c.isBoundedBy(other)
}

// isBoundedBy reports whether c stored its last change at a position of its source's log that other has passed without loss.
func (c survivingCopy) isBoundedBy(other survivingCopy) bool {
	return len(c.bounds) > 0 && !slices.ContainsFunc(c.bounds, func(bound wire.PulledLog) bool { return !other.hasPassed(bound) })
}

// hasPassed reports whether c still has every change of the log that bound names, up to an entry after bound.
func (c survivingCopy) hasPassed(bound wire.PulledLog) bool {
	isBoundEpoch := func(logEpoch uint64) bool { return slices.Contains(bound.LogEpochs, logEpoch) }
	_, hasCursor := c.heldEntries[bound.Node]
	return bound.Node != c.node && hasCursor && !slices.ContainsFunc(c.pulledLogs, func(pulled wire.PulledLog) bool {
		return pulled.Node == bound.Node && (pulled.GetIntactEntry() <= bound.Entry || !slices.ContainsFunc(pulled.LogEpochs, isBoundEpoch))
	})
}

// isContainedIn reports whether other has every change in the log of c. A merge could then only revive deleted keys.
func (c survivingCopy) isContainedIn(other survivingCopy) bool {
	end, hasEnd := c.heldEntries[c.node]
	mayLackChange := slices.ContainsFunc(other.pulledLogs, func(pulled wire.PulledLog) bool { return pulled.Node == c.node && pulled.GetIntactEntry() < end })
	_, hasCursor := other.heldEntries[c.node]
	return hasEnd && hasCursor && !mayLackChange && !c.isAheadOf(other) && !c.mayHaveDivergedFrom(other)
}

// mayHaveDivergedFrom reports whether a cursor of other in the log of c was never in a log epoch in which that log has had its end.
// After an undetected rollback, the cursor's entry number then refers to a lost history.
func (c survivingCopy) mayHaveDivergedFrom(other survivingCopy) bool {
	return slices.ContainsFunc(other.pulledLogs, func(pulled wire.PulledLog) bool {
		return pulled.Node == c.node && !slices.ContainsFunc(c.endEpochs, func(epoch uint64) bool { return slices.Contains(pulled.LogEpochs, epoch) })
	})
}

// isDiskUnverified reports whether node id has restarted, and has yet to fetch what its disk may lack.
func (d *draft) isDiskUnverified(id ring.NodeID, old *ring.Range) bool {
	report := d.getObservation(id).Report
	_, hasEpoch := FindRangeReport(&report, old.Epoch)
	return slices.ContainsFunc(report.DiskWaits, func(wait wire.DiskWait) bool { return wait.Epoch == old.Epoch || !hasEpoch })
}

// isRolledBack reports whether another node has received entries that the log of the voter id lacks. A node with a new disk ID
// is no witness, so the voter may not know. Only an unverified voter is checked: the log of any other may have grown since its report.
func (d *draft) isRolledBack(id ring.NodeID, old *ring.Range, before *ring.Ring) bool {
	end, hasEnd := d.describeCopy(id, old, before).heldEntries[id]
	return hasEnd && d.isDiskUnverified(id, old) && slices.ContainsFunc(ListInvolvedNodes(old), func(other ring.NodeID) bool {
		return d.describeCopy(other, old, before).heldEntries[id] > end
	})
}

// chooseIncompleteCopies returns the one or two sources of a range of before that has no intact voter, or none if no node has data.
// It prefers later copies, and then larger ones. The second is one that the first does not contain, and is a second learner only if no other remains.
// omitted lists the other nodes whose copies no source is known to contain.
func (d *draft) chooseIncompleteCopies(old *ring.Range, before *ring.Ring) (sources, omitted []ring.NodeID) {
	hasSameDisk := func(id ring.NodeID) bool { return before.IsAdmitted(id, d.getObservation(id).Report.DiskID) }
	isLearner := func(id ring.NodeID) bool { return hasSameDisk(id) && slices.Contains(old.Learners, id) }
	var copies []survivingCopy
	for _, id := range d.listLiveNodes(slices.Compact(slices.Sorted(slices.Values(ListInvolvedNodes(old))))) {
		if candidate := d.describeCopy(id, old, before); candidate.exists() && (!hasSameDisk(id) || slices.Contains(ListHolders(old), id)) {
			copies = append(copies, candidate)
		}
	}
	if len(copies) == 0 {
		return nil, nil
	}
	first := findBestCopy(copies)
	copies = dropContainedCopies(copies, first)
	uncontained := slices.Clone(copies)
	if isLearner(first.node) {
		// No learner follows the log of another, so two of them compare by the voters' logs.
		hasFormerVoter := slices.ContainsFunc(copies, func(other survivingCopy) bool { return !isLearner(other.node) })
		copies = slices.DeleteFunc(copies, func(other survivingCopy) bool {
			return isLearner(other.node) && (hasFormerVoter || !first.hasGaps && other.precedes(first))
		})
	}
	if sources = []ring.NodeID{first.node}; len(copies) > 0 {
		second := findBestCopy(copies)
		sources, uncontained = addID(sources, second.node), dropContainedCopies(uncontained, second)
	}
	for _, other := range uncontained {
		omitted = append(omitted, other.node)
	}
	return sources, omitted
}

// dropContainedCopies removes source from copies, and those that it contains.
func dropContainedCopies(copies []survivingCopy, source survivingCopy) []survivingCopy {
	return slices.DeleteFunc(copies, func(other survivingCopy) bool {
		return other.node == source.node || other.isContainedIn(source) || other.isBoundedBy(source)
	})
}

// findBestCopy returns the largest of those copies that precede no other.
func findBestCopy(copies []survivingCopy) survivingCopy {
	getRank := func(candidate survivingCopy) int {
		if slices.ContainsFunc(copies, candidate.precedes) {
			return 0
		}
		return 1
	}
	return slices.MaxFunc(copies, func(a, b survivingCopy) int {
		return cmp.Or(getRank(a)-getRank(b), cmp.Compare(a.byteCount, b.byteCount))
	})
}
