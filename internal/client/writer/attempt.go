package writer

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/writer/flow"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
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
	return w.IsFenced() && q.attemptCount > 0 && q.uncertainCount > 0 &&
		d.loop.Now() < q.sentAt+d.config.FenceTimeout
}

// Advance implements flow.Queue. It sends the next attempt, or arranges to. It frees q if no operation remains.
func (q *keyQueue) Advance() {
	w, d := q.writer, q.writer.dispatcher
	q.waiter.StopWaiting()
	if q.awaitsLastReplies() {
		d.requests.SetDeadline(&q.waiter, q.sentAt+d.config.FenceTimeout)
		return
	}
	if q.batchTail != nil && q.batchTail.isDone && q.uncertainCount == 0 && q.batchTail.commit == nil {
		q.dissolveBatch()
	}
	for w.IsStopped() && q.head != nil {
		q.failBatch(w.GetStopCause())
	}
	for q.head != nil && q.head.isBlocked {
		q.failBatch(ErrBlocked)
	}
	if p := q.getProposal(); p != nil && p.isWaiting {
		d.requests.ClearDeadline(&q.waiter)
		return
	}
	if q.isRetired || q.head != nil && q.head.commit != nil && q.advanceCommit() {
		return
	}
	if q.head == nil {
		d.requests.ClearDeadline(&q.waiter)
		w.releaseQueue(q)
		return
	}
	now := d.loop.Now()
	if w.IsUnconfirmed() {
		d.requests.SetDeadline(&q.waiter, now+control.RetryDelay)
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
		d.requests.WaitForWindow(&q.waiter, q.key.slot, requestLane, &w.flowGroup, q.failureCount > 0, now)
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

// retry follows an attempt that node id refused with status, or lost.
func (q *keyQueue) retry(id ring.NodeID, status wire.Status) {
	d := q.writer.dispatcher
	d.stats.Retries++
	q.failureCount++
	q.mustSendAnchor = q.mustSendAnchor || status == wire.StatusAnchorMissing || status == wire.StatusUnknown
	if status == wire.StatusPreempted {
		// The preferred origin is the likeliest to hold the batch's record.
		clear(q.refusers[:])
	} else {
		q.addRefuser(id)
	}
	if q.failureCount <= immediateRetryCount || q.writer.IsStopped() {
		q.Advance()
	} else {
		d.requests.SetDeadline(&q.waiter, max(q.getContention().retryAt, d.loop.Now()+d.requests.DrawBackoff(q.failureCount-immediateRetryCount)))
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
	valueBytes := q.getValueBytes()
	sent := d.requests.AddAttempt(target, valueBytes, now)
	sent.Key, sent.Round = q.key, q.round
	// A window that this request fills will make the next one wait.
	incarnation, hasBacklog := d.session.GetRing().Incarnation, sent.FillsWindow()
	if isPrepare {
		d.stats.Prepares++
		q.prepareCount++
		prepare := q.newPrepare(sent.ID, incarnation)
		prepare.HasBacklog = hasBacklog
		if d.session.Send(id, prepare); prepare.HasPriority {
			q.announcePriority(id)
		}
		return
	}
	sent.BatchID = q.batchID
	q.uncertainCount++
	d.write = wire.Write{RequestID: sent.ID, Incarnation: incarnation, Writer: w.identity, Record: q.record, Members: q.listSentMembers(), HasBacklog: hasBacklog}
	d.write.Record.Value = q.getSentValue()
	d.stats.SentValueBytes += uint64(valueBytes)
	if sent.Lane == router.LaneLargeValue {
		d.session.SendBulk(id, &d.write)
	} else {
		d.session.Send(id, &d.write)
	}
	d.write.Record.Value, d.write.Members = nil, nil
}

// handleReply applies the reply to answered, which is nil if the request was lost.
func (q *keyQueue) handleReply(answered *flow.Request, reply wire.Message) {
	status := wire.StatusUnknown
	writeReply, isWriteReply := reply.(*wire.WriteReply)
	prepareReply, isPrepareReply := reply.(*wire.PrepareReply)
	switch {
	case isWriteReply && answered.BatchID != 0:
		status = writeReply.Status
		if answered.BatchID != q.batchID {
			q.handlePrefixReply(answered, status)
		} else if status != wire.StatusOK && status != wire.StatusUnknown {
			q.uncertainCount--
		}
	case isPrepareReply && answered.BatchID == 0:
		status = prepareReply.Status
	}
	if answered.Round != q.round {
		return
	}
	if status == wire.StatusOK && answered.Lane != router.LaneLargeValue {
		q.writer.dispatcher.router.RecordWriteLatency(answered.SentAt, answered.GetReplyTime())
	}
	q.attemptCount--
	q.attempts[slices.Index(q.attempts[:], answered.GetNodeID())] = q.attempts[q.attemptCount]
	if isPrepareReply {
		q.observePromise(prepareReply.Generation)
	}
	switch {
	case status == wire.StatusOK && isWriteReply:
		q.completeBatch()
	case (status == wire.StatusOK || status == wire.StatusNotOwner) && isPrepareReply:
		if q.handlePrepared(prepareReply) == outcomeRetry {
			q.retry(answered.GetNodeID(), wire.StatusUnknown)
			return
		}
	default:
		q.handleRefusal(answered, status)
		return
	}
	q.Advance()
}

func (q *keyQueue) handleRefusal(answered *flow.Request, status wire.Status) {
	switch status {
	case wire.StatusFenced:
		q.writer.MarkFenced()
		if q.attemptCount == 0 {
			q.Advance()
		}
	case wire.StatusNotOwner, wire.StatusDenied, wire.StatusInvalid:
		q.failBatch(outcome.NewStatusError(answered.GetNodeID(), status))
		q.Advance()
	case wire.StatusPreempted:
		if answered.BatchID == 0 && q.attemptCount > 0 {
			// Another attempt of this round may be what preempted it.
			return
		}
		q.getContention().addPreemption(q.writer.dispatcher.loop, answered.SentAt)
		q.key.version = record.Version{}
		if q.startRound(); answered.BatchID != 0 && q.forceAtOrigin(answered.SentAt) {
			return
		}
		if answered.BatchID != 0 && q.key.isTransactional && !q.head.Kind.rewritesNewest() {
			q.writer.dispatcher.requests.SetDeadline(&q.waiter, q.writer.dispatcher.drawYieldDeadline())
			return
		}
		q.retry(answered.GetNodeID(), status)
	case wire.StatusNoSpace:
		q.fullNode = answered.GetNodeID()
		q.retry(answered.GetNodeID(), status)
	default:
		q.retry(answered.GetNodeID(), status)
	}
}

func (q *keyQueue) describeWrite(requestLane router.Lane) router.Write {
	return router.Write{Slot: q.key.slot, Lane: requestLane, IsTransactional: q.isTransactional(), Attempts: q.attempts[:q.attemptCount], Refusers: q.refusers[:]}
}

func (q *keyQueue) chooseOrigin(requestLane router.Lane, now time.Duration) router.Origin {
	write := q.describeWrite(requestLane)
	return q.writer.dispatcher.router.ChooseOrigin(&write, now)
}

// CanAdvance implements flow.Queue.
func (q *keyQueue) CanAdvance(requestLane router.Lane, now time.Duration) bool {
	return q.writer.IsStopped() || q.chooseOrigin(requestLane, now).HasRoom
}
