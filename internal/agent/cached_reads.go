package agent

import (
	"slices"
	"time"
	"unsafe"
)

// loadStallTimeout is the duration after which a load of at most maxLoadKeys indicates an unavailable range.
const loadStallTimeout = time.Second

// oversizedReadTimeout bounds how long one read holds budget.oversizedReadLock, since its client may not read the reply.
const oversizedReadTimeout = 2 * time.Second

// hasOutage reports whether a range appears to be unavailable. A probe tests only one.
func (s *server) hasOutage() bool { return s.hasFailedProbe.Load() || s.stalledLoadCount.Load() > 0 }

// monitorLoad calls load, and counts it while it is stalled. After a failure it counts until the next load could replace it.
func (s *server) monitorLoad(load func() error) error {
	timer := time.AfterFunc(loadStallTimeout, func() { s.stalledLoadCount.Add(1) })
	err := load()
	if isStalled := !timer.Stop(); isStalled && err == nil {
		s.stalledLoadCount.Add(-1)
	} else if isStalled {
		time.AfterFunc(loadStallTimeout, func() { s.stalledLoadCount.Add(-1) })
	}
	return err
}

// borrowKey returns argument without a copy.
func borrowKey(argument []byte) string {
	return unsafe.String(unsafe.SliceData(argument), len(argument))
}

// isCachedRead reports whether arguments, which may be the start of a command, read keys without a wait for the cluster, or end a transaction.
func (c *connection) isCachedRead(arguments [][]byte) bool {
	if len(arguments) == 0 {
		return true
	}
	found, keys := commands[string(convertToUpper(arguments[0]))], arguments[1:]
	switch {
	case found == nil:
		return false
	case found.flags&(flagRead|flagTTL) != flagRead || found.keyCount == 0:
		return found.flags&flagImmediate != 0
	case len(c.async.listWritesReadBy(found, keys)) > 0:
		return false
	}
	return !slices.ContainsFunc(keys[:min(found.keyCount, len(keys))], func(key []byte) bool { return !c.server.cache.isWatched(borrowKey(key)) })
}

// hasOnlyCachedReads is isCachedRead for arguments and for each command of the open transaction.
func (c *connection) hasOnlyCachedReads(arguments [][]byte) bool {
	return len(c.transaction.writes.replies) == 0 && c.isCachedRead(arguments) &&
		!slices.ContainsFunc(c.transaction.leadingReads, func(read request) bool { return !c.isCachedRead(read.arguments) })
}

// leaveCachedReadsPool precedes next. Unless that is a cached read, it moves the connection's reservation from budget.cachedReads
// to budget.commands. In an outage, it fails as soon as another read waits for the former.
func (c *connection) leaveCachedReadsPool(next request) error {
	budget := c.server.budget
	if c.commandPool != &budget.cachedReads || next.err != nil || c.isCachedRead(next.arguments) {
		return next.err
	}
	ctx, cancel := newProgressContext(c.ctx, &budget.loads.successCount, c.server.config.WriteTimeout)
	defer cancel()
	c.runBlockingCall(func() {
		for !c.tryReserveCommand(&budget.commands, c.commandBytes) && (len(budget.cachedReads.waiterLock) == 0 || !c.server.hasOutage()) && ctx.Err() == nil {
			time.Sleep(maxPollInterval)
		}
	})
	if c.commandPool != &budget.commands {
		return newCommandMemoryError(int(c.commandBytes))
	}
	budget.cachedReads.successCount.Add(1)
	return nil
}

// reserveCachedRead marks keys as used. If the view has all of them, it reserves bytesPerKey
// for each as a reply, and so waits for no load. The caller must then call releaseReply.
func (c *connection) reserveCachedRead(keys []string, bytesPerKey int) (isCached bool, _ error) {
	if !c.server.cache.markCachedKeys(keys) {
		return false, nil
	}
	if err := c.reserveCachedItems(int64(len(keys) * bytesPerKey)); err != nil {
		return false, err
	}
	// The reservation may have evicted some.
	if isCached = c.server.cache.markCachedKeys(keys); !isCached {
		c.releaseReply()
	}
	return isCached, nil
}

// reserveCachedItems is reserveReply for a connection that has no reservation. The reads that do not fit beside the
// cache's entries run one at a time, unless one stalls, since the eviction target leaves them out.
func (c *connection) reserveCachedItems(byteCount int64) error {
	budget := c.server.budget
	if budget.replies.tryReserveBeside(byteCount, c.server.cache.keyBytes.Load()) {
		c.replyBytes += byteCount
	} else {
		timer := c.lockOversizedRead()
		err := c.reserveReply(byteCount)
		if c.oversizedReadTimer = timer; err != nil {
			c.releaseReply()
			return err
		}
	}
	c.cachedItemBytes = c.replyBytes
	budget.cachedItemBytes.Add(c.cachedItemBytes)
	return nil
}

// lockOversizedRead returns the timer that releases the lock after oversizedReadTimeout.
// It returns nil after such a timeout in which no holder has finished, or when the connection ends.
func (c *connection) lockOversizedRead() (timer *time.Timer) {
	budget, timeout := c.server.budget, min(oversizedReadTimeout, c.server.config.WriteTimeout)
	ctx, cancel := newProgressContext(c.ctx, &budget.oversizedReadCount, timeout)
	defer cancel()
	c.runBlockingCall(func() {
		select {
		case budget.oversizedReadLock <- struct{}{}:
			timer = time.AfterFunc(timeout, func() { <-budget.oversizedReadLock })
		case <-ctx.Done():
		}
	})
	return timer
}

// unlockOversizedRead releases the lock, unless timer has done so.
func (b *budget) unlockOversizedRead(timer *time.Timer) {
	if timer.Stop() {
		b.oversizedReadCount.Add(1)
		<-b.oversizedReadLock
	}
}
