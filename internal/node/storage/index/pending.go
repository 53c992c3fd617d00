package index

import "github.com/helmsgate/ringkv/internal/protocol/record"

// slabRecordCount is small, because one record that stays pending keeps its whole slab reachable.
const slabRecordCount = 128

// PendingAllocator cuts the slices of pending records from slabs. Callers may keep a
// [record.State], so a slice is never reused; the garbage collector frees each slab whole.
type PendingAllocator struct {
	headers []record.Header
	values  []ValueReference
}

// AddPending adds header to state, in new slices, and returns its record index.
func (a *PendingAllocator) AddPending(state *State, header *record.Header) int {
	count, olderCount := len(state.Pending)+1, state.countPendingThrough(header.Version)
	if len(a.headers) < count {
		a.headers, a.values = make([]record.Header, max(count, slabRecordCount)), make([]ValueReference, max(count, slabRecordCount))
	}
	headers, values := a.headers[:count:count], a.values[:count:count]
	a.headers, a.values = a.headers[count:], a.values[count:]
	headers[olderCount] = *header
	for from := range state.Pending {
		to := from
		if from >= olderCount {
			to++
		}
		headers[to], values[to] = state.Pending[from], state.PendingValues[from]
	}
	state.Promise, state.Pending, state.PendingValues = max(state.Promise, header.Version.Generation), headers, values
	return olderCount + 1
}
