// Package wal is the change log: the encoding of operations and frames, syncs,
// and the list of retained entries.
package wal

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
	"github.com/helmsgate/ringkv/internal/runtime/prefetch"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

const (
	// targetFrameBytes ends a frame that has grown this large, with or without a Sync. On a slow disk only the end
	// of its image does. Otherwise 400 ms flushes would store at most 10 MB/s, whatever the bandwidth.
	targetFrameBytes = 1 << 20
	// MaxFramesInFlight bounds the concurrent writes of complete frames under bulk load.
	MaxFramesInFlight = 4
)

// Config configures a [Writer].
type Config struct {
	Executor *datadir.Executor
	Segments *segment.Table
	Space    *segment.Space
	History  *History
	// MaxConcurrentSyncs bounds the requested syncs in flight.
	MaxConcurrentSyncs int
	// ImageBytes is the unit in which the end of the log stays in memory, in whole blocks.
	ImageBytes int64
	// FlushDelay bounds the time before an operation with no Sync is written.
	FlushDelay time.Duration
	// OnDurable runs when the durable position has advanced, and OnRotate when the active segment has changed.
	OnDurable, OnRotate func()
}

// Counters describes the syncs.
type Counters struct {
	SyncCount   int64
	SyncLatency latency.Histogram
}

// Resumption is the point at which a recovered log continues.
type Resumption struct {
	Segment segment.ID
	// Offset is the end of the last frame in Segment, or zero if it has none.
	Offset int64
	// FirstSequence and Operations describe the frames before Offset.
	FirstSequence uint64
	Operations    []byte
	NextSequence  uint64
}

// Writer groups operations into frames and writes them in order.
type Writer struct {
	config    Config
	executor  *datadir.Executor
	directory *datadir.Directory
	counters  Counters
	tail      logTail
	// These are the results of GetDiskLatency and GetLastSyncTime.
	diskLatency, lastSyncTime time.Duration
	// isLinkUnknown is set while verifyLink fails, so that it logs once.
	isLinkUnknown bool

	// requestedThrough is the last log segment that has a file or is waiting for one.
	requestedThrough segment.ID
	active           *segment.Segment
	// offset is the start of the open frame, or of the next frame, in active.
	offset int64
	// operations holds all operations of active, for its footer.
	operations, spareOperations []byte
	// firstSequence is the sequence number of the first frame of active.
	firstSequence uint64
	open          *frame
	// queue holds the closed frames that are not durable. The first startedCount are in flight.
	queue        []*frame
	startedCount int
	queuedBytes  int64
	spareFrames  []*frame

	lastSequence, durableSequence uint64
	durableEntry                  uint64
	waiters                       []durabilityWaiter

	isSyncRequested, isFlushDeferred, isTimerSet bool
	flushCallback, flushTimerCallback            func()
}

// NewWriter returns a writer that accepts operations after [Writer.Resume].
func NewWriter(config Config) *Writer {
	w := &Writer{config: config, executor: config.Executor, directory: config.Executor.Directory, tail: logTail{imageBytes: config.ImageBytes}}
	w.flushCallback, w.flushTimerCallback = w.flush, w.handleFlushTimer
	return w
}

// Resume sets the position of the next frame.
func (w *Writer) Resume(point Resumption) {
	w.lastSequence, w.durableSequence = point.NextSequence-1, point.NextSequence-1
	w.activateSegment(point.Segment)
	if point.Offset > 0 {
		w.offset, w.firstSequence, w.operations = point.Offset, point.FirstSequence, point.Operations
	}
}

// GetActive returns the segment of the next operation.
func (w *Writer) GetActive() *segment.Segment { return w.active }

// GetFirstSequence returns the first frame of the active segment.
func (w *Writer) GetFirstSequence() uint64 { return w.firstSequence }

// GetLastSequence returns the frame that holds the last operation.
func (w *Writer) GetLastSequence() uint64 { return w.lastSequence }

// GetDurableSequence returns the last durable frame.
func (w *Writer) GetDurableSequence() uint64 { return w.durableSequence }

// GetDurableEntry returns the number of the last durable entry.
func (w *Writer) GetDurableEntry() uint64 { return w.durableEntry }

// GetCounters returns the totals since NewWriter.
func (w *Writer) GetCounters() Counters { return w.counters }

// IsBehind reports whether complete frames are waiting for their write to start.
func (w *Writer) IsBehind() bool { return len(w.queue) > MaxFramesInFlight }

// IsNearEnd reports whether the log has less than half a segment left before it needs another file.
func (w *Writer) IsNearEnd() bool {
	next := w.config.Segments.FindSegment(w.active.ID + segment.IDStep)
	// The footer repeats the operations.
	usedBytes := w.offset + w.getOpenBytes() + int64(len(w.operations))
	return w.active.File == nil || usedBytes > w.config.Segments.GetSegmentBytes()/2 && (next == nil || next.File == nil)
}

// GetBufferBytes returns the memory that holds the operations of the last segments, for their footers.
func (w *Writer) GetBufferBytes() int64 { return int64(cap(w.operations) + cap(w.spareOperations)) }

// Append adds change to the open frame, in the space that the last [Writer.Reserve] made for it.
func (w *Writer) Append(change *Operation) {
	invariant.Check(w.open != nil, "operation appended without an open frame")
	w.operations = change.AppendTo(w.operations)
	prefetch.LoadAhead(&w.operations[len(w.operations)-1])
}

// GetUnsyncedBytes returns the size of the mutations that are not durable. The
// caller bounds it by delaying its appends.
func (w *Writer) GetUnsyncedBytes() int { return int(w.queuedBytes + w.getOpenBytes()) }

func (w *Writer) getOpenBytes() int64 {
	if w.open == nil {
		return 0
	}
	return w.open.header.valueBytes + int64(len(w.operations)-w.open.operationStart)
}

// Reserve makes the open frame one with room for value and for an
// operation of operationBytes. It copies value into it and returns its location.
func (w *Writer) Reserve(operationBytes int, value []byte) segment.Location {
	addedBytes := int64(operationBytes + len(value))
	end := w.offset + GetFrameBytes(w.directory, w.getOpenBytes()+addedBytes)
	if w.open != nil && (end-w.offset > targetFrameBytes && !w.isDiskSlow() || !w.hasImageCapacity(end)) {
		w.closeFrame()
		end = w.offset + GetFrameBytes(w.directory, addedBytes)
	}
	footerBytes := GetFrameBytes(w.directory, int64(len(w.operations)+operationBytes))
	// An operation that is larger than a segment extends the file of an empty one.
	if end+footerBytes > w.config.Segments.GetSegmentBytes() && (w.open != nil || w.offset > GetRootBytes(w.directory)) {
		w.rotateSegment()
	} else {
		w.requestNextFile(end)
	}
	if w.open == nil {
		w.openFrame(GetFrameBytes(w.directory, addedBytes))
	}
	offset, last := w.offset+frameHeaderBytes+w.open.header.valueBytes, w.open.image
	if len(value) > 0 {
		start := offset - last.start.GetOffset()
		last.valueEnd = start + int64(copy(last.buffer[start:], value))
		w.open.header.valueBytes += int64(len(value))
	}
	return segment.NewLocation(w.active.ID, offset)
}

func (w *Writer) openFrame(minBytes int64) {
	if !w.hasImageCapacity(w.offset + minBytes) {
		w.startImage(minBytes)
	}
	if last := len(w.spareFrames) - 1; last >= 0 {
		w.open, w.spareFrames = w.spareFrames[last], w.spareFrames[:last]
	} else {
		w.open = w.newFrame()
	}
	w.lastSequence++
	w.open.header = FrameHeader{Kind: FrameLog, FileID: uint32(w.active.ID), Offset: w.offset, Sequence: w.lastSequence}
	w.open.segment, w.open.operationStart, w.open.startTime = w.active, len(w.operations), w.executor.Loop.Now()
	w.open.phase, w.open.isSealed, w.open.isWritten, w.open.image = frameOpen, false, false, w.tail.getLast()
	w.open.image.lastSequence, w.open.dueTime, w.open.copiedBytes = w.lastSequence, 0, 0
	w.setFlushTimer(w.config.FlushDelay)
}

// closeFrame moves the open frame, if there is one, to the queue.
func (w *Writer) closeFrame() {
	closed := w.open
	if closed == nil {
		return
	}
	w.markDue()
	closed.operations, closed.lastEntry = w.operations[closed.operationStart:], w.config.History.head
	closed.phase, w.open, w.isSyncRequested = frameQueued, nil, false
	w.queue = append(w.queue, closed)
	w.queuedBytes += closed.getBodyBytes()
	closed.buffer = closed.image.buffer[w.offset-closed.image.start.GetOffset():][:GetFrameBytes(w.directory, closed.getBodyBytes())]
	w.offset += int64(len(closed.buffer))
	w.requestNextFile(w.offset)
	w.deferFlush()
}

// rotateSegment seals the active segment and continues in the next one.
func (w *Writer) rotateSegment() {
	w.closeFrame()
	sealed, operations := w.active, w.operations
	description := Root{FileID: uint32(sealed.ID), Offset: w.offset, FirstSequence: w.firstSequence, NextSequence: w.lastSequence + 1}
	sealed.IsWriting = false
	w.config.Segments.BeginUse(sealed)
	w.RunWhenDurable(func() { w.writeFooter(sealed, description, operations) })
	w.activateSegment(sealed.ID + segment.IDStep)
	w.config.OnRotate()
}

// RotateIfReady seals the active segment early if the next one has a file, which it otherwise requests.
func (w *Writer) RotateIfReady() {
	if w.requestLogFile(w.active.ID+segment.IDStep).File != nil {
		w.rotateSegment()
		w.Reserve(0, nil)
	}
}

// requestNextFile prepares the segment after the active one, once usedBytes of that is 1/8.
func (w *Writer) requestNextFile(usedBytes int64) {
	if usedBytes >= w.config.Segments.GetSegmentBytes()/8 && w.requestedThrough == w.active.ID {
		w.requestLogFile(w.active.ID + segment.IDStep)
	}
}

// requestLogFile returns the log segment with id, which gets a file if it has none.
func (w *Writer) requestLogFile(id segment.ID) *segment.Segment {
	requested := w.config.Segments.EnsureSegment(id)
	if id > w.requestedThrough {
		w.requestedThrough = id
		w.config.Space.RequestFile(requested, w.deferFlush)
	}
	return requested
}

func (w *Writer) activateSegment(id segment.ID) {
	w.active, w.offset, w.firstSequence = w.requestLogFile(id), GetRootBytes(w.directory), w.lastSequence+1
	w.active.IsWriting = true
	w.operations, w.spareOperations = w.spareOperations[:0], nil
}

// writeFooter lets a restart skip the values of sealed. Without an intact footer and root, it reads them.
// So the two need no order and share one sync: on a disk with serial flushes, each sync delays a commit by a flush.
func (w *Writer) writeFooter(sealed *segment.Segment, description Root, operations []byte) {
	header := FrameHeader{Kind: FrameFooter, FileID: description.FileID, Offset: description.Offset}
	stepBytes := w.config.Segments.GetStepBytes()
	w.executor.RunWork(func() error {
		if err := WriteFrame(w.directory, header, operations, func(buffer []byte, offset int64) error {
			for part := range slices.Chunk(buffer, int(stepBytes)) {
				if err := sealed.File.WriteAt(part, offset); err != nil {
					return err
				}
				offset += stepBytes
			}
			return nil
		}); err != nil {
			return err
		}
		if err := WriteRoot(w.directory, description, sealed.File.WriteAt); err != nil {
			return err
		}
		return sealed.File.Sync()
	}, func(err error) {
		if err != nil && !vfs.IsNoSpace(err) {
			w.executor.Fail("write the footer of "+sealed.ID.GetName(), err)
		}
		w.spareOperations = operations
		w.config.Segments.EndUse(sealed)
	})
}
