package paxos

import (
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/replica/role"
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

// handleProposals votes on the proposals of the origin at the other end of c.
func (v *Voter) handleProposals(c *channel, exchange *wire.Exchange) {
	if len(exchange.Proposals) > 0 {
		isUsable := c.peer.IsUsable()
		v.store.PrefetchKeysForChange(len(exchange.Proposals), func(index int) string { return exchange.Proposals[index].Record.Key })
		for index := range exchange.Proposals {
			received := &exchange.Proposals[index]
			if received.StageID != 0 {
				received.Record.Value = c.stages.takeValue(received.StageID)
			}
			c.unsyncedCreditBytes += getProposalBytes(received)
			state := role.FindEpoch(v.ranges, received.RangeEpoch)
			if !isUsable || !state.canVote() || !state.HasVoter(c.peer.ID) ||
				received.Proposer.Epoch < v.writerEpochs[received.Proposer.Name] ||
				v.store.CheckSpace(received.Record.Key, len(received.Record.Value)) != nil {
				c.unsyncedVotes = append(c.unsyncedVotes, wire.Vote{ID: received.ID})
			} else if received.Promise != 0 {
				v.voteOnPromise(c, received)
			} else {
				v.voteOnRecord(c, state, received)
			}
		}
		v.scheduleFlush()
		v.node.MarkActive()
	}
	c.originDurableID = exchange.DurableID
	v.markAcceptedSaved(c)
}

// voteOnRecord stores only a record that it accepts. A rejected one arrives by
// pull if it is still pending at its origin.
func (v *Voter) voteOnRecord(c *channel, state *rangeState, received *wire.Proposal) {
	vote := wire.Vote{ID: received.ID}
	held, _ := v.store.Get(received.Record.Key)
	switch {
	case received.Record.Version.Generation < held.Promise:
		vote.PromisedGeneration = held.Promise
	case !received.Record.Describes(received.Record.Value):
	default:
		vote.IsAccepted = true
		appended := v.appendPending(state, received.Record)
		c.accepted.PushBack(acceptedRecord{received.ID, state, received.Record.Key, received.Record.Version, appended})
		c.acceptedCount++
	}
	c.unsyncedVotes = append(c.unsyncedVotes, vote)
}

// voteOnPromise grants each generation once, and returns the newest record if the origin lacks it.
func (v *Voter) voteOnPromise(c *channel, received *wire.Proposal) {
	key := received.Record.Key
	held, _ := v.store.Get(key)
	if received.Promise <= held.Promise {
		c.unsyncedVotes = append(c.unsyncedVotes, wire.Vote{ID: received.ID, PromisedGeneration: held.Promise})
		return
	}
	v.store.AppendPromise(key, received.Promise)
	newest := record.Record{Key: key, Header: held.GetNewest()}
	if newest.Version.Compare(received.Record.Version) <= 0 {
		c.unsyncedVotes = append(c.unsyncedVotes, wire.Vote{ID: received.ID, IsAccepted: true, GenerationFloor: v.store.GetFloor(ring.HashKey(key))})
		return
	}
	v.readRecord(newest, func(newest record.Record, err error) {
		vote := wire.Vote{ID: received.ID}
		if err == nil {
			vote.IsAccepted, vote.NewestRecord = true, &newest
		}
		c.unsyncedVotes = append(c.unsyncedVotes, vote)
		v.scheduleFlush()
	})
}

// syncVotes sends the votes collected for c once they are durable.
func (v *Voter) syncVotes(c *channel) {
	votes, creditBytes, acceptedCount := c.unsyncedVotes, c.unsyncedCreditBytes, c.acceptedCount
	if len(votes) == 0 && creditBytes == 0 {
		return
	}
	c.unsyncedVotes, c.unsyncedCreditBytes = nil, 0
	v.syncLog(func() {
		for _, vote := range votes {
			if vote.NewestRecord != nil && v.needsStaging(vote.NewestRecord.Value) {
				c.link.SendBulk(&wire.BulkVote{Vote: vote})
				continue
			}
			c.outgoing.Votes = append(c.outgoing.Votes, vote)
			if vote.NewestRecord != nil {
				v.addOutgoingBytes(c, len(vote.NewestRecord.Value))
			}
		}
		c.outgoing.CreditBytes += creditBytes
		c.syncedAcceptedCount = acceptedCount
		v.markAcceptedSaved(c)
		v.scheduleFlush()
	})
}

func (v *Voter) markAcceptedSaved(c *channel) {
	savedCount, syncedCount := 0, c.accepted.Len()-(c.acceptedCount-c.syncedAcceptedCount)
	for savedCount < syncedCount && c.accepted.At(savedCount).proposalID <= c.originDurableID {
		savedCount++
	}
	v.store.PrefetchKeysForChange(savedCount, func(index int) string { return c.accepted.At(index).key })
	for range savedCount {
		accepted := c.accepted.PopFront()
		slot := ring.HashKey(accepted.key)
		if accepted.state.IsClosed {
			accepted.state = role.FindSlot(v.ranges, slot)
		}
		if accepted.state.canVote() {
			v.markAppendedSaved(accepted.state, &accepted.appended, slot, accepted.key, accepted.version)
			v.holders.addHolder(&accepted.appended, c.peer.ID)
		}
	}
}
