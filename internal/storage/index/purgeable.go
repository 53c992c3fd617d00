package index

import "github.com/helmsgate/ringkv/internal/ring"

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
