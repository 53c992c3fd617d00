package expiry

import (
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A batch runs the two phases of expireKey for many keys, in one proposal each. The keys of a refused batch expire one by one.
// For example, if another voter holds a renewal of one of 128 keys, it refuses the batch, and 127 single expiries then succeed.

// maxExpiryBatchKeys takes a voter about 0.2 ms in each phase.
const maxExpiryBatchKeys = 128

// expiryBatch is claimed keys of one range.
type expiryBatch struct {
	keys    []wire.ExpiringKey
	handles []storage.Handle
}

func (b *expiryBatch) addKey(expiring wire.ExpiringKey, handle storage.Handle) {
	b.keys, b.handles = append(b.keys, expiring), append(b.handles, handle)
}

func newExpiringKey(key string, generation uint64, expired *record.Header) wire.ExpiringKey {
	return wire.ExpiringKey{Key: key, Generation: generation, Version: expired.Version, Ending: expired.GetEnding(), IsTransactional: expired.Transactional}
}

// canBatch reports whether key, of which this voter holds held, may expire in a batch. Phase 1 of a transactional key needs
// two voters that have its record saved in a consistent slot (proposer.AcquireGeneration). This is one, and the voter that promises is the other.
func (x *Expirer) canBatch(state *rangeState, key string, held *record.State) bool {
	return held.Promise == held.Saved.GetOriginalGeneration() &&
		(!held.Saved.Transactional || x.node.Ring.FormatVersion >= wire.FormatVersion6 && state.IsSlotConsistent(ring.HashKey(key)))
}

// prepareExpiries runs phase 1 for the keys that state has collected.
func (x *Expirer) prepareExpiries(state *rangeState) {
	batch := state.expiries
	if state.expiries = (expiryBatch{}); len(batch.keys) == 0 {
		return
	}
	x.openCount += len(batch.keys)
	x.proposer.ProposeExpiryPromises(state.Range, batch.keys, batch.handles, func(status wire.Status) {
		x.openCount -= len(batch.keys)
		x.store.PrefetchHandles(len(batch.keys), func(index int) storage.Handle { return batch.handles[index] })
		prepared := expiryBatch{make([]wire.ExpiringKey, 0, len(batch.keys)), batch.handles[:0]}
		for index, expiring := range batch.keys {
			handle := batch.handles[index]
			switch _, held := x.store.FindAt(handle, expiring.Key); {
			case status == wire.StatusUnknown || !state.CanVote() || len(held.Pending) > 0 || held.Saved.Version != expiring.Version:
				x.store.ReleaseClaim(handle)
			case status == wire.StatusPreempted:
				x.expireKey(state, expiring.Key, handle)
			case held.Promise == expiring.Generation:
				prepared.addKey(expiring, handle)
			default:
				x.store.ReleaseClaim(handle)
			}
		}
		if len(prepared.keys) > 0 {
			x.proposeTombstones(state, prepared)
		}
	})
}

// proposeTombstones runs phase 2 for batch.
func (x *Expirer) proposeTombstones(state *rangeState, batch expiryBatch) {
	x.openCount += len(batch.keys)
	x.proposer.ProposeTombstones(state.Range, batch.keys, batch.handles, func(status wire.Status) {
		x.openCount -= len(batch.keys)
		x.store.PrefetchHandles(len(batch.keys), func(index int) storage.Handle { return batch.handles[index] })
		for _, handle := range batch.handles {
			x.store.ReleaseClaim(handle)
		}
		if status == wire.StatusOK {
			x.stats.Expiries += uint64(len(batch.keys))
		}
	})
}
