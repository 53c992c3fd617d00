package storage

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
)

// index maps keys to their state. Its per-key memory is free of pointers, and
// no part of it is ever rebuilt or copied whole.
type index struct {
	cells   arena
	byHash  hashTable
	ordered orderedCells
	slots   slotTable
	owners  ownerTable

	unsettled []unsettledKey
	// droppedSlots has one element for each element of a slotState.dropped.
	droppedSlots []ring.Slot

	phase    indexPhase
	keyCount int
	// encodedBytes estimates the size of all keys in a checkpoint.
	encodedBytes int64
}

// indexPhase says where new keys come from. Before phaseServing the ordered sets are
// empty, and in phaseCheckpoint, that of a checkpointPart, so is the hash table.
type indexPhase uint8

const (
	phaseCheckpoint indexPhase = iota
	phaseReplay
	phaseServing
)

// unsettledKey holds the pending records of one key.
type unsettledKey struct {
	id              cellID
	savedCacheIndex cacheIndex
	headers         []record.Header
	values          []valueReference
}

// keyHandle is the result of a lookup. It is valid until the next mutation.
type keyHandle struct {
	key  string
	hash uint64
	slot ring.Slot
	// id is zero for an absent key, whose state is its slot's floor.
	id cellID
	// droppedID is the hidden cell of an absent key, if it still has one.
	droppedID cellID
	state     keyState
}

func (x *index) findKey(key string, handle *keyHandle) {
	*handle = keyHandle{key: key, hash: xxh3.HashString(key)}
	id := x.byHash.findCell(&x.cells, key, handle.hash)
	if id != 0 && !x.isDropped(id) {
		handle.id, handle.slot = id, x.cells.getCell(id).getSlot()
		x.loadState(id, &handle.state)
		return
	}
	handle.droppedID, handle.slot = id, ring.HashKey(key)
	handle.state.Promise = x.slots.getFloor(handle.slot)
}

func (x *index) isDropped(id cellID) bool {
	if len(x.droppedSlots) == 0 {
		return false
	}
	slot := x.slots.findSlot(x.cells.getCell(id).getSlot())
	if len(slot.dropped) == 0 {
		return false
	}
	_, _, isVisible := slot.keys.findCell(&x.cells, id)
	return !isVisible
}

func (x *index) getKey(id cellID) string { return string(x.cells.getCell(id).getKey()) }

func (x *index) loadState(id cellID, state *keyState) {
	source := x.cells.getCell(id)
	state.Promise = source.get64(cellPromise)
	state.Saved = record.Header{
		Version:     record.Version{Generation: source.get64(cellGeneration), Counter: source.get64(cellCounter)},
		Owner:       x.owners.getOwner(source.get32(cellOwner)),
		Deleted:     source.hasFlag(cellDeleted),
		Compressed:  source.hasFlag(cellCompressed),
		ValueLength: source.get32(cellLength) & cellLengthMask,
		Checksum:    source.get32(cellChecksum),
	}
	link := source.get32(cellLink)
	state.savedValue = valueReference{location(source.get64(cellLocation)), cacheIndex(link)}
	state.Pending, state.pendingValues = nil, nil
	if source.hasFlag(cellUnsettled) {
		pending := &x.unsettled[link]
		state.savedValue.cacheIndex, state.Pending, state.pendingValues = pending.savedCacheIndex, pending.headers, pending.values
	}
}

// setCacheIndex records where the value of a record of the cell with id is cached.
func (x *index) setCacheIndex(id cellID, recordIndex int, cached cacheIndex) {
	switch target := x.cells.getCell(id); {
	case !target.hasFlag(cellUnsettled):
		target.set32(cellLink, uint32(cached))
	case recordIndex == 0:
		x.unsettled[target.get32(cellLink)].savedCacheIndex = cached
	default:
		x.unsettled[target.get32(cellLink)].values[recordIndex-1].cacheIndex = cached
	}
}

// getLastEntry returns the highest number up to head with the 32 low bits stored in the cell.
func (x *index) getLastEntry(id cellID, head uint64) uint64 {
	return head - min(head, uint64(uint32(head)-x.cells.getCell(id).get32(cellLastEntry)))
}

// storeState sets the state of the key of handle, which must have no hidden cell.
func (x *index) storeState(handle *keyHandle, next *keyState, lastEntry uint64) {
	slot, id := x.slots.ensureSlot(handle.slot), handle.id
	previousLiveBytes := slot.summary.LiveBytes
	if id == 0 {
		id = x.insertKey(handle, slot)
	} else {
		slot.summary.addState(handle.hash, &handle.state.State, -1)
	}
	slot.summary.addState(handle.hash, &next.State, 1)
	x.slots.liveBytes[handle.slot/slotsPerPage] += slot.summary.LiveBytes - previousLiveBytes

	target, saved := x.cells.getCell(id), &next.Saved
	if saved.Owner != handle.state.Saved.Owner {
		x.owners.releaseOwner(target.get32(cellOwner))
		target.set32(cellOwner, x.owners.retainOwner(saved.Owner))
		x.encodedBytes += int64(len(saved.Owner.Name) - len(handle.state.Saved.Owner.Name))
	}
	length := saved.ValueLength | target.get32(cellLength)&cellReplayed
	if saved.Deleted {
		length |= cellDeleted
	}
	if saved.Compressed {
		length |= cellCompressed
	}
	link := uint32(next.savedValue.cacheIndex)
	switch wasUnsettled := target.hasFlag(cellUnsettled); {
	case len(next.Pending) > 0:
		length |= cellUnsettled
		if link = target.get32(cellLink); !wasUnsettled {
			link, x.unsettled = uint32(len(x.unsettled)), append(x.unsettled, unsettledKey{})
		}
		x.unsettled[link] = unsettledKey{id, next.savedValue.cacheIndex, next.Pending, next.pendingValues}
	case wasUnsettled:
		x.removeUnsettled(target.get32(cellLink))
	}
	target.set32(cellLink, link)
	target.set64(cellPromise, next.Promise)
	target.set64(cellGeneration, saved.Version.Generation)
	target.set64(cellCounter, saved.Version.Counter)
	target.set64(cellLocation, uint64(next.savedValue.location))
	target.set32(cellChecksum, saved.Checksum)
	target.set32(cellLength, length)
	target.set32(cellLastEntry, uint32(lastEntry))
}

func (x *index) insertKey(handle *keyHandle, slot *slotState) cellID {
	id := x.cells.allocateCell(handle.key, handle.slot)
	if x.phase != phaseCheckpoint {
		x.byHash.insertCell(id, handle.hash)
	}
	switch x.phase {
	case phaseReplay:
		x.cells.getCell(id).set32(cellLength, cellReplayed)
	case phaseServing:
		x.ordered.insertCell(&x.cells, handle.key, id)
		slot.keys.insertCell(&x.cells, handle.key, id)
	}
	x.keyCount++
	x.encodedBytes += int64(typicalStateBytes + len(handle.key))
	return id
}

func (x *index) removeUnsettled(position uint32) {
	last := len(x.unsettled) - 1
	x.unsettled[position] = x.unsettled[last]
	x.cells.getCell(x.unsettled[position].id).set32(cellLink, position)
	x.unsettled[last] = unsettledKey{}
	x.unsettled = x.unsettled[:last]
}

// removeCell frees a visible or hidden cell whose state is state.
func (x *index) removeCell(id cellID, state *keyState) {
	target := x.cells.getCell(id)
	hash, slot := xxh3.Hash(target.getKey()), x.slots.findSlot(target.getSlot())
	isVisible := true
	if x.phase == phaseServing {
		x.ordered.removeCell(&x.cells, id)
		isVisible = slot.keys.removeCell(&x.cells, id)
		for index := range slot.dropped {
			slot.dropped[index].removeCell(&x.cells, id)
		}
	}
	if isVisible {
		previousLiveBytes := slot.summary.LiveBytes
		slot.summary.addState(hash, &state.State, -1)
		x.slots.liveBytes[target.getSlot()/slotsPerPage] += slot.summary.LiveBytes - previousLiveBytes
		x.keyCount--
	}
	x.byHash.removeCell(id, hash)
	if target.hasFlag(cellUnsettled) {
		x.removeUnsettled(target.get32(cellLink))
	}
	x.encodedBytes -= int64(typicalStateBytes + target.getKeyLength() + len(state.Saved.Owner.Name))
	x.owners.releaseOwner(target.get32(cellOwner))
	x.cells.freeCell(id)
}

// hideSpan makes the keys of span absent, in time proportional to its slots.
func (x *index) hideSpan(span ring.Span) {
	x.slots.scanSlots(span, func(number ring.Slot, slot *slotState) bool {
		if slot.summary.KeyCount > 0 {
			x.keyCount -= slot.summary.KeyCount
			x.slots.liveBytes[number/slotsPerPage] -= slot.summary.LiveBytes
			slot.dropped = append(slot.dropped, slot.keys)
			slot.keys, slot.summary = orderedCells{}, SlotSummary{}
			x.droppedSlots = append(x.droppedSlots, number)
		}
		return true
	})
}

// findDroppedCell returns a hidden cell, or zero if none is left.
func (x *index) findDroppedCell() cellID {
	for last := len(x.droppedSlots) - 1; last >= 0; last-- {
		slot := x.slots.findSlot(x.droppedSlots[last])
		if id := slot.dropped[0].getLast(); id != 0 {
			return id
		}
		slot.dropped, x.droppedSlots = slices.Delete(slot.dropped, 0, 1), x.droppedSlots[:last]
	}
	return 0
}
