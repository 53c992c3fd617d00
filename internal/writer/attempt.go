package writer

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

const (
	// immediateRetryCount lets a batch try every voter once before it backs off.
	immediateRetryCount = ring.ReplicaCount - 1
	// prepareHedgeFactor lengthens the hedge delay of phase 1, which takes longer
	// than phase 2 and whose duplicate preempts the original.
	prepareHedgeFactor = 2
)

// startRound disowns the outstanding attempts. Their replies still count toward uncertainCount.
func (q *keyQueue) startRound() {
	q.round, q.attemptCount, q.hedgeCount = q.writer.newSequence(), 0, 0
}

func (q *keyQueue) findAttempt(id ring.NodeID) int {
	return slices.Index(q.attempts[:q.attemptCount], id)
}

func (q *keyQueue) addRefuser(id ring.NodeID) {
	copy(q.refusers[1:], q.refusers[:])
	q.refusers[0] = id
}

// countRefusals weighs the recent refusals by id, so that retries visit the voters in turn.
func (q *keyQueue) countRefusals(id ring.NodeID) int {
	if index := slices.Index(q.refusers[:], id); index >= 0 {
		return len(q.refusers) - index
	}
	return 0
}

// advance sends the next attempt, or arranges to. It frees q if no operation remains.
func (q *keyQueue) advance() {
	w, d := q.writer, q.writer.dispatcher
	q.waitingLink.unlink()
	for w.stopCause != nil && q.head != nil {
		q.failBatch(w.stopCause)
	}
	if q.head == nil {
		d.schedule.clearDeadline(q)
		w.releaseQueue(q)
		return
	}
	now := d.loop.Now()
	target, targetHealth := d.chooseOrigin(q, now)
	switch {
	case q.attemptCount > 0:
		if target != nil && q.attemptCount < len(q.attempts) && !d.isFull(target) && q.allowHedge(targetHealth, now) {
			d.stats.Hedges++
			q.sendAttempt(target)
		}
		q.hedgeCount++
		d.schedule.setDeadline(q, now+q.getHedgeDelay())
	case target == nil:
		q.failureCount++
		q.scheduleRetry(now)
	case d.isFull(target):
		d.schedule.clearDeadline(q)
		target.waitingQueues.pushBack(&q.waitingLink, q)
	default:
		d.hedging.addFirstAttempt()
		q.sendAttempt(target)
		d.schedule.setDeadline(q, now+q.getHedgeDelay())
	}
}

// allowHedge permits a move from silent nodes to a responsive one freely: that is a
// failover, and adds no load. A hedge of a node that still answers is charged to the budget.
func (q *keyQueue) allowHedge(targetHealth health, now time.Duration) bool {
	d := q.writer.dispatcher
	isFailover := targetHealth < healthSuspected
	for _, id := range q.attempts[:q.attemptCount] {
		isFailover = isFailover && d.getHealth(d.getOrigin(id), now) >= healthSuspected
	}
	return isFailover || d.hedging.spendBudget()
}

func (q *keyQueue) getHedgeDelay() time.Duration {
	d := q.writer.dispatcher
	delay := d.hedging.getDelay() + time.Duration(len(q.record.Value))*transferTimePerByte
	if q.key.version.IsZero() {
		delay *= prepareHedgeFactor
	}
	return min(delay<<min(q.hedgeCount/2, 16), d.config.MaxHedgeDelay)
}

func (q *keyQueue) scheduleRetry(now time.Duration) {
	d := q.writer.dispatcher
	delay := eventloop.DrawBackoff(d.loop, time.Millisecond, d.config.MaxRetryDelay, max(q.failureCount-immediateRetryCount, 0))
	d.schedule.setDeadline(q, now+delay)
}

// retry follows an attempt that target refused with status, or lost.
func (q *keyQueue) retry(target *origin, status wire.Status) {
	d := q.writer.dispatcher
	now := d.loop.Now()
	d.stats.Retries++
	q.failureCount++
	if status == wire.StatusUnavailable || status == wire.StatusOverloaded {
		target.refusedUntil = now + refusalPenalty
	}
	if status == wire.StatusPreempted {
		// The preferred origin is the likeliest to hold the batch's record.
		clear(q.refusers[:])
	} else {
		q.addRefuser(target.id)
	}
	if q.failureCount <= immediateRetryCount && status != wire.StatusOverloaded || q.writer.stopCause != nil {
		q.advance()
	} else {
		q.scheduleRetry(now)
	}
}

func (q *keyQueue) sendAttempt(target *origin) {
	w, d := q.writer, q.writer.dispatcher
	isPrepare := q.key.version.IsZero()
	if !isPrepare && q.batchTail == nil {
		q.formBatch()
	}
	q.attempts[q.attemptCount] = target.id
	q.attemptCount++
	incarnation := d.session.GetRing().Incarnation
	if isPrepare {
		sent := d.addRequest(target, len(q.key.name))
		sent.key, sent.round = q.key, q.round
		d.stats.Prepares++
		d.session.Send(target.id, q.newPrepare(sent.id, incarnation))
		return
	}
	sent := d.addRequest(target, len(q.key.name)+len(q.record.Value))
	sent.key, sent.round, sent.batchID = q.key, q.round, q.batchID
	q.uncertainCount++
	d.write = wire.Write{RequestID: sent.id, Incarnation: incarnation, Writer: w.identity, Record: q.record}
	d.session.Send(target.id, &d.write)
	d.write.Record.Value = nil
}

// handleReply applies the reply to answered, which is nil if the request was lost.
func (q *keyQueue) handleReply(answered *request, reply wire.Message) {
	status := wire.StatusUnknown
	writeReply, isWriteReply := reply.(*wire.WriteReply)
	prepareReply, isPrepareReply := reply.(*wire.PrepareReply)
	switch {
	case isWriteReply && answered.batchID != 0:
		status = writeReply.Status
		if status != wire.StatusOK && status != wire.StatusUnknown && answered.batchID == q.batchID {
			q.uncertainCount--
		}
	case isPrepareReply && answered.batchID == 0:
		status = prepareReply.Status
	}
	if answered.round != q.round {
		return
	}
	q.attemptCount--
	q.attempts[slices.Index(q.attempts[:], answered.origin.id)] = q.attempts[q.attemptCount]
	switch {
	case status == wire.StatusOK && isWriteReply:
		d := q.writer.dispatcher
		d.hedging.addSample(d.loop.Now() - answered.sentAt)
		q.completeBatch()
	case (status == wire.StatusOK || status == wire.StatusNotOwner) && isPrepareReply:
		if q.handlePrepared(prepareReply) {
			q.retry(answered.origin, wire.StatusUnknown)
			return
		}
	default:
		q.handleRefusal(answered, status)
		return
	}
	q.advance()
}

func (q *keyQueue) handleRefusal(answered *request, status wire.Status) {
	switch status {
	case wire.StatusFenced:
		q.writer.markFenced()
		if q.attemptCount == 0 {
			q.advance()
		}
	case wire.StatusNotOwner, wire.StatusDenied, wire.StatusInvalid:
		q.failBatch(newStatusError(answered.origin.id, status))
		q.advance()
	case wire.StatusPreempted:
		if answered.batchID == 0 && q.attemptCount > 0 {
			// Another attempt of this round may be what preempted it.
			return
		}
		q.key.version = record.Version{}
		q.startRound()
		q.retry(answered.origin, status)
	default:
		q.retry(answered.origin, status)
	}
}
