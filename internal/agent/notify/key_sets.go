package notify

import (
	"cmp"
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/agent/budget"
)

// keySetEntryBytes approximates the memory of one key in a keySet.
const keySetEntryBytes = 80

// keySet is a tracker or a subscription.
type keySet interface {
	countKeys() int
	// discardKeys empties the set, and makes its client read the keys again.
	discardKeys()
}

// keySetTable bounds the keys of all sets together. The feed's mutex guards it.
type keySetTable struct {
	share *budget.Share
	// sets has a number for each, in the order of their creation. lastNumber is the highest.
	sets       map[keySet]int
	lastNumber int
	// addedBytes is an upper bound on their growth since enforceLimit.
	addedBytes int64
}

func (t *keySetTable) addSet(added keySet) {
	t.lastNumber++
	t.sets[added] = t.lastNumber
}

func (t *keySetTable) recordGrowth(keyCount int) {
	if t.addedBytes += int64(keyCount) * keySetEntryBytes; t.addedBytes > t.share.GetMaxBytes()/8 {
		t.enforceLimit()
	}
}

// enforceLimit discards the largest sets until the others fit in the share. One set may take twice
// the share, which has capacity for the keys of any prefix that fits in the view.
func (t *keySetTable) enforceLimit() {
	var usedBytes int64
	for _, set := range slices.SortedFunc(maps.Keys(t.sets), func(a, b keySet) int { return cmp.Or(a.countKeys()-b.countKeys(), t.sets[a]-t.sets[b]) }) {
		if byteCount := int64(set.countKeys()) * keySetEntryBytes; usedBytes > t.share.GetMaxBytes() || byteCount > 2*t.share.GetMaxBytes() {
			set.discardKeys()
		} else {
			usedBytes += byteCount
		}
	}
	t.addedBytes = 0
	t.share.UsedBytes.Store(usedBytes)
}
