package origin

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/proposer"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/staging"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// isValidTransactionalWrite checks the links of a write whose first record is transactional, and the other members of a commit.
// For example, a commit of {a}x and {a}y is valid if each names the other's version, and one of {a}x and {b}y never is.
func isValidTransactionalWrite(request *wire.Write) bool {
	records := slices.Collect(request.ListRecords)
	isCommit, tag, keys := len(records) > 1, ring.GetTag(request.Record.Key), map[string]bool{}
	// Staging needs the members to agree on omitting their anchors.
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
func (o *Origin) handleTransactionalWrite(connection eventloop.Connection, request *wire.Write) {
	switch {
	case !isValidTransactionalWrite(request):
		o.answerWrite(connection, request, wire.StatusInvalid)
	case len(request.Members) == 0:
		o.handlePlainWrite(connection, request, nil)
	default:
		o.handleCommit(connection, request, true, nil)
	}
}

// handleCommit passes a valid commit to proposeCommit.
func (o *Origin) handleCommit(connection eventloop.Connection, request *wire.Write, mayCatchUp bool, staged *staging.Stage) {
	if slices.ContainsFunc(slices.Collect(request.ListRecords), func(member *record.Record) bool { return member.NeedsDecodingTest(member.Value) }) {
		o.checkAnchors(connection, request, staged, func() { o.proposeCommit(connection, request, mayCatchUp, staged) })
	} else {
		o.proposeCommit(connection, request, mayCatchUp, staged)
	}
}

// proposeCommit proposes a valid commit. If mayCatchUp, it first runs a barrier for a previous version that it lacks.
// A large one passes again with its finished stage.
func (o *Origin) proposeCommit(connection eventloop.Connection, request *wire.Write, mayCatchUp bool, staged *staging.Stage) {
	slot := ring.HashKey(request.Record.Key)
	state := o.findWriterRange(slot, request.Incarnation)
	proposed := wire.Proposal{Proposer: request.Writer, Record: request.Record, Members: request.Members}
	status, isSaved := o.checkCommit(state, request)
	switch {
	case status == wire.StatusPreempted:
		o.publishFloors(state, request)
	case status != wire.StatusOK || isSaved:
	case !o.registers.CanAcceptIntents(state.Range, slot, &proposed):
		if status = wire.StatusPreempted; mayCatchUp {
			o.runBarrier(slot, func(bool) { o.handleCommit(connection, request, false, staged) })
			return
		}
	case !o.registers.CanAppendIntents(state.Range, &proposed):
		status = wire.StatusAnchorMissing
	case staged != nil && !staged.HasHolders():
		status = wire.StatusUnavailable
	case staged != nil || !o.stager.NeedsCommitStaging(&proposed):
		o.proposer.ProposeCommit(state, &proposed, staged, connection, request.RequestID)
		return
	case o.stager.StageValue(state.Range, staging.JoinValues(&proposed), func(finished *staging.Stage) { o.handleCommit(connection, request, mayCatchUp, finished) }):
		return
	default:
		status = wire.StatusOverloaded
	}
	staged.Release()
	o.answerWrite(connection, request, status)
}

// checkCommit is checkWrite for every member, unless one shows that the commit is saved already.
func (o *Origin) checkCommit(state *proposer.Range, request *wire.Write) (status wire.Status, isSaved bool) {
	for member := range request.ListRecords {
		held, _ := o.store.Get(member.Key)
		if state.CanVote() && held.Saved.ProvesCommit(member.Version) {
			return wire.StatusOK, true
		}
		if status == wire.StatusOK {
			status = o.checkWrite(state, &wire.Write{Writer: request.Writer, Record: *member}, held)
		}
	}
	return status, false
}

// publishFloors logs a promise for each member of a refused commit that is below its slot's floor here. Phase 1 of such a key may run at another origin,
// which holds a lower promise. For example, A has the floor 9, and B prepares generation 2. No pull would tell B of the floor, so A would refuse every repetition.
func (o *Origin) publishFloors(state *proposer.Range, request *wire.Write) {
	for member := range request.ListRecords {
		held, exists := o.store.Get(member.Key)
		if !exists && member.Version.Generation < held.Promise && state.CanAdmit(member.Key, 0) {
			o.store.AppendPromise(member.Key, held.Promise+1)
			o.node.MarkActive()
		}
	}
}
