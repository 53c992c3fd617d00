package index

import (
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/prefetch"
)

const (
	// PrefetchCount is about the number of cache misses worth starting at once.
	PrefetchCount = 32
	// prefetchDistance is the number of cells by which a loop prefetches ahead.
	prefetchDistance = 8
	typicalKeyBytes  = 24
)

// PrefetchKeys loads into the CPU cache what looking up count keys will read, and with
// isForChange what a mutation will write. A lookup is a chain of cache misses; here the
// chains of all keys overlap. It skips empty keys.
func (x *Index) PrefetchKeys(count int, getKey func(index int) string, isForChange bool, cache *Cache) {
	var hashes [PrefetchCount]uint64
	var ids [PrefetchCount]CellID
	for start := 0; start < count; start += PrefetchCount {
		groupCount := 0
		for index := range min(PrefetchCount, count-start) {
			if key := getKey(start + index); key != "" {
				hash := xxh3.HashString(key)
				x.byHash.prefetchBucket(hash)
				if isForChange {
					x.slots.prefetchSlot(guessSlot(hash))
				}
				hashes[groupCount] = hash
				groupCount++
			}
		}
		for index, hash := range hashes[:groupCount] {
			if ids[index] = x.byHash.findCandidate(hash); ids[index] != 0 {
				x.cells.prefetchCell(ids[index])
			}
		}
		for _, id := range ids[:groupCount] {
			if id != 0 && isForChange {
				x.prefetchLinkedState(x.cells.getCell(id), cache)
			}
		}
	}
}

// PrefetchKey loads the parts of the index whose address follows from key alone.
func (x *Index) PrefetchKey(key string) {
	hash := xxh3.HashString(key)
	x.byHash.prefetchBucket(hash)
	x.slots.prefetchSlot(guessSlot(hash))
}

// PrefetchCells is PrefetchKeys for a change of the keys in count cells. It skips ID 0 and free cells.
func (x *Index) PrefetchCells(count int, getID func(index int) CellID, cache *Cache) {
	var ids [PrefetchCount]CellID
	for start := 0; start < count; start += PrefetchCount {
		group := ids[:min(PrefetchCount, count-start)]
		for index := range group {
			if group[index] = getID(start + index); group[index] != 0 && x.cells.isUsed(group[index]) {
				x.cells.prefetchCell(group[index])
			} else {
				group[index] = 0
			}
		}
		for _, id := range group {
			if id != 0 {
				x.slots.prefetchSlot(x.GetSlot(id))
				x.prefetchLinkedState(x.cells.getCell(id), cache)
			}
		}
	}
}

// PrefetchSlot loads into the CPU cache what StoreState will write for a key of slot.
func (x *Index) PrefetchSlot(slot ring.Slot) { x.slots.prefetchSlot(slot) }

// guessSlot returns the slot of a key that has no hash tag.
func guessSlot(keyHash uint64) ring.Slot { return ring.Slot(keyHash >> 48) }

func (x *Index) prefetchLinkedState(source cell, cache *Cache) {
	if source.hasFlag(cellLineage) {
		prefetch.LoadBytes(unsafe.Pointer(x.lineages.getElement(source.get32(cellOwner))), uintptr(lineageBytes))
	} else if source.hasFlag(cellTimed) {
		prefetchLine(unsafe.Pointer(x.timers.getTimer(x.getOwnerReference(source))))
	}
	if stored := x.findDelta(source); stored != nil {
		prefetch.LoadValue(stored)
	}
	if link := source.get32(cellLink); source.hasFlag(cellUnsettled) {
		prefetch.LoadValue(x.unsettled.keys[link])
	} else if link != 0 {
		prefetch.LoadValue(&cache.items[link])
	}
}

func prefetchLine(address unsafe.Pointer) { prefetch.LoadBytes(address, 1) }

func (t *hashTable) prefetchBucket(hash uint64) {
	if shard := t.getShard(hash); shard.buckets != nil {
		prefetchLine(unsafe.Pointer(&shard.buckets[shard.getHome(uint32(hash))]))
	}
}

// prefetchSlot loads the summary and the floor of slot.
func (t *slotTable) prefetchSlot(slot ring.Slot) {
	// A conversion, unlike the address of a field, does not read the state to check it for nil.
	if state := t.findSlot(slot); state != nil {
		prefetch.LoadBytes(unsafe.Pointer(state), unsafe.Offsetof(state.keys))
	}
}

func (a *arena) prefetchCell(id CellID) {
	prefetch.LoadBytes(unsafe.Pointer(&a.getCell(id)[0]), cellKey+typicalKeyBytes)
}

// prefetchKey loads the length and the first 24 bytes of the key of the cell with id.
func (a *arena) prefetchKey(id CellID) {
	target := a.getCell(id)
	prefetchLine(unsafe.Pointer(&target[cellKeyLength]))
	prefetchLine(unsafe.Pointer(&target[min(cellKey+23, len(target)-1)]))
}

// prefetchCells loads every stride-th cell of ids.
func (a *arena) prefetchCells(ids []CellID, stride int) {
	for index := 0; index < len(ids); index += stride {
		a.prefetchCell(ids[index])
	}
}
