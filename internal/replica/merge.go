package replica

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// hasValue reports whether value is the one that header describes, and not omitted.
func hasValue(header record.Header, value []byte) bool { return len(value) == int(header.ValueLength) }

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
