// Package storage is a node's durable state: a segmented change log that holds
// the only copy of the values, and an in-memory index of every key.
//
// A [Store] is a deterministic state machine, and all its methods run on its
// event loop. A mutation updates the index at once and becomes durable later,
// in order: a crash keeps a prefix of all mutations. docs/disk-format.md
// describes the files and the recovery rules.
package storage

import (
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/latency"
)

// Store holds the records, promises, generation floors and metadata of one node.
type Store struct {
	config    Config
	directory *directory
	index     index
	cache     valueCache
	history   history
	metadata  metadataTable
	segments  segmentTable
	log       logWriter
	space     spaceManager
	reader    readQueue
	cleaner   cleaner
	snapshots []*Snapshot

	checkpoints checkpointState
	counters    Counters
	scrubTimer  eventloop.Timer
	isSweeping  bool
	isDamaged   bool
	isClosed    bool
	failure     error
}

// Counters holds totals since [Open].
type Counters struct {
	// WrittenBytes and ReadBytes count all file I/O.
	WrittenBytes, ReadBytes int64
	// CommitCount and CommitLatency describe the group commits.
	CommitCount     int64
	CommitLatency   latency.Histogram
	CheckpointCount int64
	// MovedBytes counts the values that the cleaner copied.
	MovedBytes           int64
	RecycledSegmentCount int64
	CacheMissCount       int64
}

// Stats describes a [Store].
type Stats struct {
	Counters
	KeyCount, UnsettledKeyCount int
	// LiveBytes is the size of all held values.
	LiveBytes int64
	// DiskBytes is the size of the store's files. FreeBytes is the file system's
	// free space when the store last created or removed a file.
	DiskBytes, FreeBytes int64
	RetainedEntryCount   int
	RetainedBytes        int64
	CacheBytes           int64
}

// Open locks config.Directory, creates or recovers the store in it, and durably
// starts a new log epoch. It blocks the loop.
func Open(config Config) (*Store, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	directory, err := openDirectory(config.FS, config.Directory, config.Loop.Random().Uint64())
	if err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", config.Directory, err)
	}
	s := &Store{config: config, directory: directory}
	s.cache.capacityBytes = config.CacheBytes
	s.history.maxBytes, s.history.maxCount = config.LogRetentionBytes, config.MaxRetainedEntries
	s.log.flushCallback, s.log.flushTimerCallback = s.flush, s.handleFlushTimer
	if err := s.recoverState(); err != nil {
		s.isClosed = true
		return nil, errors.Join(fmt.Errorf("recover data directory %s: %w", config.Directory, err), directory.close())
	}
	s.scheduleMaintenance()
	s.scheduleBackgroundScrub()
	return s, nil
}

// Close makes all mutations durable and releases the directory. No callback runs afterwards.
func (s *Store) Close() error {
	if s.isClosed {
		return nil
	}
	s.directory.stopWork()
	s.scrubTimer.Stop()
	err := s.failure
	if err == nil {
		err = s.closeLog()
	}
	s.isClosed = true
	return errors.Join(err, s.directory.close())
}

// IsDamaged reports whether [Open] found corruption other than a torn tail. The
// store then holds what could be salvaged, which may lack keys or include
// removed ones, and knows no earlier log epoch. The flag survives restarts
// until [Store.ClearDamage].
func (s *Store) IsDamaged() bool { return s.isDamaged }

// ClearDamage is the mutation that clears [Store.IsDamaged]. A restart before a
// checkpoint has replaced the damaged files finds the damage again.
func (s *Store) ClearDamage() {
	if s.isDamaged {
		s.commitOperation(&operation{kind: operationDamage})
	}
}

// IsFull reports that the caller should stop appending values. A reserve of
// segment files admits the other mutations. It clears when space returns.
func (s *Store) IsFull() bool { return s.space.isFull }

// GetStats returns the store's counters and sizes, in constant time.
func (s *Store) GetStats() Stats {
	stats := Stats{
		Counters: s.counters, KeyCount: s.index.keyCount, UnsettledKeyCount: len(s.index.unsettled),
		LiveBytes: s.segments.liveBytes, FreeBytes: s.space.freeBytes,
		RetainedEntryCount: int(s.history.head - s.history.truncated), RetainedBytes: s.history.retainedBytes,
		CacheBytes: s.cache.usedBytes,
		DiskBytes: int64(len(s.segments.list)+len(s.space.pool)+len(s.space.discarded))*s.config.SegmentBytes +
			checkpointFileCount*s.checkpoints.reservedBytes,
	}
	stats.WrittenBytes, stats.ReadBytes = s.directory.writtenBytes.Load(), s.directory.readBytes.Load()
	return stats
}

func (s *Store) isStopped() bool { return s.isClosed || s.failure != nil }

// fail stops all writing: after a failed write or fsync the file contents are unknown.
func (s *Store) fail(action string, cause error) {
	if s.isStopped() {
		return
	}
	s.failure = fmt.Errorf("%s in data directory %s: %w", action, s.config.Directory, cause)
	s.config.Logger.Error("storage failed", "error", s.failure)
	s.config.OnFailure(s.failure)
}

// runWork runs work off the loop and passes its result to done, unless the store stops first.
func (s *Store) runWork(work func() error, done func(error)) {
	if s.isStopped() {
		return
	}
	var err error
	s.config.Loop.RunBlocking(func() { err = s.directory.runUnlessStopped(work) }, func() {
		if !s.isStopped() {
			done(err)
		}
	})
}

// runAfter runs callback after delay, unless the store stops first.
func (s *Store) runAfter(delay time.Duration, callback func()) eventloop.Timer {
	return s.config.Loop.After(delay, func() {
		if !s.isStopped() {
			callback()
		}
	})
}

// getStepBytes returns the size of one paced background read or write. A commit
// waits behind at most one of them.
func (s *Store) getStepBytes() int64 {
	return alignUp(min(256<<10, s.config.SegmentBytes/4), s.directory.blockBytes)
}
