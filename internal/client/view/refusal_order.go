package view

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// ObserveRefusal orders the view of OrderPlainReads with newest, by which a call that began at startTime is refused and learns whether key has a value.
// newest must be saved, unless it is transactional. Later reads and loads of key ask for a barrier.
// It returns nil unless the view may still show an earlier state, and otherwise the test of its having reached newest.
func (r *Reader) ObserveRefusal(key string, newest *record.Header, startTime time.Duration) (hasReached func() bool) {
	v := r.orderedView
	if v == nil || v.isClosed {
		return nil
	}
	r.routes.RecordOwnWrite(key)
	if newest.Deleted {
		// A refusal has no value, so only a tombstone can spare the wait for the stream.
		readViews{r}.ApplyRecord(&record.Record{Key: key, Header: *newest}, startTime)
	}
	observed := observedReply{view: v, arrivalTime: v.loop.Now(), versions: []wire.KeyVersion{{Key: key, Version: newest.Version}}}
	if observed.hasReached() {
		return nil
	}
	return func() bool { return v.isClosed || observed.hasReached() }
}
