package view

import (
	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

const (
	// maxExpiredTombstones bounds each generation of an expiredTombstones, to about 1 MiB.
	maxExpiredTombstones = 1 << 14
	// bytesPerExpiredTombstone of Options.MaxBytes allow one element in each generation. The two take about a tenth of that.
	bytesPerExpiredTombstone = 1 << 10
)

// expiredTombstones holds, by hash of the key, the last tombstones that a view has expired. Replicas keep them
// longer, and a plain read or a reconcile must not make the view show and announce them again.
type expiredTombstones struct {
	current, previous map[uint64]record.Version
}

// add takes Options.MaxBytes as maxBytes.
func (e *expiredTombstones) add(key string, version record.Version, maxBytes int64) {
	if count := int64(len(e.current)); count == 0 || count >= maxExpiredTombstones || maxBytes > 0 && count*bytesPerExpiredTombstone >= maxBytes {
		e.current, e.previous = map[uint64]record.Version{}, e.current
	}
	e.current[xxh3.HashString(key)] = version
}

// contains requires a nonzero version.
func (e *expiredTombstones) contains(key string, version record.Version) bool {
	hash := xxh3.HashString(key)
	return e.current[hash] == version || e.previous[hash] == version
}
