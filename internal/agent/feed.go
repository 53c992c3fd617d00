package agent

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/ring"
)

// maxChangedKeys bounds the keys that one subscription has yet to collect.
const maxChangedKeys = 1 << 20

var errChangesLost = fmt.Errorf("%w: over %d changed keys were not collected: read the keys again", ringkv.ErrOverloaded, maxChangedKeys)

// changeFeed passes the view's changes to the subscriptions and trackers of connections.
type changeFeed struct {
	view *ringkv.View
	// listenerCount is the number of blocked commands and trackers, which need changes at once.
	listenerCount atomic.Int64

	mutex sync.Mutex
	// prefixes has those of every subscription. prefixCounts has their number for each length.
	prefixes     map[string]*subscribedPrefix
	prefixCounts map[int]int
	trackers     map[*tracker]struct{}
	index        keyIndex
	// isDraining is set by the first call of View.Changes, from which the view remembers changes.
	isDraining bool
}

type subscribedPrefix struct {
	targets map[*subscription]struct{}
	// byteCount is the sum of the index's sizes under the prefix.
	byteCount int64
}

// subscription is the set of changed keys of one connection. The feed's mutex guards it,
// except that the connection, which alone changes prefixes, may read them.
type subscription struct {
	prefixes map[string]*cacheEntry
	// changedKeys groups them by {tag}, which is empty for a key without one. changedCount is their number.
	changedKeys   map[string]map[string]struct{}
	changedCount  int
	hasOverflowed bool
	// droppedPrefixes are those of prefixes that the cache has dropped.
	droppedPrefixes []string
	// wake is called when takeChanges has something new to return.
	wake func()
}

func newChangeFeed() *changeFeed {
	return &changeFeed{prefixes: map[string]*subscribedPrefix{}, prefixCounts: map[int]int{}, trackers: map[*tracker]struct{}{}}
}

func (s *subscription) addKey(key string) {
	if s.hasOverflowed {
		return
	}
	if s.changedCount == 0 {
		s.changedKeys = map[string]map[string]struct{}{}
		s.wake()
	}
	tag := ring.GetTag(key)
	group := s.changedKeys[tag]
	if group == nil {
		group = map[string]struct{}{}
		s.changedKeys[tag] = group
	}
	s.changedCount -= len(group)
	group[key] = struct{}{}
	if s.changedCount += len(group); s.changedCount > maxChangedKeys {
		s.changedKeys, s.changedCount, s.hasOverflowed = nil, 0, true
	}
}

// listPrefixes yields each subscribed prefix of key. The caller holds the mutex.
func (f *changeFeed) listPrefixes(key string) iter.Seq[*subscribedPrefix] {
	return func(yield func(*subscribedPrefix) bool) {
		for length := range f.prefixCounts {
			if length > len(key) {
				continue
			}
			if subscribed := f.prefixes[key[:length]]; subscribed != nil && !yield(subscribed) {
				return
			}
		}
	}
}

func (f *changeFeed) isSubscribed(target *subscription, key string) bool {
	for subscribed := range f.listPrefixes(key) {
		if _, isMember := subscribed.targets[target]; isMember {
			return true
		}
	}
	return false
}

// distributeChanges drains the view into the subscriptions and trackers. The caller holds the mutex.
func (f *changeFeed) distributeChanges() {
	f.isDraining = true
	for item := range f.view.Changes() {
		growth := f.index.applyChange(&item)
		for subscribed := range f.listPrefixes(item.Key) {
			subscribed.byteCount += growth
			for target := range subscribed.targets {
				target.addKey(item.Key)
			}
		}
		for target := range f.trackers {
			target.invalidateKey(item.Key)
		}
	}
}

// drainView moves the view's changes into the subscriptions and trackers, whose size is bounded.
func (f *changeFeed) drainView() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isDraining {
		f.distributeChanges()
	}
}

// runMaintenance bounds the memory of the feed and of the view's changes.
func (f *changeFeed) runMaintenance() {
	f.drainView()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.forgetKeys(f.index.listStaleKeys(f.view))
}

// forgetKeys removes keys that have no value in the view from the index. The caller holds the mutex.
func (f *changeFeed) forgetKeys(keys []string) {
	for _, key := range keys {
		growth := f.index.applyChange(&ringkv.Item{Key: key})
		for subscribed := range f.listPrefixes(key) {
			subscribed.byteCount += growth
		}
	}
}

// handleChange follows each OnChange of the view. That only signals: View.Changes has the keys, and has them
// before a write is acknowledged.
func (f *changeFeed) handleChange() {
	if f.listenerCount.Load() > 0 {
		f.drainView()
	}
}

// addPrefix extends target to the prefix of held, whose present keys all count as changed.
func (f *changeFeed) addPrefix(target *subscription, held *cacheEntry) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	prefix := held.name
	if target.prefixes[prefix] = held; held.isDropped.Load() {
		target.droppedPrefixes = append(target.droppedPrefixes, prefix)
		return
	}
	f.distributeChanges()
	subscribed := f.prefixes[prefix]
	if subscribed == nil {
		subscribed = &subscribedPrefix{targets: map[*subscription]struct{}{}}
		f.prefixes[prefix] = subscribed
		f.prefixCounts[len(prefix)]++
	}
	subscribed.targets[target], subscribed.byteCount = struct{}{}, 0
	var staleKeys []string
	for key, size := range f.index.listKeys(prefix) {
		subscribed.byteCount += size
		if item, _ := f.view.Get(key); item.Found {
			target.addKey(key)
		} else {
			staleKeys = append(staleKeys, key)
		}
	}
	f.forgetKeys(staleKeys)
}

// removePrefix undoes addPrefix.
func (f *changeFeed) removePrefix(target *subscription, prefix string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(target.prefixes, prefix)
	target.droppedPrefixes = slices.DeleteFunc(target.droppedPrefixes, func(dropped string) bool { return dropped == prefix })
	f.unsubscribe(target, prefix)
}

func (f *changeFeed) unsubscribe(target *subscription, prefix string) {
	subscribed := f.prefixes[prefix]
	if subscribed == nil {
		return
	}
	if delete(subscribed.targets, target); len(subscribed.targets) == 0 {
		delete(f.prefixes, prefix)
		if f.prefixCounts[len(prefix)]--; f.prefixCounts[len(prefix)] == 0 {
			delete(f.prefixCounts, len(prefix))
		}
	}
}

// findExcessPrefix returns the largest subscribed prefix, if all together exceed maxBytes.
func (f *changeFeed) findExcessPrefix(maxBytes int64) (largest string, isFound bool) {
	f.drainView()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var totalBytes, largestBytes int64
	for prefix, subscribed := range f.prefixes {
		isCovered := false
		for other := range f.listPrefixes(prefix) {
			isCovered = isCovered || other != subscribed
		}
		if isCovered {
			continue
		}
		if totalBytes += subscribed.byteCount; subscribed.byteCount > largestBytes {
			largest, largestBytes = prefix, subscribed.byteCount
		}
	}
	return largest, totalBytes > maxBytes
}

// handleDrop tells the subscriptions of dropped that its changes have ended.
func (f *changeFeed) handleDrop(dropped *cacheEntry) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	subscribed := f.prefixes[dropped.name]
	if subscribed == nil {
		return
	}
	for target := range subscribed.targets {
		if target.prefixes[dropped.name] == dropped {
			f.unsubscribe(target, dropped.name)
			target.droppedPrefixes = append(target.droppedPrefixes, dropped.name)
			target.wake()
		}
	}
}

// takeChanges returns the current items of target's changed keys, until they pass maxBytes or maxChangesPerReply.
// The changes of one tag are taken together whatever their size, so that no reply has part of a commit.
func (f *changeFeed) takeChanges(target *subscription, maxBytes int64) ([]ringkv.Item, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.distributeChanges()
	if len(target.droppedPrefixes) > 0 {
		return nil, fmt.Errorf("%w: the prefix %.64q outgrew --max-bytes and is no longer watched: send RKV.WATCH or RKV.UNWATCH for it", ringkv.ErrOverloaded, target.droppedPrefixes[0])
	}
	if target.hasOverflowed {
		target.hasOverflowed = false
		return nil, errChangesLost
	}
	taken := changeList{maxBytes: maxBytes}
	var tags []string
	for tag := range target.changedKeys {
		if taken.isFull() {
			break
		}
		if f.takeGroup(target, tag, &taken); tag != "" {
			tags = append(tags, tag)
		}
	}
	// An item may show a commit that arrived during these reads. Its other keys are then among the new changes.
	for len(tags) > 0 {
		f.distributeChanges()
		if target.hasOverflowed {
			target.hasOverflowed = false
			return nil, errChangesLost
		}
		tags = slices.DeleteFunc(tags, func(tag string) bool { return target.changedKeys[tag] == nil })
		for _, tag := range tags {
			f.takeGroup(target, tag, &taken)
		}
	}
	return keepNewestItems(taken.items), nil
}

// changeList is a reply to RKV.CHANGES under construction. A key may have several items, of which the last counts.
type changeList struct {
	items               []ringkv.Item
	byteCount, maxBytes int64
}

func (l *changeList) isFull() bool {
	return len(l.items) >= maxChangesPerReply || l.byteCount >= l.maxBytes
}

// takeGroup moves the changed keys of tag from target to taken. Only keys without a tag can be left over.
func (f *changeFeed) takeGroup(target *subscription, tag string, taken *changeList) {
	group := target.changedKeys[tag]
	for key := range group {
		if tag == "" && taken.isFull() {
			return
		}
		delete(group, key)
		target.changedCount--
		if item, isWatched := f.view.Get(key); isWatched && f.isSubscribed(target, key) {
			taken.items, taken.byteCount = append(taken.items, item), taken.byteCount+int64(len(key)+len(item.Value))
		}
	}
	delete(target.changedKeys, tag)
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

// restoreChanges undoes a takeChanges whose items could not be sent.
func (f *changeFeed) restoreChanges(target *subscription, items []ringkv.Item) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, item := range items {
		target.addKey(item.Key)
	}
}
