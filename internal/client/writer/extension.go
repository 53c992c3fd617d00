package writer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/writer/flow"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A batch of puts can be extended while its record is outstanding: the puts behind it join it, and a
// record for all of them follows under the same generation. Only that newest record is ever repeated,
// so a value cannot go back. For example, put a is sent as 7.1, and put b as 7.2 before the reply.
// If both are preempted, only b is sent again, and a succeeds with it. journal/decisions/hot-keys.md has the safety argument.
const (
	// maxPrefixCount bounds the earlier records of one batch.
	maxPrefixCount = 8
	// extensionsPerSave limits the records of a key within the 90th percentile of latency. Puts between two coalesce.
	extensionsPerSave = 4
	// minExtensionInterval leaves a hot key on a fast network with one record at a time.
	minExtensionInterval = time.Millisecond
)

// isPlainPut reports whether the record of o depends on nothing but its version: not on a deadline, nor on a stage.
func (o *Operation) isPlainPut() bool {
	return o.Kind == KindPut && o.commit == nil && o.Timer == Timer{} && len(o.Value) <= wire.BulkValueBytes
}

// isExtensible reports whether operations wait behind a batch that only waits for its first reply.
// A transactional record names its predecessor, which must be saved.
func (q *keyQueue) isExtensible() bool {
	return q.batch.tail != nil && q.batch.tail.next.canReplace(q.batch.tail) && q.batch.tail.isPlainPut() && !q.key.isTransactional &&
		q.attempts.IsOutstanding() && !q.attempts.HasFailed() && q.key.version == q.batch.record.Version && len(q.batch.prefixes) < maxPrefixCount
}

func (d *Dispatcher) getExtensionInterval() time.Duration {
	return max(minExtensionInterval, d.router.GetWriteTail()/extensionsPerSave)
}

// scheduleAttempt sets the deadline of a queue that has an attempt outstanding.
func (q *keyQueue) scheduleAttempt() {
	deadline := q.attempts.GetHedgeTime()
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
	d := q.writer.dispatcher
	q.extendAt = now + d.getExtensionInterval()
	if d.requests.IsFull(q.attempts.ListNodes()[0], router.LaneSmallValue) {
		return
	}
	if last := q.batch.tail.findLastReplacement(); last != q.batch.tail && last.isPlainPut() {
		q.batch.extend(q.writer, q.key, last, now)
		q.startRound()
	}
}

// completePrefix follows a saved Write. If that was an earlier record of the batch, whose operations have kept their versions, it acknowledges them.
func (q *keyQueue) completePrefix(answered *flow.Request) {
	index := q.batch.findPrefix(answered.BatchID)
	if index < 0 {
		return
	}
	if saved := &q.batch.prefixes[index]; saved.tail.version == saved.record.Version {
		q.writer.dispatcher.router.RecordWriteLatency(answered.SentAt, answered.GetReplyTime())
		q.acknowledgeThrough(saved.tail, &saved.record, saved.assignedAt)
		q.batch.removePrefixes(index)
	}
}
