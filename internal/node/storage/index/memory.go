package index

import (
	"unsafe"

	"github.com/helmsgate/ringkv/internal/protocol/footprint"
)

const (
	// MaxMemoryBytes is the result of [Index.GetMemoryBytes] past which the caller must add no key. Cell IDs end 1 GiB later.
	MaxMemoryBytes = 15 << 30
	timerBytes     = int64(unsafe.Sizeof(timer{}))
	lineageBytes   = int64(unsafe.Sizeof(storedLineage{}))
	deltaBytes     = int64(unsafe.Sizeof(storedDelta{}))
)

// GetMemoryBytes estimates the memory of the index, in constant time. gapBytes of it are between cells, and take new keys that fit.
func (x *Index) GetMemoryBytes() (totalBytes, gapBytes int64) {
	return x.cells.totalBytes + int64(x.keyCount)*footprint.KeyOverheadBytes + int64(x.slots.usedCount)*footprint.SlotBytes +
		int64(len(x.owners.owners))*footprint.OwnerBytes + int64(x.timers.count)*timerBytes +
		int64(x.lineages.count)*lineageBytes + int64(x.deltas.count)*deltaBytes, x.cells.totalBytes - x.cells.usedBytes
}
