package index

const (
	// MaxCellBytes is the size of the cells past which the caller must add no key. Cell IDs end 1 GiB later.
	MaxCellBytes = 15 << 30
	// keyOverheadBytes estimates a key's share of the hash table and of the three ordered sets.
	keyOverheadBytes = 36
	// slotOverheadBytes and ownerOverheadBytes estimate the fixed memory of a used slot and of an owner.
	slotOverheadBytes  = 160
	ownerOverheadBytes = 320
)

// GetCellBytes returns the memory of all cells, and that of the free ones among them. It never shrinks.
func (x *Index) GetCellBytes() (totalBytes, freeBytes int64) {
	last := len(x.cells.chunks) - 1
	if last < 0 {
		return 0, 0
	}
	return int64(last)*chunkBytes + int64(len(x.cells.chunks[last])), x.cells.freeBytes
}

// GetMemoryBytes estimates the memory of the index, in constant time.
func (x *Index) GetMemoryBytes() int64 {
	cellBytes, _ := x.GetCellBytes()
	return cellBytes + int64(x.keyCount)*keyOverheadBytes + int64(x.slots.usedCount)*slotOverheadBytes + int64(len(x.owners.owners))*ownerOverheadBytes +
		int64(len(x.timers.timers))*timerOverheadBytes
}

// HasFreeCell reports whether a key of keyLength bytes would reuse the cell of a removed one.
func (x *Index) HasFreeCell(keyLength int) bool {
	return x.cells.freeCells[getCellBytes(keyLength)] != 0
}
