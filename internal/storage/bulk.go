package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// minPrefixSortCells is the size below which comparing whole keys is faster than caching prefixes.
const minPrefixSortCells = 16

// sortItem caches 8 bytes of a key, so that comparisons do not read the arena.
type sortItem struct {
	prefix uint64
	id     cellID
}

func compareSortItems(a, b sortItem) int { return cmp.Compare(a.prefix, b.prefix) }

// endBulkInsert adds the keys that recovery created to the ordered sets. Inserting
// them in sorted order keeps each search in the CPU cache; in log order, nearly
// every comparison would be a cache miss.
func (x *index) endBulkInsert() {
	items := make([]sortItem, 0, len(x.unordered))
	for _, id := range x.unordered {
		if current := x.cells.getCell(id); current.hasFlag(cellUnordered) {
			current.set32(cellLength, current.get32(cellLength)&^cellUnordered)
			items = append(items, sortItem{id: id})
		}
	}
	x.isBulkInsert, x.unordered = false, nil
	x.cells.sortByKey(items, 0)
	for rank, item := range items {
		x.ordered.insertCell(&x.cells, x.getKey(item.id), item.id)
		items[rank].prefix = uint64(x.cells.getCell(item.id).getSlot())<<32 | uint64(rank)
	}
	slices.SortFunc(items, compareSortItems)
	for _, item := range items {
		x.slots.findSlot(x.cells.getCell(item.id).getSlot()).keys.insertCell(&x.cells, x.getKey(item.id), item.id)
	}
}

// sortByKey sorts items, whose keys agree before offset when padded with zeros.
func (a *arena) sortByKey(items []sortItem, offset int) {
	hasLongerKey := false
	if len(items) >= minPrefixSortCells {
		for index := range items {
			var prefix [8]byte
			if key := a.getCell(items[index].id).getKey(); len(key) > offset {
				copy(prefix[:], key[offset:])
				hasLongerKey = true
			}
			items[index].prefix = binary.BigEndian.Uint64(prefix[:])
		}
	}
	if !hasLongerKey {
		slices.SortFunc(items, func(left, right sortItem) int {
			return bytes.Compare(a.getCell(left.id).getKey(), a.getCell(right.id).getKey())
		})
		return
	}
	slices.SortFunc(items, compareSortItems)
	for len(items) > 0 {
		count := 1
		for count < len(items) && items[count].prefix == items[0].prefix {
			count++
		}
		a.sortByKey(items[:count], offset+8)
		items = items[count:]
	}
}
