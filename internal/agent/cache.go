package agent

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/protocol/prefixes"
)

const (
	// entryOverheadBytes approximates what the view does not count of a key: its cacheEntry, the free cells of both tables, and the garbage collector's headroom.
	entryOverheadBytes = 512
	// prefixOverheadBytes approximates the records of one prefix in the view, the feed and the cache.
	prefixOverheadBytes = 1024
	// bytesPerUsedFlag is below the size of the smallest entry, so most flags serve one key.
	bytesPerUsedFlag           = 256
	minUsedFlags, maxUsedFlags = 1 << 16, 1 << 28
	// evictionBatchDivisor makes one step of eviction take 1/64 of the entries.
	evictionBatchDivisor = 64
)

// cache decides what the agent's view watches. A read watches its keys, and the CLOCK
// algorithm evicts the least used. A prefix that a connection holds is dropped only if such
// prefixes alone exceed the limit.
type cache struct {
	view   *ringkv.View
	feed   *changeFeed
	budget *budget

	missCount, evictionCount atomic.Int64
	// keyBytes is the sum of countBytes over keys.
	keyBytes atomic.Int64
	// batchCount counts the evictions that have removed an entry from the view.
	batchCount atomic.Int64
	phase      atomic.Pointer[expiryPhase]

	// evictionMutex keeps concurrent evictions from each freeing the same excess.
	evictionMutex sync.Mutex
	// expiryLock is held during expirePrefixes.
	expiryLock chan struct{}
	// hasFailedExpiry is set from a failure of expirePrefixes until a call succeeds.
	hasFailedExpiry atomic.Bool

	// usedFlags has a flag for each hash of a key. A read sets it, which spares the key from one
	// pass of the clock. Keys that share a flag only make the choice of a victim less exact.
	usedFlags []atomic.Uint32

	mutex         sync.RWMutex
	keys          map[string]struct{}
	prefixes      map[string]*cacheEntry
	prefixLengths prefixes.Lengths
	// clock holds the entries that may be evicted, next candidate first.
	clock list.List
	// released has the prefixes of clock that can expire, in the order of their release.
	released list.List
	// heldBytes is the part of budget.prefixBytes that cannot be evicted.
	heldBytes int64
	// absentBytes is the memory of the absentKeys of all prefixes.
	absentBytes int64
	// largeAbsentSets has the prefixes with over maxAbsentKeys of them.
	largeAbsentSets []*cacheEntry
	// lateKeys has the keys that were read while their prefix expired, and lateBytes is their memory.
	lateKeys  map[string]bool
	lateBytes int64
}

// cacheEntry owns one reference of the view to a key or a prefix.
type cacheEntry struct {
	name     string
	isPrefix bool
	// holderCount is the number of connections that hold a prefix.
	holderCount int
	// element is nil while the entry is held. releasedElement is that of a prefix in cache.released.
	element, releasedElement *list.Element
	// isDropped is set when a held prefix is removed. The entry then owns no reference.
	isDropped atomic.Bool
	// absentKeys has the keys under a prefix that were read and that the view cannot list.
	absentKeys map[string]struct{}
	// hasUnrecordedKeys is set once they exceed their limit. absentKeys is then empty.
	hasUnrecordedKeys bool
}

// countBytes returns the memory of e that the view does not count. A key has a copy here, and one in the requests of a source change.
func (e *cacheEntry) countBytes() int64 {
	if e.isPrefix {
		return int64(prefixOverheadBytes + 3*len(e.name) + e.holderCount*holderBytes)
	}
	return int64(entryOverheadBytes + 2*len(e.name))
}

func newCache(budget *budget, feed *changeFeed) *cache {
	created := &cache{
		view: budget.view, feed: feed, budget: budget, keys: map[string]struct{}{}, prefixes: map[string]*cacheEntry{},
		expiryLock: make(chan struct{}, 1),
		usedFlags:  make([]atomic.Uint32, min(max(budget.maxBytes/bytesPerUsedFlag, minUsedFlags), maxUsedFlags)/32),
	}
	created.phase.Store(&expiryPhase{})
	return created
}

// findUsedFlag returns the word of usedFlags that has the flag of key, and that flag's bit.
func (c *cache) findUsedFlag(key string) (*atomic.Uint32, uint32) {
	hash := xxh3.HashString(key)
	return &c.usedFlags[(hash>>32)*uint64(len(c.usedFlags))>>32], 1 << (hash % 32)
}

// getTargetBytes returns the size to evict to. It leaves 1/8 of the limit for loads, growth and
// buffers, and more if the buffers need it. It makes no room for the items of cached reads, which would evict their own keys.
func (c *cache) getTargetBytes() int64 {
	return c.budget.maxBytes - max(c.budget.maxBytes/8, c.budget.getBufferBytes()-c.budget.cachedItemBytes.Load())
}

// appendCachedItems appends the item of each key to items, marks the keys as used, and
// reports whether all are watched.
func (c *cache) appendCachedItems(items []ringkv.Item, keys []string) (_ []ringkv.Item, isComplete bool) {
	defer c.recordLateKeys(c.phase.Load(), keys)
	items, isComplete = c.view.AppendItems(items, keys...), true
	for index, key := range keys {
		if item := &items[len(items)-len(keys)+index]; item.Lag == ringkv.UnwatchedLag {
			isComplete = false
		} else if c.markUsed(key); !item.Found {
			c.recordAbsentKey(key)
		}
	}
	return items, isComplete
}

// markCachedKeys marks the watched ones of keys as used, and reports whether all are watched.
func (c *cache) markCachedKeys(keys []string) (isComplete bool) {
	isComplete = true
	for _, key := range keys {
		if c.isWatched(key) {
			c.markUsed(key)
		} else {
			isComplete = false
		}
	}
	return isComplete
}

func (c *cache) isUsed(key string) bool {
	word, flag := c.findUsedFlag(key)
	return word.Load()&flag != 0
}

func (c *cache) markUsed(key string) {
	if word, flag := c.findUsedFlag(key); word.Load()&flag == 0 {
		word.Or(flag)
	}
}

func (c *cache) isWatched(key string) bool {
	_, isWatched := c.view.Get(key)
	return isWatched
}

// loadKeys watches keys, unless they do not fit in the view.
func (c *cache) loadKeys(ctx context.Context, keys []string) error {
	missing := slices.DeleteFunc(slices.Clone(keys), c.isWatched)
	slices.Sort(missing)
	missing = slices.Compact(missing)
	c.missCount.Add(int64(len(missing)))
	if err := c.view.Watch(ctx, missing...); err == nil {
		c.addKeys(missing)
	} else {
		c.feed.handleChange()
		if !errors.Is(err, ringkv.ErrViewFull) {
			return err
		}
		if errors.Is(err, view.ErrWatchLimit) {
			// Later reads then replace the least used keys.
			c.evictBatch(min(len(missing), 1+c.countEntries()/evictionBatchDivisor))
		}
	}
	c.evictEntries(c.getTargetBytes())
	return nil
}

// addKeys takes over one reference of the view to each of keys.
func (c *cache) addKeys(keys []string) {
	var duplicates []string
	c.mutex.Lock()
	for _, key := range keys {
		if _, isDuplicate := c.keys[key]; isDuplicate {
			duplicates = append(duplicates, key)
		} else {
			entry := &cacheEntry{name: key}
			c.keys[key], entry.element = struct{}{}, c.clock.PushBack(entry)
			c.keyBytes.Add(entry.countBytes())
		}
	}
	c.mutex.Unlock()
	if len(duplicates) > 0 {
		c.unwatchEntries(duplicates, nil)
	}
}

func (c *cache) unwatchEntries(keys, prefixes []string) {
	c.view.Unwatch(keys...)
	for _, prefix := range prefixes {
		c.view.UnwatchPrefix(prefix)
	}
	c.feed.handleChange()
}

func (c *cache) countUsedBytes() int64 {
	return c.view.GetBytes() + c.keyBytes.Load() + c.budget.prefixBytes.Load()
}

// evictEntries evicts until at most targetBytes are used.
func (c *cache) evictEntries(targetBytes int64) {
	c.evictionMutex.Lock()
	defer c.evictionMutex.Unlock()
	for c.countUsedBytes() > targetBytes {
		if !c.evictBatch(1 + c.countEntries()/evictionBatchDivisor) {
			return
		}
	}
}

// countEntries returns the number of those that may be evicted.
func (c *cache) countEntries() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clock.Len()
}

// evictBatch evicts up to batchSize of the least used entries, and reports whether it found any.
func (c *cache) evictBatch(batchSize int) bool {
	keys, prefixes := c.removeBatch(batchSize)
	c.evictionCount.Add(int64(len(keys)))
	c.unwatchEntries(keys, prefixes)
	if len(keys)+len(prefixes) == 0 {
		return false
	}
	c.batchCount.Add(1)
	return true
}

func (c *cache) removeBatch(batchSize int) (keys, prefixes []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Concurrent reads could keep every entry marked, so at most one pass spares any.
	remainingSpares := c.clock.Len()
	for c.clock.Len() > 0 && len(keys)+len(prefixes) < batchSize {
		entry := c.clock.Front().Value.(*cacheEntry)
		if word, flag := c.findUsedFlag(entry.name); !entry.isPrefix && word.And(^flag)&flag != 0 && remainingSpares > 0 {
			remainingSpares--
			c.clock.MoveToBack(entry.element)
			continue
		}
		if entry.isPrefix {
			c.deletePrefix(entry)
			prefixes = append(prefixes, entry.name)
		} else {
			c.clock.Remove(entry.element)
			c.keyBytes.Add(-entry.countBytes())
			delete(c.keys, entry.name)
			keys = append(keys, entry.name)
		}
	}
	return keys, prefixes
}
