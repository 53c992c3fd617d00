package feed

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// maxStreamsPerClient is the limit past which a stream ends with StatusOverloaded.
const maxStreamsPerClient = 1 << 13

// stream feeds one view the changes of one span.
type stream struct {
	client   *client
	span     ring.Span
	isClosed bool
	// isActive is set while the stream is in client.activeStreams.
	isActive bool
	// changes queues the changed keys, oldest first. While isIndexed, changedKeys holds
	// them too, and no key is added twice. A stream that keeps up needs no index.
	isIndexed bool
	changes   []change
	// changeCost is their sum of wire.ComputeWatchCost.
	changeCost int
	// barrierStart is the replica's barrier when the stream last looked. Every
	// change that the barrier covers has been queued.
	barrierStart time.Duration
	changedKeys  map[string]bool
	// survivesOverflow is set by wire.SurviveOverflow. Once hasDroppedChanges, droppedBarrierStart is the barrierStart of the first dropped change.
	survivesOverflow, hasDroppedChanges bool
	droppedBarrierStart                 time.Duration
	// tickTime and tickInterval are copied from the last SetTick.
	tickTime, tickInterval time.Duration

	id, incarnation uint64
	keys, prefixes  map[string]bool

	groups    groupQueue
	diskReads []*purpose
	// largeValues wait for the client's credit for them. largeChanges holds the keys of those that are changes.
	largeValues  deque.Deque[largeValue]
	largeChanges map[string]bool
	// isSendingLargeValues is set while the stream is in Feed.largeValueStreams.
	isSendingLargeValues bool

	// cursors are the positions of the voters' logs at cursorTime. They are sent, and become
	// nil, once the watermark has passed that time.
	cursors       []wire.LogPosition
	cursorTime    time.Duration
	isHistoryLost bool

	// loads holds the open requests whose subscriptions have been applied. openRequestCount includes the others.
	loads                            []*load
	openRequestCount                 int
	startedRequest, completedRequest uint64
	// isLoading is set while the stream is in Feed.loadingStreams.
	isLoading bool
}

// purpose says why a record that was not ready at once is sent.
type purpose struct {
	// load is the load that needs the record, or nil if it is a change.
	load *load
	// barrierStart is copied from the oldest change that needs the record.
	barrierStart time.Duration
}

// getWatermark returns the start of the last barrier whose changes have all been sent.
func (s *stream) getWatermark() time.Duration {
	watermark := s.barrierStart
	if s.hasDroppedChanges {
		watermark = min(watermark, s.droppedBarrierStart)
	}
	if s.groups.hasChange {
		watermark = min(watermark, s.groups.barrierStart)
	}
	if len(s.changes) > 0 {
		watermark = min(watermark, s.changes[0].barrierStart)
	}
	for _, read := range s.diskReads {
		if read.load == nil {
			watermark = min(watermark, read.barrierStart)
		}
	}
	for index := range s.largeValues.Len() {
		if waiting := s.largeValues.At(index); waiting.load == nil {
			return min(watermark, waiting.barrierStart)
		}
	}
	return watermark
}

// takeCursors returns the cursors that watermark has made valid, if there are new ones.
// A write that a voter exposed before its log reached a position that this node had seen at
// cursorTime was saved before that time, so any barrier that started later covers it.
// For example, this node has seen B's log at entry 900 at 10:00:00. A watermark of 10:00:01 then covers all that B exposed
// up to entry 900. If the view moves to B, B sends only the watched keys that changed after that entry.
func (f *Feed) takeCursors(s *stream, watermark time.Duration) (valid []wire.LogPosition) {
	if watermark > s.cursorTime {
		valid, s.cursors = s.cursors, nil
	}
	if s.cursors == nil && s.client.progressTime-s.cursorTime >= f.config.MaxHeartbeat/2 {
		s.cursors = f.replica.ListLogPositions(s.span.First)
		s.cursorTime = f.loop.Now()
	}
	return valid
}

func (f *Feed) findStream(connection eventloop.Connection, id uint64) *stream {
	if owner := f.clientsByConnection[connection]; owner != nil {
		return owner.streamsByID[id]
	}
	return nil
}

func (f *Feed) openStream(connection eventloop.Connection, request *wire.OpenStream) {
	owner := f.findOrAddClient(connection)
	if duplicate := owner.streamsByID[request.StreamID]; duplicate != nil {
		f.failStream(duplicate, wire.StatusInvalid)
		return
	}
	owner.addReading(request.ClientTime, f.loop.Now())
	opened := &stream{
		client: owner, id: request.StreamID, incarnation: request.Incarnation, span: request.Span,
		keys: map[string]bool{}, prefixes: map[string]bool{}, changedKeys: map[string]bool{}, largeChanges: map[string]bool{},
	}
	if owner.streams = append(owner.streams, opened); len(owner.streams) == 1 {
		f.streamingCount++
	}
	owner.streamsByID[opened.id] = opened
	f.stats.Streams++
	if len(owner.streams) > maxStreamsPerClient {
		f.failStream(opened, wire.StatusOverloaded)
	} else if f.refreshBarrier(opened) {
		opened.cursors = f.replica.ListLogPositions(opened.span.First)
		opened.cursorTime = f.loop.Now()
		owner.heartbeatInterval = f.getMinHeartbeat(owner)
		f.addUpdate(new(f.startSelection(opened, 0, purpose{})))
		f.sendBatch(owner)
	}
}

// refreshBarrier updates s.barrierStart, or ends s and reports false if the node no longer serves it.
func (f *Feed) refreshBarrier(s *stream) bool {
	invariant.Check(len(f.batch.Updates) == 0, "barrier of a stream refreshed with unsent updates")
	if s.isClosed {
		return false
	}
	start, isServing := f.getStreamBarrierStart(s)
	if !isServing {
		f.failStream(s, wire.StatusWrongNode)
		return false
	}
	s.barrierStart = start
	return true
}

// failStream closes s and tells its client why.
func (f *Feed) failStream(s *stream, status wire.Status) {
	f.closeStream(s)
	s.client.connection.Send(&wire.FeedBatch{
		Updates:        []wire.StreamUpdate{{StreamID: s.id, Status: status}},
		NextBatchDelay: f.config.MaxHeartbeat,
	})
}

// closeStream leaves the subscriptions of s, which may be many, to later slices.
func (f *Feed) closeStream(s *stream) {
	s.isClosed = true
	f.unsentChangeCost, s.changeCost = f.unsentChangeCost-s.changeCost, 0
	s.changes, s.changedKeys, s.largeChanges, s.loads = nil, nil, nil, nil
	s.largeValues.Clear()
	if s.groups.awaitsPinning {
		f.pinningStreams = removeElement(f.pinningStreams, s)
	}
	f.releaseParts(s)
	s.groups = groupQueue{}
	f.setTick(s, 0, 0)
	if s.client.streams = removeElement(s.client.streams, s); len(s.client.streams) == 0 {
		f.streamingCount--
	}
	s.client.activeStreams = removeElement(s.client.activeStreams, s)
	delete(s.client.streamsByID, s.id)
	f.stats.Streams--
	f.closedStreams = append(f.closedStreams, s)
	f.loadTask.Defer()
}

// markChanged queues changed, whose barrierStart it sets, for s.
func (f *Feed) markChanged(s *stream, changed change) {
	if s.isClosed {
		return
	}
	s.activate()
	c, queuedCount := s.client, len(s.changes)
	if !changed.isBroadcast && !c.send.hasDirectChange {
		if c.send.hasDirectChange = true; c.send.isDue {
			f.sendQueue.addClient(c)
		}
	}
	if queuedCount > 0 && (s.changes[queuedCount-1].key == changed.key ||
		(s.isIndexed || !c.send.isDirect || queuedCount >= f.config.SliceKeys) && !s.indexChange(changed.key)) {
		return
	}
	if queuedCount+s.largeValues.Len() >= f.config.MaxChangedKeys ||
		f.unsentChangeCost >= f.config.MaxUnsentChanges && s.changeCost > f.config.MaxUnsentChanges/f.stats.Streams {
		f.handleOverflow(s, changed.key)
		return
	}
	changed.barrierStart = s.barrierStart
	s.changes = append(s.changes, changed)
	f.addChangeCost(s, wire.ComputeWatchCost(changed.key))
	if queuedCount == 0 || queuedCount+1 == f.config.SliceKeys {
		f.scheduleDelivery(s)
	}
}

func (f *Feed) addChangeCost(s *stream, cost int) {
	s.changeCost += cost
	f.unsentChangeCost += cost
}

// handleOverflow ends s, or drops the change of key, for which s has no capacity.
func (f *Feed) handleOverflow(s *stream, key string) {
	if !s.hasDroppedChanges {
		f.stats.Overflows++
		s.hasDroppedChanges, s.droppedBarrierStart = true, s.barrierStart
	}
	if delete(s.changedKeys, key); !s.survivesOverflow {
		f.failStream(s, wire.StatusOverloaded)
	}
}

// indexChange reports whether key is not queued yet, and then adds it to the index.
func (s *stream) indexChange(key string) bool {
	if !s.isIndexed {
		s.isIndexed = true
		for _, queued := range s.changes {
			s.changedKeys[queued.key] = true
		}
	}
	if s.changedKeys[key] {
		return false
	}
	s.changedKeys[key] = true
	return true
}
