package writer

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// immediateRetryCount lets a batch try every voter once before it backs off.
const immediateRetryCount = ring.ReplicaCount - 1

// startRound disowns the outstanding attempts. Their replies still count toward uncertainCount.
func (q *keyQueue) startRound() {
	q.round, q.attemptCount, q.hedgeCount = q.writer.newSequence(), 0, 0
}

func (q *keyQueue) addRefuser(id ring.NodeID) {
	copy(q.refusers[1:], q.refusers[:])
	q.refusers[0] = id
}

// awaitsLastReplies reports whether the writer is fenced but not closed, and has recent attempts
// outstanding. If those are refused too, the batch fails definitely.
func (q *keyQueue) awaitsLastReplies() bool {
	w, d := q.writer, q.writer.dispatcher
	return w.stopCause != nil && q.attemptCount > 0 && q.uncertainCount > 0 &&
		d.loop.Now() < q.sentAt+d.config.FenceTimeout && slices.Contains(d.writers, w)
}

// advance sends the next attempt, or arranges to. It frees q if no operation remains.
func (q *keyQueue) advance() {
	w, d := q.writer, q.writer.dispatcher
	q.waitingLink.unlink()
	if q.awaitsLastReplies() {
		d.schedule.setDeadline(q, q.sentAt+d.config.FenceTimeout)
		return
	}
	if q.batchTail != nil && q.batchTail.isDone && q.uncertainCount == 0 && q.batchTail.commit == nil {
		q.dissolveBatch()
	}
	for w.stopCause != nil && q.head != nil {
		q.failBatch(w.stopCause)
	}
	for q.head != nil && q.head.isBlocked {
		q.failBatch(ErrBlocked)
	}
	if p := q.getProposal(); p != nil && p.isWaiting {
		d.schedule.clearDeadline(q)
		return
	}
	if q.isRetired || q.head != nil && q.head.commit != nil && q.advanceCommit() {
		return
	}
	if q.head == nil {
		d.schedule.clearDeadline(q)
		w.releaseQueue(q)
		return
	}
	now := d.loop.Now()
	if w.isUnconfirmed {
		d.schedule.setDeadline(q, now+controlRetryDelay)
		return
	}
	if now >= q.extendAt && q.isExtensible() {
		q.extendBatch(now)
	}
	requestLane := router.ChooseLane(q.getValueBytes())
	target := q.chooseOrigin(requestLane, now)
	switch {
	case q.attemptCount > 0:
		if now >= q.hedgeAt {
			q.hedgeCount++
			q.hedgeAt = now + q.getHedgeDelay()
			if target.ID != 0 && q.attemptCount < len(q.attempts) && q.shouldHedge(target.ID, requestLane, now) {
				d.stats.Hedges++
				q.sendAttempt(target, now)
			}
		}
		q.scheduleAttempt()
	case target.HasRoom:
		q.sendAttempt(target, now)
		q.scheduleAttempt()
	default:
		d.schedule.clearDeadline(q)
		d.getRoute(q.key.slot).addWaitingKey(q, requestLane, now)
	}
}

// getValueBytes returns the size of the value that the next attempt carries.
func (q *keyQueue) getValueBytes() int {
	switch {
	case q.key.version.IsZero():
		return 0
	case q.batchTail != nil || q.head.Kind.rewritesNewest():
		return len(q.getSentValue()) + wire.CountRecordBytes(q.listSentMembers())
	default:
		return q.estimateSentBytes(q.findBatchTail())
	}
}

// retry follows an attempt that target refused with status, or lost.
func (q *keyQueue) retry(target *origin, status wire.Status) {
	d := q.writer.dispatcher
	d.stats.Retries++
	q.failureCount++
	q.mustSendAnchor = q.mustSendAnchor || status == wire.StatusAnchorMissing || status == wire.StatusUnknown
	if status == wire.StatusPreempted {
		// The preferred origin is the likeliest to hold the batch's record.
		clear(q.refusers[:])
	} else {
		q.addRefuser(target.id)
	}
	if q.failureCount <= immediateRetryCount || q.writer.stopCause != nil {
		q.advance()
	} else {
		d.schedule.setDeadline(q, max(q.getContention().retryAt, d.loop.Now()+d.drawBackoff(q.failureCount-immediateRetryCount)))
	}
}

func (q *keyQueue) sendAttempt(target router.Origin, now time.Duration) {
	w, d, id := q.writer, q.writer.dispatcher, target.ID
	isPrepare := q.key.version.IsZero()
	if !isPrepare && q.batchTail == nil {
		q.formBatch(now)
	}
	q.attempts[q.attemptCount] = id
	q.attemptCount++
	q.sentAt, q.hedgeAt, q.extendAt = now, now+q.getHedgeDelay(), now+d.getExtensionInterval()
	sent := d.addRequest(d.getOrigin(id), q.getValueBytes(), now)
	sent.key, sent.round, sent.breaker = q.key, q.round, target.Breaker
	d.router.RecordSend(target.Breaker, sent.valueBytes, now)
	// A window that this request fills will make the next one wait.
	incarnation, hasBacklog := d.session.GetRing().Incarnation, sent.origin.isFull(sent.lane)
	if isPrepare {
		d.stats.Prepares++
		q.prepareCount++
		prepare := q.newPrepare(sent.id, incarnation)
		prepare.HasBacklog = hasBacklog
		if d.session.Send(id, prepare); prepare.HasPriority {
			q.announcePriority(id)
		}
		return
	}
	sent.batchID = q.batchID
	q.uncertainCount++
	d.write = wire.Write{RequestID: sent.id, Incarnation: incarnation, Writer: w.identity, Record: q.record, Members: q.listSentMembers(), HasBacklog: hasBacklog}
	d.write.Record.Value = q.getSentValue()
	d.stats.SentValueBytes += uint64(sent.valueBytes)
	if sent.lane == router.LaneLargeValue {
		d.session.SendBulk(id, &d.write)
	} else {
		d.session.Send(id, &d.write)
	}
	d.write.Record.Value, d.write.Members = nil, nil
}

// handleReply applies the reply to answered, which is nil if the request was lost.
func (q *keyQueue) handleReply(answered *request, reply wire.Message) {
	status := wire.StatusUnknown
	writeReply, isWriteReply := reply.(*wire.WriteReply)
	prepareReply, isPrepareReply := reply.(*wire.PrepareReply)
	switch {
	case isWriteReply && answered.batchID != 0:
		status = writeReply.Status
		if answered.batchID != q.batchID {
			q.handlePrefixReply(answered, status)
		} else if status != wire.StatusOK && status != wire.StatusUnknown {
			q.uncertainCount--
		}
	case isPrepareReply && answered.batchID == 0:
		status = prepareReply.Status
	}
	if answered.round != q.round {
		return
	}
	if status == wire.StatusOK && answered.lane != router.LaneLargeValue {
		q.writer.dispatcher.router.RecordWriteLatency(answered.sentAt, answered.origin.lastReplyAt)
	}
	q.attemptCount--
	q.attempts[slices.Index(q.attempts[:], answered.origin.id)] = q.attempts[q.attemptCount]
	if isPrepareReply {
		q.observePromise(prepareReply.Generation)
	}
	switch {
	case status == wire.StatusOK && isWriteReply:
		q.completeBatch()
	case (status == wire.StatusOK || status == wire.StatusNotOwner) && isPrepareReply:
		if q.handlePrepared(prepareReply) == outcomeRetry {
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
		q.getContention().addPreemption(q.writer.dispatcher.loop, answered.sentAt)
		q.key.version = record.Version{}
		if q.startRound(); answered.batchID != 0 && q.forceAtOrigin(answered.sentAt) {
			return
		}
		if answered.batchID != 0 && q.key.isTransactional && !q.head.Kind.rewritesNewest() {
			q.writer.dispatcher.schedule.setDeadline(q, q.writer.dispatcher.drawYieldDeadline())
			return
		}
		q.retry(answered.origin, status)
	case wire.StatusNoSpace:
		q.fullNode = answered.origin.id
		q.retry(answered.origin, status)
	default:
		q.retry(answered.origin, status)
	}
}
