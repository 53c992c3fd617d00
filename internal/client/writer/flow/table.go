// Package flow is the flow control of a client's writers. It holds their outstanding requests (table.go), the window of
// each node (origin.go, window.go), and the keys that wait for a window (route.go) or for a deadline (schedule.go).
//
// For example, a node grants a window of 256 KiB, and 300 keys each have a put of 1 KiB. The puts that do not fit wait in
// their range's route, without a timer, and each reply sends the next. It knows nothing of operations or ownership.
package flow

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/bufferpool"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/intrusive"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// maxFreeRequests bounds the free list.
const maxFreeRequests = 4096

// maxBurstGap is below every hedge delay, so a write that follows a hedged one is no burst.
const maxBurstGap = time.Millisecond

// Config configures a Table.
type Config struct {
	Loop    eventloop.Loop
	Session *session.Session
	Router  *router.Router
	// RequestTimeout is the least age at which a request that a live node ignores counts as lost.
	RequestTimeout time.Duration
	// MaxWindow bounds the window that a node grants for one lane.
	MaxWindow int
	// OnLost gets each attempt that has timed out, or whose connection has closed.
	OnLost func(attempt *Request)
	// IsAwaited reports whether a call can do nothing but wait for the reply to a request with a Key. At a silent node, that has a shorter timeout.
	IsAwaited func(outstanding *Request) bool
}

// Table holds the outstanding requests of all writers of one Session.
type Table struct {
	schedule
	config   Config
	session  *session.Session
	router   *router.Router
	origins  map[ring.NodeID]*origin
	requests map[uint64]*Request
	// routes holds the ranges of routeRing for which a key has waited.
	routes    map[ring.Span]*route
	routeRing *ring.Ring
	// pollingRouteCount counts the routes with isPolling.
	pollingRouteCount int
	// awaitedOrigins holds each origin that has had a request since the last checkOrigins.
	awaitedOrigins []*origin
	// checkTask is scheduled while any request is outstanding.
	checkTask    *eventloop.Task
	isClosed     bool
	freeRequests bufferpool.FreeList[Request]
}

// Request is a message that awaits its reply. An attempt is a Prepare or a Write for the leading operations of a key.
type Request struct {
	ID     uint64
	SentAt time.Duration
	Lane   router.Lane
	// Key, Round and BatchID belong to the sender of an attempt, which finds its state by them.
	Key            any
	Round, BatchID uint64

	link       intrusive.Link[Request]
	origin     *origin
	breaker    *router.Breaker
	valueBytes int
	// isInBurst says that an attempt went to the same node just before, and that its lane has another outstanding there.
	isInBurst bool
	// transferBytes is the cost that the node had outstanding in router.LaneLargeValue, with this request.
	transferBytes int
	// done receives the reply to a request that is no attempt, or nil if it was lost.
	done func(reply wire.Message)
}

// GetNodeID returns the node that r was sent to.
func (r *Request) GetNodeID() ring.NodeID { return r.origin.id }

// GetReplyTime returns when the reply to r arrived.
func (r *Request) GetReplyTime() time.Duration { return r.origin.lastReplyAt }

// HasBacklog reports whether the next request of the lane of r would wait, and r is part of a burst or has keys waiting behind it.
func (r *Request) HasBacklog() bool {
	return r.origin.isFull(r.Lane) && (r.isInBurst || slices.ContainsFunc(r.origin.routes, (*route).hasWaitingKeys))
}

// NewTable returns an empty Table.
func NewTable(config Config) *Table {
	t := &Table{
		schedule: schedule{loop: config.Loop}, config: config, session: config.Session, router: config.Router,
		origins: map[ring.NodeID]*origin{}, routes: map[ring.Span]*route{}, requests: map[uint64]*Request{},
	}
	t.onTimer, t.checkTask = t.runDueWaiters, eventloop.NewTask(config.Loop, t.checkOrigins)
	return t
}

// Close ends the checks for timeouts.
func (t *Table) Close() { t.isClosed = true }

// GetRequestCount returns the number of outstanding requests.
func (t *Table) GetRequestCount() int { return len(t.requests) }

// AddAttempt registers an attempt with a value of valueBytes to target. The caller sends it.
func (t *Table) AddAttempt(target router.Origin, valueBytes int, now time.Duration) *Request {
	receiver := t.getOrigin(target.ID)
	t.restartIdleWindow(receiver, router.ChooseLane(valueBytes), now)
	added := t.addRequest(receiver, valueBytes, now)
	added.isInBurst = now-receiver.lastAttemptAt < maxBurstGap && receiver.outstandingCosts[added.Lane] > wire.GetRequestCost(valueBytes)
	receiver.lastAttemptAt = now
	added.breaker = target.Breaker
	t.router.RecordSend(target.Breaker, valueBytes, now)
	return added
}

// SendRequest sends the message that build returns to node id. done gets the reply, or nil if it is lost.
func (t *Table) SendRequest(id ring.NodeID, build func(requestID uint64) wire.Message, done func(reply wire.Message)) {
	t.SendKeyRequest(id, nil, build, done)
}

// SendKeyRequest is SendRequest with the Request.Key for Config.IsAwaited.
func (t *Table) SendKeyRequest(id ring.NodeID, key any, build func(requestID uint64) wire.Message, done func(reply wire.Message)) {
	added := t.addRequest(t.getOrigin(id), 0, t.loop.Now())
	added.Key, added.done = key, done
	t.session.Send(id, build(added.ID))
}

func (t *Table) addRequest(target *origin, valueBytes int, now time.Duration) *Request {
	added := t.freeRequests.TakeObject()
	added.ID, added.origin, added.SentAt = t.session.NewRequestID(), target, now
	added.Lane, added.valueBytes = router.ChooseLane(valueBytes), valueBytes
	t.requests[added.ID] = added
	target.getRequestList(added.Lane).PushBack(&added.link, added)
	target.outstandingCosts[added.Lane] += wire.GetRequestCost(valueBytes)
	if added.Lane == router.LaneLargeValue {
		added.transferBytes = target.outstandingCosts[router.LaneLargeValue]
	}
	if !target.isAwaited {
		target.isAwaited, t.awaitedOrigins = true, append(t.awaitedOrigins, target)
	}
	t.checkTask.RunAt(now + checkInterval)
	return added
}

// HandleReply ends the request with requestID, if node id has it. It returns that request if it is an attempt, for the
// caller to apply reply and to call FreeRequest. Otherwise it returns nil.
func (t *Table) HandleReply(id ring.NodeID, requestID uint64, reply wire.Message) (attempt *Request) {
	answered := t.requests[requestID]
	if answered == nil || answered.origin.id != id {
		return nil
	}
	answered.origin.lastReplyAt = t.loop.Now()
	t.removeRequest(answered)
	if answered.done == nil {
		t.applyFlowControl(answered, reply)
	}
	// Waiting keys go first, so that a hot key cannot keep the capacity that it frees.
	if resumeRoutes(answered.origin, answered.Lane); answered.done == nil {
		return answered
	}
	answered.done(reply)
	t.FreeRequest(answered)
	return nil
}

// FreeRequest recycles a request that has ended.
func (t *Table) FreeRequest(ended *Request) { t.freeRequests.ReturnObject(ended, maxFreeRequests) }

// HandleDisconnect loses the requests of node id, and lets the keys that wait for it choose another voter.
func (t *Table) HandleDisconnect(id ring.NodeID) {
	if target := t.origins[id]; target != nil {
		target.smallPauseEnd, target.largePauseEnd, target.windowEnds = 0, 0, [router.LaneCount]time.Duration{}
		for _, lost := range target.listRequests() {
			t.loseRequest(lost)
		}
		redirectWaitingKeys(target)
	}
}

func (t *Table) loseRequest(lost *Request) {
	if t.removeRequest(lost); lost.done != nil {
		lost.done(nil)
	} else {
		t.config.OnLost(lost)
	}
	t.FreeRequest(lost)
}

func (t *Table) removeRequest(ended *Request) {
	delete(t.requests, ended.ID)
	ended.link.Unlink()
	target := ended.origin
	target.outstandingCosts[ended.Lane] -= wire.GetRequestCost(ended.valueBytes)
	invariant.Check(target.outstandingCosts[ended.Lane] >= 0, "a node's outstanding cost is negative")
	invariant.Check(target.requests.GetLength()+target.largeRequests.GetLength() > 0 || target.outstandingCosts == [router.LaneCount]int{}, "a node without requests has an outstanding cost")
}

// applyFlowControl takes the window, the state of the circuit breaker and a latency sample from the reply to an attempt.
func (t *Table) applyFlowControl(answered *Request, reply wire.Message) {
	status, window := wire.StatusUnknown, 0
	switch reply := reply.(type) {
	case *wire.WriteReply:
		status, window = reply.Status, reply.Window
	case *wire.PrepareReply:
		status, window = reply.Status, reply.Window
	}
	target := answered.origin
	if window > 0 {
		t.setWindow(target, answered.Lane, window, target.lastReplyAt)
	}
	switch status {
	case wire.StatusUnavailable, wire.StatusWrongNode:
		t.router.RecordRefusal(answered.breaker, answered.valueBytes)
	case wire.StatusOverloaded:
		// A backoff would outlast a short pause, and waste the turn that follows it.
		if !target.isPaused(answered.Lane) {
			t.router.RecordRefusal(answered.breaker, answered.valueBytes)
		}
	case wire.StatusNoSpace:
		// A node with a full index still takes changes of the keys that it has. Only a Write has a value.
		if answered.valueBytes > 0 {
			t.router.RecordRefusal(answered.breaker, answered.valueBytes)
		}
	case wire.StatusUnknown:
	default:
		answered.breaker.RecordAcceptance()
	}
	if status == wire.StatusOK && answered.Lane != router.LaneLargeValue {
		t.router.RecordOriginLatency(target.id, answered.SentAt, target.lastReplyAt)
	}
}
