// Package cursors maps the numeric cursors of SCAN to the last key of their page. A 64-bit cursor cannot hold a key.
package cursors

import (
	"container/list"
	"hash/maphash"
	"sync"

	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const (
	// entryBytes approximates the memory of a cursor beyond its key.
	entryBytes = 160
	// maxID keeps a cursor exact in a client that holds it as a floating-point number.
	maxID = 1<<53 - 1
)

// Table is safe for concurrent use.
//
// Readers that have reached the same key share its cursor, and any of them may present it again. A cursor is spent once it has been
// presented as often as it was issued. Spent ones get a quarter of the memory, so a scan of any length displaces no other reader's cursor.
type Table struct {
	maxBytes int
	// seed makes a cursor from before a restart invalid.
	seed maphash.Seed

	mutex          sync.Mutex
	byID           map[uint64]*cursor
	awaited, spent queue
}

type cursor struct {
	id  uint64
	key string
	// readerCount is the number of replies with id that no SCAN has followed.
	readerCount int
	element     *list.Element
}

// queue has the least recently used cursor first.
type queue struct {
	cursors   list.List
	byteCount int
}

// NewTable returns an empty table of at most maxBytes.
func NewTable(maxBytes int) *Table {
	return &Table{maxBytes: maxBytes, seed: maphash.MakeSeed(), byID: map[uint64]*cursor{}}
}

// Issue returns the cursor that follows key. It is never zero.
func (t *Table) Issue(key string) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	id := maphash.String(t.seed, key)%maxID + 1
	for t.byID[id] != nil && t.byID[id].key != key {
		id = id%maxID + 1
	}
	if t.byID[id] == nil {
		t.byID[id] = &cursor{id: id, key: key}
	}
	t.addReaders(t.byID[id], 1)
	return id
}

// Resolve returns the key of the cursor id, unless that is unknown or was dropped.
func (t *Table) Resolve(id uint64) (key string, isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.byID[id]
	if found == nil {
		return "", false
	}
	t.addReaders(found, -1)
	return found.key, true
}

func (t *Table) getQueue(c *cursor) *queue {
	if c.readerCount > 0 {
		return &t.awaited
	}
	return &t.spent
}

// addReaders makes c the most recently used of its queue, and drops the oldest that exceed its memory.
func (t *Table) addReaders(c *cursor, delta int) {
	if c.element != nil {
		t.unlink(c)
	}
	c.readerCount = max(c.readerCount+delta, 0)
	target, maxBytes := t.getQueue(c), t.maxBytes/4
	if target == &t.awaited {
		maxBytes = t.maxBytes - maxBytes
	}
	c.element, target.byteCount = target.cursors.PushBack(c), target.byteCount+entryBytes+len(c.key)
	for target.byteCount > maxBytes {
		oldest := target.cursors.Front().Value.(*cursor)
		t.unlink(oldest)
		delete(t.byID, oldest.id)
	}
	invariant.Check(len(t.byID) == t.awaited.cursors.Len()+t.spent.cursors.Len(), "the queues do not have the table's %d cursors", len(t.byID))
}

func (t *Table) unlink(c *cursor) {
	source := t.getQueue(c)
	source.cursors.Remove(c.element)
	source.byteCount -= entryBytes + len(c.key)
}
