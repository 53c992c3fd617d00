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
	Process string `json:",omitempty"`
	// Silence is the time since its last report, and Lag the lag in that report plus Silence.
	Lag, Silence time.Duration
	// Receivers are the nodes to which it sent its last report.
	Receivers []ring.NodeID
}

// SelectSilentReaders returns as many of readers as a report has room for, the highest lag first.
func SelectSilentReaders(readers []SilentReader) []SilentReader {
	slices.SortFunc(readers, func(a, b SilentReader) int { return cmp.Or(cmp.Compare(b.Lag, a.Lag), cmp.Compare(a.ID, b.ID)) })
	return slices.Clone(readers[:min(len(readers), maxSilentReaders)])
}

// receiverState is what one node knew of the readers at an instant, at which it had run for uptime.
type receiverState struct {
	silentReaders []SilentReader
	uptime        time.Duration
}

// receivesReports reports whether the node gets the reports of reader, which has named it as a receiver.
// A node that has started since that report does not list the reader because it has never heard of it.
func (s receiverState) receivesReports(reader SilentReader) bool {
	return s.uptime >= reader.Silence && !slices.ContainsFunc(s.silentReaders, func(other SilentReader) bool { return other.ID == reader.ID })
}

// confirmSilentReaders returns the readers, possibly repeated, that none of their receivers in
// states hears. A reader that is silent at only some is running, and it is those nodes that are cut off.
func confirmSilentReaders(states map[ring.NodeID]receiverState) (confirmed []SilentReader) {
	for _, node := range slices.Sorted(maps.Keys(states)) {
		for _, reader := range states[node].silentReaders {
			if !slices.ContainsFunc(reader.Receivers, func(id ring.NodeID) bool {
				state, hasReported := states[id]
				return hasReported && state.receivesReports(reader)
			}) {
				confirmed = append(confirmed, reader)
			}
		}
	}
	return confirmed
}
