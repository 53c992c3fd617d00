// Package index holds the state of every key in memory, by hash, in key order, by slot and by owner,
// and a cache of values. It does no I/O.
package index

import (
	"slices"

	"github.com/gammazero/deque"
	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/protocol/footprint"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Index maps keys to their state. Its per-key memory is free of pointers, and
// no part of it is ever rebuilt or copied whole.
type Index struct {
	cells   arena
	byHash  hashTable
	ordered orderedCells
	slots   slotTable
	owners  ownerTable

	queue  setChangeQueue
	timers timerTable
	// lineages has an element for each cell with cellLineage, and deltas for each with deltaTag.
	lineages denseTable[storedLineage]
	deltas   denseTable[storedDelta]
	// purgeCandidates holds every purgeable key, and some that no longer are, or that were removed.
	purgeCandidates deque.Deque[CellID]
	// openPromises holds the cells with record.State.HasOpenPromise.
	// openOutboxPromises holds those of them under record.OutboxPrefix.
	openPromises, openOutboxPromises cellSet

	unsettled unsettledTable
	// droppedSlots has one element for each element of a slotState.dropped.
	droppedSlots []ring.Slot

	phase indexPhase
	// ranges describes the keys that came from the checkpoint, until phaseServing.
	ranges   []keyRange
	keyCount int
	// encodedBytes estimates the size of all keys in a checkpoint.
	encodedBytes int64
	// deltaValueBytes is the size of the saved deltas without their anchors.
	deltaValueBytes int64
}

// indexPhase says where new keys come from. Before phaseServing the ordered sets are
// empty, and in phaseCheckpoint, the phase of a [Part], so is the hash table.
type indexPhase uint8

const (
	phaseReplay indexPhase = iota
	phaseCheckpoint
	phaseServing
)

// Lookup is the result of [Index.FindKey]. It is valid until the next mutation.
type Lookup struct {
	Key  string
	hash uint64
	Slot ring.Slot
	// ID is zero for an absent key, whose state is its slot's floor.
	ID CellID
	// DroppedID is the hidden cell of an absent key, if it still has one.
	DroppedID CellID
	State     State
}

// FindKey sets lookup to the state of key.
func (x *Index) FindKey(key string, lookup *Lookup) { x.FindKeyAt(0, key, lookup) }

// FindKeyAt is FindKey that skips the hash table if key is in the cell with id, which may be zero or stale.
func (x *Index) FindKeyAt(id CellID, key string, lookup *Lookup) {
	// A literal with computed fields would be built on the stack and then copied, here and in LoadState.
	*lookup = Lookup{}
	lookup.Key, lookup.hash = key, xxh3.HashString(key)
	if id == 0 || !x.cells.isUsed(id) || x.cells.borrowKey(id) != key {
		id = x.byHash.findCell(&x.cells, key, lookup.hash)
	}
	if id != 0 && !x.isDropped(id) {
		lookup.ID, lookup.Slot = id, x.cells.getCell(id).getSlot()
		x.LoadState(id, &lookup.State)
		return
	}
	lookup.DroppedID, lookup.Slot = id, ring.HashKey(key)
	lookup.State.Promise = x.slots.getFloor(lookup.Slot)
}

func (x *Index) isDropped(id CellID) bool {
	if len(x.droppedSlots) == 0 {
		return false
	}
	slot := x.slots.findSlot(x.cells.getCell(id).getSlot())
	if len(slot.dropped) == 0 {
		return false
	}
	x.applySetChanges()
	leaf := slot.keys.findLeaf(x.cells.borrowKey(id))
	return leaf == nil || !slices.Contains(leaf.ids, id)
}

// GetKey returns a copy of the key in the cell with id.
func (x *Index) GetKey(id CellID) string { return string(x.cells.getCell(id).getKey()) }

// BorrowKey is GetKey without the copy. The result is valid until the cell is removed.
func (x *Index) BorrowKey(id CellID) string { return x.cells.borrowKey(id) }

// LoadState decodes the cell with id into state.
func (x *Index) LoadState(id CellID, state *State) {
	source := x.cells.getCell(id)
	state.Promise = source.get64(cellPromise)
	saved := &state.Saved
	*saved = record.Header{}
	saved.Version = record.Version{Generation: source.get64(cellGeneration), Counter: source.get64(cellCounter)}
	saved.Owner = x.owners.getOwner(x.getOwnerID(source))
	saved.Deleted, saved.Compressed, saved.Transactional = source.hasFlag(cellDeleted), source.hasFlag(cellCompressed), source.hasFlag(cellTransactional)
	saved.ValueLength, saved.Checksum = source.get32(cellLength)&cellLengthMask, source.get32(cellChecksum)
	link := source.get32(cellLink)
	state.SavedValue = ValueReference{Location: segment.Location(source.get64(cellLocation)), CacheIndex: CacheIndex(link)}
	if stored := x.findDelta(source); stored != nil {
		state.Saved.Anchor = stored.anchor
		state.SavedValue = ValueReference{stored.location, stored.anchorLocation, CacheIndex(link), stored.anchorCacheIndex}
	}
	state.Pending, state.PendingValues, state.Deadline = nil, nil, 0
	if source.hasFlag(cellLineage) {
		state.Saved.Lineage = x.lineages.getElement(source.get32(cellOwner)).lineage
	}
	if source.hasFlag(cellTimed) {
		x.loadTimer(source, state)
	}
	if source.hasFlag(cellUnsettled) {
		pending := x.unsettled.keys[link]
		state.SavedValue.CacheIndex, state.Pending, state.PendingValues = pending.savedCacheIndex, pending.headers, pending.values
	}
}

// GetLastEntry returns the highest number up to head with the 32 low bits stored in the cell.
func (x *Index) GetLastEntry(id CellID, head uint64) uint64 {
	return head - min(head, uint64(uint32(head)-x.cells.getCell(id).get32(cellLastEntry)))
}

// StoreState sets the state of the key of lookup, which must have no hidden cell, and lookup.ID.
// It copies the pending records of next, and may overwrite the pending records of both lookup.State and next.
func (x *Index) StoreState(lookup *Lookup, next *State, lastEntry uint64) {
	if invariant.IsEnabled {
		invariant.Check(x.phase == phaseCheckpoint || x.byHash.findCell(&x.cells, lookup.Key, lookup.hash) == lookup.ID,
			"a key is stored through a stale lookup")
	}
	slot, id := x.slots.ensureSlot(lookup.Slot), lookup.ID
	previousTotals, hadOpenPromise := slot.summary.Totals, id != 0 && lookup.State.HasOpenPromise()
	if id == 0 {
		id = x.insertKey(lookup, slot)
		lookup.ID = id
	} else {
		slot.summary.addState(lookup.hash, &lookup.State.State, -1)
	}
	if next.HasOpenPromise() != hadOpenPromise {
		x.setOpenPromise(id, !hadOpenPromise)
	}
	slot.summary.addState(lookup.hash, &next.State, 1)
	x.slots.updatePageTotals(lookup.Slot, previousTotals, slot.summary.Totals)

	target, saved := x.cells.getCell(id), &next.Saved
	if saved.Owner != lookup.State.Saved.Owner {
		x.setOwner(id, x.owners.retainOwner(saved.Owner))
		x.encodedBytes += int64(len(saved.Owner.Name) - len(lookup.State.Saved.Owner.Name))
	}
	if !saved.Lineage.IsZero() || target.hasFlag(cellLineage) {
		x.storeLineage(id, &saved.Lineage)
	}
	length := saved.ValueLength | target.get32(cellLength)&(cellReplayed|cellCandidate|cellLineage)
	if length&cellCandidate == 0 && isPurgeable(&next.State) {
		length |= cellCandidate
		x.purgeCandidates.PushBack(id)
	}
	if saved.Deleted {
		length |= cellDeleted
	}
	if saved.Transactional {
		length |= cellTransactional
	}
	if saved.Compressed {
		length |= cellCompressed
	}
	if needsTimer(saved) || target.hasFlag(cellTimed) {
		length |= x.storeTimer(id, next)
	}
	link := uint32(next.SavedValue.CacheIndex)
	switch wasUnsettled := target.hasFlag(cellUnsettled); {
	case len(next.Pending) > 0:
		length |= cellUnsettled
		if link = target.get32(cellLink); !wasUnsettled {
			link = x.unsettled.addKey(id)
		}
		x.unsettled.keys[link].setRecords(next)
	case wasUnsettled:
		x.unsettled.removeKey(target.get32(cellLink))
	}
	target.set32(cellLink, link)
	target.set64(cellPromise, next.Promise)
	target.set64(cellGeneration, saved.Version.Generation)
	target.set64(cellCounter, saved.Version.Counter)
	x.deltaValueBytes += getDeltaValueBytes(saved) - getDeltaValueBytes(&lookup.State.Saved)
	x.storeSavedValue(id, &saved.Anchor, &next.SavedValue)
	target.set32(cellChecksum, saved.Checksum)
	target.set32(cellLength, length)
	target.set32(cellLastEntry, uint32(lastEntry))
}

// setOwner gives the cell with id the retained ownerID, and releases its last owner.
func (x *Index) setOwner(id CellID, ownerID uint32) {
	target := x.cells.getCell(id)
	previousID := x.getOwnerID(target)
	if previous, next := x.owners.getKeys(previousID), x.owners.getKeys(ownerID); previous != next && x.phase == phaseServing {
		if previous != nil {
			x.queueSetChange(setOfOwner, previous, id, true)
		}
		if next != nil {
			x.queueSetChange(setOfOwner, next, id, false)
		}
	}
	x.owners.releaseOwner(previousID)
	if target.hasFlag(cellTimed) {
		x.timers.getTimer(x.getOwnerReference(target)).ownerID = ownerID
	} else {
		x.setOwnerReference(target, ownerID)
	}
}

func (x *Index) getOwnerID(source cell) uint32 {
	if source.hasFlag(cellTimed) {
		return x.timers.getTimer(x.getOwnerReference(source)).ownerID
	}
	return x.getOwnerReference(source)
}

func (x *Index) insertKey(lookup *Lookup, slot *slotState) CellID {
	if x.queue.hasRemovedCell {
		x.applySetChanges()
	}
	id := x.cells.allocateCell(lookup.Key, lookup.Slot)
	if x.phase != phaseCheckpoint {
		x.byHash.insertCell(id, lookup.hash)
	}
	switch x.phase {
	case phaseReplay:
		x.cells.getCell(id).set32(cellLength, cellReplayed)
	case phaseServing:
		x.queueSetChange(setOfAllKeys, &x.ordered, id, false)
		x.queueSetChange(setOfSlot, &slot.keys, id, false)
	}
	x.keyCount++
	x.encodedBytes += int64(footprint.CheckpointStateBytes + len(lookup.Key))
	return id
}

// RemoveCell frees a visible or hidden cell whose state is state.
func (x *Index) RemoveCell(id CellID, state *State) {
	target := x.cells.getCell(id)
	hash, slot := xxh3.Hash(target.getKey()), x.slots.findSlot(target.getSlot())
	isVisible := !x.isDropped(id)
	if x.phase == phaseServing {
		x.queueSetChange(setOfAllKeys, &x.ordered, id, true)
		x.queueSetChange(setOfSlot, &slot.keys, id, true)
		for index := range slot.dropped {
			slot.dropped[index].removeCell(&x.cells, id)
		}
	}
	if isVisible {
		previousTotals := slot.summary.Totals
		slot.summary.addState(hash, &state.State, -1)
		x.slots.updatePageTotals(target.getSlot(), previousTotals, slot.summary.Totals)
		x.keyCount--
	}
	x.byHash.removeCell(id, hash)
	x.setOpenPromise(id, false)
	if target.hasFlag(cellUnsettled) {
		x.unsettled.removeKey(target.get32(cellLink))
	}
	x.encodedBytes -= int64(footprint.CheckpointStateBytes + target.getKeyLength() + len(state.Saved.Owner.Name))
	x.setOwner(id, 0)
	if target.hasFlag(cellTimed) {
		x.removeTimer(target)
	}
	x.storeLineage(id, &record.Lineage{})
	x.deltaValueBytes -= getDeltaValueBytes(&state.Saved)
	x.storeSavedValue(id, &record.Anchor{}, &ValueReference{})
	if x.queue.hasRemovedCell = true; x.cells.isAloneInChunk(id) {
		x.applySetChanges()
	}
	x.cells.freeCell(id)
}

// HideSpan makes the keys of span absent, in time proportional to its slots. It releases those that are empty already.
func (x *Index) HideSpan(span ring.Span) {
	x.applySetChanges()
	x.slots.scanSlots(span, func(number ring.Slot, slot *slotState) bool {
		if slot.summary.KeyCount > 0 {
			x.keyCount -= slot.summary.KeyCount
			x.slots.updatePageTotals(number, slot.summary.Totals, Totals{})
			slot.dropped = append(slot.dropped, slot.keys)
			slot.keys, slot.summary = orderedCells{}, SlotSummary{}
			x.droppedSlots = append(x.droppedSlots, number)
		}
		x.releaseSlotIfEmpty(number, slot)
		return true
	})
}

// FindDroppedCell returns a hidden cell, or zero if none is left. It releases the slots that have become empty.
func (x *Index) FindDroppedCell() CellID {
	for last := len(x.droppedSlots) - 1; last >= 0; last-- {
		number := x.droppedSlots[last]
		slot := x.slots.findSlot(number)
		if leaf := slot.dropped[0].getLastLeaf(); leaf != nil {
			return leaf.ids[len(leaf.ids)-1]
		}
		slot.dropped, x.droppedSlots = slices.Delete(slot.dropped, 0, 1), x.droppedSlots[:last]
		x.releaseSlotIfEmpty(number, slot)
	}
	return 0
}

func (x *Index) releaseSlotIfEmpty(number ring.Slot, slot *slotState) {
	if len(slot.dropped) == 0 && slot.summary.KeyCount == 0 && slot.floor == 0 {
		// Queued changes point into the slot's page.
		x.applySetChanges()
		x.slots.releaseSlot(number)
	}
}
