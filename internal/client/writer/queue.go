package writer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/writer/flow"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/client/writer/ownership"
	"github.com/helmsgate/ringkv/internal/client/writer/retry"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/intrusive"
)

// keyQueue holds the incomplete operations of one key, and runs the protocol for the leading ones: phase 1 (prepare.go), phase 2 and
// its retries (attempt.go), and their end (this file). The state of each part is in a type of its own.
type keyQueue struct {
	writer *Writer
	key    *keyState
	operationList
	batch      batch
	attempts   retry.Attempts
	contention retry.Contention
	promises   retry.PromiseTracker
	// replacedHolder describes the newest record before the first attempt of an acquisition. It is nil before the first acquisition.
	replacedHolder *ownership.Holder
	// awaitedRefusal is set while the refusal of the leading operations waits for the client's view.
	awaitedRefusal *awaitedRefusal
	// extendAt is the earliest time for extendBatch.
	extendAt time.Duration
	// isRetired marks the sender of a commit that is complete.
	isRetired bool
	// isConfirmingRefusal is set while phase 1 is repeated before a refusal.
	isConfirmingRefusal bool
	// hasReservation is set from a Prepare with priority until endReservation.
	hasReservation bool
	// isAwaitingReplies is set while a failure waits for the outstanding Writes of batch (late_replies.go).
	isAwaitingReplies bool

	waiter     flow.Waiter
	activeLink intrusive.Link[keyQueue]
}

// removeOperation takes operation out of the queue, and releases its memory.
func (q *keyQueue) removeOperation(operation *Operation) {
	if q.unlinkOperation(operation); operation.preventsParking {
		operation.preventsParking = false
		q.writer.dispatcher.session.GetTickSchedule().RemoveWaiter()
	}
	q.writer.releaseBytes(operation, operation.reservedBytes)
	if operation.isSuperseded {
		q.writer.dispatcher.supersededBytes -= int64(operation.countValueBytes())
	}
	operation.Value, operation.buffer = nil, nil
}

// findBatchTail returns the last operation of the batch, or of the one that would be formed now.
func (q *keyQueue) findBatchTail() *Operation {
	if q.batch.tail != nil {
		return q.batch.tail
	}
	return q.head.findLastReplacement()
}

// formBatch builds the record for the leading operations. Phase 1 must have succeeded.
func (q *keyQueue) formBatch(now time.Duration) {
	q.batch.start(q.writer, q.key, q.head, q.findBatchTail(), now)
}

func (q *keyQueue) clearBatch() {
	q.batch.clear()
	q.isConfirmingRefusal, q.isAwaitingReplies, q.awaitedRefusal = false, false, nil
}

// startNextBatch starts on the operations that remain. A generation is kept only after a saved write that the writer owns, and not
// for an operation that depends on the newest record. For example, a put after a put takes one round trip, and a put after a delete two.
func (q *keyQueue) startNextBatch(keepsGeneration bool) {
	if !keepsGeneration || q.key.version.Counter > record.MaxTransactionalCounter/2 || q.head != nil && q.needsNewest() {
		q.key.dropGeneration()
	}
	q.clearBatch()
	q.attempts.ClearFailures()
	q.contention = retry.Contention{}
	q.endReservation()
	q.startRound()
}

// completeBatch takes the batch, whose record is saved, out of the queue and has it acknowledged.
func (q *keyQueue) completeBatch() {
	if c := q.head.commit; c != nil {
		c.complete(q.writer, c.proposals[len(c.proposals)-1], true)
		return
	}
	q.startNextBatch(q.acknowledgeThrough(q.batch.tail, &q.batch.record, q.batch.versionAssignedAt))
}

// acknowledgeThrough takes the operations up to last out of the queue, and has them acknowledged. Their
// record got its version at assignedAt. It reports whether the writer keeps the key.
func (q *keyQueue) acknowledgeThrough(last *Operation, saved *record.Record, assignedAt time.Duration) (keepsKey bool) {
	d := q.writer.dispatcher
	acknowledged := d.newAcknowledgement()
	acknowledged.writer, acknowledged.result, last.version = q.writer, Result{WasLive: q.key.isLive}, saved.Version
	if last.Kind.RewritesNewest() {
		acknowledged.result.Acquired = new(*saved)
	}
	// saved refers to this buffer.
	defer last.buffer.Free()
	for !last.isSaved {
		operation := q.head
		if operation.isSuperseded && operation != last {
			operation.buffer.Free()
		}
		q.removeOperation(operation)
		operation.isSaved = true
		acknowledged.operations = append(acknowledged.operations, operation)
	}
	d.stats.CoalescedWrites += uint64(len(acknowledged.operations) - 1)
	keepsKey = q.writer.applySaved(q.key, saved, last)
	if d.config.OnSaved == nil {
		acknowledged.completeOperations()
	} else {
		d.config.OnSaved(*saved, assignedAt, acknowledged.onVisible)
	}
	return keepsKey
}

// failBatch fails the leading operations with cause, or with ErrOutcomeUnknown if their record may have been appended and
// would have changed the value, the owner or the former owners. For example, zone-1 resumes a key of zone-2, which it has adopted.
// The reply is lost, and the key expires. A saved attempt has ended zone-1's loss of the key, so the outcome is unknown.
func (q *keyQueue) failBatch(cause error) {
	if q.head.commit != nil {
		q.failCommit(cause)
		return
	}
	last := q.findRefusedTail(cause)
	if q.batch.isUncertain() && (!outcome.IsRefusal(cause) || !last.isPureRead()) {
		q.key.setUpdateOnlyUntil(q.getUpdateOnlyUntil())
		cause = outcome.NewUnknownError(cause)
	}
	for q.head != nil && q.head.sequence <= last.sequence {
		operation := q.head
		q.removeOperation(operation)
		q.writer.completeOperation(operation, Result{Err: cause})
	}
	q.startNextBatch(false)
}
