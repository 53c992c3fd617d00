package agent

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

const (
	// minReplyBytes is what replies may hold even if the view is full, so that any value can be read.
	minReplyBytes = 2 * ringkv.MaxValueBytes
	// minPoolBytes is the same for each other pool.
	minPoolBytes = 1 << 20
	// commandBlockBytes is the unit of a reservation for commands. A connection needs none for its first block.
	commandBlockBytes = maxArenaBytes
	// A wait for memory polls at intervals that double from minPollInterval to maxPollInterval.
	minPollInterval, maxPollInterval = 100 * time.Microsecond, 5 * time.Millisecond
	// writeRecordBytes approximates the memory of the agent's own records of an incomplete write, and its smallest value buffer.
	writeRecordBytes = 320
	// bytesPerCachedKey of Config.MaxBytes let the writers cache one key's version, which takes about a fifth of that.
	bytesPerCachedKey, minCachedKeys = 1 << 10, 1 << 14
)

// budget shares Config.MaxBytes between the view and the buffers of all connections. Each kind of buffer
// has a pool of its own, so that a connection never waits for memory that only its own progress would free.
type budget struct {
	view     *ringkv.View
	maxBytes int64
	// prefixBytes is the sum of cacheEntry.countBytes over the cache's prefixes.
	prefixBytes atomic.Int64
	// mutex makes the test and the addition of a reservation one step.
	mutex sync.Mutex

	// replies has the values that are being sent, and commands the large commands and transactions that are being read.
	replies, commands pool
	// readAhead has the input of connections that wait, and pipelines their pending replies.
	readAhead, pipelines pool
	// writes has the incomplete writes of all writers, and keySets the keys of trackers and subscriptions.
	writes, keySets pool
	// loads has the wide reads that may wait for the cluster.
	loads pool
	// cachedReads has the reads of cached keys that commands has no capacity for. None of them waits for the cluster.
	cachedReads pool
	// cachedItemBytes is the part of replies that reserveCachedRead has reserved.
	cachedItemBytes atomic.Int64
	// oversizedReadLock is held by the cached read, if any, whose items do not fit beside the cache's entries.
	oversizedReadLock chan struct{}
	// oversizedReadCount counts the releases of that lock that precede its timeout.
	oversizedReadCount atomic.Int64
}

// pool may always hold minBytes, and up to maxBytes while the budget has capacity.
type pool struct {
	budget             *budget
	minBytes, maxBytes int64
	usedBytes          atomic.Int64
	// successCount counts the reservations of loads whose load has succeeded, and those of cachedReads that have moved to commands.
	successCount atomic.Int64
	// waiterLock is held by the first waiter, and so orders the others. It is nil for replies, where a small one may overtake.
	waiterLock chan struct{}
	// overLimitConnection is the connection, if any, whose command may exceed the pool. It keeps partial commands from deadlocking.
	overLimitConnection atomic.Pointer[connection]
	// overflowPool, unless nil, counts toward the limits of this pool.
	overflowPool *pool
}

func newBudget(view *ringkv.View, maxBytes int64) *budget {
	b := &budget{view: view, maxBytes: maxBytes, oversizedReadLock: make(chan struct{}, 1)}
	for _, current := range b.listPools() {
		current.budget, current.minBytes, current.maxBytes = b, minPoolBytes, max(maxBytes/4, minPoolBytes)
	}
	b.replies.minBytes, b.replies.maxBytes = minReplyBytes, max(maxBytes/2, minReplyBytes)
	b.cachedReads.maxBytes, b.commands.overflowPool = max(maxBytes/32, minPoolBytes), &b.cachedReads
	for _, ordered := range []*pool{&b.commands, &b.writes, &b.loads, &b.cachedReads} {
		ordered.waiterLock = make(chan struct{}, 1)
	}
	return b
}

func (b *budget) listPools() [8]*pool {
	return [...]*pool{&b.replies, &b.commands, &b.readAhead, &b.pipelines, &b.writes, &b.keySets, &b.loads, &b.cachedReads}
}

func (b *budget) getBufferBytes() (byteCount int64) {
	for _, current := range b.listPools() {
		byteCount += current.usedBytes.Load()
	}
	return byteCount
}

func (b *budget) getFreeBytes() int64 {
	return b.maxBytes - b.view.GetBytes() - b.prefixBytes.Load() - b.getBufferBytes()
}

// getAvailableReplyBytes returns what one reply can reserve without an eviction, once no other is being sent.
func (b *budget) getAvailableReplyBytes() int64 {
	return min(max(b.getFreeBytes()+b.replies.usedBytes.Load(), b.replies.minBytes), b.replies.maxBytes)
}

// getRequestLimits returns the limits of an authenticated client, under which one command fits in its pool or has one maximal value.
func (b *budget) getRequestLimits() requestLimits {
	limits := authenticatedLimits
	limits.maxCommandBytes = min(limits.maxCommandBytes, max(int(b.commands.maxBytes), ringkv.MaxValueBytes+minPoolBytes))
	return limits
}

// limitWriter is the ringkv.WriterOption of every writer of the agent.
func (b *budget) limitWriter(options *client.WriterOptions) {
	options.SharedPendingBytes, options.CancelsAsyncWrites = &b.writes.usedBytes, true
	options.CallerBytes = writeRecordBytes
	options.MaxCachedKeys, options.SharesCachedKeys = int(max(b.maxBytes/bytesPerCachedKey, minCachedKeys)), true
}

func (p *pool) hasCapacity(byteCount int64) bool {
	total := p.usedBytes.Load() + byteCount
	if p.overflowPool != nil {
		total += p.overflowPool.usedBytes.Load()
	}
	return total <= p.minBytes || total <= p.maxBytes && byteCount <= p.budget.getFreeBytes()
}

func (p *pool) tryReserve(byteCount int64) bool { return p.tryReserveBeside(byteCount, 0) }

// tryReserveBeside fails unless keptBytes of the budget's free memory remain, if that is positive.
func (p *pool) tryReserveBeside(byteCount, keptBytes int64) bool {
	p.budget.mutex.Lock()
	defer p.budget.mutex.Unlock()
	hasCapacity := p.hasCapacity(byteCount) && (keptBytes <= 0 || byteCount+keptBytes <= p.budget.getFreeBytes())
	if hasCapacity {
		p.usedBytes.Add(byteCount)
	}
	return hasCapacity
}

// newProgressContext returns a context that ends after a period of timeout without a change of counter.
func newProgressContext(parent context.Context, counter *atomic.Int64, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	count := counter.Load()
	go runPeriodically(ctx, timeout, func() {
		previousCount := count
		if count = counter.Load(); count == previousCount {
			cancel()
		}
	})
	return ctx, cancel
}

// waitForMemory evicts from the cache to free byteCount in target, until tryProceed succeeds.
// It returns false after a Config.WriteTimeout without a change of target.successCount, or when the connection ends.
func (c *connection) waitForMemory(target *pool, byteCount int64, tryProceed func() bool) bool {
	c.prepareToBlock()
	return c.pollMemory(target, byteCount, tryProceed)
}

// waitForMemoryBeforeRead is waitForMemory, and sends invalidations meanwhile. No read may be between trackKeys and its reply.
func (c *connection) waitForMemoryBeforeRead(target *pool, byteCount int64, tryProceed func() bool) (hasProceeded bool) {
	c.runBlockingCall(func() { hasProceeded = c.pollMemory(target, byteCount, tryProceed) })
	return hasProceeded
}

func (c *connection) pollMemory(target *pool, byteCount int64, tryProceed func() bool) bool {
	ctx, cancel := newProgressContext(c.ctx, &target.successCount, c.server.config.WriteTimeout)
	defer cancel()
	if target.waiterLock != nil {
		select {
		case target.waiterLock <- struct{}{}:
			defer func() { <-target.waiterLock }()
		case <-ctx.Done():
			return false
		}
	}
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		if target.usedBytes.Load()+byteCount <= target.maxBytes {
			c.server.cache.evictEntries(target.budget.maxBytes - target.budget.getBufferBytes() - byteCount)
		}
		if tryProceed() {
			return true
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return false
		}
	}
}

// reserveReply makes the connection's reservation at least byteCount, until releaseReply.
// If it must wait, it gives up the present reservation first.
func (c *connection) reserveReply(byteCount int64) error {
	budget := c.server.budget
	if byteCount <= max(c.replyBytes, flushBytes) {
		return nil
	}
	if !budget.replies.tryReserve(byteCount - c.replyBytes) {
		if c.releaseReply(); byteCount > budget.replies.maxBytes {
			return fmt.Errorf("%w: the reply's values exceed %d bytes, the share of --max-bytes for replies: read fewer keys at once", ringkv.ErrOverloaded, budget.replies.maxBytes)
		}
		if byteCount > minReplyBytes {
			if _, prefixBytes := c.server.changes.findLargestPrefix(nil); prefixBytes+byteCount > budget.maxBytes {
				return fmt.Errorf("%w: watched prefixes leave too little memory within --max-bytes for a reply of %d bytes", ringkv.ErrOverloaded, byteCount)
			}
		}
		if !c.waitForMemory(&budget.replies, byteCount, func() bool { return budget.replies.tryReserve(byteCount) }) {
			return fmt.Errorf("%w: the buffers of other clients leave too little memory within --max-bytes for a reply of %d bytes", ringkv.ErrOverloaded, byteCount)
		}
	}
	c.replyBytes = byteCount
	return nil
}

func (c *connection) releaseReply() {
	if c.replyBytes > 0 {
		c.server.budget.replies.usedBytes.Add(-c.replyBytes)
		c.replyBytes = 0
	}
	if c.cachedItemBytes > 0 {
		c.server.budget.cachedItemBytes.Add(-c.cachedItemBytes)
		c.cachedItemBytes = 0
	}
	if c.oversizedReadTimer != nil {
		c.server.budget.unlockOversizedRead(c.oversizedReadTimer)
		c.oversizedReadTimer = nil
	}
}

// reserveCommand makes the connection's reservation cover its transaction and byteCount more, until releaseCommand.
// arguments are those of the current command so far.
func (c *connection) reserveCommand(byteCount int, arguments [][]byte) error {
	budget, totalBytes := c.server.budget, c.countCommandBytes(byteCount)
	if totalBytes <= c.commandBytes {
		return nil
	}
	tryInOrder := func(target *pool) bool {
		return (len(target.waiterLock) == 0 || target.overLimitConnection.Load() == c) && c.tryReserveCommand(target, totalBytes)
	}
	if tryInOrder(&budget.commands) {
		return nil
	}
	target := &budget.commands
	if c.finishPendingReplies(); c.commandPool == &budget.cachedReads || c.hasOnlyCachedReads(arguments) {
		target = &budget.cachedReads
	}
	tryReserve := func() bool { return c.tryReserveCommand(target, totalBytes) || tryInOrder(&budget.commands) }
	if !tryInOrder(target) && !c.waitForMemoryBeforeRead(target, totalBytes-c.commandBytes, tryReserve) {
		return newCommandMemoryError(byteCount)
	}
	return nil
}

func newCommandMemoryError(byteCount int) error {
	return fmt.Errorf("%w: the commands and open transactions of other clients leave too little memory within --max-bytes for one of %d bytes", ringkv.ErrOverloaded, byteCount)
}

// tryReserveCommand replaces the connection's reservation by totalBytes of target.
func (c *connection) tryReserveCommand(target *pool, totalBytes int64) bool {
	growth := totalBytes
	if target == c.commandPool {
		growth -= c.commandBytes
	}
	if !target.tryReserve(growth) {
		if target.overLimitConnection.CompareAndSwap(nil, c); target.overLimitConnection.Load() != c {
			return false
		}
		target.usedBytes.Add(growth)
	}
	if target != c.commandPool {
		c.shrinkCommand(0)
	}
	c.commandPool, c.commandBytes = target, totalBytes
	return true
}

func (c *connection) countCommandBytes(byteCount int) int64 {
	return int64(c.transaction.byteCount+c.transaction.reserveBytes+byteCount) / commandBlockBytes * commandBlockBytes
}

// releaseCommand keeps the reservation of an open transaction.
func (c *connection) releaseCommand() { c.shrinkCommand(c.countCommandBytes(0)) }

func (c *connection) shrinkCommand(keptBytes int64) {
	if keptBytes < c.commandBytes {
		c.commandPool.usedBytes.Add(keptBytes - c.commandBytes)
		if c.commandBytes = keptBytes; keptBytes == 0 {
			c.commandPool.overLimitConnection.CompareAndSwap(c, nil)
			c.commandPool = nil
		}
	}
}

// reserveLoad reserves byteCount until releaseLoad. A single load may exceed the pool, so the cache makes room first.
func (c *connection) reserveLoad(byteCount int64) error {
	loads := &c.server.budget.loads
	tryReserve := func() bool { return loads.tryReserve(byteCount) || loads.usedBytes.CompareAndSwap(0, byteCount) }
	if (len(loads.waiterLock) > 0 || !tryReserve()) && !c.waitForMemoryBeforeRead(loads, byteCount, tryReserve) {
		return fmt.Errorf("%w: the reads of other clients leave too little memory within --max-bytes for one of %d bytes", ringkv.ErrOverloaded, byteCount)
	}
	c.server.cache.evictEntries(c.server.cache.getTargetBytes())
	return nil
}

func (c *connection) releaseLoad(byteCount int64) {
	c.server.budget.loads.usedBytes.Add(-byteCount)
}

// waitForWriteMemory precedes a write, whose command has bounded the amount by which it can exceed the pool.
func (c *connection) waitForWriteMemory() error {
	writes := &c.server.budget.writes
	hasCapacity := func() bool { return writes.hasCapacity(0) }
	// The connection's own writes are cancelled at their deadline only while it waits for their replies.
	c.waitWhile(func() bool { return len(c.pipeline.replies) > 0 && !hasCapacity() })
	if (len(writes.waiterLock) > 0 || !hasCapacity()) && !c.waitForMemory(writes, 0, hasCapacity) {
		return fmt.Errorf("%w: incomplete writes hold %d bytes, their share of --max-bytes", ringkv.ErrOverloaded, writes.usedBytes.Load())
	}
	return c.ctx.Err()
}
