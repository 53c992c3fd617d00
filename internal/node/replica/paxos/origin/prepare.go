package origin

import (
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/proposer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

func isValidPrepare(request *wire.Prepare) bool {
	return request.Writer != record.NamelessWriter || !request.NeedsGap && (request.Mode == record.AcquireExplicit || request.Mode == record.AcquireAbsent)
}

// canPrepare reports whether phase 1 may start for a key of which this node holds held. It would preempt another writer's pending release
// or acquisition, so that gets a barrier's time to settle. For example, zone-2 waits if the saved record is unowned and a pending one is zone-1's.
func canPrepare(request *wire.Prepare, held record.State, isAfterBarrier bool) bool {
	newest := held.GetNewest()
	canTakeNewest := request.Writer.CanAcquire(newest, request.Mode)
	return canTakeNewest && newest.Owner.Name == request.Writer.Name && newest.Owner.Name != "" ||
		request.Writer.CanAcquire(held.Saved, request.Mode) && (canTakeNewest || isAfterBarrier)
}

// getLeastGeneration returns the generation that request needs to replace newest, or zero if any will do.
// For example, a forced acquisition of another name's record 7.3 needs generation 7 + record.ExtendedGap.
func getLeastGeneration(connection eventloop.Connection, request *wire.Prepare, newest record.Header) uint64 {
	owner := newest.Owner
	isDisplacing := request.Mode == record.AcquireForce && owner.Name != request.Writer.Name
	if owner.Name == "" || !isDisplacing && !request.NeedsGap {
		return 0
	}
	if connection.GetFormatVersion() >= wire.FormatVersion6 {
		return newest.Version.Generation + record.ExtendedGap
	}
	return newest.Version.Generation + record.DisplacementGap
}

// skipGenerations makes the next generation of the key high enough for request to replace newest.
func (o *Origin) skipGenerations(connection eventloop.Connection, request *wire.Prepare, newest record.Header) {
	if least := getLeastGeneration(connection, request, newest); least != 0 && o.proposer.FindSlot(ring.HashKey(request.Key)).CanVote() {
		o.store.AppendPromise(request.Key, least-1)
	}
}

// HandlePrepare runs phase 1 for a writer.
func (o *Origin) HandlePrepare(connection eventloop.Connection, request *wire.Prepare) {
	slot := ring.HashKey(request.Key)
	reply := &wire.PrepareReply{RequestID: request.RequestID}
	if !isValidPrepare(request) {
		reply.Status = wire.StatusInvalid
		connection.Send(reply)
		return
	}
	if request.EndsPriority {
		o.reservations.EndReservation(request.Key, request.Writer)
		reply.Status = wire.StatusPreempted
		connection.Send(reply)
		return
	}
	// prepare runs phase 1, or reports that it would disturb another owner.
	prepare := func(isAfterBarrier bool) (isRefused bool) {
		state := o.findWriterRange(slot, request.Incarnation)
		if reply.Status = o.admitRequest(request.Writer); reply.Status == wire.StatusOK {
			reply.Status = o.proposer.CheckChange(state, request.Key, 0)
		}
		held := o.registers.GetStateWithRemainingTTL(request.Key)
		if reply.Status == wire.StatusOK && held.Saved.Version.Generation < held.Promise && o.recoverer.IsRecovering(state, request.Key) {
			// The writer needs longer for both phases than the recovery does to finish, so each would preempt the other.
			reply.Status = wire.StatusPreempted
		}
		if reply.Status != wire.StatusOK {
			connection.Send(reply)
			return false
		}
		if request.IsReadOnly && !isAfterBarrier {
			// A read with priority announces a phase 1 at another origin.
			o.reservations.AdmitPrepare(request, held)
		}
		if request.IsReadOnly || !canPrepare(request, held, isAfterBarrier) {
			reply.Newest = held.Saved
			return true
		}
		if ring.IsReservedGeneration(o.proposer.GetNextGeneration(held)) {
			reply.Status = wire.StatusNoGeneration
		} else if !o.reservations.AdmitPrepare(request, held) {
			reply.Status = wire.StatusPreempted
		}
		if reply.Status != wire.StatusOK {
			connection.Send(reply)
			return false
		}
		o.skipGenerations(connection, request, held.GetNewest())
		o.proposer.AcquireGeneration(state, request.Key, request.Writer, request.NeedsValue, request.NeedsSaved, func(result proposer.PrepareResult) {
			if result.Status == wire.StatusOK && result.Generation < getLeastGeneration(connection, request, result.Newest.Header) {
				// Only the other voter had the record.
				o.skipGenerations(connection, request, result.Newest.Header)
				result = proposer.PrepareResult{Status: wire.StatusPreempted}
			} else if result.Status == wire.StatusPreempted {
				held, _ := o.store.Get(request.Key)
				result.Generation = held.Promise
			}
			reply.Status, reply.Generation, reply.Floor = result.Status, result.Generation, result.Floor
			reply.Newest, reply.Value = result.Newest.Header, result.Newest.Value
			if reply.Newest.Expiry.TTL > 0 {
				reply.IsOverdue = o.store.GetRemainingTTL(request.Key, reply.Newest.Expiry) == 1
			}
			if request.Writer == record.NamelessWriter {
				held, _ := o.store.Get(request.Key)
				reply.IsSaved = held.Saved.Version == reply.Newest.Version
			}
			o.sendPrepareReply(connection, reply)
		})
		return false
	}
	if !prepare(false) {
		return
	}
	// This replica may only be behind, so it refuses after a barrier, which also settles its pending records.
	o.runBarrier(slot, func(isCompleted bool) {
		switch {
		case !isCompleted:
			reply.Status = wire.StatusUnavailable
		case !prepare(true):
			return
		case request.Writer.IsFencedBy(reply.Newest.Owner):
			reply.Status = wire.StatusFenced
		case request.IsReadOnly:
			reply.Status, reply.Floor = wire.StatusNotOwner, o.store.GetFloor(slot)
		default:
			reply.Status = wire.StatusNotOwner
		}
		o.sendRefusal(connection, request, reply)
	})
}

// sendPrepareReply lets other messages overtake a reply with a large value.
func (o *Origin) sendPrepareReply(connection eventloop.Connection, reply *wire.PrepareReply) {
	if o.stager.NeedsStaging(len(reply.Value)) {
		connection.SendBulk(reply)
	} else {
		connection.Send(reply)
	}
}

// sendRefusal sends reply, which has no promise. A nameless writer, which reports the record to its caller, also gets its value.
func (o *Origin) sendRefusal(connection eventloop.Connection, request *wire.Prepare, reply *wire.PrepareReply) {
	if request.Writer != record.NamelessWriter || !request.NeedsValue || reply.Status != wire.StatusNotOwner || reply.Newest.ValueLength == 0 {
		connection.Send(reply)
		return
	}
	o.registers.ReadRecord(record.Record{Key: request.Key, Header: reply.Newest}, func(saved record.Record, err error) {
		if reply.Value = saved.Value; err != nil {
			reply.Status = wire.StatusUnavailable
		}
		o.sendPrepareReply(connection, reply)
	})
}
