package index

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
	"github.com/helmsgate/ringkv/internal/runtime/prefetch"
)

// The index reuses the memory of pending records, so a write makes no garbage. The Pending of a [State] is
// therefore valid only until the next mutation. See journal/decisions/cpu-per-write.md.

const (
	// maxSpareUnsettledKeys covers the records in flight at a saturated node. A larger table is freed once it is empty.
	maxSpareUnsettledKeys = 8192
	// slabRecordCount is small, because one copy that is kept keeps its whole slab reachable.
	slabRecordCount = 32
)

// unsettledKey holds the pending records of one key.
type unsettledKey struct {
	savedCacheIndex CacheIndex
	// headers and values use the two arrays below until the key has a second record.
	headers     []record.Header
	values      []ValueReference
	firstHeader [1]record.Header
	firstValue  [1]ValueReference
}

// unsettledTable holds the keys with pending records. An element keeps its position, so a removal touches no other key.
type unsettledTable struct {
	// ids has the cell of each element of keys, and zero at freePositions.
	ids           []CellID
	keys          []*unsettledKey
	freePositions []uint32
}

func (t *unsettledTable) getCount() int { return len(t.keys) - len(t.freePositions) }

// addKey returns the position of a new element, without records, for the cell with id.
func (t *unsettledTable) addKey(id CellID) (position uint32) {
	if last := len(t.freePositions) - 1; last >= 0 {
		prefetch.LoadValue(t.keys[t.freePositions[max(last-1, 0)]])
		position, t.freePositions = t.freePositions[last], t.freePositions[:last]
	} else {
		position, t.keys, t.ids = uint32(len(t.keys)), append(t.keys, new(unsettledKey)), append(t.ids, 0)
	}
	added := t.keys[position]
	t.ids[position], added.headers, added.values = id, added.firstHeader[:0], added.firstValue[:0]
	return position
}

// setRecords copies the pending records of state, which may be a suffix of the records in u.
func (u *unsettledKey) setRecords(state *State) {
	u.savedCacheIndex = state.SavedValue.CacheIndex
	u.headers, u.values = append(u.headers[:0], state.Pending...), append(u.values[:0], state.PendingValues...)
}

func (t *unsettledTable) removeKey(position uint32) {
	removed := t.keys[position]
	if invariant.IsEnabled {
		clear(removed.headers)
		clear(removed.values)
	}
	t.ids[position], removed.headers, removed.values = 0, nil, nil
	if t.freePositions = append(t.freePositions, position); t.getCount() == 0 && len(t.keys) > maxSpareUnsettledKeys {
		*t = unsettledTable{}
	}
}

// GetUnsettledCount returns the number of keys with pending records.
func (x *Index) GetUnsettledCount() int { return x.unsettled.getCount() }

// ListUnsettledCells returns the cells of the keys with pending records, in a deterministic order.
func (x *Index) ListUnsettledCells() []CellID {
	ids := make([]CellID, 0, x.unsettled.getCount())
	for _, id := range x.unsettled.ids {
		if id != 0 {
			ids = append(ids, id)
		}
	}
	return ids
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
