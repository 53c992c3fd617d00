package register

import (
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/prefetch"
)

// A voter describes what the write path gave it by runs: usually one wire.ProposalRun for each origin of a
// range. A Pull carries the puller's runs, and its reply leaves out the log entries that they cover.
// For example, B pulls A with the run 1 to 900 of C's proposals. A's entry for C's proposal 850 is omitted, and its entry for 901 is listed.
// So while all voters get every proposal, a pull lists next to nothing.
//
// The puller may hold such a record only as pending. That is enough for a barrier and for a full pull. A purge
// needs it saved, which wire.Pull.Held says.

// sourceTableLength covers a second at the highest write rate. A pull that is later lists every key, and falls further behind.
const sourceTableLength = 1 << 17

// Source identifies a proposal in the whole cluster. The zero Source means none.
type Source struct {
	// LogEpoch is the origin's log epoch, which is new at each of its starts.
	LogEpoch, ID uint64
}

// sourceTable remembers which proposal caused each recent log entry.
type sourceTable struct {
	elements []entrySource
}

type entrySource struct {
	entry uint64
	Source
}

func (t *sourceTable) setSource(entry uint64, source Source) {
	index := int(entry % sourceTableLength)
	if index >= len(t.elements) {
		t.elements = append(t.elements, make([]entrySource, index+1-len(t.elements))...)
	}
	t.elements[index] = entrySource{entry, source}
	prefetch.LoadAhead(&t.elements[index])
}

// SetHeadSource records that the proposal source has caused the last entry of the log.
func (s *Store) SetHeadSource(source Source) { s.sources.setSource(s.store.GetHead().Entry, source) }

// FindCoveringRun returns the index of the one of runs that has the record or the promise of one of this node's log entries,
// and the ID of that proposal. The index is -1 if a voter with runs may lack it.
func (s *Store) FindCoveringRun(entry uint64, runs []wire.ProposalRun) (runIndex int, proposalID uint64) {
	index := int(entry % sourceTableLength)
	if index >= len(s.sources.elements) || s.sources.elements[index].entry != entry {
		return -1, 0
	}
	source := &s.sources.elements[index].Source
	for runIndex, run := range runs {
		if run.Contains(source.LogEpoch, source.ID) {
			return runIndex, source.ID
		}
	}
	return -1, 0
}
