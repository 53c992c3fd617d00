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
// one instant, and sends them in one update, whatever their size. See journal/decisions/atomic-commits.md.
const (
	// maxGroupBytes keeps an update under wire.MaxMessageBytes. Past it the stream ends, and the view loads the keys in pages.
	maxGroupBytes = 12 << 20
	// maxReadBarriers bounds the barriers that a plain read runs to find its slots consistent.
	maxReadBarriers = 8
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
}

// groupQueue holds the groups of one stream.
type groupQueue struct {
	// waiting is oldest first. reading holds the groups whose values are being read; later ones wait for them.
	waiting, reading []*group
	groupsBySlot     map[ring.Slot]*group
	queuedKeys       map[string]bool
	// hasChange and barrierStart summarize those of all groups.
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
	// exhaustingBytes is the size of that update if it hasExhaustedCredit, until advanceLoadsAhead has used it.
	exhaustingBytes int
}

// isGrouped reports whether saved goes with the group of its slot. A purge erases the flag, so
// an absent key may have been deleted by a commit, and any tagged key created again after one.
func (s *stream) isGrouped(saved *record.Record) bool {
	return saved.Grouped || saved.Version.IsZero() && ring.HasTag(saved.Key) || s.groups.isHoldingSlot(saved.Key)
}

// isHoldingSlot reports whether key has a tag, and its slot a group that is not sent yet.
func (q *groupQueue) isHoldingSlot(key string) bool {
	if len(q.waiting)+len(q.reading) == 0 || !ring.HasTag(key) {
		return false
	}
	slot := ring.HashKey(key)
	return q.groupsBySlot[slot] != nil || slices.ContainsFunc(q.reading, func(read *group) bool { return read.slot == slot })
}

// HandleGroupedSaved is HandleSaved for a grouped record.
func (f *Feed) HandleGroupedSaved(slot ring.Slot, key string) {
	f.history.add(recentChange{key: key, slot: slot, time: f.loop.Now(), logEntry: f.store.GetHead().Entry})
	for subscribers := range f.subscriptions.listStreamSets(key) {
		for _, s := range subscribers {
			switch {
			case s.isClosed || !s.span.Contains(slot):
			case len(s.groups.queuedKeys) >= f.config.MaxChangedKeys+record.MaxCommitKeys:
				f.stats.Overflows++
				f.failStream(s, wire.StatusOverloaded)
			default:
				f.queueGrouped(s, key, purpose{barrierStart: s.barrierStart})
			}
		}
	}
}

func (f *Feed) queueGrouped(s *stream, key string, reason purpose) {
	s.activate()
	q, slot := &s.groups, ring.HashKey(key)
	if q.groupsBySlot == nil {
		q.groupsBySlot, q.queuedKeys = map[ring.Slot]*group{}, map[string]bool{}
	}
	target := q.groupsBySlot[slot]
	if target == nil {
		target = &group{slot: slot}
		q.groupsBySlot[slot], q.waiting = target, append(q.waiting, target)
	}
	if !q.queuedKeys[key] {
		q.queuedKeys[key], target.keys = true, append(target.keys, key)
	}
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

// selectGrouped is selectRecord for a record that goes with its group.
func (f *Feed) selectGrouped(selected *selection, saved *record.Record) {
	q := &selected.stream.groups
	isQueued := q.queuedKeys[saved.Key]
	if f.queueGrouped(selected.stream, saved.Key, selected.purpose); selected.load != nil && !isQueued {
		byteCount := computeRecordBytes(saved.Key, saved.ValueLength)
		selected.remainingBytes -= byteCount
		q.groupsBySlot[ring.HashKey(saved.Key)].loadBytes += byteCount
	}
}

// loadQueuedKeys lets the waiting groups of s serve the keys that its started load has yet to send, which adds no bytes to them.
func (f *Feed) loadQueuedKeys(s *stream) {
	if len(s.loads) == 0 || !s.loads[0].isStarted || s.loads[0].Operation.HasPrefixes() {
		return
	}
	current := s.loads[0]
	current.Keys = slices.DeleteFunc(current.Keys, func(held wire.KeyVersion) bool {
		isQueued := s.groups.queuedKeys[held.Key]
		if isQueued {
			f.queueGrouped(s, held.Key, purpose{load: current})
		}
		return isQueued
	})
}

func (q *groupQueue) addToSummary(added *group) {
	if added.hasChange && (!q.hasChange || added.barrierStart < q.barrierStart) {
		q.hasChange, q.barrierStart = true, added.barrierStart
	}
}

func (f *Feed) scheduleGroups(s *stream) {
	q := &s.groups
	switch {
	case len(q.waiting) == 0 || q.isScheduled || q.reading != nil || s.client.credit.getRemaining(f.config.CreditBytes) <= 0:
	case s.tickInterval > 0 && !q.isDue && len(q.queuedKeys) < f.config.SliceKeys:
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
	takeGroup := func(next *group) bool {
		if 2*totalBytes >= creditBytes || len(records) >= f.config.SliceKeys {
			hasMore = true
			return false
		}
		if !f.replica.IsSlotConsistent(next.slot) {
			f.awaitConsistency(s)
			return false
		}
		delete(q.groupsBySlot, next.slot)
		for _, key := range next.keys {
			delete(q.queuedKeys, key)
			saved, _ := f.store.PeekSaved(0, key)
			records, totalBytes = append(records, saved), totalBytes+computeRecordBytes(key, saved.ValueLength)+len(saved.Owner.Name)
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
	missing := slices.DeleteFunc(slices.Clone(records), func(saved record.Record) bool { return saved.Describes(saved.Value) })
	switch {
	case totalBytes > maxGroupBytes:
		f.stats.Overflows++
		f.failStream(s, wire.StatusOverloaded)
	case len(missing) > 0:
		f.readGroupValues(s, records, missing, totalBytes)
	case len(records) > 0:
		if f.finishGroups(s, records); hasMore {
			f.scheduleGroups(s)
		}
	}
}

// readGroupValues sends records once it has the values of missing, which are those of them that lack one.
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
				if !records[index].Describes(records[index].Value) {
					records[index], missing = missing[0], missing[1:]
				}
			}
			f.finishGroups(s, records)
		}
	})
}

func (f *Feed) requeueGroups(s *stream) {
	for _, stale := range s.groups.takeReading() {
		for _, key := range stale.keys {
			if stale.hasChange {
				f.queueGrouped(s, key, purpose{barrierStart: stale.barrierStart})
			}
			for _, waiting := range stale.loads {
				f.queueGrouped(s, key, purpose{load: waiting})
			}
		}
	}
}

// takeReading ends every wait for the groups in reading, and returns them.
func (q *groupQueue) takeReading() []*group {
	taken := q.reading
	q.reading, q.hasChange = nil, false
	for _, finished := range taken {
		for _, waiting := range finished.loads {
			waiting.deferredCount--
		}
	}
	for _, remaining := range q.waiting {
		q.addToSummary(remaining)
	}
	return taken
}

// finishGroups sends records, which are those of the groups in reading.
func (f *Feed) finishGroups(s *stream, records []record.Record) {
	s.groups.takeReading()
	selected := f.startSelection(s, 0, purpose{})
	for index := range records {
		records[index].Grouped = true
		f.addRecord(&selected, &records[index], wire.ValueIncluded)
	}
	f.sendSelection(&selected)
	s.groups.turnBytes = s.client.credit.sentBytes + uint64(selected.creditBytes)
	if s.groups.hasExhaustedCredit = s.client.credit.getRemaining(f.config.CreditBytes) <= 0; s.groups.hasExhaustedCredit {
		s.client.changeShareBytes, s.groups.exhaustingBytes = selected.creditBytes, selected.creditBytes
	}
	f.scheduleLoad(s)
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
	return request.IsAtomic && index+1 < len(request.Keys) && excessBytes < record.MaxCommitBytes &&
		ring.HasTag(request.Keys[index]) && ring.HashKey(request.Keys[index]) == ring.HashKey(request.Keys[index+1])
}
