package activity

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// maxSilentReaders limits the silent readers of a report, and of a point.
const maxSilentReaders = 8

// SilentReader is a client whose lag reports to one node have stopped.
type SilentReader struct {
	ID      uint64
	Address string
	// Lag is its last reported lag, plus the time since.
	Lag time.Duration
	// Receivers are the nodes to which it sent its last report.
	Receivers []ring.NodeID
}

// SelectSilentReaders returns those of readers that a report has room for, the highest lag first.
func SelectSilentReaders(readers []SilentReader) []SilentReader {
	slices.SortFunc(readers, func(a, b SilentReader) int { return cmp.Or(cmp.Compare(b.Lag, a.Lag), cmp.Compare(a.ID, b.ID)) })
	return slices.Clone(readers[:min(len(readers), maxSilentReaders)])
}

// confirmSilentReaders returns the readers, possibly repeated, that are silent at each of their receivers in
// readersByNode. A reader that is silent at only some is running, and it is those nodes that are cut off.
func confirmSilentReaders(readersByNode map[ring.NodeID][]SilentReader) (confirmed []SilentReader) {
	for _, node := range slices.Sorted(maps.Keys(readersByNode)) {
		for _, reader := range readersByNode[node] {
			isHeardBy := func(id ring.NodeID) bool {
				silent, hasReported := readersByNode[id]
				return hasReported && !slices.ContainsFunc(silent, func(other SilentReader) bool { return other.ID == reader.ID })
			}
			if !slices.ContainsFunc(reader.Receivers, isHeardBy) {
				confirmed = append(confirmed, reader)
			}
		}
	}
	return confirmed
}
