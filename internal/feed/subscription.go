package feed

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/ring"
)

// subscriptionIndex finds the streams that watch a key, directly or by prefix.
type subscriptionIndex struct {
	streamsByKey, streamsByPrefix map[string][]*stream
	// prefixLengths lists the distinct lengths of the watched prefixes, in
	// increasing order, and prefixCounts counts the subscriptions of each length.
	prefixLengths []int
	prefixCounts  map[int]int
	count         int
}

func newSubscriptionIndex() subscriptionIndex {
	return subscriptionIndex{
		streamsByKey: map[string][]*stream{}, streamsByPrefix: map[string][]*stream{}, prefixCounts: map[int]int{},
	}
}

// visitStreams calls visit for each subscription that covers key, whatever its span.
func (x *subscriptionIndex) visitStreams(key string, visit func(*stream)) {
	for _, subscriber := range x.streamsByKey[key] {
		visit(subscriber)
	}
	for _, length := range x.prefixLengths {
		if length > len(key) {
			return
		}
		for _, subscriber := range x.streamsByPrefix[key[:length]] {
			visit(subscriber)
		}
	}
}

// isWatching reports whether subscriber watches key, directly or by prefix.
func (x *subscriptionIndex) isWatching(subscriber *stream, key string) bool {
	return subscriber.keys[key] || slices.ContainsFunc(x.prefixLengths, func(length int) bool {
		return length <= len(key) && subscriber.prefixes[key[:length]]
	})
}

func (x *subscriptionIndex) addKey(subscriber *stream, key string) {
	x.add(x.streamsByKey, subscriber.keys, subscriber, key)
}

func (x *subscriptionIndex) removeKey(subscriber *stream, key string) {
	x.remove(x.streamsByKey, subscriber.keys, subscriber, key)
}

func (x *subscriptionIndex) addPrefix(subscriber *stream, prefix string) {
	if !x.add(x.streamsByPrefix, subscriber.prefixes, subscriber, prefix) {
		return
	}
	x.prefixCounts[len(prefix)]++
	if index, isListed := slices.BinarySearch(x.prefixLengths, len(prefix)); !isListed {
		x.prefixLengths = slices.Insert(x.prefixLengths, index, len(prefix))
	}
}

func (x *subscriptionIndex) removePrefix(subscriber *stream, prefix string) {
	if !x.remove(x.streamsByPrefix, subscriber.prefixes, subscriber, prefix) {
		return
	}
	if x.prefixCounts[len(prefix)]--; x.prefixCounts[len(prefix)] == 0 {
		x.prefixLengths = removeElement(x.prefixLengths, len(prefix))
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

type recentChange struct {
	key  string
	time time.Duration
	slot ring.Slot
}

// changeHistory is a ring buffer of the last changes of the node.
type changeHistory struct {
	changes []recentChange
	limit   int
	// oldestIndex is also where the next change goes, once changes is full.
	oldestIndex int
}

func (h *changeHistory) add(change recentChange) {
	if len(h.changes) < h.limit {
		h.changes = append(h.changes, change)
		return
	}
	h.changes[h.oldestIndex] = change
	if h.oldestIndex++; h.oldestIndex == h.limit {
		h.oldestIndex = 0
	}
}

// visitSince visits the retained changes of span from startTime on, newest first.
func (h *changeHistory) visitSince(startTime time.Duration, span ring.Span, visit func(key string)) {
	for _, part := range [][]recentChange{h.changes[:h.oldestIndex], h.changes[h.oldestIndex:]} {
		for _, change := range slices.Backward(part) {
			if change.time < startTime {
				return
			}
			if span.Contains(change.slot) {
				visit(change.key)
			}
		}
	}
}
