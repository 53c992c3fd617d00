package writer

import (
	"errors"

	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/client/writer/ownership"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// prepareOutcome says how a queue continues after a reply to its phase 1.
type prepareOutcome uint8

const (
	outcomeAdvance prepareOutcome = iota
	outcomeRetry
)

// refuseBatch fails the leading operations with cause, the result of checkNewest, once the record of reply is final.
func (q *keyQueue) refuseBatch(call *ownership.Call, reply *wire.PrepareReply, cause error) prepareOutcome {
	w, key, newest := q.writer, q.key, q.writer.adoptions.ResolveOwner(reply.Newest)
	if newest.Owner.Name != "" && !w.adoptions.ResolveAdoptions() {
		// The key may be one of an undecided adoption.
		q.startRound()
		return outcomeRetry
	}
	if errors.Is(cause, ErrExists) && call.IsExpiring(reply) {
		return q.repeatRead()
	}
	if reply.Status == wire.StatusOK && !q.isConfirmingRefusal && !newest.Version.IsZero() && !newest.Transactional && q.head.commit == nil {
		// The record may be pending at one voter, and be lost with it. For example, a predecessor's release must not
		// make a scan omit the key, if the name turns out to own it still.
		q.isConfirmingRefusal = true
		q.startRound()
		return outcomeRetry
	}
	// The internal KindResume of an update reports an absent key, or another owner's value, by its refusal.
	reportsExistence := !q.head.IsInternal && (errors.Is(cause, ErrNotFound) || errors.Is(cause, ErrExists)) ||
		q.head.IsInternal && q.head.Kind == KindResume && errors.Is(cause, ErrNotOwner)
	if reportsExistence && !q.isUncertain() && q.awaitView(&reply.Newest) {
		return q.repeatRead()
	}
	if !q.head.isPureRead() && q.startAwaitingReplies() {
		return outcomeAdvance
	}
	isLost := q.head.Kind != KindAcquire && call.HasLostKey(&reply.Newest)
	// The other members of a commit have run phase 1, unless checkOwners has prevented that.
	key.setRefused(!call.IsRefusedByNode(reply) || q.head.commit != nil && q.head.Kind != KindAcquire)
	if q.failBatch(cause); isLost {
		key.setUpdateOnlyUntil(ownership.Forever)
	}
	return outcomeAdvance
}

// awaitedRefusal is an answer of phase 1 that the client's view had not reached. Later answers that agree with it do not replace it,
// since the view might never be level with a key that keeps changing.
type awaitedRefusal struct {
	isLive     bool
	round      uint64
	hasReached func() bool
}

// awaitView reports whether the refusal of the leading operations for newest must wait, because the client's reads could still go back from it.
func (q *keyQueue) awaitView(newest *record.Header) bool {
	if awaited := q.awaitedRefusal; awaited != nil && awaited.isLive == newest.IsLive() {
		return !awaited.hasReached()
	}
	q.awaitedRefusal = nil
	if observe := q.writer.dispatcher.config.ObserveRefusal; observe != nil {
		if hasReached := observe(q.key.name, newest, q.head.submittedAt); hasReached != nil {
			q.awaitedRefusal = &awaitedRefusal{isLive: newest.IsLive(), round: q.attempts.GetRound(), hasReached: hasReached}
		}
	}
	return q.awaitedRefusal != nil
}

// findRefusedTail returns the last operation that fails with cause. One value refutes all the consecutive puts with IfAbsent that preceded its read.
func (q *keyQueue) findRefusedTail(cause error) *Operation {
	last := q.findBatchTail()
	for errors.Is(cause, ErrExists) && !q.isUncertain() && last.isPutIfAbsent() && last.next.isPutIfAbsent() && !q.isExempt(last.next, cause) {
		last = last.next
	}
	for last != q.head && q.isExempt(last, cause) {
		last = last.previous
	}
	return last
}

func (o *Operation) isPutIfAbsent() bool {
	return o != nil && o.Kind == KindPut && o.Condition == IfAbsent && o.commit == nil && !o.isBlocked
}

// isExempt reports whether operation, which would be in the batch that fails with cause, gets a phase 1 of its own.
func (q *keyQueue) isExempt(operation *Operation, cause error) bool {
	if q.batch.isUncertain() && q.batch.contains(operation) {
		return false
	}
	// The phase 1 of that round may have read the key before a later operation was submitted.
	round := q.attempts.GetRound()
	if q.awaitedRefusal != nil {
		round = q.awaitedRefusal.round
	}
	return outcome.IsRefusal(cause) && operation.sequence > round || errors.Is(cause, ownership.ErrTooOld) && !q.isTooOld(operation)
}
