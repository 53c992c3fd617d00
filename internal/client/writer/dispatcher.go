// Package writer is the client's write side: ownership, versions, coalescing,
// retries and hedging.
//
// An Operation enters at [Writer.Submit] and joins its key's queue (queue.go). The
// queue sends it (attempt.go) to the voter that package router chooses, once that node's window has
// room (origin.go), after phase 1 if the key has no generation (ownership.go). The reply
// completes it (acknowledgement.go).
//
// It is a deterministic state machine. Call every method on the loop, except
// [Writer.Reserve].
package writer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/bufferpool"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// Config configures a Dispatcher. A zero limit or duration selects its default.
type Config struct {
	Loop    eventloop.Loop
	Session *session.Session
	Router  *router.Router
	// OnSaved, if set, receives each saved record and the time at which its version
	// was first sent. The operations complete when it calls done. It must not retain the value.
	OnSaved func(saved record.Record, startTime time.Duration, done func())
	// OnCommitted takes its place for the records of a commit.
	OnCommitted func(records []record.Record, startTime time.Duration, done func())

	// RequestTimeout (10 s) is the least age at which a request that a live node ignores counts as lost.
	RequestTimeout time.Duration
	// FenceTimeout (1 s) bounds the wait of OpenWriter for the nodes that it does not need, and separates two checks of a writer's epoch.
	// It also bounds the wait of a fenced writer for its last replies.
	FenceTimeout time.Duration
	// MaxCreateAge (30 minutes) is the age from which a call without IfAbsent creates no key. It is at most half of the nodes' tombstone retention.
	MaxCreateAge time.Duration
	// MaxWindow (16 MiB) bounds the window that a node grants for one lane.
	MaxWindow int
}

// Stats is a snapshot of a Dispatcher's counters.
type Stats struct {
	// SavedWrites and FailedWrites count operations. CoalescedWrites is the part of
	// SavedWrites for which a later operation's record was sent.
	SavedWrites, FailedWrites, CoalescedWrites uint64
	// SaveLatency holds the time from Submit to the result of SavedWrites.
	SaveLatency latency.Histogram
	// Prepares counts phase 1 requests.
	Prepares uint64
	// Hedges counts requests sent while an earlier attempt was outstanding.
	Hedges uint64
	// Retries counts attempts that were refused or lost.
	Retries uint64
	// SentValueBytes counts the values in all attempts: compressed, without omitted anchors, and with the keys of a commit's further members.
	SentValueBytes      uint64
	OutstandingRequests int
	PendingBytes        int64
	HedgeDelay          time.Duration
}

// Dispatcher sends the requests of all Writers of one Session. They share its
// knowledge of the nodes and its limits.
type Dispatcher struct {
	// Control sends the commands of the writers, and watches their names.
	Control *control.Client

	config  Config
	loop    eventloop.Loop
	session *session.Session
	router  *router.Router
	writers []*Writer
	// nameless runs each Proposal. It has no epoch to check or announce, and is not in writers.
	nameless *Writer
	origins  map[ring.NodeID]*origin
	requests map[uint64]*request
	schedule schedule
	// routes holds the ranges of routeRing for which a key has waited.
	routes    map[*ring.Range]*route
	routeRing *ring.Ring
	// supersededBytes is the size of the values that superseded operations keep.
	supersededBytes int64
	// sharedAnchors serves the writers with Options.SharesCachedKeys.
	sharedAnchors anchorCache
	// idledKeyCount counts the keys that have become idle since the last limitSharedKeys.
	idledKeyCount int
	// checkTimer is set while any request is outstanding.
	checkTimer eventloop.Timer
	// hasEpochCheckTimer is set while checkEpochs is scheduled.
	hasEpochCheckTimer bool
	// unannouncedNodes have lost the connection that told them of the open writers.
	unannouncedNodes []ring.NodeID
	// interruptedOpens holds the most recent conditional opens that were cancelled, oldest first.
	interruptedOpens []wire.OpenWriter
	stats            Stats
	isClosed         bool

	// These save allocations on the write path.
	freeRequests        bufferpool.FreeList[request]
	freeQueues          bufferpool.FreeList[keyQueue]
	freeAcknowledgement *acknowledgement
	write               wire.Write
}

const (
	// checkInterval is the period of checkOrigins.
	checkInterval = 50 * time.Millisecond
	// minCrowdedSilence is described at shouldProbe.
	minCrowdedSilence = 250 * time.Millisecond
	// timeoutFactor multiplies the usual limit of latency to give a timeout.
	timeoutFactor = 4
	// maxTransferTimePerByte lets a large value cross a shared 10 Mbit/s link several times before its timeout.
	maxTransferTimePerByte = 8 * time.Microsecond
	// maxFreeObjects bounds each free list.
	maxFreeObjects = 4096
)

// request is a message that awaits its reply.
type request struct {
	link       link[request]
	id         uint64
	origin     *origin
	sentAt     time.Duration
	lane       router.Lane
	valueBytes int
	// transferBytes is the cost that the node had outstanding in router.LaneLargeValue, with this request.
	transferBytes int
	// done receives the reply to a request that is not for a key, or nil if it was lost.
	done func(reply wire.Message)

	key     *keyState
	breaker *router.Breaker
	// round is the keyQueue.round that the request belongs to.
	round uint64
	// batchID is the keyQueue.batchID of a Write, and zero for a Prepare.
	batchID uint64
}

// NewDispatcher returns a Dispatcher that listens to config.Session.
func NewDispatcher(config Config) *Dispatcher {
	config.RequestTimeout = cmp.Or(config.RequestTimeout, 10*time.Second)
	config.FenceTimeout = cmp.Or(config.FenceTimeout, time.Second)
	config.MaxCreateAge = cmp.Or(config.MaxCreateAge, record.MinTombstoneRetention/2)
	config.MaxWindow = cmp.Or(config.MaxWindow, 16<<20)
	d := &Dispatcher{
		config:   config,
		loop:     config.Loop,
		session:  config.Session,
		origins:  map[ring.NodeID]*origin{},
		routes:   map[*ring.Range]*route{},
		requests: map[uint64]*request{},
		Control:  control.NewClient(config.Loop, config.Session),
		schedule: schedule{loop: config.Loop},
		router:   config.Router,
	}
	d.schedule.onTimer = d.schedule.runDueQueues
	d.router.SetOrigins(d)
	d.nameless = newUnlistedWriter(d, record.NamelessWriter, Options{})
	d.session.AddListener(d)
	return d
}

// GetStats returns the current counters.
func (d *Dispatcher) GetStats() Stats {
	stats := d.stats
	stats.OutstandingRequests, stats.HedgeDelay = len(d.requests), d.router.GetWriteHedgeDelay()
	for _, writer := range d.writers {
		stats.PendingBytes += writer.pendingBytes.Load() + writer.overheadBytes.Load()
	}
	return stats
}

// Close closes every Writer.
func (d *Dispatcher) Close() {
	d.isClosed = true
	d.Control.Close()
	for len(d.writers) > 0 {
		d.writers[0].Close()
	}
	d.nameless.stop(fmt.Errorf("client is %w", session.ErrClosed))
	for d.nameless.activeQueues.length > 0 {
		d.nameless.activeQueues.getFirst().advance()
	}
}

// addRequest registers a request with a value of valueBytes to target. The caller sends it.
func (d *Dispatcher) addRequest(target *origin, valueBytes int, now time.Duration) *request {
	added := d.freeRequests.TakeObject()
	added.id, added.origin, added.sentAt = d.session.NewRequestID(), target, now
	added.lane, added.valueBytes = router.ChooseLane(valueBytes), valueBytes
	d.requests[added.id] = added
	target.getRequestList(added.lane).pushBack(&added.link, added)
	target.outstandingCosts[added.lane] += wire.GetRequestCost(valueBytes)
	if added.lane == router.LaneLargeValue {
		added.transferBytes = target.outstandingCosts[router.LaneLargeValue]
	}
	if d.checkTimer == nil {
		d.checkTimer = d.loop.After(checkInterval, d.checkOrigins)
	}
	return added
}

// sendRequest sends the message that build returns. done gets the reply, or nil if it is lost.
func (d *Dispatcher) sendRequest(id ring.NodeID, build func(requestID uint64) wire.Message, done func(reply wire.Message)) {
	added := d.addRequest(d.getOrigin(id), 0, d.loop.Now())
	added.done = done
	d.session.Send(id, build(added.id))
}

// finishRequest passes reply, or nil for a lost request, to its sender.
func (d *Dispatcher) finishRequest(finished *request, reply wire.Message) {
	delete(d.requests, finished.id)
	finished.link.unlink()
	finished.origin.outstandingCosts[finished.lane] -= wire.GetRequestCost(finished.valueBytes)
	// Waiting keys go first, so that a hot key cannot keep the capacity that it frees.
	if reply != nil {
		d.applyFlowControl(finished, reply)
		resumeRoutes(finished.origin, finished.lane)
	}
	if finished.done != nil {
		finished.done(reply)
	} else if queue := finished.key.queue; queue != nil {
		queue.handleReply(finished, reply)
	}
	d.freeRequests.ReturnObject(finished, maxFreeObjects)
}

// applyFlowControl takes the window, the state of the circuit breaker and a latency sample from reply.
func (d *Dispatcher) applyFlowControl(answered *request, reply wire.Message) {
	status, window := wire.StatusUnknown, 0
	switch reply := reply.(type) {
	case *wire.WriteReply:
		status, window = reply.Status, reply.Window
	case *wire.PrepareReply:
		status, window = reply.Status, reply.Window
	}
	if answered.key == nil {
		return
	}
	target, now := answered.origin, answered.origin.lastReplyAt
	if window > 0 {
		target.windows[answered.lane] = min(window, d.config.MaxWindow)
	}
	switch status {
	case wire.StatusUnavailable, wire.StatusWrongNode, wire.StatusOverloaded:
		d.router.RecordRefusal(answered.breaker, answered.valueBytes)
	case wire.StatusNoSpace:
		// A node with a full index still takes changes of the keys that it has.
		if answered.batchID != 0 && answered.valueBytes > 0 {
			d.router.RecordRefusal(answered.breaker, answered.valueBytes)
		}
	case wire.StatusUnknown:
	default:
		answered.breaker.RecordAcceptance()
	}
	if status == wire.StatusOK && answered.lane != router.LaneLargeValue {
		d.router.RecordOriginLatency(target.id, answered.sentAt, now)
	}
}

// HandleMessage implements session.Listener.
func (d *Dispatcher) HandleMessage(id ring.NodeID, message wire.Message) bool {
	var requestID uint64
	switch message := message.(type) {
	case *wire.WriteReply:
		requestID = message.RequestID
	case *wire.PrepareReply:
		requestID = message.RequestID
	case *wire.FenceReply:
		requestID = message.RequestID
	case *wire.ForceAcquireReply:
		requestID = message.RequestID
	case *wire.ReadHeadersReply:
		requestID = message.RequestID
	case *wire.ListOwnedReply:
		requestID = message.RequestID
	case *wire.ExtendedListOwnedReply:
		requestID = message.RequestID
	case *wire.OpenWriterReply:
		requestID = message.RequestID
	case *wire.CommandReply:
		d.Control.HandleReply(id, message)
		return true
	default:
		return false
	}
	if answered := d.requests[requestID]; answered != nil && answered.origin.id == id {
		answered.origin.lastReplyAt = d.loop.Now()
		d.finishRequest(answered, message)
	}
	return true
}

// HandleDisconnect implements session.Listener.
func (d *Dispatcher) HandleDisconnect(id ring.NodeID) {
	d.scheduleAnnouncement(id)
	d.Control.RetryCommands(id)
	if target := d.origins[id]; target != nil {
		for _, lost := range target.listRequests() {
			d.finishRequest(lost, nil)
		}
		redirectWaitingKeys(target)
	}
}

// HandleSuspicion implements session.Listener.
func (d *Dispatcher) HandleSuspicion(id ring.NodeID) { d.Control.RetryCommands(id) }

func redirectWaitingKeys(target *origin) {
	for _, affected := range target.routes {
		affected.resumeTask.Defer()
	}
}

// HandleRing implements session.Listener.
func (d *Dispatcher) HandleRing(previous, current *ring.Ring) {
	d.pruneOrigins(current)
	for _, writer := range d.writers {
		writer.stopIfRecovered()
	}
	for _, writer := range append(slices.Clip(d.writers), d.nameless) {
		for _, queue := range writer.activeQueues.listElements() {
			switch slot := queue.key.slot; {
			case queue.attemptCount == 0:
				queue.advance()
			case previous != nil && !slices.Equal(previous.FindRange(slot).Voters, current.FindRange(slot).Voters):
				// An attempt at a dead voter has backed off its hedges, and the range may just have regained its quorum.
				queue.hedgeCount = 0
				queue.hedgeAt = d.loop.Now() + queue.getHedgeDelay()
				queue.scheduleAttempt()
			}
		}
	}
}

// checkOrigins probes nodes that have stopped answering, and gives up on old requests.
func (d *Dispatcher) checkOrigins() {
	now := d.loop.Now()
	for _, id := range slices.Sorted(maps.Keys(d.origins)) {
		target := d.origins[id]
		for _, requests := range []*list[request]{&target.requests, &target.largeRequests} {
			for oldest := requests.getFirst(); oldest != nil && now-oldest.sentAt > d.getTimeout(oldest); oldest = requests.getFirst() {
				d.finishRequest(oldest, nil)
			}
			if d.shouldProbe(id, target.getSilence(requests, now), now) {
				d.session.Probe(id)
			}
		}
	}
	d.checkTimer = nil
	if len(d.requests) > 0 && !d.isClosed {
		d.checkTimer = d.loop.After(checkInterval, d.checkOrigins)
	}
}

// shouldProbe reports whether to probe node id, which has answered no request for silence. If it has many clients, or may have them
// behind relays, it must have sent nothing for longer than a heartbeat, and for half of silence. A request that waits 2 s then causes 4 probes, not 40.
func (d *Dispatcher) shouldProbe(id ring.NodeID, silence, now time.Duration) bool {
	passTime := d.session.GetPassTime(id)
	if passTime == 0 && !d.session.UsesRelay() {
		return silence >= checkInterval
	}
	return min(silence, now-d.session.GetProgress(id).ReceivedAt) >= max(minCrowdedSilence+2*passTime, silence/2)
}

// getTimeout returns the age at which outstanding counts as lost.
func (d *Dispatcher) getTimeout(outstanding *request) time.Duration {
	return max(d.config.RequestTimeout, timeoutFactor*d.router.GetUsualWriteLimit()) + time.Duration(outstanding.transferBytes)*maxTransferTimePerByte
}
