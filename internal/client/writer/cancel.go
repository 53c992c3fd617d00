package writer

import (
	"fmt"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
)

// supersededBytesDivisor gives the part of MaxPendingBytes that the superseded values of a client may take beside it.
const supersededBytesDivisor = 16

var errSuccessorCancelled = fmt.Errorf("%w: a later write of the key replaced its value in a full queue, and was then cancelled", session.ErrUnavailable)

// supersedePrevious stops counting as pending the value that successor, which may be nil, replaces. The value stays
// if it fits, in place of earlier ones of its key if need be, because successor may be cancelled.
func (q *keyQueue) supersedePrevious(successor *Operation) {
	w, d := q.writer, q.writer.dispatcher
	if successor == nil || !successor.IsAsync || w.options.CancelsAsyncWrites && !successor.IsNeverCancelled {
		return
	}
	operation := successor.previous
	if operation == nil || !successor.canReplace(operation) || q.batch.contains(operation) || operation.isSuperseded || len(operation.Value) == 0 {
		return
	}
	w.releaseBytes(operation, int32(operation.countValueBytes()))
	operation.isSuperseded = true
	d.supersededBytes += int64(operation.countValueBytes())
	excessBytes, firstFreed := d.supersededBytes-w.options.MaxPendingBytes/supersededBytesDivisor, operation
	for excessBytes > 0 && q.canFreeValue(firstFreed.previous) {
		firstFreed = firstFreed.previous
		excessBytes -= int64(firstFreed.countValueBytes())
	}
	if excessBytes > 0 {
		w.freeSupersededValue(operation)
		return
	}
	for ; firstFreed != operation; firstFreed = firstFreed.next {
		w.freeSupersededValue(firstFreed)
	}
}

func (q *keyQueue) canFreeValue(operation *Operation) bool {
	return operation != nil && operation.isSuperseded && !operation.isValueFreed && !q.batch.contains(operation)
}

func (w *Writer) freeSupersededValue(operation *Operation) {
	w.dispatcher.supersededBytes -= int64(operation.countValueBytes())
	operation.freeValue()
	operation.isValueFreed = true
}

func (q *keyQueue) canWithdraw(operation *Operation) bool {
	return !q.batch.contains(operation) || !q.batch.isUncertain()
}

func (q *keyQueue) cancelOperation(operation *Operation, cause error) {
	if fullNode := q.attempts.GetFullNode(); fullNode != 0 {
		cause = fmt.Errorf("%w: node %d has a full disk or a full index", cause, fullNode)
	}
	if !q.canWithdraw(operation) {
		q.writer.completeOperation(operation, Result{Err: outcome.NewUnknownError(cause)})
		if !q.batch.hasIncompleteOperation() {
			q.failBatch(cause)
			q.Advance()
		}
		return
	}
	q.writer.releaseBytes(operation, operation.reservedBytes)
	q.writer.completeOperation(operation, Result{Err: cause})
	head := q.head
	if q.batch.contains(operation) {
		q.dissolveBatch()
	} else if q.withdrawOperation(operation); q.head != head {
		q.startNextBatch(false)
	} else {
		return
	}
	q.Advance()
}

// withdrawOperation removes a complete operation, and fails the earlier ones that have no value to send without it.
func (q *keyQueue) withdrawOperation(operation *Operation) {
	previous, next := operation.previous, operation.next
	isReplaced := next.canReplace(operation)
	q.removeOperation(operation)
	q.supersedePrevious(next)
	for !isReplaced && previous != nil && previous.isValueFreed {
		operation, previous = previous, previous.previous
		q.removeOperation(operation)
		q.writer.completeOperation(operation, Result{Err: errSuccessorCancelled})
	}
}

// dissolveBatch withdraws the cancelled operations of a batch that no node has appended. The others form the next batch.
func (q *keyQueue) dissolveBatch() {
	for operation := q.head; operation != nil && q.batch.contains(operation); {
		next := operation.next
		if operation.isDone {
			q.withdrawOperation(operation)
		}
		operation = next
	}
	q.startNextBatch(false)
}
