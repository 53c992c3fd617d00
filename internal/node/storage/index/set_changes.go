package index

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/runtime/prefetch"
)

// maxSetChanges covers PrefetchCount new keys.
const maxSetChanges = int(setKindCount) * PrefetchCount

// setKind groups the ordered sets, for the jobs that change them concurrently.
type setKind uint8

const (
	setOfAllKeys setKind = iota
	setOfSlot
	setOfOwner
	setKindCount
)

// setChange is an insertion or a removal that an ordered set still lacks. The search for a
// leaf is a chain of cache misses, so changes are collected and their searches advance together.
type setChange struct {
	set       *orderedCells
	id        CellID
	kind      setKind
	isRemoval bool
	// node is where the search has arrived, or nil if it must start again.
	node *treeNode
}

// setChangeQueue is applied before any use of a set, and before the memory of a removed cell is reused or released.
type setChangeQueue struct {
	changes        []setChange
	hasRemovedCell bool
	// isDeferring lets changes grow past maxSetChanges.
	isDeferring bool
	// jobs apply detached, which precedes changes. Each runs once, on a worker or else on the loop.
	jobs     []func()
	detached [setKindCount][]setChange
}

func (x *Index) queueSetChange(kind setKind, set *orderedCells, id CellID, isRemoval bool) {
	if len(x.queue.changes) >= maxSetChanges && !x.queue.isDeferring {
		x.applySetChanges()
	}
	x.queue.changes = append(x.queue.changes, setChange{set: set, id: id, kind: kind, isRemoval: isRemoval})
}

func (q *setChangeQueue) finishJobs() {
	for _, job := range q.jobs {
		job()
	}
	q.jobs = nil
}

// DeferSetChanges runs change, which stores many keys, and returns jobs that apply their changes to the ordered sets. The
// jobs may run concurrently with each other and with any method of x, which waits for them if it needs a set.
func (x *Index) DeferSetChanges(change func()) (jobs []func()) {
	q := &x.queue
	q.isDeferring = true
	change()
	if q.isDeferring = false; len(q.changes) <= maxSetChanges {
		return nil
	}
	q.finishJobs()
	for _, next := range q.changes {
		q.detached[next.kind] = append(q.detached[next.kind], next)
	}
	clear(q.changes)
	q.changes = q.changes[:0]
	// No cell is reused before the jobs end, so they read only keys that stay as they are.
	cells := &arena{chunks: slices.Clone(x.cells.chunks)}
	for kind, detached := range q.detached {
		q.detached[kind], q.jobs = detached[:0], append(q.jobs, sync.OnceFunc(func() { cells.applySetChanges(detached) }))
	}
	return q.jobs
}

// applySetChanges brings the ordered sets up to date.
func (x *Index) applySetChanges() {
	q := &x.queue
	q.finishJobs()
	x.cells.applySetChanges(q.changes)
	q.changes, q.hasRemovedCell = q.changes[:0], false
}

// applySetChanges performs and clears changes.
func (a *arena) applySetChanges(changes []setChange) {
	for group := range slices.Chunk(changes, maxSetChanges) {
		a.findLeaves(group)
		a.changeLeaves(group)
	}
	clear(changes)
}

func (a *arena) changeLeaves(changes []setChange) {
	for index := range changes {
		change := &changes[index]
		leaf := change.node
		if leaf == nil {
			leaf = change.set.findLeaf(a.borrowKey(change.id))
		}
		switch {
		case leaf != nil && change.isRemoval && len(leaf.ids) > 1:
			leaf.removeCell(a, change.id)
			continue
		case leaf != nil && !change.isRemoval && len(leaf.ids) < maxLeafCells:
			leaf.insertIntoLeaf(a, change.id, 0)
			continue
		case change.isRemoval:
			change.set.removeCell(a, change.id)
		default:
			change.set.insertCell(a, change.id, maxLeafCells/2)
		}
		// The leaf has split, or has left the tree.
		for later := index + 1; later < len(changes); later++ {
			if changes[later].node == leaf {
				changes[later].node = nil
			}
		}
	}
}

// findLeaves sets the node of each change to its leaf, one level of every tree at a time, and loads what the change will touch.
func (a *arena) findLeaves(changes []setChange) {
	var buffer [maxSetChanges]*setChange
	searches := buffer[:0]
	for index := range changes {
		if change := &changes[index]; change.set.root != nil {
			change.node, searches = change.set.root, append(searches, change)
			prefetch.LoadValue(change.node)
		}
	}
	for len(searches) > 0 {
		remaining := searches[:0]
		for _, change := range searches {
			switch node := change.node; {
			case node.children != nil:
				remaining = append(remaining, change)
				prefetchLine(unsafe.Pointer(unsafe.StringData(node.prefix)))
				prefetch.LoadBytes(unsafe.Pointer(&node.children[0]), uintptr(len(node.children))*unsafe.Sizeof(treeChild{}))
			case change.isRemoval:
				prefetch.LoadBytes(unsafe.Pointer(&node.ids[0]), uintptr(len(node.ids))*wordBytes)
			default:
				prefetchLine(unsafe.Pointer(&node.ids[len(node.ids)-1]))
			}
		}
		for _, change := range remaining {
			change.node = change.node.children[change.node.findChild(a.borrowKey(change.id))].node
			prefetch.LoadValue(change.node)
		}
		searches = remaining
	}
}
