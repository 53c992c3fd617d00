package view

import (
	"fmt"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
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

// applyRecord applies the source's current record of a key.
func (p *partition) applyRecord(saved *record.Record) error {
	current := p.view.table.Load()
	found, index, _ := current.find(saved.Key)
	var state *keyState
	if found != nil {
		state = &current.states[index]
	}
	isCurrent := state != nil && p.hasStarted(state.minRequestID) || p.isListing(saved.Key)
	switch {
	case state == nil && !p.route.span.Contains(ring.HashKey(saved.Key)):
		return fmt.Errorf("key %q is outside the slots %v of its stream", saved.Key, p.route.span)
	case saved.Version.IsZero():
		p.applyAbsence(saved.Key, found, index)
		return nil
	case !isCurrent && (state == nil || getHeldVersion(found, state).IsZero()):
		return nil
	}

	if state != nil {
		state.listedRequestID = p.startedRequest
		if order := saved.Version.Compare(found.version); order <= 0 && !state.isObsolete {
			state.isOverlay = state.isOverlay && order < 0
			p.revealEntry(found, index)
			return nil
		}
	}
	if len(saved.Value) != int(saved.ValueLength) {
		p.markVerification(p.queueKey(wire.LoadKeys, saved.Key, record.Version{}))
		return nil
	}
	replacement, err := newRecordEntry(saved, 0)
	if err != nil {
		return fmt.Errorf("key %q: %w", saved.Key, err)
	}
	state = p.storeEntry(saved.Key, replacement, found, index)
	state.isOverlay, state.listedRequestID = false, p.startedRequest
	p.view.announceChange(saved.Key)
	return nil
}

// storeEntry replaces previous, which may be nil, with a newer record's entry.
func (p *partition) storeEntry(key string, replacement, previous *entry, index int) (state *keyState) {
	if previous == nil {
		state = p.view.insertEntry(p, replacement, keyState{})
	} else {
		p.view.replaceEntry(index, replacement)
		state = &p.view.table.Load().states[index]
		state.isObsolete = false
	}
	if state.referenceCount == 0 && replacement.isPurgeable() {
		p.view.queueTombstone(key, replacement.version)
	}
	return state
}

// revealEntry makes readable a hidden overlay that is no older than the source's record.
func (p *partition) revealEntry(found *entry, index int) {
	if !found.isVisible() {
		key := strings.Clone(found.getKey())
		p.view.replaceEntry(index, newEntry(key, found.version, found.getOwner(), found.getValue(), found.flags&^entryHidden))
		p.view.announceChange(key)
	}
}

// applyAbsence applies the news that the source has no record of key.
func (p *partition) applyAbsence(key string, found *entry, index int) {
	v, now := p.view, p.view.loop.Now()
	if found == nil {
		p.absenceTime = now
		return
	}
	state := &v.table.Load().states[index]
	if state.isOverlay {
		state.isOverlay, state.minRequestID = false, p.queueRefresh(key)
		return
	}
	if !p.hasStarted(state.minRequestID) {
		// That request will repeat the news. A readable entry is stale until then.
		for _, queued := range p.requests {
			if queued.RequestID == state.minRequestID && found.isVisible() {
				p.markVerification(queued)
			}
		}
		return
	}
	state.absenceTime, state.listedRequestID, state.isObsolete = now, p.startedRequest, false
	switch {
	case state.referenceCount == 0 && v.isPrefixLoaded(key):
		p.absenceTime = now
		v.replaceEntry(index, nil)
	case !found.isVisible() || !found.version.IsZero():
		v.replaceEntry(index, newAbsentEntry(key, 0))
		if state.referenceCount == 0 {
			v.queueTombstone(key, record.Version{})
		}
	}
	if found.isVisible() && (found.isFound() || found.ownerLength > 0) {
		v.announceChange(strings.Clone(key))
	}
}

// removeUnlisted applies the absence of every key that a completed listing lacked.
func (p *partition) removeUnlisted(listing *request) {
	p.absenceTime = p.view.loop.Now()
	current := p.view.table.Load()
	for index, found := range current.listPartition(p.index) {
		if current.states[index].listedRequestID < listing.RequestID && strings.HasPrefix(found.getKey(), listing.Prefix) {
			p.applyAbsence(found.getKey(), found, index)
		}
	}
}

// applyOverlay makes the view reflect saved, which an operation that began at
// startTime has returned. It reports false if it cannot tell whether saved has
// been purged, or belongs to an earlier incarnation.
func (v *View) applyOverlay(saved *record.Record, startTime time.Duration) bool {
	current := v.table.Load()
	found, index, _ := current.find(saved.Key)
	if found == nil && !v.isCovered(saved.Key) {
		return true
	}
	if startTime <= v.reader.incarnationTime {
		return false
	}
	if found != nil && !current.states[index].isObsolete && saved.Version.Compare(found.version) <= 0 {
		return true
	}
	p := v.findPartition(saved.Key)
	var flags entryFlags
	var absenceTime time.Duration
	switch {
	case found.isVisible():
		if found.version.IsZero() {
			absenceTime = current.states[index].absenceTime
		}
	case p.isListed(saved.Key, listingSent):
		absenceTime = p.absenceTime
	default:
		flags = entryHidden
	}
	if absenceTime >= startTime {
		return false
	}
	replacement, err := newRecordEntry(saved, flags)
	if err != nil {
		return false
	}
	state := p.storeEntry(saved.Key, replacement, found, index)
	state.isOverlay = true
	if flags == entryHidden && found == nil {
		// Only a listing can load this key.
		state.minRequestID = p.findLastListingID(saved.Key)
	}
	if flags != entryHidden {
		v.announceChange(saved.Key)
	}
	return true
}

// findLastListingID returns the last request of p that lists a prefix of key.
func (p *partition) findLastListingID(key string) (requestID uint64) {
	for _, watch := range p.view.prefixes {
		if strings.HasPrefix(key, watch.prefix) {
			requestID = max(requestID, p.listings[watch].requestID)
		}
	}
	return requestID
}

// refreshKey loads key after a new barrier, and calls done once the view reflects that.
func (v *View) refreshKey(key string, done func()) {
	v.reader.stats.Refreshes++
	v.findPartition(key).queueRefresh(key)
	v.addWaiter(&waiter{
		isReady: func() bool {
			p := v.findPartition(key)
			return p.isEmpty() || p.isVerified()
		},
		done: func(error) { done() },
	})
}

func (v *View) queueTombstone(key string, version record.Version) {
	v.tombstones = append(v.tombstones, tombstone{key: strings.Clone(key), version: version, arrivalTime: v.loop.Now()})
}

// expireTombstones forgets the deleted keys that only a prefix covers, so that
// endless creation and deletion needs bounded memory.
func (v *View) expireTombstones(now time.Duration) {
	for len(v.tombstones) > 0 && now-v.tombstones[0].arrivalTime > v.reader.config.TombstoneRetention {
		oldest := v.tombstones[0]
		v.tombstones = v.tombstones[1:]
		current := v.table.Load()
		found, index, _ := current.find(oldest.key)
		if found == nil || found.version != oldest.version || current.states[index].referenceCount > 0 {
			continue
		}
		p, state := v.partitions[current.getPartitionIndex(index)], &current.states[index]
		if state.isOverlay && p.source != nil {
			state.isOverlay, state.minRequestID = false, p.queueRefresh(oldest.key)
		}
		// Until the stream has passed the tombstone, it may still send an older value.
		if !p.isVerified() || !found.isVisible() || !v.isPrefixLoaded(oldest.key) {
			v.queueTombstone(oldest.key, oldest.version)
			continue
		}
		p.absenceTime = max(p.absenceTime, oldest.arrivalTime, state.absenceTime)
		v.replaceEntry(index, nil)
	}
}
