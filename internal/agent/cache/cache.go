// Package cache decides what the agent's view watches. A read watches its keys, and the least used are evicted.
// A prefix that a connection holds is dropped only if such prefixes alone exceed the limit.
//
// The state machine entries makes the decisions, and Cache carries them out on the view.
package cache

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/budget"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/view"
)

const (
	// MaxLoadKeys bounds the keys of one watch.
	MaxLoadKeys = 1 << 12
	// evictionBatchDivisor makes one step of eviction take 1/64 of the entries.
	evictionBatchDivisor = 64
	// marginDivisor lets entries for covered keys exceed the eviction target by 1/32 of the limit, until the next eviction.
	marginDivisor = 32
)

// Listener follows the view's contents for the connections.
type Listener interface {
	// HandleChange follows each call that may have removed keys from the view.
	HandleChange()
	// FindLargestPrefix returns the largest subscribed prefix, and the size of all, with their keys in stagedBytes.
	FindLargestPrefix(stagedBytes map[string]int64) (largest string, totalBytes int64)
	// HandleDrop reports that the Prefix of name is dropped.
	HandleDrop(name string)
}

// Cache is safe for concurrent use.
type Cache struct {
	view     *ringkv.View
	budget   *budget.Budget
	listener Listener

	missCount atomic.Int64
	// batchCount counts the evictions and expiries that have removed an entry.
	batchCount atomic.Int64
	// evictionMutex keeps concurrent evictions from each freeing the same excess.
	evictionMutex sync.Mutex
	// expiryLock is held during ExpirePrefixes. hasFailedExpiry is set from a failure of it until a call succeeds.
	expiryLock      chan struct{}
	hasFailedExpiry atomic.Bool

	mutex   sync.RWMutex
	entries entries
}

// New returns an empty cache. limits must get its size from GetUsedBytes.
func New(watched *ringkv.View, limits *budget.Budget, listener Listener) *Cache {
	c := &Cache{view: watched, budget: limits, listener: listener, expiryLock: make(chan struct{}, 1)}
	c.entries.initialize()
	return c
}

// GetUsedBytes returns the memory of the view and the cache.
func (c *Cache) GetUsedBytes() int64 { return c.view.GetBytes() + c.entries.usedBytes.Load() }

// GetTargetBytes returns the size to evict to.
func (c *Cache) GetTargetBytes() int64 { return c.budget.GetCacheTarget(c.entries.readBytes.Load()) }

// GetCounts returns how many keys have been loaded, and how many evicted.
func (c *Cache) GetCounts() (missCount, evictionCount int64) {
	return c.missCount.Load(), c.entries.evictionCount.Load()
}

// MarkCached marks keys as used, and reports whether the cache has all of them. It must precede the read of the view that serves them.
// That read may still lack a key that was evicted meanwhile. A key that only another command's load keeps in the view is not cached.
func (c *Cache) MarkCached(keys []string) bool {
	firstMiss := c.entries.index.markKeys(keys)
	if firstMiss < 0 {
		return true
	}
	if keys = keys[firstMiss:]; c.entries.prefixCount.Load() == 0 || !c.HasKeys(keys) {
		return false
	}
	return c.addCoveredKeys(keys)
}

// HasKeys is MarkCached without its effects.
func (c *Cache) HasKeys(keys []string) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return !slices.ContainsFunc(keys, func(key string) bool { return !c.entries.isCached(key) })
}

// addCoveredKeys adds the entries that fit, and reports whether keys are still cached.
func (c *Cache) addCoveredKeys(keys []string) (areCached bool) {
	for part := range slices.Chunk(keys, MaxLoadKeys) {
		freeBytes := c.GetTargetBytes() + c.budget.GetMaxBytes()/marginDivisor - c.GetUsedBytes()
		if freeBytes <= 0 {
			return true
		}
		c.mutex.Lock()
		areCached = !slices.ContainsFunc(part, func(key string) bool {
			if freeBytes > 0 && !c.entries.index.contains(hashKey(key)) {
				c.entries.addCoveredKey(key)
				freeBytes -= int64(coveredKeyBytes + ReadKeyBytes + 2*len(key))
			}
			return !c.entries.isCached(key)
		})
		if c.mutex.Unlock(); !areCached {
			return false
		}
	}
	return true
}

// listMissingKeys returns the elements of keys that need a load. They share the memory of keys.
func (c *Cache) listMissingKeys(keys []string) (missing []string) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, key := range keys {
		if !c.entries.isCached(key) {
			missing = append(missing, key)
		}
	}
	return missing
}

// Load caches the keys of each read, unless they do not fit in the view. It does not retain them.
//
// A read fails only for its own ranges, and then adds no key and evicts none. So unless one watch loads everything, Load first
// watches one key of each range, and skips the reads with a key of a range that fails. It returns the first error.
func (c *Cache) Load(ctx context.Context, reads ...[]string) (err error) {
	missing := make([][]string, len(reads))
	for index, keys := range reads {
		missing[index] = c.listMissingKeys(keys)
	}
	if len(reads) > 1 || len(reads) == 1 && len(missing[0]) > MaxLoadKeys {
		var probed references
		probed, err = c.dropUnavailableReads(ctx, missing)
		defer c.releaseReferences(probed)
	}
	for part := range slices.Chunk(slices.Concat(missing...), MaxLoadKeys) {
		if loadError := c.loadPart(ctx, part); loadError != nil {
			return cmp.Or(err, loadError)
		}
	}
	if err == nil && c.entries.prefixCount.Load() > 0 {
		for _, keys := range reads {
			c.addCoveredKeys(keys)
		}
	}
	return err
}

// dropUnavailableReads clears the elements of reads that need an unavailable range. It returns the keys that it has watched, and one of the errors.
func (c *Cache) dropUnavailableReads(ctx context.Context, reads [][]string) (watched references, err error) {
	type probe struct {
		key string
		err error
	}
	var group sync.WaitGroup
	probes, findRange := map[int]*probe{}, client.GetTarget(c.view).FindRangeIndex
	readProbes := make([][]*probe, len(reads))
	for index, keys := range reads {
		for _, key := range keys {
			rangeIndex := findRange(key)
			if probes[rangeIndex] == nil {
				started := &probe{key: strings.Clone(key)}
				probes[rangeIndex] = started
				group.Go(func() { started.err = c.view.Watch(ctx, started.key) })
			}
			if !slices.Contains(readProbes[index], probes[rangeIndex]) {
				readProbes[index] = append(readProbes[index], probes[rangeIndex])
			}
		}
	}
	group.Wait()
	for index := range reads {
		for _, finished := range readProbes[index] {
			if finished.err != nil && !errors.Is(finished.err, ringkv.ErrViewFull) {
				reads[index], err = nil, cmp.Or(err, finished.err)
			}
		}
	}
	for _, finished := range probes {
		if finished.err == nil {
			watched.keys = append(watched.keys, finished.key)
		}
	}
	return watched, err
}

// loadPart loads at most MaxLoadKeys. It sorts keys.
func (c *Cache) loadPart(ctx context.Context, keys []string) error {
	slices.Sort(keys)
	keys = slices.Compact(keys)
	for index, key := range keys {
		keys[index] = strings.Clone(key)
	}
	c.missCount.Add(int64(len(keys)))
	err := c.watchKeys(ctx, keys)
	if err != nil && !errors.Is(err, ringkv.ErrViewFull) {
		return err
	}
	if errors.Is(err, view.ErrWatchLimit) {
		// Later reads then replace the least used keys.
		c.evictBatch(len(keys))
	}
	c.EvictToTarget()
	return nil
}

// watchKeys gives each of keys an entry with a reference.
func (c *Cache) watchKeys(ctx context.Context, keys []string) error {
	if err := c.view.Watch(ctx, keys...); err != nil {
		// This invalidates the keys that were readable during the load.
		c.listener.HandleChange()
		return err
	}
	c.mutex.Lock()
	surplus := c.entries.addLoadedKeys(keys)
	c.mutex.Unlock()
	if len(surplus.keys) > 0 {
		c.releaseReferences(surplus)
	}
	return nil
}

func (c *Cache) releaseReferences(released references) {
	c.view.Unwatch(released.keys...)
	for _, prefix := range released.prefixes {
		c.view.UnwatchPrefix(prefix)
	}
	c.listener.HandleChange()
}

// EvictToTarget evicts until the cache is within GetTargetBytes.
func (c *Cache) EvictToTarget() {
	c.evictWhile(func() bool { return c.GetUsedBytes() > c.GetTargetBytes() })
}

// EvictTo evicts until at most targetBytes are used, or nothing is left to evict.
func (c *Cache) EvictTo(targetBytes int64) {
	c.evictWhile(func() bool { return c.GetUsedBytes() > targetBytes })
}

func (c *Cache) evictWhile(isTooLarge func() bool) {
	c.evictionMutex.Lock()
	defer c.evictionMutex.Unlock()
	for isTooLarge() && c.evictBatch(MaxLoadKeys) {
	}
}

// evictBatch evicts 1/64 of the entries, at least one and at most maxCount, and reports whether it found any.
func (c *Cache) evictBatch(maxCount int) bool {
	c.mutex.RLock()
	batchSize := min(maxCount, 1+c.entries.clock.Len()/evictionBatchDivisor)
	c.mutex.RUnlock()
	return c.evictEntries(batchSize)
}

func (c *Cache) evictEntries(count int) bool {
	c.mutex.Lock()
	evicted, hasEvicted := c.entries.evictBatch(count)
	c.mutex.Unlock()
	if c.releaseReferences(evicted); hasEvicted {
		c.batchCount.Add(1)
	}
	return hasEvicted
}
