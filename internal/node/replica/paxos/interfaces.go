package paxos

import (
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// These methods implement admission.Proposer.

// HandleWrite runs phase 2 for a writer.
func (v *Voter) HandleWrite(connection eventloop.Connection, request *wire.Write) {
	v.origin.HandleWrite(connection, request)
}

// HandlePrepare runs phase 1 for a writer.
func (v *Voter) HandlePrepare(connection eventloop.Connection, request *wire.Prepare) {
	v.origin.HandlePrepare(connection, request)
}

// HasLaggingVoter is [exchange.Set.HasLaggingVoter].
func (v *Voter) HasLaggingVoter() bool { return v.channels.HasLaggingVoter() }

// GetDiskLatency returns the time that this node's disk needs for a sync that meets no backlog.
func (v *Voter) GetDiskLatency() time.Duration { return v.node.Disk.GetLatency() }

// These methods implement antientropy.WritePath.

// Subscribe is [proposer.Proposer.Subscribe].
func (v *Voter) Subscribe(pulled *role.Range, neighbor *peer.Peer) {
	v.proposer.Subscribe(pulled, neighbor)
}

// SendPosition sends neighbor an Exchange at once, which makes the durable end of this node's log its witness.
func (v *Voter) SendPosition(neighbor *peer.Peer) { v.channels.FindChannel(neighbor).SendExchange() }

// ListHeldRuns returns the runs of a range that this node has appended, as origin or as acceptor. The last run of each origin precedes its others.
func (v *Voter) ListHeldRuns(current *role.Range) (runs []wire.ProposalRun) {
	if proposed := v.proposer.FindEpoch(current.Epoch).GetProposedRun(); proposed.LastID != 0 {
		runs = append(runs, proposed)
	}
	return v.acceptor.AppendAcceptedRuns(runs, current)
}

// FindCoveringRun is [register.Store.FindCoveringRun].
func (v *Voter) FindCoveringRun(entry uint64, runs []wire.ProposalRun) (runIndex int, proposalID uint64) {
	return v.registers.FindCoveringRun(entry, runs)
}

// ListDurableRuns is [acceptor.Acceptor.ListDurableRuns].
func (v *Voter) ListDurableRuns(current *role.Range) []wire.ProposalRun {
	return v.acceptor.ListDurableRuns(current)
}

// HandleDurableRuns is [acceptor.Acceptor.HandleDurableRuns].
func (v *Voter) HandleDurableRuns(current *role.Range, runs []wire.ProposalRun) {
	v.acceptor.HandleDurableRuns(current, runs)
}

// HasClientWrites reports whether this node has recently saved a write, in any range.
func (v *Voter) HasClientWrites() bool {
	return v.registers.HasSavedWithin(v.timeouts.GetMinRequestTimeout())
}

// GetSaveLatency returns Stats.SaveLatency. The caller must not change it.
func (v *Voter) GetSaveLatency() *latency.Histogram { return &v.proposer.GetStats().SaveLatency }
