package writer

import (
	"fmt"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// drawExpiry returns the Expiry for a new value with timer.
func (w *Writer) drawExpiry(timer Timer) record.Expiry {
	if timer.KeptExpiry != nil {
		return *timer.KeptExpiry
	}
	if timer.TTL == 0 {
		return record.Expiry{}
	}
	return record.Expiry{ID: w.dispatcher.loop.Random().Uint64() | 1, TTL: timer.TTL}
}

// checkEphemeralOwner returns ErrInvalid if newest is ephemeral, and the leading operation would leave it without a leased owner.
func (q *keyQueue) checkEphemeralOwner(newest record.Header) error {
	switch kind := q.head.Kind; {
	case !newest.IsEphemeral || q.writer.adoptions.IsOrphan(newest):
	case kind == KindRelease || kind == KindReleaseKeepingValue:
		return fmt.Errorf("%w: the ephemeral key %.64q cannot be released; delete it, or let a writer with a lease take it by force", ErrInvalid, q.key.name)
	case kind == KindAcquire && !q.writer.HasLease():
		return fmt.Errorf("%w: only a writer with a lease can acquire the ephemeral key %.64q", ErrInvalid, q.key.name)
	}
	return nil
}

// setRewrittenRecord makes the batch's record a copy of newest, with value. It keeps the deadline, unless the operation has a TTL.
func (q *keyQueue) setRewrittenRecord(newest record.Header, value []byte) {
	if !q.head.isDone {
		q.head.Effect = max(q.head.Effect, q.getEffect(&newest))
	}
	if !newest.IsLive() || q.writer.adoptions.IsOrphan(newest) {
		q.setRecord(nil, true, false)
		return
	}
	q.setRecord(value, false, newest.Compressed)
	if q.record.Anchor = newest.Anchor; q.head.commit != nil {
		// The bytes of a delta record may exceed its value, and so a commit's limit. One that does not decode stays as it is.
		_ = q.record.ResolveDelta()
	}
	q.record.Expiry, q.record.IsEphemeral = newest.Expiry, newest.IsEphemeral
	if q.head.Timer.TTL > 0 {
		q.record.Expiry = q.writer.drawExpiry(q.head.Timer)
	}
}
