package origin

import (
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/proposer"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/register"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/staging"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// maxGenerationLead bounds how far the generation of a write may be above the origin's promise. No write can so exhaust the generations
// of its slot. An origin that is behind by more sends the writer back to phase 1, which brings the promise.
const maxGenerationLead = 1 << 20

func isValidWrite(request *wire.Write) bool {
	written := &request.Record
	return written.Version.IsValidForWriter() && written.HasValidTimer() && written.HasValidLineage() &&
		(written.Owner == record.Writer{} || written.Owner == request.Writer || request.Writer.IsFollower()) &&
		(request.Writer != record.NamelessWriter || isValidNamelessWrite(request)) &&
		written.ValueLength <= record.MaxValueBytes && (!written.Deleted || written.ValueLength == 0) &&
		written.IsIntact(written.Value) && written.IsDecodable(written.Value)
}

func isValidNamelessWrite(request *wire.Write) bool {
	return request.Record.Owner == record.Writer{} && request.Record.Lineage.Author == 0 && len(request.Members) == 0
}

// HandleWrite runs phase 2 for a writer.
func (o *Origin) HandleWrite(connection eventloop.Connection, request *wire.Write) {
	// The index arrives in the CPU cache while the value's checksum is computed.
	o.store.PrefetchKey(request.Record.Key)
	if !isValidWrite(request) {
		o.answerWrite(connection, request, wire.StatusInvalid)
		return
	}
	if request.Record.Transactional {
		o.handleTransactionalWrite(connection, wire.Retain(request))
		return
	}
	o.handlePlainWrite(connection, request, nil)
}

// handlePlainWrite passes a valid write that is no commit to proposeWrite.
func (o *Origin) handlePlainWrite(connection eventloop.Connection, request *wire.Write, staged *staging.Stage) {
	if !request.Record.NeedsDecodingTest(request.Record.Value) {
		o.proposeWrite(connection, request, staged)
		return
	}
	retained := wire.Retain(request)
	o.checkAnchors(connection, retained, staged, func() { o.proposeWrite(connection, retained, staged) })
}

// checkAnchors runs propose once it has read the anchors that request omits, unless one of its deltas does not decode. It retains request.
// The other voters need only the checksum of their anchors to know that they can decode them too.
func (o *Origin) checkAnchors(connection eventloop.Connection, request *wire.Write, staged *staging.Stage, propose func()) {
	o.anchors.AddTask(request.ListRecords, func(isDecodable bool) {
		if isDecodable {
			propose()
			return
		}
		staged.Release()
		o.answerWrite(connection, request, wire.StatusInvalid)
	})
}

// proposeWrite appends and proposes a valid write. A large one passes twice: with a nil staged, and with its finished stage.
// A repetition of a saved write succeeds at once: for example, a hedge of 4.2 that arrives after this node has marked 4.2 saved.
func (o *Origin) proposeWrite(connection eventloop.Connection, request *wire.Write, staged *staging.Stage) {
	var lookup storage.Lookup
	o.store.LookUp(0, request.Record.Key, &lookup)
	written, held := &request.Record, lookup.State.State
	state := o.findWriterRange(lookup.Slot, request.Incarnation)
	status := wire.StatusOK
	if isSaved := state.CanVote() && held.Saved.Version == written.Version; !isSaved {
		switch status = o.checkWrite(state, request, held); {
		case status != wire.StatusOK:
		case !o.registers.CanAppend(state.Range, &lookup, written):
			status = wire.StatusAnchorMissing
		case staged != nil && !staged.HasHolders():
			status = wire.StatusUnavailable
		case staged != nil || !o.stager.NeedsStaging(len(written.Value)):
			o.proposer.ProposeWrite(state, &lookup, request, staged, connection)
			return
		case o.stageWrite(state, connection, request):
			return
		default:
			status = wire.StatusOverloaded
		}
	}
	staged.Release()
	o.answerWrite(connection, request, status)
}

// stageWrite stages the value of request, and then passes it to proposeWrite again. It reports false if too many values wait.
func (o *Origin) stageWrite(state *proposer.Range, connection eventloop.Connection, request *wire.Write) bool {
	return o.stager.StageWrite(state.Range, *request, func(copied *wire.Write, finished *staging.Stage) { o.handlePlainWrite(connection, copied, finished) })
}

// checkWrite returns StatusOK if this node, which holds held for the key, may append request in state.
func (o *Origin) checkWrite(state *proposer.Range, request *wire.Write, held record.State) wire.Status {
	if status := o.admitRequest(request.Writer); status != wire.StatusOK {
		return status
	}
	if status := o.proposer.CheckChange(state, request.Record.Key, len(request.Record.Value)); status != wire.StatusOK {
		return status
	}
	if version := request.Record.Version; register.IsSuperseded(held, version) || version.Generation-held.Promise > maxGenerationLead {
		return wire.StatusPreempted
	} else if ring.IsReservedGeneration(version.Generation) {
		return wire.StatusNoGeneration
	}
	return wire.StatusOK
}

// answerWrite answers a write that this node does not append.
func (o *Origin) answerWrite(connection eventloop.Connection, request *wire.Write, status wire.Status) {
	if status != wire.StatusOK {
		o.refusedCount++
	}
	connection.Send(&wire.WriteReply{RequestID: request.RequestID, Status: status, DeltaLimits: o.store.GetDeltaLimits()})
}
