package index

import (
	"strings"

	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// ScanChanges visits the cells of span whose last entry is at least firstEntry, with the first location of their saved value,
// among maxCount cells from start in memory order. It returns the cell at which to continue, or zero at the end.
func (x *Index) ScanChanges(start CellID, maxCount int, span ring.Span, firstEntry, head uint64, visit func(CellID, segment.Location)) CellID {
	return x.cells.scanCells(start, maxCount, func(id CellID, current cell) {
		if span.Contains(current.getSlot()) && (firstEntry == 0 || x.GetLastEntry(id, head) >= firstEntry) {
			visit(id, x.getSavedValue(current).GetFirstLocation())
		}
	})
}

// PrefetchCell starts to load the cell with id, which may be stale, into the CPU cache.
func (x *Index) PrefetchCell(id CellID) {
	if x.cells.isUsed(id) {
		x.cells.prefetchCell(id)
	}
}

// CopyKey returns a copy of the key in the cell with id, which shares the memory of keys.
func (x *Index) CopyKey(keys *strings.Builder, id CellID) string {
	start := keys.Len()
	keys.Write(x.cells.getCell(id).getKey())
	return keys.String()[start:]
}
