package feed

import (
	"time"

	"github.com/helmsgate/ringkv/internal/clock"
	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// Limits past which a stream ends with StatusOverloaded.
const (
	maxStreamsPerClient = 1 << 13
	maxSubscriptions    = 1 << 24
)

// client is a connection that has opened a stream. Its streams share its credit.
type client struct {
	connection  eventloop.Connection
	streams     []*stream
	streamsByID map[uint64]*stream

	// sentBytes is the credit used so far. The client has been asked to return it
	// up to requestedBytes, and has returned it up to receivedBytes.
	sentBytes, requestedBytes, receivedBytes uint64
	// readingBytes is the credit reserved for disk reads.
	readingBytes int

	// The client's clock had passed clientTime when the loop's was at pullTime.
	clientTime, pullTime time.Duration
	pullRequestTime      time.Duration

	heartbeatInterval, heartbeatDeadline time.Duration
	// progressTime is when a batch last had an update for every stream.
	progressTime time.Duration
	// isChanged is set while the client is in Feed.changedClients.
	isChanged bool
}

// stream feeds one view the changes of one span.
type stream struct {
	client      *client
	id          uint64
	incarnation uint64
	span        ring.Span
	isClosed    bool

	keys, prefixes map[string]bool

	// changes queues the changed keys once each, oldest first. changedKeys holds those
	// that were queued behind unindexedChangeCount others.
	changes     []change
	changedKeys map[string]bool
	// hasIndexedChanges saves the cache miss of looking into an empty changedKeys.
	hasIndexedChanges bool
	diskReads         []*diskRead
	// barrierStart is the replica's barrier when the stream last looked. Every
	// change that the barrier covers has been queued.
	barrierStart time.Duration

	// loads holds the open requests. The first subscribedCount have changed the subscriptions.
	loads                            []*load
	subscribedCount                  int
	startedRequest, completedRequest uint64
	// isLoading is set while the stream is in Feed.loadingStreams.
	isLoading bool
}

// unindexedChangeCount is the length up to which searching a queue beats hashing.
// A stream that keeps up rarely has more changes.
const unindexedChangeCount = 8

// change is a key that waits to be sent.
type change struct {
	key string
	// barrierStart is the start of a barrier that completed before the key changed.
	// Until the key is sent, the stream's watermark must not pass it.
	barrierStart time.Duration
}

// getCredit returns the bytes that may be sent to c, if limit may be in flight.
func (c *client) getCredit(limit int) int {
	return limit - int(c.sentBytes-c.receivedBytes) - c.readingBytes
}

// convertTime returns a time on the client's clock that is no later than loopTime.
func (c *client) convertTime(loopTime time.Duration) time.Duration {
	offset := loopTime - c.pullTime
	return c.clientTime + offset - clock.GetDurationError(offset)
}

// getWatermark returns the start of the last barrier whose changes have all been sent.
func (s *stream) getWatermark() time.Duration {
	watermark := s.barrierStart
	if len(s.changes) > 0 {
		watermark = min(watermark, s.changes[0].barrierStart)
	}
	for _, read := range s.diskReads {
		if read.load == nil {
			watermark = min(watermark, read.barrierStart)
		}
	}
	return watermark
}

func (f *Feed) findStream(connection eventloop.Connection, id uint64) *stream {
	if owner := f.clientsByConnection[connection]; owner != nil {
		return owner.streamsByID[id]
	}
	return nil
}

func (f *Feed) openStream(connection eventloop.Connection, request *wire.OpenStream) {
	owner := f.clientsByConnection[connection]
	if owner == nil {
		owner = &client{connection: connection, streamsByID: map[uint64]*stream{}}
		f.clientsByConnection[connection] = owner
		f.clients = append(f.clients, owner)
	}
	if duplicate := owner.streamsByID[request.StreamID]; duplicate != nil {
		f.failStream(duplicate, wire.StatusInvalid)
		return
	}
	owner.clientTime, owner.pullTime = request.ClientTime, f.loop.Now()
	opened := &stream{
		client: owner, id: request.StreamID, incarnation: request.Incarnation, span: request.Span,
		keys: map[string]bool{}, prefixes: map[string]bool{}, changedKeys: map[string]bool{},
	}
	owner.streams = append(owner.streams, opened)
	owner.streamsByID[opened.id] = opened
	f.stats.Streams++
	if len(owner.streams) > maxStreamsPerClient {
		f.failStream(opened, wire.StatusOverloaded)
	} else if f.refreshBarrier(opened) {
		owner.heartbeatInterval = f.getMinHeartbeat()
		f.addUpdate(opened, nil)
		f.sendBatch(owner)
	}
}

// refreshBarrier updates s.barrierStart, or ends s and reports false if the node
// no longer serves it. No batch may be under construction.
func (f *Feed) refreshBarrier(s *stream) bool {
	if s.isClosed {
		return false
	}
	start, isServing := f.getBarrierStart(s.incarnation, s.span)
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
	s.changes, s.changedKeys, s.loads, s.subscribedCount = nil, nil, nil, 0
	s.client.streams = removeElement(s.client.streams, s)
	delete(s.client.streamsByID, s.id)
	f.stats.Streams--
	f.closedStreams = append(f.closedStreams, s)
	f.loadTask.Defer()
}

func (f *Feed) handleStreamRequest(s *stream, request *wire.StreamRequest) {
	if status := f.checkStreamRequest(s, request); status != wire.StatusOK {
		f.failStream(s, status)
		return
	}
	f.addLoad(s, request)
}

// applySubscription changes what s watches, and queues the replay that request asks for.
func (f *Feed) applySubscription(s *stream, request *load) {
	switch request.Operation {
	case wire.WatchKeys:
		for _, held := range request.Keys {
			f.subscriptions.addKey(s, held.Key)
		}
	case wire.UnwatchKeys:
		for _, held := range request.Keys {
			f.subscriptions.removeKey(s, held.Key)
		}
		request.Keys = nil
	case wire.WatchPrefix, wire.ReconcilePrefix:
		f.subscriptions.addPrefix(s, request.Prefix)
	case wire.UnwatchPrefix:
		f.subscriptions.removePrefix(s, request.Prefix)
	case wire.LoadKeys:
	}
	if request.ReplayAge > 0 {
		f.history.visitSince(request.arrivalTime-request.ReplayAge, s.span, func(key string) {
			// The replay is optional, so it must not overflow the stream.
			if len(s.changes) < f.config.MaxChangedKeys/2 && f.subscriptions.isWatching(s, key) {
				f.markChanged(s, key)
			}
		})
	}
}

func (f *Feed) checkStreamRequest(s *stream, request *wire.StreamRequest) wire.Status {
	if request.Operation > wire.UnwatchPrefix || len(request.Keys) > wire.MaxKeysPerRequest ||
		len(s.loads) >= wire.MaxOpenStreamRequests {
		return wire.StatusInvalid
	}
	for _, held := range request.Keys {
		if !s.span.Contains(ring.HashKey(held.Key)) {
			return wire.StatusInvalid
		}
	}
	isRemoval := request.Operation == wire.UnwatchKeys || request.Operation == wire.UnwatchPrefix
	if !isRemoval && f.subscriptions.count >= maxSubscriptions {
		return wire.StatusOverloaded
	}
	return wire.StatusOK
}

func (f *Feed) handlePull(sender *client, pull *wire.FeedPull) {
	sender.receivedBytes = min(max(sender.receivedBytes, pull.ReceivedBytes), sender.sentBytes)
	sender.clientTime, sender.pullTime = pull.ClientTime, f.loop.Now()
	f.resumeStreams(sender)
}

// resumeStreams schedules the work of c that may have waited for credit.
func (f *Feed) resumeStreams(c *client) {
	for _, s := range c.streams {
		if len(s.changes) > 0 {
			f.scheduleFlush(c)
		}
		f.scheduleLoad(s)
	}
}

func (s *stream) isChanged(key string) bool {
	for _, queued := range s.changes[:min(len(s.changes), unindexedChangeCount)] {
		if queued.key == key {
			return true
		}
	}
	return s.hasIndexedChanges && s.changedKeys[key]
}

func (f *Feed) markChanged(s *stream, key string) {
	if s.isClosed || len(s.changes) > 0 && s.isChanged(key) {
		return
	}
	if len(s.changes) >= f.config.MaxChangedKeys {
		f.stats.Overflows++
		f.failStream(s, wire.StatusOverloaded)
		return
	}
	if len(s.changes) >= unindexedChangeCount {
		s.changedKeys[key] = true
		s.hasIndexedChanges = true
	}
	s.changes = append(s.changes, change{key: key, barrierStart: s.barrierStart})
	f.scheduleFlush(s.client)
}
