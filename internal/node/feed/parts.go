package feed

import (
	"slices"
	"time"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Groups of over Config.MaxUpdateBytes are still read at one instant, but only their headers. The store keeps the values
// readable, and the stream sends them in parts as the credit allows. The view takes all parts at the last one, so for
// it they are one late update. See journal/decisions/unbounded-groups.md.
// For example, a commit of 3 values goes in 3 parts, and its third key changes after the first part. The third part still has the commit's value.

// partTimeout ends a stream whose client takes no part, since it holds disk space and a share of Limits.MaxPinnedBytes.
const partTimeout = time.Minute

// groupParts is the records of the groups in reading, while a stream sends them in parts.
type groupParts struct {
	records []record.Record
	values  storage.PinnedValues
	// The first sentCount records, of sentBytes, were sent by sentAt. isReading is set while the next ones are being read.
	sentCount, sentBytes int
	sentAt               time.Duration
	isReading            bool
	// pinnedBytes is its share of Feed.pinnedBytes.
	pinnedBytes int
	stallTimer  eventloop.Timer
}

// findNextPart returns the records that follow the sent ones, for about limitBytes, and their size.
func (p *groupParts) findNextPart(limitBytes int) (part []record.Record, byteCount int) {
	invariant.Check(p.sentCount < len(p.records) && !p.isReading, "a part is taken after %d of %d records, and isReading is %v", p.sentCount, len(p.records), p.isReading)
	end := p.sentCount
	for ; end < len(p.records) && (end == p.sentCount || byteCount < limitBytes); end++ {
		byteCount += computeUpdateBytes(&p.records[end])
	}
	return p.records[p.sentCount:end], byteCount
}

// computeUpdateBytes approximates saved in an update. Unlike the credit, it includes the owner.
func computeUpdateBytes(saved *record.Record) int {
	return computeRecordBytes(saved.Key, saved.ValueLength) + len(saved.Owner.Name)
}

// startParts sends records, which belong to the groups in reading, or has s wait until other streams have released theirs.
func (f *Feed) startParts(s *stream, records []record.Record) {
	if f.pinnedBytes >= f.config.MaxPinnedBytes {
		s.groups.awaitsPinning, f.pinningStreams = true, append(f.pinningStreams, s)
		f.requeueGroups(s)
		f.scheduleLoad(s)
		return
	}
	parts := &groupParts{records: records, values: f.store.PinValues(records)}
	parts.pinnedBytes = parts.values.GetBytes() + cap(records)*int(unsafe.Sizeof(record.Record{}))
	for index := range records {
		parts.pinnedBytes += len(records[index].Key)
	}
	parts.stallTimer = eventloop.AfterStall(f.loop, partTimeout, func() time.Duration { return parts.sentAt }, func() { f.failStream(s, wire.StatusOverloaded) })
	s.groups.parts = parts
	f.pinnedBytes += parts.pinnedBytes
	f.stats.SplitUpdates++
	f.readPart(s)
}

func (f *Feed) readPart(s *stream) {
	parts, c := s.groups.parts, s.client
	part, byteCount := parts.findNextPart(min(c.credit.getRemaining(f.config.CreditBytes)/2, f.config.MaxUpdateBytes))
	parts.isReading = true
	c.credit.readingBytes += byteCount
	parts.values.ReadValues(parts.sentCount, part, func(errors []error) {
		parts.isReading = false
		c.credit.readingBytes -= byteCount
		switch {
		case !f.refreshBarrier(s):
		case errors != nil:
			f.failStream(s, wire.StatusUnavailable)
		default:
			f.sendPart(s, part, byteCount)
		}
		f.resumeStreams(c)
	})
}

func (f *Feed) sendPart(s *stream, part []record.Record, byteCount int) {
	parts := s.groups.parts
	parts.sentCount, parts.sentBytes, parts.sentAt = parts.sentCount+len(part), parts.sentBytes+byteCount, f.loop.Now()
	if parts.sentCount < len(parts.records) {
		f.sendTransactional(s, part, wire.GroupExtent{HasMoreParts: true})
		clear(part)
		return
	}
	f.releaseParts(s)
	f.finishGroups(s, part, true)
	// The loads have waited for all parts.
	s.groups.loadAheadBytes = parts.sentBytes
}

// releaseParts gives the streams that wait in startParts their turn, ahead of s.
func (f *Feed) releaseParts(s *stream) {
	parts := s.groups.parts
	if parts == nil {
		return
	}
	s.groups.parts = nil
	parts.stallTimer.Stop()
	parts.values.Release()
	f.pinnedBytes -= parts.pinnedBytes
	waiting := f.pinningStreams
	f.pinningStreams = nil
	for _, next := range waiting {
		next.groups.awaitsPinning = false
		f.scheduleGroups(next)
	}
}

// PinInMemory implements Store.PinValues for a store whose values never change. A record without its value cannot be read.
func PinInMemory(loop eventloop.Loop, records []record.Record) storage.PinnedValues {
	pinned := &memoryValues{loop: loop}
	for index := range records {
		pinned.byteCount += len(records[index].Value)
	}
	return pinned
}

type memoryValues struct {
	loop      eventloop.Loop
	byteCount int
}

func (m *memoryValues) ReadValues(_ int, records []record.Record, done func(errors []error)) {
	var failures []error
	if slices.ContainsFunc(records, func(saved record.Record) bool { return !saved.MatchesValueLength(saved.Value) }) {
		failures = slices.Repeat([]error{storage.ErrNotHeld}, len(records))
	}
	m.loop.After(0, func() { done(failures) })
}

func (m *memoryValues) GetBytes() int { return m.byteCount }
func (*memoryValues) Release()        {}
