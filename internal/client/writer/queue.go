package writer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/writer/flow"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/intrusive"
)

// keyQueue holds the incomplete operations of one key, and the progress of the first.
//
// A batch is the leading operations that one record stands for: a run of puts and
// deletes with one Condition, or one operation of another kind. It is formed when its record is first
// sent, and one is outstanding at a time. A batch of puts can grow meanwhile (extension.go).
type keyQueue struct {
	writer     *Writer
	key        *keyState
	head, tail *Operation

	// batchTail is the last operation of the batch, or nil if there is none.
	batchTail *Operation
	// batchID identifies record, and prefixes holds the batch's earlier records, oldest first.
	batchID  uint64
	prefixes []batchPrefix
	// record is the batch's record, or before that the newest one for an acquisition.
	record record.Record
	// members follows record in the sender of a commit, and isRetired marks a sender whose commit is complete.
	members   []record.Record
	isRetired bool
	// isConfirmingRefusal is set while phase 1 is repeated before a refusal.
	isConfirmingRefusal bool
	// mustSendAnchor is set once the origin or its voters may have lacked the anchor of a record of the batch.
	mustSendAnchor bool
	// hasReservation is set from a Prepare with priority until endReservation.
	hasReservation bool
	// hedgeCount sets the next hedge delay.
	hedgeCount uint16
	// prepared and wasPreparedAbsent describe the newest record at the last phase 1, as a record.IntentChain does.
	wasPreparedAbsent bool
	prepared          record.Version
	// firstVersion is the version under which the batch was first sent.
	firstVersion      record.Version
	versionAssignedAt time.Duration
	// replacedHolder describes the newest record before the first attempt of an acquisition.
	replacedHolder holder
	// releaseGenerations holds each generation under which a release or a delete was sent.
	releaseGenerations []uint64
	// uncertainCount is the number of Writes of the batch that no node has refused.
	// While it is positive the batch may have been appended.
	uncertainCount int

	// round identifies the current run of phase 1 or 2, whose attempts are identical.
	round uint64
	// attempts[:attemptCount] are the nodes that have a request of this round.
	attemptCount int
	attempts     [ring.ReplicaCount]ring.NodeID
	// fullNode is the last node that answered StatusNoSpace for the leading operations, or zero.
	fullNode ring.NodeID
	// refusers holds the nodes that most recently refused or lost an attempt.
	refusers [ring.ReplicaCount - 1]ring.NodeID
	// sentAt is the time of the last attempt. hedgeAt and extendAt are the earliest for a hedge and for extendBatch.
	sentAt, hedgeAt, extendAt time.Duration
	// failureCount sets the next backoff.
	failureCount int
	contention   contention
	// basePromise is the first promise that a reply has reported, or the last that was another proposer's.
	// prepareCount is the number of Prepares that can have raised it since.
	basePromise, prepareCount uint64

	waiter     flow.Waiter
	activeLink intrusive.Link[keyQueue]
}

func (q *keyQueue) isInBatch(operation *Operation) bool {
	return q.batchTail != nil && operation.sequence <= q.batchTail.sequence
}

func (q *keyQueue) pushOperation(operation *Operation) {
	last := q.tail
	operation.previous, q.tail = last, operation
	if last == nil {
		q.head = operation
		return
	}
	last.next = operation
	q.supersedePrevious(operation)
}

func (q *keyQueue) removeOperation(operation *Operation) {
	if operation.previous == nil {
		q.head = operation.next
	} else {
		operation.previous.next = operation.next
	}
	if operation.next == nil {
		q.tail = operation.previous
	} else {
		operation.next.previous = operation.previous
	}
	q.writer.releaseBytes(operation, operation.reservedBytes)
	if operation.isSuperseded {
		q.writer.dispatcher.supersededBytes -= int64(operation.countValueBytes())
	}
	operation.previous, operation.next, operation.Value, operation.buffer = nil, nil, nil, nil
}

// findBatchTail returns the last operation of the batch, or of the one that would be formed now.
func (q *keyQueue) findBatchTail() *Operation {
	if q.batchTail != nil {
		return q.batchTail
	}
	last := q.head
	for last.next.canReplace(last) {
		last = last.next
	}
	return last
}

// formBatch builds the record for the leading operations. Phase 1 must have succeeded.
func (q *keyQueue) formBatch(now time.Duration) {
	last := q.findBatchTail()
	q.batchTail, q.batchID = last, q.writer.newSequence()
	if !last.Kind.rewritesNewest() {
		q.setOperationRecord(last)
		q.record.Expiry, q.record.IsEphemeral = q.writer.drawExpiry(last.Timer), last.Timer.IsEphemeral
	}
	q.assignVersions(nil, now)
	q.firstVersion = q.record.Version
}

func (q *keyQueue) setRecord(value []byte, isDeleted, isCompressed bool) {
	q.record = record.Record{Key: q.key.name, Value: value, Header: record.Header{
		Deleted:     isDeleted,
		Compressed:  isCompressed,
		ValueLength: uint32(len(value)),
		Checksum:    record.ComputeChecksum(value),
	}}
}

// assignVersions gives the record a new version. The operations of the batch after kept, or all if that
// is nil, get the counters before it. Each so precedes every copy of a record that stands for a later one.
func (q *keyQueue) assignVersions(kept *Operation, now time.Duration) {
	q.chainRecord()
	q.key.version.Counter++
	first := q.head
	if kept != nil {
		first = kept.next
	}
	for operation := first; operation != nil && q.isInBatch(operation); operation = operation.next {
		if operation.version = q.key.version; operation != q.batchTail {
			q.key.version.Counter++
		}
	}
	q.record.Version, q.versionAssignedAt = q.key.version, now
	q.assignAnchorVersion()
	if q.record.Lineage = q.key.getLineage(); !q.batchTail.Kind.clearsOwner() {
		q.record.Owner = q.writer.identity
	} else {
		if !q.record.Deleted && !q.batchTail.IsOverwrite() {
			q.record.Lineage.Author = record.HashName(q.writer.identity.Name)
		}
		// A generation that was dropped here makes the outcome unknown if its record is found.
		q.releaseGenerations = append(q.releaseGenerations[max(len(q.releaseGenerations)-maxUncertainProposals, 0):], q.record.Version.Generation)
	}
	if copied, isCopy := q.batchTail.Handler.(copyHandler); isCopy {
		q.record.Owner, q.record.Lineage = copied.owner, record.Lineage{}
	}
}

func (q *keyQueue) clearBatch() {
	q.batchTail, q.batchID, q.uncertainCount, q.record = nil, 0, 0, record.Record{}
	q.prefixes, q.releaseGenerations, q.isConfirmingRefusal, q.mustSendAnchor = nil, nil, false, false
}

// startNextBatch starts on the operations that remain. A generation is kept only after a
// saved write that the writer owns, and not for an operation that depends on the newest record.
func (q *keyQueue) startNextBatch(keepsGeneration bool) {
	if !keepsGeneration || q.key.version.Counter > record.MaxTransactionalCounter/2 || q.head != nil && q.needsNewest() {
		q.key.version = record.Version{}
	}
	q.clearBatch()
	q.failureCount, q.fullNode, q.refusers = 0, 0, [len(q.refusers)]ring.NodeID{}
	q.contention = contention{}
	q.endReservation()
	q.startRound()
}

// completeBatch takes the batch, whose record is saved, out of the queue and has it acknowledged.
func (q *keyQueue) completeBatch() {
	if c := q.head.commit; c != nil {
		c.complete(q.writer, c.proposals[len(c.proposals)-1], true)
		return
	}
	q.startNextBatch(q.acknowledgeThrough(q.batchTail, &q.record, q.versionAssignedAt))
}

// acknowledgeThrough takes the operations up to last out of the queue, and has them acknowledged. Their
// record got its version at assignedAt. It reports whether the writer keeps the key.
func (q *keyQueue) acknowledgeThrough(last *Operation, saved *record.Record, assignedAt time.Duration) (keepsKey bool) {
	d := q.writer.dispatcher
	acknowledged := d.newAcknowledgement()
	acknowledged.writer, acknowledged.result, last.version = q.writer, Result{WasLive: q.key.isLive}, saved.Version
	if last.Kind.rewritesNewest() {
		acknowledged.result.Acquired = new(*saved)
	}
	// saved refers to this buffer.
	defer last.buffer.free()
	for !last.isSaved {
		operation := q.head
		if operation.isSuperseded && operation != last {
			operation.buffer.free()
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
	last := q.findBatchTail()
	for last != q.head && q.isExempt(last, cause) {
		last = last.previous
	}
	if q.uncertainCount > 0 && (!outcome.IsRefusal(cause) || !last.isPureRead()) {
		q.key.updateOnlyUntil = q.getUpdateOnlyUntil()
		cause = outcome.NewUnknownError(cause)
	}
	for q.head != nil && q.head.sequence <= last.sequence {
		operation := q.head
		q.removeOperation(operation)
		q.writer.completeOperation(operation, Result{Err: cause})
	}
	q.startNextBatch(false)
}
