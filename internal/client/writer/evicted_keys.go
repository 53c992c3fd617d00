package writer

import (
	"maps"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

const (
	// minSweepGrowth is the least number of evictions between two sweeps.
	minSweepGrowth = 1024
	// MinLostKeys is the least number of released or lost keys that a writer remembers. MaxCachedKeys can raise it.
	MinLostKeys = 1 << 16
)

// claimSet holds claims by the hash of their key.
type claimSet map[uint64]claim

// evictedKeys holds the claims of the keys that left Writer.keys.
//
// Other writers take some of them by force, unnoticed. A sweep lists the keys that the name still
// owns, and counts the others as lost. Only the number of lost keys has a limit.
type evictedKeys struct {
	// owned holds the keys that were evicted or listed since the last sweep began, and unlisted those that the running sweep has not found.
	owned, unlisted claimSet
	// lost holds released and lost keys. When it is full, it replaces olderLost.
	lost, olderLost claimSet
	// listedCount is the size of owned after the last sweep.
	listedCount int
	isSweeping  bool
	// hasTransferredKey is set once the writer has released any key, or has acquired one that a put could not have written.
	// An earlier record of a claimed key may then be one that another owner can follow without a record.DisplacementGap.
	hasTransferredKey bool
}

func (e *evictedKeys) listSets() [4]claimSet {
	return [...]claimSet{e.owned, e.unlisted, e.lost, e.olderLost}
}

// findSet returns the hash of key and the set that holds it, or nil.
func (e *evictedKeys) findSet(key string) (claimSet, uint64) {
	hash := xxh3.HashString(key)
	return e.findSetByHash(hash), hash
}

func (e *evictedKeys) findSetByHash(hash uint64) claimSet {
	for _, set := range e.listSets() {
		if set[hash].isSet() {
			return set
		}
	}
	return nil
}

func (e *evictedKeys) findClaimByHash(hash uint64) claim { return e.findSetByHash(hash)[hash] }

func (e *evictedKeys) findClaim(key string) claim {
	set, hash := e.findSet(key)
	return set[hash]
}

// take removes key, and returns its claim or the zero claim.
func (e *evictedKeys) take(key string) claim {
	set, hash := e.findSet(key)
	return set.take(hash)
}

func (s claimSet) take(hash uint64) claim {
	held := s[hash]
	delete(s, hash)
	return held
}

func (w *Writer) rememberEvictedKey(key *keyState) {
	e := w.evictedKeys
	if key.claim.isReleased() && !key.wasOwned {
		e.lost[xxh3.HashString(key.name)] = key.claim
		w.limitLostKeys()
		return
	}
	e.owned[xxh3.HashString(key.name)] = key.claim
}

// sweepIfDue starts a sweep once the owned keys have doubled.
func (w *Writer) sweepIfDue() {
	e := w.evictedKeys
	if e.isSweeping || len(e.owned)-e.listedCount < max(e.listedCount, w.options.MaxCachedKeys, minSweepGrowth) {
		return
	}
	// A sweep that failed has left its unlisted keys to this one.
	if e.isSweeping = true; e.unlisted == nil {
		e.unlisted, e.owned = e.owned, claimSet{}
	}
	// The callbacks do not use e, which freezeClaims may have passed to another goroutine.
	confirmKeys := func(keys []string) { w.evictedKeys.confirmKeys(keys) }
	w.startListing(keySelection{owners: []record.Writer{{}}, spans: allSlots}, w.dispatcher.config.RequestTimeout, confirmKeys, func(err error) {
		e := w.evictedKeys
		if e.isSweeping, e.listedCount = false, len(e.owned); err == nil {
			maps.Copy(e.lost, e.unlisted)
			e.unlisted = nil
			w.limitLostKeys()
		}
	})
}

func (w *Writer) limitLostKeys() {
	if e := w.evictedKeys; len(e.lost) >= max(w.options.MaxCachedKeys, MinLostKeys) {
		for hash := range e.olderLost {
			w.checks.remove(hash)
		}
		e.olderLost, e.lost = e.lost, claimSet{}
	}
}

func (e *evictedKeys) confirmKeys(keys []string) {
	for _, key := range keys {
		hash := xxh3.HashString(key)
		if held := e.unlisted.take(hash); held.isSet() {
			e.owned[hash] = held
		}
	}
}

func newEvictedKeys() *evictedKeys { return &evictedKeys{owned: claimSet{}, lost: claimSet{}} }
