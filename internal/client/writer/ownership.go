package writer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/writer/ownership"
)

// describeCall returns the leading operations for package ownership to judge.
func (q *keyQueue) describeCall() ownership.Call {
	w, head, last, now := q.writer, q.head, q.findBatchTail(), q.writer.dispatcher.loop.Now()
	call := ownership.Call{
		Writer: w.identity, Adoptions: w.adoptions.Resolver, HasLease: w.HasLease(), AddsNoFormerOwner: w.options.AddsNoFormerOwner,
		Kind: head.Kind, Condition: head.Condition, Mode: head.getMode(), CanDisplace: head.getForceLimits().CanDisplace, IsInternal: head.IsInternal, IsOverwrite: head.IsOverwrite(),
		IsProvisional: head.IsProvisional, IsRead: q.key.isRefused, IsTooOld: q.isTooOld(head), HasCachedLoss: now < q.getUpdateOnlyUntil(),
		DropsFormerOwners: w.options.DropsFormerOwners, Age: now - last.submittedAt, KeepsExpiry: last.Timer.KeptExpiry != nil,
	}
	if head.confirmed != nil {
		call.Delivered = &head.confirmed.value
	}
	if q.batch.isUncertain() {
		call.Sent = ownership.SentWrite{
			Record: &q.batch.record, FirstVersion: q.batch.firstVersion, ReleaseGenerations: q.batch.releaseGenerations,
			ReplacedHolder: q.replacedHolder, ReplacedExpiryID: q.key.expiryID, IsCancelled: last.isDone,
		}
	}
	return call
}

// isTooOld reports whether a loss of the key since the start of operation can have left no record.
func (q *keyQueue) isTooOld(operation *Operation) bool {
	d := q.writer.dispatcher
	return d.loop.Now()-operation.submittedAt >= d.config.MaxCreateAge
}

// isUncertain reports whether the leading operations, or their commit, may have been appended.
func (q *keyQueue) isUncertain() bool {
	return q.batch.isUncertain() || q.head.commit != nil && q.head.commit.isUncertain()
}

// getUpdateOnlyUntil returns keyState.updateOnlyUntil, lowered for a write that may have been saved.
func (q *keyQueue) getUpdateOnlyUntil() time.Duration {
	switch last := q.findBatchTail(); {
	case !q.isUncertain():
		return q.key.updateOnlyUntil
	case last.Kind == KindPut:
		return min(q.key.updateOnlyUntil, ownership.ComputeEarliestExpiry(last.submittedAt, last.Timer.TTL))
	default:
		return 0
	}
}
