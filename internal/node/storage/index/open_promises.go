package index

import (
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/record"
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

func (x *Index) setOpenPromise(id CellID, isOpen bool) {
	x.openPromises.setMember(id, isOpen)
	x.openOutboxPromises.setMember(id, isOpen && strings.HasPrefix(x.BorrowKey(id), record.OutboxPrefix))
}

// HasOpenOutboxPromise reports whether a visible cell of span, under record.OutboxPrefix, has an open promise.
func (x *Index) HasOpenOutboxPromise(span ring.Span) bool {
	for id := range x.openOutboxPromises {
		if span.Contains(x.GetSlot(id)) && x.IsVisible(id) {
			return true
		}
	}
	return false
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
