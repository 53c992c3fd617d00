package feed

import (
	"iter"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/prefixes"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// subscriptionIndex finds the streams that watch a key, directly or by prefix.
type subscriptionIndex struct {
	streamsByKey    map[string][]*stream
	streamsByPrefix map[string][]spanStreams
	prefixLengths   prefixes.Lengths
	keySlots        slotFilter
	// count counts the keys and prefixes, and cost is their sum of wire.ComputeWatchCost, which includes prefixCost.
	count, cost, prefixCost int
}

// spanStreams is the streams of one span that watch one prefix. A relay's client has a stream for each of up to 1,000 ranges,
// and a change must not visit them all. See journal/measurements/ten-thousand-clients.md.
type spanStreams struct {
	span    ring.Span
	streams []*stream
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
	return subscriptionIndex{streamsByKey: map[string][]*stream{}, streamsByPrefix: map[string][]spanStreams{}}
}

// listStreamSets yields the streams that watch key, and then the streams that watch a prefix of it and whose spans contain slot.
func (x *subscriptionIndex) listStreamSets(slot ring.Slot, key string) iter.Seq[[]*stream] {
	return func(yield func([]*stream) bool) {
		if x.keySlots.hasSlot(slot) && !yield(x.streamsByKey[key]) {
			return
		}
		for prefix := range x.prefixLengths.GetList().ListCandidates(key) {
			for _, group := range x.streamsByPrefix[prefix] {
				if group.span.Contains(slot) && !yield(group.streams) {
					return
				}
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
	if subscriber.keys[key] {
		return
	}
	subscriber.keys[key] = true
	x.streamsByKey[key] = append(x.streamsByKey[key], subscriber)
	x.keySlots.addKey(ring.HashKey(key))
	x.count, x.cost = x.count+1, x.cost+wire.ComputeWatchCost(key)
}

func (x *subscriptionIndex) removeKey(subscriber *stream, key string) {
	if !subscriber.keys[key] {
		return
	}
	delete(subscriber.keys, key)
	storeList(x.streamsByKey, key, removeElement(x.streamsByKey[key], subscriber))
	x.keySlots.removeKey(ring.HashKey(key))
	x.count, x.cost = x.count-1, x.cost-wire.ComputeWatchCost(key)
}

func (x *subscriptionIndex) addPrefix(subscriber *stream, prefix string) {
	if subscriber.prefixes[prefix] {
		return
	}
	subscriber.prefixes[prefix] = true
	groups := x.streamsByPrefix[prefix]
	if index := findSpan(groups, subscriber.span); index >= 0 {
		groups[index].streams = append(groups[index].streams, subscriber)
	} else {
		x.streamsByPrefix[prefix] = append(groups, spanStreams{subscriber.span, []*stream{subscriber}})
	}
	x.prefixLengths.Add(prefix)
	cost := wire.ComputeWatchCost(prefix)
	x.count, x.cost, x.prefixCost = x.count+1, x.cost+cost, x.prefixCost+cost
}

func (x *subscriptionIndex) removePrefix(subscriber *stream, prefix string) {
	if !subscriber.prefixes[prefix] {
		return
	}
	delete(subscriber.prefixes, prefix)
	groups := x.streamsByPrefix[prefix]
	index := findSpan(groups, subscriber.span)
	if groups[index].streams = removeElement(groups[index].streams, subscriber); len(groups[index].streams) == 0 {
		storeList(x.streamsByPrefix, prefix, slices.Delete(groups, index, index+1))
	}
	x.prefixLengths.Remove(prefix)
	cost := wire.ComputeWatchCost(prefix)
	x.count, x.cost, x.prefixCost = x.count-1, x.cost-cost, x.prefixCost-cost
}

func findSpan(groups []spanStreams, span ring.Span) (index int) {
	return slices.IndexFunc(groups, func(group spanStreams) bool { return group.span == span })
}

// storeList keeps no entry for an empty list.
func storeList[T any](lists map[string][]T, name string, list []T) {
	if len(list) > 0 {
		lists[name] = list
	} else {
		delete(lists, name)
	}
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
