package paxos

import (
	"strings"

	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// unsyncedVote is a vote that is sent once the log is durable.
type unsyncedVote struct {
	wire.Vote
	channel     *channel
	creditBytes int
	// inbox is set for an accepted record, which belongs to the run that starts at runFirstID.
	inbox      *inbox
	runFirstID uint64
	// earlierCount accepted records with the IDs directly before ID share the vote.
	earlierCount uint64
}

// mergeVote makes vote include previous, and reports whether it could.
func (vote *unsyncedVote) mergeVote(previous *unsyncedVote) bool {
	if vote.inbox == nil || vote.inbox != previous.inbox || vote.ID != previous.ID+1 {
		return false
	}
	vote.creditBytes, vote.earlierCount = vote.creditBytes+previous.creditBytes, previous.earlierCount+1
	return true
}

// handleProposals votes on the proposals of the origin at the other end of c.
func (v *Voter) handleProposals(c *channel, exchange *wire.Exchange) {
	if len(exchange.Proposals) == 0 {
		return
	}
	isUsable := c.peer.IsUsable()
	var unqueued unsyncedVote
	var takenValues [][]byte
	for index := range exchange.Proposals {
		if next := exchange.Proposals[index:]; index%storage.PrefetchCount == 0 {
			v.store.PrefetchKeysForChange(min(len(next), storage.PrefetchCount), func(offset int) string { return next[offset].Record.Key })
		}
		received := &exchange.Proposals[index]
		if received.StageID != 0 {
			staged := c.stages.takeValue(received.StageID)
			splitValues(received, staged)
			takenValues = append(takenValues, staged)
		}
		if received.Promise != 0 || received.Query != wire.QueryNone {
			v.queueVote(unqueued)
			unqueued = unsyncedVote{}
		}
		vote := unsyncedVote{Vote: wire.Vote{ID: received.ID}, channel: c, creditBytes: getProposalBytes(received)}
		switch state := role.FindEpoch(v.ranges, received.RangeEpoch); {
		case !isUsable || !state.canVote() || !state.HasVoter(c.peer.ID) ||
			received.Proposer.Epoch < v.writers.getFence(received.Proposer.Name) ||
			!state.CanAccept(received.Record.Key, len(received.Record.Value)):
		case received.Query != wire.QueryNone:
			v.voteOnQuery(vote, state, received)
			continue
		case received.Promise != 0:
			v.voteOnPromise(vote, state, received, exchange.Durable.LogEpoch)
			continue
		case received.Record.IsIntent():
			v.voteOnIntents(&vote, state, received, exchange.Durable.LogEpoch)
		default:
			v.voteOnRecord(&vote, state, received, exchange.Durable.LogEpoch)
		}
		if !vote.mergeVote(&unqueued) {
			v.queueVote(unqueued)
		}
		unqueued = vote
	}
	v.queueVote(unqueued)
	for _, staged := range takenValues {
		v.stages.buffers.ReturnBuffer(staged)
	}
	v.node.MarkActive()
}

// queueVote ignores the zero vote.
func (v *Voter) queueVote(vote unsyncedVote) {
	if vote.channel == nil {
		return
	}
	v.unsyncedVotes.PushBack(vote)
	v.newVoteCount++
	v.scheduleFlush()
}

// voteOnRecord stores only a record that it accepts. A rejected one arrives by
// pull if it is still pending at its origin.
func (v *Voter) voteOnRecord(vote *unsyncedVote, state *rangeState, received *wire.Proposal, originLogEpoch uint64) {
	proposed := &received.Record
	var lookup storage.Lookup
	if v.store.LookUp(0, proposed.Key, &lookup); proposed.Version.Generation < lookup.State.Promise {
		vote.PromisedGeneration = lookup.State.Promise
		return
	}
	if !v.canAppend(state, &lookup, proposed) {
		return
	}
	appended, _ := v.appendPending(state, &lookup, proposed, proposalSource{logEpoch: originLogEpoch, id: received.ID})
	v.acceptRecord(vote, state, received, originLogEpoch, appended)
}

// acceptRecord makes vote an acceptance of received, which this node has appended.
func (v *Voter) acceptRecord(vote *unsyncedVote, state *rangeState, received *wire.Proposal, originLogEpoch uint64, appended appendedRecord) {
	accepting := v.findOrCreateInbox(state, vote.channel.peer.ID, originLogEpoch)
	accepting.extendRun(received.PreviousID, received.ID, v.lastTick)
	accepting.records.PushBack(acceptedRecord{received.ID, appended})
	vote.IsAccepted, vote.inbox, vote.runFirstID = true, accepting, accepting.accepted.FirstID
}

// voteOnPromise grants each generation once, and returns the newest record if the origin lacks it.
func (v *Voter) voteOnPromise(vote unsyncedVote, state *rangeState, received *wire.Proposal, originLogEpoch uint64) {
	key := received.Record.Key
	handle, held := v.store.Find(key)
	if received.Promise <= held.Promise {
		vote.PromisedGeneration = held.Promise
		v.queueVote(vote)
		return
	}
	if received.HasPriority() {
		v.reservations.reserveKey(strings.Clone(key), received.Proposer, v.getStateWithRemainingTTL(key), v.loop.Now(), v.getGroupDelayLimit())
	}
	if v.store.AppendPromiseAt(handle, key, received.Promise); received.PreviousID != 0 {
		v.findOrCreateInbox(state, vote.channel.peer.ID, originLogEpoch).extendRun(received.PreviousID, received.ID, v.lastTick)
		v.sources.setSource(v.store.GetHead().Entry, proposalSource{logEpoch: originLogEpoch, id: received.ID})
	}
	if now := v.loop.Now(); received.Proposer == (record.Writer{}) && (isUnsettled(held) || received.Record.Version.Compare(held.Saved.Version) > 0) {
		state.yieldRecovery(key, now, 2*v.getRecoveryDelay(now))
	}
	newest := record.Record{Key: key, Header: held.GetNewest()}
	if newest.Version.Compare(received.Record.Version) <= 0 {
		vote.IsAccepted, vote.GenerationFloor = true, v.store.GetFloor(ring.HashKey(key))
		v.queueVote(vote)
		return
	}
	v.voteWithRecord(vote, newest)
}

// voteWithRecord accepts with held and its value, or rejects if that is unreadable.
func (v *Voter) voteWithRecord(vote unsyncedVote, held record.Record) {
	v.readRecord(held, func(newest record.Record, err error) {
		completed := vote
		if err == nil {
			completed.IsAccepted, completed.NewestRecord = true, &newest
		}
		v.queueVote(completed)
	})
}

// sendVotes sends the oldest voteCount votes, which are now durable, and exposes what they have saved.
func (v *Voter) sendVotes(voteCount int) {
	for range voteCount {
		vote := v.unsyncedVotes.PopFront()
		if vote.inbox != nil {
			vote.inbox.durable = wire.ProposalRun{LogEpoch: vote.inbox.accepted.LogEpoch, FirstID: vote.runFirstID, LastID: vote.ID}
		}
		c := vote.channel
		c.outgoing.CreditBytes += vote.creditBytes
		if vote.NewestRecord != nil && v.needsStaging(vote.NewestRecord.Value) {
			c.link.SendBulk(&wire.BulkVote{Vote: vote.Vote})
			continue
		}
		for id := vote.ID - vote.earlierCount; id < vote.ID; id++ {
			c.outgoing.Votes = append(c.outgoing.Votes, wire.Vote{ID: id, IsAccepted: true})
		}
		c.outgoing.Votes = append(c.outgoing.Votes, vote.Vote)
		if vote.NewestRecord != nil {
			v.addOutgoingBytes(c, len(vote.NewestRecord.Value))
		}
	}
	for _, received := range v.inboxes {
		v.markDurableSaved(received)
		v.announceDurableRun(received)
	}
}
