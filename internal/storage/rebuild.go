package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/helmsgate/ringkv/internal/ring"
)

// minPrefixSortCells is the size below which comparing whole keys is faster than caching prefixes.
const minPrefixSortCells = 16

// sortItem caches 8 bytes of a key, so that comparisons do not read the arena.
type sortItem struct {
	prefix uint64
	id     cellID
}

// buildOrderedSets ends a recovery, which maintains no key order. The cells from
// the checkpoint lie in key order in the arena, so only the others are sorted.
func (x *index) buildOrderedSets() {
	var items []sortItem
	inOrder := make([]cellID, 0, x.keyCount)
	var previousKey []byte
	x.cells.scanCells(firstCellID, math.MaxInt, func(id cellID, current cell) {
		if current.hasFlag(cellReplayed) || bytes.Compare(current.getKey(), previousKey) < 0 {
			items = append(items, sortItem{id: id})
		} else {
			inOrder, previousKey = append(inOrder, id), current.getKey()
		}
	})
	x.cells.sortByKey(items, 0)

	// The merge runs backward, so that it can write into the array that it reads.
	merged, slots := inOrder[:x.keyCount], make([]ring.Slot, x.keyCount)
	for position := len(merged) - 1; position >= 0; position-- {
		lastItem, lastInOrder := len(items)-1, len(inOrder)-1
		if lastItem < 0 || (lastInOrder >= 0 && x.cells.compareKeys(inOrder[lastInOrder], items[lastItem].id) > 0) {
			merged[position], inOrder = inOrder[lastInOrder], inOrder[:lastInOrder]
		} else {
			merged[position], items = items[lastItem].id, items[:lastItem]
		}
		slots[position] = x.cells.getCell(merged[position]).getSlot()
	}
	for _, id := range merged {
		x.ordered.appendCell(&x.cells, id)
	}
	if len(merged) >= ring.SlotCount {
		merged = sortBySlot(merged, slots)
	}
	for position, id := range merged {
		x.slots.findSlot(slots[position]).keys.appendCell(&x.cells, id)
	}
	x.phase = phaseServing
}

// sortBySlot is a stable counting sort. It sorts slots in place and returns ids
// in the same order, in which the slots' sets fill with no cache misses.
func sortBySlot(ids []cellID, slots []ring.Slot) []cellID {
	offsets := make([]uint32, ring.SlotCount+1)
	for _, slot := range slots {
		offsets[int(slot)+1]++
	}
	for slot := range ring.SlotCount {
		offsets[slot+1] += offsets[slot]
	}
	sorted := make([]cellID, len(ids))
	for position, slot := range slots {
		sorted[offsets[slot]] = ids[position]
		offsets[slot]++
	}
	slot := 0
	for position := range slots {
		for offsets[slot] <= uint32(position) {
			slot++
		}
		slots[position] = ring.Slot(slot)
	}
	return sorted
}

func (a *arena) compareKeys(left, right cellID) int {
	return bytes.Compare(a.getCell(left).getKey(), a.getCell(right).getKey())
}

// sortByKey sorts items, whose keys agree before offset when padded with zeros.
func (a *arena) sortByKey(items []sortItem, offset int) {
	hasLongerKey := false
	if len(items) >= minPrefixSortCells {
		for index := range items {
			var prefix [8]byte
			if key := a.getCell(items[index].id).getKey(); len(key) > offset {
				copy(prefix[:], key[offset:])
				hasLongerKey = true
			}
			items[index].prefix = binary.BigEndian.Uint64(prefix[:])
		}
	}
	if !hasLongerKey {
		slices.SortFunc(items, func(left, right sortItem) int { return a.compareKeys(left.id, right.id) })
		return
	}
	slices.SortFunc(items, func(left, right sortItem) int { return cmp.Compare(left.prefix, right.prefix) })
	for len(items) > 0 {
		count := 1
		for count < len(items) && items[count].prefix == items[0].prefix {
			count++
		}
		a.sortByKey(items[:count], offset+8)
		items = items[count:]
	}
}
