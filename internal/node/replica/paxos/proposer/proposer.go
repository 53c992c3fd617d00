// Package proposer runs the two phases of Paxos at an origin. It numbers each proposal, queues it for the other voters, and counts their votes.
//
// A promise succeeds when it is durable here and at one other voter. A record succeeds when it is durable at any two voters.
// For example, if A's disk stalls, A's record succeeds on the votes of B and C, while A's promise waits for the disk.
package proposer

import (
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/exchange"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/register"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/reservation"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/staging"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/timeouts"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// Limits past which an origin answers StatusOverloaded.
const (
	maxOpenProposals     = 1 << 16
	maxOpenProposalBytes = staging.MaxHeldBytes / 2
)

// Config holds the modules that a Proposer uses.
type Config struct {
	Node         *role.Node
	Channels     *exchange.Set
	Registers    *register.Store
	Reservations *reservation.Table
	Stager       *staging.Stager
	Timeouts     *timeouts.Estimator
}

// Stats is the proposer's part of paxos.Stats.
type Stats struct {
	WritesSaved, Prepares uint64
	SaveLatency           latency.Histogram
	OpenProposals         int
}

// Proposer holds a node's open proposals, for all its ranges.
type Proposer struct {
	node         *role.Node
	loop         eventloop.Loop
	store        *storage.Store
	channels     *exchange.Set
	registers    *register.Store
	reservations *reservation.Table
	stager       *staging.Stager
	timeouts     *timeouts.Estimator

	ranges []*Range
	// incarnation is that of the ring of ranges.
	incarnation uint64
	proposals   proposalTable
	// Proposals up to syncingID are covered by a Sync, and those up to durableID are durable.
	syncingID, durableID uint64
	openProposalBytes    int
	reply                wire.WriteReply
	stats                Stats
}

// Range is the proposer's state for one range epoch.
type Range struct {
	*role.Range
	// outboxes has one element for each of OtherVoters.
	outboxes []*outbox
	// proposed is the records and promises that this node has proposed.
	proposed wire.ProposalRun
}

// CanVote is role.Range.CanVote for a state that may be nil.
func (state *Range) CanVote() bool { return state != nil && state.Range.CanVote() }

// GetProposedRun returns the records and promises that this node has proposed in the range epoch.
func (state *Range) GetProposedRun() wire.ProposalRun { return state.proposed }

// New returns a Proposer with no range.
func New(config Config) *Proposer {
	return &Proposer{
		node: config.Node, loop: config.Node.Loop, store: config.Node.Store, channels: config.Channels, registers: config.Registers,
		reservations: config.Reservations, stager: config.Stager, timeouts: config.Timeouts,
	}
}

// GetStats returns the current counters. The caller must not change them.
func (pr *Proposer) GetStats() *Stats { return &pr.stats }

// HandleRanges adopts the ranges of the node. RestartProposals must follow.
func (pr *Proposer) HandleRanges() {
	previous := pr.ranges
	if pr.incarnation != pr.node.Ring.Incarnation {
		previous, pr.incarnation = nil, pr.node.Ring.Incarnation
	}
	role.UpdateStates(&pr.ranges, pr.node.Ranges, func(current *role.Range) *Range {
		state := &Range{Range: current, proposed: wire.ProposalRun{LogEpoch: pr.store.GetHead().LogEpoch}}
		for _, neighbor := range current.OtherVoters {
			state.outboxes = append(state.outboxes, createOutbox(current, neighbor, previous))
		}
		return state
	})
}

// ListRanges returns the ranges in slot order. The caller must not change the slice.
func (pr *Proposer) ListRanges() []*Range { return pr.ranges }

// FindSlot returns the range that contains slot, or nil.
func (pr *Proposer) FindSlot(slot ring.Slot) *Range { return role.FindSlot(pr.ranges, slot) }

// FindEpoch returns the range that has epoch, or nil.
func (pr *Proposer) FindEpoch(epoch uint64) *Range { return role.FindEpoch(pr.ranges, epoch) }

// CheckOrigin returns StatusOK if this node may originate a proposal in state, which may be nil.
func (pr *Proposer) CheckOrigin(state *Range) wire.Status {
	switch {
	case state == nil || !state.IsVoter:
		return wire.StatusWrongNode
	case !state.CanVote() || !state.HasReachableQuorum():
		return wire.StatusUnavailable
	case pr.stats.OpenProposals >= maxOpenProposals || pr.openProposalBytes >= maxOpenProposalBytes ||
		pr.store.IsBacklogged():
		return wire.StatusOverloaded
	}
	return wire.StatusOK
}

// CheckChange is CheckOrigin for a change of key that appends valueBytes, and so needs space.
func (pr *Proposer) CheckChange(state *Range, key string, valueBytes int) wire.Status {
	status := pr.CheckOrigin(state)
	if status == wire.StatusOK && !state.CanAdmit(key, valueBytes) {
		return wire.StatusNoSpace
	}
	if status == wire.StatusOK && valueBytes > 0 && state.IsOverHeadroom(pr.openProposalBytes) {
		return wire.StatusOverloaded
	}
	return status
}
