package paxos

import (
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Limits past which an origin answers StatusOverloaded.
const (
	maxOpenProposals     = 1 << 16
	maxOpenProposalBytes = 64 << 20
)

// maxGenerationLead bounds how far the generation of a write may be above the origin's promise. No write can so exhaust the generations
// of its slot. An origin that is behind by more sends the writer back to phase 1, which brings the promise.
const maxGenerationLead = 1 << 20

// checkOrigin returns StatusOK if this node may originate a proposal in state, which may be nil.
func (v *Voter) checkOrigin(state *rangeState) wire.Status {
	switch {
	case state == nil || !state.IsVoter:
		return wire.StatusWrongNode
	case !state.canVote() || !state.HasReachableQuorum():
		return wire.StatusUnavailable
	case v.stats.OpenProposals >= maxOpenProposals || v.openProposalBytes >= maxOpenProposalBytes ||
		v.store.IsBacklogged():
		return wire.StatusOverloaded
	}
	return wire.StatusOK
}

// checkChange is checkOrigin for a client's change of key that appends valueBytes.
func (v *Voter) checkChange(state *rangeState, key string, valueBytes int) wire.Status {
	status := v.checkOrigin(state)
	if status == wire.StatusOK && !state.CanAdmit(key, valueBytes) {
		return wire.StatusNoSpace
	}
	if status == wire.StatusOK && valueBytes > 0 && state.IsOverHeadroom(v.openProposalBytes) {
		return wire.StatusOverloaded
	}
	return status
}

// findWriterRange returns the range of slot for a writer that knows incarnation, or nil.
func (v *Voter) findWriterRange(slot ring.Slot, incarnation uint64) *rangeState {
	if v.node.Ring == nil || v.node.Ring.Incarnation != incarnation {
		return nil
	}
	return role.FindSlot(v.ranges, slot)
}

func isValidWrite(request *wire.Write) bool {
	written := &request.Record
	return written.Version.IsValidForWriter() && written.HasValidTimer() && written.HasValidLineage() &&
		(written.Owner == record.Writer{} || written.Owner == request.Writer || request.Writer.IsFollower()) &&
		(request.Writer != record.NamelessWriter || isValidNamelessWrite(request)) &&
		written.ValueLength <= record.MaxValueBytes && (!written.Deleted || written.ValueLength == 0) &&
		written.IsIntact(written.Value) && written.IsDecodable(written.Value)
}

// canAppend reports whether this node has all bytes of proposed. lookup is that of its key, and stays current.
func (v *Voter) canAppend(state *rangeState, lookup *storage.Lookup, proposed *record.Record) bool {
	if proposed.MatchesValueLength(proposed.Value) {
		return true
	}
	// The append of a transactional record marks its predecessor saved, which may drop the anchor. So that precedes the check.
	if proposed.Chain != nil {
		state.MarkSaved(lookup.Slot, proposed.Key, proposed.Chain.Previous)
		v.store.LookUp(0, proposed.Key, lookup)
	}
	return v.store.CanAppend(lookup, proposed)
}

// HandleWrite runs phase 2 for a writer.
func (v *Voter) HandleWrite(connection eventloop.Connection, request *wire.Write) {
	// The index arrives in the CPU cache while the value's checksum is computed.
	v.store.PrefetchKey(request.Record.Key)
	if !isValidWrite(request) {
		v.answerWrite(connection, request, wire.StatusInvalid)
		return
	}
	if request.Record.Transactional {
		v.handleTransactionalWrite(connection, wire.Retain(request))
		return
	}
	v.proposeWrite(connection, request, nil)
}

// proposeWrite appends and proposes a valid write. A large one passes twice: with a nil staged, and with its finished stage.
func (v *Voter) proposeWrite(connection eventloop.Connection, request *wire.Write, staged *stage) {
	var lookup storage.Lookup
	v.store.LookUp(0, request.Record.Key, &lookup)
	written, slot, held := &request.Record, lookup.Slot, lookup.State.State
	state := v.findWriterRange(slot, request.Incarnation)
	status := wire.StatusOK
	if isSaved := state.canVote() && held.Saved.Version == written.Version; !isSaved {
		switch status = v.checkWrite(state, request, held); {
		case status != wire.StatusOK:
		case !v.canAppend(state, &lookup, written):
			status = wire.StatusAnchorMissing
		case staged != nil && len(staged.holders) == 0:
			status = wire.StatusUnavailable
		case staged != nil || !v.needsStaging(written.Value):
			p := v.proposals.newProposal()
			p.Proposer, p.Record, p.slot, p.stage = request.Writer, *written, slot, staged
			p.client, p.requestID = connection, request.RequestID
			v.proposeRecord(state, &lookup, p)
			return
		case v.stageWrite(state, connection, *request):
			return
		default:
			status = wire.StatusOverloaded
		}
	}
	v.releaseStage(staged)
	v.answerWrite(connection, request, status)
}

// checkWrite returns StatusOK if this node, which holds held for the key, may append request in state.
func (v *Voter) checkWrite(state *rangeState, request *wire.Write, held record.State) wire.Status {
	if status := v.admitRequest(request.Writer); status != wire.StatusOK {
		return status
	}
	if status := v.checkChange(state, request.Record.Key, len(request.Record.Value)); status != wire.StatusOK {
		return status
	}
	if version := request.Record.Version; isSuperseded(held, version) || version.Generation-held.Promise > maxGenerationLead {
		return wire.StatusPreempted
	}
	return wire.StatusOK
}

// answerWrite answers a write that this node does not append.
func (v *Voter) answerWrite(connection eventloop.Connection, request *wire.Write, status wire.Status) {
	if status != wire.StatusOK {
		v.stats.WritesRefused++
	}
	connection.Send(&wire.WriteReply{RequestID: request.RequestID, Status: status})
}

// isSuperseded reports whether an origin that holds held must not append version.
func isSuperseded(held record.State, version record.Version) bool {
	return version.Generation < held.Promise || version.Compare(held.Saved.Version) <= 0
}

// canPrepare reports whether phase 1 may start for a key of which this node holds held. It would
// preempt another writer's pending release or acquisition, so that gets a barrier's time to settle.
func canPrepare(request *wire.Prepare, held record.State, isAfterBarrier bool) bool {
	newest := held.GetNewest()
	canTakeNewest := request.Writer.CanAcquire(newest, request.Mode)
	return canTakeNewest && newest.Owner.Name == request.Writer.Name && newest.Owner.Name != "" ||
		request.Writer.CanAcquire(held.Saved, request.Mode) && (canTakeNewest || isAfterBarrier)
}

// getLeastGeneration returns the generation that request needs to replace newest, or zero if any will do.
func getLeastGeneration(request *wire.Prepare, newest record.Header) uint64 {
	owner := newest.Owner
	isDisplacing := request.Mode == record.AcquireForce && owner.Name != request.Writer.Name
	if owner.Name == "" || !isDisplacing && !request.NeedsGap {
		return 0
	}
	return newest.Version.Generation + record.DisplacementGap
}

// skipGenerations makes the next generation of the key high enough for request to replace newest.
func (v *Voter) skipGenerations(request *wire.Prepare, newest record.Header) {
	if least := getLeastGeneration(request, newest); least != 0 && v.findVotingRange(ring.HashKey(request.Key)) != nil {
		v.store.AppendPromise(request.Key, least-1)
	}
}

// HandleReadHeaders answers from memory, if this node could originate a proposal for the keys.
func (v *Voter) HandleReadHeaders(connection eventloop.Connection, request *wire.ReadHeaders) {
	reply := &wire.ReadHeadersReply{RequestID: request.RequestID}
	defer connection.Send(reply)
	for _, key := range request.Keys {
		if state := v.findWriterRange(ring.HashKey(key), request.Incarnation); !state.canVote() || !state.HasReachableQuorum() || len(request.Keys) > record.MaxCommitKeys {
			reply.Headers = nil
			return
		}
		reply.Headers = append(reply.Headers, v.getStateWithRemainingTTL(key).Saved)
	}
}

// HandlePrepare runs phase 1 for a writer.
func (v *Voter) HandlePrepare(connection eventloop.Connection, request *wire.Prepare) {
	slot := ring.HashKey(request.Key)
	reply := &wire.PrepareReply{RequestID: request.RequestID}
	if !isValidPrepare(request) {
		reply.Status = wire.StatusInvalid
		connection.Send(reply)
		return
	}
	if request.EndsPriority {
		v.reservations.endReservation(request.Key, request.Writer, v.loop.Now())
		reply.Status = wire.StatusPreempted
		connection.Send(reply)
		return
	}
	// prepare runs phase 1, or reports that it would disturb another owner.
	prepare := func(isAfterBarrier bool) (isRefused bool) {
		state := v.findWriterRange(slot, request.Incarnation)
		if reply.Status = v.admitRequest(request.Writer); reply.Status == wire.StatusOK {
			reply.Status = v.checkChange(state, request.Key, 0)
		}
		held := v.getStateWithRemainingTTL(request.Key)
		if reply.Status == wire.StatusOK && held.Saved.Version.Generation < held.Promise && v.isRecovering(state, request.Key) {
			// The writer needs longer for both phases than the recovery does to finish, so each would preempt the other.
			reply.Status = wire.StatusPreempted
		}
		if reply.Status != wire.StatusOK {
			connection.Send(reply)
			return false
		}
		if request.IsReadOnly && !isAfterBarrier {
			// A read with priority announces a phase 1 at another origin.
			v.admitPrepare(request, held)
		}
		if request.IsReadOnly || !canPrepare(request, held, isAfterBarrier) {
			reply.Newest = held.Saved
			return true
		}
		if !v.admitPrepare(request, held) {
			reply.Status = wire.StatusPreempted
			connection.Send(reply)
			return false
		}
		v.skipGenerations(request, held.GetNewest())
		v.acquireGeneration(state, request.Key, request.Writer, request.NeedsValue, request.NeedsSaved, func(result prepareResult) {
			if result.status == wire.StatusOK && result.generation < getLeastGeneration(request, result.newest.Header) {
				// Only the other voter had the record.
				v.skipGenerations(request, result.newest.Header)
				result = prepareResult{status: wire.StatusPreempted}
			} else if result.status == wire.StatusPreempted {
				held, _ := v.store.Get(request.Key)
				result.generation = held.Promise
			}
			reply.Status, reply.Generation, reply.Floor = result.status, result.generation, result.floor
			reply.Newest, reply.Value = result.newest.Header, result.newest.Value
			if request.Writer == record.NamelessWriter {
				held, _ := v.store.Get(request.Key)
				reply.IsSaved = held.Saved.Version == reply.Newest.Version
			}
			v.sendPrepareReply(connection, reply)
		})
		return false
	}
	if !prepare(false) {
		return
	}
	// This replica may only be behind, so it refuses after a barrier, which also settles its pending records.
	v.config.RunBarrier(slot, func(ok bool) {
		switch {
		case !ok:
			reply.Status = wire.StatusUnavailable
		case !prepare(true):
			return
		case request.Writer.IsFencedBy(reply.Newest.Owner):
			reply.Status = wire.StatusFenced
		case request.IsReadOnly:
			reply.Status, reply.Floor = wire.StatusNotOwner, v.store.GetFloor(slot)
		default:
			reply.Status = wire.StatusNotOwner
		}
		v.sendRefusal(connection, request, reply)
	})
}
