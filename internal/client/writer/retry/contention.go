package retry

import (
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// contentionFactor times the duration of a preempted request is enough for many writers to take turns.
	contentionFactor = 32
	// maxContentionDelay is below the default timeout of a synchronous call.
	maxContentionDelay = 8 * time.Second
)

// Contention is the backoff of a batch or a commit that other writers preempt. Where an acquisition takes about as long as
// router.Config.MaxRetryDelay, writers that retry within that would all preempt each other. See journal/bugs/writer/concurrent-acquisitions-livelock.md.
type Contention struct {
	// lastDuration is how long the preempted request took for which retryAt was drawn, with a delay of up to maxDelay.
	lastDuration, maxDelay, retryAt time.Duration
	// hasRival says that another proposer's promise has shown since. A writer's own hedges preempt it too.
	hasRival bool
}

// AddPreemption draws retryAt, the earliest time for the next phase 1, after the preemption of a request that was sent at sentAt.
// Requests that were sent before the last retryAt share it, which keeps the members of a commit together.
func (c *Contention) AddPreemption(loop eventloop.Loop, sentAt time.Duration) {
	if now := loop.Now(); c.hasRival && c.retryAt <= sentAt {
		c.hasRival = false
		// One stall does not lengthen the shorter of two successive requests.
		duration := min(now-sentAt, c.lastDuration)
		c.maxDelay = max(c.maxDelay, min(2*(c.maxDelay+duration), contentionFactor*duration, maxContentionDelay))
		c.lastDuration, c.retryAt = now-sentAt, now+eventloop.DrawDuration(loop, 0, c.maxDelay)
	}
}

// GetRetryTime returns the earliest time for the next phase 1.
func (c *Contention) GetRetryTime() time.Duration { return c.retryAt }

// HasPriority reports whether rivals have preempted the call so often that it reserves its keys.
func (c *Contention) HasPriority() bool { return c.maxDelay > 0 }

// PromiseTracker tells the promises of one key's rivals from the promises that the writer's own Prepares have caused.
type PromiseTracker struct {
	// basePromise is the first promise that a reply has reported, or the last that was another proposer's.
	// prepareCount is the number of Prepares that can have raised it since.
	basePromise, prepareCount uint64
}

// CountPrepare follows each Prepare that is sent.
func (t *PromiseTracker) CountPrepare() { t.prepareCount++ }

// ObservePromise tells contention of a rival if promise, which a node has reported, is too high for the counted Prepares, of which
// outstandingCount are unanswered. For example, after promise 100 a Prepare and its hedge explain 102, but not 103.
func (t *PromiseTracker) ObservePromise(promise uint64, outstandingCount int, contention *Contention) {
	isForeign := t.basePromise != 0 && promise > t.basePromise+t.prepareCount
	if isForeign {
		contention.hasRival = true
	}
	if isForeign || t.basePromise == 0 {
		t.basePromise, t.prepareCount = promise, uint64(outstandingCount)
	}
}
