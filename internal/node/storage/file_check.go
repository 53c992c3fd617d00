package storage

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/node/storage/wal"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// fileChecker reads what a start would read: the format file, the roots of both checkpoints, the durable checkpoint, and the
// log before and after it. Memory holds all of that except the values, so new checkpoints replace whatever is damaged.
type fileChecker struct {
	store   *Store
	scanner wal.FrameScanner
	// getDelay returns the pause after a read of byteCount.
	getDelay func(byteCount int64) time.Duration
	// firstCheckpointID is the checkpoint that was durable when the check began.
	firstCheckpointID uint32
	// The check covers the log up to the frame lastSequence, which is in lastSegment or before it.
	lastSegment  segment.ID
	lastSequence uint64
	damagedNames []string
	done         func(damagedNames []string)
}

// checkFiles runs done with the names of the files that a start would not accept, whose replacement it has begun.
func (s *Store) checkFiles(getDelay func(byteCount int64) time.Duration, done func(damagedNames []string)) {
	c := &fileChecker{
		store: s, scanner: wal.FrameScanner{Directory: s.directory}, getDelay: getDelay, done: done,
		firstCheckpointID: s.checkpoints.durable.FileID, lastSegment: s.log.GetActive().ID, lastSequence: s.log.GetDurableSequence(),
	}
	s.space.ExpireReadChecks(func() {
		s.segments.ScanSegments(s.checkPaths, func() {
			c.runRead(0, s.directory.RepairFormat, func(err error) {
				if err != nil {
					c.reportDamage(datadir.FormatName, err)
				}
				c.checkRootsAreReadable(0)
			})
		})
	})
}

// isBadBlock reports whether the disk has failed the read that returned err.
func isBadBlock(err error) bool {
	return err != nil && !errors.Is(err, ErrCorrupt) && !vfs.IsOutOfDescriptors(err)
}

// checkRootsAreReadable reads the roots of the checkpoint files from number on. A start needs both to find the newer one.
func (c *fileChecker) checkRootsAreReadable(number uint32) {
	if number == checkpointFileCount {
		c.checkRoot()
		return
	}
	source := c.store.checkpoints.files[number]
	c.runRead(0, func() error {
		_, err := c.scanner.ReadRoot(source, 0)
		return err
	}, func(err error) {
		if err != nil {
			c.reportDamage(source.GetName(), err)
			c.store.checkpoints.replaceFile(number)
		}
		c.checkRootsAreReadable(number + 1)
	})
}

// runRead runs read, which takes about byteCount, off the loop, and passes its result to done after the pause.
func (c *fileChecker) runRead(byteCount int64, read func() error, done func(error)) {
	executor := c.store.executor
	executor.RunWork(read, func(err error) {
		if vfs.IsOutOfDescriptors(err) {
			executor.RunAfter(executor.RetryDelay, func() { c.runRead(byteCount, read, done) })
		} else {
			executor.RunAfter(c.getDelay(byteCount), func() { done(err) })
		}
	})
}

func (c *fileChecker) reportDamage(name string, cause error) {
	c.store.config.Logger.Error("file is damaged; replacing it from memory", "directory", c.store.config.Directory, "file", name, "cause", cause)
	if !slices.Contains(c.damagedNames, name) {
		c.damagedNames = append(c.damagedNames, name)
	}
}

// readCheckpoint runs read on the file of checked, and then next. If that fails, it goes on to the log.
func (c *fileChecker) readCheckpoint(checked wal.Root, byteCount int64, read func(*datadir.File) error, next func()) {
	checkpoints := &c.store.checkpoints
	source := checkpoints.files[checked.FileID%checkpointFileCount]
	c.runRead(byteCount, func() error { return read(source) }, func(err error) {
		switch {
		case checkpoints.durable != checked:
			c.checkRoot()
		case err != nil:
			c.reportDamage(source.GetName(), err)
			checkpoints.replaceDurable()
			c.checkLog()
		default:
			next()
		}
	})
}

func (c *fileChecker) checkRoot() {
	expected := c.store.checkpoints.durable
	// The second checkpoint after the first one was written entirely during this check.
	if expected.FileID == 0 || expected.FileID >= c.firstCheckpointID+2 {
		c.checkLog()
		return
	}
	c.readCheckpoint(expected, 0, func(source *datadir.File) error {
		found, err := c.scanner.ReadRoot(source, 0)
		if err == nil && found != expected {
			err = fmt.Errorf("%w: the root does not belong to checkpoint %d", ErrCorrupt, expected.FileID)
		}
		return err
	}, func() { c.checkFrames(expected, wal.GetRootBytes(c.store.directory)) })
}

// checkFrames requires intact frames, with no gap, from offset to the end of checked.
func (c *fileChecker) checkFrames(checked wal.Root, offset int64) {
	if offset >= checked.Offset {
		c.checkLog()
		return
	}
	stepBytes := c.store.segments.GetStepBytes()
	end, next := min(offset+stepBytes, checked.Offset), offset
	c.readCheckpoint(checked, stepBytes, func(source *datadir.File) error {
		next = offset
		err := c.scanner.ScanFrames(source, wal.FrameCheckpoint, checked.FileID, offset, end, func(frame *wal.ScannedFrame) {
			if frame.IsIntact && frame.Offset == next {
				next = frame.EndOffset
			}
		})
		if err == nil && next < end {
			err = fmt.Errorf("%w: no intact frame at offset %d", ErrCorrupt, next)
		}
		return err
	}, func() { c.checkFrames(checked, next) })
}

func (c *fileChecker) checkLog() {
	c.checkSegment(0, 0)
}

// checkSegment requires that the log segment with id continues with the frame sequence. It skips to the
// first segment that the durable checkpoint replays.
func (c *fileChecker) checkSegment(id segment.ID, sequence uint64) {
	s := c.store
	if checkpoint := s.checkpoints.durable; id < checkpoint.FirstSegment {
		id, sequence = checkpoint.FirstSegment, checkpoint.FirstSequence
	}
	source := s.segments.FindSegment(id)
	switch {
	case sequence > c.lastSequence:
		c.checkSegmentsAreReadable(c.listUncheckedSegments(id))
	case id > c.lastSegment:
		c.handleLogDamage(c.lastSegment, fmt.Errorf("%w: frame %d is not intact", ErrCorrupt, sequence))
	case source == nil || source.File == nil:
		c.checkSegment(id+segment.IDStep, sequence)
	default:
		file, fileBytes, next := source.File, source.FileBytes, sequence
		s.segments.BeginUse(source)
		c.runRead(fileBytes/4, func() (err error) {
			next, err = c.followSegment(id, file, fileBytes, sequence)
			return err
		}, func(err error) {
			source.HasBadBlock = source.HasBadBlock || isBadBlock(err)
			if s.segments.EndUse(source); err != nil && id >= s.checkpoints.durable.FirstSegment {
				c.handleLogDamage(id, err)
			} else {
				c.checkSegment(id+segment.IDStep, next)
			}
		})
	}
}

// followSegment returns the frame that a replay expects after the segment with id, if it expects sequence before it.
func (c *fileChecker) followSegment(id segment.ID, file *datadir.File, fileBytes int64, sequence uint64) (uint64, error) {
	var description wal.Root
	isSealed, err := readFooter(&c.scanner, id, file, func(found wal.Root, _ []byte) { description = found })
	// continuation is the highest frame that the segment shows to follow durable ones only.
	continuation := description.FirstSequence
	if isSealed && continuation == sequence {
		return description.NextSequence, nil
	}
	if !isSealed && err == nil {
		err = c.scanner.ScanFrames(file, wal.FrameLog, uint32(id), wal.GetRootBytes(c.store.directory), fileBytes, func(frame *wal.ScannedFrame) {
			// A later frame may be read while it is being written.
			if frame.Sequence <= c.lastSequence {
				continuation = max(continuation, frame.Sequence-uint64(frame.UndurableCount))
			}
			if frame.IsIntact && frame.Sequence == sequence {
				sequence++
			}
		})
	}
	if err == nil && (isSealed || continuation > sequence) {
		err = fmt.Errorf("%w: frame %d is not intact", ErrCorrupt, sequence)
	}
	return sequence, err
}

// handleLogDamage ends the check. The replacement covers the segments after id too, which remain unread.
func (c *fileChecker) handleLogDamage(id segment.ID, cause error) {
	c.reportDamage(id.GetName(), cause)
	c.store.checkpoints.replaceLog(c.lastSegment)
	c.done(c.damagedNames)
}

// listUncheckedSegments returns the retained log segments with no known bad block, and the log segments from next on, which may have no frame yet.
func (c *fileChecker) listUncheckedSegments(next segment.ID) (ids []segment.ID) {
	s, firstReplayed := c.store, c.store.checkpoints.durable.FirstSegment
	for id := s.getOldestRetainedSegment(firstReplayed); id < firstReplayed; id += segment.IDStep {
		if retained := s.segments.FindSegment(id); retained != nil && !retained.HasBadBlock {
			ids = append(ids, id)
		}
	}
	for id := next; id <= s.log.GetActive().ID || s.segments.FindSegment(id) != nil; id += segment.IDStep {
		ids = append(ids, id)
	}
	return ids
}

// checkSegmentsAreReadable reads the blocks of ids that a start would read, whatever they contain, and ends the check.
func (c *fileChecker) checkSegmentsAreReadable(ids []segment.ID) {
	if len(ids) == 0 {
		c.done(c.damagedNames)
		return
	}
	s, id := c.store, ids[0]
	source := s.segments.FindSegment(id)
	if source == nil || source.File == nil {
		c.checkSegmentsAreReadable(ids[1:])
		return
	}
	file, fileBytes := source.File, source.FileBytes
	s.segments.BeginUse(source)
	c.runRead(fileBytes/4, func() error {
		isSealed, err := readFooter(&c.scanner, id, file, func(wal.Root, []byte) {})
		if isSealed || err != nil {
			return err
		}
		return c.scanner.ScanFrames(file, wal.FrameLog, uint32(id), wal.GetRootBytes(s.directory), fileBytes, func(*wal.ScannedFrame) {})
	}, func(err error) {
		if err != nil {
			source.HasBadBlock = true
			c.reportDamage(id.GetName(), err)
			// A start skips an unreadable segment that it need not replay.
			s.checkpoints.replaceLog(id)
		}
		s.segments.EndUse(source)
		c.checkSegmentsAreReadable(ids[1:])
	})
}
