package replica

import "github.com/helmsgate/ringkv/internal/wire"

// maxExchangeBytes is the size past which an Exchange is sent at once.
const maxExchangeBytes = 128 << 10

func (r *Replica) scheduleFlush() {
	if !r.isFlushScheduled {
		r.isFlushScheduled = true
		r.loop.Defer(r.flushCallback)
	}
}

// flush ends a batch of events. It starts one group commit for the batch's
// proposals and votes, and sends each neighbor one Exchange.
func (r *Replica) flush() {
	r.isFlushScheduled = false
	if lastID := r.firstProposalID + uint64(r.proposals.Len()) - 1; lastID > r.syncingID {
		r.syncingID = lastID
		r.store.Sync(func() { r.handleDurable(lastID) })
	}
	for _, neighbor := range r.peers {
		if !neighbor.isOpen() {
			continue
		}
		link := neighbor.link
		r.syncVotes(link)
		for _, s := range neighbor.streams {
			r.sendProposals(s)
		}
		if outgoing := &link.outgoing; len(outgoing.Proposals) > 0 || len(outgoing.Votes) > 0 || outgoing.CreditBytes > 0 ||
			min(link.lastSentID, r.durableID) > link.sentDurableID {
			r.sendExchange(link)
		}
	}
}

// sendProposals answers the neighbor's standing pull, as far as its credit goes. A
// proposal leaves before its own fsync, so that all three overlap; see journal/write-path.md.
func (r *Replica) sendProposals(s *stream) {
	link := s.peer.link
	for s.isPulledByPeer && s.unsentProposals.Len() > 0 && link.usedCreditBytes < r.config.CreditBytes {
		p := s.unsentProposals.PopFront()
		size := getProposalBytes(&p.Proposal)
		link.outgoing.Proposals = append(link.outgoing.Proposals, p.Proposal)
		if p.Promise == 0 {
			link.sentRecords.PushBack(sentRecord{p.ID, p})
		}
		link.usedCreditBytes += size
		link.lastSentID = max(link.lastSentID, p.ID)
		r.expectAnswer(s.peer)
		r.addOutgoingBytes(link, size)
	}
}

func (r *Replica) addOutgoingBytes(link *link, size int) {
	if link.outgoingBytes += size; link.outgoingBytes >= maxExchangeBytes {
		r.sendExchange(link)
	}
}

func (r *Replica) sendExchange(link *link) {
	outgoing := &link.outgoing
	outgoing.DurableID, outgoing.Durable = r.durableID, r.store.GetDurable()
	link.connection.Send(outgoing)
	clear(outgoing.Proposals)
	clear(outgoing.Votes)
	*outgoing = wire.Exchange{Proposals: outgoing.Proposals[:0], Votes: outgoing.Votes[:0]}
	link.outgoingBytes, link.sentDurableID = 0, r.durableID
}
