// Package budget divides the agent's memory limit between its cache and the buffers of its connections.
//
// Every buffer belongs to a Class, which has a share of the limit. The shares keep a connection from waiting for memory that
// only its own progress would free: input that was read ahead, for example, cannot take the memory of the reply that consumes it.
// Only Reservation.Acquire reads a clock or blocks.
package budget

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv"
)

// Class is a kind of buffer.
type Class uint8

const (
	// Reads has the large commands and transactions that only read keys, with their items.
	Reads Class = iota
	// Loads has the reads that wait for the cluster, so that an outage delays no read of cached keys.
	Loads
	// Commands has the other large commands and transactions.
	Commands
	// Replies has the values that are being sent.
	Replies
	// Writes has the incomplete writes of all writers.
	Writes
	// ReadAhead has the input of connections that wait, and Pipelines their pending replies.
	ReadAhead
	Pipelines
	// KeySets has the keys of trackers and subscriptions.
	KeySets
	classCount
)

const (
	// MinReplyBytes is what Replies may hold beside a full cache, so that any value can be read.
	MinReplyBytes = 2 * ringkv.MaxValueBytes
	// MinShareBytes is what each other class may hold beside a full cache.
	MinShareBytes = 1 << 20
	// maxStallTimeout bounds the wait for a holder that may never release, such as a client that does not read.
	maxStallTimeout = 2 * time.Second
)

// Budget is safe for concurrent use.
type Budget struct {
	maxBytes              int64
	timeout, stallTimeout time.Duration
	getCacheBytes         func() int64
	shares                [classCount]Share

	// mutex guards holders, every Reservation, and the fields of a Share that are not atomic.
	mutex   sync.Mutex
	holders map[*Reservation]struct{}
}

// Share is the part of a Budget for one Class. It may always hold minBytes, and up to maxBytes while the budget has free memory.
type Share struct {
	// UsedBytes is the sum of the reservations. The owner of a buffer that needs none, since it never waits, adds to it directly.
	UsedBytes atomic.Int64

	budget             *Budget
	minBytes, maxBytes int64
	// waiters is oldest first, and waiterCount is its length.
	waiters     []*Reservation
	waiterCount atomic.Int64
	// overdraft is the one reservation that may exceed the limits, so that partly received commands cannot deadlock.
	overdraft *Reservation
	// progressAt is the time of the last RecordProgress, and busySince the time of the first grant after it, or zero.
	progressAt, busySince time.Time
}

// New returns a budget of maxBytes, of which the cache uses getCacheBytes. A request is refused after timeout without progress.
func New(maxBytes int64, timeout time.Duration, getCacheBytes func() int64) *Budget {
	b := &Budget{
		maxBytes: maxBytes, timeout: timeout, stallTimeout: min(timeout/2, maxStallTimeout),
		getCacheBytes: getCacheBytes, holders: map[*Reservation]struct{}{},
	}
	for class := range b.shares {
		share := &b.shares[class]
		share.budget, share.minBytes, share.maxBytes = b, MinShareBytes, max(maxBytes/4, MinShareBytes)
	}
	b.shares[Replies].minBytes, b.shares[Replies].maxBytes = MinReplyBytes, max(maxBytes/2, MinReplyBytes)
	return b
}

// GetShare returns the share of class.
func (b *Budget) GetShare(class Class) *Share { return &b.shares[class] }

// GetMaxBytes returns the limit.
func (b *Budget) GetMaxBytes() int64 { return b.maxBytes }

// GetBufferBytes returns the memory of all classes.
func (b *Budget) GetBufferBytes() (byteCount int64) {
	for class := range b.shares {
		byteCount += b.shares[class].UsedBytes.Load()
	}
	return byteCount
}

// GetFreeBytes returns the part of the limit that neither the cache nor a buffer uses. It may be negative.
func (b *Budget) GetFreeBytes() int64 { return b.maxBytes - b.getCacheBytes() - b.GetBufferBytes() }

// GetCacheTarget returns the size that the cache evicts to. It leaves free 1/8 of the limit and readBytes, which one read
// of all cached keys needs. Reads and Loads never lower it, so a read evicts neither its own keys nor any before it fails.
func (b *Budget) GetCacheTarget(readBytes int64) int64 {
	otherBytes := b.GetBufferBytes() - b.shares[Reads].UsedBytes.Load() - b.shares[Loads].UsedBytes.Load()
	return b.maxBytes - max(b.maxBytes/8+readBytes, otherBytes)
}

// GetAvailableReplyBytes returns what one reply can reserve without an eviction, once no other is being sent.
func (b *Budget) GetAvailableReplyBytes() int64 {
	replies := &b.shares[Replies]
	return min(max(b.GetFreeBytes()+replies.UsedBytes.Load(), replies.minBytes), replies.maxBytes)
}

// GetMaxBytes returns the most that the class holds, apart from an overdraft.
func (s *Share) GetMaxBytes() int64 { return s.maxBytes }

// HasCapacity reports whether byteCount more fits now.
func (s *Share) HasCapacity(byteCount int64) bool {
	total := s.UsedBytes.Load() + byteCount
	return total <= s.minBytes || total <= s.maxBytes && byteCount <= s.budget.GetFreeBytes()
}

// HasWaiters reports whether a request waits for the class.
func (s *Share) HasWaiters() bool { return s.waiterCount.Load() > 0 }

// RecordProgress restarts the timeouts of the waiters of the class. It follows a holder's success.
func (s *Share) RecordProgress(now time.Time) {
	s.budget.mutex.Lock()
	defer s.budget.mutex.Unlock()
	s.progressAt, s.busySince = now, time.Time{}
}
