package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/helmsgate/ringkv/internal/ring"
)

// minPrefixSortCells is the size below which comparing whole keys is faster than caching prefixes.
const minPrefixSortCells = 16

// sortItem caches 8 bytes of a key, so that comparisons do not read the arena.
type sortItem struct {
	prefix uint64
	id     CellID
}

// keyRange is the keys from lowerBound to that of the next range. Those that came from
// the checkpoint lie in key order in the arena, from firstChunk to that of the next range.
type keyRange struct {
	lowerBound []byte
	firstChunk int
	// ids and slots describe the range's keys, in order.
	ids   []CellID
	slots []ring.Slot
	// replayed holds, for each range, its keys from the log that lie in this range's chunks.
	replayed [][]sortItem
	ordered  orderedCells
}

// BuildOrderedSets ends a recovery, which maintains no key order. Only the keys that the log created are sorted.
func (x *Index) BuildOrderedSets(runner TaskRunner) {
	ranges := x.ranges
	if len(ranges) == 0 {
		ranges = []keyRange{{}}
	}
	runner.RunTasks(len(ranges), func(index int) { x.collectCells(ranges, index) })
	runner.RunTasks(len(ranges), func(index int) {
		var items []sortItem
		for source := range ranges {
			items = append(items, ranges[source].replayed[index]...)
		}
		x.cells.sortByKey(items, 0)
		ranges[index].mergeCells(&x.cells, items)
	})
	for index := range ranges {
		leaves := ranges[index].ordered.leaves
		if len(leaves) > 0 {
			leaves[0].lowerBound = x.GetKey(leaves[0].ids[0])
		}
		x.ordered.leaves = append(x.ordered.leaves, leaves...)
	}
	runner.RunTasks(MaxPartCount+1, func(remainder int) {
		if remainder == MaxPartCount {
			x.buildOwnerSets()
			return
		}
		for index := range ranges {
			for position, slot := range ranges[index].slots {
				if int(slot%MaxPartCount) == remainder {
					x.slots.findSlot(slot).keys.appendCell(&x.cells, ranges[index].ids[position])
				}
			}
		}
	})
	x.phase, x.ranges = phaseServing, nil
}

func (x *Index) buildOwnerSets() {
	x.ordered.scanCells(&x.cells, "", func(id CellID) bool {
		if keys := x.owners.getKeys(x.getOwnerID(x.cells.getCell(id))); keys != nil {
			keys.appendCell(&x.cells, id)
		}
		return true
	})
}

// collectCells lists the cells in the chunks of ranges[index].
func (x *Index) collectCells(ranges []keyRange, index int) {
	target, endChunk := &ranges[index], len(x.cells.chunks)
	if index+1 < len(ranges) {
		endChunk = ranges[index+1].firstChunk
	}
	capacity := x.keyCount / len(ranges) * 9 / 8
	ids, slots, replayed := make([]CellID, 0, capacity), make([]ring.Slot, 0, capacity), make([][]sortItem, len(ranges))
	x.cells.scanChunks(getChunkStart(target.firstChunk), endChunk, math.MaxInt, func(id CellID, current cell) {
		if !current.hasFlag(cellReplayed) {
			ids, slots = append(ids, id), append(slots, current.getSlot())
			return
		}
		holder := sort.Search(len(ranges)-1, func(index int) bool { return bytes.Compare(ranges[index+1].lowerBound, current.getKey()) > 0 })
		replayed[holder] = append(replayed[holder], sortItem{id: id})
	})
	target.ids, target.slots, target.replayed = ids, slots, replayed
}

// mergeCells adds the sorted items to the range, and builds its ordered set.
func (r *keyRange) mergeCells(cells *arena, items []sortItem) {
	// The merge runs backward, so that it can write into the arrays that it reads.
	last := len(r.ids) - 1
	r.ids, r.slots = append(r.ids, make([]CellID, len(items))...), append(r.slots, make([]ring.Slot, len(items))...)
	for position := len(r.ids) - 1; len(items) > 0; position-- {
		if id := items[len(items)-1].id; last < 0 || cells.compareKeys(r.ids[last], id) < 0 {
			r.ids[position], r.slots[position], items = id, cells.getCell(id).getSlot(), items[:len(items)-1]
			if len(items) >= prefetchDistance {
				cells.prefetchCell(items[len(items)-prefetchDistance].id)
			}
		} else {
			r.ids[position], r.slots[position] = r.ids[last], r.slots[last]
			last--
		}
	}
	for _, id := range r.ids {
		r.ordered.appendCell(cells, id)
	}
}

func (a *arena) compareKeys(left, right CellID) int {
	return bytes.Compare(a.getCell(left).getKey(), a.getCell(right).getKey())
}

// sortByKey sorts items, whose keys agree before offset when padded with zeros.
func (a *arena) sortByKey(items []sortItem, offset int) {
	hasLongerKey := false
	if len(items) >= minPrefixSortCells {
		for index := range items {
			if index+prefetchDistance < len(items) {
				a.prefetchCell(items[index+prefetchDistance].id)
			}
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
