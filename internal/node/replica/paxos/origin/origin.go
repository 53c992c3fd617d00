// Package origin checks the requests of writers, passes them to the proposer, and answers the ones that it refuses.
package origin

import (
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/fence"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/proposer"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/recovery"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/register"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/reservation"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/staging"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Config holds the modules that an Origin uses.
type Config struct {
	Node         *role.Node
	Registers    *register.Store
	Fences       *fence.Table
	Reservations *reservation.Table
	Stager       *staging.Stager
	Proposer     *proposer.Proposer
	Recoverer    *recovery.Recoverer
	// RunBarrier is replica.Replica.RunBarrier.
	RunBarrier func(slot ring.Slot, done func(isCompleted bool))
}

// Origin handles the requests of writers, for all ranges of a node.
type Origin struct {
	node         *role.Node
	store        *storage.Store
	anchors      *storage.AnchorChecker
	registers    *register.Store
	fences       *fence.Table
	reservations *reservation.Table
	stager       *staging.Stager
	proposer     *proposer.Proposer
	recoverer    *recovery.Recoverer
	runBarrier   func(slot ring.Slot, done func(isCompleted bool))

	// forcedBytes is the cost of the forcedAcquisitions under way.
	forcedBytes  int
	refusedCount uint64
}

// New returns an Origin.
func New(config Config) *Origin {
	return &Origin{
		node: config.Node, store: config.Node.Store, anchors: config.Node.Store.NewAnchorChecker(true),
		registers: config.Registers, fences: config.Fences, reservations: config.Reservations,
		stager: config.Stager, proposer: config.Proposer, recoverer: config.Recoverer, runBarrier: config.RunBarrier,
	}
}

// GetRefusedCount returns the number of writes that this node did not append.
func (o *Origin) GetRefusedCount() uint64 { return o.refusedCount }

// findWriterRange returns the range of slot for a writer that knows incarnation, or nil.
func (o *Origin) findWriterRange(slot ring.Slot, incarnation uint64) *proposer.Range {
	if o.node.Ring == nil || o.node.Ring.Incarnation != incarnation {
		return nil
	}
	return o.proposer.FindSlot(slot)
}

// admitRequest is fence.Table.AdmitWriter for a phase 1 or a phase 2. A standby takes only its follower's requests, and no other cluster takes a follower's.
//
// A request of record.NamelessWriter needs no fence, and can write only an unowned record over an unowned one.
// For example, its phase 1 of a key of zone-1 gets no promise, like the phase 1 of any other name, and it cannot force one.
func (o *Origin) admitRequest(writer record.Writer) wire.Status {
	switch current := o.node.Ring; {
	case current != nil && current.Standby.IsFollowing && (!writer.IsFollower() || current.Standby.FirstGeneration == 0):
		// Clients refuse such writes themselves, so the sender has a later ring.
		return wire.StatusUnavailable
	case current != nil && !current.Standby.IsFollowing && writer.IsFollower():
		return wire.StatusFenced
	case writer == record.NamelessWriter:
		return wire.StatusOK
	}
	return o.fences.AdmitWriter(writer)
}

// HandleReadHeaders answers from memory, if this node could originate a proposal for the keys.
func (o *Origin) HandleReadHeaders(connection eventloop.Connection, request *wire.ReadHeaders) {
	reply := &wire.ReadHeadersReply{RequestID: request.RequestID, Clock: o.node.Loop.Now()}
	defer connection.Send(reply)
	for _, key := range request.Keys {
		if state := o.findWriterRange(ring.HashKey(key), request.Incarnation); !state.CanVote() || !state.HasReachableQuorum() || len(request.Keys) > record.MaxCommitKeys {
			reply.Headers = nil
			return
		}
		reply.Headers = append(reply.Headers, o.registers.GetStateWithRemainingTTL(key).Saved)
	}
}
