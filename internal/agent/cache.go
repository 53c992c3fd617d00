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
	"github.com/helmsgate/ringkv/internal/view"
)

const (
	// entryOverheadBytes approximates the memory of a cacheEntry, and the free cells that evictions leave in the view's table. It counts toward the limit.
	entryOverheadBytes = 360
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

	// evictionMutex keeps concurrent evictions from each freeing the same excess.
	evictionMutex sync.Mutex

	// usedFlags has a flag for each hash of a key. A read sets it, which spares the key from one
	// pass of the clock. Keys that share a flag only make the choice of a victim less exact.
	usedFlags []atomic.Uint32

	mutex    sync.Mutex
	keys     map[string]struct{}
	prefixes map[string]*cacheEntry
	// clock holds the entries that may be evicted, next candidate first.
	clock list.List
}

// cacheEntry owns one reference of the view to a key or a prefix.
type cacheEntry struct {
	name     string
	isPrefix bool
	// holderCount is the number of connections that hold a prefix.
	holderCount int
	// element is nil while the entry is held.
	element *list.Element
	// isDropped is set when a held prefix is removed. The entry then owns no reference.
	isDropped atomic.Bool
}

func newCache(budget *budget, feed *changeFeed) *cache {
	return &cache{
		view: budget.view, feed: feed, budget: budget, keys: map[string]struct{}{}, prefixes: map[string]*cacheEntry{},
		usedFlags: make([]atomic.Uint32, min(max(budget.maxBytes/bytesPerUsedFlag, minUsedFlags), maxUsedFlags)/32),
	}
}

// findUsedFlag returns the word of usedFlags that has the flag of key, and that flag's bit.
func (c *cache) findUsedFlag(key string) (*atomic.Uint32, uint32) {
	hash := xxh3.HashString(key)
	return &c.usedFlags[(hash>>32)*uint64(len(c.usedFlags))>>32], 1 << (hash % 32)
}

// getTargetBytes returns the size to evict to. It leaves 1/8 of the limit for loads, growth and
// buffers, and more if the buffers need it.
func (c *cache) getTargetBytes() int64 {
	return c.budget.maxBytes - max(c.budget.maxBytes/8, c.budget.getBufferBytes())
}

// appendCachedItems appends the item of each key to items, marks the keys as used, and
// reports whether all are watched.
func (c *cache) appendCachedItems(items []ringkv.Item, keys []string) (_ []ringkv.Item, isComplete bool) {
	items, isComplete = c.view.AppendItems(items, keys...), true
	for index, key := range keys {
		if items[len(items)-len(keys)+index].Lag == ringkv.UnwatchedLag {
			isComplete = false
		} else {
			c.markUsed(key)
		}
	}
	return items, isComplete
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
		}
	}
	c.mutex.Unlock()
	if len(duplicates) > 0 {
		c.unwatchEntries(duplicates, nil)
	}
}

// holdPrefix watches prefix until releasePrefix, and evicts other entries to make room.
func (c *cache) holdPrefix(ctx context.Context, prefix string) (*cacheEntry, error) {
	err := c.watchPrefix(ctx, prefix)
	for errors.Is(err, ringkv.ErrViewFull) && !errors.Is(err, view.ErrWatchLimit) && c.evictEntries(c.view.GetBytes()/2) {
		err = c.watchPrefix(ctx, prefix)
	}
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	entry, isDuplicate := c.prefixes[prefix]
	if !isDuplicate {
		entry = &cacheEntry{name: prefix, isPrefix: true}
		c.prefixes[prefix] = entry
	} else if entry.element != nil {
		c.clock.Remove(entry.element)
		entry.element = nil
	}
	entry.holderCount++
	c.mutex.Unlock()
	if isDuplicate {
		c.view.UnwatchPrefix(prefix)
	}
	return entry, nil
}

// watchPrefix is View.WatchPrefix. After a failure it invalidates the keys that were readable meanwhile.
func (c *cache) watchPrefix(ctx context.Context, prefix string) error {
	err := c.view.WatchPrefix(ctx, prefix)
	if err != nil {
		c.feed.handleChange()
	}
	return err
}

// releasePrefix ends one hold. After the last, the prefix stays watched until it is evicted
// if keepsWatching is set, so that a client that reconnects finds it loaded.
func (c *cache) releasePrefix(entry *cacheEntry, keepsWatching bool) {
	c.mutex.Lock()
	entry.holderCount--
	isUnused := entry.holderCount == 0 && !entry.isDropped.Load()
	if isUnused && keepsWatching {
		entry.element = c.clock.PushBack(entry)
	} else if isUnused {
		delete(c.prefixes, entry.name)
	}
	c.mutex.Unlock()
	if isUnused && !keepsWatching {
		c.unwatchEntries(nil, []string{entry.name})
	}
}

func (c *cache) unwatchEntries(keys, prefixes []string) {
	c.view.Unwatch(keys...)
	for _, prefix := range prefixes {
		c.view.UnwatchPrefix(prefix)
	}
	c.feed.handleChange()
}

// dropExcessPrefix drops the largest held prefix if those and their keys in stagedBytes take the view past the limit, and returns it.
// The view's size would not tell: it includes the loads of other commands, which fail instead.
func (c *cache) dropExcessPrefix(stagedBytes map[string]int64) (prefix string, isDropped bool) {
	if c.view.GetBytes() <= c.budget.maxBytes && len(stagedBytes) == 0 {
		return "", false
	}
	prefix, totalBytes := c.feed.findLargestPrefix(stagedBytes)
	c.mutex.Lock()
	entry := c.prefixes[prefix]
	if isDropped = totalBytes > c.budget.maxBytes && entry != nil && entry.holderCount > 0; isDropped {
		entry.isDropped.Store(true)
		delete(c.prefixes, prefix)
	}
	c.mutex.Unlock()
	if isDropped {
		c.feed.handleDrop(entry)
		c.unwatchEntries(nil, []string{prefix})
	}
	return prefix, isDropped
}

// evictEntries evicts until at most targetBytes are used, and reports whether it evicted any.
func (c *cache) evictEntries(targetBytes int64) (hasEvicted bool) {
	c.evictionMutex.Lock()
	defer c.evictionMutex.Unlock()
	for {
		entryCount := c.countEntries()
		if c.view.GetBytes()+int64(entryCount)*entryOverheadBytes <= targetBytes || !c.evictBatch(1+entryCount/evictionBatchDivisor) {
			return hasEvicted
		}
		hasEvicted = true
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
	return len(keys)+len(prefixes) > 0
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
		c.clock.Remove(entry.element)
		if entry.isPrefix {
			delete(c.prefixes, entry.name)
			prefixes = append(prefixes, entry.name)
		} else {
			delete(c.keys, entry.name)
			keys = append(keys, entry.name)
		}
	}
	return keys, prefixes
}
