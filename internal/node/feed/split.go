package feed

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A stream outlasts a split of its range while the node serves every part, so that its view stays current while it opens
// a stream for each. Its watermark and its barriers then cover all parts.

// getStreamBarrierStart returns the earliest barrier start of the ranges that s overlaps.
func (f *Feed) getStreamBarrierStart(s *stream) (earliest time.Duration, isServing bool) {
	current := f.replica.GetRing()
	if current == nil || current.Incarnation != s.incarnation {
		return 0, false
	}
	for slot := s.span.First; ; {
		start, isServing := f.replica.GetBarrierStart(slot)
		if !isServing {
			return 0, false
		}
		if slot == s.span.First || start < earliest {
			earliest = start
		}
		last := current.FindRange(slot).Last
		if last >= s.span.Last {
			return earliest, true
		}
		slot = last + 1
	}
}

// runBarrier calls done once the barrier that mode asks for has ended in each range that span overlaps.
func (f *Feed) runBarrier(span ring.Span, mode wire.BarrierMode, done func(mayServe bool)) {
	f.stats.Barriers++
	last := f.replica.GetRing().FindRange(span.First).Last
	f.replica.RunBarrier(span.First, func(isCompleted bool) {
		// After a split, a barrier that was waiting covers only the part with its slot.
		if last = min(last, f.replica.GetRing().FindRange(span.First).Last); isCompleted && last < span.Last {
			f.runBarrier(ring.Span{First: last + 1, Last: span.Last}, mode, done)
		} else {
			done(isCompleted || mode == wire.BarrierOptional)
		}
	})
}
