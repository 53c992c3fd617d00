package agent

import (
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/helmsgate/ringkv"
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
// The rest remain for the next call.
func (f *changeFeed) takeChanges(target *subscription, maxBytes int64) ([]ringkv.Item, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.distributeChanges()
	if target.hasOverflowed {
		target.hasOverflowed = false
		return nil, errChangesLost
	}
	var items []ringkv.Item
	for key := range target.changedKeys {
		if len(items) == maxChangesPerReply || maxBytes <= 0 {
			return items, nil
		}
		delete(target.changedKeys, key)
		if item, isWatched := f.view.Get(key); isWatched && f.isSubscribed(target, key) {
			items = append(items, item)
			maxBytes -= int64(len(key) + len(item.Value))
		}
	}
	target.changedKeys = nil
	return items, nil
}

// restoreChanges undoes a takeChanges whose items could not be sent.
func (f *changeFeed) restoreChanges(target *subscription, items []ringkv.Item) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, item := range items {
		target.addKey(item.Key)
	}
}
