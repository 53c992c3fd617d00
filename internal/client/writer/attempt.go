package writer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/writer/flow"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/client/writer/retry"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// startRound disowns the outstanding attempts. Their replies still count toward uncertainCount.
func (q *keyQueue) startRound() {
	q.attempts.StartRound(q.writer.newSequence())
}

// Advance implements flow.Queue. It sends the next attempt, or arranges to. It frees q if no operation remains.
func (q *keyQueue) Advance() {
	w, d := q.writer, q.writer.dispatcher
	q.waiter.StopWaiting()
	if q.continueAwaitingReplies() {
		d.requests.ClearDeadline(&q.waiter)
		return
	}
	if q.batch.tail != nil && q.batch.tail.isDone && !q.batch.isUncertain() && q.batch.tail.commit == nil {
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
	valueBytes := q.getValueBytes()
	requestLane := router.ChooseLane(valueBytes)
	target := q.chooseOrigin(requestLane, valueBytes, now)
	switch {
	case q.attempts.IsOutstanding():
		write := q.attempts.DescribeWrite(q.key.slot, requestLane, q.isTransactional())
		if now >= q.attempts.GetHedgeTime() && q.attempts.CheckHedge(d.router, write, target.ID, valueBytes, q.getPhase(), now) {
			d.stats.Hedges++
			q.sendAttempt(target, now)
		}
		q.scheduleAttempt()
	case target.HasRoom:
		q.sendAttempt(target, now)
		q.scheduleAttempt()
	default:
		d.requests.WaitForWindow(&q.waiter, q.key.slot, requestLane, &w.flowGroup, q.attempts.HasFailed() || q.attempts.IsBetweenPhases(), now)
	}
}

// getValueBytes returns the size of the value that the next attempt carries.
func (q *keyQueue) getValueBytes() int {
	minAnchorBytes := q.writer.dispatcher.config.MinOmittedAnchorBytes
	switch {
	case q.key.version.IsZero():
		return 0
	case q.batch.tail != nil || q.head.Kind.RewritesNewest():
		return len(q.batch.getSentValue(minAnchorBytes)) + wire.CountRecordBytes(q.batch.listSentMembers(minAnchorBytes))
	default:
		return q.findBatchTail().estimateSentBytes(q.key.version.Generation, minAnchorBytes)
	}
}

// getPhase returns what the next attempt runs.
func (q *keyQueue) getPhase() retry.Phase {
	switch {
	case !q.key.version.IsZero():
		return retry.PhaseWrite
	case q.isTransactional() || q.head.Kind.RewritesNewest() && ring.HasTag(q.key.name):
		return retry.PhaseConfirmedPrepare
	default:
		return retry.PhasePrepare
	}
}

// isTransactional reports whether the next request is of a commit, or for a key that has been in one.
func (q *keyQueue) isTransactional() bool { return q.key.isTransactional || q.head.commit != nil }

// retryAttempt follows an attempt that node id refused with status, or lost.
func (q *keyQueue) retryAttempt(id ring.NodeID, status wire.Status) {
	d := q.writer.dispatcher
	d.stats.Retries++
	q.batch.observeFailure(status)
	if backoffCount := q.attempts.AddFailure(id, status); backoffCount <= 0 || q.writer.IsStopped() {
		q.Advance()
	} else {
		d.requests.SetDeadline(&q.waiter, max(q.getContention().GetRetryTime(), d.loop.Now()+d.requests.DrawBackoff(backoffCount)))
	}
}

func (q *keyQueue) sendAttempt(target router.Origin, now time.Duration) {
	w, d, id := q.writer, q.writer.dispatcher, target.ID
	isPrepare := q.key.version.IsZero()
	if !isPrepare && q.batch.tail == nil {
		q.formBatch(now)
	}
	q.attempts.AddAttempt(d.router, id, q.getPhase(), now)
	q.extendAt = now + d.getExtensionInterval()
	valueBytes := q.getValueBytes()
	sent := d.requests.AddAttempt(target, valueBytes, now)
	sent.Key, sent.Round = q.key, q.attempts.GetRound()
	incarnation, hasBacklog := d.session.GetRing().Incarnation, sent.HasBacklog()
	if isPrepare {
		d.stats.Prepares++
		q.promises.CountPrepare()
		prepare := q.newPrepare(sent.ID, incarnation)
		prepare.HasBacklog = hasBacklog
		if d.session.Send(id, prepare); prepare.HasPriority {
			q.announcePriority(id)
		}
		return
	}
	sent.BatchID = q.batch.countSend()
	d.write = wire.Write{RequestID: sent.ID, Incarnation: incarnation, Writer: w.identity, Record: q.batch.record, Members: q.batch.listSentMembers(d.config.MinOmittedAnchorBytes), HasBacklog: hasBacklog}
	d.write.Record.Value = q.batch.getSentValue(d.config.MinOmittedAnchorBytes)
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
		q.writer.anchors.RecordLimits(writeReply.DeltaLimits, q.writer.dispatcher.loop.Now)
		if status == wire.StatusOK && answered.BatchID != q.batch.id {
			q.completePrefix(answered)
		}
	case isPrepareReply && answered.BatchID == 0:
		status = prepareReply.Status
	}
	if answered.BatchID != 0 {
		q.batch.countReply(answered.BatchID, status)
	}
	if answered.Round != q.attempts.GetRound() {
		if status == wire.StatusOK && answered.BatchID != 0 && answered.BatchID == q.batch.id && q.completeLateSave() || q.isAwaitingReplies {
			q.Advance()
		}
		return
	}
	if status == wire.StatusOK && answered.Lane != router.LaneLargeValue {
		q.writer.dispatcher.router.RecordWriteLatency(answered.SentAt, answered.GetReplyTime())
	}
	if q.attempts.RemoveAttempt(answered.GetNodeID()); isPrepareReply {
		q.promises.ObservePromise(prepareReply.Generation, len(q.attempts.ListNodes()), q.getContention())
	}
	switch {
	case status == wire.StatusOK && isWriteReply:
		q.completeBatch()
	case (status == wire.StatusOK || status == wire.StatusNotOwner) && isPrepareReply:
		if q.handlePrepared(prepareReply) == outcomeRetry {
			q.retryAttempt(answered.GetNodeID(), wire.StatusUnknown)
			return
		}
		if !q.key.version.IsZero() {
			q.attempts.SetPreparedBy(answered.GetNodeID())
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
		if !q.attempts.IsOutstanding() {
			q.Advance()
		}
	case wire.StatusNotOwner, wire.StatusDenied, wire.StatusInvalid, wire.StatusNoGeneration:
		if !q.startAwaitingReplies() {
			q.failBatch(outcome.NewStatusError(answered.GetNodeID(), status))
		}
		q.Advance()
	case wire.StatusPreempted:
		if answered.BatchID == 0 && q.attempts.IsOutstanding() {
			// Another attempt of this round may be what preempted it.
			return
		}
		q.getContention().AddPreemption(q.writer.dispatcher.loop, answered.SentAt)
		q.key.dropGeneration()
		if q.startRound(); answered.BatchID != 0 && q.forceAtOrigin(answered.SentAt) {
			return
		}
		if answered.BatchID != 0 && q.key.isTransactional && !q.head.Kind.RewritesNewest() {
			q.writer.dispatcher.requests.SetDeadline(&q.waiter, q.writer.dispatcher.drawYieldDeadline())
			return
		}
		q.retryAttempt(answered.GetNodeID(), status)
	default:
		q.retryAttempt(answered.GetNodeID(), status)
	}
}

// chooseOrigin also asks the chosen voter for room, if the first attempt of a large value needs that.
func (q *keyQueue) chooseOrigin(requestLane router.Lane, valueBytes int, now time.Duration) router.Origin {
	d, write := q.writer.dispatcher, q.attempts.DescribeWrite(q.key.slot, requestLane, q.isTransactional())
	write.ValueBytes = valueBytes
	target := d.router.ChooseOrigin(&write, now)
	if !target.HasRoom && !q.attempts.IsOutstanding() {
		d.requests.RequestWindow(target.ID, q.key.slot, valueBytes)
	}
	return target
}

// CanAdvance implements flow.Queue.
func (q *keyQueue) CanAdvance(requestLane router.Lane, now time.Duration) bool {
	if q.writer.IsStopped() {
		return true
	}
	if requestLane != router.LaneLargeValue {
		return q.chooseOrigin(requestLane, 0, now).HasRoom
	}
	// Later writes of the key may have moved it to another lane.
	valueBytes := q.getValueBytes()
	return router.ChooseLane(valueBytes) != requestLane || q.chooseOrigin(requestLane, valueBytes, now).HasRoom
}
