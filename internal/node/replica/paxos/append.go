package paxos

import (
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// appendedRecord is what this node needs to mark a record of the write path saved.
type appendedRecord struct {
	key     string
	version record.Version
	handle  storage.Handle
	slot    ring.Slot
	// isTransactional marks a result of appendTransactional, which has only a key, a version and a slot.
	isTransactional bool
	// state is the range in which the record is number trackedNumber of Barriers. It is nil if the store held the record already.
	state         *rangeState
	trackedNumber int
	source        proposalSource
}

// appendPending stores the record that source proposed, and returns the location of its value if that is new. lookup is that of its key.
func (v *Voter) appendPending(state *rangeState, lookup *storage.Lookup, pending *record.Record, source proposalSource) (appendedRecord, storage.Location) {
	if pending.Transactional {
		return v.appendTransactional(state, lookup.Slot, pending), 0
	}
	location, isNew := v.store.AppendPendingAt(lookup, pending)
	appended := appendedRecord{key: pending.Key, version: pending.Version, slot: lookup.Slot, handle: lookup.ID, source: source}
	if isNew {
		appended.state, appended.trackedNumber = state, state.Barriers.TrackPending(pending.Key, pending.Version)
		v.sources.setSource(v.store.GetHead().Entry, source)
	}
	return appended, location
}

// markSaved exposes a record in state, the present range of its slot.
func (v *Voter) markSaved(state *rangeState, appended *appendedRecord) {
	v.lastSave = v.lastTick
	if appended.isTransactional {
		state.MarkSaved(appended.slot, appended.key, appended.version)
		return
	}
	previousEntry := v.store.GetHead().Entry
	if !v.store.MarkSavedAt(appended.handle, appended.key, appended.version) {
		return
	}
	if entry := v.store.GetHead().Entry; entry != previousEntry {
		v.sources.setSource(entry, appended.source)
	}
	if appended.state == state {
		state.Barriers.MarkSaved(appended.trackedNumber)
	}
	state.PublishSaved(appended.slot, appended.key, appended.handle)
}
