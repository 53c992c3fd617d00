package notify

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const (
	// maxPrefixes bounds the prefixes of a subscription, and maxChangedKeys the keys that it has yet to collect.
	maxPrefixes, maxChangedKeys = 1 << 16, 1 << 20
	// maxChangesPerReply ends a reply to RKV.CHANGES.
	maxChangesPerReply = 1 << 16
)

var errChangesLost = fmt.Errorf("%w: the uncollected changes exceeded %d keys or their share of --max-bytes: read the keys again", ringkv.ErrOverloaded, maxChangedKeys)

// Hold keeps a prefix in the view until Release, unless it is dropped.
type Hold interface {
	IsDropped() bool
	Release(hasRetention bool)
}

// Subscription is the set of changed keys of one connection. The feed's mutex guards it.
type Subscription struct {
	feed  *Feed
	holds map[string]Hold
	// droppedPrefixes are the prefixes in holds that the cache has dropped.
	droppedPrefixes []string
	// queue has the changed keys without a {tag}, and the first of each tag, oldest first. taggedKeys has all by their tag.
	changedKeys   map[string]struct{}
	queue         deque.Deque[string]
	taggedKeys    map[string][]string
	hasOverflowed bool
	wake          func()
}

// NewSubscription returns a subscription that calls wake, which must not block, when TakeChanges has something new to return.
func (f *Feed) NewSubscription(wake func()) *Subscription {
	s := &Subscription{feed: f, holds: map[string]Hold{}, wake: wake}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.keySets.addSet(s)
	return s
}

// Close releases all prefixes, which keep their retention.
func (s *Subscription) Close() {
	for _, prefix := range slices.Sorted(maps.Keys(s.holds)) {
		s.RemovePrefix(prefix, true)
	}
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	delete(s.feed.keySets.sets, s)
}

// Listen has wake called at each change until stop, instead of at the next call that collects changes.
func (s *Subscription) Listen() (stop func()) {
	s.feed.listenerCount.Add(1)
	return func() { s.feed.listenerCount.Add(-1) }
}

// AddPrefix takes over hold, in place of any earlier hold of prefix. All present keys of prefix count as changed.
func (s *Subscription) AddPrefix(prefix string, hold Hold) error {
	if previous := s.holds[prefix]; previous != nil {
		defer previous.Release(true)
	} else if len(s.holds) == maxPrefixes {
		hold.Release(true)
		return fmt.Errorf("%w: the connection has its limit of %d prefixes", ringkv.ErrOverloaded, maxPrefixes)
	}
	f := s.feed
	f.mutex.Lock()
	defer f.mutex.Unlock()
	s.droppedPrefixes = slices.DeleteFunc(s.droppedPrefixes, func(dropped string) bool { return dropped == prefix })
	if s.holds[prefix] = hold; hold.IsDropped() {
		s.unsubscribe(prefix)
		s.droppedPrefixes = append(s.droppedPrefixes, prefix)
		return nil
	}
	f.distributeChanges()
	subscribed := f.prefixes[prefix]
	if subscribed == nil {
		subscribed = &subscribedPrefix{targets: map[*Subscription]struct{}{}}
		f.prefixes[prefix] = subscribed
		f.prefixLengths.Add(prefix)
	}
	subscribed.targets[s], subscribed.byteCount = struct{}{}, 0
	var staleKeys []string
	for key, size := range f.index.listKeys(prefix) {
		subscribed.byteCount += size
		if item, _ := f.view.Get(key); item.Found {
			s.addKey(key)
			f.keySets.recordGrowth(1)
		} else {
			staleKeys = append(staleKeys, key)
		}
	}
	f.forgetKeys(staleKeys)
	return nil
}

// RemovePrefix releases the hold of prefix, if there is one.
func (s *Subscription) RemovePrefix(prefix string, hasRetention bool) {
	hold := s.holds[prefix]
	if hold == nil {
		return
	}
	s.feed.mutex.Lock()
	delete(s.holds, prefix)
	s.droppedPrefixes = slices.DeleteFunc(s.droppedPrefixes, func(dropped string) bool { return dropped == prefix })
	s.unsubscribe(prefix)
	s.feed.mutex.Unlock()
	hold.Release(hasRetention)
}

func (s *Subscription) unsubscribe(prefix string) {
	if subscribed := s.feed.prefixes[prefix]; subscribed != nil {
		if delete(subscribed.targets, s); len(subscribed.targets) == 0 {
			delete(s.feed.prefixes, prefix)
			s.feed.prefixLengths.Remove(prefix)
		}
	}
}

func (s *Subscription) countKeys() int { return len(s.changedKeys) }

func (s *Subscription) discardKeys() {
	s.changedKeys, s.taggedKeys, s.queue, s.hasOverflowed = nil, nil, deque.Deque[string]{}, true
}

func (s *Subscription) addKey(key string) {
	if _, isChanged := s.changedKeys[key]; isChanged || s.hasOverflowed {
		return
	}
	if len(s.changedKeys) == 0 {
		// A map never shrinks.
		s.changedKeys, s.taggedKeys = map[string]struct{}{}, map[string][]string{}
		s.wake()
	}
	tag := ring.GetTag(key)
	if s.changedKeys[key] = struct{}{}; len(s.taggedKeys[tag]) == 0 {
		s.queue.PushBack(key)
	}
	if tag != "" {
		s.taggedKeys[tag] = append(s.taggedKeys[tag], key)
	}
	if len(s.changedKeys) > maxChangedKeys {
		s.discardKeys()
	}
}

// removeGroup removes and returns the changed keys with the tag of key, or key itself if it has no tag.
func (s *Subscription) removeGroup(key string) []string {
	group := []string{key}
	if tag := ring.GetTag(key); tag != "" {
		group = s.taggedKeys[tag]
		delete(s.taggedKeys, tag)
	}
	for _, member := range group {
		delete(s.changedKeys, member)
	}
	return group
}

// TakeChanges returns the current items of the oldest changed keys, in key order, until they pass maxBytes or maxChangesPerReply.
// The changes of one tag are taken together whatever their size, so that no reply has part of a commit.
func (s *Subscription) TakeChanges(maxBytes int64) (items []ringkv.Item, _ error) {
	f := s.feed
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.distributeChanges()
	if len(s.droppedPrefixes) > 0 {
		return nil, fmt.Errorf("%w: the prefix %.64q outgrew --max-bytes and is no longer watched: send RKV.WATCH or RKV.UNWATCH for it", ringkv.ErrOverloaded, s.droppedPrefixes[0])
	}
	// takenTags has one key of each.
	takenTags := map[string]string{}
	for s.queue.Len() > 0 && len(items) < maxChangesPerReply && maxBytes > 0 {
		for _, key := range s.removeGroup(s.queue.PopFront()) {
			if item, isWatched := f.view.Get(key); isWatched && f.isSubscribed(s, key) {
				items, maxBytes = append(items, item), maxBytes-int64(len(key)+len(item.Value))
			}
			if tag := ring.GetTag(key); tag != "" {
				takenTags[tag] = key
			}
		}
	}
	// An item may show a commit that arrived during these reads. One more pass has all of its keys, as of one instant.
	if len(takenTags) > 0 {
		f.distributeAndVisitChanges(func(item ringkv.Item) {
			if takenTags[ring.GetTag(item.Key)] != "" && f.isSubscribed(s, item.Key) {
				items = append(items, item)
			}
		})
		for _, key := range takenTags {
			s.removeGroup(key)
		}
	}
	if s.hasOverflowed {
		s.hasOverflowed = false
		return nil, errChangesLost
	}
	invariant.Check(s.queue.Len() > 0 || len(s.changedKeys) == 0, "%d changed keys are in no queue", len(s.changedKeys))
	return keepNewestItems(items), nil
}

// keepNewestItems returns the item with the highest index for each key, in key order.
func keepNewestItems(items []ringkv.Item) []ringkv.Item {
	indexes := make([]int, len(items))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Or(strings.Compare(items[a].Key, items[b].Key), b-a) })
	newest := make([]ringkv.Item, 0, len(items))
	for _, index := range indexes {
		if len(newest) == 0 || newest[len(newest)-1].Key != items[index].Key {
			newest = append(newest, items[index])
		}
	}
	return newest
}

// RestoreChanges undoes a TakeChanges whose items could not be sent.
func (s *Subscription) RestoreChanges(items []ringkv.Item) {
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	for _, item := range items {
		s.addKey(item.Key)
	}
}
