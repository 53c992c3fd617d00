package index

import (
	"slices"
	"sync"
	"unsafe"
)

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

// setKind groups the ordered sets. Insertions of different kinds share no memory that they change.
type setKind int

const (
	setOfAllKeys setKind = iota
	setOfSlot
	setOfOwner
	setKindCount
)

// insertionQueue holds what the ordered sets still lack. Every use of a set completes it first.
type insertionQueue struct {
	byKind [setKindCount][]insertion
	count  int
	// isDeferring lets count grow past PrefetchCount.
	isDeferring bool
	// jobs holds the detached insertions, which precede the others. Each runs once, on a worker or else on the loop.
	jobs []func()
	// splits holds the sets whose parts the jobs change.
	splits []*splitSet
	// spare is the memory of the last jobs.
	spare [setKindCount][]insertion
}

func (q *insertionQueue) addInsertion(kind setKind, set *orderedCells, id CellID) {
	q.byKind[kind] = append(q.byKind[kind], insertion{set: set, id: id})
	q.count++
}

func (q *insertionQueue) finishJobs() {
	for _, job := range q.jobs {
		job()
	}
	for _, split := range q.splits {
		split.joinParts()
	}
	q.jobs, q.splits = nil, nil
}

// DeferInsertions runs change, which stores many keys, and returns jobs that add those to the ordered sets. The
// jobs may run concurrently with each other and with any method of x, which waits for them if it needs a set.
func (x *Index) DeferInsertions(change func()) (jobs []func()) {
	q := &x.insertions
	q.isDeferring = true
	change()
	if q.isDeferring = false; q.count < PrefetchCount {
		return nil
	}
	q.finishJobs()
	// No cell is freed before the jobs end, so they read only keys that stay as they are.
	cells := &arena{chunks: slices.Clone(x.cells.chunks)}
	for kind, detached := range q.byKind {
		q.byKind[kind], q.spare[kind] = q.spare[kind][:0], detached
		if large := findLargeSet(detached); large != nil {
			split := &splitSet{whole: large}
			q.splits, q.jobs = append(q.splits, split), append(q.jobs, split.createJobs(cells, detached)...)
			detached = split.listOtherInsertions(detached)
		}
		if len(detached) > 0 {
			q.jobs = append(q.jobs, sync.OnceFunc(func() { cells.insertCells(detached) }))
		}
	}
	q.count = 0
	return q.jobs
}

// completeInsertions brings the ordered sets up to date.
func (x *Index) completeInsertions() {
	q := &x.insertions
	if q.finishJobs(); q.count == 0 {
		return
	}
	for kind := range q.byKind {
		x.cells.insertCells(q.byKind[kind])
		q.byKind[kind] = q.byKind[kind][:0]
	}
	q.count = 0
}

// insertCells performs and clears insertions.
func (a *arena) insertCells(insertions []insertion) {
	for group := range slices.Chunk(insertions, PrefetchCount) {
		a.searchLeaves(group)
		for index := range group {
			next := &group[index]
			// An earlier insertion may have changed the leaf, or moved it. A leaf that split is shorter for the rest of the group.
			if leaves := next.set.leaves; len(leaves) > 0 && (leaves[next.leafIndex] != next.target || len(next.target.ids) != next.cellCount) {
				next.leafIndex, next.low = next.set.seekKey(a, next.key)
			}
			next.set.insertCell(a, next.id, next.leafIndex, next.low)
		}
	}
	clear(insertions)
}

// searchLeaves finds the position of each insertion, one step of every binary search at a time.
func (a *arena) searchLeaves(insertions []insertion) {
	for index := range insertions {
		next := &insertions[index]
		if next.key = a.borrowKey(next.id); len(next.set.leaves) > 0 {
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
		for index := range insertions {
			if next := &insertions[index]; next.low < next.high {
				a.prefetchKey(next.target.ids[(next.low+next.high)/2])
			}
		}
		for index := range insertions {
			next := &insertions[index]
			if next.low == next.high {
				continue
			}
			if middle := (next.low + next.high) / 2; a.borrowKey(next.target.ids[middle]) < next.key {
				next.low = middle + 1
			} else {
				next.high = middle
			}
			isSearching = true
		}
	}
}
