package index

import "github.com/helmsgate/ringkv/internal/protocol/ring"

// GetPurgeCandidateCount returns the count with which TakePurgeable examines every purgeable key.
func (x *Index) GetPurgeCandidateCount() int { return x.purgeCandidates.Len() }

// TakePurgeable examines the next count candidates, and passes to take the purgeable keys that have no open promise.
// The caller must remove each key for which take returns true. The others come again after all the rest.
func (x *Index) TakePurgeable(count int, take func(CellID) bool) {
	var state State
	for count = min(count, x.purgeCandidates.Len()); count > 0; count-- {
		if count > prefetchDistance {
			x.PrefetchCell(x.purgeCandidates.At(prefetchDistance))
		}
		id := x.purgeCandidates.PopFront()
		if !x.IsVisible(id) || !x.cells.getCell(id).hasFlag(cellCandidate) {
			continue
		}
		if x.LoadState(id, &state); isPurgeable(&state.State) && (state.HasOpenPromise() || !take(id)) {
			x.purgeCandidates.PushBack(id)
		} else {
			target := x.cells.getCell(id)
			target.set32(cellLength, target.get32(cellLength)&^cellCandidate)
		}
	}
}

// ScanPurgeable visits the purgeable keys of the slots that isSelected accepts. It may visit a key twice.
func (x *Index) ScanPurgeable(isSelected func(ring.Slot) bool, visit func(CellID)) {
	var state State
	for position := range x.purgeCandidates.Len() {
		if position+prefetchDistance < x.purgeCandidates.Len() {
			x.PrefetchCell(x.purgeCandidates.At(position + prefetchDistance))
		}
		if id := x.purgeCandidates.At(position); x.IsVisible(id) && isSelected(x.GetSlot(id)) {
			if x.LoadState(id, &state); isPurgeable(&state.State) {
				visit(id)
			}
		}
	}
}
