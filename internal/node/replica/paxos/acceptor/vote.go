package acceptor

import (
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/exchange"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/register"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// handleProposals votes on the proposals of the origin at the other end of c.
func (a *Acceptor) handleProposals(c *exchange.Channel, message *wire.Exchange) {
	if len(message.Proposals) == 0 {
		return
	}
	isUsable := c.Peer.IsUsable()
	var unqueued unsyncedVote
	for index := range message.Proposals {
		if next := message.Proposals[index:]; index%storage.PrefetchCount == 0 {
			a.store.PrefetchKeysForChange(min(len(next), storage.PrefetchCount), func(offset int) string { return next[offset].Record.Key })
		}
		received := &message.Proposals[index]
		if received.Promise != 0 || received.Query != wire.QueryNone {
			a.queueVote(unqueued)
			unqueued = unsyncedVote{}
		}
		vote := unsyncedVote{Vote: wire.Vote{ID: received.ID}, channel: c, creditBytes: c.GetProposalCredit(received)}
		switch state := role.FindEpoch(a.ranges, received.RangeEpoch); {
		case !isUsable || !state.CanVote() || !state.HasVoter(c.Peer.ID) ||
			received.Proposer.Epoch < a.fences.GetFence(received.Proposer.Name) ||
			!state.CanAccept(received.Record.Key, len(received.Record.Value)):
		case received.Query != wire.QueryNone:
			a.voteOnQuery(vote, state, received)
			continue
		case received.Promise != 0:
			a.voteOnPromise(vote, state, received, message.Durable.LogEpoch)
			continue
		case received.Record.IsIntent():
			a.voteOnIntents(&vote, state, received, message.Durable.LogEpoch)
		default:
			a.voteOnRecord(&vote, state, received, message.Durable.LogEpoch)
		}
		if !vote.mergeVote(&unqueued) {
			a.queueVote(unqueued)
		}
		unqueued = vote
	}
	a.queueVote(unqueued)
	a.node.MarkActive()
}

// voteOnRecord accepts a record unless this node has promised a later generation: for example, 4.2 is rejected after a promise of 5.
// It stores only a record that it accepts. A rejected one arrives by pull if it is still pending at its origin.
func (a *Acceptor) voteOnRecord(vote *unsyncedVote, state *role.Range, received *wire.Proposal, originLogEpoch uint64) {
	proposed := &received.Record
	var lookup storage.Lookup
	if a.store.LookUp(0, proposed.Key, &lookup); proposed.Version.Generation < lookup.State.Promise {
		vote.PromisedGeneration = lookup.State.Promise
		return
	}
	if !a.registers.CanAppend(state, &lookup, proposed) {
		return
	}
	appended, _ := a.registers.AppendPending(state, &lookup, proposed, register.Source{LogEpoch: originLogEpoch, ID: received.ID})
	a.acceptRecord(vote, state, received, originLogEpoch, appended)
}

// voteOnIntents is voteOnRecord for a commit, or for the copy of one intent.
func (a *Acceptor) voteOnIntents(vote *unsyncedVote, state *role.Range, received *wire.Proposal, originLogEpoch uint64) {
	slot := ring.HashKey(received.Record.Key)
	if a.registers.CanAcceptIntents(state, slot, received) && a.registers.CanAppendIntents(state, received) {
		a.acceptRecord(vote, state, received, originLogEpoch, a.registers.AppendIntents(state, slot, received))
	}
}

// acceptRecord makes vote an acceptance of received, which this node has appended.
func (a *Acceptor) acceptRecord(vote *unsyncedVote, state *role.Range, received *wire.Proposal, originLogEpoch uint64, appended register.Appended) {
	accepting := a.findOrCreateInbox(state, vote.channel.Peer.ID, originLogEpoch)
	accepting.extendRun(received.PreviousID, received.ID, a.lastTick)
	accepting.addRecord(received.ID, &appended)
	vote.IsAccepted, vote.inbox, vote.runFirstID = true, accepting, accepting.accepted.FirstID
}

// voteOnPromise grants each generation once, and returns the newest record if the origin lacks it.
// For example, with the promise 4 and the record 4.2, it grants generation 5 and returns 4.2 to an origin that has 4.1. It rejects the next request for 5.
func (a *Acceptor) voteOnPromise(vote unsyncedVote, state *role.Range, received *wire.Proposal, originLogEpoch uint64) {
	key := received.Record.Key
	handle, held := a.store.Find(key)
	if received.Promise <= held.Promise {
		vote.PromisedGeneration = held.Promise
		a.queueVote(vote)
		return
	}
	if received.HasPriority() {
		a.reservations.ReserveKey(key, received.Proposer)
	}
	if a.store.AppendPromiseAt(handle, key, received.Promise); received.PreviousID != 0 {
		a.findOrCreateInbox(state, vote.channel.Peer.ID, originLogEpoch).extendRun(received.PreviousID, received.ID, a.lastTick)
		a.registers.SetHeadSource(register.Source{LogEpoch: originLogEpoch, ID: received.ID})
	}
	if received.Proposer == (record.Writer{}) && (register.IsUnsettled(held) || received.Record.Version.Compare(held.Saved.Version) > 0) {
		a.config.OnRecoveryPromise(state, key)
	}
	newest := record.Record{Key: key, Header: held.GetNewest()}
	if newest.Version.Compare(received.Record.Version) <= 0 {
		vote.IsAccepted, vote.GenerationFloor = true, a.store.GetFloor(ring.HashKey(key))
		a.queueVote(vote)
		return
	}
	a.voteWithRecord(vote, newest)
}

// voteOnQuery accepts a QueryConfirm once this node has its record saved. It answers a QuerySaved with the saved record, if the origin lacks it.
func (a *Acceptor) voteOnQuery(vote unsyncedVote, state *role.Range, received *wire.Proposal) {
	key := received.Record.Key
	if received.Query == wire.QueryConfirm {
		a.registers.AwaitSaved(key, received.Record.Header, true, func(current *role.Range) {
			vote.IsAccepted = current == state
			a.queueVote(vote)
		})
		return
	}
	held, _ := a.store.Get(key)
	if held.Saved.Version.Compare(received.Record.Version) <= 0 {
		vote.IsAccepted = true
		a.queueVote(vote)
		return
	}
	a.voteWithRecord(vote, record.Record{Key: key, Header: held.Saved})
}

// voteWithRecord accepts with held and its value, or rejects if that is unreadable.
func (a *Acceptor) voteWithRecord(vote unsyncedVote, held record.Record) {
	a.registers.ReadRecord(held, func(newest record.Record, err error) {
		completed := vote
		if err == nil {
			completed.IsAccepted, completed.NewestRecord = true, &newest
		}
		a.queueVote(completed)
	})
}
