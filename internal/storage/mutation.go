package storage

import (
	"fmt"
	"math"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
)

const (
	// maxStoredValueBytes leaves room for a value that compression enlarged.
	maxStoredValueBytes = 2 * record.MaxValueBytes
	// A sweep step frees this many hidden cells, in about 0.3 ms at 10 million keys.
	sweepStepCells = 64
	sweepStepDelay = 200 * time.Microsecond
)

// AppendPromise raises the promise of key to generation, and reports whether it was lower.
func (s *Store) AppendPromise(key string, generation uint64) bool {
	var handle keyHandle
	s.index.findKey(key, &handle)
	if generation <= handle.state.Promise {
		return false
	}
	change := operation{kind: operationEntry, state: handle.state}
	change.state.Promise = generation
	s.changeKey(&handle, &change, 0, nil)
	return true
}

// AppendPending adds a pending record, unless it is held or not newer than the
// saved one, and reports whether it did. The store may retain the value.
func (s *Store) AppendPending(pending record.Record) bool {
	var handle keyHandle
	s.index.findKey(pending.Key, &handle)
	if pending.Version.Compare(handle.state.Saved.Version) <= 0 || handle.state.findVersion(pending.Version) >= 0 {
		return false
	}
	checkRecord(&pending)
	next, recordIndex := handle.state.withPending(pending.Header)
	s.changeKey(&handle, &operation{kind: operationEntry, state: next}, recordIndex, pending.Value)
	return true
}

// AppendSaved sets the saved record if it is newer, drops the pending records
// that are not newer, and reports whether it did. The store may retain the
// value, and ignores it if that version is pending. An absent key does not
// inherit its slot's floor here, so that a copy equals its source.
func (s *Store) AppendSaved(saved record.Record) bool {
	var handle keyHandle
	s.index.findKey(saved.Key, &handle)
	if saved.Version.Compare(handle.state.Saved.Version) <= 0 {
		return false
	}
	if !s.promotePending(&handle, saved.Version) {
		checkRecord(&saved)
		if handle.id == 0 {
			handle.state.Promise = 0
		}
		s.changeKey(&handle, &operation{kind: operationEntry, state: handle.state.withSaved(saved.Header, valueReference{})}, 0, saved.Value)
	}
	return true
}

// MarkSaved makes a pending record the saved one, and reports whether version was pending.
func (s *Store) MarkSaved(key string, version record.Version) bool {
	var handle keyHandle
	s.index.findKey(key, &handle)
	return s.promotePending(&handle, version)
}

func (s *Store) promotePending(handle *keyHandle, version record.Version) bool {
	recordIndex := handle.state.findVersion(version)
	if recordIndex <= 0 {
		return false
	}
	next := handle.state.withSaved(*handle.state.getHeader(recordIndex), handle.state.getValue(recordIndex))
	s.changeKey(handle, &operation{kind: operationEntry, state: next}, 0, nil)
	return true
}

// Repair writes the value of a held version again. It does nothing if that
// version is not held or the value does not match the held checksum.
func (s *Store) Repair(intact record.Record) {
	var handle keyHandle
	s.index.findKey(intact.Key, &handle)
	recordIndex := handle.state.findVersion(intact.Version)
	if recordIndex >= 0 && len(intact.Value) > 0 && isValueIntact(handle.state.getHeader(recordIndex), intact.Value) {
		s.changeKey(&handle, &operation{kind: operationState, state: handle.state}, recordIndex, intact.Value)
	}
}

// Purge removes all state of key and raises its slot's floor above the key's promise.
func (s *Store) Purge(key string) {
	if state, isPresent := s.Get(key); isPresent {
		s.commitOperation(&operation{kind: operationRemove, name: key, number: max(state.Promise, state.Promise+1)})
	}
}

// Drop removes all state of key and leaves the floor, so the key may later get lower versions.
func (s *Store) Drop(key string) {
	if _, isPresent := s.Get(key); isPresent {
		s.commitOperation(&operation{kind: operationRemove, name: key})
	}
}

// DropSpan is [Store.Drop] for every key in span. It frees their memory and space in the background.
func (s *Store) DropSpan(span ring.Span) {
	if !s.index.slots.scanSlots(span, func(_ ring.Slot, slot *slotState) bool { return slot.summary.KeyCount == 0 }) {
		s.commitOperation(&operation{kind: operationDropSpan, span: span})
		s.startSweep()
	}
}

// RaiseFloor raises the promise that the absent keys of slot inherit.
func (s *Store) RaiseFloor(slot ring.Slot, floor uint64) {
	if floor > s.GetFloor(slot) {
		s.commitOperation(&operation{kind: operationFloor, span: ring.Span{First: slot}, number: floor})
	}
}

func checkRecord(checked *record.Record) {
	if len(checked.Value) != int(checked.ValueLength) || len(checked.Value) > maxStoredValueBytes ||
		len(checked.Owner.Name) > record.MaxWriterNameBytes {
		panic(fmt.Sprintf("storage: invalid record for key %q: %d value bytes, ValueLength %d, owner name of %d bytes",
			checked.Key, len(checked.Value), checked.ValueLength, len(checked.Owner.Name)))
	}
}

// changeKey logs and applies change.state as the state of the key of handle. A
// non-empty value is appended as the value of the record at recordIndex.
func (s *Store) changeKey(handle *keyHandle, change *operation, recordIndex int, value []byte) {
	if len(handle.key) > record.MaxKeyBytes {
		panic(fmt.Sprintf("storage: key of %d bytes exceeds the limit of %d", len(handle.key), record.MaxKeyBytes))
	}
	s.index.slots.prefetchSlot(handle.slot)
	if len(s.snapshots) > 0 && change.state.GetNewest().Version != handle.state.GetNewest().Version {
		s.preserveKey(handle.key, handle.slot, &handle.state)
	}
	change.name, change.number, change.extra = handle.key, s.history.head+1, uint64(len(value))
	if change.kind == operationState {
		change.number = s.index.getLastEntry(handle.id, s.history.head)
	}
	target := s.reserveLogSpace(change.getMaxBytes(), value)
	if len(value) > 0 {
		checksum := change.state.getHeader(recordIndex).Checksum
		change.state.setValue(recordIndex, s.cache.insertValue(target, checksum, value, s.log.lastSequence))
	}
	s.log.operations = change.appendTo(s.log.operations)
	s.applyState(handle, change, s.log.active)
	s.cache.evictValues(s.log.durableSequence)
}

// commitOperation logs and applies an operation that has no value.
func (s *Store) commitOperation(change *operation) {
	s.reserveLogSpace(change.getMaxBytes(), nil)
	s.log.operations = change.appendTo(s.log.operations)
	s.applyOperation(change, s.log.active)
}

// applyOperation changes the state in memory. source is the log segment that
// holds change, or nil for a checkpoint.
func (s *Store) applyOperation(change *operation, source *segment) {
	var handle keyHandle
	switch change.kind {
	case operationEntry, operationState:
		s.index.findKey(change.name, &handle)
		s.applyState(&handle, change, source)
	case operationRemove:
		s.index.findKey(change.name, &handle)
		s.preserveKey(handle.key, handle.slot, &handle.state)
		s.index.slots.raiseFloor(handle.slot, change.number)
		s.removeCell(handle.id)
		s.checkpoints.replayCost += updateReplayCost
	case operationDropSpan:
		s.dropFromSnapshots(change.span)
		s.applyDropSpan(change.span)
	case operationFloor:
		s.index.slots.raiseFloor(change.span.First, change.number)
	case operationPutMetadata:
		s.metadata.putValue(change.name, change.value)
	case operationDeleteMetadata:
		s.metadata.deleteValue(change.name)
	case operationEpoch:
		s.history.addEpoch(logEpoch{id: change.number, startHead: change.extra})
	case operationDamage:
		if s.isDamaged = change.number != 0; s.isDamaged {
			s.history.epochs = nil
		}
	}
}

// applyDropSpan hides the keys of span, for the sweep to free. It removes those
// with pending records at once, and during recovery all of them.
func (s *Store) applyDropSpan(span ring.Span) {
	x, keyCount := &s.index, s.index.keyCount
	if x.phase != phaseServing {
		x.cells.scanCells(firstCellID, math.MaxInt, func(id cellID, current cell) {
			if span.Contains(current.getSlot()) {
				s.removeCell(id)
			}
		})
	}
	for position := len(x.unsettled) - 1; position >= 0; position-- {
		if id := x.unsettled[position].id; span.Contains(x.cells.getCell(id).getSlot()) {
			s.removeCell(id)
		}
	}
	x.hideSpan(span)
	s.checkpoints.replayCost += keyCount/cellsPerReplayCost + (keyCount-x.keyCount)*updateReplayCost
}

func (s *Store) applyState(handle *keyHandle, change *operation, source *segment) {
	s.checkpoints.replayCost += updateReplayCost
	if handle.id == 0 {
		s.checkpoints.replayCost += insertReplayCost
		s.removeCell(handle.droppedID)
	}
	for index := range change.state.getRecordCount() {
		if change.state.hasValueNotIn(index, &handle.state) {
			s.segments.retainValue(change.state.getLocation(index), change.state.getHeader(index).ValueLength)
		}
	}
	s.releaseValuesNotIn(&handle.state, &change.state)
	s.index.storeState(handle, &change.state, change.number)
	if change.kind == operationEntry && source != nil {
		s.history.appendEntry(change, handle.slot)
		source.lastEntry = change.number
	}
}

func (s *Store) releaseValuesNotIn(state, kept *keyState) {
	for index := range state.getRecordCount() {
		if state.hasValueNotIn(index, kept) {
			s.releaseValue(state.getValue(index), state.getHeader(index))
		}
	}
}

// removeCell frees the cell with id, if id is not zero, and releases its values.
func (s *Store) removeCell(id cellID) {
	if id == 0 {
		return
	}
	var state keyState
	s.index.loadState(id, &state)
	s.releaseValuesNotIn(&state, &keyState{})
	s.index.removeCell(id, &state)
}

// startSweep frees the cells that DropSpan hid, in short steps.
func (s *Store) startSweep() {
	if s.isSweeping || s.index.findDroppedCell() == 0 {
		return
	}
	s.isSweeping = true
	s.runAfter(sweepStepDelay, func() {
		for range sweepStepCells {
			s.removeCell(s.index.findDroppedCell())
		}
		s.isSweeping = false
		if s.startSweep(); !s.isSweeping {
			s.scheduleMaintenance()
		}
	})
}
