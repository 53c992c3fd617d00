package paxos

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// A commit is one proposal with a pending record, an intent, for each of its keys. A voter accepts all or none.
// journal/decisions/atomic-commits.md has the rules and their safety argument; confirm.go and commit_recovery.go have the rest.

// commitState is a Voter's state for commits.
type commitState struct {
	// recoveries holds the recovery that works on each key.
	recoveries map[string]*commitRecovery
}

// isValidTransactionalWrite checks the intent chains of a write whose first record is transactional, and the other members of a commit.
func isValidTransactionalWrite(request *wire.Write) bool {
	records := slices.Collect(request.ListRecords)
	isCommit, tag, keys := len(records) > 1, ring.GetTag(request.Record.Key), map[string]bool{}
	// splitValues needs the members to agree on omitting their anchors.
	storedBytes, omitsAnchor, carriesAnchor := 0, false, false
	for index, member := range records {
		next, chain := records[(index+1)%len(records)], member.Chain
		if chain == nil || member.IsIntent() != isCommit || isCommit && (chain.NextKey != next.Key || chain.NextVersion != next.Version) ||
			chain.Previous.Compare(member.Version) >= 0 || member.Version.Counter > record.MaxTransactionalCounter ||
			keys[member.Key] || ring.GetTag(member.Key) != tag ||
			index > 0 && !isValidWrite(&wire.Write{Writer: request.Writer, Record: *member}) {
			return false
		}
		keys[member.Key], storedBytes = true, storedBytes+len(member.Key)+int(member.ValueLength)
		if member.OmitsAnchor(member.Value) {
			omitsAnchor = true
		} else if member.GetOmittableBytes() > 0 {
			carriesAnchor = true
		}
	}
	return tag != "" && (!isCommit || len(records) <= record.MaxCommitKeys && storedBytes <= record.MaxCommitBytes && (!omitsAnchor || !carriesAnchor))
}

// handleTransactionalWrite is HandleWrite for a commit, or a plain write of a key that has been in one.
func (v *Voter) handleTransactionalWrite(connection eventloop.Connection, request *wire.Write) {
	switch {
	case !isValidTransactionalWrite(request):
		v.answerWrite(connection, request, wire.StatusInvalid)
	case len(request.Members) == 0:
		v.proposeWrite(connection, request, nil)
	default:
		v.handleCommit(connection, request, true, nil)
	}
}

// handleCommit proposes a valid commit. If mayCatchUp, it first runs a barrier for a previous version that it lacks.
// A large one passes again with its finished stage.
func (v *Voter) handleCommit(connection eventloop.Connection, request *wire.Write, mayCatchUp bool, staged *stage) {
	slot := ring.HashKey(request.Record.Key)
	state := v.findWriterRange(slot, request.Incarnation)
	proposed := wire.Proposal{Proposer: request.Writer, Record: request.Record, Members: request.Members}
	status, isSaved := v.checkCommit(state, request)
	switch {
	case status == wire.StatusPreempted:
		v.publishFloors(state, request)
	case status != wire.StatusOK || isSaved:
	case !v.canAcceptIntents(state, slot, &proposed):
		if status = wire.StatusPreempted; mayCatchUp {
			v.config.RunBarrier(slot, func(bool) { v.handleCommit(connection, request, false, staged) })
			return
		}
	case !v.canAppendIntents(state, &proposed):
		status = wire.StatusAnchorMissing
	case staged != nil && len(staged.holders) == 0:
		status = wire.StatusUnavailable
	case staged != nil || !v.needsCommitStaging(&proposed):
		p := v.proposals.newProposal()
		p.Proposal, p.slot, p.stage, p.client, p.requestID = proposed, slot, staged, connection, request.RequestID
		v.proposeCommit(state, p)
		return
	case v.stageValue(state, joinValues(&proposed), func(finished *stage) { v.handleCommit(connection, request, mayCatchUp, finished) }):
		return
	default:
		status = wire.StatusOverloaded
	}
	v.releaseStage(staged)
	v.answerWrite(connection, request, status)
}

// checkCommit is checkWrite for every member, unless one shows that the commit is saved already.
func (v *Voter) checkCommit(state *rangeState, request *wire.Write) (status wire.Status, isSaved bool) {
	for member := range request.ListRecords {
		held, _ := v.store.Get(member.Key)
		if state.canVote() && held.Saved.ProvesCommit(member.Version) {
			return wire.StatusOK, true
		}
		if status == wire.StatusOK {
			status = v.checkWrite(state, &wire.Write{Writer: request.Writer, Record: *member}, held)
		}
	}
	return status, false
}

// publishFloors logs a promise for each member of a refused commit that is below its slot's floor here. Phase 1 of such a key may
// run at another origin, which holds a lower promise. No pull would tell it of the floor, so every repetition would be refused too.
func (v *Voter) publishFloors(state *rangeState, request *wire.Write) {
	for member := range request.ListRecords {
		held, exists := v.store.Get(member.Key)
		if !exists && member.Version.Generation < held.Promise && state.CanAdmit(member.Key, 0) {
			v.store.AppendPromise(member.Key, held.Promise+1)
			v.node.MarkActive()
		}
	}
}

// canAcceptIntents reports whether this node may append every record of proposed. It must have
// each key's previous version saved, since an abort restores that from any holder of the intent.
func (v *Voter) canAcceptIntents(state *rangeState, slot ring.Slot, proposed *wire.Proposal) bool {
	for intent := range proposed.ListRecords {
		state.MarkSaved(slot, intent.Key, intent.Chain.Previous)
		held, _ := v.store.Get(intent.Key)
		hasPrevious := held.Saved.Version.Compare(intent.Chain.Previous) >= 0 || intent.Chain.WasAbsent && held.Saved.Version.IsZero()
		if !hasPrevious || intent.Version.Generation < held.Promise || !state.CanAccept(intent.Key, len(intent.Value)) {
			return false
		}
	}
	return true
}

// canAppendIntents is canAppend for every record of proposed. It follows canAcceptIntents, after which their append drops no anchor.
func (v *Voter) canAppendIntents(state *rangeState, proposed *wire.Proposal) bool {
	var lookup storage.Lookup
	for intent := range proposed.ListRecords {
		if intent.MatchesValueLength(intent.Value) {
			continue
		}
		if v.store.LookUp(0, intent.Key, &lookup); !v.canAppend(state, &lookup, intent) {
			return false
		}
	}
	return true
}

func (v *Voter) proposeCommit(state *rangeState, p *proposal) {
	v.startProposal(state, p)
	p.appended = v.appendIntents(state, p.slot, &p.Proposal)
}

// appendIntents stores the records of proposed. Marking the result saved exposes them all.
func (v *Voter) appendIntents(state *rangeState, slot ring.Slot, proposed *wire.Proposal) appendedRecord {
	var appended appendedRecord
	for intent := range proposed.ListRecords {
		appended = v.appendTransactional(state, slot, intent)
	}
	if len(proposed.Members) > 0 {
		appended.key, appended.version = proposed.Record.Key, proposed.Record.Version
	}
	return appended
}

// appendTransactional is appendPending for a transactional record. It has no proposalSource, so pulls list all its entries,
// and a full pull tells whether it is saved. An intent that is chosen alone stays pending, so the result has no version.
func (v *Voter) appendTransactional(state *rangeState, slot ring.Slot, pending *record.Record) appendedRecord {
	if pending.Chain != nil {
		state.MarkSaved(slot, pending.Key, pending.Chain.Previous)
	}
	state.AppendPending(*pending)
	appended := appendedRecord{key: pending.Key, slot: slot, isTransactional: true}
	if !pending.IsIntent() {
		appended.version = pending.Version
	}
	return appended
}

// voteOnIntents is voteOnRecord for a commit, or for the copy of one intent.
func (v *Voter) voteOnIntents(vote *unsyncedVote, state *rangeState, received *wire.Proposal, originLogEpoch uint64) {
	slot := ring.HashKey(received.Record.Key)
	if v.canAcceptIntents(state, slot, received) && v.canAppendIntents(state, received) {
		v.acceptRecord(vote, state, received, originLogEpoch, v.appendIntents(state, slot, received))
	}
}

// findVotingRange returns the range of slot if this node may originate a proposal in it, or nil.
func (v *Voter) findVotingRange(slot ring.Slot) *rangeState {
	if state := role.FindSlot(v.ranges, slot); state.canVote() {
		return state
	}
	return nil
}
