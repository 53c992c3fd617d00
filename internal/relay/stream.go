package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

const (
	// streamOverheadBytes approximates an empty stream in the gate and the feed, and heldOverheadBytes a held message without its keys.
	streamOverheadBytes, heldOverheadBytes = 1536, 192
	// subscriptionCopies counts the tables that have each subscription: the gate's, and two of the feed.
	subscriptionCopies = 3
	// barrierMargin exceeds the error by which a node converts the start of a barrier that follows a reading of the relay's clock.
	barrierMargin = 500 * time.Microsecond
	// A barrier costs two nodes a pull, and the watermark advances without it too. So the barriers of a range are this far apart, for each
	// range of the ring: a relay starts at most 4,000 a second after a failover, and 500 for the first loads of new clients.
	requiredBarrierGap, optionalBarrierGap = 250 * time.Microsecond, 2 * time.Millisecond
	// busyRequestCount held requests make a relay busy.
	busyRequestCount = 256
)

// stream is the gate's part of a stream.
type stream struct {
	client          *client
	id, incarnation uint64
	span            ring.Span
	// subscriptions is as of the last request that has arrived. The cache has a reference for each.
	subscriptions map[watchTarget]bool
	// subscriptionBytes is their part of gate.streamBytes.
	subscriptionBytes int64
	held              deque.Deque[heldMessage]
	isOpenInFeed      bool
	// While it has held messages, the stream is at heapIndex of the heap for its wait, and at queueIndex of rangeQueue.streams.
	wait                  wait
	heap                  *waitHeap
	heapIndex, queueIndex int
}

// heldMessage is a message that the feed has yet to get.
type heldMessage struct {
	message     wire.Message
	arrivalTime time.Duration
	byteCount   int64
	// loadedCount of a request's keys or prefixes are known to be loaded.
	loadedCount int
}

func newHeldMessage(message wire.Message, arrivalTime time.Duration) heldMessage {
	held := heldMessage{message: message, arrivalTime: arrivalTime, byteCount: heldOverheadBytes}
	if request, isRequest := message.(*wire.StreamRequest); isRequest {
		for _, named := range request.Keys {
			held.byteCount += watchTarget{name: named.Key}.computeBytes()
		}
	}
	return held
}

// rangeQueue holds the streams that wait for one range.
type rangeQueue struct {
	streams []*stream
	// Each of them is also in one of these, or in gate.keyWaits. optionalWaits has those with wait.endsIfStale.
	watermarkWaits, optionalWaits waitHeap
	prefixWaits                   loadWaits
	// nodeLimit is the last result of checkNodeLimit.
	nodeLimit wire.WatchLimit
	isDue     bool
	// Requests that arrived from firstArrival to lastArrival need a barrier that has not been started. Both are zero if there is none.
	firstArrival, lastArrival time.Duration
	// barrierTime is when the last barrier was started, and gap is the shortest that one of those requests allows.
	barrierTime, gap time.Duration
	// isListing says that a stream has waited for the load of a prefix. listedTime is when the last such load ended.
	isListing  bool
	listedTime time.Duration
}

// findLoadingRequest returns the first held message if that waits for the cache to load what it subscribes to, or else nil.
func (s *stream) findLoadingRequest() *wire.StreamRequest {
	if s.held.Len() == 0 {
		return nil
	}
	if request, isRequest := s.held.Front().message.(*wire.StreamRequest); isRequest && request.Operation.IsAddition() && s.held.Front().loadedCount < len(request.Keys) {
		return request
	}
	return nil
}

// findSubscription returns target if s has subscribed to it, or else a prefix of s that covers the key target.
func (s *stream) findSubscription(target watchTarget) (subscription watchTarget, exists bool) {
	if s.subscriptions[target] {
		return target, true
	}
	for length := 0; length <= len(target.name) && !target.isPrefix; length++ {
		if covering := (watchTarget{name: target.name[:length], isPrefix: true}); s.subscriptions[covering] {
			return covering, true
		}
	}
	return watchTarget{}, false
}

// canServe reports false while the client and the relay have different rings. Each learns the newer one soon.
func (g *gate) canServe(s *stream) bool {
	return s.incarnation == g.cache.ring.Incarnation && s.span.Last <= g.cache.ring.FindRange(s.span.First).Last
}

func (g *gate) openStream(owner *client, request *wire.OpenStream, received heldMessage) {
	if duplicate := owner.streams[request.StreamID]; duplicate != nil {
		g.failStream(duplicate, wire.StatusInvalid)
		return
	}
	opened := &stream{client: owner, id: request.StreamID, incarnation: request.Incarnation, span: request.Span, subscriptions: map[watchTarget]bool{}}
	owner.streams[opened.id] = opened
	g.streamBytes += streamOverheadBytes
	g.holdMessage(opened, received)
}

// handleRequest changes the cache's references at once, so that loads overlap, and so that an unwatch ends the wait for a load.
func (g *gate) handleRequest(s *stream, request *wire.StreamRequest, received heldMessage) {
	operation := request.Operation
	isOutsideSpan := func(held wire.KeyVersion) bool { return !s.span.Contains(ring.HashKey(held.Key)) }
	if len(request.Keys) > wire.MaxKeysPerRequest || !operation.HasPrefixes() && slices.ContainsFunc(request.Keys, isOutsideSpan) {
		g.failStream(s, wire.StatusInvalid)
		return
	}
	addsToCache := false
	for _, held := range request.Keys {
		switch target := (watchTarget{name: held.Key, isPrefix: operation.HasPrefixes()}); {
		case operation.IsAddition() && !s.subscriptions[target]:
			s.subscriptions[target] = true
			g.addSubscriptionBytes(s, subscriptionCopies*target.computeBytes())
			addsToCache = g.cache.acquire(target) || addsToCache
		case operation.IsRemoval() && s.subscriptions[target]:
			delete(s.subscriptions, target)
			g.addSubscriptionBytes(s, -subscriptionCopies*target.computeBytes())
			g.cache.release(target)
			if s.heap != nil && s.wait.isLoad && s.wait.target == target {
				g.wakeStream(s)
			}
		}
	}
	if operation.IsAddition() {
		if limit := g.checkNodeLimit(g.findRangeIndex(s)); g.isOverWatchLimit() {
			g.refuseWatches(s.client, ownLimit)
		} else if addsToCache && (limit.RefusesPrefixes || limit.RefusesKeys && !operation.HasPrefixes()) {
			g.refuseWatches(s.client, limit)
		}
	}
	if request.Barrier != wire.BarrierNone {
		g.requestBarrier(s, request.Barrier)
	}
	if request.ReplayAge > 0 && s.isOpenInFeed && s.held.Len() > 0 {
		// The prefixes and keys that the cache already had need not wait for the load of the others.
		g.replayChanges(s, request.ReplayAge+g.loop.Now()-received.arrivalTime)
	}
	g.holdMessage(s, received)
}

func (g *gate) addSubscriptionBytes(s *stream, byteCount int64) {
	s.subscriptionBytes += byteCount
	g.streamBytes += byteCount
}

// holdMessage passes added to the feed after the stream's earlier ones, and at once if it can.
func (g *gate) holdMessage(s *stream, added heldMessage) {
	isAddition := !s.isOpenInFeed
	if request, isRequest := added.message.(*wire.StreamRequest); isRequest {
		isAddition = request.Operation.IsAddition()
	}
	if (isAddition || s.held.Len() > wire.MaxOpenStreamRequests) && g.getUsedBytes() > g.config.MaxBytes {
		g.failStream(s, wire.StatusOverloaded)
		return
	}
	s.held.PushBack(added)
	g.streamBytes += added.byteCount
	g.stats.HeldRequestCount++
	if s.heap == nil {
		g.passReadyMessages(s)
	}
}

func (g *gate) dropFirstMessage(s *stream) {
	g.streamBytes -= s.held.PopFront().byteCount
	g.stats.HeldRequestCount--
}

// passReadyMessages requires that s waits for nothing, and starts the wait of the first message that is left.
func (g *gate) passReadyMessages(s *stream) {
	for s.held.Len() > 0 {
		next := s.held.Front()
		g.stats.MessageChecks++
		if awaited, isReady := g.prepareMessage(s, &next); !isReady {
			s.held.Set(0, next)
			g.startWait(s, awaited)
			return
		}
		g.dropFirstMessage(s)
		s.isOpenInFeed = true
		g.router.Dispatch(s.client.channel, next.message)
	}
}

// prepareMessage reports whether the cache can answer next, and then turns it into the message for the feed. Otherwise it returns what next waits for.
func (g *gate) prepareMessage(s *stream, next *heldMessage) (awaited wait, isReady bool) {
	watermark, hasWatermark := g.cache.mirror.GetWatermark(s.span.First)
	if !g.canServe(s) {
		return wait{watermark: noWatermark}, false
	}
	if !hasWatermark {
		return wait{watermark: anyWatermark}, false
	}
	switch message := next.message.(type) {
	case *wire.OpenStream:
		// The feed takes this for a reading of the client's clock at present.
		heldTime := g.loop.Now() - next.arrivalTime
		message.ClientTime += max(heldTime-clock.GetDurationError(heldTime), 0)
	case *wire.StreamRequest:
		if message.ReplayAge > 0 {
			// As at a node, the replay precedes the barrier. The feed counts its age from the present.
			g.replayChanges(s, message.ReplayAge+g.loop.Now()-next.arrivalTime)
			message.ReplayAge = 0
		}
		if message.Operation.IsAddition() && next.loadedCount < len(message.Keys) && g.isAwaitingRelease() {
			return wait{isRelease: true}, false
		}
		// A watermark past the arrival is a barrier: the cache has every write that was saved before the client sent the request.
		isBehind := watermark <= next.arrivalTime && (message.Barrier >= wire.BarrierRequired || message.Barrier == wire.BarrierOptional && !g.isStale(watermark))
		if missing, isLoaded := g.checkLoaded(s, message, &next.loadedCount); !isLoaded {
			return wait{isLoad: true, target: missing}, false
		}
		if isBehind {
			return wait{watermark: next.arrivalTime, endsIfStale: message.Barrier == wire.BarrierOptional}, false
		}
		message.Barrier, message.Since = wire.BarrierNone, g.cache.filterCursor(message.Since)
	}
	return wait{}, true
}

// replayChanges has the feed send the changes of the last age, for what s has subscribed to there. It goes no further back than the cache's
// load of a prefix, each of whose keys would count as a change and be sent with its value. The client's comparison needs only their versions.
func (g *gate) replayChanges(s *stream, age time.Duration) {
	if listedTime := g.ranges[g.findRangeIndex(s)].listedTime; listedTime != 0 {
		age = min(age, g.loop.Now()-listedTime)
	}
	g.router.Dispatch(s.client.channel, &wire.StreamRequest{StreamID: s.id, Operation: wire.SubscribeKeys, ReplayAge: age})
}

func (g *gate) isStale(watermark time.Duration) bool {
	return g.loop.Now()-watermark > g.config.StaleAfter
}

// checkLoaded reports whether the cache has the keys or prefixes of request, from loadedCount on, which it advances, or else the subscription that it awaits.
// It removes those that s has unwatched in a later request, since the cache may never load them.
func (g *gate) checkLoaded(s *stream, request *wire.StreamRequest, loadedCount *int) (missing watchTarget, isComplete bool) {
	queue := &g.ranges[g.findRangeIndex(s)]
	for !request.Operation.IsRemoval() && *loadedCount < len(request.Keys) {
		target := watchTarget{name: request.Keys[*loadedCount].Key, isPrefix: request.Operation.HasPrefixes()}
		isLoaded := false
		if !target.isPrefix {
			_, isLoaded = g.cache.mirror.Peek(target.name)
			isLoaded = isLoaded && (!g.cache.isPending(target) || !s.subscriptions[target] || g.cache.retainLoadedKey(target.name))
		} else if s.subscriptions[target] {
			isLoaded = g.cache.mirror.HasListed(target.name, s.span.First)
		}
		if isLoaded {
			if target.isPrefix && queue.isListing {
				queue.isListing, queue.listedTime = false, g.loop.Now()
			}
			*loadedCount++
		} else if subscription, exists := s.findSubscription(target); exists {
			queue.isListing = queue.isListing || target.isPrefix
			return subscription, false
		} else {
			request.Keys = slices.Delete(request.Keys, *loadedCount, *loadedCount+1)
		}
	}
	return watchTarget{}, true
}

func (g *gate) findRangeIndex(s *stream) int { return g.cache.ring.FindRangeIndex(s.span.First) }

// requestBarrier has the watermark of the range of s pass the present time sooner than it would by itself.
func (g *gate) requestBarrier(s *stream, mode wire.BarrierMode) {
	index, now, gap := g.findRangeIndex(s), g.loop.Now(), requiredBarrierGap
	if mode == wire.BarrierOptional {
		gap = optionalBarrierGap
	}
	queue := &g.ranges[index]
	if gap *= time.Duration(len(g.ranges)); queue.lastArrival == 0 || gap < queue.gap {
		queue.gap = gap
	}
	queue.firstArrival, queue.lastArrival = cmp.Or(queue.firstArrival, now), now
	g.markRangeDue(index)
	g.releaseTask.RunAt(now + barrierMargin)
}

// startBarrier starts at most one barrier at a time in a range, for all requests so far. It starts none in a stale
// range, which may have no quorum: the barrier would end the cache's stream, and so the loads that the range can still serve.
func (g *gate) startBarrier(index int) {
	queue, slot, now := &g.ranges[index], g.cache.ring.Ranges[index].First, g.loop.Now()
	watermark, hasWatermark := g.cache.mirror.GetWatermark(slot)
	switch startTime := max(queue.firstArrival+barrierMargin, queue.barrierTime+queue.gap); {
	case queue.lastArrival == 0 || !hasWatermark || g.isStale(watermark):
	case watermark > queue.lastArrival:
		queue.firstArrival, queue.lastArrival = 0, 0
	case now < startTime:
		// checkState covers a longer wait.
		if startTime-now < g.config.CheckInterval {
			g.markRangeDue(index)
			g.releaseTask.RunAt(startTime)
		}
	case !g.cache.mirror.StartBarrier(slot):
	case now < queue.lastArrival+barrierMargin:
		queue.firstArrival, queue.barrierTime = queue.lastArrival, now
	default:
		queue.firstArrival, queue.lastArrival, queue.barrierTime = 0, 0, now
	}
}

func (g *gate) closeStream(s *stream) {
	g.endWait(s)
	g.router.Dispatch(s.client.channel, &wire.CloseStream{StreamID: s.id})
	for s.held.Len() > 0 {
		g.dropFirstMessage(s)
	}
	g.releaseSubscriptions(s)
	g.streamBytes -= streamOverheadBytes
	delete(s.client.streams, s.id)
}

func (g *gate) failStream(s *stream, status wire.Status) {
	g.closeStream(s)
	s.client.channel.Send(&wire.FeedBatch{Updates: []wire.StreamUpdate{{StreamID: s.id, Status: status}}, NextBatchDelay: heartbeatInterval})
}
