package acceptor

import (
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// AppendAcceptedRuns appends to runs what this node has accepted in a range. The last run of each origin precedes its others.
func (a *Acceptor) AppendAcceptedRuns(runs []wire.ProposalRun, current *role.Range) []wire.ProposalRun {
	state := role.FindEpoch(a.ranges, current.Epoch)
	for _, received := range a.inboxes {
		if received.state == state {
			runs = append(runs, received.accepted)
		}
	}
	for _, received := range a.inboxes {
		for _, ended := range received.endedRuns {
			if received.state == state {
				runs = append(runs, ended.ProposalRun)
			}
		}
	}
	return runs
}

// ListDurableRuns returns the runs of a range that this node has accepted durably.
func (a *Acceptor) ListDurableRuns(current *role.Range) (runs []wire.ProposalRun) {
	for _, received := range a.inboxes {
		if received.state == current && received.durable.LastID != 0 {
			runs = append(runs, received.durable)
		}
	}
	return runs
}

// HandleDurableRuns takes the result of ListDurableRuns on another voter. It repeats what a closed link has lost.
func (a *Acceptor) HandleDurableRuns(current *role.Range, runs []wire.ProposalRun) {
	for _, run := range runs {
		a.handleDurableRun(wire.RangeRun{RangeEpoch: current.Epoch, ProposalRun: run})
	}
}

// handleDurableRun takes a run that the other acceptor of its range has synced. So neither views nor barriers wait for one slow disk, and the failure
// of an origin leaves few records to recover. For example, A proposes 7 and dies before its own sync. B and C each hear of the other's sync, and mark 7 saved.
func (a *Acceptor) handleDurableRun(run wire.RangeRun) {
	for _, received := range a.inboxes {
		if received.state.Epoch != run.RangeEpoch || received.state.IsClosed || received.accepted.LogEpoch != run.LogEpoch {
			continue
		}
		if run.LastID > received.otherDurable.LastID {
			received.otherDurable = run.ProposalRun
			a.markDurableSaved(received)
		}
	}
}

// announceDurableRun adds the durable run of received, if it has grown, to the next Exchange for the range's other acceptor.
func (a *Acceptor) announceDurableRun(received *inbox) {
	if received.durable.LastID == received.announcedID {
		return
	}
	received.announcedID = received.durable.LastID
	for _, c := range a.channels.List() {
		if c.Peer.ID != received.originID && received.state.HasVoter(c.Peer.ID) {
			c.AddDurableRun(wire.RangeRun{RangeEpoch: received.state.Epoch, ProposalRun: received.durable})
		}
	}
}
