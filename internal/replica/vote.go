package replica

import (
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// acceptedRecord is saved once it is durable both here and at its origin.
type acceptedRecord struct {
	proposalID uint64
	state      *rangeState
	key        string
	version    record.Version
	appended   appendedRecord
}

// handleProposals votes on the proposals of the origin neighbor.
func (r *Replica) handleProposals(neighbor *peer, exchange *wire.Exchange) {
	link := neighbor.link
	if len(exchange.Proposals) > 0 {
		isUsable := r.isUsable(neighbor)
		r.store.PrefetchKeysForChange(len(exchange.Proposals), func(index int) string { return exchange.Proposals[index].Record.Key })
		for index := range exchange.Proposals {
			received := &exchange.Proposals[index]
			link.unsyncedCreditBytes += getProposalBytes(received)
			state := findEpoch(r.ranges, received.RangeEpoch)
			if !isUsable || !r.canVote(state) || !state.HasVoter(neighbor.id) ||
				received.Proposer.Epoch < r.writerEpochs[received.Proposer.Name] {
				link.unsyncedVotes = append(link.unsyncedVotes, wire.Vote{ID: received.ID})
			} else if received.Promise != 0 {
				r.voteOnPromise(neighbor, received)
			} else {
				r.voteOnRecord(link, state, received)
			}
		}
		r.scheduleFlush()
		r.markActive()
	}
	link.originDurableID = exchange.DurableID
	r.markAcceptedSaved(link)
}

// voteOnRecord stores only a record that it accepts. A rejected one arrives by
// pull if it is still pending at its origin.
func (r *Replica) voteOnRecord(link *link, state *rangeState, received *wire.Proposal) {
	vote := wire.Vote{ID: received.ID}
	held, _ := r.store.Get(received.Record.Key)
	switch {
	case received.Record.Version.Generation < held.Promise:
		vote.Promise = held.Promise
	case len(received.Record.Value) > 0 && r.store.IsFull():
	default:
		vote.IsAccepted = true
		appended := r.appendPending(state, received.Record)
		link.accepted.PushBack(acceptedRecord{received.ID, state, received.Record.Key, received.Record.Version, appended})
		link.acceptedCount++
	}
	link.unsyncedVotes = append(link.unsyncedVotes, vote)
}

// voteOnPromise grants each generation once, and returns the newest record if the origin lacks it.
func (r *Replica) voteOnPromise(neighbor *peer, received *wire.Proposal) {
	link, key := neighbor.link, received.Record.Key
	held, _ := r.store.Get(key)
	if received.Promise <= held.Promise {
		link.unsyncedVotes = append(link.unsyncedVotes, wire.Vote{ID: received.ID, Promise: held.Promise})
		return
	}
	r.store.AppendPromise(key, received.Promise)
	newest := record.Record{Key: key, Header: held.GetNewest()}
	if newest.Version.Compare(received.Record.Version) <= 0 {
		link.unsyncedVotes = append(link.unsyncedVotes, wire.Vote{ID: received.ID, IsAccepted: true, Promise: r.store.GetFloor(ring.HashKey(key))})
		return
	}
	r.readRecord(newest, func(newest record.Record, err error) {
		vote := wire.Vote{ID: received.ID}
		if err == nil {
			vote.IsAccepted, vote.Newest = true, &newest
		}
		link.unsyncedVotes = append(link.unsyncedVotes, vote)
		r.scheduleFlush()
	})
}

// syncVotes sends the votes collected for link once they are durable.
func (r *Replica) syncVotes(link *link) {
	votes, creditBytes, acceptedCount := link.unsyncedVotes, link.unsyncedCreditBytes, link.acceptedCount
	if len(votes) == 0 && creditBytes == 0 {
		return
	}
	link.unsyncedVotes, link.unsyncedCreditBytes = nil, 0
	r.store.Sync(func() {
		for _, vote := range votes {
			link.outgoing.Votes = append(link.outgoing.Votes, vote)
			if vote.Newest != nil {
				r.addOutgoingBytes(link, len(vote.Newest.Value))
			}
		}
		link.outgoing.CreditBytes += creditBytes
		link.syncedAcceptedCount = acceptedCount
		r.markAcceptedSaved(link)
		r.scheduleFlush()
	})
}

func (r *Replica) markAcceptedSaved(link *link) {
	savedCount, syncedCount := 0, link.accepted.Len()-(link.acceptedCount-link.syncedAcceptedCount)
	for savedCount < syncedCount && link.accepted.At(savedCount).proposalID <= link.originDurableID {
		savedCount++
	}
	r.store.PrefetchKeysForChange(savedCount, func(index int) string { return link.accepted.At(index).key })
	for range savedCount {
		accepted := link.accepted.PopFront()
		slot := ring.HashKey(accepted.key)
		if accepted.state.isClosed {
			accepted.state = r.findRange(slot)
		}
		if r.canVote(accepted.state) {
			r.markAppendedSaved(accepted.state, &accepted.appended, slot, accepted.key, accepted.version)
			r.holders.addHolder(&accepted.appended, link.peerID)
		}
	}
}
