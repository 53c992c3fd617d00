package feed

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// selection is the records chosen for one update of one stream.
type selection struct {
	stream *stream
	purpose
	// The records that are ready start at offset start of Feed.records, and cost creditBytes.
	start, recordCount, creditBytes int
	// missing holds the records whose values are on the disk.
	missing []record.Record
	// remainingBytes is the credit left, and may end below zero.
	remainingBytes int
	extent         wire.GroupExtent
}

func (f *Feed) startSelection(s *stream, creditBytes int, reason purpose) selection {
	return selection{stream: s, purpose: reason, start: len(f.records), remainingBytes: creditBytes}
}

func (f *Feed) countRecord(selected *selection, key string, creditBytes int) {
	selected.recordCount++
	selected.creditBytes += creditBytes
	selected.remainingBytes -= creditBytes
	if f.config.OnDelivery != nil {
		f.config.OnDelivery(selected.stream.client.connection, key, creditBytes)
	}
}

// selectVersion sends saved without its value. One that has none is complete, and so goes with its group.
func (f *Feed) selectVersion(selected *selection, saved *record.Record) {
	if saved.ValueLength == 0 && selected.stream.isTransactional(saved) {
		f.selectTransactional(selected, saved)
	} else {
		f.addRecord(selected, saved, wire.ValueOmitted)
	}
}

// addRecord encodes saved, whose value must be set if presence is wire.ValueIncluded.
func (f *Feed) addRecord(selected *selection, saved *record.Record, presence wire.ValuePresence) {
	f.records = wire.AppendFeedRecord(f.records, saved, presence)
	if presence == wire.ValueIncluded {
		f.countRecord(selected, saved.Key, computeRecordBytes(saved.Key, saved.ValueLength))
	} else {
		f.countRecord(selected, saved.Key, computeRecordBytes(saved.Key, 0))
	}
}

// selectRecord sends saved with its value: now, after a disk read, or in turn with the other large values.
func (f *Feed) selectRecord(selected *selection, saved *record.Record, hasValue bool) {
	switch {
	case selected.stream.isTransactional(saved):
		f.selectTransactional(selected, saved)
	case f.isLarge(saved):
		f.queueLargeValue(selected.stream, largeValue{key: saved.Key, purpose: selected.purpose})
		if selected.load != nil {
			selected.remainingBytes -= int(saved.ValueLength)
		}
	case hasValue || f.store.AttachAnchor(saved):
		f.addRecord(selected, saved, wire.ValueIncluded)
	default:
		selected.missing = append(selected.missing, *saved)
		selected.remainingBytes -= computeRecordBytes(saved.Key, saved.ValueLength)
	}
}

// startDiskRead sends the missing records of selected once it has their values. They are all small, or one large one.
func (f *Feed) startDiskRead(selected *selection) {
	s := selected.stream
	records := selected.missing
	if len(records) == 0 {
		return
	}
	read, charged, readBytes := new(selected.purpose), &s.client.credit, 0
	if f.isLarge(&records[0]) {
		charged = &s.client.largeCredit
	}
	for _, saved := range records {
		readBytes += computeRecordBytes(saved.Key, saved.ValueLength)
	}
	f.stats.DiskReads += uint64(len(records))
	charged.readingBytes += readBytes
	s.diskReads = append(s.diskReads, read)
	f.store.ReadValues(records, func(errors []error) {
		charged.readingBytes -= readBytes
		s.diskReads = removeElement(s.diskReads, read)
		if f.refreshBarrier(s) {
			f.finishDiskRead(s, records, errors, *read)
		}
		f.resumeStreams(s.client)
	})
}

// finishDiskRead sends only records that are still current. A superseded one could
// follow the update which says that its key was purged, and would revive the key.
func (f *Feed) finishDiskRead(s *stream, records []record.Record, errors []error, reason purpose) {
	selected := f.startSelection(s, 0, reason)
	for index := range records {
		read := &records[index]
		switch current, hasValue := f.store.PeekSaved(0, read.Key); {
		case current.Version != read.Version:
			f.selectRecord(&selected, &current, hasValue)
		case errors != nil && errors[index] != nil:
			f.resetBatch()
			f.failStream(s, wire.StatusUnavailable)
			return
		case f.isLarge(read):
			f.addLargeValue(&selected, read)
		default:
			f.addRecord(&selected, read, wire.ValueIncluded)
		}
	}
	f.sendSelection(&selected)
}

// sendSelection sends a batch with the ready records of selected, or the completion of a load.
func (f *Feed) sendSelection(selected *selection) {
	s := selected.stream
	f.startDiskRead(selected)
	hasCompleted := false
	for s.completeLoad() {
		hasCompleted = true
	}
	if hasCompleted || selected.recordCount > 0 || !selected.extent.IsOrdinary() {
		if now := f.loop.Now(); len(s.client.streams) == 1 || now-s.client.progressTime < f.config.MaxHeartbeat {
			f.addUpdate(selected)
		} else {
			f.addUpdateWithProgress(selected, now)
		}
		f.sendBatch(s.client)
	}
}

// addUpdateWithProgress is addUpdate that also adds the watermarks of the client's other streams.
// Every batch postpones the heartbeat, so steady commits or loads in one stream would otherwise stop those.
func (f *Feed) addUpdateWithProgress(selected *selection, now time.Duration) {
	c := selected.stream.client
	c.progressTime = now
	// refreshBarrier may remove the stream that it is given.
	for _, s := range slices.Backward(f.listFlushedStreams(c, true)) {
		if s != selected.stream {
			f.refreshBarrier(s)
		}
	}
	f.addUpdate(selected)
	for _, s := range f.listFlushedStreams(c, true) {
		if s != selected.stream && !f.isShared(s) {
			f.addUpdate(new(f.startSelection(s, 0, purpose{})))
		}
	}
	f.addSharedWatermark(c)
}

// addUpdate adds the ready records of selected and the progress of s to the batch, and charges its client.
func (f *Feed) addUpdate(selected *selection) {
	s := selected.stream
	c := s.client
	if selected.recordCount > 0 {
		c.credit.sentBytes += uint64(selected.creditBytes)
		if selected.load != nil {
			c.loadWindow.addSentBytes(selected.creditBytes, f.loop.Now())
		}
		f.stats.SentBytes += uint64(selected.creditBytes)
		f.stats.SentRecords += uint64(selected.recordCount)
		c.heartbeatInterval = f.getMinHeartbeat(c)
	}
	watermark := s.getWatermark()
	f.batch.Updates = append(f.batch.Updates, wire.StreamUpdate{
		StreamID: s.id, StartedRequest: s.startedRequest,
		StreamProgress: wire.StreamProgress{
			CompletedRequest: s.completedRequest, Watermark: c.convertTime(watermark),
			Cursors: f.takeCursors(s, watermark), IsHistoryLost: s.isHistoryLost, HasDroppedChanges: s.hasDroppedChanges,
			HasWholeSlots: s.groups.wholeCount > 0,
		},
		GroupExtent: selected.extent,
		IsStale:     c.progressTime-s.barrierStart > f.config.StaleAfter,
		Records:     f.records[selected.start:],
	})
}

// sendBatch sends the updates added since the last call, if there are any.
func (f *Feed) sendBatch(c *client) {
	if len(f.batch.Updates) == 0 && !f.batch.HasSharedWatermark {
		return
	}
	now := f.loop.Now()
	f.batch.SentBytes, f.batch.NextBatchDelay, f.batch.SentTime = c.credit.sentBytes, c.heartbeatInterval, c.convertTime(now)
	unrequestedBytes := int(c.credit.sentBytes - c.requestedBytes)
	f.batch.NeedsPull = unrequestedBytes > f.config.CreditBytes/8 || c.loadWindow.needsConfirmation(unrequestedBytes) ||
		now-max(c.readings[0].loopTime, c.pullRequestTime) > pullInterval || c.transitTime == 0 && c.alignedCount > 0
	if f.batch.NeedsPull {
		c.requestedBytes, c.pullRequestTime = c.credit.sentBytes, now
	}
	c.connection.Send(&f.batch)
	if f.largeValue.Value != nil {
		c.connection.SendBulk(&f.largeValue)
	}
	f.stats.SentBatches++
	f.resetBatch()
	c.heartbeatDeadline = now + c.heartbeatInterval
	f.heartbeatTask.RunAt(c.heartbeatDeadline)
}

func (f *Feed) resetBatch() {
	f.records, f.batch.Updates, f.largeValue.Value = f.records[:0], f.batch.Updates[:0], nil
	f.batch.SharedWatermark, f.batch.HasSharedWatermark = 0, false
}
