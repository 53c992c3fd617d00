package agent

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// maxChangedKeys bounds the keys that one subscription has yet to collect.
const maxChangedKeys = 1 << 20

var errChangesLost = fmt.Errorf("%w: the uncollected changes exceeded %d keys or their share of --max-bytes: read the keys again", ringkv.ErrOverloaded, maxChangedKeys)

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

func (s *subscription) countKeys() int { return s.changedCount }

func (s *subscription) discardKeys() { s.changedKeys, s.changedCount, s.hasOverflowed = nil, 0, true }

// addChangedKey needs the feed's mutex.
func (f *changeFeed) addChangedKey(target *subscription, key string) {
	target.addKey(key)
	f.keySets.recordGrowth(1)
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
		s.discardKeys()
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
	takenTags := map[string]bool{}
	for tag := range target.changedKeys {
		if taken.isFull() {
			break
		}
		if f.takeGroup(target, tag, &taken); tag != "" {
			takenTags[tag] = true
		}
	}
	// An item may show a commit that arrived during these reads. One more pass has all of its keys, as of one instant.
	if len(takenTags) > 0 {
		f.distributeAndVisitChanges(func(item ringkv.Item) {
			if takenTags[ring.GetTag(item.Key)] && f.isSubscribed(target, item.Key) {
				taken.items = append(taken.items, item)
			}
		})
		if target.hasOverflowed {
			target.hasOverflowed = false
			return nil, errChangesLost
		}
		for tag := range takenTags {
			target.changedCount -= len(target.changedKeys[tag])
			delete(target.changedKeys, tag)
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
