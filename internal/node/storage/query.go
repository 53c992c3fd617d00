package storage

import (
	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// SlotSummary describes the keys of one slot.
type SlotSummary = index.SlotSummary

// HashState returns the term that a key adds to [SlotSummary.StateDigest].
func HashState(key string, state record.State) uint64 { return index.HashState(key, state) }

// Get returns the state of key and whether it has any. The promise of an absent
// key is its slot's floor. Get does not allocate.
func (s *Store) Get(key string) (record.State, bool) {
	handle, state := s.Find(key)
	return state, handle != 0
}

// PrefetchKeys loads into the CPU cache what looking up count keys will read, and changes
// nothing. Call it before a loop over those keys. It skips empty keys.
func (s *Store) PrefetchKeys(count int, getKey func(position int) string) {
	s.index.PrefetchKeys(count, getKey, false, &s.cache)
}

// PrefetchKey starts to load what a mutation of key will read first, and waits for none of it.
func (s *Store) PrefetchKey(key string) { s.index.PrefetchKey(key) }

// PrefetchKeysForChange is [Store.PrefetchKeys] with what a mutation of the keys will write.
func (s *Store) PrefetchKeysForChange(count int, getKey func(position int) string) {
	s.index.PrefetchKeys(count, getKey, true, &s.cache)
}

// GetPurgeCandidateCount returns the count with which TakePurgeable examines every purgeable key.
func (s *Store) GetPurgeCandidateCount() int { return s.index.GetPurgeCandidateCount() }

// TakePurgeable examines the next count candidates. It returns the purgeable tombstones that have no open promise,
// and whose last entry is at most the result of getMaxEntry. The caller must purge them. Other purgeable keys come again later.
func (s *Store) TakePurgeable(count int, getMaxEntry func(ring.Slot) uint64) (keys []string) {
	s.index.TakePurgeable(count, func(id index.CellID) bool {
		maxEntry := getMaxEntry(s.index.GetSlot(id))
		isTaken := maxEntry > 0 && s.index.GetLastEntry(id, s.history.GetHead()) <= maxEntry
		if isTaken {
			keys = append(keys, s.index.GetKey(id))
		}
		return isTaken
	})
	return keys
}

// ScanPurgeable visits the purgeable keys of the slots that isSelected accepts, in time proportional to GetPurgeCandidateCount.
// It may visit a key twice. visit must not mutate the store.
func (s *Store) ScanPurgeable(isSelected func(ring.Slot) bool, visit func(key string, slot ring.Slot)) {
	s.index.ScanPurgeable(isSelected, func(id index.CellID) { visit(s.index.GetKey(id), s.index.GetSlot(id)) })
}

// GetKeyCount returns the number of keys with any state.
func (s *Store) GetKeyCount() int { return s.index.GetKeyCount() }

// GetFloor returns the promise that the absent keys of slot inherit.
func (s *Store) GetFloor(slot ring.Slot) uint64 { return s.index.GetFloor(slot) }

// GetSlotSummary returns the digests and counts of slot, in constant time.
func (s *Store) GetSlotSummary(slot ring.Slot) SlotSummary { return s.index.GetSlotSummary(slot) }

// SumSpan returns the size of the keys in span. It visits at most 126 slots.
func (s *Store) SumSpan(span ring.Span) index.Totals { return s.index.SumSpan(span) }

// GetLiveBytes returns the size of the saved values in span.
func (s *Store) GetLiveBytes(span ring.Span) int64 { return s.SumSpan(span).LiveBytes }

// EstimateSpanIndexBytes returns the share of MemoryUse.IndexBytes that the keys of span have, by their number.
func (s *Store) EstimateSpanIndexBytes(span ring.Span) int64 {
	indexBytes, _ := s.getIndexBytes()
	return indexBytes * int64(s.SumSpan(span).KeyCount) / int64(max(1, s.index.GetKeyCount()))
}

// ScanSlotSummaries visits the slots of span that have keys or a floor, in order,
// until visit returns false.
func (s *Store) ScanSlotSummaries(span ring.Span, visit func(slot ring.Slot, summary SlotSummary, floor uint64) bool) {
	s.index.ScanSlotSummaries(span, visit)
}

// ScanKeys visits the keys from startKey, inclusive, in order, until visit
// returns false. visit must not mutate the store.
func (s *Store) ScanKeys(startKey string, visit func(key string, slot ring.Slot, state record.State) bool) {
	s.index.ScanKeys(startKey, func(id index.CellID) bool { return s.visitCell(id, visit) })
}

// ScanOwner is [Store.ScanKeys] for the keys whose saved record has an owner with name,
// of any epoch. Its cost does not depend on the keys of other owners.
func (s *Store) ScanOwner(name, startKey string, visit func(key string, slot ring.Slot, state record.State) bool) {
	s.index.ScanOwner(name, startKey, func(id index.CellID) bool { return s.visitCell(id, visit) })
}

// visitCell passes the key in the cell with id to visit, unless it is hidden.
func (s *Store) visitCell(id index.CellID, visit func(key string, slot ring.Slot, state record.State) bool) bool {
	if !s.index.IsVisible(id) {
		return true
	}
	var state index.State
	s.index.LoadState(id, &state)
	return visit(s.index.GetKey(id), s.index.GetSlot(id), s.states.CopyState(&state))
}

// ScanSlot is [Store.ScanKeys] for the keys of one slot.
func (s *Store) ScanSlot(slot ring.Slot, startKey string, visit func(key string, state record.State) bool) {
	var state index.State
	s.index.ScanSlot(slot, startKey, func(id index.CellID) bool {
		s.index.LoadState(id, &state)
		return visit(s.index.GetKey(id), s.states.CopyState(&state))
	})
}

// ListSlotKeys returns up to maxCount keys of slot, in order from startKey, which are valid until the next mutation.
// nextKey is the key after them, or empty.
func (s *Store) ListSlotKeys(slot ring.Slot, startKey string, maxCount int) (keys []string, nextKey string) {
	s.index.ScanSlot(slot, startKey, func(id index.CellID) bool {
		if len(keys) == maxCount {
			nextKey = s.index.GetKey(id)
			return false
		}
		keys = append(keys, s.index.BorrowKey(id))
		return true
	})
	return keys, nextKey
}

// KeyDigest is what a comparison of replicas needs of one key.
type KeyDigest struct {
	// Key is valid until the next mutation.
	Key    string
	Handle Handle
	// KeyHash is the xxh3 hash of Key, and StateHash the result of [HashState].
	KeyHash, StateHash uint64
	// Location is where the newest value is stored. Reading values in the order of their locations reads the files sequentially.
	Location uint64
}

// ScanSlotDigests is [Store.ScanSlot] that allocates nothing.
func (s *Store) ScanSlotDigests(slot ring.Slot, startKey string, visit func(KeyDigest) bool) {
	var state index.State
	s.index.ScanSlot(slot, startKey, func(id index.CellID) bool {
		s.index.LoadState(id, &state)
		digest := KeyDigest{Key: s.index.BorrowKey(id), Handle: id, Location: uint64(state.GetValue(len(state.Pending)).GetFirstLocation())}
		digest.KeyHash, digest.StateHash = state.ComputeHashes(digest.Key)
		return visit(digest)
	})
}

// ScanUnsettled visits the keys that have pending records at the call, in a
// deterministic order. visit may mutate the store.
func (s *Store) ScanUnsettled(visit func(key string)) {
	var keys []string
	for _, id := range s.index.ListUnsettledCells() {
		keys = append(keys, s.index.GetKey(id))
	}
	for _, key := range keys {
		visit(key)
	}
}

// GetHead returns the position of the last entry.
func (s *Store) GetHead() record.Position {
	epochs := s.history.GetEpochs()
	return record.Position{LogEpoch: epochs[len(epochs)-1].ID, Entry: s.history.GetHead()}
}

// GetDurable returns the position of the last durable entry.
func (s *Store) GetDurable() record.Position {
	return record.Position{LogEpoch: s.GetHead().LogEpoch, Entry: s.log.GetDurableEntry()}
}

// CheckPosition returns [ErrUnknownPosition] if this log never reached position,
// and otherwise [ErrTruncated] unless all entries after it are retained. The zero
// Position is the start of the log.
func (s *Store) CheckPosition(position record.Position) error {
	return s.history.CheckPosition(position)
}

// ScanEntries visits the retained entries from after+1 to through whose keys are
// in span, until visit returns false. A key may have changed or be absent by now. Its string is valid until the next mutation.
func (s *Store) ScanEntries(after, through uint64, span ring.Span, visit func(entry uint64, key string) bool) {
	s.history.ScanEntries(after, through, span, visit)
}
