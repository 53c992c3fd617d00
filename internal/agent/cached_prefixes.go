package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/view"
)

const (
	// maxWatchAttempts bounds the evictions for one watch, which cannot help if other clients have filled the node.
	maxWatchAttempts = 16
	// holderBytes approximates the memory of one connection's subscription to a prefix.
	holderBytes = 128
	// heldAllowanceDivisor lets the records of held prefixes take 1/16 of the limit before they reduce the limit for their keys.
	heldAllowanceDivisor = 16
	// A released prefix counts toward a node's limit of watches, which other agents share. So all but
	// the newest maxIdlePrefixes are unwatched after releasedPrefixRetention.
	maxIdlePrefixes, releasedPrefixRetention = 256, 10 * time.Second
	expiryBatchSize                          = 256
)

// releasedPrefix is an element of cache.released.
type releasedPrefix struct {
	entry      *cacheEntry
	releasedAt time.Time
}

// insertPrefix adds entry, whose holderCount must not change until removePrefix. The caller holds the mutex.
func (c *cache) insertPrefix(entry *cacheEntry) {
	c.prefixes[entry.name] = entry
	if c.budget.prefixBytes.Add(entry.countBytes()); entry.holderCount > 0 {
		c.heldBytes += entry.countBytes()
	} else {
		entry.element, entry.releasedElement = c.clock.PushBack(entry), c.released.PushBack(releasedPrefix{entry, time.Now()})
	}
}

// removePrefix undoes insertPrefix.
func (c *cache) removePrefix(entry *cacheEntry) {
	delete(c.prefixes, entry.name)
	if c.budget.prefixBytes.Add(-entry.countBytes()); entry.holderCount > 0 {
		c.heldBytes -= entry.countBytes()
	} else {
		c.clock.Remove(entry.element)
		c.released.Remove(entry.releasedElement)
		entry.element, entry.releasedElement = nil, nil
	}
}

// getViewLimit returns the size that the view may keep beside heldBytes.
func (c *cache) getViewLimit(heldBytes int64) int64 {
	return c.budget.maxBytes - max(heldBytes-max(c.budget.maxBytes/heldAllowanceDivisor, minPoolBytes), 0)
}

// holdPrefix watches prefix until releasePrefix, and evicts other entries to make room.
func (c *cache) holdPrefix(ctx context.Context, prefix string) (*cacheEntry, error) {
	if err := c.watchPrefix(ctx, prefix); err != nil {
		return nil, err
	}
	c.evictEntries(c.getTargetBytes())
	entry, isNew, err := c.addHolder(prefix)
	if !isNew {
		c.unwatchEntries(nil, []string{prefix})
	}
	return entry, err
}

// addHolder reports whether it has created the entry, which then owns the caller's reference of the view.
func (c *cache) addHolder(prefix string) (entry *cacheEntry, isNew bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, isKnown := c.prefixes[prefix]
	if !isKnown {
		entry = &cacheEntry{name: prefix, isPrefix: true}
	}
	heldBytes := c.heldBytes + holderBytes
	if entry.holderCount == 0 {
		heldBytes += entry.countBytes()
	}
	if limit, viewBytes := c.getViewLimit(heldBytes), c.view.GetBytes(); limit < c.budget.maxBytes && viewBytes > limit {
		return nil, false, fmt.Errorf("%w: watched prefixes need %d bytes and their keys %d, and --max-bytes is %d", ringkv.ErrOverloaded, heldBytes, viewBytes, c.budget.maxBytes)
	}
	if isKnown {
		c.removePrefix(entry)
	}
	entry.holderCount++
	c.insertPrefix(entry)
	return entry, !isKnown, nil
}

// watchPrefix is View.WatchPrefix, repeated after evictions while the view or its node is full.
func (c *cache) watchPrefix(ctx context.Context, prefix string) error {
	for attempt := 1; ; attempt++ {
		batchCount := c.batchCount.Load()
		err := c.view.WatchPrefix(ctx, prefix)
		if err == nil {
			return nil
		}
		// This invalidates the keys that were readable during the load.
		if c.feed.handleChange(); !errors.Is(err, ringkv.ErrViewFull) || attempt == maxWatchAttempts {
			return err
		}
		if errors.Is(err, view.ErrWatchLimit) {
			c.evictionMutex.Lock()
			c.evictBatch(attempt * attempt)
			c.evictionMutex.Unlock()
		} else {
			c.evictEntries(c.view.GetBytes() / 2)
		}
		// A concurrent command may have evicted the last entries.
		if c.batchCount.Load() == batchCount {
			return err
		}
	}
}

// releasePrefix ends one hold. After the last, the prefix stays watched until it is evicted or expires
// if keepsWatching is set, so that a client that reconnects finds it loaded.
func (c *cache) releasePrefix(entry *cacheEntry, keepsWatching bool) {
	c.mutex.Lock()
	if entry.isDropped.Load() {
		c.mutex.Unlock()
		return
	}
	c.removePrefix(entry)
	entry.holderCount--
	isKept := entry.holderCount > 0 || keepsWatching
	if isKept {
		c.insertPrefix(entry)
	}
	c.mutex.Unlock()
	if !isKept {
		c.unwatchEntries(nil, []string{entry.name})
	}
}

// expireReleasedPrefixes enforces releasedPrefixRetention.
func (c *cache) expireReleasedPrefixes(now time.Time) {
	for hasMore := true; hasMore; {
		hasMore = c.expireBatch(now)
	}
}

// expireBatch is a step of expireReleasedPrefixes, for which loads wait. It reports whether it found any prefix.
func (c *cache) expireBatch(now time.Time) bool {
	c.evictionMutex.Lock()
	defer c.evictionMutex.Unlock()
	var prefixes []string
	c.mutex.Lock()
	for c.released.Len() > maxIdlePrefixes && len(prefixes) < expiryBatchSize {
		oldest := c.released.Front().Value.(releasedPrefix)
		if now.Sub(oldest.releasedAt) < releasedPrefixRetention {
			break
		}
		c.removePrefix(oldest.entry)
		prefixes = append(prefixes, oldest.entry.name)
	}
	c.mutex.Unlock()
	if len(prefixes) > 0 {
		c.unwatchEntries(nil, prefixes)
		c.batchCount.Add(1)
	}
	return len(prefixes) > 0
}

// dropExcessPrefix drops the largest held prefix if those and their keys in stagedBytes take the view past the limit, and returns it.
// The view's size would not tell: it includes the loads of other commands, which fail instead.
func (c *cache) dropExcessPrefix(stagedBytes map[string]int64) (prefix string, isDropped bool) {
	c.mutex.Lock()
	limit := c.getViewLimit(c.heldBytes)
	c.mutex.Unlock()
	if c.view.GetBytes() <= limit && len(stagedBytes) == 0 {
		return "", false
	}
	prefix, totalBytes := c.feed.findLargestPrefix(stagedBytes)
	c.mutex.Lock()
	entry := c.prefixes[prefix]
	if isDropped = totalBytes > limit && entry != nil && entry.holderCount > 0; isDropped {
		entry.isDropped.Store(true)
		c.removePrefix(entry)
	}
	c.mutex.Unlock()
	if isDropped {
		c.feed.handleDrop(entry)
		c.unwatchEntries(nil, []string{prefix})
	}
	return prefix, isDropped
}
