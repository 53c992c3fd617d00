package cache

import (
	"container/list"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv/internal/protocol/prefixes"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const (
	// coveredKeyBytes approximates the memory of an entry. referenceBytes is what its reference adds beyond the view's
	// count: the free cells of the view's table, the requests of a source change, and the garbage collector's headroom.
	coveredKeyBytes, referenceBytes = 160, 214
	// ReadKeyBytes is the memory of a read for each key, beyond the key's bytes: its argument and its item.
	ReadKeyBytes = 138
	// prefixBytes approximates the records of one prefix in the view, the feed and the cache, and holderBytes one subscription to it.
	prefixBytes, holderBytes = 1024, 128
	// A released prefix counts toward a node's limit of watches, which other agents share. So all but
	// the newest maxIdlePrefixes are unwatched after releasedPrefixRetention.
	maxIdlePrefixes, releasedPrefixRetention = 256, 10 * time.Second
	expiryBatchSize                          = 256
)

// entries is the cache's state machine, without I/O, clocks or locks. It records which references of the view the cache owns.
//
// Every key that a read has served has an entry until the CLOCK algorithm evicts it. The entry either owns a reference,
// or is covered: a prefix of this table keeps its key in the view. A prefix expires only once its covered keys own references.
// For example, after RKV.WATCH a/, GET a/1 and RKV.UNWATCH a/, the key a/1 is still cached, even if it is absent.
type entries struct {
	index keyIndex
	// clock has the name of each key and the *Prefix of each released prefix, next candidate for eviction first.
	clock list.List
	// covered has the element of each covered key.
	covered       btree.Map[string, *list.Element]
	prefixes      map[string]*Prefix
	prefixLengths prefixes.Lengths
	// released has the prefixes without a holder, in the order of their release.
	released list.List
	// heldBytes is the memory of the prefixes with a holder, which cannot be evicted.
	heldBytes int64

	// Any goroutine may read these. usedBytes is the memory that the view does not count, and readBytes what one read of all keys needs.
	usedBytes, readBytes, prefixCount, evictionCount atomic.Int64
}

// Prefix owns one reference of the view, for all connections that hold it.
type Prefix struct {
	cache       *Cache
	name        string
	holderCount int
	state       prefixState
	// The elements are nil while the prefix has a holder. releasedAt is zero after RKV.UNWATCH, which has no retention.
	clockElement, releasedElement *list.Element
	releasedAt                    time.Time
	// isDropped is set when a held prefix is removed. It then owns no reference.
	isDropped atomic.Bool
}

type prefixState uint8

const (
	prefixOpen prefixState = iota
	// prefixExpiring still covers new keys, since the expiry may fail in an outage.
	prefixExpiring
	// prefixClosing covers no new key, so that its expiry ends.
	prefixClosing
)

// references lists references of the view that the caller must release.
type references struct{ keys, prefixes []string }

func (e *entries) initialize() {
	e.prefixes = map[string]*Prefix{}
	e.index.resize(minCellCount)
}

func (p *Prefix) countBytes() int64 {
	return int64(prefixBytes + 3*len(p.name) + p.holderCount*holderBytes)
}

func countReferenceBytes(key string) int64 { return int64(referenceBytes + len(key)) }

// isCovered reports whether key is under a prefix whose state is at most lastState.
func (e *entries) isCovered(key string, lastState prefixState) bool {
	for name := range e.prefixLengths.GetList().ListCandidates(key) {
		if prefix := e.prefixes[name]; prefix != nil && prefix.state <= lastState {
			return true
		}
	}
	return false
}

// isCached reports whether a read of key needs no load.
func (e *entries) isCached(key string) bool {
	return e.index.contains(hashKey(key)) || e.isCovered(key, prefixExpiring)
}

func (e *entries) insertKey(key string) *list.Element {
	e.index.add(hashKey(key))
	e.usedBytes.Add(int64(coveredKeyBytes + len(key)))
	e.readBytes.Add(int64(ReadKeyBytes + len(key)))
	return e.clock.PushBack(key)
}

// removeKey reports whether the entry owned a reference.
func (e *entries) removeKey(element *list.Element) (hasReference bool) {
	key := e.clock.Remove(element).(string)
	e.index.remove(hashKey(key))
	e.usedBytes.Add(-int64(coveredKeyBytes + len(key)))
	e.readBytes.Add(-int64(ReadKeyBytes + len(key)))
	if _, isCovered := e.covered.Delete(key); isCovered {
		return false
	}
	e.usedBytes.Add(-countReferenceBytes(key))
	return true
}

// addCoveredKey gives key an entry, if it has none and a prefix covers it. It does not retain key.
func (e *entries) addCoveredKey(key string) {
	if !e.index.contains(hashKey(key)) && e.isCovered(key, prefixExpiring) {
		key = strings.Clone(key)
		e.covered.Set(key, e.insertKey(key))
	}
}

// addLoadedKeys takes over one reference to each of keys, and returns those that it already had.
func (e *entries) addLoadedKeys(keys []string) (surplus references) {
	for _, key := range keys {
		if !e.index.contains(hashKey(key)) {
			e.insertKey(key)
		} else if _, wasCovered := e.covered.Delete(key); !wasCovered {
			surplus.keys = append(surplus.keys, key)
			continue
		}
		e.usedBytes.Add(countReferenceBytes(key))
	}
	return surplus
}

// evictBatch removes up to batchSize of the least used entries, and reports whether it found any.
func (e *entries) evictBatch(batchSize int) (evicted references, hasEvicted bool) {
	// Concurrent reads could keep every entry marked, so at most one pass spares any.
	for remainingSpares := e.clock.Len(); e.clock.Len() > 0 && batchSize > 0; {
		switch front := e.clock.Front(); value := front.Value.(type) {
		case *Prefix:
			e.removePrefix(value)
			evicted.prefixes = append(evicted.prefixes, value.name)
		case string:
			if e.index.clearUsed(hashKey(value)) && remainingSpares > 0 {
				remainingSpares--
				e.clock.MoveToBack(front)
				continue
			}
			if e.removeKey(front) {
				evicted.keys = append(evicted.keys, value)
			}
		}
		batchSize, hasEvicted = batchSize-1, true
	}
	e.evictionCount.Add(int64(len(evicted.keys)))
	return evicted, hasEvicted
}

// getHeldBytesWith returns heldBytes after one more hold of name.
func (e *entries) getHeldBytesWith(name string) int64 {
	if prefix := e.prefixes[name]; prefix != nil && prefix.holderCount > 0 {
		return e.heldBytes + holderBytes
	}
	return e.heldBytes + (&Prefix{name: name, holderCount: 1}).countBytes()
}

// holdPrefix takes over one reference to name, and returns it if it already had one.
func (e *entries) holdPrefix(name string, owner *Cache) (held *Prefix, surplus references) {
	if held = e.prefixes[name]; held != nil {
		e.unlinkPrefix(held)
		surplus.prefixes = []string{name}
	} else {
		held = &Prefix{cache: owner, name: name}
		e.prefixes[name] = held
		e.prefixLengths.Add(name)
		e.prefixCount.Add(1)
	}
	held.holderCount, held.state = held.holderCount+1, prefixOpen
	e.linkPrefix(held)
	return held, surplus
}

// releasePrefix ends one hold. releasedAt is zero if the prefix has no retention.
func (e *entries) releasePrefix(prefix *Prefix, releasedAt time.Time) {
	if !prefix.isDropped.Load() {
		invariant.Check(prefix.holderCount > 0, "prefix %q is released but has no holder", prefix.name)
		e.unlinkPrefix(prefix)
		prefix.holderCount, prefix.releasedAt = prefix.holderCount-1, releasedAt
		e.linkPrefix(prefix)
	}
}

// linkPrefix adds prefix to the sums and lists. Its holderCount must not change until unlinkPrefix.
func (e *entries) linkPrefix(prefix *Prefix) {
	if e.usedBytes.Add(prefix.countBytes()); prefix.holderCount > 0 {
		e.heldBytes += prefix.countBytes()
	} else {
		prefix.clockElement, prefix.releasedElement = e.clock.PushBack(prefix), e.released.PushBack(prefix)
	}
}

func (e *entries) unlinkPrefix(prefix *Prefix) {
	if e.usedBytes.Add(-prefix.countBytes()); prefix.holderCount > 0 {
		e.heldBytes -= prefix.countBytes()
	} else {
		e.clock.Remove(prefix.clockElement)
		e.released.Remove(prefix.releasedElement)
		prefix.clockElement, prefix.releasedElement = nil, nil
	}
}

// removePrefix also evicts the keys that only prefix covers. A closing prefix does not count, since its expiry may have left them to this one.
// The caller must release its reference.
func (e *entries) removePrefix(prefix *Prefix) {
	e.unlinkPrefix(prefix)
	delete(e.prefixes, prefix.name)
	e.prefixLengths.Remove(prefix.name)
	e.prefixCount.Add(-1)
	prefix.isDropped.Store(prefix.holderCount > 0)
	for _, key := range e.appendUncoveredKeys(nil, prefix.name, prefixExpiring) {
		element, _ := e.covered.Get(key)
		e.removeKey(element)
		e.evictionCount.Add(1)
	}
}

// appendUncoveredKeys appends the covered keys under name that have no prefix whose state is at most lastState.
func (e *entries) appendUncoveredKeys(keys []string, name string, lastState prefixState) []string {
	e.covered.Ascend(name, func(key string, _ *list.Element) bool {
		isInside := strings.HasPrefix(key, name)
		if isInside && !e.isCovered(key, lastState) {
			keys = append(keys, key)
		}
		return isInside
	})
	return keys
}

// expiry is a batch of released prefixes that are leaving. A prefix that is held or evicted meanwhile drops out. One runs at a time.
type expiry []*Prefix

// startExpiry returns the oldest prefixes whose retention has passed at now.
func (e *entries) startExpiry(now time.Time) (batch expiry) {
	excessCount := e.released.Len() - maxIdlePrefixes
	for next := e.released.Front(); next != nil && len(batch) < expiryBatchSize; next = next.Next() {
		prefix := next.Value.(*Prefix)
		if prefix.releasedAt.IsZero() || len(batch) < excessCount && now.Sub(prefix.releasedAt) >= releasedPrefixRetention {
			prefix.state, batch = prefixExpiring, append(batch, prefix)
		}
	}
	return batch
}

func (p *Prefix) isLeaving() bool { return p.state != prefixOpen && p.releasedElement != nil }

// listExpiringKeys returns the keys that need a reference before batch leaves. A key may repeat.
func (e *entries) listExpiringKeys(batch expiry) (keys []string) {
	for _, prefix := range batch {
		if prefix.isLeaving() {
			keys = e.appendUncoveredKeys(keys, prefix.name, prefixOpen)
		}
	}
	return keys
}

// setState advances the expiry with prefixClosing, or cancels it with prefixOpen.
func (batch expiry) setState(state prefixState) {
	for _, prefix := range batch {
		if prefix.isLeaving() {
			prefix.state = state
		}
	}
}

func (e *entries) finishExpiry(batch expiry) (expired references) {
	for _, prefix := range batch {
		if prefix.isLeaving() {
			e.removePrefix(prefix)
			expired.prefixes = append(expired.prefixes, prefix.name)
		}
	}
	return expired
}
