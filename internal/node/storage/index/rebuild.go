package index

import (
	"bytes"
	"math"
	"sort"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// keyRange is the keys from lowerBound to the next range's lowerBound. The keys that came from
// the checkpoint lie in key order in the arena, from firstChunk to the next range's firstChunk.
type keyRange struct {
	lowerBound []byte
	firstChunk int
	// ids and slots describe the range's keys, in order.
	ids   []CellID
	slots []ring.Slot
	// replayed holds, for each range, its keys from the log that lie in this range's chunks.
	replayed [][]CellID
}

// BuildOrderedSets ends a recovery, which maintains no key order. Only the keys that the log created are sorted.
func (x *Index) BuildOrderedSets(runner TaskRunner) {
	ranges := x.ranges
	if len(ranges) == 0 {
		ranges = []keyRange{{}}
	}
	runner.RunTasks(len(ranges), func(index int) { x.collectCells(ranges, index) })
	runner.RunTasks(len(ranges), func(index int) {
		var added []CellID
		for source := range ranges {
			added = append(added, ranges[source].replayed[index]...)
		}
		x.cells.sortByKey(added, make([]sortItem, len(added)), 0)
		ranges[index].mergeCells(&x.cells, added)
	})
	runner.RunTasks(MaxPartCount+2, func(task int) {
		for index := range ranges {
			x.appendToSets(&ranges[index], task)
		}
	})
	x.phase, x.ranges = phaseServing, nil
}

// appendToSets adds the keys of source to the sets of one task: some slots' sets, the set of all keys, or the owners' sets.
func (x *Index) appendToSets(source *keyRange, task int) {
	for position, id := range source.ids {
		switch slot := source.slots[position]; task {
		case int(slot % MaxPartCount):
			x.slots.findSlot(slot).keys.appendCell(&x.cells, id)
		case MaxPartCount:
			x.ordered.appendCell(&x.cells, id)
		case MaxPartCount + 1:
			x.cells.prefetchCell(source.ids[min(position+2*prefetchDistance, len(source.ids)-1)])
			if keys := x.owners.getKeys(x.getOwnerID(x.cells.getCell(id))); keys != nil {
				keys.appendCell(&x.cells, id)
			}
		}
	}
}

// collectCells lists the cells in the chunks of ranges[index].
func (x *Index) collectCells(ranges []keyRange, index int) {
	target, endChunk := &ranges[index], len(x.cells.chunks)
	if index+1 < len(ranges) {
		endChunk = ranges[index+1].firstChunk
	}
	capacity := x.keyCount / len(ranges) * 9 / 8
	ids, slots, replayed := make([]CellID, 0, capacity), make([]ring.Slot, 0, capacity), make([][]CellID, len(ranges))
	x.cells.scanChunks(getChunkStart(target.firstChunk), endChunk, math.MaxInt, func(id CellID, current cell) {
		if !current.hasFlag(cellReplayed) {
			ids, slots = append(ids, id), append(slots, current.getSlot())
			return
		}
		holder := sort.Search(len(ranges)-1, func(index int) bool { return bytes.Compare(ranges[index+1].lowerBound, current.getKey()) > 0 })
		replayed[holder] = append(replayed[holder], id)
	})
	target.ids, target.slots, target.replayed = ids, slots, replayed
}

// mergeCells adds the sorted cells of added to the range.
func (r *keyRange) mergeCells(cells *arena, added []CellID) {
	// The merge runs backward, so that it can write into the arrays that it reads.
	last := len(r.ids) - 1
	r.ids, r.slots = append(r.ids, make([]CellID, len(added))...), append(r.slots, make([]ring.Slot, len(added))...)
	for position := len(r.ids) - 1; len(added) > 0; position-- {
		if id := added[len(added)-1]; last < 0 || cells.borrowKey(r.ids[last]) < cells.borrowKey(id) {
			r.ids[position], r.slots[position], added = id, cells.getCell(id).getSlot(), added[:len(added)-1]
			if len(added) >= prefetchDistance {
				cells.prefetchCell(added[len(added)-prefetchDistance])
			}
		} else {
			r.ids[position], r.slots[position] = r.ids[last], r.slots[last]
			last--
		}
	}
}
