package storage

import (
	"slices"
	"sort"
)

const maxLeafCells = 256

// orderedCells is a set of cells sorted by key: a two-level B-tree that holds 4
// bytes for each key and reads the keys from the arena. No leaf is empty.
type orderedCells struct {
	leaves [][]cellID
}

func (o *orderedCells) getLast() cellID {
	if len(o.leaves) == 0 {
		return 0
	}
	leaf := o.leaves[len(o.leaves)-1]
	return leaf[len(leaf)-1]
}

// seekKey returns the position at which key is or would be inserted. The set must not be empty.
func (o *orderedCells) seekKey(cells *arena, key string) (leafIndex, cellIndex int) {
	leafIndex = sort.Search(len(o.leaves)-1, func(index int) bool {
		return string(cells.getCell(o.leaves[index+1][0]).getKey()) > key
	})
	leaf := o.leaves[leafIndex]
	return leafIndex, sort.Search(len(leaf), func(index int) bool {
		return string(cells.getCell(leaf[index]).getKey()) >= key
	})
}

// findCell returns the position of id, and whether id is in the set.
func (o *orderedCells) findCell(cells *arena, id cellID) (leafIndex, cellIndex int, isFound bool) {
	if len(o.leaves) == 0 {
		return 0, 0, false
	}
	leafIndex, cellIndex = o.seekKey(cells, string(cells.getCell(id).getKey()))
	leaf := o.leaves[leafIndex]
	return leafIndex, cellIndex, cellIndex < len(leaf) && leaf[cellIndex] == id
}

// appendCell adds id, whose key is greater than all others.
func (o *orderedCells) appendCell(id cellID) {
	if len(o.leaves) == 0 || len(o.leaves[len(o.leaves)-1]) == maxLeafCells {
		o.leaves = append(o.leaves, nil)
	}
	last := &o.leaves[len(o.leaves)-1]
	*last = append(*last, id)
}

func (o *orderedCells) insertCell(cells *arena, key string, id cellID) {
	if len(o.leaves) == 0 {
		o.appendCell(id)
		return
	}
	leafIndex, cellIndex := o.seekKey(cells, key)
	if leaf := o.leaves[leafIndex]; len(leaf) == maxLeafCells {
		const half = maxLeafCells / 2
		o.leaves[leafIndex] = leaf[:half]
		o.leaves = slices.Insert(o.leaves, leafIndex+1, append(make([]cellID, 0, maxLeafCells), leaf[half:]...))
		if cellIndex > half {
			leafIndex, cellIndex = leafIndex+1, cellIndex-half
		}
	}
	o.leaves[leafIndex] = slices.Insert(o.leaves[leafIndex], cellIndex, id)
}

// removeCell removes id and reports whether it was in the set.
func (o *orderedCells) removeCell(cells *arena, id cellID) bool {
	leafIndex, cellIndex, isFound := o.findCell(cells, id)
	if !isFound {
		return false
	}
	switch leaf := slices.Delete(o.leaves[leafIndex], cellIndex, cellIndex+1); {
	case len(leaf) == 0:
		o.leaves = slices.Delete(o.leaves, leafIndex, leafIndex+1)
	case len(leaf) < cap(leaf)/4:
		o.leaves[leafIndex] = slices.Clone(leaf)
	default:
		o.leaves[leafIndex] = leaf
	}
	return true
}

// scanCells visits the cells from startKey, inclusive, and reports whether it reached the end.
func (o *orderedCells) scanCells(cells *arena, startKey string, visit func(cellID) bool) bool {
	if len(o.leaves) == 0 {
		return true
	}
	leafIndex, cellIndex := o.seekKey(cells, startKey)
	for _, leaf := range o.leaves[leafIndex:] {
		for _, id := range leaf[cellIndex:] {
			if !visit(id) {
				return false
			}
		}
		cellIndex = 0
	}
	return true
}
