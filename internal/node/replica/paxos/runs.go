package paxos

import (
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/prefetch"
)

// A voter describes what the write path gave it by runs: usually one wire.ProposalRun for each origin of a
// range. A Pull carries the puller's runs, and its reply leaves out the log entries that they cover.
// So while all voters get every proposal, a pull lists next to nothing.
//
// The puller may hold such a record only as pending. That is enough for a barrier and for a full pull. A purge
// needs it saved, which wire.Pull.Held says.

// sourceTableLength covers a second at the highest write rate. A pull that is later lists every key, and falls further behind.
const sourceTableLength = 1 << 17

// proposalSource identifies a proposal in the whole cluster. The zero proposalSource means none.
type proposalSource struct {
	// logEpoch is that of the origin, which is new at each of its starts.
	logEpoch, id uint64
}

// sourceTable remembers which proposal caused each recent log entry.
type sourceTable struct {
	elements []entrySource
}

type entrySource struct {
	entry uint64
	proposalSource
}

func (t *sourceTable) setSource(entry uint64, source proposalSource) {
	index := int(entry % sourceTableLength)
	if index >= len(t.elements) {
		t.elements = append(t.elements, make([]entrySource, index+1-len(t.elements))...)
	}
	t.elements[index] = entrySource{entry, source}
	prefetch.LoadAhead(&t.elements[index])
}

// FindCoveringRun returns the index of the one of runs that has the record or the promise of one of this node's log entries,
// and the ID of that proposal. The index is -1 if a voter with runs may lack it.
func (v *Voter) FindCoveringRun(entry uint64, runs []wire.ProposalRun) (runIndex int, proposalID uint64) {
	index := int(entry % sourceTableLength)
	if index >= len(v.sources.elements) || v.sources.elements[index].entry != entry {
		return -1, 0
	}
	source := &v.sources.elements[index].proposalSource
	for runIndex, run := range runs {
		if run.Contains(source.logEpoch, source.id) {
			return runIndex, source.id
		}
	}
	return -1, 0
}

// ListHeldRuns returns the runs of a range that this node has appended, as origin or as acceptor. The last run of each origin precedes its others.
func (v *Voter) ListHeldRuns(current *role.Range) []wire.ProposalRun {
	state := role.FindEpoch(v.ranges, current.Epoch)
	var runs []wire.ProposalRun
	if state.proposed.LastID != 0 {
		runs = append(runs, state.proposed)
	}
	for _, received := range v.inboxes {
		if received.state == state {
			runs = append(runs, received.accepted)
		}
	}
	for _, received := range v.inboxes {
		for _, ended := range received.endedRuns {
			if received.state == state {
				runs = append(runs, ended.ProposalRun)
			}
		}
	}
	return runs
}

// ListDurableRuns returns the runs of a range that this node has accepted durably.
func (v *Voter) ListDurableRuns(current *role.Range) (runs []wire.ProposalRun) {
	for _, received := range v.inboxes {
		if received.state.Range == current && received.durable.LastID != 0 {
			runs = append(runs, received.durable)
		}
	}
	return runs
}

// HandleDurableRuns takes the result of ListDurableRuns on another voter. It repeats what a closed link has lost,
// and is all that a voter of format version 4 reports.
func (v *Voter) HandleDurableRuns(current *role.Range, runs []wire.ProposalRun) {
	for _, run := range runs {
		v.handleDurableRun(wire.RangeRun{RangeEpoch: current.Epoch, ProposalRun: run})
	}
}

// handleDurableRun takes a run that the other acceptor of its range has synced. So neither views nor barriers
// wait for one slow disk, be it this node's or the origin's, and the failure of an origin leaves few records to recover.
func (v *Voter) handleDurableRun(run wire.RangeRun) {
	for _, received := range v.inboxes {
		if received.state.Epoch != run.RangeEpoch || received.state.IsClosed || received.accepted.LogEpoch != run.LogEpoch {
			continue
		}
		if run.LastID > received.otherDurable.LastID {
			received.otherDurable = run.ProposalRun
			v.markDurableSaved(received)
		}
	}
}

// announceDurableRun adds the durable run of received, if it has grown, to the next Exchange for the range's other acceptor.
func (v *Voter) announceDurableRun(received *inbox) {
	if received.durable.LastID == received.announcedID {
		return
	}
	received.announcedID = received.durable.LastID
	for _, c := range v.channels {
		if c.peer.ID != received.originID && received.state.HasVoter(c.peer.ID) && c.link.GetFormatVersion() >= wire.FormatVersion5 {
			c.outgoing.DurableRuns = append(c.outgoing.DurableRuns, wire.RangeRun{RangeEpoch: received.state.Epoch, ProposalRun: received.durable})
		}
	}
}
