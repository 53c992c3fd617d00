package writer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// contentionFactor times the duration of a preempted request is enough for many writers to take turns.
	contentionFactor = 32
	// maxContentionDelay is below the default timeout of a synchronous call.
	maxContentionDelay = 8 * time.Second
)

// contention is the backoff of a batch or a commit that other writers preempt. Where an acquisition takes about as long as
// router.Config.MaxRetryDelay, writers that retry within that would all preempt each other. See journal/bugs/writer/concurrent-acquisitions-livelock.md.
type contention struct {
	// lastDuration is that of the preempted request for which retryAt was drawn, with a delay of up to maxDelay.
	lastDuration, maxDelay, retryAt time.Duration
	// hasRival says that another proposer's promise has shown since. A writer's own hedges preempt it too.
	hasRival bool
}

// addPreemption draws retryAt, the earliest time for the next phase 1, after the preemption of a request that was sent at sentAt.
// Requests that were sent before the last retryAt share it, which keeps the members of a commit together.
func (c *contention) addPreemption(loop eventloop.Loop, sentAt time.Duration) {
	if now := loop.Now(); c.hasRival && c.retryAt <= sentAt {
		c.hasRival = false
		// One stall does not lengthen the shorter of two successive requests.
		duration := min(now-sentAt, c.lastDuration)
		c.maxDelay = max(c.maxDelay, min(2*(c.maxDelay+duration), contentionFactor*duration, maxContentionDelay))
		c.lastDuration, c.retryAt = now-sentAt, now+eventloop.DrawDuration(loop, 0, c.maxDelay)
	}
}

func (q *keyQueue) getContention() *contention {
	if c := q.head.commit; c != nil {
		return &c.contention
	}
	return &q.contention
}

// observePromise notes whether promise, which a node has reported for the key, is too high to result from the Prepares of q and their hedges.
func (q *keyQueue) observePromise(promise uint64) {
	isForeign := q.basePromise != 0 && promise > q.basePromise+q.prepareCount
	if isForeign {
		q.getContention().hasRival = true
	}
	if isForeign || q.basePromise == 0 {
		q.basePromise, q.prepareCount = promise, uint64(q.attemptCount)
	}
}

func (c *contention) hasPriority() bool { return c.maxDelay > 0 }

// announcePriority follows a Prepare with priority to originID. It reserves the key at the other voters too, which a rival may prefer.
func (q *keyQueue) announcePriority(originID ring.NodeID) {
	q.hasReservation = true
	q.sendReservation(originID)
}

// endReservation lets rivals run phase 1 again, once the operations that had priority have left the queue.
func (q *keyQueue) endReservation() {
	if q.hasReservation && (q.head == nil || !q.getContention().hasPriority()) {
		q.hasReservation = false
		q.sendReservation(0)
	}
}

// sendReservation sends hasReservation to the voters other than skippedID.
func (q *keyQueue) sendReservation(skippedID ring.NodeID) {
	d := q.writer.dispatcher
	for _, id := range d.session.GetRing().FindRange(q.key.slot).Voters {
		if id != skippedID && d.session.IsConnected(id) {
			d.requests.SendRequest(id, func(requestID uint64) wire.Message {
				return &wire.Prepare{
					RequestID: requestID, Incarnation: d.session.GetRing().Incarnation, Key: q.key.name, Writer: q.writer.identity,
					IsReadOnly: true, HasPriority: q.hasReservation, EndsPriority: !q.hasReservation,
				}
			}, func(wire.Message) {})
		}
	}
}
