package storage

import (
	"cmp"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/node/storage/wal"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

const (
	// scanStepCells takes about 0.1 ms of the loop.
	scanStepCells   = 4096
	scanStepDelay   = 100 * time.Microsecond
	maxMovesPerStep = 256
	// A step logs its moves in slices, each about 0.05 ms of the loop.
	movesPerSlice     = 32
	cleaningStepDelay = 2 * time.Millisecond
	// unreadableRetryCount is the delay, in units of RetryDelay, before a segment
	// with an unreadable value is cleaned again.
	unreadableRetryCount = 60
)

// cleaner moves the live values of a batch of segments to a data segment. It
// finds them in the index, so it reads nothing else from the disk.
type cleaner struct {
	store      *Store
	phase      cleanerPhase
	isUrgent   bool
	movedBytes int64
	victims    map[segment.ID]bool
	// victimFilter has the low byte of each victim's ID, and spares most cells a search of victims.
	victimFilter [256]bool
	// scanned holds the moves that each step of the scan found. Growing one slice would stall the loop.
	scanned [][]move
	// moves lists the values still to move, in the order of their locations.
	moves []move
	// buffer holds the values of one step.
	buffer []byte
	// target is the data segment being filled, up to offset.
	target *segment.Segment
	offset int64
	nextID segment.ID
}

type cleanerPhase uint8

const (
	// cleanerIdle has no victims and no moves.
	cleanerIdle cleanerPhase = iota
	// cleanerScanning collects the moves from the index.
	cleanerScanning
	// cleanerMoving copies the values of the sorted moves.
	cleanerMoving
)

type move struct {
	source segment.Location
	id     index.CellID
}

func (c *cleaner) startIfDue() {
	s := c.store
	if c.phase != cleanerIdle || s.isSweeping {
		return
	}
	victims, isUrgent := s.space.SelectVictims(s.log.GetActive().ID, s.isReclaimable)
	if len(victims) == 0 {
		return
	}
	c.phase, c.isUrgent, c.victims = cleanerScanning, isUrgent, make(map[segment.ID]bool, len(victims))
	clear(c.victimFilter[:])
	for _, victim := range victims {
		c.victims[victim.ID], c.victimFilter[uint8(victim.ID)] = true, true
	}
	c.findMoves(index.FirstCell)
}

// findMoves scans one step of the index for values in the victims.
func (c *cleaner) findMoves(start index.CellID) {
	s := c.store
	var found []move
	next := s.index.ScanValues(start, scanStepCells, func(id segment.ID) bool { return c.victimFilter[uint8(id)] && c.victims[id] },
		func(id index.CellID, source segment.Location) { found = append(found, move{source, id}) })
	if c.scanned = append(c.scanned, found); next != 0 {
		s.executor.RunAfter(scanStepDelay, func() { c.findMoves(next) })
		return
	}
	var moves []move
	scanned := c.scanned
	s.executor.RunWork(func() error {
		moves = slices.Concat(scanned...)
		slices.SortFunc(moves, func(a, b move) int { return cmp.Compare(a.source, b.source) })
		return nil
	}, func(error) {
		c.phase, c.scanned, c.moves = cleanerMoving, nil, moves
		c.runStep()
	})
}

// resolveMove describes the value of a move, and reports whether it is still live.
func (c *cleaner) resolveMove(pending move) (segment.Read, bool) {
	s := c.store
	if !s.index.IsVisible(pending.id) {
		return segment.Read{}, false
	}
	var state index.State
	s.index.LoadState(pending.id, &state)
	recordIndex := state.FindLocation(pending.source)
	if recordIndex < 0 {
		return segment.Read{}, false
	}
	return segment.Read{Key: s.index.GetKey(pending.id), Header: *state.GetHeader(recordIndex), Location: pending.source}, true
}

// runStep reads the next values that fit in the target.
func (c *cleaner) runStep() {
	s := c.store
	invariant.Check(c.phase == cleanerMoving, "cleaning step outside the moving phase")
	var reads []segment.Read
	var totalBytes int64
	for count := 0; len(c.moves) > 0 && totalBytes < s.segments.GetStepBytes() && count < maxMovesPerStep; count++ {
		if count%index.PrefetchCount == 0 {
			s.index.PrefetchCells(min(index.PrefetchCount, len(c.moves)), func(position int) index.CellID { return c.moves[position].id }, &s.cache)
		}
		if read, isLive := c.resolveMove(c.moves[0]); isLive {
			totalBytes += int64(read.Header.ValueLength)
			if c.target == nil || (c.offset+totalBytes > s.config.SegmentBytes && (c.offset > 0 || len(reads) > 0)) {
				if len(reads) > 0 {
					break
				}
				c.startDataSegment()
				return
			}
			reads = append(reads, read)
		}
		c.moves = c.moves[1:]
	}
	jobCount := 2
	if c.isUrgent {
		jobCount = segment.MaxReadsPerCall
	}
	c.buffer = segment.AssignBuffer(reads, c.buffer)
	s.reader.ReadValues(reads, jobCount, func() {
		s.reportCorruptValues(reads)
		c.copyValues(slices.DeleteFunc(reads, func(read segment.Read) bool {
			if read.Err != nil {
				read.Segment.CleanAfter = s.config.Loop.Now() + unreadableRetryCount*s.config.RetryDelay
			}
			return read.Err != nil
		}))
	})
}

// startDataSegment replaces the target. The step continues once it has a file.
func (c *cleaner) startDataSegment() {
	s := c.store
	if c.target != nil {
		c.target.IsWriting = false
	}
	c.target, c.offset = s.segments.EnsureSegment(c.nextID), 0
	c.target.CreatedDuring, c.target.IsWriting = s.log.GetActive().ID, true
	c.nextID += segment.IDStep
	s.space.RequestFile(c.target, c.runStep)
}

// copyValues makes the copies durable, and only then logs their locations.
func (c *cleaner) copyValues(reads []segment.Read) {
	if len(reads) == 0 {
		c.endStep()
		return
	}
	s, totalBytes := c.store, int64(0)
	for position := range reads {
		totalBytes += int64(len(reads[position].Value))
	}
	target, offset, size := c.target, c.offset, s.directory.AlignUp(totalBytes)
	s.executor.RunWork(func() error {
		return s.directory.WithBuffer(size, func(buffer []byte) error {
			end := 0
			for position := range reads {
				end += copy(buffer[end:], reads[position].Value)
			}
			clear(buffer[end:])
			return target.File.WriteDurableAt(buffer, offset)
		})
	}, func(err error) {
		switch {
		case err == nil:
			c.offset += size
			target.UsedBytes += totalBytes
			c.movedBytes += totalBytes
			c.relocateValues(reads, segment.NewLocation(target.ID, offset))
		case vfs.IsNoSpace(err):
			s.space.HandleNoSpace(err)
			s.executor.RunAfter(s.config.RetryDelay, c.endStep)
		default:
			s.executor.Fail("write to "+target.ID.GetName(), err)
		}
	})
}

// relocateValues points the keys that still hold the values of reads to their copies from target on,
// and then ends the step.
func (c *cleaner) relocateValues(reads []segment.Read, target segment.Location) {
	s := c.store
	count := len(reads)
	if !c.isUrgent {
		count = min(count, movesPerSlice)
	}
	s.PrefetchKeysForChange(count, func(position int) string { return reads[position].Key })
	var lookup index.Lookup
	for position := range count {
		read := &reads[position]
		s.index.FindKey(read.Key, &lookup)
		if recordIndex := lookup.State.FindLocation(read.Location); recordIndex >= 0 {
			change := wal.Operation{Kind: wal.OperationState, State: lookup.State}
			change.State.SetValue(recordIndex, index.ValueReference{Location: target})
			s.changeKey(&lookup, &change, appendedValue{})
		}
		target += segment.Location(len(read.Value))
	}
	if count < len(reads) {
		s.executor.RunAfter(0, func() { c.relocateValues(reads[count:], target) })
	} else {
		c.endStep()
	}
}

// endStep continues once the step's operations are durable, if the log is
// behind, so that the cleaner cannot fill the memory while syncs stall.
func (c *cleaner) endStep() {
	s := c.store
	switch {
	case len(c.moves) == 0:
		c.phase, c.victims, c.moves, c.buffer = cleanerIdle, nil, nil, nil
		s.scheduleMaintenance()
	case s.space.IsFull() && s.log.IsNearEnd():
		// The rest of the log is for the syncs that a checkpoint waits for.
		s.executor.RunAfter(s.config.RetryDelay/10, c.endStep)
	case s.log.IsBehind():
		s.log.RunWhenDurable(c.runStep)
	case c.isUrgent:
		s.executor.RunAfter(0, c.runStep)
	default:
		s.executor.RunAfter(cleaningStepDelay, c.runStep)
	}
}
