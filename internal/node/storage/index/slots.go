package index

import (
	"unsafe"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const slotsPerPage = 64

// AllSlots is the whole ring.
var AllSlots = ring.Span{First: 0, Last: ring.SlotCount - 1}

// SlotSummary describes the keys of one slot.
type SlotSummary struct {
	// LiveDigest is the sum of a hash of the key and the header of each live saved record.
	LiveDigest uint64
	// StateDigest is the sum of [HashState] over all keys.
	StateDigest uint64
	Totals
}

// Totals is the size of the keys of some slots.
type Totals struct {
	// KeyCount counts the keys with any state.
	KeyCount int
	// PurgeableCount counts the keys whose state is only a promise or a purgeable tombstone.
	PurgeableCount int
	// LiveBytes is the size of the saved values.
	LiveBytes int64
}

// addTotals adds other if sign is 1, and subtracts it if sign is -1.
func (t *Totals) addTotals(other Totals, sign int) {
	t.KeyCount += sign * other.KeyCount
	t.PurgeableCount += sign * other.PurgeableCount
	t.LiveBytes += int64(sign) * other.LiveBytes
}

func isPurgeable(state *record.State) bool {
	return len(state.Pending) == 0 && state.Saved.IsPurgeable()
}

// addState adds state to the summary if sign is 1, and subtracts it if sign is -1.
func (s *SlotSummary) addState(keyHash uint64, state *record.State, sign int) {
	savedHash := hashHeader(keyHash, &state.Saved)
	s.StateDigest += uint64(sign) * hashState(savedHash, state)
	s.KeyCount += sign
	if state.Saved.IsLive() {
		s.LiveDigest += uint64(sign) * savedHash
		s.LiveBytes += int64(sign) * int64(state.Saved.ValueLength)
	} else if isPurgeable(state) {
		s.PurgeableCount += sign
	}
}

func (s *SlotSummary) addSummary(other SlotSummary) {
	s.LiveDigest += other.LiveDigest
	s.StateDigest += other.StateDigest
	s.addTotals(other.Totals, 1)
}

type slotState struct {
	summary SlotSummary
	floor   uint64
	keys    orderedCells
	// dropped holds the cells that DropSpan hid and the sweep has not yet freed.
	dropped []orderedCells
}

// slotPage holds its slots inline, so that reaching one takes a single cache miss.
type slotPage [slotsPerPage]slotState

// slotTable allocates a page at the first use of one of its slots.
type slotTable struct {
	pages [ring.SlotCount / slotsPerPage]*slotPage
	// usedSlots has a bit for each slot that ensureSlot has returned.
	usedSlots [ring.SlotCount / slotsPerPage]uint64
	// pageTotals holds the sum over the slots of each page.
	pageTotals            [ring.SlotCount / slotsPerPage]Totals
	floorCount, usedCount int
}

// updatePageTotals follows a change in the totals of slot from previous to current.
func (t *slotTable) updatePageTotals(slot ring.Slot, previous, current Totals) {
	current.addTotals(previous, -1)
	t.pageTotals[slot/slotsPerPage].addTotals(current, 1)
}

// findSlot returns the state of slot, or nil. It does not read that state.
func (t *slotTable) findSlot(slot ring.Slot) *slotState {
	if t.usedSlots[slot/slotsPerPage]&(1<<(slot%slotsPerPage)) == 0 {
		return nil
	}
	return (*slotState)(unsafe.Add(unsafe.Pointer(t.pages[slot/slotsPerPage]), uintptr(slot%slotsPerPage)*unsafe.Sizeof(slotState{})))
}

func (t *slotTable) ensureSlot(slot ring.Slot) *slotState {
	if state := t.findSlot(slot); state != nil {
		return state
	}
	if t.pages[slot/slotsPerPage] == nil {
		t.pages[slot/slotsPerPage] = &slotPage{}
	}
	t.usedSlots[slot/slotsPerPage] |= 1 << (slot % slotsPerPage)
	t.usedCount++
	return t.findSlot(slot)
}

// releaseSlot undoes ensureSlot for a slot with no cell and no floor.
func (t *slotTable) releaseSlot(slot ring.Slot) {
	*t.findSlot(slot) = slotState{}
	t.usedCount--
	if t.usedSlots[slot/slotsPerPage] &^= 1 << (slot % slotsPerPage); t.usedSlots[slot/slotsPerPage] == 0 {
		t.pages[slot/slotsPerPage] = nil
	}
}

func (t *slotTable) getFloor(slot ring.Slot) uint64 {
	if state := t.findSlot(slot); state != nil {
		return state.floor
	}
	return 0
}

func (t *slotTable) raiseFloor(slot ring.Slot, floor uint64) {
	if floor <= t.getFloor(slot) {
		return
	}
	state := t.ensureSlot(slot)
	if state.floor == 0 {
		t.floorCount++
	}
	state.floor = floor
}

// scanSlots visits the allocated slots of span in order, and reports whether it reached the end.
func (t *slotTable) scanSlots(span ring.Span, visit func(ring.Slot, *slotState) bool) bool {
	for slot := int(span.First); slot <= int(span.Last); slot++ {
		if t.usedSlots[slot/slotsPerPage]>>(slot%slotsPerPage) == 0 {
			slot |= slotsPerPage - 1
		} else if state := t.findSlot(ring.Slot(slot)); state != nil && !visit(ring.Slot(slot), state) {
			return false
		}
	}
	return true
}
