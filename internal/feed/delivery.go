package feed

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/wire"
)

// After a flush, further changes coalesce for a time that grows with the work
// done. A lone change thus leaves at once, and delivery takes a bounded share of
// a core at any load. journal/views.md has the measurements.
const (
	coalesceDelayPerBatch  = 50 * time.Microsecond
	coalesceDelayPerRecord = 2 * time.Microsecond
	maxCoalesceDelay       = 4 * time.Millisecond
)

// pullInterval is the longest time for which one reading of a client's clock is used.
const pullInterval = time.Second

// The silence allowed after a change grows with a node's clients, and with the nodes
// that a client may hear from. A node thus sends, and a client receives, at most about
// 4,000 such heartbeats per second. journal/scale.md has the measurements.
const (
	heartbeatDelayPerClient = 250 * time.Microsecond
	heartbeatDelayPerNode   = 100 * time.Microsecond
)

// getMinHeartbeat returns the silence allowed after a change.
func (f *Feed) getMinHeartbeat() time.Duration {
	interval := max(f.config.MinHeartbeat, time.Duration(len(f.clients))*heartbeatDelayPerClient)
	if current := f.replica.GetRing(); current != nil {
		interval = max(interval, time.Duration(len(current.Nodes))*heartbeatDelayPerNode)
	}
	return min(interval, f.config.MaxHeartbeat)
}

// diskRead is a set of records whose values are being read for a stream.
type diskRead struct {
	// load is the load that needs the records, or nil if they are changes.
	load *load
	// barrierStart is that of the oldest change.
	barrierStart time.Duration
}

// selection sorts the records chosen for one stream by whether they need the disk.
type selection struct {
	// firstIndex is where the complete records start in Feed.records.
	firstIndex int
	missing    []record.Record
	// remainingBytes is the credit left, and may end below zero.
	remainingBytes int
}

func (f *Feed) startSelection(credit int) selection {
	return selection{firstIndex: len(f.records), remainingBytes: credit}
}

func (f *Feed) selectRecord(selected *selection, saved record.Record) {
	selected.remainingBytes -= computeRecordBytes(saved.Key, saved.ValueLength)
	if f.peekValue(&saved) {
		f.records = append(f.records, saved)
	} else {
		selected.missing = append(selected.missing, saved)
	}
}

func (f *Feed) scheduleFlush(c *client) {
	if c.isChanged || c.getCredit(f.config.CreditBytes) <= 0 {
		return
	}
	c.isChanged = true
	if f.changedClients = append(f.changedClients, c); len(f.changedClients) > 1 {
		return
	}
	if f.loop.Now() >= f.nextFlushTime {
		f.flushTask.Defer()
	} else {
		f.flushTask.RunAt(f.nextFlushTime)
	}
}

// flushChanges sends one batch to each client that has changes, oldest first,
// until it has done a slice of work.
func (f *Feed) flushChanges() {
	startTime, before := f.loop.Now(), f.stats
	for remainingKeys := 2 * f.config.SliceKeys; len(f.changedClients) > 0; {
		if remainingKeys <= 0 || f.stats.SentBytes-before.SentBytes >= uint64(f.config.CreditBytes) {
			f.flushTask.RunAt(startTime)
			return
		}
		c := f.changedClients[0]
		keyCount, hasMore := f.flushClient(c)
		remainingKeys -= keyCount
		f.changedClients = slices.Delete(f.changedClients, 0, 1)
		if c.isChanged = hasMore && c.getCredit(f.config.CreditBytes) > 0; c.isChanged {
			f.changedClients = append(f.changedClients, c)
		}
	}
	delay := time.Duration(f.stats.SentBatches-before.SentBatches)*coalesceDelayPerBatch +
		time.Duration(f.stats.SentRecords-before.SentRecords)*coalesceDelayPerRecord
	f.nextFlushTime = startTime + min(delay, maxCoalesceDelay)
}

// flushClient sends changes of every stream of c, and at least every MinHeartbeat
// the watermarks of the unchanged ones.
func (f *Feed) flushClient(c *client) (keyCount int, hasMore bool) {
	now := f.loop.Now()
	needsProgress := now-c.progressTime >= f.config.MinHeartbeat
	if needsProgress {
		c.progressTime = now
	}
	// refreshBarrier may remove the stream that it is given.
	for _, s := range slices.Backward(c.streams) {
		if needsProgress || len(s.changes) > 0 {
			f.refreshBarrier(s)
		}
	}
	// Equal shares keep one busy stream from starving the others.
	streamCredit := f.config.CreditBytes
	if len(c.streams) > 0 {
		streamCredit = max(f.config.CreditBytes/len(c.streams), 1)
	}
	for _, s := range c.streams {
		if !needsProgress && len(s.changes) == 0 {
			continue
		}
		keyCount += f.addChanges(s, min(streamCredit, c.getCredit(f.config.CreditBytes)))
		hasMore = hasMore || len(s.changes) > 0
	}
	if hasMore {
		// The stream that found no credit left goes earlier next time.
		first := c.streams[0]
		c.streams = append(slices.Delete(c.streams, 0, 1), first)
	}
	f.sendBatch(c)
	return keyCount, hasMore
}

// addChanges moves the oldest changes of s into the batch, and returns their count.
func (f *Feed) addChanges(s *stream, credit int) int {
	selected := f.startSelection(credit)
	barrierStart := s.getWatermark()
	count := 0
	for ; count < min(len(s.changes), f.config.SliceKeys) && selected.remainingBytes > 0; count++ {
		key := s.changes[count].key
		if s.hasIndexedChanges {
			delete(s.changedKeys, key)
		}
		if len(selected.missing) == 0 {
			barrierStart = s.changes[count].barrierStart
		}
		f.selectRecord(&selected, f.getSaved(key))
	}
	if count == len(s.changes) {
		s.changes, s.hasIndexedChanges = s.changes[:0], false
	} else {
		s.changes = s.changes[count:]
	}
	f.startDiskRead(s, selected.missing, diskRead{barrierStart: barrierStart})
	f.addUpdate(s, f.records[selected.firstIndex:])
	return count
}

// startDiskRead sends records once it has their values.
func (f *Feed) startDiskRead(s *stream, records []record.Record, purpose diskRead) {
	if len(records) == 0 {
		return
	}
	read := new(purpose)
	readBytes := 0
	for _, saved := range records {
		readBytes += computeRecordBytes(saved.Key, saved.ValueLength)
	}
	f.stats.DiskReads += uint64(len(records))
	s.client.readingBytes += readBytes
	s.diskReads = append(s.diskReads, read)
	f.store.ReadValues(records, func(errors []error) {
		s.client.readingBytes -= readBytes
		s.diskReads = removeElement(s.diskReads, read)
		if f.refreshBarrier(s) {
			f.finishDiskRead(s, records, errors, *read)
		}
		f.resumeStreams(s.client)
	})
}

// finishDiskRead sends only records that are still current. A superseded one could
// follow the news that its key was purged, and would revive the key.
func (f *Feed) finishDiskRead(s *stream, records []record.Record, errors []error, purpose diskRead) {
	selected := f.startSelection(0)
	for index, read := range records {
		switch current := f.getSaved(read.Key); {
		case current.Version != read.Version:
			f.selectRecord(&selected, current)
		case errors != nil && errors[index] != nil:
			f.resetBatch()
			f.failStream(s, wire.StatusUnavailable)
			return
		default:
			f.records = append(f.records, read)
		}
	}
	f.startDiskRead(s, selected.missing, purpose)
	s.completeLoad()
	f.addUpdate(s, f.records[selected.firstIndex:])
	f.sendBatch(s.client)
}

// addUpdate adds records and the progress of s to the batch, and charges its client.
func (f *Feed) addUpdate(s *stream, records []record.Record) {
	c := s.client
	for index := range records {
		recordBytes := uint64(computeRecordBytes(records[index].Key, 0) + len(records[index].Value))
		c.sentBytes += recordBytes
		f.stats.SentBytes += recordBytes
	}
	if len(records) > 0 {
		f.stats.SentRecords += uint64(len(records))
		c.heartbeatInterval = f.getMinHeartbeat()
	}
	f.batch.Updates = append(f.batch.Updates, wire.StreamUpdate{
		StreamID: s.id, StartedRequest: s.startedRequest, CompletedRequest: s.completedRequest,
		Watermark: c.convertTime(s.getWatermark()),
		IsStale:   c.progressTime-s.barrierStart > f.config.StaleAfter,
		Records:   records,
	})
}

// sendBatch sends the updates added since the last call, if there are any.
func (f *Feed) sendBatch(c *client) {
	if len(f.batch.Updates) == 0 {
		return
	}
	now := f.loop.Now()
	f.batch.SentBytes, f.batch.NextBatchDelay, f.batch.SentTime = c.sentBytes, c.heartbeatInterval, c.convertTime(now)
	f.batch.NeedsPull = c.sentBytes-c.requestedBytes > uint64(f.config.CreditBytes/8) ||
		now-max(c.pullTime, c.pullRequestTime) > pullInterval
	if f.batch.NeedsPull {
		c.requestedBytes, c.pullRequestTime = c.sentBytes, now
	}
	c.connection.Send(&f.batch)
	f.stats.SentBatches++
	f.resetBatch()
	c.heartbeatDeadline = now + c.heartbeatInterval
	f.heartbeatTask.RunAt(c.heartbeatDeadline)
}

func (f *Feed) resetBatch() {
	clear(f.records)
	clear(f.batch.Updates)
	f.records, f.batch.Updates = f.records[:0], f.batch.Updates[:0]
}

// sendHeartbeats serves every client whose deadline is near, so that one timer
// expiry covers many.
func (f *Feed) sendHeartbeats() {
	now := f.loop.Now()
	for _, c := range f.clients {
		if len(c.streams) == 0 {
			continue
		}
		if now >= c.heartbeatDeadline-c.heartbeatInterval/4 {
			c.heartbeatInterval = min(2*c.heartbeatInterval, f.config.MaxHeartbeat)
			c.heartbeatDeadline = now + c.heartbeatInterval
			if c.connection.GetQueuedBytes() < f.config.CreditBytes {
				c.progressTime = now - f.config.MinHeartbeat
				f.flushClient(c)
			}
		}
		f.heartbeatTask.RunAt(c.heartbeatDeadline)
	}
}
