package paxos

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A batch runs the two phases of expireKey for many keys, in one proposal each. A voter promises only if it holds nothing newer
// than the expired value for any key, so its vote needs no record. The keys of a refused batch expire one by one.

// maxExpiryBatchKeys takes a voter about 0.2 ms in each phase.
const maxExpiryBatchKeys = 128

// expiryBatch is claimed keys of one range.
type expiryBatch struct {
	keys    []wire.ExpiringKey
	handles []storage.Handle
}

// sentExpiries describes a batch that a neighbor has not answered.
type sentExpiries struct {
	proposalID uint64
	keyCount   int
}

func (b *expiryBatch) addKey(expiring wire.ExpiringKey, handle storage.Handle) {
	b.keys, b.handles = append(b.keys, expiring), append(b.handles, handle)
}

// newBatchTombstone returns the record that every voter derives from expiring. A batch holds only keys whose value has the preceding generation.
func newBatchTombstone(expiring *wire.ExpiringKey) record.Header {
	return record.NewExpiryTombstone(expiring.Generation, expiring.Generation-1, expiring.Ending)
}

func getExpiryBytes(keys []wire.ExpiringKey) (byteCount int) {
	for index := range keys {
		byteCount += proposalHeaderBytes + len(keys[index].Key)
	}
	return byteCount
}

// prepareExpiries runs phase 1 for the keys that state has collected.
func (v *Voter) prepareExpiries(state *rangeState) {
	batch := state.expiries
	if state.expiries = (expiryBatch{}); len(batch.keys) == 0 {
		return
	}
	p := v.proposals.newProposal()
	p.Promise, p.expiries = 1, batch.keys
	p.onEnd = func(status wire.Status) {
		v.expirer.openCount -= len(batch.keys)
		v.store.PrefetchHandles(len(batch.keys), func(index int) storage.Handle { return batch.handles[index] })
		prepared := expiryBatch{make([]wire.ExpiringKey, 0, len(batch.keys)), batch.handles[:0]}
		for index, expiring := range batch.keys {
			handle := batch.handles[index]
			switch _, held := v.store.FindAt(handle, expiring.Key); {
			case status == wire.StatusUnknown || !state.canVote() || len(held.Pending) > 0 || held.Saved.Version != expiring.Version:
				v.store.ReleaseClaim(handle)
			case status == wire.StatusPreempted:
				v.expireKey(state, expiring.Key, handle)
			case held.Promise == expiring.Generation:
				prepared.addKey(expiring, handle)
			default:
				v.store.ReleaseClaim(handle)
			}
		}
		if len(prepared.keys) > 0 {
			v.proposeTombstones(state, prepared)
		}
	}
	v.expirer.openCount += len(batch.keys)
	v.startProposal(state, p)
	for index, expiring := range batch.keys {
		v.store.AppendPromiseAt(batch.handles[index], expiring.Key, expiring.Generation)
		v.sources.setSource(v.store.GetHead().Entry, proposalSource{logEpoch: state.proposed.LogEpoch, id: p.ID})
	}
}

// proposeTombstones runs phase 2 for batch.
func (v *Voter) proposeTombstones(state *rangeState, batch expiryBatch) {
	p, appended := v.proposals.newProposal(), make([]appendedRecord, len(batch.keys))
	p.expiries, p.slot = batch.keys, ring.HashKey(batch.keys[0].Key)
	p.onEnd = func(status wire.Status) {
		v.expirer.openCount -= len(batch.keys)
		v.store.PrefetchHandles(len(batch.keys), func(index int) storage.Handle { return batch.handles[index] })
		for index, handle := range batch.handles {
			if v.store.ReleaseClaim(handle); status == wire.StatusOK {
				v.markSaved(p.state, &appended[index])
				v.stats.WritesSaved++
				v.stats.Expiries++
			}
		}
	}
	v.expirer.openCount += len(batch.keys)
	v.startProposal(state, p)
	for index := range batch.keys {
		appended[index] = v.appendTombstone(state, &batch, index, proposalSource{logEpoch: state.proposed.LogEpoch, id: p.ID})
	}
}

func (v *Voter) appendTombstone(state *rangeState, batch *expiryBatch, index int, source proposalSource) appendedRecord {
	expiring := &batch.keys[index]
	tombstone := record.Record{Key: expiring.Key, Header: newBatchTombstone(expiring)}
	var lookup storage.Lookup
	v.store.LookUp(batch.handles[index], expiring.Key, &lookup)
	appended, _ := v.appendPending(state, &lookup, &tombstone, source)
	return appended
}

// canRestartTombstones reports whether the tombstones of keys may be proposed again in state.
func (v *Voter) canRestartTombstones(state *rangeState, keys []wire.ExpiringKey) bool {
	return !slices.ContainsFunc(keys, func(expiring wire.ExpiringKey) bool {
		held, _ := v.store.Get(expiring.Key)
		return !state.Contains(ring.HashKey(expiring.Key)) || isSuperseded(held, newBatchTombstone(&expiring).Version)
	})
}

// sendExpiries sends a batch after the proposals that precede it.
func (v *Voter) sendExpiries(c *channel, p *proposal) {
	if len(c.outgoing.Proposals) > 0 {
		v.sendExchange(c)
	}
	c.link.Send(&wire.ExpiryProposal{
		ID: p.ID, PreviousID: p.PreviousID, RangeEpoch: p.RangeEpoch, LogEpoch: p.state.proposed.LogEpoch, IsPromise: p.Promise != 0, Keys: p.expiries,
	})
	c.sentExpiries.PushBack(sentExpiries{p.ID, len(p.expiries)})
	c.addUsedCredit(getExpiryBytes(p.expiries))
	// Only a later Exchange tells the neighbor that p is durable.
	c.lastSentID, c.sentDurableID = max(c.lastSentID, p.ID), min(c.sentDurableID, p.ID-1)
	c.peer.ExpectAnswer()
}

// HandleExpiryProposal votes on a batch of neighbor.
func (v *Voter) HandleExpiryProposal(neighbor *peer.Peer, received *wire.ExpiryProposal) {
	vote := unsyncedVote{Vote: wire.Vote{ID: received.ID}, channel: v.findChannel(neighbor), creditBytes: getExpiryBytes(received.Keys)}
	if state := role.FindEpoch(v.ranges, received.RangeEpoch); neighbor.IsUsable() && state.canVote() && state.HasVoter(neighbor.ID) {
		v.voteOnExpiries(&vote, state, received)
	}
	v.queueVote(vote)
	v.node.MarkActive()
}

func (v *Voter) voteOnExpiries(vote *unsyncedVote, state *rangeState, received *wire.ExpiryProposal) {
	batch := expiryBatch{received.Keys, make([]storage.Handle, len(received.Keys))}
	v.store.PrefetchKeysForChange(len(batch.keys), func(index int) string { return batch.keys[index].Key })
	for index := range batch.keys {
		expiring := &batch.keys[index]
		handle, held := v.store.Find(expiring.Key)
		if expiring.Generation < held.Promise || received.IsPromise && expiring.Generation == held.Promise {
			vote.PromisedGeneration = held.Promise
			return
		}
		isReplaced := held.GetNewest().Version.Compare(expiring.Version) > 0
		if batch.handles[index] = handle; received.IsPromise && isReplaced || !state.CanAccept(expiring.Key, 0) {
			return
		}
	}
	accepting, source := v.findOrCreateInbox(state, vote.channel.peer.ID, received.LogEpoch), proposalSource{logEpoch: received.LogEpoch, id: received.ID}
	accepting.extendRun(received.PreviousID, received.ID, v.lastTick)
	vote.IsAccepted, vote.inbox, vote.runFirstID = true, accepting, accepting.accepted.FirstID
	for index, expiring := range batch.keys {
		if received.IsPromise {
			v.store.AppendPromiseAt(batch.handles[index], expiring.Key, expiring.Generation)
			v.sources.setSource(v.store.GetHead().Entry, source)
		} else {
			accepting.records.PushBack(acceptedRecord{received.ID, v.appendTombstone(state, &batch, index, source)})
		}
	}
}
