package antientropy

import "slices"

// groupedPurge finds the log entries up to which grouped tombstones may be purged. A tombstone may
// be the only proof of its commit, until every voter has the commit's other members saved.
type groupedPurge struct {
	// candidateEntry, unless zero, was the log head at a moment when the range was consistent.
	candidateEntry uint64
	// lastEntry is the last such entry that every other voter holds.
	lastEntry uint64
}

func (e *Engine) advanceGroupedPurge(state *rangeState) {
	progress := &state.groupedPurge
	if !slices.ContainsFunc(state.streams, func(s *stream) bool { return s.confirmedEntry < progress.candidateEntry }) {
		progress.lastEntry, progress.candidateEntry = max(progress.lastEntry, progress.candidateEntry), 0
	}
	if progress.candidateEntry == 0 && state.IsConsistent() {
		progress.candidateEntry = e.store.GetHead().Entry
	}
}

// isNeededAsProof reports whether key is a grouped tombstone that must not be purged yet.
func (e *Engine) isNeededAsProof(state *rangeState, key string) bool {
	held, _ := e.store.Get(key)
	return held.Saved.Grouped && e.store.GetLastEntry(key) > state.groupedPurge.lastEntry
}
