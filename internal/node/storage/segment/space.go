package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

const (
	freeFilePrefix = "free-"
	freeFileFormat = freeFilePrefix + "%010d"
	// With minReserveFileCount allocated files, a store on a full disk can still log deletions, clean and restart. The
	// log has just taken one. It takes another to alternate with, and the cleaner needs one beside a spare.
	minReserveFileCount = 4
	// reserveFileCount files are kept allocated. The others are the headroom for values that were under way when the disk filled.
	reserveFileCount = minReserveFileCount + 2
	// With free space for ampleFileCount more files, IsFull does not ask the reservation.
	ampleFileCount = 64
	// While the store is writing, an eighth of its files may wait for reuse, within these limits.
	minPoolLimit, maxPoolLimit = 24, 256
	// poolIdleRetryCount is the idle time, in units of RetryDelay, after which the pool shrinks to the reserve.
	poolIdleRetryCount = 5
	removalDelay       = 10 * time.Millisecond
)

// poolFile is an allocated file that belongs to no segment.
type poolFile struct {
	file      *datadir.File
	fileBytes int64
	// writtenBytes is the prefix whose blocks are written: with zeros, or all of a file that was a segment.
	writtenBytes int64
}

// fileRequest is a segment that needs a file.
type fileRequest struct {
	target *Segment
	done   func()
}

// Reservation is space outside the segments that must be allocated before the disk is full.
type Reservation interface {
	// GetMissingBytes returns how much less is allocated than may be needed.
	GetMissingBytes() int64
	// AllocateSpace starts an allocation through [Space.RunStep], and reports whether one could start now.
	AllocateSpace() bool
}

// Space creates, assigns and removes segment files. Except in refillPool, it does one step at a time.
type Space struct {
	executor    *datadir.Executor
	table       *Table
	reservation Reservation
	// spareGarbageBytes bounds the result of GetSpareGarbageBytes.
	spareGarbageBytes int64

	pool, discarded []*poolFile
	requests        []fileRequest
	nextFileNumber  int
	freeBytes       int64
	nextMeasureTime time.Duration
	lastAssignTime  time.Duration
	recycledCount   int64
	pacer           prewritePacer
	zeros           []byte
	checks          readChecks

	// allocatingCount is the number of files that refillPool is allocating.
	allocatingCount int

	isFull bool
	// isBusy is set during a step; the other flags, while a kind of step is delayed.
	isBusy, isAllocationDelayed, isRemovalDelayed, isTrimTimerSet bool
}

// OpenSpace opens the segment files of the directory, which it adds to table in name order, and the spare files.
func OpenSpace(executor *datadir.Executor, table *Table, reservation Reservation, spareGarbageBytes int64) (*Space, error) {
	s := &Space{executor: executor, table: table, reservation: reservation, spareGarbageBytes: spareGarbageBytes, lastAssignTime: executor.Loop.Now()}
	s.checks.checkedFiles = map[*datadir.File]bool{}
	for _, name := range executor.Directory.GetInitialNames() {
		if err := s.openExistingFile(name); err != nil {
			return nil, err
		}
	}
	var err error
	s.freeBytes, err = executor.Directory.GetFreeBytes()
	// On a full disk, the reserve may consist of empty segments that still have their old names.
	s.isFull = s.freeBytes < table.segmentBytes && len(s.pool) < reserveFileCount
	return s, err
}

func (s *Space) openExistingFile(name string) error {
	id, isSegment := parseName(name)
	var number int
	if !isSegment {
		if _, err := fmt.Sscanf(name, freeFileFormat, &number); !strings.HasPrefix(name, freeFilePrefix) || err != nil {
			return nil
		}
	}
	opened, size, err := s.executor.Directory.OpenFile(name)
	switch {
	case err != nil:
		return err
	case isSegment && size == 0:
		// A full disk gave it no space. A spare file can replace it.
		return opened.Remove()
	case isSegment:
		s.attachFile(s.table.EnsureSegment(id), opened, size)
	default:
		s.nextFileNumber = max(s.nextFileNumber, number)
		s.addToPool(&poolFile{file: opened, fileBytes: size})
	}
	return nil
}

// IsFull reports that the reserve could not be refilled, or that the requested files will leave too little to refill it.
func (s *Space) IsFull() bool {
	if s.isFull || !s.isSpaceShort() {
		return s.isFull
	}
	// freeBytes may date from a moment when another program had filled the disk. statfs reads no block.
	if now := s.executor.Loop.Now(); now >= s.nextMeasureTime {
		s.nextMeasureTime = now + s.executor.RetryDelay/100
		if measured, err := s.executor.Directory.GetFreeBytes(); err == nil {
			s.freeBytes = measured
		}
	}
	return s.isSpaceShort()
}

// HasHeadroom reports whether values may take one more file of the reserve.
func (s *Space) HasHeadroom() bool { return len(s.pool)-len(s.requests) >= minReserveFileCount }

// IsLow reports that the free space is not ample.
func (s *Space) IsLow() bool {
	return s.isFull || s.freeBytes < ampleFileCount*s.table.segmentBytes+s.reservation.GetMissingBytes()
}

func (s *Space) isSpaceShort() bool {
	neededBytes := int64(len(s.requests)+reserveFileCount-len(s.pool)) * s.table.segmentBytes
	return s.freeBytes < neededBytes+ampleFileCount*s.table.segmentBytes && s.freeBytes < neededBytes+s.reservation.GetMissingBytes()
}

// GetFreeBytes returns the file system's free space at the last step or MeasureFreeBytes.
func (s *Space) GetFreeBytes() int64 { return s.freeBytes }

// MeasureFreeBytes runs work and updates the result of GetFreeBytes, off the loop, and then runs done.
func (s *Space) MeasureFreeBytes(work, done func()) {
	s.runWork("measure the free space", func() error {
		work()
		return nil
	}, func(bool) {}, done)
}

// GetDiskBytes returns the size of the segments and the spare files.
func (s *Space) GetDiskBytes() int64 {
	return int64(len(s.table.list)+len(s.pool)+len(s.discarded)) * s.table.segmentBytes
}

// GetUnreservedBytes is GetDiskBytes without the reserve.
func (s *Space) GetUnreservedBytes() int64 {
	return s.GetDiskBytes() - reserveFileCount*s.table.segmentBytes
}

// GetRecycledCount returns the number of calls of RecycleFile that returned a file.
func (s *Space) GetRecycledCount() int64 { return s.recycledCount }

// RequestFile gives target a file, if it has none, and then runs done.
func (s *Space) RequestFile(target *Segment, done func()) {
	if target.File == nil {
		s.requests = append(s.requests, fileRequest{target, done})
		s.executor.Loop.Defer(s.StartNextStep)
	}
}

// RecycleFile takes the file of a segment that left the table.
func (s *Space) RecycleFile(empty *Segment) {
	if empty.HasBadBlock {
		// A start reads all of the active log segment, also the blocks that the log has not overwritten yet.
		s.discarded = append(s.discarded, &poolFile{file: empty.File})
	} else if empty.File != nil {
		s.recycledCount++
		s.addToPool(&poolFile{file: empty.File, fileBytes: empty.FileBytes, writtenBytes: empty.FileBytes})
	}
}

func (s *Space) addToPool(added *poolFile) {
	if added.fileBytes < s.table.segmentBytes || added.fileBytes > 2*s.table.segmentBytes || len(s.pool) >= maxPoolLimit {
		s.discarded = append(s.discarded, added)
	} else {
		s.pool = append(s.pool, added)
	}
}

// takeFromPool removes and returns a file, that with the most written blocks or the fewest.
func (s *Space) takeFromPool(isWrittenPreferred bool) *poolFile {
	best := 0
	for position, candidate := range s.pool {
		if candidate.writtenBytes != s.pool[best].writtenBytes && candidate.writtenBytes > s.pool[best].writtenBytes == isWrittenPreferred {
			best = position
		}
	}
	taken := s.pool[best]
	s.pool = slices.Delete(s.pool, best, best+1)
	return taken
}

// StartNextStep starts the most urgent step, unless one is running.
func (s *Space) StartNextStep() {
	if s.refillPool(); s.isBusy || s.executor.IsStopped() {
		return
	}
	s.trimPool()
	missingBytes := s.reservation.GetMissingBytes()
	if s.isFull && !s.isAllocationDelayed && missingBytes == 0 && len(s.pool) >= reserveFileCount {
		s.isFull = false
		s.executor.Logger.Info("disk has space again")
	}
	// The last file of the pool is for the log.
	assignable := slices.IndexFunc(s.requests, func(request fileRequest) bool {
		return len(s.pool) > 1 || (len(s.pool) == 1 && request.target.ID.IsLog())
	})
	switch {
	case assignable >= 0:
		s.assignFile(s.requests[assignable], s.takeFromPool(s.requests[assignable].target.ID.IsLog()))
	case len(s.discarded) > 0 && (!s.isRemovalDelayed || s.isFull):
		s.removeDiscardedFile()
	case s.isAllocationDelayed:
	case missingBytes > 0 && s.reservation.AllocateSpace():
	// A spare file must not take the reservation's space, but a checkpoint may be waiting for the log.
	case len(s.pool)+s.allocatingCount < reserveFileCount && (missingBytes == 0 || len(s.pool) == 0 || s.freeBytes >= s.table.segmentBytes+missingBytes):
		s.isBusy = true
		s.allocateFile(func() { s.isBusy = false })
	default:
		s.prewriteIfDue()
	}
}

// refillPool allocates spare files beside the steps and each other, while space is ample. In
// turn with the assignments, a disk with slow flushes would supply files more slowly than the log fills them.
func (s *Space) refillPool() {
	for len(s.pool)+s.allocatingCount < reserveFileCount && !s.isAllocationDelayed && !s.IsLow() {
		s.allocatingCount++
		s.allocateFile(func() { s.allocatingCount-- })
	}
}

// RunStep runs work off the loop and then done, which also runs if the disk was full.
func (s *Space) RunStep(action string, work func() error, done func(isSuccess bool)) {
	s.isBusy = true
	s.runWork(action, work, done, func() { s.isBusy = false })
}

// runWork is RunStep, but calls release before the next step starts.
func (s *Space) runWork(action string, work func() error, done func(isSuccess bool), release func()) {
	freeBytes := s.freeBytes
	s.executor.RunWork(func() error {
		err := work()
		if measured, statusErr := s.executor.Directory.GetFreeBytes(); statusErr == nil {
			freeBytes = measured
		}
		return err
	}, func(err error) {
		if err != nil && !vfs.IsNoSpace(err) {
			s.executor.Fail(action, err)
			return
		}
		s.freeBytes = freeBytes
		if done(err == nil); err != nil {
			s.HandleNoSpace(err)
		}
		release()
		s.StartNextStep()
	})
}

// HandleNoSpace records that an operation failed for lack of space or of descriptors.
func (s *Space) HandleNoSpace(cause error) {
	if !s.isFull {
		s.isFull = true
		s.executor.Logger.Warn("disk is full; refusing new values and new keys", "cause", cause, "live_bytes", s.table.liveBytes)
	}
	s.table.onGarbage()
	if !s.isAllocationDelayed {
		s.isAllocationDelayed = true
		s.executor.RunAfter(s.executor.RetryDelay, func() {
			s.isAllocationDelayed = false
			s.StartNextStep()
			s.table.onGarbage()
		})
	}
}

// ReleaseSpareFile removes a file of the reserve, unless that is the last one, so that the reservation can take its space.
func (s *Space) ReleaseSpareFile() {
	if len(s.pool)-len(s.requests) > 1 && len(s.discarded) == 0 {
		s.discarded = append(s.discarded, s.takeFromPool(false))
		s.StartNextStep()
	}
}

// delayStep sets the flag isDelayed for delay, unless it is set, and then starts the next step.
func (s *Space) delayStep(isDelayed *bool, delay time.Duration) {
	if !*isDelayed {
		*isDelayed = true
		s.executor.RunAfter(delay, func() {
			*isDelayed = false
			s.StartNextStep()
		})
	}
}

// trimPool discards the files that are unlikely to be reused soon.
func (s *Space) trimPool() {
	limit, idleDelay := max(minPoolLimit, len(s.table.list)/8), poolIdleRetryCount*s.executor.RetryDelay
	if s.isFull || s.executor.Loop.Now()-s.lastAssignTime >= idleDelay {
		limit = reserveFileCount
	}
	for len(s.pool) > limit {
		s.discarded = append(s.discarded, s.takeFromPool(false))
	}
	if len(s.pool) > reserveFileCount {
		s.delayStep(&s.isTrimTimerSet, idleDelay)
	}
}

func (s *Space) assignFile(request fileRequest, taken *poolFile) {
	directory, name, isSyncStarted := s.executor.Directory, request.target.ID.GetName(), false
	s.isBusy, s.lastAssignTime = true, s.executor.Loop.Now()
	needsCheck := request.target.ID.IsLog() && !s.checks.checkedFiles[taken.file]
	s.checks.isAssigning = true
	if needsCheck {
		s.checks.checkedFiles[taken.file] = true
	}
	s.executor.RunWork(func() error {
		if needsCheck {
			if err := s.overwriteUnreadableBlocks(taken); err != nil {
				return err
			}
		}
		if taken.file.GetName() != name {
			// A file with unsynced zeros would keep its descriptor.
			if taken.writtenBytes > 0 && taken.writtenBytes < s.table.segmentBytes {
				if err := taken.file.Sync(); err != nil {
					return err
				}
			}
			if err := taken.file.Rename(name); err != nil {
				return err
			}
		}
		err := directory.Sync()
		// A failed sync is never repeated, but one that found no descriptor did not start.
		isSyncStarted = !vfs.IsOutOfDescriptors(err)
		return err
	}, func(err error) {
		s.endAssignmentAttempt()
		if vfs.IsNoSpace(err) && !isSyncStarted {
			delete(s.checks.checkedFiles, taken.file)
			s.HandleNoSpace(err)
			s.executor.RunAfter(s.executor.RetryDelay, func() { s.assignFile(request, taken) })
			return
		}
		if err != nil {
			s.executor.Fail("create "+name, err)
			return
		}
		s.isBusy = false
		s.attachFile(request.target, taken.file, taken.fileBytes)
		request.done()
		s.StartNextStep()
	})
}

func (s *Space) attachFile(target *Segment, opened *datadir.File, fileBytes int64) {
	target.File, target.FileBytes = opened, fileBytes
	if target.ID.IsLog() || !target.IsWriting {
		target.UsedBytes = fileBytes
	}
	s.requests = slices.DeleteFunc(s.requests, func(request fileRequest) bool { return request.target == target })
}

// AttachFileNow gives a log segment a file before it returns. No work may be running.
func (s *Space) AttachFileNow(target *Segment) error {
	if target.File != nil {
		return nil
	}
	directory, name := s.executor.Directory, target.ID.GetName()
	// If an interrupted assignment already gave a file this name, that file holds no frame yet.
	if len(s.pool) > 0 {
		taken := s.takeFromPool(true)
		if err := s.overwriteUnreadableBlocks(taken); err != nil {
			return err
		}
		if err := taken.file.RenameDurably(name); err != nil {
			return err
		}
		s.attachFile(target, taken.file, taken.fileBytes)
		return nil
	}
	opened, _, err := directory.OpenFile(name)
	if err != nil {
		return err
	}
	// After a power loss, a start on a full disk needs the space to be there still.
	if err := opened.AllocateDurably(s.table.segmentBytes); err != nil && !vfs.IsNoSpace(err) {
		return err
	}
	s.checks.checkedFiles[opened] = true
	s.attachFile(target, opened, s.table.segmentBytes)
	return directory.Sync()
}

func (s *Space) allocateFile(release func()) {
	s.nextFileNumber++
	name, created := fmt.Sprintf(freeFileFormat, s.nextFileNumber), &poolFile{fileBytes: s.table.segmentBytes}
	s.runWork("allocate "+name, func() (err error) {
		if created.file, _, err = s.executor.Directory.OpenFile(name); err != nil {
			return err
		}
		if err = created.file.AllocateDurably(created.fileBytes); err != nil {
			return errors.Join(err, created.file.Remove())
		}
		return nil
	}, func(isSuccess bool) {
		if isSuccess {
			s.checks.checkedFiles[created.file] = true
			s.addToPool(created)
		}
	}, release)
}

func (s *Space) removeDiscardedFile() {
	removed := s.discarded[0]
	s.discarded = s.discarded[1:]
	delete(s.checks.checkedFiles, removed.file)
	s.RunStep("remove "+removed.file.GetName(), func() error {
		if err := removed.file.Remove(); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}, func(bool) { s.delayStep(&s.isRemovalDelayed, removalDelay) })
}
