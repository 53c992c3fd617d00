package replica

import (
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
)

// appendedRecord locates a record in this node's log and in its range's unsettled queue.
type appendedRecord struct {
	state *rangeState
	// pendingEntry and savedEntry are entry numbers. They are zero for a tombstone.
	pendingEntry, savedEntry uint64
	// unsettledNumber counts the records that the range had tracked, with this one.
	unsettledNumber int
}

func (r *Replica) appendPending(state *rangeState, pending record.Record) appendedRecord {
	if !r.store.AppendPending(pending) || !state.isVoter {
		return appendedRecord{}
	}
	r.trackPending(state, pending.Key, pending.Version)
	appended := appendedRecord{state: state, unsettledNumber: state.trackedCount}
	if !pending.Deleted {
		appended.pendingEntry = r.store.GetHead().Entry
	}
	return appended
}

// markAppendedSaved is markSaved for a record of the write path, which updates appended.
func (r *Replica) markAppendedSaved(state *rangeState, appended *appendedRecord, slot ring.Slot, key string, version record.Version) {
	r.lastClientWrite = r.lastTick
	if !r.markSaved(state, slot, key, version) || appended.state != state {
		return
	}
	if appended.pendingEntry != 0 {
		appended.savedEntry = r.store.GetHead().Entry
	}
	// The flag spares the next barrier an index lookup.
	if index := state.unsettled.Len() - 1 - (state.trackedCount - appended.unsettledNumber); index >= 0 {
		tracked := state.unsettled.At(index)
		tracked.isSaved = true
		state.unsettled.Set(index, tracked)
	}
}

// markSaved exposes a pending record, and reports whether the store held it.
func (r *Replica) markSaved(state *rangeState, slot ring.Slot, key string, version record.Version) bool {
	if !r.store.MarkSaved(key, version) {
		return false
	}
	r.publishSaved(state, slot, key)
	return true
}

func (r *Replica) publishSaved(state *rangeState, slot ring.Slot, key string) {
	if !state.isVoter {
		return
	}
	r.host.HandleSaved(slot, key)
	if len(state.waiters) > 0 && len(state.openBarriers) > 0 && state.unsettled.Len() > 0 && state.unsettled.Front().key == key {
		r.loop.Defer(func() { r.advanceBarriers(state) })
	}
}
