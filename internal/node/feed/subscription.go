package feed

import (
	"iter"

	"github.com/helmsgate/ringkv/internal/protocol/prefixes"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// subscriptionIndex finds the streams that watch a key, directly or by prefix.
type subscriptionIndex struct {
	streamsByKey, streamsByPrefix map[string][]*stream
	prefixLengths                 prefixes.Lengths
	keySlots                      slotFilter
	// count includes prefixCount.
	count, prefixCount int
}

// slotFilter holds the slots of the keys in streamsByKey. Its bits stay in the CPU cache, where a search of the map misses it.
type slotFilter struct {
	bits [ring.SlotCount / 64]uint64
	// keyCounts has a page for each word of bits that was ever set.
	keyCounts [ring.SlotCount / 64]*[64]uint32
}

func (f *slotFilter) hasSlot(slot ring.Slot) bool { return f.bits[slot/64]>>(slot%64)&1 != 0 }

func (f *slotFilter) addKey(slot ring.Slot) {
	if f.keyCounts[slot/64] == nil {
		f.keyCounts[slot/64] = new([64]uint32)
	}
	f.keyCounts[slot/64][slot%64]++
	f.bits[slot/64] |= 1 << (slot % 64)
}

func (f *slotFilter) removeKey(slot ring.Slot) {
	if f.keyCounts[slot/64][slot%64]--; f.keyCounts[slot/64][slot%64] == 0 {
		f.bits[slot/64] &^= 1 << (slot % 64)
	}
}

func newSubscriptionIndex() subscriptionIndex {
	return subscriptionIndex{streamsByKey: map[string][]*stream{}, streamsByPrefix: map[string][]*stream{}}
}

// listStreamSets yields the streams that watch key, and then those of each prefix of it, whatever their spans.
func (x *subscriptionIndex) listStreamSets(slot ring.Slot, key string) iter.Seq[[]*stream] {
	return func(yield func([]*stream) bool) {
		if x.keySlots.hasSlot(slot) && !yield(x.streamsByKey[key]) {
			return
		}
		for prefix := range x.prefixLengths.GetList().ListCandidates(key) {
			if !yield(x.streamsByPrefix[prefix]) {
				return
			}
		}
	}
}

// isWatching reports whether subscriber watches key, directly or by prefix.
func (x *subscriptionIndex) isWatching(subscriber *stream, slot ring.Slot, key string) bool {
	for prefix := range x.prefixLengths.GetList().ListCandidates(key) {
		if subscriber.prefixes[prefix] {
			return true
		}
	}
	return x.keySlots.hasSlot(slot) && subscriber.keys[key]
}

func (x *subscriptionIndex) addKey(subscriber *stream, key string) {
	if x.add(x.streamsByKey, subscriber.keys, subscriber, key) {
		x.keySlots.addKey(ring.HashKey(key))
	}
}

func (x *subscriptionIndex) removeKey(subscriber *stream, key string) {
	if x.remove(x.streamsByKey, subscriber.keys, subscriber, key) {
		x.keySlots.removeKey(ring.HashKey(key))
	}
}

func (x *subscriptionIndex) addPrefix(subscriber *stream, prefix string) {
	if x.add(x.streamsByPrefix, subscriber.prefixes, subscriber, prefix) {
		x.prefixLengths.Add(prefix)
		x.prefixCount++
	}
}

func (x *subscriptionIndex) removePrefix(subscriber *stream, prefix string) {
	if x.remove(x.streamsByPrefix, subscriber.prefixes, subscriber, prefix) {
		x.prefixLengths.Remove(prefix)
		x.prefixCount--
	}
}

func (x *subscriptionIndex) add(index map[string][]*stream, watched map[string]bool, subscriber *stream, name string) bool {
	if watched[name] {
		return false
	}
	watched[name] = true
	index[name] = append(index[name], subscriber)
	x.count++
	return true
}

func (x *subscriptionIndex) remove(index map[string][]*stream, watched map[string]bool, subscriber *stream, name string) bool {
	if !watched[name] {
		return false
	}
	delete(watched, name)
	if remaining := removeElement(index[name], subscriber); len(remaining) > 0 {
		index[name] = remaining
	} else {
		delete(index, name)
	}
	x.count--
	return true
}

// removeSome removes up to limit subscriptions of a closed stream, and reports
// whether none is left. Nothing reads them, so map order has no effect.
func (x *subscriptionIndex) removeSome(closed *stream, limit int) (isDone bool) {
	for prefix := range closed.prefixes {
		if limit--; limit < 0 {
			return false
		}
		x.removePrefix(closed, prefix)
	}
	for key := range closed.keys {
		if limit--; limit < 0 {
			return false
		}
		x.removeKey(closed, key)
	}
	return true
}
