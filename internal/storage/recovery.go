package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/ring"
)

// recovery rebuilds a store's memory from the newest checkpoint and the log after it.
type recovery struct {
	store       *Store
	scanner     frameScanner
	batchBuffer []operation
	runner      taskRunner
	// ranges describes the keys that came from the checkpoint.
	ranges []keyRange
	// nextSequence is the commit that must come next.
	nextSequence  uint64
	tail          logTail
	isDamageFound bool
}

// logTail is the last log segment that holds a frame, and the state in which writing resumes there.
type logTail struct {
	segment       *segment
	isSealed      bool
	offset        int64
	firstSequence uint64
	operations    []byte
}

func (s *Store) recoverState() error {
	// Replay supersedes values, which must not start maintenance before the state is complete.
	s.segments.isMaintenanceScheduled = true
	s.index.phase = phaseReplay
	r := recovery{store: s, scanner: frameScanner{directory: s.directory}, batchBuffer: make([]operation, prefetchCount)}
	for _, step := range []func() error{r.openFiles, r.findCheckpoint, r.loadCheckpoint, r.replayLog} {
		if err := step(); err != nil {
			return err
		}
	}
	r.removeKeysWithoutFiles()
	s.index.buildOrderedSets(r.ranges, r.runner)
	r.resumeLog()
	// On a full disk, the reserve may consist of empty segments that still have their old names.
	s.space.isFull = s.space.freeBytes < s.config.SegmentBytes && len(s.space.pool) < reserveFileCount
	s.recycleEmptySegments()
	s.segments.isMaintenanceScheduled = false
	s.commitOperation(&operation{kind: operationEpoch, number: s.config.Loop.Random().Uint64() | 1, extra: s.history.head})
	return s.writeQueuedFrames()
}

func (r *recovery) reportDamage(format string, arguments ...any) {
	if !r.isDamageFound {
		r.isDamageFound = true
		r.store.config.Logger.Error("data directory is damaged; keeping what is readable",
			"directory", r.store.config.Directory, "cause", fmt.Sprintf(format, arguments...))
	}
}

func (r *recovery) openSizedFile(name string) (*file, int64, error) {
	opened, err := r.store.directory.openFile(name)
	if err != nil {
		return nil, 0, err
	}
	size, err := opened.GetSize()
	return opened, size, err
}

func (r *recovery) openFiles() (err error) {
	s := r.store
	for _, name := range s.directory.initialNames {
		id, isSegment := parseSegmentName(name)
		var number int
		if !isSegment {
			if _, err := fmt.Sscanf(name, freeFileFormat, &number); !strings.HasPrefix(name, "free-") || err != nil {
				continue
			}
		}
		opened, size, err := r.openSizedFile(name)
		if err != nil {
			return err
		}
		switch {
		case isSegment && size == 0:
			// A full disk gave it no space. A spare file can take its place.
			if err := s.directory.removeFile(name, opened); err != nil {
				return err
			}
		case isSegment:
			s.attachFile(s.segments.ensureSegment(id), opened, size)
		default:
			s.space.nextFileNumber = max(s.space.nextFileNumber, number)
			s.addToPool(&poolFile{name: name, file: opened, fileBytes: size})
		}
	}
	s.checkpoints.reservedBytes = math.MaxInt64
	for index := range s.checkpoints.files {
		opened, size, err := r.openSizedFile(getCheckpointName(index))
		if err != nil {
			return err
		}
		s.checkpoints.files[index], s.checkpoints.reservedBytes = opened, min(s.checkpoints.reservedBytes, size)
	}
	if s.space.freeBytes, err = s.config.FS.GetFreeBytes(s.config.Directory); err != nil {
		return err
	}
	s.space.lastAssignTime = s.config.Loop.Now()
	// A killed process may have left changes that are visible but not durable.
	// Here and below, whatever recovery relies on is synced first.
	return s.config.FS.SyncDirectory(s.config.Directory)
}

func (r *recovery) findCheckpoint() error {
	s, newest := r.store, root{firstSegment: firstLogSegment, firstSequence: 1}
	for _, source := range s.checkpoints.files {
		description, err := r.scanner.readRoot(source, 0)
		if err != nil {
			return err
		}
		if description.fileID > newest.fileID {
			newest = description
		}
	}
	s.checkpoints.committed, r.nextSequence = newest, newest.firstSequence
	s.index.byHash.reserveKeys(int(newest.keyCount))
	r.runner.isConcurrent = newest.offset >= minConcurrentBytes
	return nil
}

// loadCheckpoint loads the checkpoint's parts and the retained entries that precede it.
func (r *recovery) loadCheckpoint() error {
	s, description := r.store, r.store.checkpoints.committed
	if description.fileID == 0 {
		return nil
	}
	source, start := s.checkpoints.files[description.fileID%checkpointFileCount], s.directory.getRootBytes()
	parts := make([]*checkpointPart, min(1+description.offset/s.config.SegmentBytes, maxPartCount))
	partBytes := alignUp(description.offset/int64(len(parts))+1, s.directory.blockBytes)
	var err error
	r.runner.runTasks(len(parts)+1, func(index int) {
		if index == len(parts) {
			err = r.loadRetainedLog()
			return
		}
		partStart := start + int64(index)*partBytes
		parts[index] = &checkpointPart{}
		parts[index].loadFrames(source, description.fileID, partStart, min(partStart+partBytes, description.offset))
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

func (r *recovery) applyParts(parts []*checkpointPart, description root) {
	name := getCheckpointName(int(description.fileID))
	var ordered []*checkpointPart
	var frameCount uint64
	for _, part := range parts {
		if frameCount += part.frameCount; part.decodeErr != nil {
			r.reportDamage("%s: %v", name, part.decodeErr)
		}
		switch {
		case part.firstKey == nil:
		case len(ordered) > 0 && bytes.Compare(part.firstKey, ordered[len(ordered)-1].lastKey) <= 0:
			r.reportDamage("%s has key %q out of order", name, part.firstKey)
		default:
			ordered = append(ordered, part)
		}
	}
	if frameCount != description.frameCount {
		r.reportDamage("%s has %d intact frames, expected %d", name, frameCount, description.frameCount)
	}
	r.store.mergeParts(ordered, r.runner)
	for _, part := range ordered {
		r.ranges = append(r.ranges, keyRange{lowerBound: part.firstKey, firstChunk: part.firstChunk})
	}
	for _, part := range parts {
		r.applyOperations(part.deferred, nil)
	}
}

// listLogSegments returns the log segments from first to before end that have a file, in order.
func (r *recovery) listLogSegments(first, end segmentID) []*segment {
	// openFiles listed the segments in name order.
	return slices.DeleteFunc(slices.Clone(r.store.segments.list), func(listed *segment) bool {
		return !listed.id.isLog() || listed.file == nil || listed.id < first || listed.id >= end
	})
}

func (r *recovery) loadRetainedLog() error {
	end := r.store.checkpoints.committed.firstSegment
	for _, source := range r.listLogSegments(r.store.getOldestRetainedSegment(end), end) {
		if err := r.loadRetainedEntries(source); err != nil {
			return err
		}
	}
	return nil
}

func (r *recovery) applyOperations(operations []byte, source *segment) {
	if err := decodeOperations(operations, r.batchBuffer, func(changes []operation) {
		r.store.PrefetchKeysForChange(len(changes), func(index int) string { return changes[index].name })
		for index := range changes {
			r.store.applyOperation(&changes[index], source)
		}
	}); err != nil {
		r.reportDamage("%v", err)
	}
}

func (r *recovery) replayLog() error {
	s, checkpoint := r.store, r.store.checkpoints.committed
	for _, source := range r.listLogSegments(checkpoint.firstSegment, math.MaxUint32) {
		if err := r.replaySegment(source); err != nil {
			return err
		}
	}
	if r.nextSequence < checkpoint.nextSequence {
		r.reportDamage("the log ends before commit %d, and the checkpoint needs commit %d", r.nextSequence, checkpoint.nextSequence-1)
		r.nextSequence = checkpoint.nextSequence
	}
	if s.history.head < checkpoint.head {
		s.history.resetEntries(checkpoint.head)
	}
	return nil
}

// readFooter passes the footer of source to visit, and reports whether there is an intact one.
func (r *recovery) readFooter(source *segment, visit func(root, []byte)) (isFound bool, err error) {
	description, err := r.scanner.readRoot(source.file, uint32(source.id))
	if err != nil || description.fileID == 0 {
		return false, err
	}
	err = r.scanner.scanFrames(source.file, frameFooter, description.fileID, description.offset, description.offset+1, func(frame *scannedFrame) {
		if isFound = frame.isIntact; isFound {
			visit(description, frame.operations)
		}
	})
	return isFound, err
}

func (r *recovery) scanCommits(source *segment, visit func(*scannedFrame)) error {
	return r.scanner.scanFrames(source.file, frameCommit, uint32(source.id), r.store.directory.getRootBytes(), source.fileBytes, visit)
}

// loadRetainedEntries reads the entries of a segment that precedes the checkpoint.
// Corruption here only shortens the retained log.
func (r *recovery) loadRetainedEntries(source *segment) error {
	appendEntries := func(_ root, operations []byte) {
		// An invalid operation leaves a gap in the entry numbers, which appendEntry handles.
		_ = decodeOperations(operations, r.batchBuffer, func(changes []operation) {
			for index := range changes {
				if change := &changes[index]; change.kind == operationEntry {
					r.store.history.appendEntry(change, ring.HashKey(change.name))
					source.lastEntry = change.number
				}
			}
		})
	}
	if isFound, err := r.readFooter(source, appendEntries); isFound || err != nil {
		return err
	}
	// A frame written while an earlier one was lost was never applied; see replayCommit.
	var nextSequence uint64
	return r.scanCommits(source, func(frame *scannedFrame) {
		if frame.isIntact && (frame.sequence == nextSequence || frame.undurableCount == 0) {
			nextSequence = frame.sequence + 1
			appendEntries(root{}, frame.operations)
		}
	})
}

func (r *recovery) replaySegment(source *segment) error {
	isFound, err := r.readFooter(source, func(description root, operations []byte) {
		if description.firstSequence != r.nextSequence {
			r.reportDamage("%s starts with commit %d, expected %d", source.id.getName(), description.firstSequence, r.nextSequence)
		}
		r.applyOperations(operations, source)
		r.nextSequence, r.tail = description.nextSequence, logTail{segment: source, isSealed: true}
	})
	if isFound || err != nil {
		return err
	}
	if err := source.file.Sync(); err != nil {
		return err
	}
	return r.scanCommits(source, func(frame *scannedFrame) { r.replayCommit(source, frame) })
}

// replayCommit applies frame if it continues the log. A missing commit is a torn
// tail unless a later frame was written after that commit became durable.
func (r *recovery) replayCommit(source *segment, frame *scannedFrame) {
	if r.tail.segment != source {
		r.tail = logTail{segment: source, firstSequence: r.nextSequence}
	}
	r.tail.offset = frame.endOffset
	if frame.sequence-uint64(frame.undurableCount) > r.nextSequence {
		r.reportDamage("%s continues with commit %d at offset %d, expected %d", source.id.getName(), frame.sequence, frame.offset, r.nextSequence)
		r.nextSequence = frame.sequence
	}
	if frame.isIntact && frame.sequence == r.nextSequence {
		r.nextSequence++
		r.tail.operations = append(r.tail.operations, frame.operations...)
		r.applyOperations(frame.operations, source)
	}
}

// removeKeysWithoutFiles removes the keys that have a value in a missing segment.
func (r *recovery) removeKeysWithoutFiles() {
	s := r.store
	if !slices.ContainsFunc(s.segments.list, func(listed *segment) bool { return listed.file == nil && listed.liveBytes > 0 }) {
		return
	}
	var state keyState
	s.index.cells.scanCells(firstCellID, math.MaxInt, func(id cellID, _ cell) {
		s.index.loadState(id, &state)
		for index := range state.getRecordCount() {
			if target := state.getLocation(index); target != 0 && s.segments.byID[target.getSegmentID()].file == nil {
				r.reportDamage("%s is missing", target.getSegmentID().getName())
				s.removeCell(id)
				return
			}
		}
	})
}

// resumeLog sets the position of the next commit and of the next moved value.
func (r *recovery) resumeLog() {
	s, w := r.store, &r.store.log
	w.lastSequence, w.durableSequence = r.nextSequence-1, r.nextSequence-1
	unusedLogID := s.checkpoints.committed.firstSegment + segmentIDStep
	s.cleaner.nextID = firstDataSegment
	for _, listed := range s.segments.list {
		if listed.id.isLog() {
			unusedLogID = max(unusedLogID, listed.id+segmentIDStep)
		} else {
			s.cleaner.nextID, listed.createdDuring = max(s.cleaner.nextID, listed.id+segmentIDStep), 0
		}
	}
	switch {
	case r.isDamageFound:
		// The damaged files stay as they are until a checkpoint replaces them.
		s.checkpoints.isRequired = true
		s.history.resetEntries(s.history.head)
		s.activateSegment(unusedLogID)
		s.commitOperation(&operation{kind: operationDamage, number: 1})
	case r.tail.segment == nil:
		s.activateSegment(s.checkpoints.committed.firstSegment)
	case r.tail.isSealed:
		s.activateSegment(r.tail.segment.id + segmentIDStep)
	default:
		s.activateSegment(r.tail.segment.id)
		w.offset, w.firstSequence, w.operations = r.tail.offset, r.tail.firstSequence, r.tail.operations
	}
}
