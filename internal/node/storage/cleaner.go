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
	// scanStepCells takes about 0.1 ms of the loop. A step of the scan takes that many for each step that the cleaner may have in flight.
	scanStepCells   = 4096
	scanStepDelay   = 100 * time.Microsecond
	maxMovesPerStep = 256
	// A step logs its moves in slices, each about 0.05 ms of the loop.
	movesPerSlice = 32
	// cleaningStepDelay follows each step while the cleaner has no backlog.
	cleaningStepDelay = 2 * time.Millisecond
	// unreadableRetryCount is the delay, in units of RetryDelay, before a segment
	// with an unreadable value is cleaned again.
	unreadableRetryCount = 60
	readJobsPerStep      = 2
)

// cleaner moves the live values of a batch of segments to a data segment. It
// finds them in the index, so it reads nothing else from the disk. A step reads some
// values, writes them durably, and logs their locations. The backlog sets the number of steps in flight.
type cleaner struct {
	store      *Store
	phase      cleanerPhase
	movedBytes int64
	// moves lists the values that no step has taken, in the order of their locations.
	moves []move
	// stepCount counts the steps in flight, and movingBytes their values.
	stepCount, movingBytes int64
	// spareBuffers holds the memory of the batch's past steps.
	spareBuffers [][]byte
	target       *cleaningTarget
	nextID       segment.ID
}

// cleaningTarget is a data segment that the cleaner is filling.
type cleaningTarget struct {
	*segment.Segment
	// offset is the end of the blocks that steps have reserved.
	offset int64
	// userCount counts the steps in flight to the segment, and one more until it has a successor.
	userCount int
}

// cleaningStep copies some values to consecutive bytes of a target.
type cleaningStep struct {
	*cleaner
	reads  []segment.Read
	buffer []byte
	// The step has reserved valueBytes of destination, from offset on.
	destination        *cleaningTarget
	offset, valueBytes int64
}

type cleanerPhase uint8

const (
	// cleanerIdle has no victims and no moves.
	cleanerIdle cleanerPhase = iota
	// cleanerScanning selects the victims, and collects their moves from the index.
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
	if c.phase != cleanerIdle || s.isSweeping || !s.space.IsCleaningDue() {
		return
	}
	c.phase = cleanerScanning
	// A move logs the state of its key, and again in the footer of its segment.
	s.space.SelectVictims(s.log.GetActive().ID, 2*s.index.GetEncodedBytes(), func(victims *segment.Victims) {
		if victims.IsEmpty() {
			c.phase = cleanerIdle
		} else {
			c.findMoves(victims, index.FirstCell, nil)
		}
	})
}

// findMoves scans one step of the index for values in victims. scanned holds the moves
// that each earlier step found, since growing one slice would stall the loop.
func (c *cleaner) findMoves(victims *segment.Victims, start index.CellID, scanned [][]move) {
	s := c.store
	var moves []move
	next := s.index.ScanValues(start, scanStepCells*int(s.space.GetCleaningStepCount()), victims.Contains,
		func(id index.CellID, source segment.Location) { moves = append(moves, move{source, id}) })
	if scanned = append(scanned, moves); next != 0 {
		s.executor.RunAfter(scanStepDelay, func() { c.findMoves(victims, next, scanned) })
		return
	}
	s.executor.RunWork(func() error {
		moves = slices.Concat(scanned...)
		slices.SortFunc(moves, func(a, b move) int { return cmp.Compare(a.source, b.source) })
		moves = slices.Compact(moves)
		return nil
	}, func(error) {
		c.phase, c.moves = cleanerMoving, moves
		c.startSteps()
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
	extent, isHeld := state.FindExtent(pending.source)
	if !isHeld {
		return segment.Read{}, false
	}
	return segment.Read{Key: s.index.GetKey(pending.id), Extent: extent.Extent}, true
}

// startSteps starts as many steps as the backlog allows, or ends the batch. A large value counts as several steps.
func (c *cleaner) startSteps() {
	s := c.store
	invariant.Check(c.phase == cleanerMoving, "cleaning step outside the moving phase")
	limit := s.space.GetCleaningStepCount()
	for len(c.moves) > 0 && c.stepCount < limit && c.movingBytes < limit*s.segments.GetStepBytes() {
		if c.target != nil && c.target.File == nil {
			return
		}
		c.startStep()
	}
	if len(c.moves) == 0 && c.stepCount == 0 {
		c.phase, c.moves, c.spareBuffers = cleanerIdle, nil, nil
		s.scheduleMaintenance()
	}
}

// startStep reads the next values that fit in the target. If none does, it replaces the target instead.
func (c *cleaner) startStep() {
	s, step := c.store, &cleaningStep{cleaner: c, destination: c.target}
	for count := 0; len(c.moves) > 0 && step.valueBytes < s.segments.GetStepBytes() && count < maxMovesPerStep; count++ {
		if count%index.PrefetchCount == 0 {
			s.index.PrefetchCells(min(index.PrefetchCount, len(c.moves)), func(position int) index.CellID { return c.moves[position].id }, &s.cache)
		}
		if read, isLive := c.resolveMove(c.moves[0]); isLive {
			valueBytes := step.valueBytes + int64(read.Length)
			if c.target == nil || (c.target.offset+valueBytes > s.config.SegmentBytes && (c.target.offset > 0 || len(step.reads) > 0)) {
				if len(step.reads) > 0 {
					break
				}
				c.replaceTarget()
				return
			}
			step.reads, step.valueBytes = append(step.reads, read), valueBytes
		}
		c.moves = c.moves[1:]
	}
	c.stepCount++
	c.movingBytes += step.valueBytes
	if len(step.reads) == 0 {
		s.executor.RunAfter(0, step.end)
		return
	}
	// Steps end in any order, so each has blocks of its own. The blocks of a failed copy count as garbage.
	step.offset = c.target.offset
	c.target.offset += s.directory.AlignUp(step.valueBytes)
	c.target.UsedBytes += step.valueBytes
	c.target.userCount++
	if last := len(c.spareBuffers) - 1; last >= 0 {
		step.buffer, c.spareBuffers = c.spareBuffers[last], c.spareBuffers[:last]
	}
	step.buffer = segment.AssignBuffer(step.reads, step.buffer)
	s.reader.ReadValues(step.reads, readJobsPerStep, step.copyValues)
}

// replaceTarget starts a data segment. The steps continue once it has a file.
func (c *cleaner) replaceTarget() {
	s := c.store
	if c.target != nil {
		c.releaseTarget(c.target)
	}
	c.target = &cleaningTarget{Segment: s.segments.EnsureSegment(c.nextID), userCount: 1}
	c.target.CreatedDuring, c.target.IsWriting = s.log.GetActive().ID, true
	c.nextID += segment.IDStep
	s.space.RequestFile(c.target.Segment, c.startSteps)
}

func (c *cleaner) releaseTarget(target *cleaningTarget) {
	if target.userCount--; target.userCount == 0 {
		target.IsWriting = false
		c.store.segments.MarkReclaimable(target.Segment)
	}
}

// copyValues makes the copies of the readable values durable, and only then logs their locations.
func (p *cleaningStep) copyValues() {
	s, totalBytes := p.store, int64(0)
	s.reportCorruptValues(p.reads)
	p.reads = slices.DeleteFunc(p.reads, func(read segment.Read) bool {
		if read.Err != nil {
			read.Segment.CleanAfter = s.config.Loop.Now() + unreadableRetryCount*s.config.RetryDelay
		}
		totalBytes += int64(len(read.Value))
		return read.Err != nil
	})
	if len(p.reads) == 0 {
		p.waitForLog()
		return
	}
	file := p.destination.File
	s.executor.RunWork(func() error {
		return s.directory.WithBuffer(s.directory.AlignUp(totalBytes), func(buffer []byte) error {
			end := 0
			for position := range p.reads {
				end += copy(buffer[end:], p.reads[position].Value)
			}
			clear(buffer[end:])
			return file.WriteDurableAt(buffer, p.offset)
		})
	}, func(err error) {
		switch {
		case err == nil:
			p.movedBytes += totalBytes
			p.relocateValues()
		case vfs.IsNoSpace(err):
			s.space.HandleNoSpace(err)
			s.executor.RunAfter(s.config.RetryDelay, p.waitForLog)
		default:
			s.executor.Fail("write to "+p.destination.ID.GetName(), err)
		}
	})
}

// relocateValues points the keys that still hold the values of reads to their copies, a slice at a time.
func (p *cleaningStep) relocateValues() {
	s, count := p.store, min(len(p.reads), movesPerSlice)
	s.PrefetchKeysForChange(count, func(position int) string { return p.reads[position].Key })
	var lookup index.Lookup
	for position := range count {
		read := &p.reads[position]
		s.index.FindKey(read.Key, &lookup)
		change := wal.Operation{Kind: wal.OperationState, State: lookup.State}
		if change.State.MoveExtent(read.Extent, segment.NewLocation(p.destination.ID, p.offset)) {
			s.changeKey(&lookup, &change, appendedValue{})
		}
		p.offset += int64(len(read.Value))
	}
	if p.reads = p.reads[count:]; len(p.reads) > 0 {
		s.executor.RunAfter(0, p.relocateValues)
	} else {
		p.waitForLog()
	}
}

// waitForLog ends the step. If the log is behind, it first waits until the step's
// operations are durable, so that the cleaner cannot fill the memory while syncs stall.
func (p *cleaningStep) waitForLog() {
	switch s := p.store; {
	case len(p.moves) > 0 && s.space.IsFull() && s.log.IsNearEnd():
		// The rest of the log is for the syncs that a checkpoint waits for.
		s.executor.RunAfter(s.config.RetryDelay/10, p.waitForLog)
	case s.log.IsBehind():
		s.log.RunWhenDurable(p.end)
	case len(p.moves) == 0 || s.space.GetCleaningStepCount() > 1:
		p.end()
	default:
		s.executor.RunAfter(cleaningStepDelay, p.end)
	}
}

func (p *cleaningStep) end() {
	p.stepCount--
	p.movingBytes -= p.valueBytes
	if p.valueBytes > 0 {
		p.spareBuffers = append(p.spareBuffers, p.buffer)
		p.releaseTarget(p.destination)
	}
	p.startSteps()
}
