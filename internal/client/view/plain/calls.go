package plain

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view/barrier"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// maxOpenCalls limits the requests of plain reads that are in progress.
const maxOpenCalls = 1 << 16

// Config configures Calls.
type Config struct {
	Loop    eventloop.Loop
	Session *session.Session
	Router  *router.Router
	Routes  *barrier.Tracker
	// Timeout ends a request that no voter answers, unless its reply may be in a backlog.
	Timeout time.Duration
}

// Calls holds the requests that are in progress. Its owner passes it the events of the session.
type Calls struct {
	loop    eventloop.Loop
	session *session.Session
	router  *router.Router
	routes  *barrier.Tracker
	timeout time.Duration

	calls map[uint64]*call
	// attempts has the attempts of those calls, by request ID.
	attempts   map[uint64]*attempt
	hedgeCount uint64
	isClosed   bool
}

// NewCalls returns Calls with no request.
func NewCalls(config Config) *Calls {
	return &Calls{
		loop: config.Loop, session: config.Session, router: config.Router, routes: config.Routes, timeout: config.Timeout,
		calls: map[uint64]*call{}, attempts: map[uint64]*attempt{},
	}
}

// GetHedgeCount returns the number of attempts that were sent beside an unanswered one.
func (s *Calls) GetHedgeCount() uint64 { return s.hedgeCount }

var errClosed = fmt.Errorf("client is %w", session.ErrClosed)

// Close fails every present and later request.
func (s *Calls) Close() {
	s.isClosed = true
	for _, open := range listInOrder(s.calls) {
		open.fail(errClosed)
	}
	invariant.Check(len(s.attempts) == 0, "%d attempts belong to no call", len(s.attempts))
}

// ProbeVoter asks node id, once, for a barrier in target. done gets the reply, or nil after a failure.
func (s *Calls) ProbeVoter(target *barrier.Route, id ring.NodeID, done func(*wire.ReadReply)) {
	s.startCall(&call{
		route: target, onlyNode: id, onError: func(error) { done(nil) }, onRestart: func() { done(nil) },
		onReply: func(reply *wire.ReadReply, _ time.Duration) { done(reply) },
	})
}

func (s *Calls) startCall(started *call) {
	started.set, started.id = s, s.session.NewRequestID()
	started.timeout = cmp.Or(started.timeout, s.timeout)
	started.deadline = s.loop.Now() + started.timeout
	started.task = eventloop.NewTask(s.loop, started.sendAttempt)
	started.request.Incarnation, started.request.Span = s.routes.GetIncarnation(), started.route.Span
	started.needsBarrier = started.onlyNode != 0 || started.request.Barrier == wire.BarrierRequired
	if started.request.IsScan {
		started.ownWriteClock = started.route.GetOwnWriteClock()
	}
	for _, key := range started.request.Keys {
		started.ownWriteClock = max(started.ownWriteClock, s.routes.GetOwnWriteClock(key))
	}
	s.calls[started.id] = started
	switch {
	case s.isClosed:
		started.fail(errClosed)
	case len(s.calls) > maxOpenCalls:
		started.fail(fmt.Errorf("client is %w: %d read requests are in progress", session.ErrOverloaded, maxOpenCalls))
	default:
		started.sendAttempt()
	}
}

// HandleReply takes a reply of node id.
func (s *Calls) HandleReply(id ring.NodeID, reply *wire.ReadReply) {
	answered := s.attempts[reply.RequestID]
	if answered == nil || answered.node != id {
		return
	}
	c := answered.call
	if err := c.checkReply(id, reply); err != nil {
		if reply.Status == wire.StatusDenied {
			c.fail(err)
			return
		}
		s.router.RecordReadFailure(c.route.Range, id)
		c.handleFailure(answered, err)
		return
	}
	c.stop()
	c.route.RecordCompletion()
	s.router.RecordAnswer(c.route.Range, id, reply.IsStale)
	if answered.barrier != wire.BarrierNone {
		c.route.RecordBarrier(id, answered.sentClock)
	}
	if c.onlyNode == 0 {
		c.route.RecordObservation(id, s.routes.AdvanceClock())
		s.router.RecordReadLatency(answered.barrier, answered.sentTime)
	}
	if answered.isEarlyHedge {
		s.router.RecordEarlyHedgeReply(c.attempts[0].sentTime, answered.sentTime)
	}
	if overtaken := c.attempts[0].node; overtaken != id && overtaken != c.route.GetSource() {
		// Without a stream there are no heartbeats, so this is the only sign of silence.
		s.session.Probe(overtaken)
	}
	c.onReply(reply, answered.sentTime-reply.Lag-clock.GetDurationError(reply.Lag))
}

// HandleDisconnect repeats the requests that node id had.
func (s *Calls) HandleDisconnect(id ring.NodeID) {
	for _, open := range listInOrder(s.attempts) {
		if open.node == id && s.attempts[open.requestID] != nil {
			open.call.handleFailure(open, fmt.Errorf("node %d %w", id, errDisconnected))
		}
	}
}

// HandleSuspicion hedges the requests that node id has.
func (s *Calls) HandleSuspicion(id ring.NodeID) {
	for _, open := range listInOrder(s.attempts) {
		if open.node == id {
			open.call.hedgeNow()
		}
	}
}

// HandleRing restarts the requests whose range has split or merged, or all of them in a new incarnation.
func (s *Calls) HandleRing(isNewIncarnation bool) {
	for _, open := range listInOrder(s.calls) {
		if open.route.IsReplaced() || isNewIncarnation {
			open.restart()
		}
	}
}

// listInOrder returns the values of a map in key order.
func listInOrder[T any](values map[uint64]T) []T {
	ordered := make([]T, 0, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		ordered = append(ordered, values[key])
	}
	return ordered
}
