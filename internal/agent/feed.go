package agent

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

// changeFeed passes the view's changes to the subscriptions and trackers of connections.
type changeFeed struct {
	view *ringkv.View
	// listenerCount is the number of blocked commands and trackers, which need changes at once.
	listenerCount atomic.Int64

	mutex sync.Mutex
	// prefixes has those of every subscription. prefixCounts has their number for each length.
	prefixes     map[string]*subscribedPrefix
	prefixCounts map[int]int
	trackers     trackerIndex
	index        keyIndex
	keySets      keySetTable
	// isCollecting is set by the first call of View.Changes, from which the view remembers changes.
	isCollecting bool

	// unwatchedKeys and unwatchedPrefixes have left the view since the last distributeChanges. The client's loop adds to them.
	unwatchMutex                     sync.Mutex
	unwatchedKeys, unwatchedPrefixes []string
}

type subscribedPrefix struct {
	targets map[*subscription]struct{}
	// byteCount is the sum of the index's sizes under the prefix.
	byteCount int64
}

func newChangeFeed(view *ringkv.View, keyPool *pool) *changeFeed {
	f := &changeFeed{
		view: view, keySets: keySetTable{pool: keyPool, sets: map[keySet]struct{}{}},
		prefixes: map[string]*subscribedPrefix{}, prefixCounts: map[int]int{},
	}
	client.GetTarget(view).SetOnUnwatch(f.recordUnwatch)
	return f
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

// distributeChanges moves the view's changes into the subscriptions and trackers. The caller holds the mutex.
func (f *changeFeed) distributeChanges() { f.distributeAndVisitChanges(func(ringkv.Item) {}) }

// distributeAndVisitChanges is distributeChanges with a call of visit for each item. Together those show no part of a commit.
func (f *changeFeed) distributeAndVisitChanges(visit func(ringkv.Item)) {
	f.isCollecting = true
	defer f.invalidateUnwatched()
	for item := range f.view.Changes() {
		visit(item)
		growth := f.index.applyChange(&item)
		for subscribed := range f.listPrefixes(item.Key) {
			subscribed.byteCount += growth
			for target := range subscribed.targets {
				f.addChangedKey(target, item.Key)
			}
		}
		f.trackers.invalidateKey(item.Key)
	}
}

// collectChanges is distributeChanges under the mutex. Unlike the view's set of changes, those that it fills are bounded.
func (f *changeFeed) collectChanges() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isCollecting {
		f.distributeChanges()
	} else {
		f.invalidateUnwatched()
	}
}

// runMaintenance bounds the memory of the feed and of the view's changes.
func (f *changeFeed) runMaintenance() {
	f.collectChanges()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.forgetKeys(f.index.listStaleKeys(f.view))
	f.keySets.enforceLimit()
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

// handleChange follows each OnChange of the view, and each unwatch. That only signals: View.Changes has the keys, and has them
// before a write is acknowledged.
func (f *changeFeed) handleChange() {
	if f.listenerCount.Load() > 0 {
		f.collectChanges()
	}
}

// addPrefix extends target to the prefix of held, whose present keys all count as changed.
func (f *changeFeed) addPrefix(target *subscription, held *cacheEntry) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	prefix := held.name
	f.keySets.sets[target] = struct{}{}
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
			f.addChangedKey(target, key)
		} else {
			staleKeys = append(staleKeys, key)
		}
	}
	f.forgetKeys(staleKeys)
}

func (f *changeFeed) removeSubscription(target *subscription) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.keySets.sets, target)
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

// findLargestPrefix returns the largest subscribed prefix, and the size of all. The sizes include their keys in stagedBytes.
func (f *changeFeed) findLargestPrefix(stagedBytes map[string]int64) (largest string, totalBytes int64) {
	f.collectChanges()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	addedBytes := map[*subscribedPrefix]int64{}
	for key, byteCount := range stagedBytes {
		for subscribed := range f.listPrefixes(key) {
			addedBytes[subscribed] += byteCount
		}
	}
	var largestBytes int64
	for prefix, subscribed := range f.prefixes {
		isCovered := false
		for other := range f.listPrefixes(prefix) {
			isCovered = isCovered || other != subscribed
		}
		if isCovered {
			continue
		}
		byteCount := subscribed.byteCount + addedBytes[subscribed]
		if totalBytes += byteCount; byteCount > largestBytes {
			largest, largestBytes = prefix, byteCount
		}
	}
	return largest, totalBytes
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
