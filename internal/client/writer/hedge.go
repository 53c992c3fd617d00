package writer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const (
	// prepareHedgeFactor times the usual limit is the hedge delay of phase 1, which takes longer
	// than phase 2 and whose duplicate preempts the original.
	prepareHedgeFactor = 2
	// maxHedgeBackoff bounds the growth of the delay between the hedges of one round.
	maxHedgeBackoff = time.Second
)

// shouldHedge reports whether to send the outstanding request to node id too. It may make hedgeAt earlier.
func (q *keyQueue) shouldHedge(id ring.NodeID, requestLane router.Lane, now time.Duration) bool {
	hedge := router.Hedge{Write: q.describeWrite(requestLane), Target: id, ValueBytes: q.getValueBytes(), SentAt: q.sentAt, NextCheckAt: q.hedgeAt}
	isNeeded := q.writer.dispatcher.router.ShouldHedge(&hedge, now)
	q.hedgeAt = hedge.NextCheckAt
	return isNeeded
}

func (q *keyQueue) getHedgeDelay() time.Duration {
	d := q.writer.dispatcher
	delay, shift := d.router.GetWriteHedgeDelay(), int(q.hedgeCount/2)
	if q.key.version.IsZero() {
		// Only successes measure the latency. If it has risen past the delay, each hedge preempts its original, and none succeeds.
		if isPreempted := q.refusers[0] == 0; isPreempted {
			shift += q.failureCount
		}
		delay = prepareHedgeFactor * d.router.GetUsualWriteLimit()
		if q.isTransactional() || q.head.Kind.rewritesNewest() && ring.HasTag(q.key.name) {
			delay *= confirmationHedgeFactor
		}
	}
	return max(delay, min(delay<<min(shift, 16), maxHedgeBackoff, d.router.GetConfig().MaxWriteHedgeDelay))
}

// isTransactional reports whether the next request is of a commit, or for a key that has been in one.
func (q *keyQueue) isTransactional() bool { return q.key.isTransactional || q.head.commit != nil }
