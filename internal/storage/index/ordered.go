package index

import (
	"slices"
	"sort"
)

const (
	maxLeafCells = 256
	// searchStride splits the search of a leaf into two rounds of overlapping cache misses.
	searchStride = 16
)

// orderedCells is a set of cells sorted by key: a two-level B-tree that holds 4
// bytes for each key and reads the keys from the arena. No leaf is empty.
type orderedCells struct {
	leaves []*leaf
}

type leaf struct {
	// lowerBound is at most the leaf's keys and above those of earlier leaves. The first leaf ignores it.
	lowerBound string
	ids        []CellID
}

func (o *orderedCells) getLast() CellID {
	if len(o.leaves) == 0 {
		return 0
	}
	ids := o.leaves[len(o.leaves)-1].ids
	return ids[len(ids)-1]
}

// findLeaf returns the leaf in which key is or would be inserted. The set must not be empty.
func (o *orderedCells) findLeaf(key string) int {
	return sort.Search(len(o.leaves)-1, func(index int) bool { return o.leaves[index+1].lowerBound > key })
}

// seekKey returns the position at which key is or would be inserted. The set must not be empty.
func (o *orderedCells) seekKey(cells *arena, key string) (leafIndex, cellIndex int) {
	leafIndex = o.findLeaf(key)
	ids := o.leaves[leafIndex].ids
	isAtOrAfterKey := func(id CellID) bool { return string(cells.getCell(id).getKey()) >= key }
	cells.prefetchCells(ids, searchStride)
	start := searchStride * sort.Search((len(ids)-1)/searchStride, func(index int) bool { return isAtOrAfterKey(ids[(index+1)*searchStride]) })
	ids = ids[start:min(len(ids), start+searchStride)]
	cells.prefetchCells(ids, 1)
	return leafIndex, start + sort.Search(len(ids), func(index int) bool { return isAtOrAfterKey(ids[index]) })
}

// findCell returns the position of id, and whether id is in the set.
func (o *orderedCells) findCell(cells *arena, id CellID) (leafIndex, cellIndex int, isFound bool) {
	if len(o.leaves) == 0 {
		return 0, 0, false
	}
	// Unlike a search by key, this reads no other cell.
	leafIndex = o.findLeaf(cells.borrowKey(id))
	cellIndex = slices.Index(o.leaves[leafIndex].ids, id)
	return leafIndex, cellIndex, cellIndex >= 0
}

// appendCell adds id, whose key is greater than all others, and so than all lower bounds.
func (o *orderedCells) appendCell(cells *arena, id CellID) {
	if len(o.leaves) == 0 {
		o.leaves = append(o.leaves, &leaf{})
	} else if len(o.leaves[len(o.leaves)-1].ids) == maxLeafCells {
		o.leaves = append(o.leaves, newLeaf(cells, id))
		return
	}
	last := o.leaves[len(o.leaves)-1]
	last.ids = append(last.ids, id)
}

func newLeaf(cells *arena, ids ...CellID) *leaf {
	return &leaf{string(cells.getCell(ids[0]).getKey()), append(make([]CellID, 0, maxLeafCells), ids...)}
}

// insertCell adds id at a position that seekKey would return, or to an empty set.
func (o *orderedCells) insertCell(cells *arena, id CellID, leafIndex, cellIndex int) {
	if len(o.leaves) == 0 {
		o.appendCell(cells, id)
		return
	}
	if ids := o.leaves[leafIndex].ids; len(ids) == maxLeafCells {
		const half = maxLeafCells / 2
		o.leaves[leafIndex].ids = ids[:half]
		o.leaves = slices.Insert(o.leaves, leafIndex+1, newLeaf(cells, ids[half:]...))
		if cellIndex > half {
			leafIndex, cellIndex = leafIndex+1, cellIndex-half
		}
	}
	o.leaves[leafIndex].ids = slices.Insert(o.leaves[leafIndex].ids, cellIndex, id)
}

// removeCell removes id and reports whether it was in the set.
func (o *orderedCells) removeCell(cells *arena, id CellID) bool {
	leafIndex, cellIndex, isFound := o.findCell(cells, id)
	if !isFound {
		return false
	}
	switch ids := slices.Delete(o.leaves[leafIndex].ids, cellIndex, cellIndex+1); {
	case len(ids) == 0:
		o.leaves = slices.Delete(o.leaves, leafIndex, leafIndex+1)
	case len(ids) < cap(ids)/4:
		o.leaves[leafIndex].ids = slices.Clone(ids)
	default:
		o.leaves[leafIndex].ids = ids
	}
	return true
}

// scanCells visits the cells from startKey, inclusive, and reports whether it reached the end.
func (o *orderedCells) scanCells(cells *arena, startKey string, visit func(CellID) bool) bool {
	if len(o.leaves) == 0 {
		return true
	}
	leafIndex, cellIndex := o.seekKey(cells, startKey)
	for _, current := range o.leaves[leafIndex:] {
		for ids := range slices.Chunk(current.ids[cellIndex:], PrefetchCount) {
			cells.prefetchCells(ids, 1)
			for _, id := range ids {
				if !visit(id) {
					return false
				}
			}
		}
		cellIndex = 0
	}
	return true
}
