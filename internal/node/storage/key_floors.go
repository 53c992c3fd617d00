package storage

import (
	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// minRememberedPurges is the least number of its last purged keys whose own floor a store remembers.
const minRememberedPurges = 1 << 16

// keyFloors records, in memory, which keys have raised the floor of each slot since [Open]. See journal/bugs/writer/unsaved-create-is-refused.md.
type keyFloors struct {
	// recent replaces older when it is full.
	recent, older purgeSet
}

// purgeSet describes consecutive purges. The zero purgeSet has none.
type purgeSet struct {
	// byKeyHash has the highest floor that a purge of each key has required.
	byKeyHash map[uint64]uint64
	// bySlot has the floor of a slot before its first purge of the set, or a higher one that was copied since.
	bySlot map[ring.Slot]uint64
}

// addPurge precedes a purge that raises the floor of slot from slotFloor to at least keyFloor.
func (f *keyFloors) addPurge(key string, slot ring.Slot, slotFloor, keyFloor uint64) {
	if f.recent.byKeyHash == nil || len(f.recent.byKeyHash) >= minRememberedPurges {
		f.older, f.recent = f.recent, purgeSet{map[uint64]uint64{}, map[ring.Slot]uint64{}}
	}
	if _, exists := f.recent.bySlot[slot]; !exists {
		f.recent.bySlot[slot] = slotFloor
	}
	hash := xxh3.HashString(key)
	f.recent.byKeyHash[hash] = max(f.recent.byKeyHash[hash], keyFloor)
}

// addCopiedFloor follows the floor of another node, which may result from any key of slot.
func (f *keyFloors) addCopiedFloor(slot ring.Slot, floor uint64) {
	for _, set := range [...]purgeSet{f.older, f.recent} {
		if previous, exists := set.bySlot[slot]; exists {
			set.bySlot[slot] = max(previous, floor)
		}
	}
}

// getFloor returns slotFloor, the floor of slot, without the remembered purges of keys other than key.
func (f *keyFloors) getFloor(key string, slot ring.Slot, slotFloor uint64) uint64 {
	for _, set := range [...]purgeSet{f.older, f.recent} {
		if floor, exists := set.bySlot[slot]; exists {
			hash := xxh3.HashString(key)
			return min(slotFloor, max(floor, f.older.byKeyHash[hash], f.recent.byKeyHash[hash]))
		}
	}
	return slotFloor
}

// GetKeyFloor returns a generation above that of every purged record of key. It is at most [Store.GetFloor] of the key's slot.
func (s *Store) GetKeyFloor(key string) uint64 {
	slot := ring.HashKey(key)
	return s.keyFloors.getFloor(key, slot, s.GetFloor(slot))
}
