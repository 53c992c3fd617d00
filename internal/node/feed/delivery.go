package feed

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// change is a key that waits to be sent.
type change struct {
	key string
	// barrierStart is the start of a barrier that completed before the key changed.
	// Until the key is sent, the stream's watermark must not pass it.
	barrierStart time.Duration
	// sequence is the change's number in the history.
	sequence uint64
	handle   storage.Handle
	// anchorTag identifies the anchor of the record that the change saved.
	anchorTag wire.AnchorTag
	// isBroadcast is described at maxDirectStreamCount.
	isBroadcast bool
}

// round holds what the subscribers of a change share. A round begins with each callback that
// sends changes, during which the store stays the same, and with each new subscription.
type round struct {
	id uint64
	// queuedKeys holds, by slot, keys that every subscriber has queued since the round began.
	queuedKeys [256]struct {
		roundID uint64
		key     string
	}
	// encodings locates in buffer, by sequence, the changes that the round has read from the store.
	encodings [1024]encoding
	buffer    []byte
}

type encoding struct {
	roundID, sequence       uint64
	start, end, creditBytes int32
	omitsAnchor             bool
}

func (f *Feed) startRound() {
	f.round.id++
	f.round.buffer = f.round.buffer[:0]
}

// HandleSaved reports that the saved record of key has changed. The node must call it
// before it completes a barrier that covers the change. The Feed retains key. handle may be zero.
func (f *Feed) HandleSaved(slot ring.Slot, key string, handle storage.Handle) {
	f.HandleSavedDelta(slot, key, handle, record.Version{})
}

// HandleSavedDelta is HandleSaved with the record.Header.GetFollowedAnchor of the saved record.
func (f *Feed) HandleSavedDelta(slot ring.Slot, key string, handle storage.Handle, anchorVersion record.Version) {
	changed := change{key: key, handle: handle, anchorTag: wire.ComputeAnchorTag(anchorVersion)}
	changed.sequence = f.history.add(recentChange{key: key, slot: slot, time: f.loop.GetTimeUpperBound(), logEntry: f.store.GetHead().Entry, anchorTag: changed.anchorTag})
	if f.subscriptions.count == 0 {
		return
	}
	queued := &f.round.queuedKeys[int(slot)%len(f.round.queuedKeys)]
	if queued.roundID == f.round.id && queued.key == key {
		return
	}
	queued.roundID, queued.key = f.round.id, key
	for subscribers := range f.subscriptions.listStreamSets(slot, key) {
		changed.isBroadcast = len(subscribers) > maxDirectStreamCount
		for _, subscriber := range subscribers {
			if subscriber.span.Contains(slot) {
				f.markChanged(subscriber, changed)
			}
		}
	}
}

func (f *Feed) scheduleFlush(c *client) {
	if c.send.isDirect || c.credit.getRemaining(f.config.CreditBytes) <= 0 {
		return
	}
	// A task that has work left is already scheduled for the next batch.
	if f.sendQueue.isEmpty() {
		f.flushTask.Defer()
	}
	f.sendQueue.addClient(c)
}

// flushChanges sends one batch to each client that has changes, in the order of the sendQueue,
// until it has done a slice of work. It never waits for more: changes come in the
// batches in which the node took its writes, which grow with the load. See journal/decisions/delivery.md.
func (f *Feed) flushChanges() {
	startTime, byteLimit := f.loop.Now(), f.stats.SentBytes+uint64(f.config.CreditBytes)
	f.startRound()
	f.sendQueue.startSlice(countExtraClients(f.flushYieldTime, startTime))
	f.flushYieldTime = 0
	for remainingKeys := 8 * f.config.SliceKeys; remainingKeys > 0 && f.stats.SentBytes < byteLimit; {
		c := f.sendQueue.takeClient()
		if c == nil {
			break
		}
		keyCount, hasMore := f.flushClient(c, startTime)
		remainingKeys -= keyCount
		if hasMore && c.credit.getRemaining(f.config.CreditBytes) > 0 {
			f.sendQueue.addClient(c)
		}
	}
	if !f.sendQueue.isEmpty() {
		f.flushYieldTime = f.loop.Now()
		f.flushTask.Yield()
	}
}

// flushClient sends changes of every stream of c, and at least every MinHeartbeat
// the watermarks of the unchanged ones.
func (f *Feed) flushClient(c *client, now time.Duration) (keyCount int, hasMore bool) {
	needsProgress := now-c.progressTime >= f.config.MinHeartbeat
	if needsProgress {
		c.progressTime = now
	}
	// refreshBarrier may remove the stream that it is given.
	for _, s := range slices.Backward(f.listFlushedStreams(c, needsProgress)) {
		if needsProgress || len(s.changes) > 0 {
			f.refreshBarrier(s)
		}
	}
	// Equal shares keep one busy stream from starving the others.
	streamCredit := max(f.config.CreditBytes/max(len(c.streams), 1), 1)
	for _, s := range f.listFlushedStreams(c, needsProgress) {
		if !needsProgress && len(s.changes) == 0 {
			continue
		}
		keyCount += f.addChanges(s, min(streamCredit, c.credit.getRemaining(f.config.CreditBytes)), needsProgress)
		hasMore = hasMore || len(s.changes) > 0
	}
	c.send.hasDirectChange = c.send.hasDirectChange && hasMore
	if hasMore {
		// The stream that found no credit left goes earlier next time.
		moveFirstToEnd(f.listFlushedStreams(c, needsProgress))
	}
	if c.deactivateStreams(); needsProgress {
		f.addSharedWatermark(c)
	}
	if keyCount > 0 {
		c.deliveryTime, c.isPaced = now, false
		c.deliveryTask.Stop()
	}
	f.sendBatch(c)
	for index := 0; index < len(c.activeStreams) && c.alignedCount > 0; index++ {
		if s := c.activeStreams[index]; len(s.groups.waiting) > 0 {
			s.groups.isDue = true
			f.scheduleGroups(s)
		}
	}
	return keyCount, hasMore
}

func moveFirstToEnd(streams []*stream) {
	first := streams[0]
	streams[copy(streams, streams[1:])] = first
}

// addChanges moves the oldest changes of s into the batch, and returns their count.
func (f *Feed) addChanges(s *stream, creditBytes int, needsProgress bool) int {
	selected := f.startSelection(s, creditBytes, purpose{})
	count := 0
	for ; count < min(len(s.changes), f.config.SliceKeys) && selected.remainingBytes > 0; count++ {
		next := &s.changes[count]
		f.addChangeCost(s, -wire.ComputeWatchCost(next.key))
		if s.isIndexed {
			delete(s.changedKeys, next.key)
		}
		if len(selected.missing) == 0 {
			selected.barrierStart = next.barrierStart
		}
		f.selectChange(&selected, next)
	}
	if count == len(s.changes) {
		if s.isIndexed && cap(s.changes) > 2*f.config.SliceKeys {
			// Neither a slice nor a map shrinks after a backlog.
			s.changes, s.changedKeys = nil, map[string]bool{}
		}
		s.changes, s.isIndexed = s.changes[:0], false
	} else {
		s.changes = s.changes[count:]
	}
	f.startDiskRead(&selected)
	if selected.recordCount > 0 || needsProgress && !f.isShared(s) {
		f.addUpdate(&selected)
	}
	return count
}

// selectChange reads and encodes the record of next once in a round, however many streams send it.
func (f *Feed) selectChange(selected *selection, next *change) {
	shared := &f.round.encodings[next.sequence%uint64(len(f.round.encodings))]
	if shared.roundID != f.round.id || shared.sequence != next.sequence || selected.stream.groups.isHoldingSlot(next.key) ||
		shared.omitsAnchor && !selected.stream.takesDeltas(next.key) {
		saved, hasValue := f.store.PeekSaved(next.handle, next.key)
		presence, creditBytes := wire.ValueIncluded, computeRecordBytes(saved.Key, saved.ValueLength)
		if f.canOmitAnchor(next.anchorTag, &saved) && selected.stream.takesDeltas(next.key) {
			presence, creditBytes = wire.AnchorOmitted, creditBytes-getOmittedCredit(&saved)
		}
		if presence == wire.ValueIncluded && (!hasValue || f.isLarge(&saved)) || selected.stream.isTransactional(&saved) {
			// The copy escapes, so that saved stays on the stack.
			f.selectRecord(selected, new(saved), hasValue)
			return
		}
		start := len(f.round.buffer)
		f.round.buffer = wire.AppendFeedRecord(f.round.buffer, &saved, presence)
		*shared = encoding{
			roundID: f.round.id, sequence: next.sequence, start: int32(start), end: int32(len(f.round.buffer)),
			creditBytes: int32(creditBytes), omitsAnchor: presence == wire.AnchorOmitted,
		}
	}
	f.records = append(f.records, f.round.buffer[shared.start:shared.end]...)
	f.countRecord(selected, next.key, int(shared.creditBytes))
}
