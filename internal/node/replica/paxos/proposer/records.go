package proposer

import (
	"bytes"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/register"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/staging"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// ProposeWrite runs phase 2 for request, and answers client. The caller has checked that the record is not superseded.
// lookup is the index entry of its key, and staged may be nil.
func (pr *Proposer) ProposeWrite(state *Range, lookup *storage.Lookup, request *wire.Write, staged *staging.Stage, client eventloop.Connection) {
	p := pr.proposals.newProposal()
	p.Proposer, p.Record, p.slot, p.stage = request.Writer, request.Record, lookup.Slot, staged
	p.client, p.requestID = client, request.RequestID
	pr.proposeRecord(state, lookup, p)
}

// ProposeOwnRecord runs phase 2 for a record of no writer, after staging a large value.
func (pr *Proposer) ProposeOwnRecord(state *Range, rewritten record.Record, onEnd func(wire.Status)) {
	propose := func(staged *staging.Stage) { pr.proposeStagedRecord(state, rewritten, staged, onEnd) }
	if !pr.stager.NeedsStaging(len(rewritten.Value)) {
		propose(nil)
	} else if !pr.stager.StageValue(state.Range, rewritten.Value, propose) {
		onEnd(wire.StatusOverloaded)
	}
}

// proposeStagedRecord is ProposeOwnRecord for a value that needs no more staging.
func (pr *Proposer) proposeStagedRecord(state *Range, rewritten record.Record, staged *staging.Stage, onEnd func(wire.Status)) {
	var lookup storage.Lookup
	if pr.store.LookUp(0, rewritten.Key, &lookup); !state.CanVote() || register.IsSuperseded(lookup.State.State, rewritten.Version) {
		staged.Release()
		onEnd(wire.StatusUnavailable)
		return
	}
	p := pr.proposals.newProposal()
	p.Record, p.slot, p.stage, p.onEnd = rewritten, lookup.Slot, staged, onEnd
	pr.proposeRecord(state, &lookup, p)
}

// proposeRecord starts p, and appends its record. lookup is the index entry of p.Record.Key.
func (pr *Proposer) proposeRecord(state *Range, lookup *storage.Lookup, p *proposal) {
	pr.startProposal(state, p)
	var location storage.Location
	p.appended, location = pr.registers.AppendPending(state.Range, lookup, &p.Record, p.getSource())
	// The proposal outlives the buffer in which its value arrived.
	if p.appended.IsNew() {
		p.Record.Value, p.pin = pr.store.PinValue(location, uint32(len(p.Record.Value)))
	} else {
		p.Record.Value = bytes.Clone(p.Record.Value)
	}
}

// ProposeCommit runs phase 2 for the intents of proposed, and answers the request of client. The caller has checked that this node may append them.
func (pr *Proposer) ProposeCommit(state *Range, proposed *wire.Proposal, staged *staging.Stage, client eventloop.Connection, requestID uint64) {
	p := pr.proposals.newProposal()
	p.Proposal, p.stage, p.client, p.requestID = *proposed, staged, client, requestID
	pr.proposeIntents(state, p)
}

// ProposeOwnCommit is ProposeCommit for a recovery.
func (pr *Proposer) ProposeOwnCommit(state *Range, proposed *wire.Proposal, staged *staging.Stage, onEnd func(wire.Status)) {
	p := pr.proposals.newProposal()
	p.Proposal, p.stage, p.onEnd = *proposed, staged, onEnd
	pr.proposeIntents(state, p)
}

func (pr *Proposer) proposeIntents(state *Range, p *proposal) {
	p.slot = ring.HashKey(p.Record.Key)
	pr.startProposal(state, p)
	p.appended = pr.registers.AppendIntents(state.Range, p.slot, &p.Proposal)
}
