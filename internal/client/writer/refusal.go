package writer

import (
	"errors"

	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/client/writer/ownership"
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
	// The internal KindResume of an update reports an absent key by its refusal.
	reportsExistence := !q.head.IsInternal && (errors.Is(cause, ErrNotFound) || errors.Is(cause, ErrExists)) ||
		q.head.IsInternal && q.head.Kind == KindResume && errors.Is(cause, ErrNotOwner) && !newest.IsLive()
	if isBehind := w.dispatcher.config.IsExistenceBehind; isBehind != nil && reportsExistence && !q.isUncertain() && isBehind(key.name, &reply.Newest) {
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

// isExempt reports whether operation, which would be in the batch that fails with cause, gets a phase 1 of its own.
func (q *keyQueue) isExempt(operation *Operation, cause error) bool {
	if q.batch.isUncertain() && q.batch.contains(operation) {
		return false
	}
	// The phase 1 of this round may have read the key before a later operation was submitted.
	return outcome.IsRefusal(cause) && operation.sequence > q.attempts.GetRound() || errors.Is(cause, ownership.ErrTooOld) && !q.isTooOld(operation)
}
