package paxos

import (
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
)

// appendedRecord locates a record in this node's log and among its range's unsettled records.
type appendedRecord struct {
	state *rangeState
	// pendingEntry and savedEntry are entry numbers. They are zero for a tombstone.
	pendingEntry, savedEntry uint64
	trackedNumber            int
}

func (v *Voter) appendPending(state *rangeState, pending record.Record) appendedRecord {
	trackedNumber := state.AppendPending(pending)
	if trackedNumber == 0 {
		return appendedRecord{}
	}
	appended := appendedRecord{state: state, trackedNumber: trackedNumber}
	if !pending.Deleted {
		appended.pendingEntry = v.store.GetHead().Entry
	}
	return appended
}

// markAppendedSaved exposes a record of the write path, and updates appended.
func (v *Voter) markAppendedSaved(state *rangeState, appended *appendedRecord, slot ring.Slot, key string, version record.Version) {
	v.lastSave = v.lastTick
	if !state.MarkSaved(slot, key, version) || appended.state != state {
		return
	}
	if appended.pendingEntry != 0 {
		appended.savedEntry = v.store.GetHead().Entry
	}
	state.Barriers.MarkSaved(appended.trackedNumber)
}
