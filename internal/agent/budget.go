package agent

import (
	"context"
	"fmt"
	"sync"

	"github.com/helmsgate/ringkv"
)

// minReplyBudgetBytes is what replies may hold even if the view is full, so that any value can be read.
const minReplyBudgetBytes = 2 * ringkv.MaxValueBytes

// replyBudget shares Config.MaxBytes between the cache and the values of the replies that are
// being sent. A connection holds at most one reservation, so waiting for one cannot deadlock.
type replyBudget struct {
	cache *cache
	// maxBytes is the agent's limit, and maxReplyBytes the part of it that replies may take.
	maxBytes, maxReplyBytes int64

	mutex sync.Mutex
	// released is closed at the next release. It is nil if nobody waits.
	released chan struct{}
}

func newReplyBudget(cache *cache, maxBytes int64) *replyBudget {
	return &replyBudget{cache: cache, maxBytes: maxBytes, maxReplyBytes: max(maxBytes/2, minReplyBudgetBytes)}
}

// getAvailableBytes returns what one reply can reserve without an eviction, once no other is being sent.
func (b *replyBudget) getAvailableBytes() int64 {
	return min(max(b.maxBytes-b.cache.view.GetBytes(), minReplyBudgetBytes), b.maxReplyBytes)
}

// tryReserve reserves byteCount and returns nil, or returns a channel that signals a release.
func (b *replyBudget) tryReserve(byteCount int64) <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	total := b.cache.replyBytes.Load() + byteCount
	if total <= minReplyBudgetBytes || total <= b.maxReplyBytes && total+b.cache.view.GetBytes() <= b.maxBytes {
		b.cache.replyBytes.Store(total)
		return nil
	}
	if b.released == nil {
		b.released = make(chan struct{})
	}
	return b.released
}

// reserveBytes evicts from the cache, and then waits for other replies, until byteCount fits or ctx ends.
func (b *replyBudget) reserveBytes(ctx context.Context, byteCount int64) error {
	for byteCount <= b.maxReplyBytes {
		if total := b.cache.replyBytes.Load() + byteCount; total <= b.maxReplyBytes {
			b.cache.evictEntries(b.maxBytes - total)
		}
		released := b.tryReserve(byteCount)
		if released == nil {
			return nil
		}
		if b.cache.replyBytes.Load() == 0 && !isClosed(released) {
			return fmt.Errorf("%w: watched prefixes leave no room in --max-bytes for a reply of %d bytes", ringkv.ErrOverloaded, byteCount)
		}
		select {
		case <-released:
		case <-ctx.Done():
			return fmt.Errorf("%w: replies that other clients have not read leave no room in --max-bytes for one of %d bytes", ringkv.ErrOverloaded, byteCount)
		}
	}
	return fmt.Errorf("%w: the reply's values exceed %d bytes, the share of --max-bytes for replies: read fewer keys at once", ringkv.ErrOverloaded, b.maxReplyBytes)
}

func (b *replyBudget) releaseBytes(byteCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.cache.replyBytes.Add(-byteCount)
	if b.released != nil {
		close(b.released)
		b.released = nil
	}
}

// reserveReply makes the connection's reservation at least byteCount, until releaseReply.
// If it must wait, it gives up the present reservation first.
func (c *connection) reserveReply(byteCount int64) error {
	budget := c.server.budget
	if byteCount <= max(c.reservedBytes, flushBytes) {
		return nil
	}
	if budget.tryReserve(byteCount-c.reservedBytes) != nil {
		c.releaseReply()
		c.prepareToBlock()
		ctx, cancel := c.newCallContext()
		defer cancel()
		if err := budget.reserveBytes(ctx, byteCount); err != nil {
			return err
		}
	}
	c.reservedBytes = byteCount
	return nil
}

func (c *connection) releaseReply() {
	if c.reservedBytes > 0 {
		c.server.budget.releaseBytes(c.reservedBytes)
		c.reservedBytes = 0
	}
}
