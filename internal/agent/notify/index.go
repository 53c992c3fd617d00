package notify

import (
	"iter"
	"strings"

	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv"
)

const (
	// minSweepKeys is the least number of keys that one sweep examines.
	minSweepKeys = 1 << 12
	// viewOverheadBytes is no more than what a view counts for an empty entry, so a prefix that fits is never dropped.
	viewOverheadBytes = 150
)

// keyIndex orders the keys of the view that have a value, so that listing a prefix costs only its
// keys; View.Scan examines all. It may also hold keys that have left the view, until a sweep.
type keyIndex struct {
	// sizes maps each key to the bytes that it takes in the view.
	sizes btree.Map[string, int64]
	// sweepKey is where the next sweep starts, and addedCount the keys added since the last.
	sweepKey   string
	addedCount int
}

// applyChange must see every item of View.Changes. It returns the growth of the key's size.
func (x *keyIndex) applyChange(item *ringkv.Item) int64 {
	if !item.Found {
		previousSize, _ := x.sizes.Delete(item.Key)
		return -previousSize
	}
	size := int64(viewOverheadBytes + len(item.Key) + len(item.Owner) + len(item.Value))
	previousSize, isPresent := x.sizes.Get(item.Key)
	if size != previousSize {
		x.sizes.Set(strings.Clone(item.Key), size)
	}
	if !isPresent {
		x.addedCount++
	}
	return size - previousSize
}

// listKeys yields the keys under prefix with their sizes.
func (x *keyIndex) listKeys(prefix string) iter.Seq2[string, int64] {
	return func(yield func(string, int64) bool) {
		x.sizes.Ascend(prefix, func(key string, size int64) bool { return strings.HasPrefix(key, prefix) && yield(key, size) })
	}
}

// listStaleKeys returns some keys that have no value in view. It examines twice as many as were added
// since the last call, which bounds the stale ones.
func (x *keyIndex) listStaleKeys(view View) (staleKeys []string) {
	startKey, remainingCount := x.sweepKey, minSweepKeys+2*x.addedCount
	x.sweepKey, x.addedCount = "", 0
	x.sizes.Ascend(startKey, func(key string, _ int64) bool {
		if remainingCount--; remainingCount < 0 {
			x.sweepKey = key
		} else if item, _ := view.Get(key); !item.Found {
			staleKeys = append(staleKeys, key)
		}
		return remainingCount >= 0
	})
	return staleKeys
}
