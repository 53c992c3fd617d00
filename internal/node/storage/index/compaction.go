package index

import "slices"

// A cell's ID is its address, so the gaps between cells cannot serve the index's other structures. When they are a large part of
// the arena, the keys of the emptiest chunk are stored again, which releases that chunk.

// compactionShareDivisor bounds the cost: with gaps of 1/compactionShareDivisor of the arena, a moved byte frees a third of a byte.
const compactionShareDivisor = 4

// MinCompactedGapBytes is the size of the gaps up to which no cell is moved, since that might release no chunk.
const MinCompactedGapBytes = 3 * chunkBytes

// FindCellToMove returns the next cell for MoveCell, or zero if the gaps are within maxGapBytes or not worth closing. No cell may be hidden.
func (x *Index) FindCellToMove(maxGapBytes int64) CellID {
	a := &x.cells
	if gapBytes := a.totalBytes - a.usedBytes; a.evacuatedChunk == 0 && gapBytes > max(maxGapBytes, a.totalBytes/compactionShareDivisor, MinCompactedGapBytes) {
		// The first chunk and the tail are never released.
		for number := 1; number < len(a.chunks); number++ {
			if a.chunks[number] != nil && number != a.tail && (a.evacuatedChunk == 0 || a.usage[number].usedBytes < a.usage[a.evacuatedChunk].usedBytes) {
				a.evacuatedChunk = number
			}
		}
		a.nextEvacuated = getChunkStart(a.evacuatedChunk)
	}
	if a.evacuatedChunk == 0 {
		return 0
	}
	a.nextEvacuated = a.findCell(a.nextEvacuated, a.getChunkEnd(a.evacuatedChunk))
	return a.nextEvacuated
}

// MoveCell gives the key in the cell with id another cell, outside the evacuated chunk. A scan in memory order may then miss the key.
// Every timer keeps its position.
func (x *Index) MoveCell(id CellID) {
	var state State
	var lookup Lookup
	x.LoadState(id, &state)
	state.Pending, state.PendingValues = slices.Clone(state.Pending), slices.Clone(state.PendingValues)
	key, lastEntry := x.GetKey(id), x.cells.getCell(id).get32(cellLastEntry)
	hasTimer, timerPosition := x.cells.getCell(id).hasFlag(cellTimed), x.getOwnerReference(x.cells.getCell(id))
	x.RemoveCell(id, &state)
	x.FindKey(key, &lookup)
	x.StoreState(&lookup, &state, uint64(lastEntry))
	if hasTimer && needsTimer(&state.Saved) {
		// The new timer is the last one, which a pass in progress has left behind.
		x.swapTimers(timerPosition, uint32(x.timers.count-1))
	}
}
