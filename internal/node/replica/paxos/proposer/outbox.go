package proposer

import (
	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/exchange"
	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// outbox holds the proposals of one range that one voter has not been sent.
type outbox struct {
	peer *peer.Peer
	// isSubscribed says that the voter has pulled this range epoch on its present link, or an earlier one of each slot.
	isSubscribed bool
	proposals    deque.Deque[*proposal]
}

// createOutbox keeps the subscription of a voter that had one for every slot of current in the ranges previous. The ring then
// precedes the first proposal on its link. A pull of the new epoch would follow a sync and three more messages, while no write is saved.
func createOutbox(current *role.Range, neighbor *peer.Peer, previous []*Range) *outbox {
	subscribedSlotCount := 0
	for _, state := range previous {
		if queue := state.findOutbox(neighbor); queue != nil && queue.isSubscribed {
			subscribedSlotCount += state.CountSharedSlots(current.Span)
		}
	}
	created := &outbox{peer: neighbor, isSubscribed: neighbor.IsUsable() && subscribedSlotCount == current.CountSlots()}
	if created.isSubscribed {
		neighbor.OfferRing(0)
	}
	return created
}

func (o *outbox) takeProposal() *proposal {
	p := o.proposals.PopFront()
	p.outboxCount--
	return p
}

func (state *Range) findOutbox(neighbor *peer.Peer) *outbox {
	for _, queue := range state.outboxes {
		if queue.peer == neighbor {
			return queue
		}
	}
	return nil
}

// HandleDisconnect forgets what was queued for neighbor, which fetches it after its next pull.
func (pr *Proposer) HandleDisconnect(neighbor *peer.Peer) {
	for _, state := range pr.ranges {
		if queue := state.findOutbox(neighbor); queue != nil {
			for queue.isSubscribed = false; queue.proposals.Len() > 0; {
				pr.proposals.recycleIfUnused(queue.takeProposal())
			}
		}
	}
}

// Subscribe sends neighbor, from now on, each proposal of a range that it has pulled. A promise of this batch leaves
// at once, since a voter that had it from the pull's reply would refuse it.
func (pr *Proposer) Subscribe(pulled *role.Range, neighbor *peer.Peer) {
	queue, c := role.FindEpoch(pr.ranges, pulled.Epoch).findOutbox(neighbor), pr.channels.FindChannel(neighbor)
	if !queue.isSubscribed {
		queue.isSubscribed = true
		pr.channels.ScheduleFlush()
	}
	if c.HasCredit() && queue.proposals.Index(func(p *proposal) bool { return p.Promise != 0 }) >= 0 {
		pr.drainOutbox(c, queue)
		c.SendExchange()
	}
}

// SendProposals adds to c the queued proposals of all ranges. A proposal leaves before
// its own sync, so that all three overlap; see journal/decisions/write-path.md.
func (pr *Proposer) SendProposals(c *exchange.Channel) {
	for _, state := range pr.ranges {
		if queue := state.findOutbox(c.Peer); queue != nil {
			pr.drainOutbox(c, queue)
		}
	}
}

// drainOutbox empties a subscribed outbox, as far as the neighbor's credit goes.
func (pr *Proposer) drainOutbox(c *exchange.Channel, queue *outbox) {
	exchange.KeepCapacity(&queue.proposals)
	for queue.isSubscribed && queue.proposals.Len() > 0 && c.HasCredit() {
		p := queue.takeProposal()
		if p.expiries != nil {
			c.SendExpiries(&wire.ExpiryProposal{
				ID: p.ID, PreviousID: p.PreviousID, RangeEpoch: p.RangeEpoch, LogEpoch: p.state.proposed.LogEpoch, IsPromise: p.Promise != 0, Keys: p.expiries,
			})
		} else if p.stage == nil || p.stage.TakeHolder(c) {
			c.AddProposal(&p.Proposal, p.stage.GetID())
		}
		pr.proposals.recycleIfUnused(p)
	}
}
