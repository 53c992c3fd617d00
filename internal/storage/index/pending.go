package index

import "github.com/helmsgate/ringkv/internal/record"

// slabRecordCount is small, because one record that stays pending keeps its whole slab reachable.
const slabRecordCount = 128

// PendingAllocator cuts the slices of pending records from slabs. Callers may keep a
// [record.State], so a slice is never reused; the garbage collector frees each slab whole.
type PendingAllocator struct {
	headers []record.Header
	values  []ValueReference
}

// AddPending returns state with header added, and the record index of header.
func (a *PendingAllocator) AddPending(state *State, header *record.Header) (State, int) {
	next, count, olderCount := *state, len(state.Pending)+1, state.countPendingThrough(header.Version)
	if len(a.headers) < count {
		a.headers, a.values = make([]record.Header, max(count, slabRecordCount)), make([]ValueReference, max(count, slabRecordCount))
	}
	next.Promise = max(state.Promise, header.Version.Generation)
	next.Pending, a.headers = a.headers[:count:count], a.headers[count:]
	next.PendingValues, a.values = a.values[:count:count], a.values[count:]
	next.Pending[olderCount] = *header
	for from := range state.Pending {
		to := from
		if from >= olderCount {
			to++
		}
		next.Pending[to], next.PendingValues[to] = state.Pending[from], state.PendingValues[from]
	}
	return next, olderCount + 1
}
