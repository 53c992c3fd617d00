package agent

import (
	"slices"
	"strings"
)

// maxTrackedKeys bounds the keys of one tracker. At the limit its client drops its whole cache.
const maxTrackedKeys = 1 << 18

// tracker implements Redis's client-side caching for one connection: a key that it has read is
// invalidated once, at its next change or when it leaves the view. The feed's mutex guards it.
type tracker struct {
	index trackerIndex
	// keys has the position of the tracker in the index's list for each.
	keys map[string]int
	// invalidatedKeys and isFlushDue are the messages that have not been output.
	invalidatedKeys []string
	isFlushDue      bool
	wake            func()
}

// trackerIndex has the trackers of each key, so that a change costs nothing for the others.
type trackerIndex map[string][]*tracker

func (x trackerIndex) newTracker(wake func()) *tracker {
	return &tracker{index: x, keys: map[string]int{}, wake: wake}
}

func (x trackerIndex) invalidateKey(key string) {
	for _, target := range slices.Backward(x[key]) {
		target.invalidateKey(key)
	}
}

// countKeys counts a tracked key twice, since the index has it too.
func (t *tracker) countKeys() int { return 2*len(t.keys) + len(t.invalidatedKeys) }

func (t *tracker) addKey(key string) {
	if _, isTracked := t.keys[key]; !isTracked {
		key = strings.Clone(key)
		t.keys[key], t.index[key] = len(t.index[key]), append(t.index[key], t)
	}
}

func (t *tracker) removeKey(key string) {
	trackers, position := t.index[key], t.keys[key]
	last := len(trackers) - 1
	trackers[last].keys[key], trackers[position] = position, trackers[last]
	delete(t.keys, key)
	if trackers[last] = nil; last == 0 {
		delete(t.index, key)
	} else {
		t.index[key] = trackers[:last]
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
	if len(prefixes) == 0 {
		return
	}
	for key := range f.trackers {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
			f.trackers.invalidateKey(key)
		}
	}
}
