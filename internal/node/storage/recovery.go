package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/node/storage/wal"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// recovery rebuilds a store's memory from the newest checkpoint and the log after it.
type recovery struct {
	store       *Store
	scanner     wal.FrameScanner
	batchBuffer []wal.Operation
	runner      index.TaskRunner
	// nextSequence is the frame that must come next.
	nextSequence  uint64
	tail          logTail
	isDamageFound bool
}

// logTail is the last log segment that holds a frame, and the state in which writing resumes there.
type logTail struct {
	segment       *segment.Segment
	isSealed      bool
	offset        int64
	firstSequence uint64
	operations    []byte
	// held starts with a frame whose values are invalid, and has the frames that directly follow it.
	held []wal.ScannedFrame
}

func (s *Store) recoverState() error {
	// Replay supersedes values, which must not start maintenance before the state is complete.
	s.isMaintenanceScheduled = true
	r := recovery{store: s, scanner: wal.FrameScanner{Directory: s.directory}, batchBuffer: make([]wal.Operation, index.PrefetchCount)}
	// A killed process may have left changes that are visible but not durable.
	// In each step, whatever recovery relies on is synced first.
	for _, step := range []func() error{s.directory.Sync, r.findCheckpoint, r.loadCheckpoint, r.replayLog} {
		if err := step(); err != nil {
			return err
		}
	}
	if err := s.directory.WriteStaleFormatCopies(); err != nil {
		return err
	}
	r.removeKeysWithoutFiles()
	s.index.BuildOrderedSets(r.runner)
	r.resumeLog()
	s.startRetention()
	s.recycleEmptySegments()
	s.isMaintenanceScheduled = false
	s.logOperation(&wal.Operation{Kind: wal.OperationEpoch, Number: s.config.Loop.Random().Uint64() | 1, Extra: s.history.GetHead()})
	return s.log.WriteQueuedFrames()
}

func (r *recovery) reportDamage(format string, arguments ...any) {
	if !r.isDamageFound {
		r.isDamageFound = true
		r.store.config.Logger.Error("data directory is damaged; keeping what is readable",
			"directory", r.store.config.Directory, "cause", fmt.Sprintf(format, arguments...))
	}
}

func (r *recovery) findCheckpoint() error {
	s, newest := r.store, wal.Root{FirstSegment: segment.FirstLogID, FirstSequence: 1}
	for _, source := range s.checkpoints.files {
		description, err := r.scanner.ReadRoot(source, 0)
		if err != nil {
			return err
		}
		if description.FileID > newest.FileID {
			newest = description
		}
	}
	s.checkpoints.durable, r.nextSequence = newest, newest.FirstSequence
	s.index.ReserveKeys(int(newest.KeyCount))
	r.runner.IsConcurrent = newest.Offset >= minConcurrentBytes
	return nil
}

// loadCheckpoint loads the checkpoint's parts and the retained entries that precede it.
func (r *recovery) loadCheckpoint() error {
	s, description := r.store, r.store.checkpoints.durable
	if description.FileID == 0 {
		return nil
	}
	source, start := s.checkpoints.files[description.FileID%checkpointFileCount], wal.GetRootBytes(s.directory)
	parts := make([]*checkpointPart, min(1+description.Offset/s.config.SegmentBytes, index.MaxPartCount))
	partBytes := s.directory.AlignUp(description.Offset/int64(len(parts)) + 1)
	var err error
	r.runner.RunTasks(len(parts)+1, func(position int) {
		if position == len(parts) {
			err = r.loadRetainedLog()
			return
		}
		partStart := start + int64(position)*partBytes
		parts[position] = s.loadCheckpointPart(source, description.FileID, partStart, min(partStart+partBytes, description.Offset))
	})
	for _, part := range parts {
		err = cmp.Or(err, part.readErr)
	}
	if err != nil {
		return err
	}
	r.applyParts(parts, description)
	s.checkpoints.replayCost = 0
	return source.Sync()
}

func (r *recovery) applyParts(parts []*checkpointPart, description wal.Root) {
	name := getCheckpointName(int(description.FileID))
	var ordered []*index.Part
	var frameCount uint64
	var previousKey []byte
	for _, part := range parts {
		if frameCount += part.frameCount; part.decodeErr != nil {
			r.reportDamage("%s: %v", name, part.decodeErr)
		}
		switch firstKey, lastKey := part.keys.GetKeyRange(); {
		case firstKey == nil:
		case bytes.Compare(firstKey, previousKey) <= 0:
			r.reportDamage("%s has key %q out of order", name, firstKey)
		default:
			ordered, previousKey = append(ordered, part.keys), lastKey
			for _, holder := range part.segments.GetSegments() {
				r.store.segments.RetainValues(holder.ID, holder.LiveBytes)
			}
		}
	}
	if frameCount != description.FrameCount {
		r.reportDamage("%s has %d intact frames, expected %d", name, frameCount, description.FrameCount)
	}
	r.store.index.MergeParts(ordered, r.runner)
	for _, part := range parts {
		r.applyOperations(part.deferred, nil)
	}
}

// listLogSegments returns the log segments from first to before end that have a file, in order.
func (r *recovery) listLogSegments(first, end segment.ID) []*segment.Segment {
	// OpenSpace listed the segments in name order.
	return slices.DeleteFunc(slices.Clone(r.store.segments.GetSegments()), func(listed *segment.Segment) bool {
		return !listed.ID.IsLog() || listed.File == nil || listed.ID < first || listed.ID >= end
	})
}

func (r *recovery) loadRetainedLog() error {
	end := r.store.checkpoints.durable.FirstSegment
	for _, source := range r.listLogSegments(r.store.getOldestRetainedSegment(end), end) {
		if err := r.loadRetainedEntries(source); isBadBlock(err) {
			// The checkpoint has the effect of these entries. A neighbor whose cursor precedes them resyncs.
			r.store.config.Logger.Error("retained log segment is unreadable; truncating the retained log", "file", source.ID.GetName(), "error", err)
			r.store.history.TruncateThrough(math.MaxUint64)
			source.HasBadBlock = true
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (r *recovery) applyOperations(operations []byte, source *segment.Segment) {
	if err := wal.DecodeOperations(operations, r.batchBuffer, func(changes []wal.Operation) {
		r.store.PrefetchKeysForChange(len(changes), func(position int) string { return changes[position].Name })
		for position := range changes {
			r.store.applyOperation(&changes[position], source)
		}
	}); err != nil {
		r.reportDamage("%v", err)
	}
}

func (r *recovery) replayLog() error {
	s, checkpoint := r.store, r.store.checkpoints.durable
	for _, source := range r.listLogSegments(checkpoint.FirstSegment, math.MaxUint32) {
		if err := r.replaySegment(source); err != nil {
			return err
		}
	}
	if r.nextSequence < checkpoint.NextSequence {
		r.reportDamage("the log ends before frame %d, and the checkpoint needs frame %d", r.nextSequence, checkpoint.NextSequence-1)
		r.nextSequence = checkpoint.NextSequence
	}
	if s.history.GetHead() < checkpoint.Head {
		s.history.ResetEntries(checkpoint.Head)
	}
	return nil
}

// readFooter passes the footer of the log segment with id to visit, and reports whether file has an intact one.
func readFooter(scanner *wal.FrameScanner, id segment.ID, file *datadir.File, visit func(wal.Root, []byte)) (isFound bool, err error) {
	description, err := scanner.ReadRoot(file, uint32(id))
	if err != nil || description.FileID == 0 {
		return false, err
	}
	err = scanner.ScanFrames(file, wal.FrameFooter, description.FileID, description.Offset, description.Offset+1, func(frame *wal.ScannedFrame) {
		if isFound = frame.IsIntact; isFound {
			visit(description, frame.Operations)
		}
	})
	return isFound, err
}

func (r *recovery) scanLogFrames(source *segment.Segment, visit func(*wal.ScannedFrame)) error {
	return r.scanner.ScanFrames(source.File, wal.FrameLog, uint32(source.ID), wal.GetRootBytes(r.store.directory), source.FileBytes, visit)
}

// loadRetainedEntries reads the entries of a segment that precedes the checkpoint.
// Corruption here only shortens the retained log.
func (r *recovery) loadRetainedEntries(source *segment.Segment) error {
	appendEntries := func(_ wal.Root, operations []byte) {
		// An invalid operation leaves a gap in the entry numbers, which AppendEntry handles.
		_ = wal.DecodeOperations(operations, r.batchBuffer, func(changes []wal.Operation) {
			for position := range changes {
				if change := &changes[position]; change.IsEntry() {
					r.store.history.AppendEntry(change, ring.HashKey(change.Name))
					source.LastEntry = change.Number
				} else if change.Kind == wal.OperationDamage && change.Number != 0 {
					r.store.history.TruncateThrough(math.MaxUint64)
				}
			}
		})
	}
	if isFound, err := readFooter(&r.scanner, source.ID, source.File, appendEntries); isFound || err != nil {
		return err
	}
	// A frame written while an earlier one was lost was never applied; see replayFrame.
	var nextSequence uint64
	return r.scanLogFrames(source, func(frame *wal.ScannedFrame) {
		if frame.IsIntact && (frame.Sequence == nextSequence || frame.UndurableCount == 0) {
			nextSequence = frame.Sequence + 1
			appendEntries(wal.Root{}, frame.Operations)
		}
	})
}

func (r *recovery) replaySegment(source *segment.Segment) error {
	isFound, err := readFooter(&r.scanner, source.ID, source.File, func(description wal.Root, operations []byte) {
		if description.FirstSequence != r.nextSequence {
			r.reportDamage("%s starts with frame %d, expected %d", source.ID.GetName(), description.FirstSequence, r.nextSequence)
		}
		r.applyOperations(operations, source)
		r.nextSequence, r.tail = description.NextSequence, logTail{segment: source, isSealed: true}
	})
	if isFound || err != nil {
		return err
	}
	if err := source.File.Sync(); err != nil {
		return err
	}
	return r.scanLogFrames(source, func(frame *wal.ScannedFrame) { r.replayFrame(source, frame) })
}

// replayFrame applies frame if it continues the log. A missing frame is a torn
// tail unless a later frame was written after that frame became durable. For example, frame 8 is missing and frame 9 is intact.
// If 9 was written while only 7 was durable, a crash can have torn 8, and the log ends at 7. If 8 was durable by then, the log is corrupt.
// A frame that is then known to be durable costs only its corrupt values, which have checksums of their own.
func (r *recovery) replayFrame(source *segment.Segment, frame *wal.ScannedFrame) {
	if r.tail.segment != source {
		r.tail = logTail{segment: source, firstSequence: r.nextSequence}
	}
	// After a torn tail, the next process repeats its sequence numbers.
	if frame.Offset != r.tail.offset || frame.Sequence != r.nextSequence+uint64(len(r.tail.held)) {
		r.tail.held = nil
	}
	r.tail.offset = frame.EndOffset
	durableEnd := frame.Sequence - uint64(frame.UndurableCount)
	for ; len(r.tail.held) > 0 && (r.tail.held[0].IsIntact || r.nextSequence < durableEnd); r.tail.held = r.tail.held[1:] {
		r.applyFrame(source, &r.tail.held[0])
	}
	if durableEnd > r.nextSequence {
		r.reportDamage("%s continues with frame %d at offset %d, expected %d", source.ID.GetName(), frame.Sequence, frame.Offset, r.nextSequence)
		r.nextSequence = frame.Sequence
	}
	switch {
	case frame.IsIntact && frame.Sequence == r.nextSequence:
		r.applyFrame(source, frame)
	case frame.HasIntactOperations() && frame.Sequence == r.nextSequence+uint64(len(r.tail.held)):
		held := *frame
		held.Operations = bytes.Clone(frame.Operations)
		r.tail.held = append(r.tail.held, held)
	}
}

func (r *recovery) applyFrame(source *segment.Segment, frame *wal.ScannedFrame) {
	r.nextSequence++
	r.tail.operations = append(r.tail.operations, frame.Operations...)
	r.applyOperations(frame.Operations, source)
}

// removeKeysWithoutFiles removes the keys that have a value in a missing segment.
func (r *recovery) removeKeysWithoutFiles() {
	s := r.store
	if !slices.ContainsFunc(s.segments.GetSegments(), func(listed *segment.Segment) bool { return listed.File == nil && listed.LiveBytes > 0 }) {
		return
	}
	var state index.State
	s.index.ScanCells(func(id index.CellID) {
		s.index.LoadState(id, &state)
		var missingID segment.ID
		state.ScanExtents(nil, func(extent index.Extent) {
			if s.segments.FindSegment(extent.Location.GetSegmentID()).File == nil {
				missingID = extent.Location.GetSegmentID()
			}
		})
		if missingID != 0 {
			r.reportDamage("%s is missing", missingID.GetName())
			s.removeCell(id)
		}
	})
}

// resumeLog sets the position of the next frame and of the next moved value.
func (r *recovery) resumeLog() {
	s := r.store
	unusedLogID := s.checkpoints.durable.FirstSegment + segment.IDStep
	s.cleaner.nextID = segment.FirstDataID
	for _, listed := range s.segments.GetSegments() {
		if listed.ID.IsLog() {
			unusedLogID = max(unusedLogID, listed.ID+segment.IDStep)
		} else {
			s.cleaner.nextID, listed.CreatedDuring = max(s.cleaner.nextID, listed.ID+segment.IDStep), 0
		}
	}
	tail := wal.Resumption{NextSequence: r.nextSequence}
	switch {
	case r.isDamageFound:
		// The damaged files stay as they are until a checkpoint replaces them.
		tail.Segment = unusedLogID
	case r.tail.segment == nil:
		tail.Segment = s.checkpoints.durable.FirstSegment
	case r.tail.isSealed:
		tail.Segment = r.tail.segment.ID + segment.IDStep
	default:
		tail.Segment, tail.Offset, tail.FirstSequence, tail.Operations = r.tail.segment.ID, r.tail.offset, r.tail.firstSequence, r.tail.operations
	}
	s.log.Resume(tail)
	if r.isDamageFound {
		s.checkpoints.isRequired = true
		s.logOperation(&wal.Operation{Kind: wal.OperationDamage, Number: 1})
	}
}
