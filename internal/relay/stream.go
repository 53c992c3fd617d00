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
	// isWaiting is set while the stream is in its rangeQueue.
	isWaiting, isOpenInFeed bool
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
	isDue   bool
	// Requests that arrived from firstArrival to lastArrival need a barrier that has not been started. Both are zero if there is none.
	firstArrival, lastArrival time.Duration
	// barrierTime is when the last barrier was started, and gap is the shortest that one of those requests allows.
	barrierTime, gap time.Duration
	// isListing says that a stream has waited for the load of a prefix. listedTime is when the last such load ended.
	isListing  bool
	listedTime time.Duration
}

// isLoading reports whether the stream waits for the cache to load what it has subscribed to.
func (s *stream) isLoading() bool {
	if s.held.Len() == 0 {
		return false
	}
	request, isRequest := s.held.Front().message.(*wire.StreamRequest)
	return isRequest && request.Operation.IsAddition() && s.held.Front().loadedCount < len(request.Keys)
}

func (s *stream) isWatching(target watchTarget) bool {
	for length := 0; length <= len(target.name) && !target.isPrefix; length++ {
		if s.subscriptions[watchTarget{name: target.name[:length], isPrefix: true}] {
			return true
		}
	}
	return s.subscriptions[target]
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
		}
	}
	if operation.IsAddition() {
		limit := g.cache.mirror.GetWatchLimit(s.span.First)
		if isNodeFull := limit.RefusesPrefixes || limit.RefusesKeys && !operation.HasPrefixes(); addsToCache && isNodeFull || g.isOverWatchLimit() {
			g.refuseWatches(s.client)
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
	if !s.isWaiting && !g.passReadyMessages(s) {
		g.awaitRange(s)
	}
}

func (g *gate) dropFirstMessage(s *stream) {
	g.streamBytes -= s.held.PopFront().byteCount
	g.stats.HeldRequestCount--
}

// passReadyMessages reports whether s has no message left.
func (g *gate) passReadyMessages(s *stream) (isEmpty bool) {
	for s.held.Len() > 0 {
		next := s.held.Front()
		if !g.prepareMessage(s, &next) {
			s.held.Set(0, next)
			return false
		}
		g.dropFirstMessage(s)
		s.isOpenInFeed = true
		g.router.Dispatch(s.client.channel, next.message)
	}
	return true
}

// prepareMessage reports whether the cache can answer next, and then turns it into the message for the feed.
func (g *gate) prepareMessage(s *stream, next *heldMessage) (isReady bool) {
	watermark, hasWatermark := g.cache.mirror.GetWatermark(s.span.First)
	if !hasWatermark || !g.canServe(s) {
		return false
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
		// A watermark past the arrival is a barrier: the cache has every write that was saved before the client sent the request.
		isBehind := watermark <= next.arrivalTime && (message.Barrier >= wire.BarrierRequired || message.Barrier == wire.BarrierOptional && !g.isStale(watermark))
		if !g.checkLoaded(s, message, &next.loadedCount) || isBehind {
			return false
		}
		message.Barrier, message.Since = wire.BarrierNone, g.cache.filterCursor(message.Since)
	}
	return true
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

// checkLoaded reports whether the cache has the keys or prefixes of request, from loadedCount on, which it advances.
// It removes those that s has unwatched in a later request, since the cache may never load them.
func (g *gate) checkLoaded(s *stream, request *wire.StreamRequest, loadedCount *int) bool {
	queue := &g.ranges[g.findRangeIndex(s)]
	for !request.Operation.IsRemoval() && *loadedCount < len(request.Keys) {
		target := watchTarget{name: request.Keys[*loadedCount].Key, isPrefix: request.Operation.HasPrefixes()}
		isLoaded := false
		if !target.isPrefix {
			_, isLoaded = g.cache.mirror.Peek(target.name)
		} else if s.subscriptions[target] {
			isLoaded = g.cache.mirror.HasListed(target.name, s.span.First)
		}
		switch {
		case isLoaded:
			if target.isPrefix && queue.isListing {
				queue.isListing, queue.listedTime = false, g.loop.Now()
			}
			*loadedCount++
		case s.subscriptions[target] || s.isWatching(target):
			queue.isListing = queue.isListing || target.isPrefix
			return false
		default:
			request.Keys = slices.Delete(request.Keys, *loadedCount, *loadedCount+1)
		}
	}
	return true
}

func (g *gate) findRangeIndex(s *stream) int { return g.cache.ring.FindRangeIndex(s.span.First) }

func (g *gate) awaitRange(s *stream) {
	queue := &g.ranges[g.findRangeIndex(s)]
	s.isWaiting, queue.streams = true, append(queue.streams, s)
}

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

func (g *gate) markRangeDue(index int) {
	if queue := &g.ranges[index]; !queue.isDue {
		queue.isDue, g.dueRanges = true, append(g.dueRanges, index)
	}
}

// HandleProgress implements view.MirrorObserver.
func (g *gate) HandleProgress(rangeIndex int) {
	if len(g.ranges[rangeIndex].streams) > 0 {
		g.markRangeDue(rangeIndex)
		g.releaseTask.Defer()
	}
}

func (g *gate) releaseMessages() {
	due := g.dueRanges
	g.dueRanges = nil
	for _, index := range due {
		queue := &g.ranges[index]
		queue.isDue = false
		// A load can pass the limit, and end, between two checks of the state.
		if slices.ContainsFunc(queue.streams, (*stream).isLoading) && g.isOverWatchLimit() {
			g.refuseLoadingStreams(queue.streams, map[*client]bool{})
		}
		queue.streams = slices.DeleteFunc(queue.streams, func(waiting *stream) bool {
			waiting.isWaiting = !g.passReadyMessages(waiting)
			return !waiting.isWaiting
		})
		g.startBarrier(index)
	}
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

// closeStream leaves s in its rangeQueue, with no message.
func (g *gate) closeStream(s *stream) {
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
