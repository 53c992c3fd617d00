package index

import "unsafe"

// insertion is a cell that an ordered set still lacks. A search of a leaf is a chain of
// cache misses, so insertions are collected and their searches advance together.
type insertion struct {
	set *orderedCells
	id  CellID
	// The remaining fields describe the search, in target, a leaf that then had cellCount cells.
	// The position is from low to high, inclusive.
	key                  string
	target               *leaf
	leafIndex, cellCount int
	low, high            int
}

// completeInsertions brings the ordered sets up to date.
func (x *Index) completeInsertions() {
	if len(x.insertions) == 0 {
		return
	}
	x.searchLeaves()
	for index := range x.insertions {
		next := &x.insertions[index]
		// An earlier insertion may have changed the leaf, or moved it. A leaf that split is shorter for the rest of the batch.
		if leaves := next.set.leaves; len(leaves) > 0 && (leaves[next.leafIndex] != next.target || len(next.target.ids) != next.cellCount) {
			next.leafIndex, next.low = next.set.seekKey(&x.cells, next.key)
		}
		next.set.insertCell(&x.cells, next.id, next.leafIndex, next.low)
	}
	clear(x.insertions)
	x.insertions = x.insertions[:0]
}

// searchLeaves finds the position of each insertion, one step of every binary search at a time.
func (x *Index) searchLeaves() {
	for index := range x.insertions {
		next := &x.insertions[index]
		if next.key = x.cells.borrowKey(next.id); len(next.set.leaves) > 0 {
			next.leafIndex = next.set.findLeaf(next.key)
			next.target = next.set.leaves[next.leafIndex]
			next.cellCount, next.high = len(next.target.ids), len(next.target.ids)
			for position := 0; position < next.high; position += cacheLineBytes / wordBytes {
				prefetchLine(unsafe.Pointer(&next.target.ids[position]))
			}
		}
	}
	for isSearching := true; isSearching; {
		isSearching = false
		for index := range x.insertions {
			if next := &x.insertions[index]; next.low < next.high {
				x.cells.prefetchKey(next.target.ids[(next.low+next.high)/2])
			}
		}
		for index := range x.insertions {
			next := &x.insertions[index]
			if next.low == next.high {
				continue
			}
			if middle := (next.low + next.high) / 2; x.cells.borrowKey(next.target.ids[middle]) < next.key {
				next.low = middle + 1
			} else {
				next.high = middle
			}
			isSearching = true
		}
	}
}
