package storage

import (
	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// OpenPromise is a key with [record.State.HasOpenPromise], and the generation that is promised.
type OpenPromise struct {
	Key        string
	Generation uint64
}

// ListOpenPromises returns the open promises in span in a deterministic order. Its cost depends only on the store's open promises.
func (s *Store) ListOpenPromises(span ring.Span) (promises []OpenPromise) {
	var state index.State
	for _, id := range s.index.ListOpenPromises(span) {
		s.index.LoadState(id, &state)
		promises = append(promises, OpenPromise{s.index.GetKey(id), state.Promise})
	}
	return promises
}

// HasOpenOutboxPromise reports whether ListOpenPromises has a key under record.OutboxPrefix. Its cost depends only on such keys.
func (s *Store) HasOpenOutboxPromise(span ring.Span) bool { return s.index.HasOpenOutboxPromise(span) }
