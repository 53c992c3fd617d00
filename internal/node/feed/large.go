package feed

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// A large record keeps its position in its stream, but its value follows on the connection's
// bulk stream and under a credit of its own. Until that credit allows, only the key waits.

// largeValue is a key whose value was large when it was last read.
type largeValue struct {
	key string
	purpose
}

func (f *Feed) isLarge(saved *record.Record) bool {
	return int(saved.ValueLength) > f.config.LargeValueBytes
}

func (f *Feed) queueLargeValue(s *stream, added largeValue) {
	if added.load != nil {
		added.load.deferredCount++
		added.load.largeValueCount++
		s.largeValues.PushBack(added)
		f.scheduleLargeValues(s)
		return
	}
	// getWatermark reads only the first change, so none may be newer than a later one.
	for index := s.largeValues.Len() - 1; index >= 0; index-- {
		earlier := s.largeValues.At(index)
		if earlier.load == nil && earlier.barrierStart <= added.barrierStart {
			break
		}
		earlier.barrierStart = added.barrierStart
		s.largeValues.Set(index, earlier)
	}
	if !s.largeChanges[added.key] {
		s.largeChanges[added.key] = true
		s.largeValues.PushBack(added)
		f.scheduleLargeValues(s)
	}
}

func (f *Feed) canSendLargeValue(s *stream) bool {
	return s.largeValues.Len() > 0 && s.client.largeCredit.getRemaining(2*f.config.CreditBytes) > 0
}

func (f *Feed) scheduleLargeValues(s *stream) {
	if !s.isSendingLargeValues && f.canSendLargeValue(s) {
		s.isSendingLargeValues = true
		f.largeValueStreams.PushBack(s)
		f.largeValueTask.Defer()
	}
}

// sendLargeValues serves the waiting streams in turn, and yields the loop after a quarter of CreditBytes.
func (f *Feed) sendLargeValues() {
	for remainingBytes := f.config.CreditBytes / 4; f.largeValueStreams.Len() > 0; {
		if remainingBytes < 0 {
			f.largeValueTask.Yield()
			return
		}
		s := f.largeValueStreams.PopFront()
		if f.canSendLargeValue(s) && f.refreshBarrier(s) {
			remainingBytes -= f.sendLargeValue(s)
			f.scheduleLoad(s)
		}
		if s.isSendingLargeValues = f.canSendLargeValue(s); s.isSendingLargeValues {
			f.largeValueStreams.PushBack(s)
		}
	}
}

// sendLargeValue sends the current record of the first waiting key of s, and returns its size.
func (f *Feed) sendLargeValue(s *stream) int {
	next := s.largeValues.PopFront()
	if next.load != nil {
		next.load.deferredCount--
		next.load.largeValueCount--
	} else {
		delete(s.largeChanges, next.key)
	}
	selected := f.startSelection(s, 0, next.purpose)
	saved, hasValue := f.store.PeekSaved(0, next.key)
	switch {
	case !f.isLarge(&saved) || s.isTransactional(&saved):
		f.selectRecord(&selected, &saved, hasValue)
	case hasValue:
		f.addLargeValue(&selected, &saved)
	default:
		selected.missing = []record.Record{saved}
	}
	f.sendSelection(&selected)
	return computeRecordBytes(saved.Key, saved.ValueLength)
}

// addLargeValue announces saved in the batch, and has its value sent after that.
func (f *Feed) addLargeValue(selected *selection, saved *record.Record) {
	s := selected.stream
	invariant.Check(f.largeValue.Value == nil, "a batch announces two large values")
	f.addRecord(selected, saved, wire.ValueFollows)
	s.client.largeCredit.sentBytes += uint64(len(saved.Value))
	f.stats.SentBytes += uint64(len(saved.Value))
	f.largeValue = wire.FeedValue{StreamID: s.id, Value: saved.Value, SentLargeBytes: s.client.largeCredit.sentBytes}
}
