package view

import (
	"iter"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/ring"
)

// table is an open-addressing hash table that the loop writes and any goroutine
// reads. A cell serves one key for the life of its table. To grow, the loop
// publishes a new table and never writes to the old one again, so a reader always
// sees entries and watermarks that belong together.
type table struct {
	cells []cell
	// lastSlots holds the last slot of each partition, and watermarks its watermark.
	lastSlots  []ring.Slot
	watermarks []atomic.Int64

	// Only the loop uses the fields below. The padding keeps its writes off the
	// cache line that readers share.
	_ [64]byte
	// states is parallel to cells.
	states []keyState
	// usedCount includes the cells of removed keys; entryCount does not.
	usedCount, entryCount int
}

type cell struct {
	// tag is zero for an unused cell. Otherwise it is the key's hash, with the low
	// bits replaced by tagUsedBit and the index of the key's partition.
	tag atomic.Uint64
	// entry is nil once the key has been removed.
	entry atomic.Pointer[entry]
}

const (
	tagPartitionMask = ring.SlotCount - 1
	tagUsedBit       = ring.SlotCount
	tagHashShift     = 17
	minCellCount     = 16
)

// noWatermark is the watermark of a partition with nothing readable.
const noWatermark = math.MaxInt64

// keyState is what the loop knows about an entry.
type keyState struct {
	// minRequestID is the request that must have started before the stream's word on
	// the key counts. Zero means any request.
	minRequestID uint64
	// listedRequestID is the last request to have started when the stream last sent the key.
	listedRequestID uint64
	// absenceTime is when the stream last reported the key absent, or zero.
	absenceTime time.Duration
	// referenceCount counts the Watch calls that name the key. Without one, a prefix covers it.
	referenceCount int32
	// isOverlay marks a record that came from outside the stream, which may be behind it.
	isOverlay bool
	// isObsolete marks a record of an earlier incarnation, whose version orders nothing.
	isObsolete bool
	// slot spares a change of partitions a cache miss on each entry.
	slot ring.Slot
}

func newTable(entryCount int, lastSlots []ring.Slot) *table {
	cellCount := 1 << bits.Len(uint(max(entryCount*5/2, minCellCount-1)))
	return &table{
		cells: make([]cell, cellCount), states: make([]keyState, cellCount),
		lastSlots: lastSlots, watermarks: make([]atomic.Int64, len(lastSlots)),
	}
}

func hashKey(key string) uint64 { return xxh3.HashString(key)&^tagPartitionMask | tagUsedBit }

// find returns the entry of key and its cell index, or nil. It reads the
// watermark before the entry, so the watermark never overstates the entry.
func (t *table) find(key string) (found *entry, index int, watermark int64) {
	hash, mask := hashKey(key), len(t.cells)-1
	for index = int(hash>>tagHashShift) & mask; ; index = (index + 1) & mask {
		candidate := &t.cells[index]
		tag := candidate.tag.Load()
		if tag == 0 {
			return nil, -1, noWatermark
		}
		if tag&^tagPartitionMask == hash {
			watermark = t.watermarks[tag&tagPartitionMask].Load()
			if found = candidate.entry.Load(); found != nil && found.getKey() == key {
				return found, index, watermark
			}
		}
	}
}

// prefetchCount is about the number of cache misses that a core can have outstanding.
const prefetchCount = 16

// prefetch loads the cells and then the entries of up to prefetchCount keys, so that
// their cache misses overlap. Atomic loads serve because the compiler keeps them.
func (t *table) prefetch(keys []string) {
	var cells [prefetchCount]*cell
	for index, key := range keys {
		cells[index] = &t.cells[int(hashKey(key)>>tagHashShift)&(len(t.cells)-1)]
	}
	var entries [prefetchCount]*entry
	for index := range keys {
		entries[index] = cells[index].entry.Load()
	}
	for _, found := range entries[:len(keys)] {
		if found != nil {
			atomic.LoadUint32(&found.valueLength)
		}
	}
}

func (t *table) findPartitionIndex(key string) int {
	index, _ := slices.BinarySearch(t.lastSlots, ring.HashKey(key))
	return index
}

func (t *table) getPartitionIndex(cellIndex int) int {
	return int(t.cells[cellIndex].tag.Load() & tagPartitionMask)
}

func (t *table) hasRoom(entryCount int) bool { return (t.usedCount+entryCount)*2 <= len(t.cells) }

// insert adds an entry whose key t lacks, and returns its cell index. t must have room.
func (t *table) insert(tag uint64, added *entry, state keyState) int {
	mask := len(t.cells) - 1
	index := int(tag>>tagHashShift) & mask
	for t.cells[index].tag.Load() != 0 {
		index = (index + 1) & mask
	}
	t.states[index] = state
	t.cells[index].entry.Store(added)
	t.cells[index].tag.Store(tag)
	t.usedCount++
	t.entryCount++
	return index
}

// listEntries yields each cell index and entry. The caller may replace or remove
// entries meanwhile, but not insert any.
func (t *table) listEntries() iter.Seq2[int, *entry] {
	return func(yield func(int, *entry) bool) {
		for index := range t.cells {
			if current := t.cells[index].entry.Load(); current != nil && !yield(index, current) {
				return
			}
		}
	}
}

// listPartition is listEntries for one partition. It touches no other partition's entries.
func (t *table) listPartition(partitionIndex int) iter.Seq2[int, *entry] {
	return func(yield func(int, *entry) bool) {
		for index, current := range t.listEntries() {
			if t.getPartitionIndex(index) == partitionIndex && !yield(index, current) {
				return
			}
		}
	}
}

// resize returns a copy of t with room for extraCount more entries.
func (t *table) resize(extraCount int) *table {
	resized := newTable(t.entryCount+extraCount, t.lastSlots)
	for index := range t.watermarks {
		resized.watermarks[index].Store(t.watermarks[index].Load())
	}
	for index, current := range t.listEntries() {
		resized.insert(t.cells[index].tag.Load(), current, t.states[index])
	}
	return resized
}

// repartition returns a copy of t for other partitions, with the entry count of each.
// The copy takes over the states of t. The caller sets its watermarks.
func (t *table) repartition(lastSlots []ring.Slot) (changed *table, entryCounts []int) {
	changed = &table{
		cells: slices.Clone(t.cells), lastSlots: lastSlots, watermarks: make([]atomic.Int64, len(lastSlots)),
		states: t.states, usedCount: t.usedCount, entryCount: t.entryCount,
	}
	entryCounts = make([]int, len(lastSlots))
	// Only the keys of a partition that was split need a search.
	firstIndexes := make([]int, len(t.lastSlots))
	for index, lastSlot := range t.lastSlots[:len(t.lastSlots)-1] {
		firstIndexes[index+1], _ = slices.BinarySearch(lastSlots, lastSlot+1)
	}
	for index := range changed.cells {
		current := &changed.cells[index]
		tag := current.tag.Load()
		if tag == 0 {
			continue
		}
		partitionIndex := firstIndexes[tag&tagPartitionMask]
		for lastSlots[partitionIndex] < t.states[index].slot {
			partitionIndex++
		}
		if changedTag := tag&^tagPartitionMask | uint64(partitionIndex); changedTag != tag {
			current.tag.Store(changedTag)
		}
		if current.entry.Load() != nil {
			entryCounts[partitionIndex]++
		}
	}
	return changed, entryCounts
}
