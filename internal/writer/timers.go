package writer

import "github.com/helmsgate/ringkv/internal/record"

// drawExpiry returns the Expiry for a new value with timer.
func (w *Writer) drawExpiry(timer Timer) record.Expiry {
	if timer.TTL == 0 {
		return record.Expiry{}
	}
	return record.Expiry{ID: w.dispatcher.loop.Random().Uint64() | 1, TTL: timer.TTL}
}

// isOrphan reports whether newest is an ephemeral record of a fenced writer whose other keys this one
// inherits. The nodes are about to delete it.
func (w *Writer) isOrphan(newest record.Header) bool {
	return newest.IsEphemeral && newest.Owner != w.identity && w.resolveOwner(newest).Owner.Name == w.identity.Name
}

// setRewrittenRecord makes the batch's record a copy of newest, with value. It keeps the deadline.
func (q *keyQueue) setRewrittenRecord(newest record.Header, value []byte) {
	if !newest.IsLive() || q.writer.isOrphan(newest) {
		q.setRecord(nil, true, false)
		return
	}
	q.setRecord(value, false, newest.Compressed)
	q.record.Expiry = newest.Expiry
	q.record.IsEphemeral = newest.IsEphemeral && q.writer.HasLease() && !q.head.Kind.clearsOwner()
}
