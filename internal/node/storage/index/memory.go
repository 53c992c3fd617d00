package index

import "unsafe"

const (
	// MaxMemoryBytes is the result of [Index.GetMemoryBytes] past which the caller must add no key. Cell IDs end 1 GiB later.
	MaxMemoryBytes = 15 << 30
	// keyOverheadBytes estimates a key's share of the hash table and of the three ordered sets.
	keyOverheadBytes = 36
	timerBytes       = int64(unsafe.Sizeof(timer{}))
	lineageBytes     = int64(unsafe.Sizeof(storedLineage{}))
	deltaBytes       = int64(unsafe.Sizeof(storedDelta{}))
	// SlotBytes and OwnerBytes estimate the fixed memory of a used slot and of an owner.
	SlotBytes  = 160
	OwnerBytes = 320
)

// EstimateKeyBytes returns what one key adds to [Index.GetMemoryBytes], without its slot, its owner, its lineage and its anchor.
func EstimateKeyBytes(keyLength int, hasTimer bool) int64 {
	keyBytes := int64(getCellBytes(keyLength) + keyOverheadBytes)
	if hasTimer {
		keyBytes += timerBytes
	}
	return keyBytes
}

// GetMemoryBytes estimates the memory of the index, in constant time. gapBytes of it are between cells, and take new keys that fit.
func (x *Index) GetMemoryBytes() (totalBytes, gapBytes int64) {
	return x.cells.totalBytes + int64(x.keyCount)*keyOverheadBytes + int64(x.slots.usedCount)*SlotBytes +
		int64(len(x.owners.owners))*OwnerBytes + int64(x.timers.count)*timerBytes +
		int64(x.lineages.count)*lineageBytes + int64(x.deltas.count)*deltaBytes, x.cells.totalBytes - x.cells.usedBytes
}
