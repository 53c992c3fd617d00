package view

import (
	"fmt"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/internal/client/view/prefix"
	"github.com/helmsgate/ringkv/internal/client/view/request"
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// applier stores the records of one partition.
//
// Versions order two records of a key, but nothing orders a record against the key's absence,
// which is both its state before creation and after a purge. The applier decides that by causality:
//
//   - A newer record may always replace a readable record. For example, version 3.2 replaces 3.1, whichever node sends it.
//   - Anything else from a stream counts only once the stream has passed a barrier that follows all that the client knew of the key.
//     For example, the view has read 3.1 from node 1, and node 2, which is behind, reports the key absent before its barrier.
//   - A record from outside the stream may replace absence only if the absence was learned before the write or read that produced
//     the record began. For example, a read that began at 10 returns 3.1 at 30. An absence that the stream reported at 20 may be its purge.
//
// Where a rule cannot decide, the key is loaded again after a new barrier.
type applier struct {
	partition  *partition
	entryCount int
	// absenceTime is the last time at which the partition learned that a key for which it keeps no entry is deleted.
	absenceTime time.Duration
}

// recordGroup holds records whose cache misses are to overlap.
type recordGroup struct {
	records   [table.PrefetchCount]record.Record
	presences [table.PrefetchCount]wire.ValuePresence
	tags      [table.PrefetchCount]table.Tag
}

// applyRecords applies the Records of a wire.StreamUpdate.
func (a *applier) applyRecords(data []byte) (err error) {
	p := a.partition
	group := &p.view.reader.sources.group
	for len(data) > 0 {
		count := 0
		for ; count < table.PrefetchCount && len(data) > 0; count++ {
			if group.presences[count], data, err = wire.ParseFeedRecord(data, &group.records[count]); err != nil {
				return err
			}
			group.tags[count] = table.ComputeTag(group.records[count].Key)
		}
		p.recordLoadProgress(count)
		p.view.table.PrefetchStates(group.tags[:count])
		for index := range count {
			if err := a.receiveRecord(&group.records[index], group.presences[index], group.tags[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

// receiveRecord applies saved, which is borrowed memory, now or later.
func (a *applier) receiveRecord(saved *record.Record, presence wire.ValuePresence, keyTag table.Tag) error {
	p := a.partition
	if presence == wire.AnchorOmitted {
		return a.receiveDelta(saved, keyTag)
	}
	p.values.supersedeValues(saved)
	switch {
	case p.view.tombstones.skipRecord(p, saved, keyTag):
		return nil
	case presence == wire.ValueOmitted:
		p.publisher.confirmStaged(saved.Key)
	case presence == wire.ValueIncluded && p.publisher.mustStage(saved):
		return p.publisher.stageRecord(saved, nil, p.startedRequest)
	case isHighlyCompressed(saved) && p.view.expansion.refusesRecord(p, saved):
		return ErrFull
	case p.values.deferRecord(saved, presence):
		return nil
	}
	return a.applyRecord(saved, keyTag, nil, p.startedRequest)
}

// deltaBuffers hold a record with its anchor while it is applied.
var deltaBuffers = sync.Pool{New: func() any { return new([]byte) }}

// receiveDelta is receiveRecord for a record without its anchor. If the view lacks that, or has the version already,
// the record counts as one without a value, which makes the view load the key if it needs to.
func (a *applier) receiveDelta(saved *record.Record, keyTag table.Tag) error {
	p := a.partition
	buffer := deltaBuffers.Get().(*[]byte)
	defer deltaBuffers.Put(buffer)
	found := p.view.table.LookUpTag(keyTag, saved.Key)
	if saved.Version.Compare(found.GetHeldVersion()) > 0 && found.AttachAnchor(saved, buffer) {
		return a.receiveRecord(saved, wire.ValueIncluded, keyTag)
	}
	saved.Value = nil
	return a.receiveRecord(saved, wire.ValueOmitted, keyTag)
}

// applyRecord applies the record that the source had when its stream was at startedRequest.
// decoded, unless nil, is the entry for it. saved may be borrowed memory.
func (a *applier) applyRecord(saved *record.Record, keyTag table.Tag, decoded *table.Entry, startedRequest uint64) (err error) {
	p := a.partition
	found := p.view.table.LookUpTag(keyTag, saved.Key)
	var state *table.State
	if found.Entry != nil {
		state = found.GetState()
	}
	isCurrent := state != nil && request.HasStarted(startedRequest, state.MinRequestID) || p.listings.HasStarted(saved.Key, startedRequest)
	switch {
	case !p.route.Span.Contains(found.Tag.GetSlot()):
		return fmt.Errorf("key %q is outside the slots %v of its stream", saved.Key, p.route.Span)
	case saved.Version.IsZero():
		a.applyAbsence(&found)
		return nil
	case !isCurrent && (state == nil || found.GetHeldVersion().IsZero()):
		return nil
	case state == nil && saved.Deleted && p.view.tombstones.expired.contains(saved.Key, saved.Version):
		return nil
	}

	if state != nil {
		if p.listings.Len() > 0 {
			p.view.prefixes.UpdateMembership(&found)
		}
		state.ConfirmedRequestID = max(state.ConfirmedRequestID, startedRequest)
		if order := saved.Version.Compare(found.Entry.GetVersion()); order <= 0 && !state.IsObsolete {
			state.IsOverlay = state.IsOverlay && (order < 0 || p.outgoing.source != nil)
			a.revealEntry(&found)
			return nil
		}
	}
	if decoded == nil {
		if len(saved.Value) != int(saved.ValueLength) {
			if reload := p.queueValue(saved, &found); p.publisher.stage.FindRecord(saved.Key) != nil || p.values.hasKey(saved.Key) {
				// That record may make the key readable before the answer.
				p.markVerification(reload)
			}
			return nil
		}
		if decoded, err = table.NewRecordEntry(saved, p.view.recordFlags); err != nil {
			return err
		}
	}
	state = a.storeEntry(&found, decoded)
	state.IsOverlay, state.ConfirmedRequestID = p.outgoing.source != nil, max(state.ConfirmedRequestID, startedRequest)
	p.announceChange(decoded)
	return nil
}

// storeEntry replaces the entry of found, which may be nil, with a newer record's.
func (a *applier) storeEntry(found *table.Lookup, replacement *table.Entry) *table.State {
	p := a.partition
	if found.Entry == nil {
		*found = a.insertEntry(found.Tag, replacement, table.State{})
	} else {
		invariant.Check(found.GetState().IsObsolete || replacement.GetVersion().Compare(found.Entry.GetVersion()) > 0,
			"key %q goes back from version %v to %v", replacement.GetKey(), found.Entry.GetVersion(), replacement.GetVersion())
		if !found.Entry.IsFound() {
			p.view.prefixes.UpdateMembership(found)
		}
		replacement.MarkKeptAnchor(found.Entry)
		p.view.editor.ReplaceEntry(found, replacement)
	}
	state := found.GetState()
	state.IsObsolete = false
	if !state.References.IsWatched() && replacement.IsPurgeable() {
		p.view.tombstones.add(replacement.GetKey(), replacement.GetVersion())
	}
	return state
}

// revealEntry makes readable a hidden overlay that is no older than the source's record.
func (a *applier) revealEntry(found *table.Lookup) {
	p := a.partition
	if hidden := found.Entry; !hidden.IsVisible() {
		p.view.editor.ReplaceEntry(found, hidden.CopyAsVisible())
		p.announceChange(found.Entry)
	}
}

// applyAbsence applies the source's report that it has no record of a key.
func (a *applier) applyAbsence(found *table.Lookup) {
	p := a.partition
	v, now, previous := p.view, p.view.loop.Now(), found.Entry
	if p.closeOutgoing(); previous == nil {
		a.recordAbsence(now)
		return
	}
	key, state := previous.GetKey(), found.GetState()
	if state.IsOverlay {
		state.IsOverlay, state.MinRequestID = false, p.queueRefresh(key)
		return
	}
	if !request.HasStarted(p.startedRequest, state.MinRequestID) {
		// That request, or the stream's reconcile, will repeat the report. A readable entry is stale until then.
		if queued := p.requests.Find(state.MinRequestID); queued != nil && previous.IsVisible() {
			p.markVerification(queued)
		}
		return
	}
	state.AbsenceTime, state.ConfirmedRequestID, state.IsObsolete = now, p.startedRequest, false
	switch {
	case !state.References.IsWatched() && v.prefixes.IsUnderLoaded(key):
		a.recordAbsence(now)
		a.removeEntry(found)
	case !previous.IsVisible() || !previous.GetVersion().IsZero():
		v.editor.ReplaceEntry(found, table.NewAbsentEntry(key, 0))
		if !state.References.IsWatched() {
			v.tombstones.add(key, record.Version{})
		} else if v.mirror != nil {
			v.mirror.observer.HandleKeyLoad(key)
		}
	}
	if previous.IsVisible() && (previous.IsFound() || previous.GetOwner() != "") {
		p.announceChange(table.NewAbsentEntry(key, 0))
	}
}

// insertEntry adds an entry whose key the view lacks.
func (a *applier) insertEntry(keyTag table.Tag, added *table.Entry, state table.State) table.Lookup {
	a.entryCount++
	if m := a.partition.view.mirror; m != nil {
		m.keyBytes += int64(len(added.GetKey()))
		a.partition.mirrored.addKey(added.GetKey())
	}
	return a.partition.view.editor.InsertEntry(keyTag, added, state)
}

func (a *applier) removeEntry(found *table.Lookup) {
	invariant.Check(a.entryCount > 0, "key %q leaves a partition that counts no entry", found.Entry.GetKey())
	a.entryCount--
	if m := a.partition.view.mirror; m != nil {
		m.keyBytes -= int64(len(found.Entry.GetKey()))
		a.partition.mirrored.removeKey(found.Entry.GetKey())
	}
	a.partition.view.editor.RemoveEntry(found)
}

// recordAbsence follows a report, at absenceTime, that some key for which the partition keeps no entry is deleted.
func (a *applier) recordAbsence(absenceTime time.Duration) {
	a.absenceTime = max(a.absenceTime, absenceTime)
}

// findAbsenceTime returns the last time at which the view may have learned that key is absent, or zero if it holds a record or has yet to load it.
func (a *applier) findAbsenceTime(found *table.Lookup, key string) time.Duration {
	switch {
	case found.Entry.IsVisible() && found.Entry.GetVersion().IsZero():
		return found.GetState().AbsenceTime
	case !found.Entry.IsVisible() && a.partition.listings.HasReached(key, prefix.PhaseSent):
		return a.getAbsenceTime(key)
	default:
		return 0
	}
}

// getAbsenceTime returns the last time at which the view may have learned that key, which has no entry, is absent.
func (a *applier) getAbsenceTime(key string) time.Duration {
	absenceTime := a.absenceTime
	for watch := range a.partition.view.prefixes.ListCoveringWatches(key) {
		absenceTime = max(absenceTime, watch.GetAbsenceTime())
	}
	return absenceTime
}
