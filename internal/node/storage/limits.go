package storage

import (
	"errors"
	"strings"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// The shares of Config.MemoryBytes. The cache gets what the others leave.
const (
	historyMemoryDivisor   = 16
	bufferMemoryDivisor    = 32
	unsyncedMemoryDivisor  = 8
	changeSetMemoryDivisor = 16
	maxChangeSetBytes      = 256 << 20
	maxUnsyncedBytes       = 64 << 20
	maxIdleBufferBytes     = 32 << 20
	// minCacheDivisor keeps the values that views are about to read, however full the index is.
	minCacheDivisor = 32
	// A client's new key is refused once the index has admittedIndexSixteenths of the memory. A copy
	// from another replica may take it to maxIndexSixteenths, so that it can hold what those have admitted.
	admittedIndexSixteenths = 12
	maxIndexSixteenths      = 14
	// Writers are asked for no delta once the index is 1/maxDeltaIndexDivisor past the first limit.
	maxDeltaIndexDivisor = 24
	// The keys of the archive's workers may take it 1/workerIndexDivisor past the first, so that a full cluster stays archived.
	workerIndexDivisor = 8
	// Deltas get 1/minDeltaIndexDivisor of the first limit, and more while the index has room for the share of a failed neighbor.
	minDeltaIndexDivisor = 32
	// Large deltas get 1/largeDeltaDiskDivisor of the disk.
	largeDeltaDiskDivisor = 20
	// An index that was past those limits at Open may still grow by 1/restartIndexDivisor of the memory, so that the node catches up.
	restartIndexDivisor = 64
	// The gaps in the index count toward its limits only past 1/gapMemoryDivisor of the memory, or maxGapBytes. A sweep then closes them.
	gapMemoryDivisor, maxGapBytes = 8, 512 << 20
)

var (
	// ErrDiskFull refuses a change for lack of disk space.
	ErrDiskFull = errors.New("the disk is full")
	// ErrIndexFull refuses a new key for lack of memory.
	ErrIndexFull = errors.New("the index of keys is full")
)

// MemoryUse estimates the memory of a [Store], in bytes.
type MemoryUse struct {
	// CacheBytes includes the end of the log, durable or not.
	IndexBytes, CacheBytes, HistoryBytes, BufferBytes, SnapshotBytes int64
	// IndexLimitBytes is the IndexBytes past which CheckSpace refuses new keys.
	IndexLimitBytes int64
	// IndexGapBytes is what removed keys have left for new ones, beside IndexBytes.
	IndexGapBytes int64
}

func (s *Store) getUncountedGapBytes() int64 {
	return min(max(s.config.MemoryBytes/gapMemoryDivisor, index.MinCompactedGapBytes), maxGapBytes)
}

func (s *Store) getIndexBytes() (countedBytes, gapBytes int64) {
	totalBytes, gapBytes := s.index.GetMemoryBytes()
	gapBytes = min(gapBytes, s.getUncountedGapBytes())
	return totalBytes - gapBytes, gapBytes
}

func (s *Store) getIndexLimitBytes() int64 {
	return min(s.config.MemoryBytes/16*admittedIndexSixteenths, index.MaxMemoryBytes/15*14)
}

// setMaxIndexBytes follows the recovery.
func (s *Store) setMaxIndexBytes() {
	recoveredBytes, _ := s.getIndexBytes()
	s.maxIndexBytes = min(max(s.config.MemoryBytes/16*maxIndexSixteenths, recoveredBytes+s.config.MemoryBytes/restartIndexDivisor), index.MaxMemoryBytes)
}

func (s *Store) getMemoryUse() MemoryUse {
	use := MemoryUse{
		IndexLimitBytes: s.getIndexLimitBytes(), CacheBytes: s.cache.GetUsedBytes() + s.log.GetTailBytes(),
		HistoryBytes: s.history.GetMemoryBytes(), BufferBytes: s.log.GetBufferBytes() + s.directory.GetIdleBufferBytes(),
	}
	use.IndexBytes, use.IndexGapBytes = s.getIndexBytes()
	for _, snapshot := range s.snapshots {
		use.SnapshotBytes += snapshot.memoryBytes
	}
	if s.observer != nil {
		use.SnapshotBytes += s.observer.GetChangeSetBytes()
	}
	return use
}

// GetChangeSetLimitBytes returns the memory that the [SaveObserver] may take.
func (s *Store) GetChangeSetLimitBytes() int64 {
	return min(maxChangeSetBytes, s.config.MemoryBytes/changeSetMemoryDivisor)
}

// fitCache shrinks or grows the cache to the memory that the other parts leave.
func (s *Store) fitCache() {
	use := s.getMemoryUse()
	remainingBytes := s.config.MemoryBytes - use.IndexBytes - use.IndexGapBytes - use.HistoryBytes - use.BufferBytes - use.SnapshotBytes
	s.divideCache(min(s.config.CacheBytes, max(s.config.MemoryBytes/minCacheDivisor, remainingBytes)))
}

// IsBacklogged reports that the caller should append no further value until the disk has caught up.
func (s *Store) IsBacklogged() bool {
	return int64(s.GetUnsyncedBytes()) >= min(maxUnsyncedBytes, s.config.MemoryBytes/unsyncedMemoryDivisor)
}

// The disk and the index each have two limits. Past the first one they are full, and clients are refused. The headroom up to the
// second one is for what the replicas have admitted already, without which their pending records could not be settled.

// IsDiskFull reports that a client's values and new keys are refused. A reserve of segment files admits the other mutations.
func (s *Store) IsDiskFull() bool { return s.space.IsFull() }

// IsDiskLow reports that the values which the replicas may have under way could fill the disk.
func (s *Store) IsDiskLow() bool { return s.space.IsLow() }

// GetHeadroomShareBytes returns what one origin may have under way, so that the values of all origins fit the disk's headroom.
func (s *Store) GetHeadroomShareBytes() int { return int(s.config.SegmentBytes / 4) }

// GetReclaimableBytes returns the space in the segment files that further values can get: all but the values, the reserve and the shortest log.
func (s *Store) GetReclaimableBytes() int64 {
	return max(0, s.space.GetUnreservedBytes()-minCheckpointSegments*s.config.SegmentBytes-s.segments.GetLiveBytes())
}

// HasRoomToDouble reports whether the index and the disk have room for as many keys and values again.
func (s *Store) HasRoomToDouble() bool {
	indexBytes, _ := s.getIndexBytes()
	return 2*indexBytes <= s.getIndexLimitBytes() && s.segments.GetLiveBytes()+checkpointFileCount*s.checkpoints.estimateBytes() <= s.space.GetFreeBytes()
}

// IsIndexFull reports that a client's new keys are refused.
func (s *Store) IsIndexFull() bool {
	indexBytes, _ := s.getIndexBytes()
	return indexBytes > s.getIndexLimitBytes()
}

// IsDiskExhausted reports that a full disk has no headroom left.
func (s *Store) IsDiskExhausted() bool {
	return s.space.IsFull() && (!s.space.HasHeadroom() || !s.checkpoints.hasHeadroom())
}

// IsIndexExhausted reports that a full index has no headroom left.
func (s *Store) IsIndexExhausted() bool {
	indexBytes, _ := s.getIndexBytes()
	return indexBytes > s.maxIndexBytes
}

// CheckSpace returns [ErrDiskFull] or [ErrIndexFull] if the caller should refuse a client's change
// of key that appends valueBytes. A full disk admits a promise or a tombstone for a held key, which
// a checkpoint has room for, except while the log waits for a checkpoint to free its next file.
func (s *Store) CheckSpace(key string, valueBytes int) error {
	return s.checkLimits(key, valueBytes, s.IsDiskFull(), s.IsIndexFull() && !s.HasWorkerRoom(key))
}

// HasWorkerRoom reports whether key belongs to the archive's workers, and fits their part of the index's headroom.
func (s *Store) HasWorkerRoom(key string) bool {
	indexBytes, _ := s.getIndexBytes()
	limitBytes := s.getIndexLimitBytes()
	return strings.HasPrefix(key, record.ArchivePrefix) && indexBytes <= limitBytes+limitBytes/workerIndexDivisor
}

// GetDeltaLimits returns the deltas that writers should omit. Unlike keys and values, deltas are optional, so they
// yield before they take the headroom for copies, or the room that the sizing rules keep for a failed neighbor.
func (s *Store) GetDeltaLimits() (limits record.DeltaLimits) {
	indexBytes, _ := s.getIndexBytes()
	limitBytes := s.getIndexLimitBytes()
	deltaIndexBytes, deltaValueBytes := s.index.GetDeltaBytes()
	if indexBytes > limitBytes/4*3 && deltaIndexBytes > limitBytes/minDeltaIndexDivisor {
		limits |= record.NoFirstDeltas
	}
	if indexBytes > limitBytes+limitBytes/maxDeltaIndexDivisor {
		limits |= record.NoDeltas
	}
	if deltaValueBytes > (s.space.GetDiskBytes()+s.space.GetFreeBytes())/largeDeltaDiskDivisor {
		limits |= record.NoLargeDeltas
	}
	return limits
}

// CheckHeadroom is [Store.CheckSpace] for a change that another replica has admitted. It may take the disk's headroom only if usesDiskHeadroom.
func (s *Store) CheckHeadroom(key string, valueBytes int, usesDiskHeadroom bool) error {
	return s.checkLimits(key, valueBytes, s.IsDiskFull() && (!usesDiskHeadroom || s.IsDiskExhausted()), s.IsIndexExhausted() && !strings.HasPrefix(key, record.ArchivePrefix))
}

func (s *Store) checkLimits(key string, valueBytes int, isDiskFull, isIndexFull bool) error {
	if isDiskFull && (valueBytes > 0 || s.log.IsNearEnd()) {
		return ErrDiskFull
	}
	if !isDiskFull && !isIndexFull {
		return nil
	}
	switch handle, _ := s.Find(key); {
	case handle != 0:
		return nil
	case isDiskFull:
		return ErrDiskFull
	}
	return ErrIndexFull
}
