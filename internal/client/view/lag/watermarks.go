// Package lag holds the watermarks of a view, converts them to the lag that reads return, and reports that to operators.
//
// A watermark is a time on the client's clock. The view has every write that was saved before it, for the keys that it has loaded.
package lag

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/standbylag"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// NoWatermark is the watermark of a partition with nothing readable.
const NoWatermark time.Duration = math.MaxInt64

// Watermarks has a watermark for each partition of a view. The loop sets them, and any goroutine reads them.
// A reader loads the watermark before the entry, so the watermark never overstates the entry.
type Watermarks struct {
	layout atomic.Pointer[layout]
	// standby is set by SetStandby.
	standby atomic.Pointer[standbylag.History]
}

// Partition is the watermark of the slots from the end of the previous Partition to LastSlot.
type Partition struct {
	LastSlot  ring.Slot
	Watermark time.Duration
}

const slotsPerLayoutBucket = 256

// layout maps slots to partitions.
type layout struct {
	// lastSlots holds the last slot of each partition.
	lastSlots  []ring.Slot
	watermarks []atomic.Int64
	// firstIndexes holds the partition of the first slot of each bucket.
	firstIndexes [ring.SlotCount / slotsPerLayoutBucket]uint16
}

func (l *layout) findPartitionIndex(slot ring.Slot) int {
	index := int(l.firstIndexes[slot/slotsPerLayoutBucket])
	for l.lastSlots[index] < slot {
		index++
	}
	return index
}

// SetPartitions replaces all watermarks in one step. partitions is sorted, and covers every slot.
func (w *Watermarks) SetPartitions(partitions []Partition) {
	invariant.Check(partitions[len(partitions)-1].LastSlot == ring.SlotCount-1, "%d partitions omit the last slot", len(partitions))
	created := &layout{lastSlots: make([]ring.Slot, len(partitions)), watermarks: make([]atomic.Int64, len(partitions))}
	for index, current := range partitions {
		created.lastSlots[index] = current.LastSlot
		created.watermarks[index].Store(int64(current.Watermark))
	}
	for bucket := range created.firstIndexes {
		index, _ := slices.BinarySearch(created.lastSlots, ring.Slot(bucket*slotsPerLayoutBucket))
		created.firstIndexes[bucket] = uint16(index)
	}
	w.layout.Store(created)
}

// FindIndex returns the partition of slot.
func (w *Watermarks) FindIndex(slot ring.Slot) int { return w.layout.Load().findPartitionIndex(slot) }

// GetBySlot returns the watermark of the partition of slot.
func (w *Watermarks) GetBySlot(slot ring.Slot) time.Duration {
	current := w.layout.Load()
	return time.Duration(current.watermarks[current.findPartitionIndex(slot)].Load())
}

// GetByIndex returns the watermark of a partition.
func (w *Watermarks) GetByIndex(index int) time.Duration {
	return time.Duration(w.layout.Load().watermarks[index].Load())
}

// SetByIndex sets the watermark of a partition.
func (w *Watermarks) SetByIndex(index int, watermark time.Duration) {
	w.layout.Load().watermarks[index].Store(int64(watermark))
}

// GetOldest returns the lowest watermark, which is NoWatermark if nothing is readable.
func (w *Watermarks) GetOldest() time.Duration {
	oldest, watermarks := NoWatermark, w.layout.Load().watermarks
	for index := range watermarks {
		oldest = min(oldest, time.Duration(watermarks[index].Load()))
	}
	return oldest
}

// ListReadable yields the span of each partition that has a watermark, and the result of Convert for it.
func (w *Watermarks) ListReadable(yield func(ring.Span, time.Duration) bool) {
	current, first := w.layout.Load(), ring.Slot(0)
	for index, last := range current.lastSlots {
		watermark := time.Duration(current.watermarks[index].Load())
		if watermark != NoWatermark && !yield(ring.Span{First: first, Last: last}, Convert(w.GetStandby(), watermark)) {
			return
		}
		first = last + 1
	}
}

// SetStandby makes the lag count from the primary of a standby, or from this cluster if history is nil.
func (w *Watermarks) SetStandby(history *standbylag.History) { w.standby.Store(history) }

// GetStandby returns the last argument of SetStandby.
func (w *Watermarks) GetStandby() *standbylag.History { return w.standby.Load() }

// Convert returns the time from which the lag of a read at watermark counts. history is nil except in a standby cluster.
func Convert(history *standbylag.History, watermark time.Duration) time.Duration {
	if history == nil {
		return watermark
	}
	return history.ConvertWatermark(watermark)
}

// Compute returns the lag that a read at watermark reports at the time now.
func Compute(history *standbylag.History, watermark, now time.Duration) time.Duration {
	return clock.ComputeAge(Convert(history, watermark), now)
}
