package storage

import (
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/ring"
)

const (
	// prefetchCount is about the number of cache misses worth starting at once.
	prefetchCount = 32
	// prefetchDistance is the number of cells by which a loop prefetches ahead.
	prefetchDistance = 8
	cacheLineBytes   = 64
)

// PrefetchKeys loads into the CPU cache what looking up count keys will read, and changes
// nothing. A lookup is a chain of cache misses; here the chains of all keys overlap.
// Call it before a loop over those keys. It skips empty keys.
func (s *Store) PrefetchKeys(count int, getKey func(index int) string) {
	s.prefetchKeys(count, getKey, false)
}

// PrefetchKeysForChange is [Store.PrefetchKeys] with what a mutation of the keys will write.
func (s *Store) PrefetchKeysForChange(count int, getKey func(index int) string) {
	s.prefetchKeys(count, getKey, true)
}

func (s *Store) prefetchKeys(count int, getKey func(index int) string, isForChange bool) {
	x := &s.index
	var hashes [prefetchCount]uint64
	var ids [prefetchCount]cellID
	for start := 0; start < count; start += prefetchCount {
		groupCount := 0
		for index := range min(prefetchCount, count-start) {
			if key := getKey(start + index); key != "" {
				hash := xxh3.HashString(key)
				x.byHash.prefetchBucket(hash)
				if isForChange {
					x.slots.prefetchSlotPointer(guessSlot(hash))
				}
				hashes[groupCount] = hash
				groupCount++
			}
		}
		for index, hash := range hashes[:groupCount] {
			if ids[index] = x.byHash.findCandidate(hash); ids[index] != 0 {
				x.cells.prefetchCell(ids[index])
			}
			if isForChange {
				x.slots.prefetchSlot(guessSlot(hash))
			}
		}
		for _, id := range ids[:groupCount] {
			if id != 0 && isForChange {
				s.prefetchLinkedState(x.cells.getCell(id))
			}
		}
	}
}

// guessSlot returns the slot of a key that has no hash tag.
func guessSlot(keyHash uint64) ring.Slot { return ring.Slot(keyHash >> 48) }

func (s *Store) prefetchLinkedState(source cell) {
	link := source.get32(cellLink)
	if source.hasFlag(cellUnsettled) {
		pending := &s.index.unsettled[link]
		prefetchLine(unsafe.Pointer(&pending.headers[0]))
		prefetchLine(unsafe.Pointer(&pending.values[0]))
		link = uint32(pending.savedCacheIndex)
	}
	if link != 0 {
		prefetchLine(unsafe.Pointer(&s.cache.items[link]))
		prefetchLine(unsafe.Pointer(&s.cache.items[link].next))
	}
}

func (t *hashTable) prefetchBucket(hash uint64) {
	if shard := t.getShard(hash); shard.buckets != nil {
		prefetchLine(unsafe.Pointer(&shard.buckets[shard.getHome(uint32(hash))]))
	}
}

func (t *slotTable) prefetchSlotPointer(slot ring.Slot) {
	if page := t.pages[slot/slotsPerPage]; page != nil {
		prefetchLine(unsafe.Add(unsafe.Pointer(page), uintptr(slot%slotsPerPage)*unsafe.Sizeof(page[0])))
	}
}

// prefetchSlot loads the summary and the floor of slot.
func (t *slotTable) prefetchSlot(slot ring.Slot) {
	// A conversion, unlike the address of a field, does not read the state to check it for nil.
	if state := t.findSlot(slot); state != nil {
		prefetchLine(unsafe.Pointer(state))
		prefetchLine(unsafe.Add(unsafe.Pointer(state), unsafe.Offsetof(state.floor)))
	}
}

func (a *arena) prefetchCell(id cellID) {
	target := a.getCell(id)
	prefetchLine(unsafe.Pointer(&target[0]))
	prefetchLine(unsafe.Pointer(&target[min(cacheLineBytes, len(target)-1)]))
}

// prefetchCells loads every stride-th cell of ids.
func (a *arena) prefetchCells(ids []cellID, stride int) {
	for index := 0; index < len(ids); index += stride {
		a.prefetchCell(ids[index])
	}
}
