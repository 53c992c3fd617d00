package storage

import (
	"cmp"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/vfs"
)

const (
	// Cleaning starts when reclaimable garbage passes this share of the live
	// bytes, and stops pacing itself at twice that.
	garbagePercent = 40
	// spareGarbagePercent applies instead while the free space exceeds the live
	// bytes. Emptier segments cost fewer moved bytes (journal/secondary-paths.md).
	spareGarbagePercent = 65
	// A segment whose live share is below 1/sparseDivisor is cleaned at any time:
	// moving its values is cheap, and commits to a recycled file are faster than to a new one.
	sparseDivisor = 8
	// A batch has at most 1/batchDivisor of the segments, and shares one scan of the index.
	batchDivisor     = 32
	minBatchSegments = 8
	// scanStepCells takes about 0.1 ms of the loop.
	scanStepCells     = 8192
	scanStepDelay     = 200 * time.Microsecond
	maxMovesPerStep   = 256
	cleaningStepDelay = 2 * time.Millisecond
	// unreadableRetryCount is the delay, in units of RetryDelay, before a segment
	// with an unreadable value is cleaned again.
	unreadableRetryCount = 60
)

// cleaner moves the live values of a batch of segments to a data segment. It
// finds them in the index, so it reads nothing else from the disk.
type cleaner struct {
	isRunning, isUrgent bool
	victims             map[segmentID]bool
	// moves lists the values still to move, and is sorted once the scan ends.
	moves []move
	// target is the data segment being filled, up to offset.
	target *segment
	offset int64
	nextID segmentID
}

type move struct {
	source location
	id     cellID
}

func (s *Store) startCleaningIfDue() {
	c := &s.cleaner
	if c.isRunning || s.isSweeping {
		return
	}
	victims := s.selectVictims()
	if len(victims) == 0 {
		return
	}
	c.isRunning, c.victims = true, make(map[segmentID]bool, len(victims))
	for _, victim := range victims {
		c.victims[victim.id] = true
	}
	s.findMoves(firstCellID)
}

// selectVictims returns the segments whose cleaning frees the most, for longest, for each byte moved.
func (s *Store) selectVictims() []*segment {
	var candidates []*segment
	var garbageBytes int64
	now := s.config.Loop.Now()
	for _, candidate := range s.segments.list {
		// Below 1/16 of garbage, the padding of the copy could cancel the gain.
		if garbage := candidate.usedBytes - candidate.liveBytes; candidate.liveBytes > 0 && garbage > candidate.usedBytes/16 &&
			candidate.cleanAfter <= now && s.isReclaimable(candidate) {
			candidates = append(candidates, candidate)
			garbageBytes += garbage
		}
	}
	limitPercent := int64(garbagePercent)
	if s.space.freeBytes > s.segments.liveBytes {
		limitPercent = spareGarbagePercent
	}
	limitBytes := s.segments.liveBytes*limitPercent/100 + s.config.SegmentBytes
	s.cleaner.isUrgent = s.space.isFull || garbageBytes > 2*limitBytes+minPoolLimit*s.config.SegmentBytes
	if garbageBytes <= limitBytes && !s.space.isFull {
		candidates = slices.DeleteFunc(candidates, func(candidate *segment) bool {
			return candidate.liveBytes > candidate.usedBytes/sparseDivisor
		})
		// A scan of a large index is not worth a few segments.
		if len(candidates) < len(s.segments.list)/(4*batchDivisor) {
			return nil
		}
	}
	getScore := func(candidate *segment) float64 {
		age := float64(1 + s.log.active.id - candidate.createdDuring)
		if s.space.isFull {
			age = 1
		}
		return age * float64(candidate.usedBytes-candidate.liveBytes) / float64(candidate.liveBytes)
	}
	slices.SortFunc(candidates, func(a, b *segment) int {
		return cmp.Or(cmp.Compare(getScore(b), getScore(a)), cmp.Compare(a.id, b.id))
	})
	return candidates[:min(len(candidates), max(minBatchSegments, len(s.segments.list)/batchDivisor))]
}

// findMoves scans one step of the index for values in the victims.
func (s *Store) findMoves(start cellID) {
	c := &s.cleaner
	var state keyState
	next := s.index.cells.scanCells(start, scanStepCells, func(id cellID, current cell) {
		if !c.victims[location(current.get64(cellLocation)).getSegmentID()] && !current.hasFlag(cellUnsettled) {
			return
		}
		s.index.loadState(id, &state)
		for index := range state.getRecordCount() {
			if source := state.getLocation(index); c.victims[source.getSegmentID()] {
				c.moves = append(c.moves, move{source, id})
			}
		}
	})
	if next != 0 {
		s.runAfter(scanStepDelay, func() { s.findMoves(next) })
		return
	}
	moves := c.moves
	s.runWork(func() error {
		slices.SortFunc(moves, func(a, b move) int { return cmp.Compare(a.source, b.source) })
		return nil
	}, func(error) { s.runCleaningStep() })
}

// resolveMove describes the value of a move, and reports whether it is still live.
func (s *Store) resolveMove(pending move) (valueRead, bool) {
	if s.index.cells.getCell(pending.id).hasFlag(cellFree) || s.index.isDropped(pending.id) {
		return valueRead{}, false
	}
	var state keyState
	s.index.loadState(pending.id, &state)
	recordIndex := state.findLocation(pending.source)
	if recordIndex < 0 {
		return valueRead{}, false
	}
	return valueRead{key: s.index.getKey(pending.id), header: *state.getHeader(recordIndex), location: pending.source}, true
}

// runCleaningStep reads the next values that fit in the target.
func (s *Store) runCleaningStep() {
	c := &s.cleaner
	var reads []valueRead
	var totalBytes int64
	for count := 0; len(c.moves) > 0 && totalBytes < s.getStepBytes() && count < maxMovesPerStep; count++ {
		if read, isLive := s.resolveMove(c.moves[0]); isLive {
			totalBytes += int64(read.header.ValueLength)
			if c.target == nil || (c.offset+totalBytes > s.config.SegmentBytes && (c.offset > 0 || len(reads) > 0)) {
				if len(reads) > 0 {
					break
				}
				s.startDataSegment()
				return
			}
			reads = append(reads, read)
		}
		c.moves = c.moves[1:]
	}
	jobCount := 2
	if c.isUrgent {
		jobCount = maxReadsPerCall
	}
	s.readFromDisk(reads, jobCount, func() {
		s.reportCorruptValues(reads)
		s.copyValues(slices.DeleteFunc(reads, func(read valueRead) bool {
			if read.err != nil {
				read.segment.cleanAfter = s.config.Loop.Now() + unreadableRetryCount*s.config.RetryDelay
			}
			return read.err != nil
		}))
	})
}

// startDataSegment replaces the target. The step continues once it has a file.
func (s *Store) startDataSegment() {
	c := &s.cleaner
	c.target, c.offset = s.segments.ensureSegment(c.nextID), 0
	c.target.createdDuring = s.log.active.id
	c.nextID += segmentIDStep
	s.requestFile(c.target)
}

// copyValues makes the copies durable, and only then logs their locations.
func (s *Store) copyValues(reads []valueRead) {
	if len(reads) == 0 {
		s.endCleaningStep()
		return
	}
	c, totalBytes := &s.cleaner, int64(0)
	for index := range reads {
		totalBytes += int64(len(reads[index].value))
	}
	target, offset, size := c.target, c.offset, alignUp(totalBytes, s.directory.blockBytes)
	s.runWork(func() error {
		return s.directory.withBuffer(size, func(buffer []byte) error {
			end := 0
			for index := range reads {
				end += copy(buffer[end:], reads[index].value)
			}
			clear(buffer[end:])
			return target.file.WriteDurableAt(buffer, offset)
		})
	}, func(err error) {
		switch {
		case err == nil:
			c.offset += size
			target.usedBytes += totalBytes
			s.counters.MovedBytes += totalBytes
			s.relocateValues(reads, newLocation(target.id, offset))
			s.endCleaningStep()
		case vfs.IsNoSpace(err):
			s.handleNoSpace()
			s.runAfter(s.config.RetryDelay, s.endCleaningStep)
		default:
			s.fail("write to "+target.id.getName(), err)
		}
	})
}

// relocateValues points the keys that still hold the values of reads to their copies from target on.
func (s *Store) relocateValues(reads []valueRead, target location) {
	var handle keyHandle
	for index := range reads {
		read := &reads[index]
		s.index.findKey(read.key, &handle)
		if recordIndex := handle.state.findLocation(read.location); recordIndex >= 0 {
			change := operation{kind: operationState, state: handle.state}
			change.state.setValue(recordIndex, valueReference{location: target})
			s.changeKey(&handle, &change, 0, nil)
		}
		target += location(len(read.value))
	}
}

// endCleaningStep continues once the step's operations are durable, if the log is
// behind, so that the cleaner cannot fill the memory while commits stall.
func (s *Store) endCleaningStep() {
	c := &s.cleaner
	switch {
	case len(c.moves) == 0:
		c.isRunning, c.victims, c.moves = false, nil, nil
		s.scheduleMaintenance()
	case len(s.log.queue) > maxFramesInFlight:
		s.runWhenDurable(s.runCleaningStep)
	case c.isUrgent:
		s.runAfter(0, s.runCleaningStep)
	default:
		s.runAfter(cleaningStepDelay, s.runCleaningStep)
	}
}
