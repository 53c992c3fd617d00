package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/vfs"
)

const (
	freeFileFormat = "free-%010d"
	// reserveFileCount files are kept allocated, so that a store on a full disk
	// can still log deletions, clean and restart.
	reserveFileCount = 3
	// minPoolLimit files may wait for reuse while the store is writing.
	minPoolLimit = 24
	// poolIdleRetryCount is the idle time, in units of RetryDelay, after which the pool shrinks to the reserve.
	poolIdleRetryCount = 5
	removalDelay       = 10 * time.Millisecond
)

// poolFile is an allocated file that belongs to no segment.
type poolFile struct {
	name      string
	file      *file
	fileBytes int64
	// isRecycled marks a file that was a segment. A commit to it need not flush file system metadata.
	isRecycled bool
}

// spaceManager creates, assigns and removes segment files, one step at a time.
type spaceManager struct {
	pool, discarded []*poolFile
	// waiting holds the segments that need a file.
	waiting []*segment
	// requestedThrough is the last log segment that has a file or is waiting for one.
	requestedThrough segmentID
	nextFileNumber   int
	freeBytes        int64
	lastAssignTime   time.Duration

	isFull bool
	// isBusy is set during a step; the other flags, while a kind of step is delayed.
	isBusy, isAllocationDelayed, isRemovalDelayed, isTrimTimerSet bool
}

// requestLogFile returns the log segment with id, which gets a file if it has none.
func (s *Store) requestLogFile(id segmentID) *segment {
	requested := s.segments.ensureSegment(id)
	if id > s.space.requestedThrough {
		s.space.requestedThrough = id
		s.requestFile(requested)
	}
	return requested
}

func (s *Store) requestFile(requested *segment) {
	if requested.file == nil {
		s.space.waiting = append(s.space.waiting, requested)
		s.config.Loop.Defer(s.manageSpace)
	}
}

func (s *Store) recycleFile(empty *segment) {
	if empty.file == nil {
		return
	}
	recycled := &poolFile{name: empty.id.getName(), file: empty.file, fileBytes: empty.fileBytes, isRecycled: true}
	s.counters.RecycledSegmentCount++
	s.addToPool(recycled)
}

func (s *Store) addToPool(added *poolFile) {
	if added.fileBytes < s.config.SegmentBytes || added.fileBytes > 2*s.config.SegmentBytes {
		s.space.discarded = append(s.space.discarded, added)
	} else {
		s.space.pool = append(s.space.pool, added)
	}
}

// takeFromPool removes and returns a file, if possible a recycled one or a new one.
func (m *spaceManager) takeFromPool(isRecycledPreferred bool) *poolFile {
	best := max(0, slices.IndexFunc(m.pool, func(candidate *poolFile) bool { return candidate.isRecycled == isRecycledPreferred }))
	taken := m.pool[best]
	m.pool = slices.Delete(m.pool, best, best+1)
	return taken
}

// manageSpace starts the most urgent step, unless one is running.
func (s *Store) manageSpace() {
	m := &s.space
	if m.isBusy || s.isStopped() {
		return
	}
	s.trimPool()
	isCheckpointSpaceShort := s.checkpoints.reservedBytes < s.computeCheckpointReserve()
	if m.isFull && !m.isAllocationDelayed && !isCheckpointSpaceShort && len(m.pool) >= reserveFileCount {
		m.isFull = false
		s.config.Logger.Info("disk has space again", "directory", s.config.Directory)
	}
	// The last file of the pool is for the log.
	assignable := slices.IndexFunc(m.waiting, func(waiter *segment) bool {
		return len(m.pool) > 1 || (len(m.pool) == 1 && waiter.id.isLog())
	})
	switch {
	case assignable >= 0:
		s.assignFile(m.waiting[assignable], m.takeFromPool(m.waiting[assignable].id.isLog()))
	case len(m.discarded) > 0 && (!m.isRemovalDelayed || m.isFull):
		s.removeDiscardedFile()
	case len(m.pool) < reserveFileCount && !m.isAllocationDelayed:
		s.allocateFile()
	case isCheckpointSpaceShort && !m.isAllocationDelayed && !s.checkpoints.isRunning:
		s.allocateCheckpointSpace()
	}
}

// runSpaceStep runs work and then done, which also runs if the disk was full.
func (s *Store) runSpaceStep(action string, work func() error, done func(isSuccess bool)) {
	s.space.isBusy = true
	freeBytes := s.space.freeBytes
	s.runWork(func() error {
		err := work()
		if measured, statusErr := s.config.FS.GetFreeBytes(s.config.Directory); statusErr == nil {
			freeBytes = measured
		}
		return err
	}, func(err error) {
		if err != nil && !vfs.IsNoSpace(err) {
			s.fail(action, err)
			return
		}
		s.space.freeBytes = freeBytes
		if done(err == nil); err != nil {
			s.handleNoSpace()
		}
		s.space.isBusy = false
		s.manageSpace()
	})
}

func (s *Store) handleNoSpace() {
	m := &s.space
	if !m.isFull {
		m.isFull = true
		s.config.Logger.Warn("disk is full", "directory", s.config.Directory, "live_bytes", s.segments.liveBytes)
	}
	s.scheduleMaintenance()
	if !m.isAllocationDelayed {
		m.isAllocationDelayed = true
		s.runAfter(s.config.RetryDelay, func() {
			m.isAllocationDelayed = false
			s.manageSpace()
			s.scheduleMaintenance()
		})
	}
}

func (s *Store) delayNextRemoval() {
	if !s.space.isRemovalDelayed {
		s.space.isRemovalDelayed = true
		s.runAfter(removalDelay, func() {
			s.space.isRemovalDelayed = false
			s.manageSpace()
		})
	}
}

// trimPool discards the files that are unlikely to be reused soon.
func (s *Store) trimPool() {
	m := &s.space
	limit, idleDelay := max(minPoolLimit, len(s.segments.list)/8), poolIdleRetryCount*s.config.RetryDelay
	if m.isFull || s.config.Loop.Now()-m.lastAssignTime >= idleDelay {
		limit = reserveFileCount
	}
	for len(m.pool) > limit {
		m.discarded = append(m.discarded, m.takeFromPool(false))
	}
	if len(m.pool) > reserveFileCount && !m.isTrimTimerSet {
		m.isTrimTimerSet = true
		s.runAfter(idleDelay, func() {
			m.isTrimTimerSet = false
			s.manageSpace()
		})
	}
}

func (s *Store) assignFile(target *segment, taken *poolFile) {
	m, d, isRenamed := &s.space, s.directory, false
	m.isBusy, m.lastAssignTime = true, s.config.Loop.Now()
	s.runWork(func() error {
		if err := d.fs.Rename(d.getPath(taken.name), d.getPath(target.id.getName())); err != nil {
			return err
		}
		isRenamed = true
		return d.fs.SyncDirectory(d.path)
	}, func(err error) {
		if vfs.IsNoSpace(err) && !isRenamed {
			s.handleNoSpace()
			s.runAfter(s.config.RetryDelay, func() { s.assignFile(target, taken) })
			return
		}
		if err != nil {
			s.fail("create "+target.id.getName(), err)
			return
		}
		m.isBusy = false
		s.attachFile(target, taken.file, taken.fileBytes)
		if target.id.isLog() {
			s.deferFlush()
		} else {
			s.runCleaningStep()
		}
		s.manageSpace()
	})
}

func (s *Store) attachFile(target *segment, opened *file, fileBytes int64) {
	target.file, target.fileBytes = opened, fileBytes
	if target != s.cleaner.target {
		target.usedBytes = fileBytes
	}
	s.space.waiting = slices.DeleteFunc(s.space.waiting, func(waiter *segment) bool { return waiter == target })
}

// attachFileNow gives a log segment a file before it returns. No work may be running.
func (s *Store) attachFileNow(target *segment) error {
	if target.file != nil {
		return nil
	}
	d, name := s.directory, target.id.getName()
	// If an interrupted assignment already gave a file this name, that file holds no frame yet.
	if len(s.space.pool) > 0 {
		taken := s.space.takeFromPool(true)
		if err := d.renameDurably(taken.name, name); err != nil {
			return err
		}
		s.attachFile(target, taken.file, taken.fileBytes)
		return nil
	}
	opened, err := d.openFile(name)
	if err != nil {
		return err
	}
	if err := opened.Allocate(s.config.SegmentBytes); err != nil && !vfs.IsNoSpace(err) {
		return err
	}
	// After a power loss, a start on a full disk needs the space to be there still.
	if err := opened.Sync(); err != nil {
		return err
	}
	s.attachFile(target, opened, s.config.SegmentBytes)
	return d.fs.SyncDirectory(d.path)
}

func (s *Store) allocateFile() {
	s.space.nextFileNumber++
	created := &poolFile{name: fmt.Sprintf(freeFileFormat, s.space.nextFileNumber), fileBytes: s.config.SegmentBytes}
	s.runSpaceStep("allocate "+created.name, func() (err error) {
		if created.file, err = s.directory.openFile(created.name); err != nil {
			return err
		}
		if err = created.file.allocateDurably(created.fileBytes); err != nil {
			return errors.Join(err, s.directory.removeFile(created.name, created.file))
		}
		return nil
	}, func(isSuccess bool) {
		if isSuccess {
			s.addToPool(created)
		}
	})
}

// computeCheckpointReserve leaves room for metadata, which keeps growing on a full disk.
func (s *Store) computeCheckpointReserve() int64 {
	return s.estimateCheckpointBytes() + s.config.SegmentBytes/4
}

// allocateCheckpointSpace keeps both checkpoint files large enough, because a
// full disk can free no log segment without a checkpoint.
func (s *Store) allocateCheckpointSpace() {
	size := alignUp(s.computeCheckpointReserve()*9/8, s.getStepBytes())
	// Allocate may write zeros, so it excludes a checkpoint.
	s.checkpoints.isRunning = true
	s.runSpaceStep("allocate the checkpoint files", func() error {
		for _, target := range s.checkpoints.files {
			if err := target.allocateDurably(size); err != nil {
				return err
			}
		}
		return nil
	}, func(isSuccess bool) {
		if isSuccess {
			s.checkpoints.reservedBytes = size
		}
		s.checkpoints.isRunning = false
		s.scheduleMaintenance()
	})
}

func (s *Store) removeDiscardedFile() {
	removed := s.space.discarded[0]
	s.space.discarded = s.space.discarded[1:]
	s.runSpaceStep("remove "+removed.name, func() error {
		if err := s.directory.removeFile(removed.name, removed.file); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}, func(bool) { s.delayNextRemoval() })
}
