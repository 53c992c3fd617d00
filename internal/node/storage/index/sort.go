package index

import (
	"slices"
	"strings"
)

// minPrefixSortCells is the size below which comparing whole keys is faster than caching their heads.
const minPrefixSortCells = 8

// sortItem has 4 bytes of a key above its cell ID, so that comparisons do not read the arena.
type sortItem uint64

// sortByKey sorts ids, whose keys agree before offset when padded with zeros. items is scratch space of the same length.
func (a *arena) sortByKey(ids []CellID, items []sortItem, offset int) {
	var commonPrefix string
	maxLength := 0
	if len(ids) >= minPrefixSortCells {
		a.prefetchCells(ids[:min(len(ids), 2*prefetchDistance)], 1)
		for index, id := range ids {
			if index+2*prefetchDistance < len(ids) {
				a.prefetchKey(ids[index+2*prefetchDistance])
			}
			key := a.borrowKey(id)
			if maxLength = max(maxLength, len(key)); index == 0 {
				commonPrefix = key
			} else if !strings.HasPrefix(key, commonPrefix) {
				commonPrefix = key[:getCommonPrefixLength(key, commonPrefix)]
			}
		}
	}
	if offset = max(offset, len(commonPrefix)); offset >= maxLength {
		slices.SortFunc(ids, func(left, right CellID) int { return strings.Compare(a.borrowKey(left), a.borrowKey(right)) })
		return
	}
	for index, id := range ids {
		if len(ids) > maxLeafCells && index+prefetchDistance < len(ids) {
			a.prefetchKey(ids[index+prefetchDistance])
		}
		items[index] = sortItem(getHead(a.borrowKey(id), offset))>>32<<32 | sortItem(id)
	}
	slices.Sort(items)
	for start, end := 0, 0; start < len(ids); start = end {
		for ; end < len(ids) && items[end]>>32 == items[start]>>32; end++ {
			ids[end] = CellID(items[end])
		}
		if end-start > 1 {
			a.sortByKey(ids[start:end], items[start:end], offset+4)
		}
	}
}
