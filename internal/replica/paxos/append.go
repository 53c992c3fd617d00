package paxos

import (
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/storage"
)

// appendedRecord is what this node needs to mark a record of the write path saved.
type appendedRecord struct {
	key     string
	version record.Version
	slot    ring.Slot
	handle  storage.Handle
	// state is the range in which the record is number trackedNumber of Barriers. It is nil if the store held the record already.
	state         *rangeState
	trackedNumber int
	source        proposalSource
	// isGrouped marks a result of appendGrouped, which has only a key, a version and a slot.
	isGrouped bool
}

// appendPending stores the record that source proposed. handle is that of its key.
func (v *Voter) appendPending(state *rangeState, handle storage.Handle, slot ring.Slot, pending *record.Record, source proposalSource) appendedRecord {
	if pending.Grouped {
		return v.appendGrouped(state, slot, pending)
	}
	appended := appendedRecord{key: pending.Key, version: pending.Version, slot: slot, source: source}
	appended.source.isTombstone = pending.Deleted
	var isNew bool
	appended.handle, isNew = v.store.AppendPendingAt(handle, *pending)
	if isNew {
		appended.state, appended.trackedNumber = state, state.Barriers.TrackPending(pending.Key, pending.Version)
		v.sources.setSource(v.store.GetHead().Entry, appended.source)
	}
	return appended
}

// markSaved exposes a record in state, the present range of its slot.
func (v *Voter) markSaved(state *rangeState, appended *appendedRecord) {
	v.lastSave = v.lastTick
	if appended.isGrouped {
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
