package storage

import (
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
)

// Get returns the state of key and whether it has any. The promise of an absent
// key is its slot's floor. Get does not allocate.
func (s *Store) Get(key string) (record.State, bool) {
	var handle keyHandle
	s.index.findKey(key, &handle)
	return handle.state.State, handle.id != 0
}

// GetLastEntry returns the number of the entry that last changed key, or 0 for an absent key.
func (s *Store) GetLastEntry(key string) uint64 {
	var handle keyHandle
	if s.index.findKey(key, &handle); handle.id == 0 {
		return 0
	}
	return s.index.getLastEntry(handle.id, s.history.head)
}

// GetFloor returns the promise that the absent keys of slot inherit.
func (s *Store) GetFloor(slot ring.Slot) uint64 { return s.index.slots.getFloor(slot) }

// GetSlotSummary returns the digests and counts of slot, in constant time.
func (s *Store) GetSlotSummary(slot ring.Slot) SlotSummary {
	if state := s.index.slots.findSlot(slot); state != nil {
		return state.summary
	}
	return SlotSummary{}
}

// GetLiveBytes returns the size of the saved values in span. It visits at most 254 slots.
func (s *Store) GetLiveBytes(span ring.Span) (liveBytes int64) {
	for slot := int(span.First); slot <= int(span.Last); {
		if slot%slotsPerPage == 0 && slot+slotsPerPage-1 <= int(span.Last) {
			liveBytes, slot = liveBytes+s.index.slots.liveBytes[slot/slotsPerPage], slot+slotsPerPage
		} else {
			liveBytes, slot = liveBytes+s.GetSlotSummary(ring.Slot(slot)).LiveBytes, slot+1
		}
	}
	return liveBytes
}

// ScanSlotSummaries visits the slots of span that have keys or a floor, in order,
// until visit returns false.
func (s *Store) ScanSlotSummaries(span ring.Span, visit func(slot ring.Slot, summary SlotSummary, floor uint64) bool) {
	s.index.slots.scanSlots(span, func(slot ring.Slot, state *slotState) bool {
		return (state.summary.KeyCount == 0 && state.floor == 0) || visit(slot, state.summary, state.floor)
	})
}

// ScanKeys visits the keys from startKey, inclusive, in order, until visit
// returns false. visit must not mutate the store.
func (s *Store) ScanKeys(startKey string, visit func(key string, slot ring.Slot, state record.State) bool) {
	var state keyState
	s.index.ordered.scanCells(&s.index.cells, startKey, func(id cellID) bool {
		if s.index.isDropped(id) {
			return true
		}
		s.index.loadState(id, &state)
		return visit(s.index.getKey(id), s.index.cells.getCell(id).getSlot(), state.State)
	})
}

// ScanSlot is [Store.ScanKeys] for the keys of one slot.
func (s *Store) ScanSlot(slot ring.Slot, startKey string, visit func(key string, state record.State) bool) {
	s.ScanSlotLocations(slot, startKey, func(key string, state record.State, _ uint64) bool { return visit(key, state) })
}

// ScanSlotLocations is [Store.ScanSlot] with the location of each key's newest value.
// Reading values in the order of their locations reads the files sequentially.
func (s *Store) ScanSlotLocations(slot ring.Slot, startKey string, visit func(key string, state record.State, location uint64) bool) {
	contents := s.index.slots.findSlot(slot)
	if contents == nil {
		return
	}
	var state keyState
	contents.keys.scanCells(&s.index.cells, startKey, func(id cellID) bool {
		s.index.loadState(id, &state)
		return visit(s.index.getKey(id), state.State, uint64(state.getLocation(len(state.Pending))))
	})
}

// ScanUnsettled visits the keys that have pending records at the call, in a
// deterministic order. visit may mutate the store.
func (s *Store) ScanUnsettled(visit func(key string)) {
	keys := make([]string, len(s.index.unsettled))
	for position := range keys {
		keys[position] = s.index.getKey(s.index.unsettled[position].id)
	}
	for _, key := range keys {
		visit(key)
	}
}
