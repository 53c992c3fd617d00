package storage

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/vfs"
)

const (
	// targetFrameBytes ends a frame that has grown this large, with or without a Sync.
	targetFrameBytes = 1 << 20
	// maxFramesInFlight bounds the concurrent writes of complete frames under bulk load.
	maxFramesInFlight = 4
)

// frame is one group commit, from its first operation until it is durable.
type frame struct {
	header  frameHeader
	segment *segment
	values  [][]byte
	// operationStart is the frame's offset in logWriter.operations while it is open.
	operationStart int
	operations     []byte
	lastEntry      uint64
	// startTime is when the frame was opened, and later when its write began.
	startTime time.Duration
	// err and isWritten are set off the loop. isComplete is their acknowledgement on the loop.
	err        error
	isWritten  bool
	isComplete bool
	// work and done are bound once, because frames are reused.
	work, done func()
}

func (f *frame) getBodyBytes() int64 { return f.header.valueBytes + int64(len(f.operations)) }

type durabilityWaiter struct {
	sequence uint64
	callback func()
}

// logWriter groups operations into frames and writes them in order.
type logWriter struct {
	active *segment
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

	isCommitRequested, isFlushDeferred, isTimerSet bool
	flushCallback, flushTimerCallback              func()
}

// Sync runs done on the loop, in call order and never inside Sync, once all
// earlier mutations are durable. The commit starts at the end of the loop's batch.
func (s *Store) Sync(done func()) {
	if s.log.open != nil {
		s.log.isCommitRequested = true
		s.deferFlush()
	}
	if done != nil {
		s.runWhenDurable(done)
	}
}

// GetUnsyncedBytes returns the size of the mutations that are not durable. The
// caller bounds it by delaying its appends.
func (s *Store) GetUnsyncedBytes() int { return int(s.log.queuedBytes + s.log.getOpenBytes()) }

func (w *logWriter) getOpenBytes() int64 {
	if w.open == nil {
		return 0
	}
	return w.open.header.valueBytes + int64(len(w.operations)-w.open.operationStart)
}

// runWhenDurable is Sync without the request for an early commit.
func (s *Store) runWhenDurable(callback func()) {
	if s.isStopped() {
		return
	}
	s.log.waiters = append(s.log.waiters, durabilityWaiter{s.log.lastSequence, callback})
	if s.log.lastSequence == s.log.durableSequence {
		s.deferFlush()
	}
}

// reserveLogSpace makes the open frame one with room for value and for an
// operation of operationBytes. It adds value to it and returns its location.
func (s *Store) reserveLogSpace(operationBytes int, value []byte) location {
	w, addedBytes := &s.log, int64(operationBytes+len(value))
	if w.open != nil && w.getOpenBytes()+addedBytes > targetFrameBytes {
		s.closeFrame()
	}
	end := w.offset + s.directory.getFrameBytes(w.getOpenBytes()+addedBytes)
	footerBytes := s.directory.getFrameBytes(int64(len(w.operations) + operationBytes))
	// An operation that is larger than a segment extends the file of an empty one.
	if end+footerBytes > s.config.SegmentBytes && (w.open != nil || w.offset > s.directory.getRootBytes()) {
		s.rotateSegment()
	}
	if w.open == nil {
		s.openFrame()
	}
	target := newLocation(w.active.id, w.offset+frameHeaderBytes+w.open.header.valueBytes)
	if len(value) > 0 {
		w.open.values = append(w.open.values, value)
		w.open.header.valueBytes += int64(len(value))
	}
	return target
}

func (s *Store) openFrame() {
	w := &s.log
	if last := len(w.spareFrames) - 1; last >= 0 {
		w.open, w.spareFrames = w.spareFrames[last], w.spareFrames[:last]
	} else {
		w.open = s.newFrame()
	}
	w.lastSequence++
	w.open.header = frameHeader{kind: frameCommit, fileID: uint32(w.active.id), offset: w.offset, sequence: w.lastSequence}
	w.open.segment, w.open.operationStart, w.open.startTime = w.active, len(w.operations), s.config.Loop.Now()
	w.open.isWritten, w.open.isComplete = false, false
	s.setFlushTimer(s.config.FlushDelay)
}

func (s *Store) newFrame() *frame {
	created := &frame{}
	write := func() error { return s.writeCommit(created) }
	// The result is passed in the frame, under the gate, so that Close may read it too.
	created.work = func() { _ = s.directory.runUnlessStopped(write) }
	created.done = func() { s.handleCommitDone(created) }
	return created
}

func (s *Store) writeCommit(commit *frame) error {
	commit.err = s.directory.writeFrame(commit.header, commit.values, commit.operations, commit.segment.file.WriteDurableAt)
	commit.isWritten = commit.err == nil
	return commit.err
}

// closeFrame moves the open frame, if there is one, to the queue.
func (s *Store) closeFrame() {
	w, closed := &s.log, s.log.open
	if closed == nil {
		return
	}
	closed.operations, closed.lastEntry = w.operations[closed.operationStart:], s.history.head
	w.open, w.isCommitRequested = nil, false
	w.queue = append(w.queue, closed)
	w.queuedBytes += closed.getBodyBytes()
	w.offset += s.directory.getFrameBytes(closed.getBodyBytes())
	if w.offset >= s.config.SegmentBytes/8 && s.space.requestedThrough == w.active.id {
		s.requestLogFile(w.active.id + segmentIDStep)
	}
	s.deferFlush()
}

// rotateSegment seals the active segment and continues in the next one.
func (s *Store) rotateSegment() {
	s.closeFrame()
	w, sealed, operations := &s.log, s.log.active, s.log.operations
	description := root{fileID: uint32(sealed.id), offset: w.offset, firstSequence: w.firstSequence, nextSequence: w.lastSequence + 1}
	sealed.useCount++
	s.runWhenDurable(func() { s.writeFooter(sealed, description, operations) })
	s.activateSegment(sealed.id + segmentIDStep)
	s.scheduleMaintenance()
}

func (s *Store) activateSegment(id segmentID) {
	w := &s.log
	w.active, w.offset, w.firstSequence = s.requestLogFile(id), s.directory.getRootBytes(), w.lastSequence+1
	w.operations, w.spareOperations = w.spareOperations[:0], nil
}

// writeFooter lets a restart skip the values of sealed. Without a footer, it reads them.
func (s *Store) writeFooter(sealed *segment, description root, operations []byte) {
	header := frameHeader{kind: frameFooter, fileID: description.fileID, offset: description.offset}
	stepBytes := s.getStepBytes()
	s.runWork(func() error {
		if err := s.directory.writeFrame(header, nil, operations, func(buffer []byte, offset int64) error {
			for part := range slices.Chunk(buffer, int(stepBytes)) {
				if err := sealed.file.WriteAt(part, offset); err != nil {
					return err
				}
				offset += stepBytes
			}
			return nil
		}); err != nil {
			return err
		}
		if err := sealed.file.Sync(); err != nil {
			return err
		}
		return s.directory.writeRoot(sealed.file, description)
	}, func(err error) {
		if err != nil && !vfs.IsNoSpace(err) {
			s.fail("write the footer of "+sealed.id.getName(), err)
		}
		s.log.spareOperations = operations
		s.endSegmentUse(sealed)
	})
}

func (s *Store) setFlushTimer(delay time.Duration) {
	if !s.log.isTimerSet {
		s.log.isTimerSet = true
		s.config.Loop.After(delay, s.log.flushTimerCallback)
	}
}

func (s *Store) handleFlushTimer() {
	s.log.isTimerSet = false
	if s.log.open == nil || s.isStopped() {
		return
	}
	if remaining := s.log.open.startTime + s.config.FlushDelay - s.config.Loop.Now(); remaining > 0 {
		s.setFlushTimer(remaining)
	} else {
		s.Sync(nil)
	}
}

func (s *Store) deferFlush() {
	if !s.log.isFlushDeferred {
		s.log.isFlushDeferred = true
		s.config.Loop.Defer(s.log.flushCallback)
	}
}

// flush runs the waiters that are due and starts the writes that may start.
func (s *Store) flush() {
	w := &s.log
	s.runWaiters()
	if s.isStopped() {
		return
	}
	if w.isCommitRequested && len(w.queue) < s.config.MaxConcurrentCommits {
		s.closeFrame()
	}
	w.isFlushDeferred = false
	for w.startedCount < min(len(w.queue), maxFramesInFlight) && w.queue[w.startedCount].segment.file != nil {
		next := w.queue[w.startedCount]
		next.header.undurableCount, next.startTime = uint8(w.startedCount), s.config.Loop.Now()
		w.startedCount++
		s.config.Loop.RunBlocking(next.work, next.done)
	}
}

func (s *Store) runWaiters() {
	w, count := &s.log, 0
	for ; count < len(w.waiters) && w.waiters[count].sequence <= w.durableSequence && !s.isStopped(); count++ {
		w.waiters[count].callback()
	}
	w.waiters = slices.Delete(w.waiters, 0, count)
}

func (s *Store) handleCommitDone(commit *frame) {
	switch {
	case s.isStopped():
	case commit.err == nil:
		commit.isComplete = true
		s.counters.CommitLatency.Add(s.config.Loop.Now() - commit.startTime)
		s.retireFrames()
		s.deferFlush()
		s.runWaiters()
	case vfs.IsNoSpace(commit.err):
		s.handleNoSpace()
		s.runAfter(s.config.RetryDelay, func() { s.config.Loop.RunBlocking(commit.work, commit.done) })
	default:
		s.fail("write to "+commit.segment.id.getName(), commit.err)
	}
}

// retireFrames advances the durable position over the complete frames at the front of the queue.
func (s *Store) retireFrames() {
	w, count := &s.log, 0
	for ; count < len(w.queue) && w.queue[count].isComplete; count++ {
		commit := w.queue[count]
		w.durableSequence, w.durableEntry = commit.header.sequence, commit.lastEntry
		w.queuedBytes -= commit.getBodyBytes()
		s.counters.CommitCount++
		clear(commit.values)
		commit.values, commit.operations = commit.values[:0], nil
		if len(w.spareFrames) <= maxFramesInFlight {
			w.spareFrames = append(w.spareFrames, commit)
		}
	}
	w.queue, w.startedCount = slices.Delete(w.queue, 0, count), max(0, w.startedCount-count)
	s.cache.evictValues(w.durableSequence)
}

// writeQueuedFrames makes all mutations durable before it returns. No work may be running.
func (s *Store) writeQueuedFrames() error {
	s.closeFrame()
	for _, commit := range s.log.queue {
		if !commit.isWritten {
			if commit.err != nil && !vfs.IsNoSpace(commit.err) {
				return commit.err
			}
			if err := s.attachFileNow(commit.segment); err != nil {
				return err
			}
			if err := s.writeCommit(commit); err != nil {
				return err
			}
		}
		commit.isComplete = true
	}
	s.retireFrames()
	return nil
}

// closeLog ends the log with an empty commit, after which corruption of the last
// real commit cannot pass for a torn write.
func (s *Store) closeLog() error {
	if err := s.writeQueuedFrames(); err != nil {
		return err
	}
	s.reserveLogSpace(0, nil)
	if err := s.writeQueuedFrames(); !vfs.IsNoSpace(err) {
		return err
	}
	return nil
}
