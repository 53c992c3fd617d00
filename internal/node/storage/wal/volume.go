package wal

import "github.com/helmsgate/ringkv/internal/protocol/ring"

// SumEntries returns the count and the size, with values, of the retained entries after the entry numbered after whose keys are in span.
func (h *History) SumEntries(after uint64, span ring.Span) (entryCount, totalBytes int64) {
	for number := max(after, h.truncated); number < h.head; number++ {
		if _, entry := h.getEntry(number + 1); span.Contains(entry.slot) {
			entryCount, totalBytes = entryCount+1, totalBytes+int64(entry.size)
		}
	}
	return entryCount, totalBytes
}
