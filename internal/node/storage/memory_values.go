package storage

import (
	"cmp"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/node/storage/wal"
)

// A value is in memory if it is in the end of the log, or if a read from the disk has cached it.

const (
	// The end of the log has at least 1/minTailDivisor of Config.CacheBytes, and all that reads leave.
	minTailDivisor = 4
	// One image of the log has at most 1/imageMemoryDivisor of Config.MemoryBytes.
	imageMemoryDivisor = 32
	// minImageBytes keeps a small cache from splitting frames.
	minImageBytes = 1 << 20
)

// Location is the position of a value in the files.
type Location = segment.Location

// Pin holds a value of [Store.PinValue].
type Pin = wal.Pin

func (s *Store) getImageBytes() int64 {
	shareBytes := max(minImageBytes, min(s.config.CacheBytes/minTailDivisor, s.config.MemoryBytes/imageMemoryDivisor))
	return s.directory.AlignUp(min(cmp.Or(s.config.ImageBytes, shareBytes), wal.MaxImageBytes, s.config.SegmentBytes))
}

// divideCache fits the cache and the end of the log into capacityBytes.
func (s *Store) divideCache(capacityBytes int64) {
	s.cache.SetCapacity(capacityBytes - capacityBytes/minTailDivisor)
	s.log.SetTailCapacity(capacityBytes - s.cache.GetUsedBytes())
}

// borrowValue returns the bytes of value if they are in memory. They are valid until the next mutation or the end of the running callback.
func (s *Store) borrowValue(value index.Extent) []byte {
	if cached := s.cache.FindValue(value); cached != nil {
		return cached
	}
	return s.log.BorrowValue(value.Location, value.Length)
}

// PinValue returns the store's copy of a value of length bytes, which the running callback has appended at location.
// It is valid until the release of the Pin.
func (s *Store) PinValue(location Location, length uint32) ([]byte, Pin) {
	if length == 0 {
		return nil, Pin{}
	}
	return s.log.PinValue(location, length)
}
