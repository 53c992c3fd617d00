package paxos

import (
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// HandleOpen starts the write path on the new link of neighbor.
func (v *Voter) HandleOpen(neighbor *peer.Peer) { v.stager.AddLink(v.channels.AddChannel(neighbor)) }

// HandleDisconnect forgets what was queued for neighbor, which fetches it after its next pull.
func (v *Voter) HandleDisconnect(neighbor *peer.Peer) {
	v.channels.RemoveChannel(neighbor)
	v.stager.RemoveLink(neighbor)
	v.proposer.HandleDisconnect(neighbor)
}

// HandleExchange votes on the proposals of neighbor, and counts its votes.
func (v *Voter) HandleExchange(neighbor *peer.Peer, received *wire.Exchange) {
	c, stages := v.channels.FindChannel(neighbor), v.stager.FindLink(neighbor)
	c.SetSyncTime(received.SyncTime)
	v.acceptor.HandleExchange(c, stages, received)
	c.ReturnCredit(received.CreditBytes)
	v.proposer.HandleVotes(c, received.Votes)
	v.stager.HandleExchange(stages, received)
}

// HandlePeerMessage handles the write path's messages that travel outside an Exchange.
func (v *Voter) HandlePeerMessage(neighbor *peer.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.ExpiryProposal:
		v.acceptor.HandleExpiryProposal(v.channels.FindChannel(neighbor), m)
	case *wire.StagedValue:
		v.stager.HandleStagedValue(neighbor, m)
	case *wire.BulkVote:
		v.proposer.HandleVotes(v.channels.FindChannel(neighbor), []wire.Vote{m.Vote})
	}
}

// flushBatch ends a batch of events. It starts one sync for the batch's
// proposals and votes, and sends each neighbor one Exchange.
func (v *Voter) flushBatch() {
	lastID, hasNewProposals := v.proposer.StartSync()
	if voteCount := v.acceptor.StartSync(); hasNewProposals || voteCount > 0 {
		v.syncs.PushBack(syncPoint{start: v.node.Loop.Now(), lastProposalID: lastID, voteCount: voteCount})
		v.node.Store.Sync(v.syncCallback)
	}
	for _, c := range v.channels.List() {
		v.proposer.SendProposals(c)
		c.SendIfChanged()
	}
}

// syncPoint is what one Sync makes durable.
type syncPoint struct {
	start          time.Duration
	lastProposalID uint64
	voteCount      int
}

// handleSync ends the oldest Sync.
func (v *Voter) handleSync() {
	synced, now := v.syncs.PopFront(), v.node.Loop.Now()
	v.node.Disk.AddSync(now, now-synced.start)
	v.channels.ScheduleFlush()
	v.acceptor.SendVotes(synced.voteCount)
	v.proposer.HandleDurable(synced.lastProposalID)
}
