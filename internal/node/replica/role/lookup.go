package role

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// Embedder is a *Range, or a pointer to a part's own state that embeds one.
type Embedder interface {
	comparable
	GetRole() *Range
}

// GetRole implements Embedder.
func (r *Range) GetRole() *Range { return r }

// FindSlot returns the element of ranges that contains slot, or nil.
func FindSlot[T Embedder](ranges []T, slot ring.Slot) (found T) {
	for _, state := range ranges {
		if state.GetRole().Contains(slot) {
			return state
		}
	}
	return found
}

// FindEpoch returns the element of ranges that has epoch, or nil.
func FindEpoch[T Embedder](ranges []T, epoch uint64) (found T) {
	for _, state := range ranges {
		if state.GetRole().Epoch == epoch {
			return state
		}
	}
	return found
}

// UpdateStates replaces *states with one element for each of ranges: the existing one, or else the
// result of create, during which *states holds the elements before it.
func UpdateStates[T Embedder](states *[]T, ranges []*Range, create func(*Range) T) {
	previous := *states
	*states = nil
	for _, current := range ranges {
		if index := slices.IndexFunc(previous, func(state T) bool { return state.GetRole() == current }); index >= 0 {
			*states = append(*states, previous[index])
		} else {
			created := create(current)
			*states = append(*states, created)
		}
	}
}
