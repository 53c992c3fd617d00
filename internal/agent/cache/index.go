package cache

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const (
	// usedFlag is the bit of a cell that a read sets, which spares the key from one pass of the clock.
	usedFlag     = 1
	minCellCount = 64
)

// keyHash is never zero, and lacks usedFlag. Two keys with one hash share an entry, and the second is then read from the cluster.
type keyHash uint64

func hashKey(key string) keyHash { return keyHash(xxh3.HashString(key)&^usedFlag | 2) }

// keyIndex is a set of hashes with linear probing. markUsed takes no lock, and one goroutine at a time calls the other methods.
// Beside those, markUsed may miss a hash or lose its flag.
type keyIndex struct {
	// cells has a power of two of elements, each a hash or zero.
	cells atomic.Pointer[[]atomic.Uint64]
	count int
}

func getHomeIndex(hash keyHash, cellCount int) int { return int(hash>>8) & (cellCount - 1) }

// findCell returns the index of the cell with hash, or else of the free cell for it, and that cell's value.
func findCell(cells []atomic.Uint64, hash keyHash) (index int, value uint64) {
	for index = getHomeIndex(hash, len(cells)); ; index = (index + 1) & (len(cells) - 1) {
		if value = cells[index].Load(); value == 0 || keyHash(value&^usedFlag) == hash {
			return index, value
		}
	}
}

// markUsed reports whether x has hash.
func (x *keyIndex) markUsed(hash keyHash) bool {
	cells := *x.cells.Load()
	index, value := findCell(cells, hash)
	if value != 0 && value&usedFlag == 0 {
		cells[index].CompareAndSwap(value, value|usedFlag)
	}
	return value != 0
}

// markKeys is markUsed for each of keys, and returns the index of the first that x lacks, or -1.
// It loads the home cells of a group of keys first, so that their cache misses overlap.
func (x *keyIndex) markKeys(keys []string) (firstMiss int) {
	var hashes, homeValues [32]uint64
	firstMiss, cells := -1, *x.cells.Load()
	for start := 0; start < len(keys); start += len(hashes) {
		group := keys[start:min(start+len(hashes), len(keys))]
		for index, key := range group {
			hashes[index] = uint64(hashKey(key))
		}
		for index := range group {
			homeValues[index] = cells[getHomeIndex(keyHash(hashes[index]), len(cells))].Load()
		}
		for index := range group {
			if homeValues[index] != hashes[index]|usedFlag && !x.markUsed(keyHash(hashes[index])) && firstMiss < 0 {
				firstMiss = start + index
			}
		}
	}
	return firstMiss
}

func (x *keyIndex) contains(hash keyHash) bool {
	_, value := findCell(*x.cells.Load(), hash)
	return value != 0
}

// clearUsed reports whether hash was marked.
func (x *keyIndex) clearUsed(hash keyHash) bool {
	cells := *x.cells.Load()
	index, _ := findCell(cells, hash)
	return cells[index].And(^uint64(usedFlag))&usedFlag != 0
}

func (x *keyIndex) add(hash keyHash) {
	if x.count++; 2*x.count > len(*x.cells.Load()) {
		x.resize(2 * len(*x.cells.Load()))
	}
	cells := *x.cells.Load()
	index, value := findCell(cells, hash)
	invariant.Check(value == 0, "hash %x is added twice", hash)
	cells[index].Store(uint64(hash))
}

// remove moves back each later cell of the cluster that the freed cell would make unreachable.
func (x *keyIndex) remove(hash keyHash) {
	cells := *x.cells.Load()
	free, value := findCell(cells, hash)
	invariant.Check(value != 0, "hash %x is removed but absent", hash)
	mask := len(cells) - 1
	for index := (free + 1) & mask; cells[index].Load() != 0; index = (index + 1) & mask {
		if moved := cells[index].Load(); (index-getHomeIndex(keyHash(moved), len(cells)))&mask >= (index-free)&mask {
			cells[free].Store(moved)
			free = index
		}
	}
	cells[free].Store(0)
	if x.count--; 8*x.count < len(cells) && len(cells) > minCellCount {
		x.resize(len(cells) / 2)
	}
}

func (x *keyIndex) resize(cellCount int) {
	resized := make([]atomic.Uint64, cellCount)
	if cells := x.cells.Load(); cells != nil {
		for index := range *cells {
			if value := (*cells)[index].Load(); value != 0 {
				free, _ := findCell(resized, keyHash(value&^usedFlag))
				resized[free].Store(value)
			}
		}
	}
	x.cells.Store(&resized)
}
