package acceptor

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/exchange"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/register"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// HandleExpiryProposal votes on a batch of the neighbor of c, after its earlier proposals.
func (a *Acceptor) HandleExpiryProposal(c *exchange.Channel, received *wire.ExpiryProposal) {
	c.Anchors.AddTask(slices.Values[[]*record.Record](nil), func(bool) {
		if c.IsOpen() {
			a.handleExpiries(c, received)
		}
	})
}

func (a *Acceptor) handleExpiries(c *exchange.Channel, received *wire.ExpiryProposal) {
	vote := unsyncedVote{Vote: wire.Vote{ID: received.ID}, channel: c, creditBytes: exchange.GetExpiryBytes(received.Keys)}
	if state := role.FindEpoch(a.ranges, received.RangeEpoch); c.Peer.IsUsable() && state.CanVote() && state.HasVoter(c.Peer.ID) {
		a.voteOnExpiries(&vote, state, received)
	}
	a.queueVote(vote)
	a.node.MarkActive()
}

// voteOnExpiries accepts all keys of a batch or none. It promises only if it holds nothing newer than the expired value for any key,
// so its vote needs no record. For example, a pending renewal 3.8 of one key that expires at 3.7 rejects the batch.
func (a *Acceptor) voteOnExpiries(vote *unsyncedVote, state *role.Range, received *wire.ExpiryProposal) {
	keys, handles := received.Keys, make([]storage.Handle, len(received.Keys))
	a.store.PrefetchKeysForChange(len(keys), func(index int) string { return keys[index].Key })
	for index := range keys {
		expiring := &keys[index]
		handle, held := a.store.Find(expiring.Key)
		if expiring.Generation < held.Promise || received.IsPromise && expiring.Generation == held.Promise {
			vote.PromisedGeneration = held.Promise
			return
		}
		if received.IsPromise && expiring.IsTransactional && (held.Saved.Version != expiring.Version || !state.IsSlotConsistent(ring.HashKey(expiring.Key))) {
			// The tombstone would erase the proof of a commit that this voter may not have saved whole.
			return
		}
		isReplaced := held.GetNewest().Version.Compare(expiring.Version) > 0
		if handles[index] = handle; received.IsPromise && isReplaced || !state.CanAccept(expiring.Key, 0) {
			return
		}
	}
	accepting, source := a.findOrCreateInbox(state, vote.channel.Peer.ID, received.LogEpoch), register.Source{LogEpoch: received.LogEpoch, ID: received.ID}
	accepting.extendRun(received.PreviousID, received.ID, a.lastTick)
	vote.IsAccepted, vote.inbox, vote.runFirstID = true, accepting, accepting.accepted.FirstID
	for index, expiring := range keys {
		if received.IsPromise {
			a.store.AppendPromiseAt(handles[index], expiring.Key, expiring.Generation)
			a.registers.SetHeadSource(source)
		} else {
			appended := a.registers.AppendTombstone(state, &keys[index], handles[index], source)
			accepting.addRecord(received.ID, &appended)
		}
	}
}
