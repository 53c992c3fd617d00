package index

import (
	"math"

	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/protocol/footprint"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// FirstCell is the start of [Index.ScanValues].
const FirstCell CellID = firstCellID

// GetKeyCount returns the number of visible keys.
func (x *Index) GetKeyCount() int { return x.keyCount }

// GetEncodedBytes estimates the size of all keys in a checkpoint.
func (x *Index) GetEncodedBytes() int64 {
	return x.encodedBytes + int64(x.timers.count)*footprint.CheckpointTimerBytes + int64(x.lineages.count)*encodedLineageBytes + int64(x.deltas.count)*encodedAnchorBytes
}

// GetFloorCount returns the number of slots with a floor.
func (x *Index) GetFloorCount() int { return x.slots.floorCount }

// GetOwnerCount returns the number of distinct owners of saved records.
func (x *Index) GetOwnerCount() int { return len(x.owners.ids) }

// ReserveKeys sizes the hash table of an empty index for keyCount keys.
func (x *Index) ReserveKeys(keyCount int) { x.byHash.reserveKeys(keyCount) }

// GetSlot returns the slot of the key in the cell with id.
func (x *Index) GetSlot(id CellID) ring.Slot { return x.cells.getCell(id).getSlot() }

// IsVisible reports whether the cell with id holds a key that is neither removed nor hidden.
func (x *Index) IsVisible(id CellID) bool {
	return x.cells.isUsed(id) && !x.isDropped(id)
}

// GetFloor returns the promise that the absent keys of slot inherit.
func (x *Index) GetFloor(slot ring.Slot) uint64 { return x.slots.getFloor(slot) }

// RaiseFloor sets the floor of slot if that is lower.
func (x *Index) RaiseFloor(slot ring.Slot, floor uint64) { x.slots.raiseFloor(slot, floor) }

// GetSlotSummary returns the digests and counts of slot, in constant time.
func (x *Index) GetSlotSummary(slot ring.Slot) SlotSummary {
	if state := x.slots.findSlot(slot); state != nil {
		return state.summary
	}
	return SlotSummary{}
}

// SumSpan returns the totals of the slots of span.
func (x *Index) SumSpan(span ring.Span) (sum Totals) {
	for slot := int(span.First); slot <= int(span.Last); {
		if page := slot / slotsPerPage; slot%slotsPerPage == 0 && slot+slotsPerPage-1 <= int(span.Last) {
			sum.addTotals(x.slots.pageTotals[page], 1)
			slot += slotsPerPage
		} else {
			sum.addTotals(x.GetSlotSummary(ring.Slot(slot)).Totals, 1)
			slot++
		}
	}
	return sum
}

// ScanSlotSummaries visits the slots of span that have keys or a floor, in order, and reports whether it reached the end.
func (x *Index) ScanSlotSummaries(span ring.Span, visit func(slot ring.Slot, summary SlotSummary, floor uint64) bool) bool {
	return x.slots.scanSlots(span, func(slot ring.Slot, state *slotState) bool {
		return (state.summary.KeyCount == 0 && state.floor == 0) || visit(slot, state.summary, state.floor)
	})
}

// ScanKeys visits the cells from startKey, inclusive, in key order, hidden ones
// included, and reports whether it reached the end.
func (x *Index) ScanKeys(startKey string, visit func(CellID) bool) bool {
	x.applySetChanges()
	return x.ordered.scanCells(&x.cells, startKey, visit)
}

// ScanSlot is [Index.ScanKeys] for the visible cells of one slot.
func (x *Index) ScanSlot(slot ring.Slot, startKey string, visit func(CellID) bool) bool {
	x.applySetChanges()
	contents := x.slots.findSlot(slot)
	return contents == nil || contents.keys.scanCells(&x.cells, startKey, visit)
}

// ScanOwner is [Index.ScanKeys] for the cells whose saved record has an owner with name.
func (x *Index) ScanOwner(name, startKey string, visit func(CellID) bool) bool {
	x.applySetChanges()
	owner := x.owners.byName[name]
	return owner == nil || owner.keys.scanCells(&x.cells, startKey, visit)
}

// ScanCells visits all used cells in memory order. visit may remove its cell.
func (x *Index) ScanCells(visit func(CellID)) {
	x.cells.scanCells(firstCellID, math.MaxInt, func(id CellID, _ cell) { visit(id) })
}

// ScanValues visits the extents, a shared one repeatedly, in the segments that isSelected accepts, among maxCount cells
// from start in memory order. It returns the cell at which to continue, or zero at the end.
func (x *Index) ScanValues(start CellID, maxCount int, isSelected func(segment.ID) bool, visit func(CellID, segment.Location)) CellID {
	visitValue := func(id CellID, value ValueReference) {
		for _, source := range [...]segment.Location{value.Location, value.AnchorLocation} {
			if source != 0 && isSelected(source.GetSegmentID()) {
				visit(id, source)
			}
		}
	}
	return x.cells.scanCells(start, maxCount, func(id CellID, current cell) {
		visitValue(id, x.getSavedValue(current))
		if current.hasFlag(cellUnsettled) {
			for _, value := range x.unsettled.keys[current.get32(cellLink)].values {
				visitValue(id, value)
			}
		}
	})
}

// IsServing reports whether [Index.BuildOrderedSets] has ended the recovery.
func (x *Index) IsServing() bool { return x.phase == phaseServing }
