package index

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// The index reuses the memory of pending records, so a write makes no garbage. The Pending of a [State] is
// therefore valid only until the next mutation. See journal/decisions/cpu-per-write.md.

const (
	// maxSpareUnsettledKeys covers the records in flight at a saturated node.
	maxSpareUnsettledKeys = 8192
	// slabRecordCount is small, because one copy that is kept keeps its whole slab reachable.
	slabRecordCount = 32
)

// unsettledKey holds the pending records of one key.
type unsettledKey struct {
	id              CellID
	savedCacheIndex CacheIndex
	// headers and values use the two arrays below until the key has a second record.
	headers     []record.Header
	values      []ValueReference
	firstHeader [1]record.Header
	firstValue  [1]ValueReference
}

// unsettledTable holds the keys with pending records, in no order.
type unsettledTable struct {
	// keys has the spare elements, or nil, past its length.
	keys []*unsettledKey
}

// addKey returns the position of a new element, without records, for the cell with id.
func (t *unsettledTable) addKey(id CellID) uint32 {
	position := len(t.keys)
	if t.keys = slices.Grow(t.keys, 1)[:position+1]; t.keys[position] == nil {
		t.keys[position] = new(unsettledKey)
	}
	added := t.keys[position]
	added.id, added.headers, added.values = id, added.firstHeader[:0], added.firstValue[:0]
	return uint32(position)
}

// setRecords copies the pending records of state, which may be a suffix of those of u.
func (u *unsettledKey) setRecords(state *State) {
	u.savedCacheIndex = state.SavedValue.CacheIndex
	u.headers, u.values = append(u.headers[:0], state.Pending...), append(u.values[:0], state.PendingValues...)
}

// removeKey moves the last element to position, and returns the cell of that element.
func (t *unsettledTable) removeKey(position uint32) (movedID CellID) {
	last := len(t.keys) - 1
	removed, moved := t.keys[position], t.keys[last]
	if invariant.IsEnabled {
		clear(removed.headers)
		clear(removed.values)
	}
	if removed.headers, removed.values = nil, nil; last >= maxSpareUnsettledKeys {
		removed = nil
	}
	t.keys[position], t.keys[last] = moved, removed
	t.keys = t.keys[:last]
	return moved.id
}

// PendingBuffer holds the pending records of the state that a mutation is building.
type PendingBuffer struct {
	headers []record.Header
	values  []ValueReference
}

// AddPending adds header to state, and returns its record index. The pending records of state are valid until the next call.
func (b *PendingBuffer) AddPending(state *State, header *record.Header) int {
	olderCount := state.countPendingThrough(header.Version)
	b.headers = append(append(append(b.headers[:0], state.Pending[:olderCount]...), *header), state.Pending[olderCount:]...)
	b.values = append(append(append(b.values[:0], state.PendingValues[:olderCount]...), ValueReference{}), state.PendingValues[olderCount:]...)
	state.Promise, state.Pending, state.PendingValues = max(state.Promise, header.Version.Generation), b.headers, b.values
	return olderCount + 1
}

// StateCopier cuts copies of pending records from slabs, which the garbage collector frees whole.
type StateCopier struct{ slab []record.Header }

// CopyState returns a record.State that stays valid.
func (c *StateCopier) CopyState(state *State) record.State {
	copied := state.State
	if count := len(copied.Pending); count > 0 {
		if len(c.slab) < count {
			c.slab = make([]record.Header, max(count, slabRecordCount))
		}
		copy(c.slab, copied.Pending)
		copied.Pending, c.slab = c.slab[:count:count], c.slab[count:]
	}
	return copied
}
