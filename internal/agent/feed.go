package agent

import (
	"fmt"
	"iter"
	"slices"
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
	// subscriptions indexes them by prefix. prefixCounts has the number of its keys of each length.
	subscriptions map[string]map[*subscription]struct{}
	prefixCounts  map[int]int
	trackers      map[*tracker]struct{}
	index         keyIndex
	// isDraining is set by the first call of View.Changes, from which the view remembers changes.
	isDraining bool
}

// subscription is the set of changed keys of one connection. The feed's mutex guards it,
// except that the connection, which alone changes prefixes, may read them.
type subscription struct {
	prefixes      map[string]struct{}
	changedKeys   map[string]struct{}
	hasOverflowed bool
	// wake is called when changedKeys ceases to be empty.
	wake func()
}

func newChangeFeed() *changeFeed {
	return &changeFeed{subscriptions: map[string]map[*subscription]struct{}{}, prefixCounts: map[int]int{}, trackers: map[*tracker]struct{}{}}
}

func (s *subscription) addKey(key string) {
	if s.hasOverflowed {
		return
	}
	if len(s.changedKeys) == 0 {
		s.changedKeys = map[string]struct{}{}
		s.wake()
	}
	if s.changedKeys[key] = struct{}{}; len(s.changedKeys) > maxChangedKeys {
		s.changedKeys, s.hasOverflowed = nil, true
	}
}

// listSubscriptions yields the subscriptions of each watched prefix of key. The caller holds the mutex.
func (f *changeFeed) listSubscriptions(key string) iter.Seq[map[*subscription]struct{}] {
	return func(yield func(map[*subscription]struct{}) bool) {
		for length := range f.prefixCounts {
			if length <= len(key) && !yield(f.subscriptions[key[:length]]) {
				return
			}
		}
	}
}

func (f *changeFeed) isSubscribed(target *subscription, key string) bool {
	for targets := range f.listSubscriptions(key) {
		if _, isMember := targets[target]; isMember {
			return true
		}
	}
	return false
}

// distributeChanges drains the view into the subscriptions and trackers. The caller holds the mutex.
func (f *changeFeed) distributeChanges() {
	f.isDraining = true
	for item := range f.view.Changes() {
		f.index.applyChange(&item)
		for targets := range f.listSubscriptions(item.Key) {
			for target := range targets {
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
	f.index.sweepKeys(f.view)
}

// handleChange is the view's OnChange. It only signals: View.Changes has the keys, and has them
// before a write is acknowledged.
func (f *changeFeed) handleChange(ringkv.Item) {
	if f.listenerCount.Load() > 0 {
		f.drainView()
	}
}

// addPrefix extends target to prefix, whose present keys all count as changed.
func (f *changeFeed) addPrefix(target *subscription, prefix string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.distributeChanges()
	if f.subscriptions[prefix] == nil {
		f.subscriptions[prefix] = map[*subscription]struct{}{}
		f.prefixCounts[len(prefix)]++
	}
	f.subscriptions[prefix][target], target.prefixes[prefix] = struct{}{}, struct{}{}
	for key := range f.index.listKeys(f.view, prefix) {
		target.addKey(key)
	}
}

// removePrefix reports whether target had prefix.
func (f *changeFeed) removePrefix(target *subscription, prefix string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, isWatched := target.prefixes[prefix]; !isWatched {
		return false
	}
	delete(target.prefixes, prefix)
	if delete(f.subscriptions[prefix], target); len(f.subscriptions[prefix]) == 0 {
		delete(f.subscriptions, prefix)
		if f.prefixCounts[len(prefix)]--; f.prefixCounts[len(prefix)] == 0 {
			delete(f.prefixCounts, len(prefix))
		}
	}
	return true
}

// takeChanges returns the current items of target's changed keys, until they pass maxBytes.
// The rest remain for the next call, which only then may have the rest of a commit.
func (f *changeFeed) takeChanges(target *subscription, maxBytes int64) ([]ringkv.Item, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.distributeChanges()
	if target.hasOverflowed {
		target.hasOverflowed = false
		return nil, errChangesLost
	}
	var taken changeList
	for key := range target.changedKeys {
		if len(taken.items) == maxChangesPerReply || taken.byteCount >= maxBytes {
			break
		}
		f.takeChange(target, key, &taken)
	}
	f.completeCommits(target, &taken, maxBytes)
	return slices.DeleteFunc(taken.items, func(item ringkv.Item) bool { return item.Lag == ringkv.UnwatchedLag }), nil
}

// changeList is a reply to RKV.CHANGES under construction.
type changeList struct {
	items     []ringkv.Item
	byteCount int64
	// indexesByTag maps each tag, and then each of its keys, to an index in items.
	indexesByTag map[string]map[string]int
}

// takeChange moves key from target to taken, where it replaces an earlier item.
func (f *changeFeed) takeChange(target *subscription, key string, taken *changeList) {
	delete(target.changedKeys, key)
	item, isWatched := f.view.Get(key)
	if !isWatched || !f.isSubscribed(target, key) {
		return
	}
	if tag := ring.GetTag(key); tag != "" {
		if index, isTaken := taken.indexesByTag[tag][key]; isTaken {
			taken.items[index] = item
			return
		}
		if taken.indexesByTag == nil {
			taken.indexesByTag = map[string]map[string]int{}
		}
		if taken.indexesByTag[tag] == nil {
			taken.indexesByTag[tag] = map[string]int{}
		}
		taken.indexesByTag[tag][key] = len(taken.items)
	}
	taken.items, taken.byteCount = append(taken.items, item), taken.byteCount+int64(len(key)+len(item.Value))
}

// completeCommits takes the changes that share a tag with taken until there are none, so every commit that
// one of its items shows is whole. It stops early if they do not fit in one reply.
func (f *changeFeed) completeCommits(target *subscription, taken *changeList, maxBytes int64) {
	for hasTaken := len(taken.indexesByTag) > 0; hasTaken; {
		f.distributeChanges()
		hasTaken = false
		for key := range target.changedKeys {
			if taken.indexesByTag[ring.GetTag(key)] != nil && taken.byteCount < maxBytes {
				f.takeChange(target, key, taken)
				hasTaken = true
			}
		}
	}
}

// restoreChanges undoes a takeChanges whose items could not be sent.
func (f *changeFeed) restoreChanges(target *subscription, items []ringkv.Item) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, item := range items {
		target.addKey(item.Key)
	}
}
