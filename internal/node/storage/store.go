// Package storage is a node's durable state: a segmented change log that holds
// the only copy of the values, and an in-memory index of every key.
//
// A [Store] is a deterministic state machine, and all its methods run on its
// event loop. A mutation updates the index at once and becomes durable later,
// in order: a crash keeps a prefix of all mutations. It copies the values that it is given.
// docs/disk-format.md describes the files and the recovery rules.
package storage

import (
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/node/storage/wal"
	"github.com/helmsgate/ringkv/internal/runtime/bufferpool"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Store holds the records, promises, generation floors and metadata of one node.
// It joins parts that each own their state.
type Store struct {
	config    Config
	directory *datadir.Directory
	executor  *datadir.Executor

	index    index.Index
	cache    index.Cache
	pending  index.PendingBuffer
	states   index.StateCopier
	metadata metadataTable
	history  wal.History
	log      *wal.Writer
	segments *segment.Table
	space    *segment.Space
	reader   *segment.Reader
	// buffers holds the memory of borrowed and scrubbed values.
	buffers bufferpool.Pool

	checkpoints  checkpointer
	cleaner      cleaner
	retention    logRetention
	uptime       uptimeClock
	scrubTimer   eventloop.Timer
	monitorTimer eventloop.Timer
	snapshots    []*Snapshot
	pinnedValues []*pinnedValues
	observer     SaveObserver
	// intactAnchors belongs to the running task of an AnchorChecker.
	intactAnchors map[Location]bool
	// requestedScrubCount counts the calls of Scrub that have not ended.
	requestedScrubCount int

	// maxIndexBytes is the end of the index's headroom.
	maxIndexBytes int64

	cacheMissCount                                int64
	isMaintenanceScheduled, isSweeping, isDamaged bool
}

// Counters holds totals since [Open].
type Counters struct {
	// WrittenBytes and ReadBytes count all file I/O.
	WrittenBytes, ReadBytes int64
	wal.Counters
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
	// free space, about one Config.MonitorInterval ago at most.
	DiskBytes, FreeBytes int64
	RetainedEntryCount   int
	RetainedBytes        int64
	MemoryUse
}

// Open locks config.Directory, creates or recovers the store in it, and durably
// starts a new log epoch. It blocks the loop.
func Open(config Config) (*Store, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	directory, err := datadir.Open(config.FS, config.Directory, config.Loop.Random().Uint64(), datadir.Limits{
		MaxOpenFiles: config.MaxOpenFiles, MaxIdleBufferBytes: int(min(maxIdleBufferBytes, config.MemoryBytes/bufferMemoryDivisor)),
	})
	if err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", config.Directory, err)
	}
	s := &Store{
		config: config, directory: directory,
		executor: &datadir.Executor{
			Loop: config.Loop, Directory: directory, Logger: config.Logger.With("directory", config.Directory),
			RetryDelay: config.RetryDelay, OnFailure: config.OnFailure,
		},
		cache: index.NewCache(config.CacheBytes), history: wal.NewHistory(config.LogRetentionBytes, config.MaxRetainedEntries, config.MemoryBytes/historyMemoryDivisor),
	}
	if err = s.openParts(); err == nil {
		err = s.recoverState()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("recover data directory %s: %w", config.Directory, err), s.executor.Close(), directory.Close())
	}
	s.loadUptime()
	s.setMaxIndexBytes()
	s.scheduleMaintenance()
	s.scheduleBackgroundScrub()
	s.scheduleMonitor(s.startMonitorPass)
	return s, nil
}

func (s *Store) openParts() (err error) {
	s.checkpoints.store, s.cleaner.store = s, s
	s.segments = segment.NewTable(s.config.SegmentBytes, s.directory.GetBlockBytes(), s.scheduleMaintenance)
	s.reader, s.buffers.MaxBytes = segment.NewReader(s.executor, s.segments), int(min(maxIdleValueBytes, s.config.MemoryBytes/bufferMemoryDivisor))
	if s.space, err = segment.OpenSpace(s.executor, s.segments, &s.checkpoints, s.config.SpareGarbageBytes); err != nil {
		return err
	}
	s.log = wal.NewWriter(wal.Config{
		Executor: s.executor, Segments: s.segments, Space: s.space, History: &s.history,
		MaxConcurrentSyncs: s.config.MaxConcurrentSyncs, FlushDelay: s.config.FlushDelay, ImageBytes: s.getImageBytes(),
		OnDurable: s.fitCache, OnRotate: s.scheduleMaintenance,
	})
	return s.checkpoints.openFiles()
}

// Close makes all mutations durable and releases the directory. No callback runs afterwards.
func (s *Store) Close() error {
	if s.executor.IsClosed() {
		return nil
	}
	s.scrubTimer.Stop()
	s.monitorTimer.Stop()
	err := s.executor.Close()
	if err == nil {
		err = s.log.Close()
	}
	return errors.Join(err, s.directory.Close())
}

// Sync runs done on the loop, in call order and never inside Sync, once all
// earlier mutations are durable. The sync starts at the end of the loop's batch.
func (s *Store) Sync(done func()) { s.log.Sync(done) }

// UpgradeFormat makes the previous release refuse the directory, before any later mutation is written.
func (s *Store) UpgradeFormat() { s.directory.RequestUpgrade() }

// GetUnsyncedBytes returns the size of the mutations that are not durable. The
// caller bounds it by delaying its appends.
func (s *Store) GetUnsyncedBytes() int { return s.log.GetUnsyncedBytes() }

// GetDiskLatency returns the time that the disk needs for a sync that meets no backlog.
func (s *Store) GetDiskLatency() time.Duration { return s.log.GetDiskLatency() }

// GetOldestWait returns for how long the oldest sync that is not durable has been due, or zero.
func (s *Store) GetOldestWait() time.Duration { return s.log.GetOldestWait() }

// GetLastSyncTime returns when the last sync became durable.
func (s *Store) GetLastSyncTime() time.Duration { return s.log.GetLastSyncTime() }

// IsDamaged reports whether [Open] found corruption other than a torn tail. The
// store then holds what could be salvaged, which may lack keys or include
// removed ones, and knows no earlier log epoch. The flag survives restarts
// until [Store.ClearDamage].
func (s *Store) IsDamaged() bool { return s.isDamaged }

// ClearDamage is the mutation that clears [Store.IsDamaged]. A restart before a
// checkpoint has replaced the damaged files finds the damage again.
func (s *Store) ClearDamage() {
	if s.isDamaged {
		s.logOperation(&wal.Operation{Kind: wal.OperationDamage})
	}
}

// GetStats returns the store's counters and sizes, in constant time.
func (s *Store) GetStats() Stats {
	stats := Stats{
		Counters: Counters{
			Counters: s.log.GetCounters(), CheckpointCount: s.checkpoints.completedCount, MovedBytes: s.cleaner.movedBytes,
			RecycledSegmentCount: s.space.GetRecycledCount(), CacheMissCount: s.cacheMissCount,
		},
		KeyCount: s.index.GetKeyCount(), UnsettledKeyCount: s.index.GetUnsettledCount(),
		LiveBytes: s.segments.GetLiveBytes(), FreeBytes: s.space.GetFreeBytes(),
		RetainedEntryCount: int(s.history.GetHead() - s.history.GetTruncated()), RetainedBytes: s.history.GetRetainedBytes(),
		MemoryUse: s.getMemoryUse(),
		DiskBytes: s.space.GetDiskBytes() + checkpointFileCount*s.checkpoints.reservedBytes,
	}
	stats.WrittenBytes, stats.ReadBytes = s.directory.GetIOBytes()
	return stats
}
