package cut

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// changedKeyBytes is the memory of a changedKey beside its key, in a tree whose nodes are half full.
	changedKeyBytes = 72
	// maxChangeTrees covers the interval being written, the one being archived, and the one whose publication the node has yet to learn.
	maxChangeTrees = 3
	// insertBatchCount keys enter a tree together, in order. One at a time, each would find the tree evicted from the CPU's cache.
	insertBatchCount = 512
)

// changedKey is a key with the cut counter that the node had at its last change.
type changedKey struct {
	key     string
	counter uint64
	slot    ring.Slot
}

func compareChangedKeys(a, b changedKey) int {
	if a.slot != b.slot {
		return int(a.slot) - int(b.slot)
	}
	return strings.Compare(a.key, b.key)
}

func isChangedKeyLess(a, b changedKey) bool {
	return a.slot < b.slot || a.slot == b.slot && a.key < b.key
}

// changeTree holds the keys that changed while the node had a cut number from first to last. Dropping it takes constant time.
type changeTree struct {
	keys *btree.BTreeG[changedKey]
	// batch holds the keys that have yet to enter keys. They count toward memoryBytes even if they are repeated.
	batch       []changedKey
	first, last wire.CutNumber
	memoryBytes int64
}

func newChangeTree(number wire.CutNumber) *changeTree {
	return &changeTree{keys: btree.NewBTreeGOptions(isChangedKeyLess, btree.Options{NoLocks: true}), first: number, last: number}
}

func (t *changeTree) addKey(slot ring.Slot, key string) {
	// The clone keeps a key from retaining the message that it came in.
	t.batch = append(t.batch, changedKey{strings.Clone(key), t.last.Counter, slot})
	if t.memoryBytes += int64(changedKeyBytes + len(key)); len(t.batch) == insertBatchCount {
		t.insertBatch()
	}
}

func (t *changeTree) insertBatch() {
	slices.SortFunc(t.batch, compareChangedKeys)
	var hint btree.PathHint
	for _, added := range t.batch {
		if _, isRepeated := t.keys.SetHint(added, &hint); isRepeated {
			t.memoryBytes -= int64(changedKeyBytes + len(added.key))
		}
	}
	t.batch = t.batch[:0]
}

// appendKeys appends up to maxCount keys of interval that changed at since or later, in order. It also returns the end of what it has examined.
func (t *changeTree) appendKeys(keys []candidate, interval wire.ScanInterval, since wire.CutNumber, maxCount int) (_ []candidate, end wire.ScanPosition) {
	t.insertBatch()
	end = interval.End
	t.keys.Ascend(changedKey{key: interval.Start.Key, slot: ring.Slot(interval.Start.Slot)}, func(changed changedKey) bool {
		position := wire.ScanPosition{Slot: uint32(changed.slot), Key: changed.key}
		if position.Compare(end) >= 0 {
			return false
		}
		if maxCount == 0 {
			end = position
			return false
		}
		if maxCount--; changed.counter >= since.Counter {
			keys = append(keys, candidate{ScanPosition: position})
		}
		return true
	})
	return keys, end
}

// trackedSpan is slots in which the node has voted, and kept every changed key, from the cut number start on.
type trackedSpan struct {
	ring.Span
	start wire.CutNumber
}

// changeSet holds the keys whose saved record has changed since the last published cut, a purged key too.
//
// A key that two voters list neither here nor as pending is as it was in that cut. That needs a node that has voted all along:
// a purge waits only for voters, so a node that joins later may never see a key that the cut has and that was deleted since.
// For example, cut 7 has a key that is then deleted and purged, and D joins after that. D lists no change, so cut 8 would keep the key.
// The zero changeSet tracks nothing.
type changeSet struct {
	// trees is in the order of cut numbers, and the last takes the changes.
	trees []*changeTree
	// spans is in slot order.
	spans []trackedSpan
	// published is the highest number that a coordinator has named as its last cut. Earlier changes may have been dropped.
	published wire.CutNumber
}

func (s *changeSet) getMemoryBytes() (memoryBytes int64) {
	for _, tree := range s.trees {
		memoryBytes += tree.memoryBytes
	}
	return memoryBytes
}

// startInterval follows a rise of the cut number. From now on the set also tracks voted.
func (s *changeSet) startInterval(number wire.CutNumber, voted []wire.SnapshotRange) {
	if len(s.trees) < maxChangeTrees {
		s.trees = append(s.trees, newChangeTree(number))
	} else {
		// Rounds keep failing. The next cut then also lists keys that changed after it, which is harmless.
		s.trees[len(s.trees)-1].insertBatch()
		s.trees[len(s.trees)-1].last = number
	}
	for _, added := range voted {
		if _, isTracked := s.findStart(added.Span); !isTracked {
			s.spans = append(slices.DeleteFunc(s.spans, func(partial trackedSpan) bool { return partial.Overlaps(added.Span) }), trackedSpan{added.Span, number})
		}
	}
	slices.SortFunc(s.spans, func(a, b trackedSpan) int { return int(a.First) - int(b.First) })
}

// restrictSpans ends the tracking of all slots outside voterSpans, which is in slot order.
func (s *changeSet) restrictSpans(voterSpans []ring.Span) {
	var kept []trackedSpan
	for _, span := range voterSpans {
		if start, isTracked := s.findStart(span); isTracked {
			kept = append(kept, trackedSpan{span, start})
		}
	}
	s.spans = kept
}

// findStart returns the number from which all of span is tracked.
func (s *changeSet) findStart(span ring.Span) (start wire.CutNumber, isTracked bool) {
	slotCount := 0
	for _, tracked := range s.spans {
		if slotCount += tracked.CountSharedSlots(span); tracked.Overlaps(span) && tracked.start.Compare(start) > 0 {
			start = tracked.start
		}
	}
	return start, slotCount == span.CountSlots()
}

// hasChanges reports whether the set has every key of span that has changed since the cut with number since.
func (s *changeSet) hasChanges(span ring.Span, since wire.CutNumber) bool {
	start, isTracked := s.findStart(span)
	return isTracked && start.Compare(since) <= 0 && s.published.Compare(since) <= 0
}

// addKey ignores a key of a slot that is not tracked, such as one that a learner copies.
func (s *changeSet) addKey(slot ring.Slot, key string) {
	for index := range s.spans {
		if s.spans[index].Contains(slot) {
			s.trees[len(s.trees)-1].addKey(slot, key)
			return
		}
	}
}

// dropPublished frees the changes that the cut with number published has.
func (s *changeSet) dropPublished(published wire.CutNumber) {
	if published.Compare(s.published) > 0 {
		s.published = published
	}
	for len(s.trees) > 1 && s.trees[0].last.Compare(s.published) < 0 {
		s.trees = slices.Delete(s.trees, 0, 1)
	}
}

// listTreesBefore returns the trees with the changes that precede the snapshot of number.
func (s *changeSet) listTreesBefore(number wire.CutNumber) []*changeTree {
	return slices.DeleteFunc(slices.Clone(s.trees), func(tree *changeTree) bool { return tree.first == number })
}
