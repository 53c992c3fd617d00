package router

import (
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// minWriteRetryDelay and Config.MaxRetryDelay bound the backoff of a voter that refuses writes.
	minWriteRetryDelay = time.Millisecond
	// These bound the backoff of a voter that fails reads or streams, which cost more to repeat.
	minReadRetryDelay, maxReadRetryDelay = 10 * time.Millisecond, 500 * time.Millisecond
)

// Breaker is a circuit breaker for one kind of request to one voter. After a failure it allows no request until a backoff has passed,
// which doubles each time that it opens. The zero Breaker is closed.
type Breaker struct {
	// failedAt is the time of the last failure and retryAt the end of the backoff. Both are zero while it is closed.
	failedAt, retryAt time.Duration
	openCount         int
}

// recordFailure opens b. Requests that fail together count once: 100 refusals within a backoff of 1 ms lead to one of 2 ms.
func (b *Breaker) recordFailure(loop eventloop.Loop, minDelay, maxDelay time.Duration) {
	if b.failedAt = loop.Now(); b.failedAt >= b.retryAt {
		b.retryAt = b.failedAt + eventloop.DrawBackoff(loop, minDelay, maxDelay, b.openCount)
		b.openCount++
	}
}

// recordDisconnect opens b for the least backoff, since the session has a backoff of its own for dials.
func (b *Breaker) recordDisconnect(now time.Duration) {
	b.failedAt, b.retryAt = now, max(b.retryAt, now+minReadRetryDelay)
}

// allowRequests closes b, but keeps the length of its next backoff.
func (b *Breaker) allowRequests() { b.failedAt, b.retryAt = 0, 0 }
