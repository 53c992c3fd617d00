package paxos

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxExchangeBytes is the size past which an Exchange is sent at once. A neighbor votes only on a whole
// Exchange, so one that holds all open proposals would leave a slow link idle until the votes return.
const maxExchangeBytes = 32 << 10

// channel is the write path's state for one link to a neighbor.
type channel struct {
	peer *peer.Peer
	link *peer.Link

	// outgoing collects the next Exchange, of about outgoingBytes.
	outgoing      wire.Exchange
	outgoingBytes int

	// As origin: usedCreditBytes are not yet stored by the neighbor, and it waits
	// to hear that lastSentID is durable.
	usedCreditBytes           int
	lastSentID, sentDurableID uint64
	// sentExpiries is in the order of sending, and so of the votes.
	sentExpiries deque.Deque[sentExpiries]

	stages channelStages
	// syncTime is the neighbor's longest recent sync.
	syncTime time.Duration
}

// HandleExchange votes on the proposals of neighbor, and counts its votes.
func (v *Voter) HandleExchange(neighbor *peer.Peer, exchange *wire.Exchange) {
	c := v.findChannel(neighbor)
	c.syncTime = exchange.SyncTime
	v.handleProposals(c, exchange)
	v.handleOriginDurable(exchange.Durable.LogEpoch, exchange.DurableID)
	for _, run := range exchange.DurableRuns {
		v.handleDurableRun(run)
	}
	v.handleVotes(c, exchange)
	v.handleStageUpdates(c, exchange)
}

// SendPosition sends neighbor an Exchange at once, which makes the durable end of this node's log its witness.
func (v *Voter) SendPosition(neighbor *peer.Peer) { v.sendExchange(v.findChannel(neighbor)) }

// findChannel returns the channel of a neighbor whose link is open.
func (v *Voter) findChannel(neighbor *peer.Peer) *channel {
	return v.channels[slices.IndexFunc(v.channels, func(c *channel) bool { return c.peer == neighbor })]
}

func (v *Voter) scheduleFlush() {
	if !v.isFlushScheduled {
		v.isFlushScheduled = true
		v.loop.Defer(v.flushCallback)
	}
}

// flushBatch ends a batch of events. It starts one sync for the batch's
// proposals and votes, and sends each neighbor one Exchange.
func (v *Voter) flushBatch() {
	v.isFlushScheduled = false
	keepCapacity(&v.unsyncedVotes)
	if lastID := v.proposals.getLastID(); lastID > v.syncingID || v.newVoteCount > 0 {
		v.syncs.PushBack(syncPoint{start: v.loop.Now(), lastProposalID: lastID, voteCount: v.newVoteCount})
		v.syncingID, v.newVoteCount = lastID, 0
		v.store.Sync(v.syncCallback)
	}
	for _, c := range v.channels {
		for _, state := range v.ranges {
			if queue := state.findOutbox(c.peer); queue != nil {
				v.sendProposals(c, queue)
			}
		}
		if !c.outgoing.IsEmpty() || min(c.lastSentID, v.durableID) > c.sentDurableID {
			v.sendExchange(c)
		}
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
	synced, now := v.syncs.PopFront(), v.loop.Now()
	v.node.Disk.AddSync(now, now-synced.start)
	v.scheduleFlush()
	v.sendVotes(synced.voteCount)
	v.handleDurable(synced.lastProposalID)
}

// sendProposals empties a subscribed outbox, as far as the neighbor's credit goes. A
// proposal leaves before its own fsync, so that all three overlap; see journal/decisions/write-path.md.
func (v *Voter) sendProposals(c *channel, queue *outbox) {
	keepCapacity(&queue.proposals)
	for queue.isSubscribed && queue.proposals.Len() > 0 && c.usedCreditBytes < v.getCreditBytes() {
		p := queue.takeProposal()
		if p.expiries != nil {
			v.sendExpiries(c, p)
		} else if p.stage == nil || p.stage.takeHolder(c) {
			v.sendProposal(c, p)
		}
		v.proposals.recycleIfUnused(p)
	}
}

func (v *Voter) sendProposal(c *channel, p *proposal) {
	c.outgoing.Proposals = append(c.outgoing.Proposals, p.Proposal)
	sent := &c.outgoing.Proposals[len(c.outgoing.Proposals)-1]
	if p.stage != nil {
		sent.StageID, sent.Record.Value, sent.Members = p.stage.id, nil, omitValues(p.Members)
	}
	c.addUsedCredit(getProposalBytes(&p.Proposal))
	c.lastSentID = max(c.lastSentID, p.ID)
	c.peer.ExpectAnswer()
	v.addOutgoingBytes(c, getProposalBytes(sent))
}

func (o *outbox) takeProposal() *proposal {
	p := o.proposals.PopFront()
	p.outboxCount--
	return p
}

func (c *channel) addUsedCredit(byteCount int) {
	c.usedCreditBytes += byteCount
	c.link.IsAwaitingVotes = c.usedCreditBytes > 0
}

func (v *Voter) addOutgoingBytes(c *channel, size int) {
	if c.outgoingBytes += size; c.outgoingBytes >= maxExchangeBytes {
		v.sendExchange(c)
	}
}

func (v *Voter) sendExchange(c *channel) {
	outgoing := &c.outgoing
	outgoing.DurableID, outgoing.Durable, outgoing.SyncTime = v.durableID, v.store.GetDurable(), v.node.Disk.GetSyncTime(v.loop.Now())
	c.link.Send(outgoing)
	clear(outgoing.Proposals)
	clear(outgoing.Votes)
	*outgoing = wire.Exchange{Proposals: outgoing.Proposals[:0], Votes: outgoing.Votes[:0], DurableRuns: outgoing.DurableRuns[:0]}
	c.outgoingBytes, c.sentDurableID = 0, v.durableID
}
