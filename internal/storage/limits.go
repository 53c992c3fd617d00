package storage

import (
	"errors"

	"github.com/helmsgate/ringkv/internal/storage/index"
)

// The shares of Config.MemoryBytes. The cache gets what the others leave.
const (
	historyMemoryDivisor  = 16
	bufferMemoryDivisor   = 32
	unsyncedMemoryDivisor = 8
	maxUnsyncedBytes      = 64 << 20
	maxIdleBufferBytes    = 32 << 20
	// A client's new key is refused once the index has admittedIndexSixteenths of the memory. A copy
	// from another replica may take it to maxIndexSixteenths, so that it can hold what those have admitted.
	admittedIndexSixteenths = 12
	maxIndexSixteenths      = 14
)

var (
	// ErrDiskFull refuses a change for lack of disk space.
	ErrDiskFull = errors.New("the disk is full")
	// ErrIndexFull refuses a new key for lack of memory.
	ErrIndexFull = errors.New("the index of keys is full")
)

// MemoryUse estimates the memory of a [Store], in bytes.
type MemoryUse struct {
	// CacheBytes includes the values that are not durable.
	IndexBytes, CacheBytes, HistoryBytes, BufferBytes, SnapshotBytes int64
	// IndexLimitBytes is the IndexBytes past which CheckSpace refuses new keys.
	IndexLimitBytes int64
}

func (s *Store) getMemoryUse() MemoryUse {
	use := MemoryUse{
		IndexLimitBytes: min(s.config.MemoryBytes/16*admittedIndexSixteenths, index.MaxCellBytes/16*15),
		IndexBytes:      s.index.GetMemoryBytes(), CacheBytes: s.cache.GetUsedBytes(),
		HistoryBytes: s.history.GetMemoryBytes(), BufferBytes: s.log.GetBufferBytes() + s.directory.GetIdleBufferBytes(),
	}
	for _, snapshot := range s.snapshots {
		use.SnapshotBytes += snapshot.memoryBytes
	}
	return use
}

// fitCache shrinks or grows the cache to the memory that the other parts leave.
func (s *Store) fitCache() {
	use := s.getMemoryUse()
	s.cache.SetCapacity(min(s.config.CacheBytes, max(0, s.config.MemoryBytes-use.IndexBytes-use.HistoryBytes-use.BufferBytes-use.SnapshotBytes)))
	s.evictValues()
}

// IsBacklogged reports that the caller should append no further value until the disk has caught up.
func (s *Store) IsBacklogged() bool {
	return int64(s.GetUnsyncedBytes()) >= min(maxUnsyncedBytes, s.config.MemoryBytes/unsyncedMemoryDivisor)
}

// IsFull reports that the caller should stop copying values and keys from other replicas. A
// reserve of segment files admits the other mutations. It clears when space returns.
func (s *Store) IsFull() bool { return s.IsDiskFull() || s.IsIndexFull() }

// IsDiskFull reports whether a lack of disk space causes IsFull.
func (s *Store) IsDiskFull() bool { return s.space.IsFull() }

// IsIndexFull reports whether a lack of memory for the index causes IsFull.
func (s *Store) IsIndexFull() bool {
	cellBytes, freeBytes := s.index.GetCellBytes()
	return s.index.GetMemoryBytes()-freeBytes > s.config.MemoryBytes/16*maxIndexSixteenths || cellBytes > index.MaxCellBytes
}

// CheckSpace returns [ErrDiskFull] or [ErrIndexFull] if the caller should refuse a client's change
// of key that appends valueBytes. A full disk admits a promise or a tombstone for a held key, which
// a checkpoint has room for, except while the log waits for a checkpoint to free its next file.
func (s *Store) CheckSpace(key string, valueBytes int) error {
	isDiskFull := s.space.IsFull()
	if isDiskFull && (valueBytes > 0 || s.log.IsNearEnd()) {
		return ErrDiskFull
	}
	cellBytes, _ := s.index.GetCellBytes()
	isIndexFull := s.index.GetMemoryBytes() > s.config.MemoryBytes/16*admittedIndexSixteenths || cellBytes > index.MaxCellBytes/16*15
	if !isDiskFull && !isIndexFull {
		return nil
	}
	switch handle, _ := s.Find(key); {
	case handle != 0:
		return nil
	case isDiskFull:
		return ErrDiskFull
	case s.index.HasFreeCell(len(key)):
		return nil
	}
	return ErrIndexFull
}
