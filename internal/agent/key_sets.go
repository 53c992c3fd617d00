package agent

import (
	"maps"
	"slices"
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
	pool *pool
	sets map[keySet]struct{}
	// addedBytes is an upper bound on their growth since enforceLimit.
	addedBytes int64
}

func (t *keySetTable) recordGrowth(keyCount int) {
	if t.addedBytes += int64(keyCount) * keySetEntryBytes; t.addedBytes > t.pool.maxBytes/8 {
		t.enforceLimit()
	}
}

// enforceLimit discards the largest sets until the others fit in the pool. One set may take twice
// the pool, which has capacity for the keys of any prefix that fits in the view.
func (t *keySetTable) enforceLimit() {
	var usedBytes int64
	for _, set := range slices.SortedFunc(maps.Keys(t.sets), func(a, b keySet) int { return a.countKeys() - b.countKeys() }) {
		if byteCount := int64(set.countKeys()) * keySetEntryBytes; usedBytes > t.pool.maxBytes || byteCount > 2*t.pool.maxBytes {
			set.discardKeys()
		} else {
			usedBytes += byteCount
		}
	}
	t.addedBytes = 0
	t.pool.usedBytes.Store(usedBytes)
}
