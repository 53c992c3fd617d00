package view

import (
	"fmt"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Versions order two records of a key, but nothing orders a record against the
// key's absence, which is both its state before creation and after a purge. The
// rules in this file decide that by causality:
//
//   - A newer record may always replace a readable record.
//   - Anything else from a stream counts only once the stream has passed a barrier
//     that follows all that the client knew of the key.
//   - A record from outside the stream may replace absence only if the absence was
//     learned before the write or read that produced the record began.
//
// Where a rule cannot decide, the key is loaded again after a new barrier.

type tombstone struct {
	key         string
	version     record.Version
	arrivalTime time.Duration
}

// recordGroup holds records whose cache misses are to overlap.
type recordGroup struct {
	records   [prefetchCount]record.Record
	presences [prefetchCount]wire.ValuePresence
	tags      [prefetchCount]tag
}

// applyRecords applies the Records of a wire.StreamUpdate.
func (p *partition) applyRecords(data []byte) (err error) {
	group := &p.view.reader.group
	for len(data) > 0 {
		count := 0
		for ; count < prefetchCount && len(data) > 0; count++ {
			if group.presences[count], data, err = wire.ParseFeedRecord(data, &group.records[count]); err != nil {
				return err
			}
			group.tags[count] = computeTag(group.records[count].Key)
		}
		p.recordLoadProgress(count)
		p.view.table.prefetchStates(group.tags[:count])
		for index := range count {
			if err := p.receiveRecord(&group.records[index], group.presences[index], group.tags[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

// receiveRecord applies saved, which is borrowed memory, now or later.
func (p *partition) receiveRecord(saved *record.Record, presence wire.ValuePresence, keyTag tag) error {
	if presence == wire.AnchorOmitted {
		return p.receiveDelta(saved, keyTag)
	}
	p.supersedePendingValues(saved)
	switch {
	case presence == wire.ValueOmitted:
		p.confirmStaged(saved.Key)
	case presence == wire.ValueIncluded && p.mustStage(saved):
		return p.stageRecord(saved, nil, p.startedRequest)
	case isHighlyCompressed(saved) && p.refusesExpansion(saved):
		return ErrFull
	case p.deferRecord(saved, presence):
		return nil
	}
	return p.applyRecord(saved, keyTag, nil, p.startedRequest)
}

// applyRecord applies the record that the source had when its stream was at startedRequest.
// decoded, unless nil, is the entry for it. saved may be borrowed memory.
func (p *partition) applyRecord(saved *record.Record, keyTag tag, decoded *entry, startedRequest uint64) (err error) {
	found := p.view.table.lookUpTag(keyTag, saved.Key)
	var state *keyState
	if found.entry != nil {
		state = found.getState()
	}
	isCurrent := state != nil && hasStarted(startedRequest, state.minRequestID) || p.isListing(saved.Key, startedRequest)
	switch {
	case !p.route.span.Contains(found.tag.getSlot()):
		return fmt.Errorf("key %q is outside the slots %v of its stream", saved.Key, p.route.span)
	case saved.Version.IsZero():
		p.applyAbsence(&found)
		return nil
	case !isCurrent && (state == nil || getHeldVersion(&found).IsZero()):
		return nil
	case state == nil && saved.Deleted && p.view.expired.contains(saved.Key, saved.Version):
		return nil
	}

	if state != nil {
		if len(p.listings) > 0 {
			p.view.updateMembership(&found)
		}
		state.confirmedRequestID = max(state.confirmedRequestID, startedRequest)
		if order := saved.Version.Compare(found.entry.version); order <= 0 && !state.isObsolete {
			state.isOverlay = state.isOverlay && (order < 0 || p.outgoing.source != nil)
			p.revealEntry(&found)
			return nil
		}
	}
	if decoded == nil {
		if len(saved.Value) != int(saved.ValueLength) {
			if reload := p.queueVerification(strings.Clone(saved.Key), record.Version{}); p.hasUnappliedRecord(saved.Key) {
				p.markVerification(reload)
			}
			return nil
		}
		if decoded, err = newRecordEntry(saved, p.view.recordFlags); err != nil {
			return err
		}
	}
	state = p.storeEntry(&found, decoded)
	state.isOverlay, state.confirmedRequestID = p.outgoing.source != nil, max(state.confirmedRequestID, startedRequest)
	p.view.announceChange(p, decoded)
	return nil
}

// storeEntry replaces the entry of found, which may be nil, with a newer record's.
func (p *partition) storeEntry(found *lookup, replacement *entry) *keyState {
	if found.entry == nil {
		*found = p.view.insertEntry(p, found.tag, replacement, keyState{})
	} else {
		invariant.Check(found.getState().isObsolete || replacement.version.Compare(found.entry.version) > 0,
			"key %q goes back from version %v to %v", replacement.getKey(), found.entry.version, replacement.version)
		if !found.entry.isFound() {
			p.view.updateMembership(found)
		}
		replacement.markKeptAnchor(found.entry)
		p.view.replaceEntry(found, replacement)
	}
	state := found.getState()
	state.isObsolete = false
	if state.referenceCount == 0 && replacement.isPurgeable() {
		p.view.queueTombstone(replacement.getKey(), replacement.version)
	}
	return state
}

// revealEntry makes readable a hidden overlay that is no older than the source's record.
func (p *partition) revealEntry(found *lookup) {
	if hidden := found.entry; !hidden.isVisible() {
		p.view.replaceEntry(found, newEntry(hidden.getKey(), hidden.version, hidden.getOwner(), hidden.getValue(), hidden.getTrailer(), hidden.flags&^entryHidden))
		p.view.announceChange(p, found.entry)
	}
}

// applyAbsence applies the news that the source has no record of a key.
func (p *partition) applyAbsence(found *lookup) {
	v, now, previous := p.view, p.view.loop.Now(), found.entry
	if p.closeOutgoing(); previous == nil {
		p.absenceTime = now
		return
	}
	key, state := previous.getKey(), found.getState()
	if state.isOverlay {
		state.isOverlay, state.minRequestID = false, p.queueRefresh(key)
		return
	}
	if !hasStarted(p.startedRequest, state.minRequestID) {
		// That request, or the stream's reconcile, will repeat the news. A readable entry is stale until then.
		for _, queued := range p.requests {
			if queued.RequestID == state.minRequestID && previous.isVisible() {
				p.markVerification(queued)
			}
		}
		return
	}
	state.absenceTime, state.confirmedRequestID, state.isObsolete = now, p.startedRequest, false
	switch {
	case state.referenceCount == 0 && v.isPrefixLoaded(key):
		p.absenceTime = now
		v.removeEntry(found)
	case !previous.isVisible() || !previous.version.IsZero():
		v.replaceEntry(found, newAbsentEntry(key, 0))
		if state.referenceCount == 0 {
			v.queueTombstone(key, record.Version{})
		}
	}
	if previous.isVisible() && (previous.isFound() || previous.ownerLength > 0) {
		v.announceChange(p, newAbsentEntry(key, 0))
	}
}

// applyOverlay makes the view reflect saved, which an operation that began at
// startTime has returned. It reports false if it cannot tell whether saved has
// been purged, or belongs to an earlier incarnation.
func (v *View) applyOverlay(saved *record.Record, startTime time.Duration) bool {
	found := v.table.lookUp(saved.Key)
	if found.entry == nil && v.findCoveringWatch(saved.Key) == nil {
		return true
	}
	if startTime <= v.reader.incarnationTime {
		return false
	}
	if found.entry != nil && !found.getState().isObsolete && saved.Version.Compare(found.entry.version) <= 0 {
		return true
	}
	if found.entry == nil && saved.Deleted && v.expired.contains(saved.Key, saved.Version) {
		return true
	}
	p := v.findPartition(found.tag)
	if p.findAbsenceTime(&found, saved.Key) >= startTime {
		return false
	}
	var flags entryFlags
	if !found.entry.isVisible() && !p.isListed(saved.Key, listingSent) {
		flags = entryHidden
	}
	replacement, err := newRecordEntry(saved, flags|v.recordFlags)
	if err != nil {
		return false
	}
	state := p.storeEntry(&found, replacement)
	if state.isOverlay = flags != entryHidden; state.isOverlay {
		v.announceChange(p, replacement)
	} else {
		// A listing that lacks the key would not say whether it is behind the write, or past a purge.
		state.wasHiddenOverlay, state.minRequestID = true, p.queueRefresh(saved.Key)
	}
	return true
}

// findAbsenceTime returns the last time at which the view may have learned that key is absent, or zero if it holds a record or has yet to load it.
func (p *partition) findAbsenceTime(found *lookup, key string) time.Duration {
	switch {
	case found.entry.isVisible() && found.entry.version.IsZero():
		return found.getState().absenceTime
	case !found.entry.isVisible() && p.isListed(key, listingSent):
		return p.getAbsenceTime(key)
	default:
		return 0
	}
}

// refreshKey loads key after a new barrier, and calls done once the view reflects that.
func (v *View) refreshKey(key string, done func()) {
	v.reader.stats.Refreshes++
	keyTag := computeTag(key)
	requestID := v.findPartition(keyTag).queueRefresh(key)
	v.addWaiter(&waiter{
		isReady: func() bool {
			p := v.findPartition(keyTag)
			return p.isEmpty() || p.isVerifiedThrough(requestID)
		},
		done: func(error) { done() },
	})
}

func (v *View) queueTombstone(key string, version record.Version) {
	v.tombstones = append(v.tombstones, tombstone{key: strings.Clone(key), version: version, arrivalTime: v.loop.Now()})
}

// expireTombstones forgets the deleted keys that only a prefix covers, so that
// endless creation and deletion needs bounded memory. Half way to an eviction, it no longer waits for their retention.
func (v *View) expireTombstones(now time.Duration) {
	for len(v.tombstones) > 0 && now > v.tombstones[0].arrivalTime &&
		(now-v.tombstones[0].arrivalTime > v.reader.config.TombstoneRetention || v.GetBytes() > v.eviction.maxBytes/2) {
		oldest := v.tombstones[0]
		v.tombstones = v.tombstones[1:]
		found := v.table.lookUp(oldest.key)
		if found.entry == nil || found.entry.version != oldest.version || found.getState().referenceCount > 0 {
			continue
		}
		p, state := v.findPartition(found.tag), found.getState()
		if state.isOverlay && p.source != nil {
			state.isOverlay, state.minRequestID = false, p.queueRefresh(oldest.key)
		}
		// Until the stream has passed the tombstone, it may still send an older value.
		if !p.isVerified() || !found.entry.isVisible() || !v.isPrefixLoaded(oldest.key) {
			v.queueTombstone(oldest.key, oldest.version)
			continue
		}
		p.absenceTime = max(p.absenceTime, oldest.arrivalTime, state.absenceTime)
		v.removeEntry(&found)
		if !oldest.version.IsZero() {
			v.expired.add(oldest.key, oldest.version, v.options.MaxBytes)
		}
	}
}
