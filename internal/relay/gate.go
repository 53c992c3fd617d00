package relay

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/channel"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// heartbeatInterval is the time between two watermarks of an unchanged stream. A client judges a relay by its probes, not by these.
const heartbeatInterval = 100 * time.Millisecond

// gate stands between the clients and the feed. It has the cache load what a stream subscribes to, and passes the
// stream's messages on in order, each once the cache can answer it (stream.go). Many clients thus share one load, and one barrier.
type gate struct {
	config *Config
	loop   eventloop.Loop
	reader *view.Reader
	cache  cache
	feed   *feed.Feed
	router eventloop.Router

	clientsByChannel map[*channel.Channel]*client
	// clients holds the same clients, oldest first.
	clients []*client
	// ranges is parallel to the ranges of cache.ring. dueRanges are those that releaseTask is to check.
	ranges      []rangeQueue
	dueRanges   []int
	releaseTask *eventloop.Task
	keyWaits    loadWaits

	intake intake

	// streamBytes is the memory of the streams, with their subscriptions and held messages.
	streamBytes int64
	// evictionTime is the earliest time of the next evictStreams.
	evictionTime time.Duration
	// preloadTime is the earliest time at which preloadPrefixes acts.
	preloadTime time.Duration
	shortage    nodeShortage
	// releaseWaits has the streams whose watches wait for the cache to free memory.
	releaseWaits waitHeap
	stats        Stats
}

// client is one channel to the relay itself.
type client struct {
	channel *channel.Channel
	streams map[uint64]*stream
	// unread holds the messages that wait for the client's turn in the intake.
	unread deque.Deque[heldMessage]
}

func (c *client) listStreams() []*stream {
	return slices.SortedFunc(maps.Values(c.streams), func(left, right *stream) int { return cmp.Compare(left.id, right.id) })
}

func newGate(config *Config, reader *view.Reader) *gate {
	g := &gate{config: config, loop: config.Loop, reader: reader, cache: cache{config: config, loop: config.Loop}, clientsByChannel: map[*channel.Channel]*client{}}
	tuning := config.Feed
	tuning.Loop, tuning.Store, tuning.Replica, tuning.ScanSpan = config.Loop, &g.cache, &g.cache, g.cache.scanSpan
	tuning.MinHeartbeat, tuning.MaxHeartbeat = cmp.Or(tuning.MinHeartbeat, heartbeatInterval), cmp.Or(tuning.MaxHeartbeat, heartbeatInterval)
	// Config.MaxBytes limits the subscriptions.
	tuning.StaleAfter, tuning.MaxSubscriptions = config.StaleAfter, math.MaxInt
	tuning.MaxPinnedBytes = cmp.Or(tuning.MaxPinnedBytes, int(config.MaxBytes/8))
	tuning.RunIntake, g.intake.immediateCost = g.runIntake, cmp.Or(tuning.SliceKeys, wire.MaxKeysPerRequest)
	g.intake.remainingCost, g.feed = g.intake.immediateCost, feed.New(tuning)
	g.feed.AddRoutes(&g.router)
	g.releaseTask = eventloop.NewTask(g.loop, g.releaseMessages)
	return g
}

func (g *gate) getStats() Stats {
	stats := g.stats
	stats.Feed, stats.ClientCount = g.feed.GetStats(), len(g.clients)
	stats.CachedWatchCount, stats.UsedBytes, stats.MaxBytes = len(g.cache.watches), g.getUsedBytes(), g.config.MaxBytes
	return stats
}

func (g *gate) handleMessage(inbound *channel.Channel, message wire.Message) {
	sender := g.clientsByChannel[inbound]
	if sender == nil {
		sender = &client{channel: inbound, streams: map[uint64]*stream{}}
		g.clientsByChannel[inbound], g.clients = sender, append(g.clients, sender)
	}
	switch message := message.(type) {
	case *wire.Hello:
		if refusal := checkCluster(g.cache.ring, message.ClusterID); refusal != nil {
			g.refuseClient(inbound, refusal)
		} else {
			inbound.Send(wire.NewRingUpdate(g.cache.ring, message.RingVersion))
		}
	case *wire.OpenStream, *wire.StreamRequest, *wire.SetTick, *wire.CloseStream:
		g.receiveStreamMessage(sender, message)
	default:
		if eventloop.IsType[*wire.Read](message) || !g.router.Dispatch(inbound, message) {
			g.refuseClient(inbound, &wire.Refusal{Reason: fmt.Sprintf("a relay does not itself answer a message of kind %d", message.Kind())})
		}
	}
}

func (g *gate) handleStreamMessage(sender *client, received heldMessage) {
	switch message := received.message.(type) {
	case *wire.OpenStream:
		g.openStream(sender, message, received)
	case *wire.StreamRequest:
		if target := sender.streams[message.StreamID]; target != nil {
			g.handleRequest(target, message, received)
		}
	case *wire.SetTick:
		if target := sender.streams[message.StreamID]; target != nil {
			g.holdMessage(target, received)
		}
	case *wire.CloseStream:
		if target := sender.streams[message.StreamID]; target != nil {
			g.closeStream(target)
		}
	}
}

func (g *gate) refuseClient(inbound *channel.Channel, refusal *wire.Refusal) {
	inbound.Send(refusal)
	inbound.Close()
	g.handleClose(inbound)
}

func (g *gate) handleClose(inbound *channel.Channel) {
	closed := g.clientsByChannel[inbound]
	if closed == nil {
		return
	}
	g.feed.HandleClose(inbound)
	for closed.unread.Len() > 0 {
		g.takeUnreadMessage(closed)
	}
	for _, open := range closed.listStreams() {
		g.closeStream(open)
	}
	delete(g.clientsByChannel, inbound)
	g.clients = slices.DeleteFunc(g.clients, func(other *client) bool { return other == closed })
}

// handleRing ends the open streams that no longer lie within one range, and all streams of an earlier incarnation.
func (g *gate) handleRing(current *ring.Ring) {
	previous := g.cache.ring
	g.cache.ring = current
	isNewIncarnation := previous == nil || previous.Incarnation != current.Incarnation
	hasSameSpans := !isNewIncarnation && slices.EqualFunc(previous.Ranges, current.Ranges, func(left, right ring.Range) bool { return left.Span == right.Span })
	if !hasSameSpans {
		g.ranges, g.dueRanges, g.keyWaits, g.releaseWaits = make([]rangeQueue, len(current.Ranges)), nil, nil, nil
		g.cache.repartitionPendingKeys()
	}
	for _, told := range g.clients {
		told.channel.Send(&wire.RingUpdate{Version: current.Version})
		if hasSameSpans {
			continue
		}
		for _, open := range told.listStreams() {
			if open.heap = nil; isNewIncarnation || open.isOpenInFeed && !g.canServe(open) {
				g.failStream(open, wire.StatusWrongNode)
			} else if open.held.Len() > 0 {
				g.wakeStream(open)
			}
		}
	}
	if isNewIncarnation {
		g.intake.releases.Clear()
		g.shortage = nodeShortage{}
		g.cache.reset(g.reader.NewMirror(g, g.config.DeliveryInterval))
	}
	g.feed.SetSharedBarrier(g.cache.findSharedBarrier())
}

// HandleChange implements view.MirrorObserver.
func (g *gate) HandleChange(slot ring.Slot, key string, isTransactional bool, keptAnchor record.Version) {
	g.cache.advanceHead()
	g.HandleKeyLoad(key)
	if g.stats.ReceivedRecords++; isTransactional {
		g.feed.HandleTransactionalSaved(slot, key)
	} else {
		g.feed.HandleSavedDelta(slot, key, 0, keptAnchor)
	}
}

// checkState runs at every Config.CheckInterval.
func (g *gate) checkState(now time.Duration) {
	for index := range g.ranges {
		g.checkNodeLimit(index)
		g.HandleProgress(index)
	}
	g.feed.SetSharedBarrier(g.cache.findSharedBarrier())
	g.cache.updateCursor()
	g.enforceLimits(now)
}
