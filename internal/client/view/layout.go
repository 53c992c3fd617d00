package view

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// noWatermark is the watermark of a partition with nothing readable.
const noWatermark = math.MaxInt64

const slotsPerLayoutBucket = 256

// layout maps slots to partitions, and holds their watermarks for readers on any goroutine.
// A reader loads the watermark before the entry, so the watermark never overstates the entry.
type layout struct {
	// lastSlots holds the last slot of each partition.
	lastSlots  []ring.Slot
	watermarks []atomic.Int64
	// firstIndexes holds the partition of the first slot of each bucket.
	firstIndexes [ring.SlotCount / slotsPerLayoutBucket]uint16
}

func newLayout(routes []*route) *layout {
	created := &layout{lastSlots: make([]ring.Slot, len(routes)), watermarks: make([]atomic.Int64, len(routes))}
	for index, current := range routes {
		created.lastSlots[index] = current.span.Last
		created.watermarks[index].Store(noWatermark)
	}
	for bucket := range created.firstIndexes {
		index, _ := slices.BinarySearch(created.lastSlots, ring.Slot(bucket*slotsPerLayoutBucket))
		created.firstIndexes[bucket] = uint16(index)
	}
	return created
}

func (l *layout) findPartitionIndex(slot ring.Slot) int {
	index := int(l.firstIndexes[slot/slotsPerLayoutBucket])
	for l.lastSlots[index] < slot {
		index++
	}
	return index
}

func (l *layout) getWatermark(slot ring.Slot) int64 {
	return l.watermarks[l.findPartitionIndex(slot)].Load()
}
