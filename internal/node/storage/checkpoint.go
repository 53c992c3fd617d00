package storage

import (
	"fmt"
	"math"
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/node/storage/wal"
	"github.com/helmsgate/ringkv/internal/protocol/footprint"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

const (
	checkpointFileCount = footprint.CheckpointFileCount
	// Replay costs are in units of about 0.5 µs at 10 million keys. A checkpoint
	// starts when the log since the last one would take about 1.5 s to replay.
	updateReplayCost   = 1
	insertReplayCost   = 1
	cellsPerReplayCost = 32
	maxReplayCost      = 3 << 20
	// Until bulkPause after a batch of minBulkRecords, a routine checkpoint waits for bulkReplayFactor times as much
	// log. It would compete with the transfer for the loop, and be outdated at once.
	minBulkRecords   = 16
	bulkPause        = 500 * time.Millisecond
	bulkReplayFactor = 8
	// minCheckpointSegments is the fewest log segments between routine checkpoints.
	minCheckpointSegments = 4
	// A frame of checkpointStepBytes is encoded in slices, each about 0.05 ms of the loop.
	checkpointSliceBytes = 8 << 10
	checkpointStepBytes  = 64 << 10
	checkpointStepDelay  = 500 * time.Microsecond
	// checkpointSyncFrames bounds the dirty pages on a file system without direct I/O.
	checkpointSyncFrames = 64
)

func getCheckpointName(number int) string {
	return fmt.Sprintf("checkpoint-%d", number%checkpointFileCount)
}

type checkpointPhase uint8

const (
	checkpointIdle checkpointPhase = iota
	// checkpointAllocating extends the files. Allocation may write zeros, so it excludes a checkpoint.
	checkpointAllocating
	// checkpointWriting overwrites the file that does not hold the durable checkpoint.
	checkpointWriting
)

// checkpointer owns the checkpoint files, and decides when to write one.
type checkpointer struct {
	store         *Store
	phase         checkpointPhase
	files         [checkpointFileCount]*datadir.File
	reservedBytes int64
	// durable is the newest durable checkpoint. Its FileID is zero if there is none.
	durable wal.Root
	// replayCost is the cost of replaying the operations since the last checkpoint began.
	replayCost     int
	completedCount int64
	// isRequired is set until a checkpoint has replaced damaged files or an abandoned checkpoint.
	isRequired bool
	// A durable checkpoint leaves a start to read damaged files if its FileID is below minFileID, or its FirstSegment below minFirstSegment.
	minFileID       uint32
	minFirstSegment segment.ID
	// bulkTimer is set until bulkPause after the last bulk append.
	bulkTimer eventloop.Timer
}

// checkpointWriter writes the index in key order while mutations continue. The
// result mixes states of different times; replaying the log from the segment
// that was active at its start makes it exact. For example, the writer has passed key "a" when
// "a" and then "z" change. The checkpoint has only the new "z", and the replay adds the new "a".
type checkpointWriter struct {
	store       *Store
	file        *datadir.File
	description wal.Root
	// The metadata from nextName on precedes the keys from nextKey on.
	nextName, nextKey string
	hasAllMetadata    bool
	buffer            []byte
}

func (c *checkpointer) estimateBytes() int64 {
	s := c.store
	const maxFloorBytes, maxEpochBytes = 14, 21
	size := s.index.GetEncodedBytes() + s.metadata.totalBytes + int64(s.index.GetFloorCount()*maxFloorBytes+len(s.history.GetEpochs())*maxEpochBytes)
	return size + size/16 + wal.GetRootBytes(s.directory) + wal.GetFrameBytes(s.directory, 0)
}

func (c *checkpointer) openFiles() error {
	c.reservedBytes = math.MaxInt64
	for number := range c.files {
		opened, size, err := c.store.directory.OpenFile(getCheckpointName(number))
		if err != nil {
			return err
		}
		c.files[number], c.reservedBytes = opened, min(c.reservedBytes, size)
	}
	return nil
}

// computeReserveBytes leaves room for metadata, which keeps growing on a full disk.
func (c *checkpointer) computeReserveBytes() int64 {
	return c.estimateBytes() + c.store.config.SegmentBytes/4
}

// hasHeadroom reports whether further keys leave half of the room for metadata.
func (c *checkpointer) hasHeadroom() bool {
	return c.reservedBytes >= c.estimateBytes()+c.store.config.SegmentBytes/8
}

// GetMissingBytes implements [segment.Reservation].
func (c *checkpointer) GetMissingBytes() int64 {
	if c.reservedBytes >= c.computeReserveBytes() {
		return 0
	}
	return checkpointFileCount * (c.computeAllocationBytes() - c.reservedBytes)
}

func (c *checkpointer) computeAllocationBytes() int64 {
	return datadir.AlignUp(c.computeReserveBytes()*9/8, c.store.segments.GetStepBytes())
}

// AllocateSpace implements [segment.Reservation]. It keeps both files large enough,
// because a full disk can free no log segment without a checkpoint.
func (c *checkpointer) AllocateSpace() bool {
	if c.phase != checkpointIdle {
		return false
	}
	c.phase = checkpointAllocating
	size := c.computeAllocationBytes()
	c.store.space.RunStep("allocate the checkpoint files", func() error {
		for _, target := range c.files {
			if err := target.AllocateDurably(size); err != nil {
				return err
			}
		}
		return nil
	}, func(isSuccess bool) {
		if isSuccess {
			c.reservedBytes = size
		}
		c.phase = checkpointIdle
		c.store.scheduleMaintenance()
	})
	return true
}

func (c *checkpointer) postponeRoutine() {
	if c.bulkTimer != nil {
		c.bulkTimer.Stop()
	}
	c.bulkTimer = c.store.executor.RunAfter(bulkPause, func() {
		c.bulkTimer = nil
		c.store.scheduleMaintenance()
	})
}

// replaceDurable makes a successor of the durable checkpoint due.
func (c *checkpointer) replaceDurable() {
	c.replaceFile(c.durable.FileID + 1)
}

// replaceFile makes checkpoints due until one has overwritten the file of the checkpoints with the parity of number.
func (c *checkpointer) replaceFile(number uint32) {
	fileID := c.durable.FileID + 1
	if fileID%checkpointFileCount != number%checkpointFileCount {
		fileID++
	}
	c.minFileID = max(c.minFileID, fileID)
	c.store.scheduleMaintenance()
}

// replaceLog makes a checkpoint due after which a start replays no log segment up to last.
func (c *checkpointer) replaceLog(last segment.ID) {
	c.minFirstSegment = max(c.minFirstSegment, last+segment.IDStep)
	c.store.scheduleMaintenance()
}

func (c *checkpointer) canReplaceDamage() bool {
	return c.durable.FileID < c.minFileID || c.durable.FirstSegment < c.minFirstSegment && c.store.log.GetActive().ID >= c.minFirstSegment
}

func (c *checkpointer) isDue() bool {
	s := c.store
	segmentCount := int64(s.log.GetActive().ID-c.durable.FirstSegment) / segment.IDStep
	// The log since a checkpoint cannot be cleaned. Keep it near a quarter of the
	// live data, but the checkpoints between 1/32 and 1/4 of the bytes written. Spare space makes them rarer still.
	size := c.estimateBytes()
	maxLogBytes := max(min(max(s.segments.GetLiveBytes()/4, 4*size), 32*size), s.space.GetSpareGarbageBytes()/4)
	replayLimit := maxReplayCost
	if c.bulkTimer != nil {
		maxLogBytes, replayLimit = bulkReplayFactor*maxLogBytes, bulkReplayFactor*replayLimit
	}
	// On a small disk, the log leaves as much again for what is written until the cleaner has freed it.
	maxLogBytes = min(maxLogBytes, s.space.GetFreeBytes())
	return c.isRequired || c.canReplaceDamage() || (segmentCount > 0 && (s.space.IsFull() || c.replayCost >= replayLimit)) ||
		(segmentCount >= minCheckpointSegments && segmentCount*s.config.SegmentBytes >= maxLogBytes)
}

func (c *checkpointer) startIfDue() {
	s := c.store
	if s.log.GetActive().ID < c.minFirstSegment {
		s.log.RotateIfReady()
	}
	if c.phase != checkpointIdle || !c.isDue() {
		return
	}
	c.phase, c.replayCost = checkpointWriting, 0
	number := c.durable.FileID + 1
	writer := &checkpointWriter{store: s, file: c.files[number%checkpointFileCount], description: wal.Root{
		FileID: number, Offset: wal.GetRootBytes(s.directory), FirstSegment: s.log.GetActive().ID, FirstSequence: s.log.GetFirstSequence(),
	}}
	if s.isDamaged {
		writer.buffer = (&wal.Operation{Kind: wal.OperationDamage, Number: 1}).AppendTo(nil)
	}
	for _, epoch := range s.history.GetEpochs() {
		writer.buffer = (&wal.Operation{Kind: wal.OperationEpoch, Number: epoch.ID, Extra: epoch.StartHead}).AppendTo(writer.buffer)
	}
	s.index.ScanSlotSummaries(index.AllSlots, func(slot ring.Slot, _ SlotSummary, floor uint64) bool {
		if floor > 0 {
			writer.buffer = (&wal.Operation{Kind: wal.OperationFloor, Span: ring.Span{First: slot}, Number: floor}).AppendTo(writer.buffer)
		}
		return true
	})
	writer.writeNextFrame()
}

// encodeMetadata fills the buffer up to maxBytes, and reports whether it has reached the last name.
func (w *checkpointWriter) encodeMetadata(maxBytes int) bool {
	if w.hasAllMetadata {
		return true
	}
	w.hasAllMetadata = true
	w.store.metadata.values.Ascend(w.nextName, func(name string, value []byte) bool {
		if len(w.buffer) >= maxBytes {
			w.nextName, w.hasAllMetadata = name, false
		} else {
			w.buffer = (&wal.Operation{Kind: wal.OperationPutMetadata, Name: name, Value: value}).AppendTo(w.buffer)
		}
		return w.hasAllMetadata
	})
	return w.hasAllMetadata
}

// encodeKeys fills the buffer up to maxBytes, and reports whether it reached the last key.
func (w *checkpointWriter) encodeKeys(maxBytes int) bool {
	x, item := &w.store.index, wal.Operation{Kind: wal.OperationState}
	// Hidden cells count as bytes, so that a step is short even if it encodes nothing.
	skippedBytes := 0
	return x.ScanKeys(w.nextKey, func(id index.CellID) bool {
		if len(w.buffer)+skippedBytes >= maxBytes {
			w.nextKey = x.GetKey(id)
			return false
		}
		if !x.IsVisible(id) {
			skippedBytes += footprint.CheckpointStateBytes
			return true
		}
		x.LoadState(id, &item.State)
		item.Name, item.Number = x.BorrowKey(id), x.GetLastEntry(id, w.store.history.GetHead())
		w.buffer = item.AppendTo(w.buffer)
		w.description.KeyCount++
		return true
	})
}

func (w *checkpointWriter) writeNextFrame() {
	s := w.store
	stepBytes, delay := min(checkpointStepBytes, s.segments.GetStepBytes()), checkpointStepDelay
	sliceEnd := len(w.buffer) + checkpointSliceBytes
	if s.checkpoints.replayCost > maxReplayCost/2 || s.space.IsNearlyFull() {
		stepBytes, delay, sliceEnd = 8*stepBytes, 0, math.MaxInt
	}
	// The margin makes a frame with a typical last key end just before a block boundary.
	frameEnd := int(stepBytes - min(stepBytes/2, 256))
	isLast := w.encodeMetadata(min(sliceEnd, frameEnd)) && w.encodeKeys(min(sliceEnd, frameEnd))
	if !isLast && len(w.buffer) < frameEnd && len(w.buffer) >= sliceEnd {
		s.executor.RunAfter(0, w.writeNextFrame)
		return
	}
	header := wal.FrameHeader{
		Kind: wal.FrameCheckpoint, FileID: w.description.FileID, Offset: w.description.Offset, Sequence: w.description.FrameCount,
	}
	w.description.Offset += wal.GetFrameBytes(s.directory, int64(len(w.buffer)))
	w.description.FrameCount++
	next := func() { s.executor.RunAfter(delay, w.writeNextFrame) }
	if isLast {
		next = func() {
			w.description.NextSequence, w.description.Head = s.log.GetLastSequence()+1, s.history.GetHead()
			s.log.RunWhenDurable(w.publish)
		}
	}
	w.runWrite(func() error { return wal.WriteFrame(s.directory, header, w.buffer, w.file.WriteAt) }, func() {
		if w.buffer = w.buffer[:0]; isLast || w.description.FrameCount%checkpointSyncFrames == 0 {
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
	s.executor.RunWork(w.file.Sync, func(err error) {
		w.handleResult(err, done, func() {
			s.checkpoints.phase, s.checkpoints.isRequired = checkpointIdle, true
			s.scheduleMaintenance()
		})
	})
}

func (w *checkpointWriter) publish() {
	s := w.store
	w.runWrite(func() error { return wal.WriteRoot(s.directory, w.description, w.file.WriteDurableAt) }, func() {
		s.checkpoints.durable, s.checkpoints.phase, s.checkpoints.isRequired = w.description, checkpointIdle, false
		s.checkpoints.completedCount++
		s.scheduleMaintenance()
	})
}

// runWrite repeats write while the disk is full, and then runs done.
func (w *checkpointWriter) runWrite(write func() error, done func()) {
	w.store.executor.RunWork(write, func(err error) { w.handleResult(err, done, func() { w.runWrite(write, done) }) })
}

// handleResult runs done if err is nil, and retry after a delay if the disk is full.
func (w *checkpointWriter) handleResult(err error, done, retry func()) {
	switch s := w.store; {
	case err == nil:
		done()
	case vfs.IsNoSpace(err):
		s.space.HandleNoSpace(err)
		// Metadata has outgrown the file. Without a checkpoint, the log would use up the whole reserve.
		if w.description.Offset > s.checkpoints.reservedBytes && !vfs.IsOutOfDescriptors(err) {
			s.space.ReleaseSpareFile()
		}
		s.executor.RunAfter(s.config.RetryDelay, retry)
	default:
		s.executor.Fail("write "+getCheckpointName(int(w.description.FileID)), err)
	}
}
