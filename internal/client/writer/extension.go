package writer

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/writer/flow"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// A batch of puts can be extended while its record is outstanding: the puts behind it join it, and a
// record for all of them follows under the same generation. Only that newest record is ever repeated,
// so a value cannot go back. journal/decisions/hot-keys.md has the safety argument.
const (
	// maxPrefixCount bounds the earlier records of one batch.
	maxPrefixCount = 8
	// extensionsPerSave limits the records of a key within the 90th percentile of latency. Puts between two coalesce.
	extensionsPerSave = 4
	// minExtensionInterval leaves a hot key on a fast network with one record at a time.
	minExtensionInterval = time.Millisecond
)

// batchPrefix is a record that was sent for the operations up to tail, before the batch was extended.
type batchPrefix struct {
	tail       *Operation
	batchID    uint64
	record     record.Record
	assignedAt time.Duration
	// uncertainCount is this record's part of keyQueue.uncertainCount.
	uncertainCount int
	// nextVersion is the version under which the following record was first sent.
	nextVersion record.Version
}

// isPlainPut reports whether the record of o depends on nothing but its version: not on a deadline, nor on a stage.
func (o *Operation) isPlainPut() bool {
	return o.Kind == KindPut && o.commit == nil && o.Timer == Timer{} && len(o.Value) <= wire.BulkValueBytes
}

// isExtensible reports whether operations wait behind a batch that only waits for its first reply.
// A transactional record names its predecessor, which must be saved.
func (q *keyQueue) isExtensible() bool {
	return q.batchTail != nil && q.batchTail.next.canReplace(q.batchTail) && q.batchTail.isPlainPut() && !q.key.isTransactional &&
		q.attemptCount > 0 && q.failureCount == 0 && q.key.version == q.record.Version && len(q.prefixes) < maxPrefixCount
}

func (d *Dispatcher) getExtensionInterval() time.Duration {
	return max(minExtensionInterval, d.router.GetWriteTail()/extensionsPerSave)
}

// scheduleAttempt sets the deadline of a queue that has an attempt outstanding.
func (q *keyQueue) scheduleAttempt() {
	deadline := q.hedgeAt
	if q.isExtensible() {
		deadline = min(deadline, q.extendAt)
	}
	if deadline != q.waiter.GetDeadline() {
		q.writer.dispatcher.requests.SetDeadline(&q.waiter, deadline)
	}
}

// extendBatch starts a round for a record that also stands for the puts behind the batch. Under
// overload, which fills the origin's window, those keep coalescing instead.
func (q *keyQueue) extendBatch(now time.Duration) {
	d, last := q.writer.dispatcher, q.batchTail
	q.extendAt = now + d.getExtensionInterval()
	if d.requests.IsFull(q.attempts[0], router.LaneSmallValue) {
		return
	}
	addedCount := uint64(0)
	for ; last.next.canReplace(last); last = last.next {
		addedCount++
	}
	if addedCount == 0 || !last.isPlainPut() {
		return
	}
	prefix := batchPrefix{tail: q.batchTail, batchID: q.batchID, record: q.record, assignedAt: q.versionAssignedAt, uncertainCount: q.uncertainCount}
	for _, earlier := range q.prefixes {
		prefix.uncertainCount -= earlier.uncertainCount
	}
	q.batchTail, q.batchID = last, q.writer.newSequence()
	q.setOperationRecord(last)
	q.assignVersions(prefix.tail, now)
	prefix.nextVersion, prefix.tail.mayHaveOwnRecord = q.record.Version, true
	q.prefixes = append(q.prefixes, prefix)
	q.startRound()
}

// handlePrefixReply applies the status of a Write, if that was of an earlier record of the batch.
func (q *keyQueue) handlePrefixReply(answered *flow.Request, status wire.Status) {
	index := slices.IndexFunc(q.prefixes, func(prefix batchPrefix) bool { return prefix.batchID == answered.BatchID })
	switch {
	case index < 0 || status == wire.StatusUnknown:
	case status != wire.StatusOK:
		q.prefixes[index].uncertainCount--
		q.uncertainCount--
	case q.prefixes[index].tail.version == q.prefixes[index].record.Version:
		q.writer.dispatcher.router.RecordWriteLatency(answered.SentAt, answered.GetReplyTime())
		saved := &q.prefixes[index]
		q.acknowledgeThrough(saved.tail, &saved.record, saved.assignedAt)
		for _, completed := range q.prefixes[:index+1] {
			q.uncertainCount -= completed.uncertainCount
		}
		q.firstVersion = saved.nextVersion
		q.prefixes = slices.Delete(q.prefixes, 0, index+1)
	}
	invariant.Check(q.uncertainCount >= 0, "key %q has uncertainCount %d", q.key.name, q.uncertainCount)
}

// findCopiedTail returns the last operation of the newest record of the batch that newest is a copy of, or nil.
func (q *keyQueue) findCopiedTail(newest record.Header) *Operation {
	if q.uncertainCount == 0 {
		return nil
	}
	if isCopyOf(newest, &q.record) {
		return q.batchTail
	}
	for index := len(q.prefixes) - 1; index >= 0; index-- {
		if isCopyOf(newest, &q.prefixes[index].record) {
			return q.prefixes[index].tail
		}
	}
	return nil
}
