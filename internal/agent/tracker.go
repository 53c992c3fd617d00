package agent

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"
)

// maxTrackedKeys bounds the keys of one tracker. At the limit its client drops its whole cache.
const maxTrackedKeys = 1 << 18

// tracker implements Redis's client-side caching for one connection: a key that it has read is
// invalidated once, at its next change or when it leaves the view. The feed's mutex guards it.
type tracker struct {
	index *trackerIndex
	// keys has the position of the tracker in the index's list for each.
	keys map[string]int
	// invalidatedKeys and isFlushDue are the messages that have not been output.
	invalidatedKeys []string
	isFlushDue      bool
	wake            func()
}

// trackerIndex has the trackers of each key, so that a change or an unwatched prefix costs nothing for the others.
type trackerIndex struct {
	btree.Map[string, []*tracker]
}

func (x *trackerIndex) newTracker(wake func()) *tracker {
	return &tracker{index: x, keys: map[string]int{}, wake: wake}
}

func (x *trackerIndex) invalidateKey(key string) {
	trackers, _ := x.Get(key)
	for _, target := range slices.Backward(trackers) {
		target.invalidateKey(key)
	}
}

func (x *trackerIndex) invalidatePrefix(prefix string) {
	var keys []string
	x.Ascend(prefix, func(key string, _ []*tracker) bool {
		isCovered := strings.HasPrefix(key, prefix)
		if isCovered {
			keys = append(keys, key)
		}
		return isCovered
	})
	for _, key := range keys {
		x.invalidateKey(key)
	}
}

// countKeys counts a tracked key twice, since the index has it too.
func (t *tracker) countKeys() int { return 2*len(t.keys) + len(t.invalidatedKeys) }

func (t *tracker) addKey(key string) {
	if _, isTracked := t.keys[key]; !isTracked {
		key = strings.Clone(key)
		trackers, _ := t.index.Get(key)
		t.keys[key] = len(trackers)
		t.index.Set(key, append(trackers, t))
	}
}

func (t *tracker) removeKey(key string) {
	trackers, _ := t.index.Get(key)
	position, last := t.keys[key], len(trackers)-1
	trackers[last].keys[key], trackers[position] = position, trackers[last]
	delete(t.keys, key)
	if trackers[last] = nil; last == 0 {
		t.index.Delete(key)
	} else {
		t.index.Set(key, trackers[:last])
	}
}

func (t *tracker) discardKeys() {
	for key := range t.keys {
		t.removeKey(key)
	}
	t.keys, t.invalidatedKeys, t.isFlushDue = map[string]int{}, nil, true
	t.wake()
}

func (t *tracker) invalidateKey(key string) {
	if _, isTracked := t.keys[key]; isTracked {
		t.removeKey(key)
		t.invalidatedKeys = append(t.invalidatedKeys, key)
		t.wake()
	}
}

// recordUnwatch runs on the client's loop, so the invalidation precedes any reply that shows a change which the view no longer sees.
func (f *changeFeed) recordUnwatch(name string, isPrefix bool) {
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
func (f *changeFeed) invalidateUnwatched() {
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
