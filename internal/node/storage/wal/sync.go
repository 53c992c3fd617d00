package wal

import (
	"errors"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

type framePhase uint8

const (
	// frameOpen takes operations.
	frameOpen framePhase = iota
	// frameQueued is complete, and waits for a file or for earlier frames.
	frameQueued
	// frameWriting is in flight, or waits to be written again on a full disk.
	frameWriting
	// frameWritten is on the disk. It counts as durable once all earlier frames are.
	frameWritten
)

// frame holds the operations of one sync, from its first operation until it is durable.
type frame struct {
	phase   framePhase
	header  FrameHeader
	segment *segment.Segment
	// image holds the frame's values, and buffer is the frame's part of it once it is closed.
	image  *image
	buffer []byte
	// operationStart is the frame's offset in Writer.operations while it is open.
	operationStart int
	operations     []byte
	lastEntry      uint64
	copiedBytes    int
	// startTime is when the frame was opened, and later when its write began.
	startTime time.Duration
	// dueTime is when a Sync first asked for the frame, or when it was closed.
	dueTime time.Duration
	// backlogBytes is the size of the frames that were not durable when its write began, itself included.
	backlogBytes int64
	// err, isSealed and isWritten may be set off the loop, in frameWriting.
	err                 error
	isSealed, isWritten bool
	// request writes the frame from the loop, and work and done from a worker. They are bound once, because frames are reused.
	request    *datadir.Request
	work, done func()
}

func (f *frame) getBodyBytes() int64 { return f.header.valueBytes + int64(len(f.operations)) }

type durabilityWaiter struct {
	sequence uint64
	callback func()
}

// Sync runs done on the loop, in call order and never inside Sync, once all
// earlier mutations are durable. The sync starts at the end of the loop's batch.
func (w *Writer) Sync(done func()) {
	if w.open != nil {
		w.isSyncRequested = true
		w.markDue()
		w.deferFlush()
	}
	if done != nil {
		w.RunWhenDurable(done)
	}
}

// RunWhenDurable is Sync without the request for an early sync.
func (w *Writer) RunWhenDurable(callback func()) {
	if w.executor.IsStopped() {
		return
	}
	w.waiters = append(w.waiters, durabilityWaiter{w.lastSequence, callback})
	if w.lastSequence == w.durableSequence {
		w.deferFlush()
	}
}

func (w *Writer) newFrame() *frame {
	created := &frame{}
	write := func() error { return w.writeLogFrame(created) }
	// The result is passed in the frame, under the gate, so that Close may read it too.
	created.work = func() { _ = w.directory.RunUnlessStopped(write) }
	created.done = func() { w.handleSyncDone(created) }
	created.request = w.executor.NewRequest(func(_ []byte, err error) {
		if !errors.Is(err, eventloop.ErrIncomplete) {
			created.err, created.isWritten = err, err == nil
			w.handleSyncDone(created)
		} else if !w.executor.IsStopped() {
			w.executor.Loop.RunBlocking(created.work, created.done)
		}
	})
	return created
}

// Past maxLoopCopiedBytes in a frame, a worker takes its checksum off the loop. Writes that a client waits for
// never take that way, because on a busy core the worker starts milliseconds later.
const maxLoopCopiedBytes = targetFrameBytes / 2

// CountCopiedBytes says that the last value, of byteCount, came from a copy and not from the write path.
func (w *Writer) CountCopiedBytes(byteCount int) { w.open.copiedBytes += byteCount }

// startSync starts the write of a frame that has a file.
func (w *Writer) startSync(logFrame *frame) {
	if logFrame.copiedBytes > maxLoopCopiedBytes || w.directory.IsUpgradeDue() ||
		!logFrame.request.StartWrite(logFrame.segment.File, logFrame.header.Offset, w.getSealedBytes(logFrame)) {
		w.executor.Loop.RunBlocking(logFrame.work, logFrame.done)
	}
	w.config.Space.CountFrame(int64(len(logFrame.buffer)))
}

// getSealedBytes returns the complete bytes of logFrame.
func (w *Writer) getSealedBytes(logFrame *frame) []byte {
	if !logFrame.isSealed {
		logFrame.isSealed = true
		sealFrame(w.directory, logFrame.buffer, &logFrame.header, logFrame.operations)
	}
	return logFrame.buffer
}

func (w *Writer) writeLogFrame(logFrame *frame) error {
	if logFrame.err = w.directory.CompleteUpgrade(); logFrame.err == nil {
		logFrame.err = logFrame.segment.File.WriteDurableAt(w.getSealedBytes(logFrame), logFrame.header.Offset)
	}
	logFrame.isWritten = logFrame.err == nil
	return logFrame.err
}

func (w *Writer) setFlushTimer(delay time.Duration) {
	if !w.isTimerSet {
		w.isTimerSet = true
		w.executor.Loop.After(delay, w.flushTimerCallback)
	}
}

func (w *Writer) handleFlushTimer() {
	w.isTimerSet = false
	if w.open == nil || w.executor.IsStopped() {
		return
	}
	if remaining := w.open.startTime + w.config.FlushDelay - w.executor.Loop.Now(); remaining > 0 {
		w.setFlushTimer(remaining)
	} else {
		w.Sync(nil)
	}
}

func (w *Writer) deferFlush() {
	if !w.isFlushDeferred {
		w.isFlushDeferred = true
		w.executor.Loop.Defer(w.flushCallback)
	}
}

// flush runs the waiters that are due and starts the writes that may start.
func (w *Writer) flush() {
	w.runWaiters()
	if w.executor.IsStopped() {
		return
	}
	if w.isSyncRequested && len(w.queue) < w.config.MaxConcurrentSyncs {
		w.closeFrame()
	}
	w.isFlushDeferred = false
	for w.startedCount < min(len(w.queue), MaxFramesInFlight) && w.queue[w.startedCount].segment.File != nil {
		next := w.queue[w.startedCount]
		next.header.UndurableCount, next.startTime = uint8(w.startedCount), w.executor.Loop.Now()
		invariant.Check(next.phase == frameQueued, "a frame was started twice")
		next.phase, next.backlogBytes = frameWriting, w.queuedBytes
		w.startedCount++
		w.startSync(next)
	}
}

func (w *Writer) runWaiters() {
	count := 0
	for ; count < len(w.waiters) && w.waiters[count].sequence <= w.durableSequence && !w.executor.IsStopped(); count++ {
		w.waiters[count].callback()
	}
	w.waiters = slices.Delete(w.waiters, 0, count)
}

func (w *Writer) handleSyncDone(logFrame *frame) {
	switch {
	case w.executor.IsStopped():
	case logFrame.err == nil:
		if !w.verifyLink(logFrame) {
			return
		}
		logFrame.phase = frameWritten
		w.recordLatency(logFrame)
		w.retireFrames()
		w.deferFlush()
		w.runWaiters()
	case vfs.IsNoSpace(logFrame.err):
		w.config.Space.HandleNoSpace(logFrame.err)
		w.executor.RunAfter(w.executor.RetryDelay, func() { w.executor.Loop.RunBlocking(logFrame.work, logFrame.done) })
	default:
		w.executor.Fail("write to "+logFrame.segment.ID.GetName(), logFrame.err)
	}
}

// verifyLink reports whether a start would find logFrame, since a write to a deleted file succeeds too. While that
// is unknown, the frame is not durable and handleSyncDone is repeated, so the node looks like one with a stalled disk.
func (w *Writer) verifyLink(logFrame *frame) bool {
	err := logFrame.segment.File.GetExpectedPath().Check()
	switch {
	case datadir.IsPathBroken(err):
		w.executor.Fail("write to "+logFrame.segment.ID.GetName(), err)
	case err != nil:
		if !w.isLinkUnknown {
			w.executor.Logger.Error("writes wait until the path of the log can be checked", "error", err)
		}
		w.executor.RunAfter(w.executor.RetryDelay, func() { w.handleSyncDone(logFrame) })
	}
	w.isLinkUnknown = err != nil
	return err == nil
}

// retireFrames advances the durable position over the complete frames at the front of the queue.
func (w *Writer) retireFrames() {
	count := 0
	for ; count < len(w.queue) && w.queue[count].phase == frameWritten; count++ {
		logFrame := w.queue[count]
		invariant.Check(logFrame.header.Sequence == w.durableSequence+1, "frames became durable out of order")
		w.durableSequence, w.durableEntry = logFrame.header.Sequence, logFrame.lastEntry
		w.queuedBytes -= logFrame.getBodyBytes()
		w.counters.SyncCount++
		w.lastSyncTime = w.executor.Loop.Now()
		logFrame.image, logFrame.buffer, logFrame.operations = nil, nil, nil
		if len(w.spareFrames) <= MaxFramesInFlight {
			w.spareFrames = append(w.spareFrames, logFrame)
		}
	}
	w.queue, w.startedCount = slices.Delete(w.queue, 0, count), max(0, w.startedCount-count)
	w.config.OnDurable()
}

// WriteQueuedFrames makes all mutations durable before it returns. No work may be running.
func (w *Writer) WriteQueuedFrames() error {
	w.closeFrame()
	for _, logFrame := range w.queue {
		if !logFrame.isWritten {
			if logFrame.err != nil && !vfs.IsNoSpace(logFrame.err) {
				return logFrame.err
			}
			if err := w.config.Space.AttachFileNow(logFrame.segment); err != nil {
				return err
			}
			if err := w.writeLogFrame(logFrame); err != nil {
				return err
			}
		}
		logFrame.phase = frameWritten
	}
	w.retireFrames()
	return nil
}

// Close ends the log with an empty frame, after which corruption of the last
// real frame cannot pass for a torn write.
func (w *Writer) Close() error {
	if err := w.WriteQueuedFrames(); err != nil {
		return err
	}
	w.Reserve(0, nil)
	if err := w.WriteQueuedFrames(); !vfs.IsNoSpace(err) {
		return err
	}
	return nil
}
