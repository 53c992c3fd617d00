package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/view"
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
	// The entries that one batch adds leave 1/32 of the limit free below the eviction target. In a full cache they may displace as much.
	expiryMarginDivisor = 32
)

// releasedPrefix is an element of cache.released.
type releasedPrefix struct {
	entry *cacheEntry
	// releasedAt is zero after RKV.UNWATCH. Such a prefix is at the front, and has no retention.
	releasedAt time.Time
}

// insertPrefix adds entry, whose holderCount must not change until removePrefix. The caller holds the mutex.
func (c *cache) insertPrefix(entry *cacheEntry) {
	c.prefixes[entry.name] = entry
	c.prefixLengths.Add(entry.name)
	if c.budget.prefixBytes.Add(entry.countBytes()); entry.holderCount > 0 {
		c.heldBytes += entry.countBytes()
	} else if entry.element = c.clock.PushBack(entry); !entry.isRetained() {
		entry.releasedElement = c.released.PushBack(releasedPrefix{entry, time.Now()})
	}
}

// removePrefix undoes insertPrefix.
func (c *cache) removePrefix(entry *cacheEntry) {
	delete(c.prefixes, entry.name)
	c.prefixLengths.Remove(entry.name)
	if c.budget.prefixBytes.Add(-entry.countBytes()); entry.holderCount > 0 {
		c.heldBytes -= entry.countBytes()
	} else {
		c.clock.Remove(entry.element)
		entry.element = nil
		c.cancelExpiry(entry)
	}
}

// deletePrefix is removePrefix for an entry that is not inserted again.
func (c *cache) deletePrefix(entry *cacheEntry) {
	c.removePrefix(entry)
	c.clearAbsentKeys(entry)
}

// cancelExpiry removes entry from released, if it is there.
func (c *cache) cancelExpiry(entry *cacheEntry) {
	if entry.releasedElement != nil {
		c.released.Remove(entry.releasedElement)
		entry.releasedElement = nil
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
	if c.countUsedBytes() > c.getTargetBytes() {
		c.expireUnwatchedPrefixes(ctx)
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
		if attempt == 1 {
			if c.expireUnwatchedPrefixes(ctx); c.batchCount.Load() != batchCount {
				continue
			}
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

// releasePrefix ends one hold. After the last, the prefix stays watched until it is evicted or expires. If keepsWatching
// is set, that leaves time for a client to reconnect. Otherwise the prefix is the next to expire.
func (c *cache) releasePrefix(entry *cacheEntry, keepsWatching bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry.isDropped.Load() {
		return
	}
	c.removePrefix(entry)
	entry.holderCount--
	if c.insertPrefix(entry); entry.holderCount > 0 || keepsWatching {
		return
	}
	c.cancelExpiry(entry)
	entry.releasedElement = c.released.PushFront(releasedPrefix{entry: entry})
}

// isUnwatched reports whether e awaits its expiry after RKV.UNWATCH. The caller holds the mutex.
func (e *cacheEntry) isUnwatched() bool {
	return e.releasedElement != nil && e.releasedElement.Value.(releasedPrefix).releasedAt.IsZero()
}

// expireReleasedPrefixes enforces releasedPrefixRetention.
func (c *cache) expireReleasedPrefixes(now time.Time) (hasMore bool) {
	defer c.loadLateKeys()
	return c.expirePrefixes(context.Background(), now)
}

// expireUnwatchedPrefixes frees their memory ahead of the next probe. No retention has passed at the zero time.
// An expiry may wait for a range that the caller does not need. So it gets half of the caller's timeout, and after a failure is left to the probes.
func (c *cache) expireUnwatchedPrefixes(ctx context.Context) {
	if timeout := client.GetStallTimeout(ctx); timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout/2)
		defer cancel()
	}
	for hasMore := true; hasMore && !c.hasFailedExpiry.Load(); {
		hasMore = c.expirePrefixes(ctx, time.Time{})
	}
}

// expirePrefixes unwatches those that have expired at now. A read under a prefix adds no entry, so the keys that were read get one now.
// It stops after the batch with which it has added maxLoadKeys, and then reports that there may be more.
func (c *cache) expirePrefixes(ctx context.Context, now time.Time) (hasMore bool) {
	select {
	case c.expiryLock <- struct{}{}:
		defer func() { <-c.expiryLock }()
	case <-ctx.Done():
		c.hasFailedExpiry.Store(true)
		return false
	}
	defer c.startPhase(nil)
	hasFailed := false
	defer func() { c.hasFailedExpiry.Store(hasFailed) }()
	for addedCount := 0; addedCount < maxLoadKeys; {
		expired := c.listExpiredPrefixes(now)
		if len(expired) == 0 {
			return false
		}
		c.startPhase(expired)
		keys := c.truncateToCapacity(c.listUsedKeys(expired))
		if err := c.watchCoveredKeys(ctx, keys); err != nil && !errors.Is(err, ringkv.ErrViewFull) {
			hasFailed = true
			return false
		}
		addedCount += len(keys)
		c.expireBatch(expired)
		c.evictEntries(c.getTargetBytes())
	}
	return true
}

// watchCoveredKeys adds entries for keys in parts, each of which has its own timeout. The first that fails is the last.
func (c *cache) watchCoveredKeys(parent context.Context, keys []string) error {
	for part := range slices.Chunk(keys, maxLoadKeys) {
		ctx, cancel := context.WithTimeout(parent, DefaultWriteTimeout)
		err := c.view.Watch(ctx, part...)
		if cancel(); err != nil {
			return err
		}
		c.addKeys(part)
	}
	return nil
}

// truncateToCapacity returns the first of keys whose entries fit once the view has shrunk by freedBytes.
func (c *cache) truncateToCapacity(keys []string, freedBytes int64) []string {
	marginBytes := c.budget.maxBytes / expiryMarginDivisor
	freeBytes := max(c.getTargetBytes()-c.countUsedBytes()+freedBytes-marginBytes, marginBytes)
	for index, key := range keys {
		if freeBytes -= (&cacheEntry{name: key}).countBytes(); freeBytes < 0 {
			return keys[:index]
		}
	}
	return keys
}

// listExpiredPrefixes returns the oldest, and at most expiryBatchSize.
func (c *cache) listExpiredPrefixes(now time.Time) (expired []releasedPrefix) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for next := c.released.Front(); next != nil && len(expired) < expiryBatchSize; next = next.Next() {
		released := next.Value.(releasedPrefix)
		isRetained := c.released.Len()-len(expired) <= maxIdlePrefixes || now.Sub(released.releasedAt) < releasedPrefixRetention
		if isRetained && !released.releasedAt.IsZero() {
			break
		}
		expired = append(expired, released)
	}
	return expired
}

// listUsedKeys returns the keys that were read and that only expired covers, and the bytes of its unread keys and values.
func (c *cache) listUsedKeys(expired []releasedPrefix) (keys []string, unreadBytes int64) {
	for _, released := range expired {
		// A shorter prefix may have been added after these reads.
		keys = append(keys, c.listAbsentKeys(released.entry)...)
		if c.hasShorterPrefix(released.entry.name) {
			continue
		}
		for item := range c.view.Scan(released.entry.name) {
			if !c.isUsed(item.Key) {
				unreadBytes += int64(len(item.Key) + len(item.Value))
			} else if !c.hasKeyEntry(item.Key) {
				keys = append(keys, strings.Clone(item.Key))
			}
		}
	}
	return keys, unreadBytes
}

func (c *cache) hasKeyEntry(key string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, hasEntry := c.keys[key]
	return hasEntry
}

// hasShorterPrefix reports whether another entry covers every key under prefix.
func (c *cache) hasShorterPrefix(prefix string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for length := range len(prefix) {
		if c.prefixes[prefix[:length]] != nil {
			return true
		}
	}
	return false
}

// expireBatch unwatches those of expired that no connection has held since. Loads wait for it.
func (c *cache) expireBatch(expired []releasedPrefix) {
	c.evictionMutex.Lock()
	defer c.evictionMutex.Unlock()
	var prefixes []string
	c.mutex.Lock()
	for _, released := range expired {
		if element := released.entry.releasedElement; element != nil && element.Value == released {
			c.deletePrefix(released.entry)
			prefixes = append(prefixes, released.entry.name)
		}
	}
	c.mutex.Unlock()
	if len(prefixes) > 0 {
		c.unwatchEntries(nil, prefixes)
		c.batchCount.Add(1)
	}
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
		c.deletePrefix(entry)
	}
	c.mutex.Unlock()
	if isDropped {
		c.feed.handleDrop(entry)
		c.unwatchEntries(nil, []string{prefix})
	}
	return prefix, isDropped
}
