package feed

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// A stream sends the keys that may have been in a commit by slot. It reads all that wait in a consistent slot at
// one instant, and sends them in one update, which may have parts (parts.go). See journal/decisions/atomic-commits.md.
const (
	// maxGroupBytes keeps an update under wire.MaxMessageBytes.
	maxGroupBytes = 12 << 20
	// maxReadBarriers bounds the barriers that a plain read runs to find its slots consistent.
	maxReadBarriers = 8
	// maxReadExcessBytes covers the keys and values of a whole commit as delta records, with their overhead. With
	// maxReplyBytes before it and the largest value behind it, a reply has about 13 MiB, which is under wire.MaxMessageBytes.
	maxReadExcessBytes = record.MaxDeltaRecordFactor*record.MaxCommitBytes + wire.MaxKeysPerRequest*recordOverheadBytes
)

// group is the keys of one slot that wait to be sent.
type group struct {
	slot ring.Slot
	keys []string
	// loads wait for the group. If hasChange, so does the watermark, at barrierStart.
	loads        []*load
	hasChange    bool
	barrierStart time.Duration
	// loadBytes is the size of the records that loads have added.
	loadBytes int
	// isWhole says that keys may lack changed ones, until a slotListing has added all.
	isWhole bool
}

// groupQueue holds the groups of one stream.
type groupQueue struct {
	// waiting is oldest first. reading holds the groups whose values are being read; later ones wait for them.
	waiting, reading []*group
	groupsBySlot     map[ring.Slot]*group
	queuedKeys       map[string]bool
	// hasChange and barrierStart summarize the fields of the same names in all groups.
	hasChange                      bool
	barrierStart                   time.Duration
	isScheduled, isAwaitingBarrier bool
	// isDue says that the waiting groups need not wait for the stream's tick: it has come, or a load needs them.
	isDue bool
	// overtakingBytes is how much more the groups of loads have sent out of turn than the oldest groups have since.
	overtakingBytes int
	// turnBytes is the client's sentBytes after the last update of groups, plus its size.
	// If that update hasExhaustedCredit, the streams with a lower one go first.
	turnBytes          uint64
	hasExhaustedCredit bool
	// loadAheadBytes is what advanceLoadsAhead may add to the next update, if the last one hasExhaustedCredit or had parts.
	loadAheadBytes int

	// wholeCount counts the whole groups in waiting and reading.
	wholeCount int
	listing    slotListing
	// parts is nil unless the groups in reading are being sent in parts. awaitsPinning is set while the stream is in Feed.pinningStreams.
	parts         *groupParts
	awaitsPinning bool
}

// isHoldingLoads reports whether an update is under way that must not follow the start of a later request.
func (q *groupQueue) isHoldingLoads() bool {
	return q.parts != nil || q.listing.target != nil || q.wholeCount > 0 && slices.ContainsFunc(q.reading, func(read *group) bool { return read.isWhole })
}

// isTransactional reports whether saved goes with the group of its slot. A purge erases the flag, so
// an absent key may have been deleted by a commit, and any tagged key created again after one.
func (s *stream) isTransactional(saved *record.Record) bool {
	return saved.Transactional || saved.Version.IsZero() && ring.HasTag(saved.Key) || s.groups.isHoldingSlot(saved.Key)
}

// isHoldingSlot reports whether key has a tag, and its slot a group that is not sent yet.
func (q *groupQueue) isHoldingSlot(key string) bool {
	if len(q.waiting)+len(q.reading) == 0 || !ring.HasTag(key) {
		return false
	}
	slot := ring.HashKey(key)
	return q.groupsBySlot[slot] != nil || slices.ContainsFunc(q.reading, func(read *group) bool { return read.slot == slot })
}

// HandleTransactionalSaved is HandleSaved for a transactional record.
func (f *Feed) HandleTransactionalSaved(slot ring.Slot, key string) {
	f.history.add(recentChange{key: key, slot: slot, time: f.loop.Now(), logEntry: f.store.GetHead().Entry})
	for subscribers := range f.subscriptions.listStreamSets(slot, key) {
		for _, s := range subscribers {
			if !s.isClosed && s.span.Contains(slot) {
				f.queueTransactional(s, key, purpose{barrierStart: s.barrierStart})
			}
		}
	}
}

func (f *Feed) queueTransactional(s *stream, key string, reason purpose) {
	q := &s.groups
	target := q.findOrAddGroup(ring.HashKey(key))
	if !q.queuedKeys[key] && (reason.load != nil || f.mustNameChange(s, target, key)) {
		q.addKey(target, key)
	}
	f.addPurpose(s, target, reason)
}

func (q *groupQueue) findOrAddGroup(slot ring.Slot) *group {
	if q.groupsBySlot == nil {
		q.groupsBySlot, q.queuedKeys = map[ring.Slot]*group{}, map[string]bool{}
	}
	found := q.groupsBySlot[slot]
	if found == nil {
		found = &group{slot: slot}
		q.groupsBySlot[slot], q.waiting = found, append(q.waiting, found)
	}
	return found
}

func (q *groupQueue) addKey(target *group, key string) {
	q.queuedKeys[key], target.keys = true, append(target.keys, key)
}

// isQueued reports whether a waiting group will have the record of key, which the stream watches.
func (q *groupQueue) isQueued(key string) bool {
	if q.queuedKeys[key] || q.wholeCount == 0 || !ring.HasTag(key) {
		return q.queuedKeys[key]
	}
	found := q.groupsBySlot[ring.HashKey(key)]
	return found != nil && found.isWhole
}

// addPurpose has the load of reason, or else the watermark, wait for target.
func (f *Feed) addPurpose(s *stream, target *group, reason purpose) {
	s.activate()
	q := &s.groups
	switch {
	case reason.load == nil && (!target.hasChange || reason.barrierStart < target.barrierStart):
		target.hasChange, target.barrierStart = true, reason.barrierStart
		q.addToSummary(target)
	case reason.load != nil && !slices.Contains(target.loads, reason.load):
		target.loads = append(target.loads, reason.load)
		reason.load.deferredCount++
		q.isDue = true
	}
	f.scheduleGroups(s)
}

// selectTransactional is selectRecord for a record that goes with its group.
func (f *Feed) selectTransactional(selected *selection, saved *record.Record) {
	q := &selected.stream.groups
	isQueued := q.isQueued(saved.Key)
	if f.queueTransactional(selected.stream, saved.Key, selected.purpose); selected.load != nil && !isQueued {
		byteCount := computeRecordBytes(saved.Key, saved.ValueLength)
		selected.remainingBytes -= byteCount
		q.groupsBySlot[ring.HashKey(saved.Key)].loadBytes += byteCount
	}
}

// loadQueuedKeys lets the waiting groups of s serve the keys that its started load has yet to send, which adds no bytes to them.
func (f *Feed) loadQueuedKeys(s *stream) {
	if len(s.loads) == 0 || !s.loads[0].isStarted || s.loads[0].Operation.HasPrefixes() || s.loads[0].Operation == wire.LoadSlots {
		return
	}
	current := s.loads[0]
	current.Keys = slices.DeleteFunc(current.Keys, func(held wire.KeyVersion) bool {
		isQueued := s.groups.isQueued(held.Key)
		if isQueued {
			f.queueTransactional(s, held.Key, purpose{load: current})
		}
		return isQueued
	})
}

func (q *groupQueue) addToSummary(added *group) {
	if added.hasChange && (!q.hasChange || added.barrierStart < q.barrierStart) {
		q.hasChange, q.barrierStart = true, added.barrierStart
	}
}

// isReady reports whether the stream could use a turn.
func (q *groupQueue) isReady() bool {
	if q.parts != nil {
		return !q.parts.isReading
	}
	return len(q.waiting) > 0 && q.reading == nil && !q.awaitsPinning
}

func (f *Feed) scheduleGroups(s *stream) {
	q := &s.groups
	switch {
	case q.isScheduled || !q.isReady() || s.client.credit.getRemaining(f.config.CreditBytes) <= 0:
	case s.tickInterval > 0 && !q.isDue && q.parts == nil && len(q.queuedKeys) < f.config.SliceKeys:
		f.scheduleTick(s)
	default:
		q.isScheduled = true
		f.groupStreams.PushBack(s)
		f.groupTask.Defer()
	}
}

// sendGroups gives each waiting stream one turn, and yields the loop after directSliceClients of them.
func (f *Feed) sendGroups() {
	if f.groupStreams.Len() > directSliceClients {
		f.groupTask.Yield()
	}
	for range min(f.groupStreams.Len(), directSliceClients) {
		s := f.groupStreams.PopFront()
		// This must not schedule s again, since it may be reading at that turn.
		f.advanceLoadsAhead(s)
		f.loadQueuedKeys(s)
		if s.groups.isScheduled = false; f.yieldCredit(s) {
			f.scheduleGroups(s)
		} else if s.groups.parts != nil {
			f.readPart(s)
		} else if f.refreshBarrier(s) {
			f.readGroups(s)
		}
	}
}

// yieldCredit reports whether the client's plain changes or its other streams' groups have taken this turn of s.
// A group is sent whole, so a large one would otherwise take all credit that returns.
func (f *Feed) yieldCredit(s *stream) bool {
	q, c := &s.groups, s.client
	if c.changeShareBytes > 0 && slices.ContainsFunc(c.streams, func(other *stream) bool { return len(other.changes) > 0 }) {
		creditBytes := c.credit.getRemaining(f.config.CreditBytes)
		f.startRound()
		f.flushClient(c, f.loop.Now())
		c.changeShareBytes -= creditBytes - c.credit.getRemaining(f.config.CreditBytes)
		return true
	}
	return q.hasExhaustedCredit && slices.ContainsFunc(c.streams, func(other *stream) bool { return other.groups.isScheduled && other.groups.turnBytes < q.turnBytes })
}

// takeGroups moves groups of consistent slots to reading, for up to half of the credit, and returns their records.
// A load waits for each of its pages, so its groups overtake the others, for about half of the bytes.
func (f *Feed) takeGroups(s *stream) (records []record.Record, totalBytes int, hasMore bool) {
	q, creditBytes := &s.groups, s.client.credit.getRemaining(f.config.CreditBytes)
	invariant.Check(q.reading == nil, "stream %d takes groups while it reads %d", s.id, len(q.reading))
	remainingKeys := listingSliceCount * f.config.SliceKeys
	takeGroup := func(next *group) bool {
		if 2*totalBytes >= creditBytes || len(records) >= f.config.SliceKeys {
			hasMore = true
			return false
		}
		if !f.replica.IsSlotConsistent(next.slot) {
			f.awaitConsistency(s)
			return false
		}
		if next.isWhole {
			if !f.advanceListing(s, next, &remainingKeys) {
				hasMore = hasMore || remainingKeys <= 0
				return false
			}
			q.listing = slotListing{}
		}
		delete(q.groupsBySlot, next.slot)
		for _, key := range next.keys {
			delete(q.queuedKeys, key)
			saved, hasValue := f.store.PeekSaved(0, key)
			if !hasValue {
				f.store.AttachAnchor(&saved)
			}
			records, totalBytes = append(records, saved), totalBytes+computeUpdateBytes(&saved)
		}
		q.reading = append(q.reading, next)
		return true
	}
	if q.overtakingBytes == 0 {
		q.waiting = slices.DeleteFunc(q.waiting, func(next *group) bool { return len(next.loads) > 0 && takeGroup(next) })
	}
	loadBytes := totalBytes
	q.waiting = slices.DeleteFunc(q.waiting, takeGroup)
	q.overtakingBytes = max(q.overtakingBytes+loadBytes-(totalBytes-loadBytes), 0)
	q.isDue = len(q.waiting) > 0
	return records, totalBytes, hasMore
}

func (f *Feed) awaitConsistency(s *stream) {
	if !s.groups.isAwaitingBarrier {
		s.groups.isAwaitingBarrier = true
		f.runBarrier(s.span, wire.BarrierOptional, func(bool) {
			s.groups.isAwaitingBarrier = false
			f.scheduleGroups(s)
		})
	}
}

func (f *Feed) readGroups(s *stream) {
	records, totalBytes, hasMore := f.takeGroups(s)
	if hasMore && s.groups.wholeCount > 0 {
		// Listings use no credit, so only this ends their run.
		f.groupTask.Yield()
	}
	missing := slices.DeleteFunc(slices.Clone(records), func(saved record.Record) bool { return saved.MatchesValueLength(saved.Value) })
	switch {
	case totalBytes > f.config.MaxUpdateBytes:
		f.startParts(s, records)
	case len(missing) > 0:
		f.readGroupValues(s, records, missing, totalBytes)
	default:
		if s.groups.reading != nil {
			f.finishGroups(s, records, false)
		}
		if hasMore {
			f.scheduleGroups(s)
		}
	}
}

// readGroupValues sends records once it has the values of missing, the subset of records that lack a value.
func (f *Feed) readGroupValues(s *stream, records, missing []record.Record, totalBytes int) {
	startedRequest := s.startedRequest
	retainValues(records)
	f.stats.DiskReads += uint64(len(missing))
	s.client.credit.readingBytes += totalBytes
	f.store.ReadValues(missing, func(errors []error) {
		s.client.credit.readingBytes -= totalBytes
		defer f.resumeStreams(s.client)
		switch {
		case !f.refreshBarrier(s):
		case errors != nil:
			f.failStream(s, wire.StatusUnavailable)
		case s.startedRequest != startedRequest:
			f.requeueGroups(s)
		default:
			for index := range records {
				if !records[index].MatchesValueLength(records[index].Value) {
					records[index], missing = missing[0], missing[1:]
				}
			}
			f.finishGroups(s, records, false)
		}
	})
}

func (f *Feed) requeueGroups(s *stream) {
	for _, stale := range s.groups.takeReading() {
		var reasons []purpose
		if stale.hasChange {
			reasons = append(reasons, purpose{barrierStart: stale.barrierStart})
		}
		for _, waiting := range stale.loads {
			reasons = append(reasons, purpose{load: waiting})
		}
		for _, reason := range reasons {
			if stale.isWhole {
				f.queueWholeSlot(s, stale.slot, reason)
			}
			for _, key := range stale.keys {
				f.queueTransactional(s, key, reason)
			}
		}
	}
}

// takeReading ends every wait for the groups in reading, and returns them.
func (q *groupQueue) takeReading() []*group {
	taken := q.reading
	q.reading, q.hasChange = nil, false
	for _, finished := range taken {
		if finished.isWhole {
			q.wholeCount--
		}
		for _, waiting := range finished.loads {
			waiting.deferredCount--
		}
	}
	for _, remaining := range q.waiting {
		q.addToSummary(remaining)
	}
	return taken
}

// finishGroups sends records: all records of the groups in reading, or their last part.
func (f *Feed) finishGroups(s *stream, records []record.Record, isLastPart bool) {
	extent := wire.GroupExtent{IsLastPart: isLastPart, WholeSlots: s.groups.listWholeSlots()}
	f.stats.WholeSlots += uint64(len(extent.WholeSlots))
	s.groups.takeReading()
	if sentBytes := f.sendTransactional(s, records, extent); s.groups.hasExhaustedCredit {
		s.groups.loadAheadBytes = min(sentBytes, (maxGroupBytes-sentBytes)/4)
	}
	f.scheduleLoad(s)
}

// sendTransactional sends records in one update, which ends the turn of s, and returns their size.
func (f *Feed) sendTransactional(s *stream, records []record.Record, extent wire.GroupExtent) (sentBytes int) {
	selected := f.startSelection(s, 0, purpose{})
	selected.extent = extent
	for index := range records {
		records[index].Transactional = true
		f.addRecord(&selected, &records[index], wire.ValueIncluded)
	}
	f.sendSelection(&selected)
	s.groups.turnBytes = s.client.credit.sentBytes + uint64(selected.creditBytes)
	if s.groups.hasExhaustedCredit = s.client.credit.getRemaining(f.config.CreditBytes) <= 0; s.groups.hasExhaustedCredit {
		s.client.changeShareBytes = selected.creditBytes
	}
	return selected.creditBytes
}

// serveConsistentRead is serveRead, for an atomic request only once the slots of its tagged keys are consistent.
func (f *Feed) serveConsistentRead(connection eventloop.Connection, request *wire.Read, arrivalTime time.Duration, barrierCount int) {
	isInconsistent := func(key string) bool { return ring.HasTag(key) && !f.replica.IsSlotConsistent(ring.HashKey(key)) }
	if !request.IsAtomic || !slices.ContainsFunc(request.Keys, isInconsistent) {
		f.serveRead(connection, request, arrivalTime)
		return
	}
	f.openReads++
	f.runBarrier(request.Span, wire.BarrierRequired, func(isCompleted bool) {
		if f.openReads--; isCompleted && barrierCount > 0 {
			f.serveConsistentRead(connection, request, arrivalTime, barrierCount-1)
		} else {
			refuseRead(connection, request, wire.StatusUnavailable)
		}
	})
}

// continuesGroup reports whether a reply that is excessBytes past its limit still takes the key after index.
func continuesGroup(request *wire.Read, index, excessBytes int) bool {
	return request.IsAtomic && index+1 < len(request.Keys) && excessBytes < maxReadExcessBytes &&
		ring.HasTag(request.Keys[index]) && ring.HashKey(request.Keys[index]) == ring.HashKey(request.Keys[index+1])
}
