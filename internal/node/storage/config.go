package storage

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/node/storage/wal"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

var (
	// ErrUnknownPosition reports a position that this log never reached.
	ErrUnknownPosition = wal.ErrUnknownPosition
	// ErrNotHeld reports a read of a version that the store does not hold.
	ErrNotHeld = errors.New("version is not held")
	// ErrCorrupt reports stored bytes that fail their checksum or cannot be decoded.
	ErrCorrupt = datadir.ErrCorrupt
)

// MaxMetadataBytes limits one metadata value.
const MaxMetadataBytes = wal.MaxMetadataBytes

// Config configures a [Store]. Loop, FS and Directory are required.
type Config struct {
	Loop      eventloop.Loop
	FS        vfs.FS
	Directory string
	// LogRetentionBytes bounds the keys and values of the retained entries. Default 256 MiB.
	LogRetentionBytes int64
	// SpareGarbageBytes is the garbage that any amount of data may have, if that is a small share of the free space.
	// It spares a busy store with little data most of its cleaning and checkpoints. Default 0.
	SpareGarbageBytes int64
	// MaxRetainedEntries bounds the number of retained entries. Default 1,048,576.
	MaxRetainedEntries int
	// CacheBytes bounds the durable values held in memory: the end of the log, and what was read from the disk. Default 128 MiB.
	CacheBytes int64
	// MemoryBytes bounds the index, the cache, the retained entries and the buffers together. The cache
	// shrinks as the others grow, and [Store.CheckSpace] refuses new keys once the index has 3/4 of it.
	// The caller bounds the values that are not durable. Default unlimited.
	MemoryBytes int64
	// MaxOpenFiles bounds the descriptors of idle files. Other segments are reopened for each use. Default 16,384.
	MaxOpenFiles int
	// SegmentBytes is the size of a segment file. Default 16 MiB.
	SegmentBytes int64
	// ImageBytes is the unit in which the end of the log stays in memory. Default 1 to 8 MiB, by CacheBytes and MemoryBytes.
	ImageBytes int64
	// MaxConcurrentSyncs bounds the requested syncs in flight. Default 1: more shorten a write only on a slow disk
	// that serves flushes in parallel, and cost CPU time on any other. See journal/decisions/commit-path.md.
	MaxConcurrentSyncs int
	// FlushDelay bounds the time before a mutation with no Sync is written. Default 10 ms.
	FlushDelay time.Duration
	// RetryDelay separates attempts to get space on a full disk. Default 1 s.
	RetryDelay time.Duration
	// MonitorInterval separates measurements of the free space and checks for deleted files. Default 1 s.
	MonitorInterval time.Duration
	// ScrubInterval separates background passes over all files and values. A pass takes at most 11 times as long. Default 1 hour.
	ScrubInterval time.Duration
	// TombstoneRetention is the least time for which a tombstone with former owners stays. Default 1 hour.
	TombstoneRetention time.Duration
	// PurgeDelay is the age from which [Store.PeekSaved] hides such a tombstone. Default 10 s.
	PurgeDelay time.Duration
	Logger     *slog.Logger
	// OnFailure runs once, after a failed write or fsync, or when a file has been deleted. Nothing becomes durable afterwards.
	OnFailure func(error)
	// OnCorruptValue runs for a held value that cannot be read back. [Store.Repair] replaces it.
	OnCorruptValue func(key string)
}

func (c *Config) applyDefaults() error {
	c.LogRetentionBytes = cmp.Or(c.LogRetentionBytes, 256<<20)
	c.MaxRetainedEntries = cmp.Or(c.MaxRetainedEntries, 1<<20)
	c.CacheBytes = cmp.Or(c.CacheBytes, 128<<20)
	c.MemoryBytes = cmp.Or(c.MemoryBytes, 1<<60)
	c.MaxOpenFiles = cmp.Or(c.MaxOpenFiles, 16384)
	c.SegmentBytes = cmp.Or(c.SegmentBytes, 16<<20)
	c.MaxConcurrentSyncs = cmp.Or(c.MaxConcurrentSyncs, 1)
	c.FlushDelay = cmp.Or(c.FlushDelay, 10*time.Millisecond)
	c.RetryDelay = cmp.Or(c.RetryDelay, time.Second)
	c.MonitorInterval = cmp.Or(c.MonitorInterval, time.Second)
	c.ScrubInterval = cmp.Or(c.ScrubInterval, time.Hour)
	c.TombstoneRetention = cmp.Or(c.TombstoneRetention, record.MinTombstoneRetention)
	c.PurgeDelay = cmp.Or(c.PurgeDelay, 10*time.Second)
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.OnFailure == nil {
		c.OnFailure = func(error) {}
	}
	if c.OnCorruptValue == nil {
		c.OnCorruptValue = func(string) {}
	}
	switch {
	case c.Loop == nil || c.FS == nil || c.Directory == "":
		return errors.New("storage configuration needs Loop, FS and Directory")
	case c.SegmentBytes < segment.MinBytes || c.SegmentBytes > segment.MaxBytes:
		return fmt.Errorf("SegmentBytes is %d, expected %d to %d", c.SegmentBytes, segment.MinBytes, segment.MaxBytes)
	case c.MaxConcurrentSyncs < 0 || c.MaxConcurrentSyncs > wal.MaxFramesInFlight:
		return fmt.Errorf("MaxConcurrentSyncs is %d, expected 0 to %d", c.MaxConcurrentSyncs, wal.MaxFramesInFlight)
	case c.LogRetentionBytes < 0 || c.MaxRetainedEntries < 0 || c.CacheBytes < 0 || c.MemoryBytes < 0:
		return fmt.Errorf("LogRetentionBytes (%d), MaxRetainedEntries (%d), CacheBytes (%d) and MemoryBytes (%d) must not be negative",
			c.LogRetentionBytes, c.MaxRetainedEntries, c.CacheBytes, c.MemoryBytes)
	}
	c.SegmentBytes = datadir.AlignUp(c.SegmentBytes, int64(c.FS.GetBlockBytes()))
	return nil
}
