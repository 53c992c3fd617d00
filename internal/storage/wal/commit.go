package wal

import (
	"errors"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/invariant"
	"github.com/helmsgate/ringkv/internal/storage/datadir"
	"github.com/helmsgate/ringkv/internal/storage/segment"
	"github.com/helmsgate/ringkv/internal/vfs"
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

// frame is one group commit, from its first operation until it is durable.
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
// earlier mutations are durable. The commit starts at the end of the loop's batch.
func (w *Writer) Sync(done func()) {
	if w.open != nil {
		w.isCommitRequested = true
		w.markDue()
		w.deferFlush()
	}
	if done != nil {
		w.RunWhenDurable(done)
	}
}

// RunWhenDurable is Sync without the request for an early commit.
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
	write := func() error { return w.writeCommit(created) }
	// The result is passed in the frame, under the gate, so that Close may read it too.
	created.work = func() { _ = w.directory.RunUnlessStopped(write) }
	created.done = func() { w.handleCommitDone(created) }
	created.request = w.executor.NewRequest(func(_ []byte, err error) {
		if !errors.Is(err, eventloop.ErrIncomplete) {
			created.err, created.isWritten = err, err == nil
			w.handleCommitDone(created)
		} else if !w.executor.IsStopped() {
			w.executor.Loop.RunBlocking(created.work, created.done)
		}
	})
	return created
}

// maxLoopFrameBytes is below a full frame. Those come from copies, whose checksums a worker takes off the loop.
const maxLoopFrameBytes = targetFrameBytes / 4 * 3

// startCommit starts the write of a frame that has a file.
func (w *Writer) startCommit(commit *frame) {
	if len(commit.buffer) > maxLoopFrameBytes || !commit.request.StartWrite(commit.segment.File, commit.header.Offset, w.sealCommit(commit)) {
		w.executor.Loop.RunBlocking(commit.work, commit.done)
	}
	w.config.Space.CountCommit(int64(len(commit.buffer)))
}

// sealCommit returns the complete bytes of commit.
func (w *Writer) sealCommit(commit *frame) []byte {
	if !commit.isSealed {
		commit.isSealed = true
		sealFrame(w.directory, commit.buffer, &commit.header, commit.operations)
	}
	return commit.buffer
}

func (w *Writer) writeCommit(commit *frame) error {
	commit.err = commit.segment.File.WriteDurableAt(w.sealCommit(commit), commit.header.Offset)
	commit.isWritten = commit.err == nil
	return commit.err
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
	if w.isCommitRequested && len(w.queue) < w.config.MaxConcurrentCommits {
		w.closeFrame()
	}
	w.isFlushDeferred = false
	for w.startedCount < min(len(w.queue), MaxFramesInFlight) && w.queue[w.startedCount].segment.File != nil {
		next := w.queue[w.startedCount]
		next.header.UndurableCount, next.startTime = uint8(w.startedCount), w.executor.Loop.Now()
		invariant.Check(next.phase == frameQueued, "a frame was started twice")
		next.phase, next.backlogBytes = frameWriting, w.queuedBytes
		w.startedCount++
		w.startCommit(next)
	}
}

func (w *Writer) runWaiters() {
	count := 0
	for ; count < len(w.waiters) && w.waiters[count].sequence <= w.durableSequence && !w.executor.IsStopped(); count++ {
		w.waiters[count].callback()
	}
	w.waiters = slices.Delete(w.waiters, 0, count)
}

func (w *Writer) handleCommitDone(commit *frame) {
	switch {
	case w.executor.IsStopped():
	case commit.err == nil:
		commit.phase = frameWritten
		w.recordLatency(commit)
		w.retireFrames()
		w.deferFlush()
		w.runWaiters()
	case vfs.IsNoSpace(commit.err):
		w.config.Space.HandleNoSpace(commit.err)
		w.executor.RunAfter(w.executor.RetryDelay, func() { w.executor.Loop.RunBlocking(commit.work, commit.done) })
	default:
		w.executor.Fail("write to "+commit.segment.ID.GetName(), commit.err)
	}
}

// retireFrames advances the durable position over the complete frames at the front of the queue.
func (w *Writer) retireFrames() {
	count := 0
	for ; count < len(w.queue) && w.queue[count].phase == frameWritten; count++ {
		commit := w.queue[count]
		invariant.Check(commit.header.Sequence == w.durableSequence+1, "commits became durable out of order")
		w.durableSequence, w.durableEntry = commit.header.Sequence, commit.lastEntry
		w.queuedBytes -= commit.getBodyBytes()
		w.counters.CommitCount++
		w.lastCommitTime = w.executor.Loop.Now()
		commit.image, commit.buffer, commit.operations = nil, nil, nil
		if len(w.spareFrames) <= MaxFramesInFlight {
			w.spareFrames = append(w.spareFrames, commit)
		}
	}
	w.queue, w.startedCount = slices.Delete(w.queue, 0, count), max(0, w.startedCount-count)
	w.config.OnDurable()
}

// WriteQueuedFrames makes all mutations durable before it returns. No work may be running.
func (w *Writer) WriteQueuedFrames() error {
	w.closeFrame()
	for _, commit := range w.queue {
		if !commit.isWritten {
			if commit.err != nil && !vfs.IsNoSpace(commit.err) {
				return commit.err
			}
			if err := w.config.Space.AttachFileNow(commit.segment); err != nil {
				return err
			}
			if err := w.writeCommit(commit); err != nil {
				return err
			}
		}
		commit.phase = frameWritten
	}
	w.retireFrames()
	return nil
}

// Close ends the log with an empty commit, after which corruption of the last
// real commit cannot pass for a torn write.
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
