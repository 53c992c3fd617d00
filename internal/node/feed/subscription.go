package feed

import (
	"iter"

	"github.com/helmsgate/ringkv/internal/protocol/prefixes"
)

// subscriptionIndex finds the streams that watch a key, directly or by prefix.
type subscriptionIndex struct {
	streamsByKey, streamsByPrefix map[string][]*stream
	prefixLengths                 prefixes.Lengths
	// count includes prefixCount.
	count, prefixCount int
}

func newSubscriptionIndex() subscriptionIndex {
	return subscriptionIndex{streamsByKey: map[string][]*stream{}, streamsByPrefix: map[string][]*stream{}}
}

// listStreamSets yields the streams that watch key, and then those of each prefix of it, whatever their spans.
func (x *subscriptionIndex) listStreamSets(key string) iter.Seq[[]*stream] {
	return func(yield func([]*stream) bool) {
		if !yield(x.streamsByKey[key]) {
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
func (x *subscriptionIndex) isWatching(subscriber *stream, key string) bool {
	for prefix := range x.prefixLengths.GetList().ListCandidates(key) {
		if subscriber.prefixes[prefix] {
			return true
		}
	}
	return subscriber.keys[key]
}

func (x *subscriptionIndex) addKey(subscriber *stream, key string) {
	x.add(x.streamsByKey, subscriber.keys, subscriber, key)
}

func (x *subscriptionIndex) removeKey(subscriber *stream, key string) {
	x.remove(x.streamsByKey, subscriber.keys, subscriber, key)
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
