package replica

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// hasValue reports whether value is the one that header describes, and not omitted.
func hasValue(header record.Header, value []byte) bool { return len(value) == int(header.ValueLength) }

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

// mergeState applies a neighbor's state for one key. It reports whether the store
// now holds all of it; otherwise a value must be fetched.
func (r *Replica) mergeState(state *rangeState, source *wire.KeyState) bool {
	key := source.Key
	held, exists := r.store.Get(key)
	if !state.isVoter && exists && divergesFrom(held, source) {
		r.store.Drop(key)
		r.stats.DroppedKeys++
		held, exists = record.State{}, false
	}
	if source.IsAbsent {
		if !state.isVoter {
			r.store.RaiseFloor(ring.HashKey(key), source.Promise)
		}
		return true
	}
	if source.Saved.Version.Compare(held.Saved.Version) > 0 {
		slot := ring.HashKey(key)
		if !r.markSaved(state, slot, key, source.Saved.Version) {
			if !hasValue(source.Saved, source.SavedValue) {
				return false
			}
			r.store.AppendSaved(record.Record{Key: key, Header: source.Saved, Value: source.SavedValue})
			r.publishSaved(state, slot, key)
		}
	}
	if source.Pending.Version.Compare(held.GetNewest().Version) > 0 {
		if !hasValue(source.Pending, source.PendingValue) {
			return false
		}
		r.appendPending(state, record.Record{Key: key, Header: source.Pending, Value: source.PendingValue})
	}
	if !exists || source.Promise > held.Promise {
		r.store.AppendPromise(key, source.Promise)
	}
	return true
}

// divergesFrom reports whether a learner holds a record that its source has not.
// Such a record may belong to a key that the voters have deleted and purged.
func divergesFrom(held record.State, source *wire.KeyState) bool {
	isAhead := func(local, remote record.Header) bool {
		order := local.Version.Compare(remote.Version)
		return order > 0 || order == 0 && local != remote
	}
	return source.IsAbsent || isAhead(held.Saved, source.Saved) ||
		slices.ContainsFunc(held.Pending, func(pending record.Header) bool {
			return isAhead(pending, source.Saved) && isAhead(pending, source.Pending)
		})
}
