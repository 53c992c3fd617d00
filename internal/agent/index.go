package agent

import (
	"iter"
	"strings"

	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv"
)

// minSweepKeys is the least number of keys that one sweep examines.
const minSweepKeys = 1 << 12

// keyIndex orders the keys of the view that have a value, so that listing a prefix costs only its
// keys; View.Scan examines all. It may also hold keys that have left the view, until a sweep.
type keyIndex struct {
	keys btree.Set[string]
	// sweepKey is where the next sweep starts, and addedCount the keys added since the last.
	sweepKey   string
	addedCount int
}

// applyChange must see every item of View.Changes.
func (x *keyIndex) applyChange(item *ringkv.Item) {
	if !item.Found {
		x.keys.Delete(item.Key)
	} else if !x.keys.Contains(item.Key) {
		x.keys.Insert(strings.Clone(item.Key))
		x.addedCount++
	}
}

// listKeys yields the keys under prefix that have a value in view.
func (x *keyIndex) listKeys(view *ringkv.View, prefix string) iter.Seq[string] {
	return func(yield func(string) bool) {
		x.keys.Ascend(prefix, func(key string) bool {
			if !strings.HasPrefix(key, prefix) {
				return false
			}
			item, _ := view.Get(key)
			return !item.Found || yield(key)
		})
	}
}

// sweepKeys removes keys that have left view. It examines twice as many as were added, which bounds the stale ones.
func (x *keyIndex) sweepKeys(view *ringkv.View) {
	var staleKeys []string
	startKey, remainingCount := x.sweepKey, minSweepKeys+2*x.addedCount
	x.sweepKey, x.addedCount = "", 0
	x.keys.Ascend(startKey, func(key string) bool {
		if remainingCount--; remainingCount < 0 {
			x.sweepKey = key
		} else if item, _ := view.Get(key); !item.Found {
			staleKeys = append(staleKeys, key)
		}
		return remainingCount >= 0
	})
	for _, key := range staleKeys {
		x.keys.Delete(key)
	}
}
