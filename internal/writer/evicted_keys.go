package writer

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/record"
)

// minSweepGrowth is the least number of evictions between two sweeps.
const minSweepGrowth = 1024

// claimSet holds claims by the hash of their key.
type claimSet map[uint64]claim

// evictedKeys holds the claims of the keys that left Writer.keys.
//
// Other writers take some of them by force, unnoticed. A sweep lists the keys that the name still
// owns, and the next sweep forgets the others. So memory follows the owned keys, and a lost key is
// remembered for at least MaxCachedKeys further evictions.
type evictedKeys struct {
	// owned holds the keys that were evicted or listed since the last sweep began.
	owned claimSet
	// unlisted holds the keys that the running sweep has not found, and lost those that the last one did not.
	unlisted, lost claimSet
	// listedCount is the size of owned after the last sweep.
	listedCount int
	isSweeping  bool
}

// take removes key, and returns its claim or the zero claim.
func (e *evictedKeys) take(key string) claim {
	if len(e.owned)+len(e.unlisted)+len(e.lost) == 0 {
		return claim{}
	}
	hash := xxh3.HashString(key)
	return cmp.Or(e.owned.take(hash), e.unlisted.take(hash), e.lost.take(hash))
}

func (s claimSet) take(hash uint64) claim {
	held := s[hash]
	delete(s, hash)
	return held
}

// rememberEvictedKey adds key, and starts a sweep once the set has doubled.
func (w *Writer) rememberEvictedKey(key string, held claim) {
	e := w.evictedKeys
	e.owned[xxh3.HashString(key)] = held
	if e.isSweeping || len(e.owned)-e.listedCount < max(e.listedCount, w.options.MaxCachedKeys, minSweepGrowth) {
		return
	}
	// A sweep that failed has left its unlisted keys to this one.
	if e.isSweeping = true; e.unlisted == nil {
		e.unlisted, e.owned = e.owned, claimSet{}
	}
	w.startListing(keySelection{owners: []record.Writer{{}}, spans: allSlots}, w.dispatcher.config.RequestTimeout, e.confirmKeys, func(err error) {
		if e.isSweeping, e.listedCount = false, len(e.owned); err == nil {
			for _, forgotten := range e.lost {
				w.stopCheck(forgotten.check)
			}
			e.lost, e.unlisted = e.unlisted, nil
		}
	})
}

func (e *evictedKeys) confirmKeys(keys []string) {
	for _, key := range keys {
		hash := xxh3.HashString(key)
		if held := e.unlisted.take(hash); held.isSet() {
			e.owned[hash] = held
		}
	}
}

func newEvictedKeys() *evictedKeys { return &evictedKeys{owned: claimSet{}} }
