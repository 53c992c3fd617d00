package proposer

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/register"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// ProposeExpiryPromises runs phase 1 for a batch of keys in one proposal. handles has the index entry of each key.
func (pr *Proposer) ProposeExpiryPromises(state *Range, keys []wire.ExpiringKey, handles []storage.Handle, onEnd func(wire.Status)) {
	p := pr.proposals.newProposal()
	p.Promise, p.expiries, p.onEnd = 1, keys, onEnd
	pr.startProposal(state, p)
	for index, expiring := range keys {
		pr.store.AppendPromiseAt(handles[index], expiring.Key, expiring.Generation)
		pr.registers.SetHeadSource(p.getSource())
	}
}

// ProposeTombstones runs phase 2 for a batch of keys in one proposal. onEnd runs directly before a success marks the tombstones saved.
func (pr *Proposer) ProposeTombstones(state *Range, keys []wire.ExpiringKey, handles []storage.Handle, onEnd func(wire.Status)) {
	p, appended := pr.proposals.newProposal(), make([]register.Appended, len(keys))
	p.expiries, p.slot = keys, ring.HashKey(keys[0].Key)
	p.onEnd = func(status wire.Status) {
		if onEnd(status); status == wire.StatusOK {
			for index := range appended {
				pr.registers.MarkSaved(p.state.Range, &appended[index])
				pr.stats.WritesSaved++
			}
		}
	}
	pr.startProposal(state, p)
	for index := range keys {
		appended[index] = pr.registers.AppendTombstone(state.Range, &keys[index], handles[index], p.getSource())
	}
}

// canRestartTombstones reports whether the tombstones of keys may be proposed again in state.
func (pr *Proposer) canRestartTombstones(state *Range, keys []wire.ExpiringKey) bool {
	return !slices.ContainsFunc(keys, func(expiring wire.ExpiringKey) bool {
		held, _ := pr.store.Get(expiring.Key)
		return !state.Contains(ring.HashKey(expiring.Key)) || register.IsSuperseded(held, register.NewBatchTombstone(&expiring).Version)
	})
}
