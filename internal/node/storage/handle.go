package storage

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// Handle spares later calls for a key their search of the hash table. It is only a hint: with
// the zero Handle, or one whose key has been removed since, a call looks the key up. It must
// come from the same [Store].
type Handle = index.CellID

// Lookup is the handle (ID), the slot and the state of a key. It is valid until the next change of a key.
type Lookup = index.Lookup

// LookUp sets lookup to the state of key, so that a caller can check that and change it with one search.
func (s *Store) LookUp(handle Handle, key string, lookup *Lookup) {
	s.index.FindKeyAt(handle, key, lookup)
}

// Find returns the handle and the state of key. The handle of an absent key is zero, and its
// promise is its slot's floor. Find does not allocate.
func (s *Store) Find(key string) (Handle, record.State) { return s.FindAt(0, key) }

// FindAt is [Store.Find] with an earlier handle of key.
func (s *Store) FindAt(handle Handle, key string) (Handle, record.State) {
	var lookup index.Lookup
	s.index.FindKeyAt(handle, key, &lookup)
	return lookup.ID, s.states.CopyState(&lookup.State)
}

// GetKeyAt returns the key that has handle now, or the empty string.
func (s *Store) GetKeyAt(handle Handle) string {
	if !s.index.IsVisible(handle) {
		return ""
	}
	return s.index.GetKey(handle)
}

// PeekSaved returns the saved record of key, and whether it includes its value, which it does if that needs no I/O.
// Of a delta record it includes at most the delta, and reports false.
// The value is valid only until the next mutation or the end of the running callback.
// It serves readers, so a retained tombstone counts as purged after Config.PurgeDelay.
func (s *Store) PeekSaved(handle Handle, key string) (saved record.Record, hasValue bool) {
	var lookup index.Lookup
	s.index.FindKeyAt(handle, key, &lookup)
	if lookup.State.Saved.Deleted && s.isHiddenTombstone(&lookup.State) {
		return record.Record{Key: key}, true
	}
	saved = record.Record{Key: key, Header: lookup.State.Saved, Value: s.borrowValue(lookup.State.SavedValue.GetRemainder(&lookup.State.Saved))}
	return saved, saved.MatchesValueLength(saved.Value)
}

// HasTombstone reports whether the saved record of key is a tombstone, also if [Store.PeekSaved] hides it.
func (s *Store) HasTombstone(key string) bool {
	var lookup index.Lookup
	s.index.FindKeyAt(0, key, &lookup)
	return lookup.State.Saved.Deleted
}

// AttachAnchor gives saved, a result of [Store.PeekSaved] that is still valid, its whole value if that is a delta record
// whose two parts are in memory. It reports whether it did.
func (s *Store) AttachAnchor(saved *record.Record) bool {
	var held heldValue
	if !saved.OmitsAnchor(saved.Value) || !s.lookUpValue(saved.Key, saved.Version, &held) {
		return false
	}
	anchor := s.borrowValue(held.reference.GetAnchor(&held.header))
	if anchor != nil {
		saved.Value = slices.Concat(anchor, saved.Value)
	}
	return anchor != nil
}

// GetFollowedAnchor returns the record.Header.GetFollowedAnchor of the saved record of key. With a stale handle it may return zero.
func (s *Store) GetFollowedAnchor(handle Handle, key string) record.Version {
	if !s.index.MayHoldDelta(handle) {
		return record.Version{}
	}
	var lookup index.Lookup
	s.index.FindKeyAt(handle, key, &lookup)
	return lookup.State.Saved.GetFollowedAnchor()
}

// PrefetchCount is the number of keys to prefetch at a time. More would evict each other before their use.
const PrefetchCount = index.PrefetchCount

// PrefetchHandles is [Store.PrefetchKeysForChange] for keys whose handles are known.
func (s *Store) PrefetchHandles(count int, getHandle func(position int) Handle) {
	s.index.PrefetchCells(count, getHandle, &s.cache)
}
