package antientropy

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// mergeState applies a neighbor's state for one key. It reports whether the store
// now holds all of it; otherwise a value must be fetched.
func (e *Engine) mergeState(state *rangeState, source *wire.KeyState) bool {
	key := source.Key
	held, exists := e.store.Get(key)
	if !state.IsVoter && exists && divergesFrom(held, source) {
		e.store.Drop(key)
		e.stats.DroppedKeys++
		held, exists = record.State{}, false
	}
	if source.IsAbsent {
		if !state.IsVoter {
			e.store.RaiseFloor(ring.HashKey(key), source.Promise)
		}
		return true
	}
	if !exists && state.IsFull() {
		// A new key needs space in the index and in every later checkpoint, even without a value.
		return false
	}
	if source.Saved.Version.Compare(held.Saved.Version) > 0 && !e.mergeSaved(state, source) {
		return false
	}
	if source.Pending.Version.Compare(held.GetNewest().Version) > 0 {
		pending := source.GetPendingRecord()
		if !e.store.HasAllBytes(&pending) {
			return false
		}
		state.AppendPending(pending)
	}
	if !exists && source.Saved.Version.IsZero() && source.Pending.Version.IsZero() {
		// A listing at this node must find the open promise, even if that is below the slot's floor.
		e.store.AppendPromise(key, max(source.Promise, held.Promise+1))
	} else if !exists || source.Promise > held.Promise {
		e.store.AppendPromise(key, source.Promise)
	}
	return true
}

// mergeSaved stores the saved record of source, which is newer than the held one, unless its value must be fetched.
func (e *Engine) mergeSaved(state *rangeState, source *wire.KeyState) bool {
	slot := ring.HashKey(source.Key)
	if !state.MarkSaved(slot, source.Key, source.Saved.Version) {
		saved := source.GetSavedRecord()
		if !e.store.HasAllBytes(&saved) {
			return false
		}
		state.AppendSaved(slot, saved)
	}
	return true
}

// divergesFrom reports whether a learner holds a record that its source has not.
// Such a record may belong to a key that the voters have deleted and purged.
func divergesFrom(held record.State, source *wire.KeyState) bool {
	isAhead := func(local, remote record.Header) bool {
		order := local.Version.Compare(remote.Version)
		return order > 0 || order == 0 && local.WithoutLink() != remote.WithoutLink()
	}
	return source.IsAbsent || isAhead(held.Saved, source.Saved) ||
		slices.ContainsFunc(held.Pending, func(pending record.Header) bool {
			return isAhead(pending, source.Saved) && isAhead(pending, source.Pending)
		})
}
