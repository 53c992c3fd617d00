package resync

import (
	"slices"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Under writes and deletes, most slots differ in a few keys: those in flight, and those that only one side has purged.
// Both sides know such keys without a scan of the slot. So the source lists its own, and each side subtracts them from its digest.
// For example, a slot of 50,000 keys differs only in one write that is in flight. Without that key, both digests are equal.
// A slot whose remaining digests are equal needs no page. journal/decisions/catch-up.md has the measurements.

const (
	// These times the page size bound the log entries and the purge candidates that one request examines.
	recentEntryPages, purgeCandidatePages = 8, 64
	// UnsentKeys may take unsentBytesPerKey for each stored key, and at least minUnsentBytes. More keys cost about as much as the pages.
	unsentBytesPerKey, minUnsentBytes = 8, 64 << 10
	unsentKeyOverheadBytes            = 24
)

// UnsentKeys remembers the last keys whose state a transfer does not convey: the purged ones, and those with a promise above
// their saved record. The zero value is empty.
type UnsentKeys struct {
	keys       deque.Deque[unsentKey]
	totalBytes int
}

type unsentKey struct {
	key  string
	slot ring.Slot
}

// AddKey remembers key, and forgets the oldest keys that exceed the limit for a store of storedKeyCount keys.
func (p *UnsentKeys) AddKey(key string, slot ring.Slot, storedKeyCount int) {
	p.keys.PushBack(unsentKey{key, slot})
	p.totalBytes += len(key) + unsentKeyOverheadBytes
	for p.totalBytes > max(minUnsentBytes, unsentBytesPerKey*storedKeyCount) {
		p.totalBytes -= len(p.keys.PopFront().key) + unsentKeyOverheadBytes
	}
}

// slotSet holds one bit for each slot.
type slotSet [ring.SlotCount / 64]uint64

func newSlotSet(slots []ring.Slot) *slotSet {
	set := new(slotSet)
	for _, slot := range slots {
		set[slot/64] |= 1 << (slot % 64)
	}
	return set
}

func (s *slotSet) hasSlot(slot ring.Slot) bool { return s[slot/64]>>(slot%64)&1 != 0 }

func scanPurgeable(store *storage.Store, slots *slotSet, pageKeyCount int, visit func(key string, slot ring.Slot)) {
	if store.GetPurgeCandidateCount() <= purgeCandidatePages*pageKeyCount {
		store.ScanPurgeable(slots.hasSlot, visit)
	}
}

// AnswerRecent fills reply with the source's side of request. It lists at most twice pageKeyCount keys.
func AnswerRecent(store *storage.Store, unsent *UnsentKeys, request *wire.CompareRecent, reply *wire.CompareRecentReply, pageKeyCount int) {
	scanRecent := func(slots []ring.Slot, visit func(key string, slot ring.Slot)) {
		selected, head := newSlotSet(slots), store.GetHead().Entry
		scanPurgeable(store, selected, pageKeyCount, visit)
		for listed := range unsent.keys.Iter() {
			if selected.hasSlot(listed.slot) {
				visit(listed.key, listed.slot)
			}
		}
		after := min(head, max(request.After, head-min(head, uint64(recentEntryPages*pageKeyCount))))
		store.ScanEntries(after, head, ring.Span{Last: ring.SlotCount - 1}, func(_ uint64, key string) bool {
			if slot := ring.HashKey(key); selected.hasSlot(slot) {
				visit(key, slot)
			}
			return true
		})
	}
	keyCounts, maxKeyCount := map[ring.Slot]int{}, 2*pageKeyCount
	scanRecent(request.Slots, func(_ string, slot ring.Slot) { keyCounts[slot]++ })
	slotCount := 0
	for budget := maxKeyCount; slotCount < len(request.Slots); slotCount++ {
		if budget -= keyCounts[request.Slots[slotCount]]; budget < 0 && slotCount > 0 {
			break
		}
	}
	slots, isListed := request.Slots[:slotCount], map[string]bool{}
	scanRecent(slots, func(key string, _ ring.Slot) {
		if !isListed[key] && len(reply.States) < maxKeyCount {
			isListed[key] = true
			reply.States = append(reply.States, wire.KeyState{Key: key})
		}
	})
	reply.Digests = computeRemainingDigests(store, slots, reply.States)
	for index := range reply.States {
		key := reply.States[index].Key
		held, exists := store.Get(key)
		reply.States[index] = wire.NewKeyState(key, held, exists)
	}
}

// computeRemainingDigests returns the digest of each of slots without the keys of listed, which must be distinct.
func computeRemainingDigests(store *storage.Store, slots []ring.Slot, listed []wire.KeyState) []uint64 {
	digests := make([]uint64, len(slots))
	for index, slot := range slots {
		digests[index] = store.GetSlotSummary(slot).StateDigest
	}
	store.PrefetchKeys(len(listed), func(index int) string { return listed[index].Key })
	for index := range listed {
		key := listed[index].Key
		position, isFound := slices.BinarySearch(slots, ring.HashKey(key))
		if held, exists := store.Get(key); exists && isFound {
			digests[position] -= storage.HashState(key, held)
		}
	}
	return digests
}

// recentPass is one pass of CompareRecent over the differing slots.
type recentPass struct {
	// slots remain to be compared, in order.
	slots []ring.Slot
	// resolvedCount counts the slots of this pass that need no page.
	resolvedCount int
}

// endRecentPass leaves the slots of the present pass, if there is one, to the pages.
func (f *Follower) endRecentPass() {
	f.differingSlots, f.recent = append(f.differingSlots, f.recent.slots...), recentPass{}
}

// advanceRecent moves the slots that reply covers and does not resolve to differingSlots, and returns the states to merge.
func (f *Follower) advanceRecent(reply *wire.CompareRecentReply) []wire.KeyState {
	pass, states := &f.recent, reply.States
	slots := pass.slots[:min(len(pass.slots), len(reply.Digests))]
	isListed := make(map[string]bool, len(states))
	for index := range states {
		isListed[states[index].Key] = true
	}
	// If a slot is equal without the follower's other purgeable keys, the source lacks them.
	scanPurgeable(f.store, newSlotSet(slots), f.pageKeyCount, func(key string, _ ring.Slot) {
		if !isListed[key] {
			isListed[key] = true
			states = append(states, wire.KeyState{Key: key, IsAbsent: true})
		}
	})
	for index, digest := range computeRemainingDigests(f.store, slots, states) {
		if digest == reply.Digests[index] {
			pass.resolvedCount++
		} else {
			f.differingSlots = append(f.differingSlots, slots[index])
		}
	}
	absent := slices.DeleteFunc(states[len(reply.States):], func(state wire.KeyState) bool {
		_, differs := slices.BinarySearch(f.differingSlots, ring.HashKey(state.Key))
		return differs
	})
	// Passes go on while they resolve half of their slots. The next one resolves those that a write in flight spoiled.
	switch pass.slots = pass.slots[len(slots):]; {
	case len(slots) == 0 || pass.resolvedCount < len(f.differingSlots):
		f.endRecentPass()
	case len(pass.slots) == 0:
		f.differingSlots, f.recent = nil, recentPass{slots: f.differingSlots}
	}
	return states[:len(reply.States)+len(absent)]
}
