package writer

import (
	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/record"
)

// minSweepGrowth is the least number of evictions between two sweeps.
const minSweepGrowth = 1024

type hashSet map[uint64]struct{}

// evictedKeys holds the hashes of the keys that left Writer.keys with wasOwned set.
//
// Other writers take some of them by force, unnoticed. A sweep lists the keys that the name still
// owns, and the next sweep forgets the others. So memory follows the owned keys, and a lost key is
// remembered for at least MaxCachedKeys further evictions.
type evictedKeys struct {
	// owned holds the keys that were evicted or listed since the last sweep began.
	owned hashSet
	// unlisted holds the keys that the running sweep has not found, and lost those that the last one did not.
	unlisted, lost hashSet
	// listedCount is the size of owned after the last sweep.
	listedCount int
	isSweeping  bool
}

// take removes key, and reports whether it was there.
func (e *evictedKeys) take(key string) bool {
	if len(e.owned)+len(e.unlisted)+len(e.lost) == 0 {
		return false
	}
	hash := xxh3.HashString(key)
	return e.owned.take(hash) || e.unlisted.take(hash) || e.lost.take(hash)
}

func (s hashSet) take(hash uint64) bool {
	_, isPresent := s[hash]
	delete(s, hash)
	return isPresent
}

// rememberEvictedKey adds key, and starts a sweep once the set has doubled.
func (w *Writer) rememberEvictedKey(key string) {
	e := w.evictedKeys
	e.owned[xxh3.HashString(key)] = struct{}{}
	if e.isSweeping || len(e.owned)-e.listedCount < max(e.listedCount, w.options.MaxCachedKeys, minSweepGrowth) {
		return
	}
	// A sweep that failed has left its unlisted keys to this one.
	if e.isSweeping = true; e.unlisted == nil {
		e.unlisted, e.owned = e.owned, hashSet{}
	}
	w.startListing(record.Writer{}, "", w.dispatcher.config.RequestTimeout, e.confirmKeys, func(err error) {
		if e.isSweeping, e.listedCount = false, len(e.owned); err == nil {
			e.lost, e.unlisted = e.unlisted, nil
		}
	})
}

func (e *evictedKeys) confirmKeys(keys []string) {
	for _, key := range keys {
		if hash := xxh3.HashString(key); e.unlisted.take(hash) {
			e.owned[hash] = struct{}{}
		}
	}
}

func newEvictedKeys() *evictedKeys { return &evictedKeys{owned: hashSet{}} }
