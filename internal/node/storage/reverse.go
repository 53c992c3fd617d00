package storage

import (
	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// ScanKeysBefore is [Store.ScanKeys] in descending order, for the keys below endKey, or for all if that is empty.
func (s *Store) ScanKeysBefore(endKey string, visit func(key string, slot ring.Slot, state record.State) bool) {
	s.index.ScanKeysBefore(endKey, func(id index.CellID) bool { return s.visitCell(id, visit) })
}
