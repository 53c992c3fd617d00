package index

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// cellSet is a set of cells. The zero cellSet is empty.
type cellSet map[CellID]struct{}

func (s *cellSet) setMember(id CellID, isMember bool) {
	switch {
	case !isMember:
		delete(*s, id)
	case *s == nil:
		*s = cellSet{id: {}}
	default:
		(*s)[id] = struct{}{}
	}
}

// ListOpenPromises returns the sorted IDs of the visible cells of span that have an open promise.
func (x *Index) ListOpenPromises(span ring.Span) (ids []CellID) {
	for id := range x.openPromises {
		if span.Contains(x.GetSlot(id)) && x.IsVisible(id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}
