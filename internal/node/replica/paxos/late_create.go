package paxos

import (
	"maps"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A late create is the first record of a key, and reaches a voter only after that has fenced its writer. The successor may have
// listed its keys there without it. A pulled copy is no acceptance, so two such voters form a phase 1 quorum that has accepted
// no record, and may save a tombstone. journal/bugs/replication/create-appears-after-scan.md has the argument.

const (
	// maxLateCreates bounds rangeState.lateCreates. Any further one is recovered with its value.
	maxLateCreates = 4096
	// discardDelayMultiple times the recovery delay is the time for a discard, after which a recovery keeps the value.
	discardDelayMultiple = 16
	// lateCreateRetention keeps an unsettled entry past its deadline, which the holder's next phase 1 would otherwise renew.
	lateCreateRetention = time.Minute
)

// lateCreate is a record that this voter has not accepted, and lacked while it could vote in the present range epoch.
type lateCreate struct {
	version  record.Version
	deadline time.Duration
}

// HandlePulledPending precedes the append of pending, a record of key that a pull has brought.
func (v *Voter) HandlePulledPending(key string, pending record.Header) {
	v.markLateCreate(role.FindSlot(v.ranges, ring.HashKey(key)), key, pending)
}

// markLateCreate remembers header, which another voter holds for key, if that is a late create.
func (v *Voter) markLateCreate(state *rangeState, key string, header record.Header) {
	if header.Owner.Epoch >= v.writers.getFence(header.Owner.Name) || header.Grouped || !state.canVote() || len(state.lateCreates) >= maxLateCreates {
		return
	}
	if held, _ := v.store.Get(key); held.GetNewest().Version.IsZero() && state.lateCreates[key].version != header.Version {
		now := v.loop.Now()
		state.lateCreates[key] = lateCreate{header.Version, now + discardDelayMultiple*v.getRecoveryDelay(now)}
	}
}

func (v *Voter) trimLateCreates(state *rangeState, now time.Duration) {
	maps.DeleteFunc(state.lateCreates, func(key string, late lateCreate) bool {
		held, _ := v.store.Get(key)
		return !held.Saved.Version.IsZero() || now >= late.deadline+lateCreateRetention
	})
}

// isDiscardable reports whether this voter holds at most a late create of key, and the third voter can help to discard that.
func (v *Voter) isDiscardable(state *rangeState, key string) bool {
	return v.canOmitCreate(state, key) && !state.HasSuspectedVoter()
}

// canOmitCreate reports whether this voter may answer a recovery of key with no record. The create's holder may be unreachable.
func (v *Voter) canOmitCreate(state *rangeState, key string) bool {
	late, exists := state.lateCreates[key]
	if !exists || v.loop.Now() >= late.deadline || len(state.Voters) < ring.ReplicaCount {
		return false
	}
	held, _ := v.store.Get(key)
	return held.Saved.Version.IsZero() && (len(held.Pending) == 0 || len(held.Pending) == 1 && held.Pending[0].Version == late.version)
}

// discardCreate saves a tombstone for key if another voter has accepted no record of it either.
func (v *Voter) discardCreate(state *rangeState, key string) {
	held, _ := v.store.Get(key)
	generation, tombstone := held.Promise+1, record.Record{Key: key, Header: record.Header{Version: state.lateCreates[key].version, Deleted: true, Checksum: record.ComputeChecksum(nil)}}
	tombstone.Version = tombstone.GetRecoveredVersion(generation)
	v.store.AppendPromise(key, generation)
	p := v.newProposal()
	p.Proposal, p.slot, p.needsAbsence = wire.Proposal{Promise: generation, Record: record.Record{Key: key}}, ring.HashKey(key), true
	p.onEnd = func(status wire.Status) {
		if late, exists := state.lateCreates[key]; exists && p.holderCount == len(state.OtherVoters) {
			// No voter can help, so further refusals of their recoveries would only delay barriers.
			state.lateCreates[key] = lateCreate{late.version, v.loop.Now()}
		}
		if status != wire.StatusOK {
			v.endRecovery(state, key, status)
			return
		}
		v.rewriteRecord(state, tombstone, func(status wire.Status) { v.endRecovery(state, key, status) })
	}
	v.startProposal(state, p)
	v.sources.setSource(v.store.GetHead().Entry, proposalSource{logEpoch: state.proposed.LogEpoch, id: p.ID})
}
