package notify

import (
	"iter"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// maxTrackedKeys bounds the keys of one tracker. At the limit its client drops its whole cache.
const maxTrackedKeys = 1 << 18

// Tracker implements Redis's client-side caching for one connection: a key that it has read is
// invalidated once, at its next change or when it leaves the view. The feed's mutex guards it.
// A nil Tracker tracks nothing.
type Tracker struct {
	feed *Feed
	keys map[string]trackedKey
	// invalidatedKeys and isFlushDue are the messages that have not been output.
	invalidatedKeys []string
	isFlushDue      bool
	wake            func()
}

type trackedKey struct {
	// position is that of the tracker in the index's list for the key.
	position int32
	// Once isRead is set, version is that of the value which the client has, or zero if it has none.
	isRead  bool
	version ringkv.Version
}

// trackerIndex has the trackers of each key, so that a change or an unwatched prefix costs nothing for the others.
type trackerIndex struct {
	btree.Map[string, []*Tracker]
}

func (x *trackerIndex) invalidateKey(key string) {
	trackers, _ := x.Get(key)
	for _, target := range slices.Backward(trackers) {
		target.invalidateKey(key)
	}
}

func (x *trackerIndex) invalidatePrefix(prefix string) {
	var keys []string
	x.Ascend(prefix, func(key string, _ []*Tracker) bool {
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
func (t *Tracker) countKeys() int { return 2*len(t.keys) + len(t.invalidatedKeys) }

func (t *Tracker) addKey(key string) {
	if _, isTracked := t.keys[key]; !isTracked {
		key = strings.Clone(key)
		trackers, _ := t.feed.trackers.Get(key)
		t.keys[key] = trackedKey{position: int32(len(trackers))}
		t.feed.trackers.Set(key, append(trackers, t))
	}
}

func (t *Tracker) removeKey(key string) {
	trackers, _ := t.feed.trackers.Get(key)
	position, last := int(t.keys[key].position), len(trackers)-1
	invariant.Check(position <= last && trackers[position] == t, "the index lacks a tracker of key %q", key)
	moved := trackers[last].keys[key]
	moved.position = int32(position)
	trackers[last].keys[key], trackers[position] = moved, trackers[last]
	delete(t.keys, key)
	if trackers[last] = nil; last == 0 {
		t.feed.trackers.Delete(key)
	} else {
		t.feed.trackers.Set(key, trackers[:last])
	}
}

func (t *Tracker) discardKeys() {
	for key := range t.keys {
		t.removeKey(key)
	}
	t.keys, t.invalidatedKeys, t.isFlushDue = map[string]trackedKey{}, nil, true
	t.wake()
}

func (t *Tracker) invalidateKey(key string) {
	if _, isTracked := t.keys[key]; isTracked {
		t.removeKey(key)
		t.invalidatedKeys = append(t.invalidatedKeys, strings.Clone(key))
		t.wake()
	}
}

// NewTracker returns a tracker that calls wake, which must not block, when TakeInvalidations has something to return.
func (f *Feed) NewTracker(wake func()) *Tracker {
	t := &Tracker{feed: f, keys: map[string]trackedKey{}, wake: wake}
	f.listenerCount.Add(1)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.keySets.addSet(t)
	return t
}

// Close ends the tracking.
func (t *Tracker) Close() {
	if t != nil {
		t.feed.listenerCount.Add(-1)
		t.feed.mutex.Lock()
		defer t.feed.mutex.Unlock()
		t.discardKeys()
		delete(t.feed.keySets.sets, t)
	}
}

// Track must precede the read of keys. Any TakeInvalidations before its reply must be given keys.
func (t *Tracker) Track(keys []string) {
	if t == nil {
		return
	}
	t.feed.mutex.Lock()
	defer t.feed.mutex.Unlock()
	// An earlier change, such as the first load, must not invalidate this read.
	t.feed.distributeChanges()
	if t.feed.keySets.recordGrowth(2 * len(keys)); len(t.keys)+len(t.invalidatedKeys)+len(keys) > maxTrackedKeys {
		t.discardKeys()
	}
	for _, key := range keys {
		t.addKey(key)
	}
}

// HandleViewRead follows a read of tracked keys from the view. A view makes a value readable just before it announces
// the change, so this invalidates each of items that differs from an earlier read.
func (t *Tracker) HandleViewRead(items []ringkv.Item) {
	if t == nil {
		return
	}
	t.feed.mutex.Lock()
	defer t.feed.mutex.Unlock()
	for index := range items {
		item, version := &items[index], ringkv.Version{}
		if item.Found {
			version = item.Version
		}
		switch tracked, isTracked := t.keys[item.Key]; {
		case !isTracked || item.Lag == ringkv.UnwatchedLag:
		case !tracked.isRead:
			// An assignment replaces the key of the map, and that of item is borrowed.
			t.keys[strings.Clone(item.Key)] = trackedKey{tracked.position, true, version}
		case tracked.version != version:
			t.invalidateKey(item.Key)
		}
	}
}

// HandleClusterRead follows a read of tracked keys from the cluster. It invalidates each of items whose version the view lacks,
// since the view may announce no change of it. If the view lacks the key, the reply may also show a commit whose other
// keys the view has yet to change, so it invalidates the keys with the same tag.
func (t *Tracker) HandleClusterRead(items iter.Seq[ringkv.Item]) {
	if t == nil {
		return
	}
	t.feed.mutex.Lock()
	defer t.feed.mutex.Unlock()
	tags := map[string]bool{}
	for item := range items {
		cached, isWatched := t.feed.view.Get(item.Key)
		if !isWatched || cached.Version != item.Version {
			t.invalidateKey(item.Key)
		}
		if tag := ring.GetTag(item.Key); !isWatched && tag != "" {
			tags[tag] = true
		}
	}
	if len(tags) == 0 {
		return
	}
	var related []string
	for key := range t.keys {
		if tags[ring.GetTag(key)] {
			related = append(related, key)
		}
	}
	slices.Sort(related)
	for _, key := range related {
		t.invalidateKey(key)
	}
}

// TakeInvalidations returns the keys that have changed so far, and whether the client must drop its whole cache first.
// They precede every reply, so that a client never has a reply that shows a commit beside a cached value from before that commit.
// readKeys are the keys of that reply. The next call repeats their invalidations, because the reply may be older than their changes.
func (t *Tracker) TakeInvalidations(readKeys []string) (keys []string, isFlushDue bool) {
	t.feed.mutex.Lock()
	defer t.feed.mutex.Unlock()
	t.feed.distributeChanges()
	keys, isFlushDue = t.invalidatedKeys, t.isFlushDue
	t.invalidatedKeys, t.isFlushDue = intersectKeys(keys, readKeys), isFlushDue && len(readKeys) > 0
	return keys, isFlushDue
}

// intersectKeys returns the elements of keys that are among others.
func intersectKeys(keys, others []string) []string {
	if len(keys) == 0 || len(others) == 0 {
		return nil
	}
	others = slices.Sorted(slices.Values(others))
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		_, isMember := slices.BinarySearch(others, key)
		return !isMember
	})
}
