package storage

import (
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/vfs"
)

const (
	checkpointFileCount = 2
	// Replay costs are in units of about 0.5 µs at 10 million keys. A checkpoint
	// starts when the log since the last one would take about 1.5 s to replay.
	updateReplayCost   = 1
	insertReplayCost   = 1
	cellsPerReplayCost = 32
	maxReplayCost      = 3 << 20
	// minCheckpointSegments is the fewest log segments between routine checkpoints.
	minCheckpointSegments = 4
	// checkpointStepBytes takes about 0.2 ms of the loop to encode.
	checkpointStepBytes = 64 << 10
	checkpointStepDelay = time.Millisecond
	// checkpointSyncFrames bounds the dirty pages on a file system without direct I/O.
	checkpointSyncFrames = 64
)

func getCheckpointName(number int) string {
	return fmt.Sprintf("checkpoint-%d", number%checkpointFileCount)
}

type checkpointState struct {
	files         [checkpointFileCount]*file
	reservedBytes int64
	// committed is the newest durable checkpoint. Its fileID is zero if there is none.
	committed root
	// replayCost is that of the operations since the last checkpoint began.
	replayCost int
	isRunning  bool
	// isRequired is set until a checkpoint has replaced damaged files or an abandoned checkpoint.
	isRequired bool
}

// checkpointWriter writes the index in key order while mutations continue. The
// result mixes states of different times; replaying the log from the segment
// that was active at its start makes it exact.
type checkpointWriter struct {
	store       *Store
	file        *file
	description root
	nextKey     string
	buffer      []byte
}

func (s *Store) estimateCheckpointBytes() int64 {
	const maxFloorBytes, maxEpochBytes = 14, 21
	size := s.index.encodedBytes + s.metadata.totalBytes +
		int64(s.index.slots.floorCount*maxFloorBytes+len(s.history.epochs)*maxEpochBytes)
	return size + size/16 + s.directory.getRootBytes() + s.directory.getFrameBytes(0)
}

func (s *Store) isCheckpointDue() bool {
	c := &s.checkpoints
	segmentCount := int64(s.log.active.id-c.committed.firstSegment) / segmentIDStep
	// The log since a checkpoint cannot be cleaned. Keep it near a quarter of the
	// live data, but the checkpoints between 1/32 and 1/4 of the bytes written.
	size := s.estimateCheckpointBytes()
	maxLogBytes := min(max(s.segments.liveBytes/4, 4*size), 32*size)
	return c.isRequired || (segmentCount > 0 && (s.space.isFull || c.replayCost >= maxReplayCost)) ||
		(segmentCount >= minCheckpointSegments && segmentCount*s.config.SegmentBytes >= maxLogBytes)
}

func (s *Store) startCheckpointIfDue() {
	c := &s.checkpoints
	if c.isRunning || !s.isCheckpointDue() {
		return
	}
	c.isRunning, c.replayCost = true, 0
	number := c.committed.fileID + 1
	writer := &checkpointWriter{store: s, file: c.files[number%checkpointFileCount], description: root{
		fileID: number, offset: s.directory.getRootBytes(), firstSegment: s.log.active.id, firstSequence: s.log.firstSequence,
	}}
	if s.isDamaged {
		writer.buffer = (&operation{kind: operationDamage, number: 1}).appendTo(nil)
	}
	for _, epoch := range s.history.epochs {
		writer.buffer = (&operation{kind: operationEpoch, number: epoch.id, extra: epoch.startHead}).appendTo(writer.buffer)
	}
	for _, item := range s.metadata.items {
		writer.buffer = (&operation{kind: operationPutMetadata, name: item.name, value: item.value}).appendTo(writer.buffer)
	}
	s.index.slots.scanSlots(allSlots, func(slot ring.Slot, state *slotState) bool {
		if state.floor > 0 {
			writer.buffer = (&operation{kind: operationFloor, span: ring.Span{First: slot}, number: state.floor}).appendTo(writer.buffer)
		}
		return true
	})
	writer.writeNextFrame()
}

// encodeKeys fills the buffer up to maxBytes, and reports whether it reached the last key.
func (w *checkpointWriter) encodeKeys(maxBytes int) bool {
	x, item := &w.store.index, operation{kind: operationState}
	// Hidden cells count as bytes, so that a step is short even if it encodes nothing.
	skippedBytes := 0
	return x.ordered.scanCells(&x.cells, w.nextKey, func(id cellID) bool {
		if len(w.buffer)+skippedBytes >= maxBytes {
			w.nextKey = x.getKey(id)
			return false
		}
		if x.isDropped(id) {
			skippedBytes += typicalStateBytes
			return true
		}
		x.loadState(id, &item.state)
		item.name, item.number = x.getKey(id), x.getLastEntry(id, w.store.history.head)
		w.buffer = item.appendTo(w.buffer)
		w.description.keyCount++
		return true
	})
}

func (w *checkpointWriter) writeNextFrame() {
	s := w.store
	stepBytes, delay := min(checkpointStepBytes, s.getStepBytes()), checkpointStepDelay
	if s.checkpoints.replayCost > maxReplayCost/2 || s.space.isFull {
		stepBytes, delay = 8*stepBytes, 0
	}
	// The margin makes a frame with a typical last key end just before a block boundary.
	isLast := w.encodeKeys(int(stepBytes - min(stepBytes/2, 256)))
	header := frameHeader{
		kind: frameCheckpoint, fileID: w.description.fileID, offset: w.description.offset, sequence: w.description.frameCount,
	}
	w.description.offset += s.directory.getFrameBytes(int64(len(w.buffer)))
	w.description.frameCount++
	next := func() { s.runAfter(delay, w.writeNextFrame) }
	if isLast {
		next = func() {
			w.description.nextSequence, w.description.head = s.log.lastSequence+1, s.history.head
			s.runWhenDurable(w.commit)
		}
	}
	w.runWrite(func() error { return s.directory.writeFrame(header, nil, w.buffer, w.file.WriteAt) }, func() {
		if w.buffer = w.buffer[:0]; isLast || w.description.frameCount%checkpointSyncFrames == 0 {
			w.syncFrames(next)
		} else {
			next()
		}
	})
}

// syncFrames runs done once the frames so far are durable. A sync that fails for lack
// of space may have lost any of them, so the checkpoint then starts again.
func (w *checkpointWriter) syncFrames(done func()) {
	s := w.store
	s.runWork(w.file.Sync, func(err error) {
		w.handleResult(err, done, func() {
			s.checkpoints.isRunning, s.checkpoints.isRequired = false, true
			s.scheduleMaintenance()
		})
	})
}

func (w *checkpointWriter) commit() {
	s := w.store
	w.runWrite(func() error { return s.directory.writeRoot(w.file, w.description) }, func() {
		s.checkpoints.committed, s.checkpoints.isRunning, s.checkpoints.isRequired = w.description, false, false
		s.counters.CheckpointCount++
		s.scheduleMaintenance()
	})
}

// runWrite repeats write while the disk is full, and then runs done.
func (w *checkpointWriter) runWrite(write func() error, done func()) {
	w.store.runWork(write, func(err error) { w.handleResult(err, done, func() { w.runWrite(write, done) }) })
}

// handleResult runs done if err is nil, and retry after a delay if the disk is full.
func (w *checkpointWriter) handleResult(err error, done, retry func()) {
	switch s := w.store; {
	case err == nil:
		done()
	case vfs.IsNoSpace(err):
		s.handleNoSpace()
		s.runAfter(s.config.RetryDelay, retry)
	default:
		s.fail("write "+getCheckpointName(int(w.description.fileID)), err)
	}
}
