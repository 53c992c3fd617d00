// Package notify passes the view's changes to the subscriptions of RKV.WATCH and to the trackers of client-side caching.
// It has no goroutine and reads no clock: its results depend only on the order of its calls, and on its View.
package notify

import (
	"iter"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/budget"
	"github.com/helmsgate/ringkv/internal/protocol/prefixes"
)

// View is the part of ringkv.View that a Feed reads.
type View interface {
	Get(key string) (item ringkv.Item, isWatched bool)
	Changes() iter.Seq[ringkv.Item]
}

// Feed is safe for concurrent use. One goroutine at a time may use each of its subscriptions and trackers.
type Feed struct {
	view View
	// listenerCount is the number of blocked commands and trackers, which need changes at once.
	listenerCount atomic.Int64

	mutex sync.Mutex
	// prefixes has the prefixes of every subscription.
	prefixes      map[string]*subscribedPrefix
	prefixLengths prefixes.Lengths
	trackers      trackerIndex
	index         keyIndex
	keySets       keySetTable
	// isCollecting is set by the first call of View.Changes, from which the view remembers changes.
	isCollecting bool

	// unwatchedKeys and unwatchedPrefixes have left the view since the last distributeChanges. The client's loop adds to them.
	unwatchMutex                     sync.Mutex
	unwatchedKeys, unwatchedPrefixes []string
}

type subscribedPrefix struct {
	targets map[*Subscription]struct{}
	// byteCount is the sum of the index's sizes under the prefix.
	byteCount int64
}

// New returns a feed whose sets of keys count toward share. The view must report each unwatch to RecordUnwatch.
func New(view View, share *budget.Share) *Feed {
	return &Feed{view: view, keySets: keySetTable{share: share, sets: map[keySet]int{}}, prefixes: map[string]*subscribedPrefix{}}
}

// listPrefixes yields each subscribed prefix of key. The caller holds the mutex.
func (f *Feed) listPrefixes(key string) iter.Seq[*subscribedPrefix] {
	return func(yield func(*subscribedPrefix) bool) {
		for prefix := range f.prefixLengths.GetList().ListCandidates(key) {
			if subscribed := f.prefixes[prefix]; subscribed != nil && !yield(subscribed) {
				return
			}
		}
	}
}

func (f *Feed) isSubscribed(target *Subscription, key string) bool {
	for subscribed := range f.listPrefixes(key) {
		if _, isMember := subscribed.targets[target]; isMember {
			return true
		}
	}
	return false
}

// distributeChanges moves the view's changes into the subscriptions and trackers. The caller holds the mutex.
func (f *Feed) distributeChanges() { f.distributeAndVisitChanges(func(ringkv.Item) {}) }

// distributeAndVisitChanges is distributeChanges with a call of visit for each item. Together those show no part of a commit.
func (f *Feed) distributeAndVisitChanges(visit func(ringkv.Item)) {
	f.isCollecting = true
	defer f.invalidateUnwatched()
	for item := range f.view.Changes() {
		visit(item)
		growth := f.index.applyChange(&item)
		for subscribed := range f.listPrefixes(item.Key) {
			subscribed.byteCount += growth
			for target := range subscribed.targets {
				target.addKey(item.Key)
			}
			f.keySets.recordGrowth(len(subscribed.targets))
		}
		f.trackers.invalidateKey(item.Key)
	}
}

// collectChanges is distributeChanges under the mutex. Unlike the view's set of changes, those that it fills are bounded.
func (f *Feed) collectChanges() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isCollecting {
		f.distributeChanges()
	} else {
		f.invalidateUnwatched()
	}
}

// RunMaintenance bounds the memory of the feed and of the view's changes.
func (f *Feed) RunMaintenance() {
	f.collectChanges()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.forgetKeys(f.index.listStaleKeys(f.view))
	f.keySets.enforceLimit()
}

// forgetKeys removes keys that have no value in the view from the index. The caller holds the mutex.
func (f *Feed) forgetKeys(keys []string) {
	for _, key := range keys {
		growth := f.index.applyChange(&ringkv.Item{Key: key})
		for subscribed := range f.listPrefixes(key) {
			subscribed.byteCount += growth
		}
	}
}

// HandleChange follows each OnChange of the view, and each unwatch.
func (f *Feed) HandleChange() {
	if f.listenerCount.Load() > 0 {
		f.collectChanges()
	}
}

// FindLargestPrefix returns the largest subscribed prefix, and the size of all. The sizes include their keys in stagedBytes.
func (f *Feed) FindLargestPrefix(stagedBytes map[string]int64) (largest string, totalBytes int64) {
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
		if totalBytes += byteCount; byteCount > largestBytes || byteCount == largestBytes && prefix < largest {
			largest, largestBytes = prefix, byteCount
		}
	}
	return largest, totalBytes
}

// HandleDrop tells the subscriptions whose hold of prefix is dropped that its changes have ended.
func (f *Feed) HandleDrop(prefix string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	subscribed := f.prefixes[prefix]
	if subscribed == nil {
		return
	}
	for target := range subscribed.targets {
		if target.holds[prefix].IsDropped() {
			target.unsubscribe(prefix)
			target.droppedPrefixes = append(target.droppedPrefixes, prefix)
			target.wake()
		}
	}
}

// RecordUnwatch runs on the client's loop, so the invalidation precedes any reply that shows a change which the view no longer sees.
func (f *Feed) RecordUnwatch(name string, isPrefix bool) {
	if f.listenerCount.Load() == 0 {
		return
	}
	f.unwatchMutex.Lock()
	defer f.unwatchMutex.Unlock()
	if isPrefix {
		f.unwatchedPrefixes = append(f.unwatchedPrefixes, name)
	} else {
		f.unwatchedKeys = append(f.unwatchedKeys, strings.Clone(name))
	}
}

// invalidateUnwatched needs the feed's mutex.
func (f *Feed) invalidateUnwatched() {
	f.unwatchMutex.Lock()
	keys, prefixes := f.unwatchedKeys, f.unwatchedPrefixes
	f.unwatchedKeys, f.unwatchedPrefixes = nil, nil
	f.unwatchMutex.Unlock()
	for _, key := range keys {
		f.trackers.invalidateKey(key)
	}
	for _, prefix := range prefixes {
		f.trackers.invalidatePrefix(prefix)
	}
}
