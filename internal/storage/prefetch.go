package storage

import (
	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/ring"
)

// Go has no prefetch instruction. The functions here read memory in loops whose
// iterations are independent, so that the CPU overlaps their cache misses. Each
// stores a sum of what it read, or the compiler would remove the reads.

// prefetchCount is about the number of misses worth starting at once.
const prefetchCount = 32

// prefetchCells loads every stride-th cell of ids.
func (a *arena) prefetchCells(ids []cellID, stride int) {
	var sum byte
	for index := 0; index < len(ids); index += stride {
		current := a.getCell(ids[index])
		sum += current[0] + current[min(cellKey+8, len(current)-1)]
	}
	a.prefetchSum = uint64(sum)
}

// prefetchKeys loads what applying at most prefetchCount operations will read.
func (x *index) prefetchKeys(changes []operation) {
	var hashes [prefetchCount]uint64
	var slots [prefetchCount]ring.Slot
	var buckets [prefetchCount]bucket
	var states [prefetchCount]*slotState
	for index := range changes {
		hashes[index], slots[index] = xxh3.HashString(changes[index].name), ring.HashKey(changes[index].name)
	}
	for index := range changes {
		buckets[index], states[index] = x.byHash.getHomeBucket(hashes[index]), x.slots.findSlot(slots[index])
	}
	var sum uint64
	for index, state := range states[:len(changes)] {
		if state != nil {
			sum += state.summary.LiveDigest + state.floor
		}
		if buckets[index].hash == uint32(hashes[index]) && buckets[index].id != 0 {
			sum += uint64(x.cells.getCell(buckets[index].id)[cellLastEntry])
		}
	}
	x.cells.prefetchSum = sum
}
