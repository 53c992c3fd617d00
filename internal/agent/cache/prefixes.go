package cache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/budget"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/view"
)

const (
	// maxWatchAttempts bounds the evictions for one watch, which cannot help if other clients have filled the node.
	maxWatchAttempts = 16
	// heldAllowanceDivisor lets the records of held prefixes take 1/16 of the limit before they reduce the limit for their keys.
	heldAllowanceDivisor = 16
)

// getViewLimit returns the size that the view may keep beside heldBytes.
func (c *Cache) getViewLimit(heldBytes int64) int64 {
	maxBytes := c.budget.GetMaxBytes()
	return maxBytes - max(heldBytes-max(maxBytes/heldAllowanceDivisor, budget.MinShareBytes), 0)
}

// HoldPrefix watches name until Prefix.Release, and evicts other entries to make room.
func (c *Cache) HoldPrefix(ctx context.Context, name string) (held *Prefix, err error) {
	if err := c.watchPrefix(ctx, name); err != nil {
		return nil, err
	}
	if c.GetUsedBytes() > c.GetTargetBytes() {
		c.expireUnwatchedPrefixes(ctx)
	}
	c.EvictToTarget()
	surplus := references{prefixes: []string{name}}
	c.mutex.Lock()
	heldBytes, viewBytes, maxBytes := c.entries.getHeldBytesWith(name), c.view.GetBytes(), c.budget.GetMaxBytes()
	if limit := c.getViewLimit(heldBytes); limit < maxBytes && viewBytes > limit {
		err = fmt.Errorf("%w: watched prefixes need %d bytes and their keys %d, and --max-bytes is %d", ringkv.ErrOverloaded, heldBytes, viewBytes, maxBytes)
	} else {
		held, surplus = c.entries.holdPrefix(name, c)
	}
	if c.mutex.Unlock(); len(surplus.prefixes) > 0 {
		c.releaseReferences(surplus)
	}
	return held, err
}

// watchPrefix is View.WatchPrefix, repeated after evictions while the view or its node is full.
func (c *Cache) watchPrefix(ctx context.Context, name string) error {
	for attempt := 1; ; attempt++ {
		batchCount := c.batchCount.Load()
		err := c.view.WatchPrefix(ctx, name)
		if err == nil {
			return nil
		}
		// This invalidates the keys that were readable during the load.
		if c.listener.HandleChange(); !errors.Is(err, ringkv.ErrViewFull) || attempt == maxWatchAttempts {
			return err
		}
		if attempt == 1 {
			if c.expireUnwatchedPrefixes(ctx); c.batchCount.Load() != batchCount {
				continue
			}
		}
		if errors.Is(err, view.ErrWatchLimit) {
			c.evictionMutex.Lock()
			c.evictEntries(attempt * attempt)
			c.evictionMutex.Unlock()
		} else {
			c.EvictTo(c.view.GetBytes() / 2)
		}
		// A concurrent command may have evicted the last entries.
		if c.batchCount.Load() == batchCount {
			return err
		}
	}
}

// Release ends one hold. After the last, the prefix stays watched until it is evicted or expires.
// If hasRetention is set, that leaves time for a client to reconnect.
func (p *Prefix) Release(hasRetention bool) {
	var releasedAt time.Time
	if hasRetention {
		releasedAt = time.Now()
	}
	p.cache.mutex.Lock()
	defer p.cache.mutex.Unlock()
	p.cache.entries.releasePrefix(p, releasedAt)
}

// IsDropped reports whether the prefix has outgrown the limit, and is no longer watched.
func (p *Prefix) IsDropped() bool { return p.isDropped.Load() }

// expireUnwatchedPrefixes frees their memory ahead of the next ExpirePrefixes. No retention has passed at the zero time.
// An expiry may wait for a range that the caller does not need. So it gets half of the caller's timeout, and is not repeated after a failure.
func (c *Cache) expireUnwatchedPrefixes(ctx context.Context) {
	if timeout := client.GetStallTimeout(ctx); timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout/2)
		defer cancel()
	}
	for !c.hasFailedExpiry.Load() && c.ExpirePrefixes(ctx, time.Time{}) {
	}
}

// ExpirePrefixes unwatches a batch of the released prefixes whose retention has passed at now, and reports whether it did.
// They stay if the keys that were read under them cannot be watched, as in an outage.
func (c *Cache) ExpirePrefixes(ctx context.Context, now time.Time) (hasExpired bool) {
	select {
	case c.expiryLock <- struct{}{}:
		defer func() { <-c.expiryLock }()
	case <-ctx.Done():
		c.hasFailedExpiry.Store(true)
		return false
	}
	c.mutex.Lock()
	batch := c.entries.startExpiry(now)
	c.mutex.Unlock()
	// The second round has the keys that were first read during the first.
	err := c.watchExpiringKeys(ctx, batch)
	if err == nil {
		err = c.watchExpiringKeys(ctx, batch)
	}
	if c.hasFailedExpiry.Store(err != nil); err != nil || len(batch) == 0 {
		return false
	}
	c.evictionMutex.Lock()
	c.mutex.Lock()
	expired := c.entries.finishExpiry(batch)
	c.mutex.Unlock()
	c.releaseReferences(expired)
	c.batchCount.Add(1)
	c.evictionMutex.Unlock()
	c.EvictToTarget()
	return true
}

// watchExpiringKeys watches those that fit, and then closes the prefixes of batch. After an error it opens them again.
func (c *Cache) watchExpiringKeys(ctx context.Context, batch expiry) (err error) {
	c.mutex.RLock()
	keys := c.entries.listExpiringKeys(batch)
	c.mutex.RUnlock()
	for part := range slices.Chunk(c.truncateToCapacity(keys, batch), MaxLoadKeys) {
		if err = c.watchKeys(ctx, part); err != nil {
			break
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil && !errors.Is(err, ringkv.ErrViewFull) {
		batch.setState(prefixOpen)
		return err
	}
	batch.setState(prefixClosing)
	return nil
}

// truncateToCapacity returns the first of keys whose references fit once batch has left. In a full cache they may displace a margin.
func (c *Cache) truncateToCapacity(keys []string, batch expiry) []string {
	marginBytes, hasCountedUnread := c.budget.GetMaxBytes()/marginDivisor, false
	freeBytes, neededBytes := c.GetTargetBytes()-c.GetUsedBytes()-marginBytes, int64(0)
	for index, key := range keys {
		if neededBytes += countReferenceBytes(key); neededBytes > max(freeBytes, marginBytes) && !hasCountedUnread {
			freeBytes, hasCountedUnread = freeBytes+c.countUnreadBytes(batch), true
		}
		if neededBytes > max(freeBytes, marginBytes) {
			return keys[:index]
		}
	}
	return keys
}

// countUnreadBytes returns the size of the keys and values that leave the view with batch.
func (c *Cache) countUnreadBytes(batch expiry) (byteCount int64) {
	for _, prefix := range batch {
		for item := range c.view.Scan(prefix.name) {
			c.mutex.RLock()
			if !c.entries.index.contains(hashKey(item.Key)) && !c.entries.isCovered(item.Key, prefixOpen) {
				byteCount += int64(len(item.Key) + len(item.Value))
			}
			c.mutex.RUnlock()
		}
	}
	return byteCount
}

// DropExcessPrefix drops the largest held prefix if those and their keys in stagedBytes take the view past the limit, and returns it.
// The view's size would not tell: it includes the loads of other commands, which fail instead.
func (c *Cache) DropExcessPrefix(stagedBytes map[string]int64) (name string, isDropped bool) {
	c.mutex.RLock()
	limit := c.getViewLimit(c.entries.heldBytes)
	c.mutex.RUnlock()
	if c.view.GetBytes() <= limit && len(stagedBytes) == 0 {
		return "", false
	}
	name, totalBytes := c.listener.FindLargestPrefix(stagedBytes)
	c.mutex.Lock()
	prefix := c.entries.prefixes[name]
	if isDropped = totalBytes > limit && prefix != nil && prefix.holderCount > 0; isDropped {
		c.entries.removePrefix(prefix)
	}
	if c.mutex.Unlock(); isDropped {
		c.listener.HandleDrop(name)
		c.releaseReferences(references{prefixes: []string{name}})
	}
	return name, isDropped
}
