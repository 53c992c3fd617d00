package storage

import (
	"fmt"
	"math"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/node/storage/wal"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// AppendPromise raises the promise of key to generation, and reports whether it was lower.
func (s *Store) AppendPromise(key string, generation uint64) bool {
	_, isAppended := s.AppendPromiseAt(0, key, generation)
	return isAppended
}

// AppendPromiseAt is [Store.AppendPromise] with a handle of key. It returns the current handle.
func (s *Store) AppendPromiseAt(handle Handle, key string, generation uint64) (Handle, bool) {
	var lookup index.Lookup
	s.index.FindKeyAt(handle, key, &lookup)
	if generation <= lookup.State.Promise {
		return lookup.ID, false
	}
	change := wal.Operation{Kind: wal.OperationEntry, State: lookup.State}
	change.State.Promise = generation
	s.changeKey(&lookup, &change, appendedValue{})
	return lookup.ID, true
}

// AppendPending adds a pending record, unless it is held or not newer than the
// saved one, and reports whether it did.
func (s *Store) AppendPending(pending record.Record) bool {
	var lookup Lookup
	s.LookUp(0, pending.Key, &lookup)
	_, isAppended := s.AppendPendingAt(&lookup, &pending)
	return isAppended
}

// AppendPendingAt is [Store.AppendPending] with a lookup of the key, whose ID it keeps current. It returns where pending.Value is.
// That may omit its anchor if [Store.CanAppend] allows it.
func (s *Store) AppendPendingAt(lookup *Lookup, pending *record.Record) (Location, bool) {
	if invariant.IsEnabled {
		_, held := s.Find(pending.Key)
		invariant.Check(HashState(pending.Key, held) == HashState(lookup.Key, lookup.State.State), "a key has changed since its lookup")
	}
	if isRedundant(&lookup.State, pending.Version) {
		return 0, false
	}
	checkRecord(pending, s.CanAppend(lookup, pending))
	change := wal.Operation{Kind: wal.OperationEntry, State: lookup.State}
	s.ensureFormat(&pending.Header)
	recordIndex := s.pending.AddPending(&change.State, &pending.Header)
	return s.changeKey(lookup, &change, appendedValue{bytes: pending.Value, recordIndex: recordIndex}), true
}

// CanAppend reports whether [Store.AppendPendingAt] needs no more bytes than pending has. lookup is the index entry of pending.Key.
// A durable anchor counts as missing unless the running task of an [AnchorChecker] has just read it.
func (s *Store) CanAppend(lookup *Lookup, pending *record.Record) bool {
	if !pending.OmitsAnchor(pending.Value) {
		return pending.MatchesValueLength(pending.Value)
	}
	anchor, isHeld := lookup.State.FindAnchor(&pending.Header)
	return isHeld && (s.intactAnchors[anchor.Location] || !s.log.IsDurable(anchor.Location)) || isRedundant(&lookup.State, pending.Version)
}

// HasAllBytes is [Store.CanAppend] without a lookup.
func (s *Store) HasAllBytes(appended *record.Record) bool {
	if !appended.OmitsAnchor(appended.Value) {
		return appended.MatchesValueLength(appended.Value)
	}
	var lookup Lookup
	s.LookUp(0, appended.Key, &lookup)
	return s.CanAppend(&lookup, appended)
}

// isRedundant reports whether state holds version, or a saved record that supersedes it.
func isRedundant(state *index.State, version record.Version) bool {
	return version.Compare(state.Saved.Version) <= 0 || state.FindVersion(version) >= 0
}

// AppendSaved sets the saved record if it is newer, drops the pending records
// that are not newer, and reports whether it did. It ignores the value if that version is pending, and otherwise needs [Store.HasAllBytes].
// An absent key does not inherit its slot's floor here, so that a copy equals its source.
func (s *Store) AppendSaved(saved record.Record) bool {
	var lookup index.Lookup
	s.index.FindKey(saved.Key, &lookup)
	if saved.Version.Compare(lookup.State.Saved.Version) <= 0 {
		return false
	}
	if !s.promotePending(&lookup, saved.Version) {
		checkRecord(&saved, s.CanAppend(&lookup, &saved))
		s.ensureFormat(&saved.Header)
		if lookup.ID == 0 {
			lookup.State.Promise = 0
		}
		change := wal.Operation{Kind: wal.OperationEntry}
		var kept index.ValueReference
		if saved.OmitsAnchor(saved.Value) {
			// The new state may have no other record with the anchor.
			anchor, _ := lookup.State.FindAnchor(&saved.Header)
			kept.AnchorLocation, kept.AnchorCacheIndex = anchor.Location, anchor.CacheIndex
		}
		lookup.State.ReplaceSaved(&saved.Header, kept, &change.State)
		s.changeKey(&lookup, &change, appendedValue{bytes: saved.Value})
		s.log.CountCopiedBytes(len(saved.Value))
	}
	return true
}

// AppendSavedBatch is [Store.AppendSaved] for the records of a bulk transfer. It calls onAppended
// with the index of each record that it has just appended.
func (s *Store) AppendSavedBatch(records []record.Record, onAppended func(position int)) {
	if len(records) >= minBulkRecords {
		s.checkpoints.postponeRoutine()
	}
	for _, job := range s.index.DeferSetChanges(func() { s.appendSavedRecords(records, onAppended) }) {
		s.config.Loop.RunBlocking(job, func() {})
	}
}

func (s *Store) appendSavedRecords(records []record.Record, onAppended func(position int)) {
	for start := 0; start < len(records); start += index.PrefetchCount {
		group := records[start:min(len(records), start+index.PrefetchCount)]
		s.PrefetchKeysForChange(len(group), func(position int) string { return group[position].Key })
		for position := range group {
			if s.AppendSaved(group[position]) {
				onAppended(start + position)
			}
		}
	}
}

// MarkSavedAt makes a pending record the saved one, and reports whether version was pending. handle is a handle of key, or zero.
func (s *Store) MarkSavedAt(handle Handle, key string, version record.Version) bool {
	var lookup index.Lookup
	s.index.FindKeyAt(handle, key, &lookup)
	return s.promotePending(&lookup, version)
}

func (s *Store) promotePending(lookup *index.Lookup, version record.Version) bool {
	recordIndex := lookup.State.FindVersion(version)
	if recordIndex <= 0 {
		return false
	}
	change := wal.Operation{Kind: wal.OperationSaved}
	lookup.State.PromotePending(recordIndex, &change.State)
	s.changeKey(lookup, &change, appendedValue{})
	return true
}

// Repair writes the value of a held version again. It reports false, and does nothing, if that
// version is not held or the value does not match the held checksum.
func (s *Store) Repair(intact record.Record) bool {
	var lookup index.Lookup
	s.index.FindKey(intact.Key, &lookup)
	recordIndex := lookup.State.FindVersion(intact.Version)
	if recordIndex < 0 || len(intact.Value) == 0 {
		return false
	}
	if held := lookup.State.GetHeader(recordIndex); !held.MatchesValueLength(intact.Value) || !held.IsIntact(intact.Value) {
		return false
	}
	s.changeKey(&lookup, &wal.Operation{Kind: wal.OperationState, State: lookup.State}, appendedValue{bytes: intact.Value, recordIndex: recordIndex})
	return true
}

// Purge removes all state of key and raises its slot's floor above the key's promise.
func (s *Store) Purge(key string) {
	if state, isPresent := s.Get(key); isPresent {
		s.logOperation(&wal.Operation{Kind: wal.OperationRemove, Name: key, Number: max(state.Promise, state.Promise+1)})
		s.startSweep()
	}
}

// Drop removes all state of key and leaves the floor, so the key may later get lower versions.
func (s *Store) Drop(key string) {
	if _, isPresent := s.Get(key); isPresent {
		s.logOperation(&wal.Operation{Kind: wal.OperationRemove, Name: key})
		s.startSweep()
	}
}

// DropSpan is [Store.Drop] for every key in span. It frees their memory and space in the background.
func (s *Store) DropSpan(span ring.Span) {
	if !s.index.ScanSlotSummaries(span, func(_ ring.Slot, summary SlotSummary, _ uint64) bool { return summary.KeyCount == 0 }) {
		s.logOperation(&wal.Operation{Kind: wal.OperationDropSpan, Span: span})
		s.startSweep()
	}
}

// emptyEntryKey names the entries of AdvancePosition. An entry says only that its key may have changed, so any valid key will do.
const emptyEntryKey = "ringkv/empty-entry"

// AdvancePosition appends an entry that changes nothing. A drop is no entry, so only a later position shows that a log has it.
func (s *Store) AdvancePosition() {
	s.logOperation(&wal.Operation{Kind: wal.OperationSaved, Name: emptyEntryKey, Number: s.history.GetHead() + 1})
}

// RaiseFloor raises the promise that the absent keys of slot inherit.
func (s *Store) RaiseFloor(slot ring.Slot, floor uint64) {
	if floor > s.GetFloor(slot) {
		s.logOperation(&wal.Operation{Kind: wal.OperationFloor, Span: ring.Span{First: slot}, Number: floor})
	}
}

// ensureFormat precedes the append of header, which a writer may send before this node has learned that the upgrade is in effect.
func (s *Store) ensureFormat(header *record.Header) {
	if !header.Lineage.IsZero() || header.IsDelta() {
		s.UpgradeFormat()
	}
}

func checkRecord(checked *record.Record, hasAllBytes bool) {
	if !hasAllBytes || checked.ValueLength > wal.MaxStoredValueBytes ||
		len(checked.Owner.Name) > record.MaxWriterNameBytes {
		panic(fmt.Sprintf("storage: invalid record for key %q: %d value bytes, ValueLength %d, owner name of %d bytes",
			checked.Key, len(checked.Value), checked.ValueLength, len(checked.Owner.Name)))
	}
}

// appendedValue is the value, if bytes is not empty, of the record at recordIndex of a key's new state.
type appendedValue struct {
	bytes       []byte
	recordIndex int
}

// changeKey logs and applies change.State as the state of the key of lookup, and appends value. It returns where value is.
func (s *Store) changeKey(lookup *index.Lookup, change *wal.Operation, value appendedValue) Location {
	if len(lookup.Key) > record.MaxKeyBytes {
		panic(fmt.Sprintf("storage: key of %d bytes exceeds the limit of %d", len(lookup.Key), record.MaxKeyBytes))
	}
	s.index.PrefetchSlot(lookup.Slot)
	if change.State.Saved.HasDeadline() {
		s.setDeadline(&lookup.State, change)
	}
	if len(s.snapshots) > 0 && change.State.GetNewest().Version != lookup.State.GetNewest().Version {
		s.preserveKey(lookup.Key, lookup.Slot, &lookup.State)
	}
	if s.observer != nil && change.State.Saved.Version != lookup.State.Saved.Version {
		s.observer.HandleSaved(lookup.Slot, lookup.Key, change.State.Saved.Version, change.State.Saved.EndsRetentionOf(&lookup.State.Saved))
	}
	change.Name, change.Number, change.Extra = lookup.Key, s.history.GetHead()+1, uint64(len(value.bytes))
	if change.Kind == wal.OperationState {
		change.Number = s.index.GetLastEntry(lookup.ID, s.history.GetHead())
	}
	target := s.log.Reserve(change.GetMaxBytes(), value.bytes)
	if len(value.bytes) > 0 {
		change.State.LocateValue(value.recordIndex, target, len(value.bytes))
	}
	s.log.Append(change)
	s.applyState(lookup, change, s.log.GetActive())
	return target
}

// logOperation logs and applies an operation that has no value.
func (s *Store) logOperation(change *wal.Operation) {
	s.log.Reserve(change.GetMaxBytes(), nil)
	s.log.Append(change)
	s.applyOperation(change, s.log.GetActive())
}

// applyOperation changes the state in memory. source is the log segment that
// holds change, or nil for a checkpoint.
func (s *Store) applyOperation(change *wal.Operation, source *segment.Segment) {
	var lookup index.Lookup
	switch change.Kind {
	case wal.OperationEntry, wal.OperationState:
		s.index.FindKey(change.Name, &lookup)
		s.applyState(&lookup, change, source)
	case wal.OperationSaved:
		s.index.FindKey(change.Name, &lookup)
		if recordIndex := lookup.State.FindVersion(change.State.Saved.Version); recordIndex > 0 {
			lookup.State.PromotePending(recordIndex, &change.State)
			s.applyState(&lookup, change, source)
		} else {
			// The checkpoint has a later state of the key.
			s.appendEntry(change, lookup.Slot, source)
		}
	case wal.OperationRemove:
		s.index.FindKey(change.Name, &lookup)
		s.preserveKey(lookup.Key, lookup.Slot, &lookup.State)
		s.index.RaiseFloor(lookup.Slot, change.Number)
		s.removeCell(lookup.ID)
		s.checkpoints.replayCost += updateReplayCost
	case wal.OperationDropSpan:
		s.dropFromSnapshots(change.Span)
		s.applyDropSpan(change.Span)
	case wal.OperationFloor:
		s.index.RaiseFloor(change.Span.First, change.Number)
	case wal.OperationPutMetadata:
		s.metadata.putValue(change.Name, change.Value)
	case wal.OperationDeleteMetadata:
		s.metadata.deleteValue(change.Name)
	case wal.OperationEpoch:
		s.history.AddEpoch(wal.LogEpoch{ID: change.Number, StartHead: change.Extra})
	case wal.OperationDamage:
		if s.isDamaged = change.Number != 0; s.isDamaged {
			s.history.ForgetEpochs()
			s.history.TruncateThrough(math.MaxUint64)
		}
	}
}

// applyDropSpan hides the keys of span, for the sweep to free. It removes those
// with pending records at once, and during recovery all of them.
func (s *Store) applyDropSpan(span ring.Span) {
	x, keyCount := &s.index, s.index.GetKeyCount()
	if !x.IsServing() {
		x.ScanCells(func(id index.CellID) {
			if span.Contains(x.GetSlot(id)) {
				s.removeCell(id)
			}
		})
	}
	for _, id := range x.ListUnsettledCells() {
		if span.Contains(x.GetSlot(id)) {
			s.removeCell(id)
		}
	}
	x.HideSpan(span)
	s.checkpoints.replayCost += keyCount/cellsPerReplayCost + (keyCount-x.GetKeyCount())*updateReplayCost
}

func (s *Store) applyState(lookup *index.Lookup, change *wal.Operation, source *segment.Segment) {
	s.checkpoints.replayCost += updateReplayCost
	if lookup.ID == 0 {
		s.checkpoints.replayCost += insertReplayCost
		s.removeCell(lookup.DroppedID)
	}
	// A saved mark only drops records.
	if change.Kind != wal.OperationSaved {
		change.State.ScanExtents(&lookup.State, func(added index.Extent) {
			s.segments.RetainValues(added.Location.GetSegmentID(), int64(added.Length))
		})
	}
	s.releaseValuesNotIn(&lookup.State, &change.State)
	s.index.StoreState(lookup, &change.State, change.Number)
	s.appendEntry(change, lookup.Slot, source)
}

// appendEntry adds change to the retained entries, if it is an entry of the log segment source.
func (s *Store) appendEntry(change *wal.Operation, slot ring.Slot, source *segment.Segment) {
	if change.IsEntry() && source != nil {
		s.history.AppendEntry(change, slot)
		source.LastEntry = change.Number
	}
}

func (s *Store) releaseValuesNotIn(state, kept *index.State) {
	state.ScanExtents(kept, func(released index.Extent) {
		s.cache.RemoveValue(released)
		s.segments.ReleaseValue(released.Location.GetSegmentID(), int64(released.Length), s.log.GetLastSequence())
	})
}

// removeCell frees the cell with id, if id is not zero, and releases its values.
func (s *Store) removeCell(id index.CellID) {
	if id == 0 {
		return
	}
	var state index.State
	s.index.LoadState(id, &state)
	s.releaseValuesNotIn(&state, nil)
	s.index.RemoveCell(id, &state)
}
