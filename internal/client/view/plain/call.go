package plain

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view/barrier"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

var errDisconnected = errors.New("disconnected")

// call is one wire.Read, sent to the voters of a range until one answers. It ends
// with one of its three callbacks, which never run inside startCall.
type call struct {
	route   *barrier.Route
	request wire.Read
	// onlyNode, if set, is the one voter to ask, once and with a barrier.
	onlyNode ring.NodeID
	// timeout, unless zero, replaces Config.Timeout.
	timeout time.Duration
	// onReply gets the time before which the reply holds every saved write.
	onReply func(reply *wire.ReadReply, watermark time.Duration)
	onError func(error)
	// onRestart reports that a ring change has voided the request.
	onRestart func()

	set           *Calls
	id            uint64
	ownWriteClock uint64
	// needsBarrier makes every attempt wire.BarrierRequired. The caller asks for it with that mode in request, or with onlyNode.
	needsBarrier bool
	attempts     []*attempt
	// sentCount includes the attempts that have failed. hedgeTime is the result of computeHedgeTime for the last one.
	sentCount int
	hedgeTime time.Duration
	// isEarlyHedgeNext says that task runs before hedgeTime, for a hedge that needs Router.TakeEarlyHedge.
	isEarlyHedgeNext bool
	// task sends the next attempt, or ends the call at its deadline.
	task      *eventloop.Task
	deadline  time.Duration
	lastError error
}

// attempt is a request that one node has yet to answer.
type attempt struct {
	call         *call
	requestID    uint64
	node         ring.NodeID
	barrier      wire.BarrierMode
	sentClock    uint64
	sentTime     time.Duration
	isEarlyHedge bool
}

// sendAttempt asks the best voter that has no open attempt.
func (c *call) sendAttempt() {
	s, now := c.set, c.set.loop.Now()
	isEarlyHedge := c.isEarlyHedgeNext && now < c.hedgeTime
	c.isEarlyHedgeNext = false
	if backlogTime := c.getBacklogTime(); backlogTime != 0 {
		c.deadline = max(c.deadline, backlogTime+c.timeout)
	}
	if now >= c.deadline {
		err := fmt.Errorf("%w: no voter of slots %d-%d answered in %v", session.ErrUnavailable,
			c.route.Span.First, c.route.Span.Last, c.timeout)
		if c.lastError != nil {
			err = fmt.Errorf("%w (%w)", err, c.lastError)
		}
		c.fail(s.session.Explain(err))
		return
	}
	if c.isReceivingPage() {
		c.task.RunAt(c.computeHedgeTime(now, s.router.GetReadHedgeDelay(c.request.Barrier)))
		return
	}
	id, readyTime := s.router.ChooseReader(c.route.Range, func(id ring.NodeID) bool {
		return c.onlyNode != 0 && id != c.onlyNode ||
			slices.ContainsFunc(c.attempts, func(open *attempt) bool { return open.node == id })
	})
	if isEarlyHedge && (readyTime > now || !s.router.TakeEarlyHedge()) {
		c.task.RunAt(c.hedgeTime)
		return
	}
	if readyTime > now {
		c.task.RunAt(min(readyTime, c.deadline))
		return
	}
	if len(c.attempts) > 0 {
		s.hedgeCount++
	}
	sent := &attempt{
		call: c, requestID: s.session.NewRequestID(), node: id, sentClock: s.routes.AdvanceClock(), sentTime: now,
		barrier: c.route.SelectBarrier(id, 0, c.ownWriteClock), isEarlyHedge: isEarlyHedge,
	}
	if c.needsBarrier {
		sent.barrier = wire.BarrierRequired
	}
	c.attempts, s.attempts[sent.requestID] = append(c.attempts, sent), sent
	c.request.RequestID, c.request.Barrier = sent.requestID, sent.barrier
	s.session.Send(id, &c.request)
	hedgeDelay := s.router.GetReadHedgeDelay(c.request.Barrier) + s.session.GetPassTime(id)
	c.sentCount++
	c.hedgeTime = c.computeHedgeTime(now, hedgeDelay*time.Duration(len(c.attempts)))
	if earlyTime := now + router.EarlyHedgeDelay + s.session.GetPassTime(id); c.sentCount == 1 && earlyTime < c.hedgeTime {
		c.isEarlyHedgeNext = true
		c.task.RunAt(earlyTime)
		return
	}
	c.task.RunAt(c.hedgeTime)
}

// hedgeNow sends the next attempt without a delay.
func (c *call) hedgeNow() {
	c.isEarlyHedgeNext = false
	c.task.Defer()
}

// computeHedgeTime returns the end of delay. Until c has sent a request for each voter, it reserves half of the remaining time for
// the others. For example, with a timeout of 10 s and a delay of 5 s, the voters are asked at 0 s, 5 s and 7.5 s.
func (c *call) computeHedgeTime(now, delay time.Duration) time.Duration {
	if c.sentCount < ring.ReplicaCount {
		return min(now+delay, c.deadline-(c.deadline-now)/2)
	}
	return min(now+delay, c.deadline)
}

// isReceivingPage reports whether c asks for several records, and their reply is probably arriving.
// The read of one key is hedged anyway, since that matters more for its latency.
func (c *call) isReceivingPage() bool {
	return (c.request.IsScan || len(c.request.Keys) > 1) &&
		slices.ContainsFunc(c.attempts, func(open *attempt) bool { return c.set.router.IsReceivingPage(open.node) })
}

// getBacklogTime returns when the reply to an open attempt last advanced behind other bytes, or zero.
func (c *call) getBacklogTime() (latest time.Duration) {
	for _, open := range c.attempts {
		if backlogTime := c.set.session.GetBacklogTime(open.node); backlogTime > open.sentTime {
			latest = max(latest, backlogTime)
		}
	}
	return latest
}

// stop ends the call without a callback.
func (c *call) stop() {
	c.task.Stop()
	delete(c.set.calls, c.id)
	for _, open := range c.attempts {
		delete(c.set.attempts, open.requestID)
	}
}

func (c *call) fail(err error) {
	c.stop()
	c.set.loop.Defer(func() { c.onError(err) })
}

func (c *call) restart() {
	c.stop()
	c.onRestart()
}

func (c *call) handleFailure(failed *attempt, cause error) {
	delete(c.set.attempts, failed.requestID)
	c.attempts = slices.DeleteFunc(c.attempts, func(open *attempt) bool { return open == failed })
	// A voter's refusal says more than the lost connection to another, which Session.Explain reports.
	if c.lastError == nil || !errors.Is(cause, errDisconnected) {
		c.lastError = cause
	}
	switch {
	case c.onlyNode != 0:
		c.fail(cause)
	case len(c.attempts) > 0 && c.sentCount >= ring.ReplicaCount:
		// A repeated request beside an open attempt is a hedge, so it waits for the hedge delay.
		c.task.RunAt(c.hedgeTime)
	default:
		c.hedgeNow()
	}
}

func (c *call) checkReply(id ring.NodeID, reply *wire.ReadReply) error {
	switch reply.Status {
	case wire.StatusOK:
	case wire.StatusDenied:
		return fmt.Errorf("node %d: %w", id, session.ErrDenied)
	case wire.StatusWrongNode:
		return fmt.Errorf("node %d does not serve them", id)
	case wire.StatusOverloaded:
		return fmt.Errorf("node %d is overloaded", id)
	case wire.StatusUnavailable:
		if c.request.NeedsTTL() {
			return fmt.Errorf("node %d is still copying deadlines, reaches no quorum or cannot read its disk", id)
		}
		return fmt.Errorf("node %d reaches no quorum or cannot read its disk", id)
	default:
		return fmt.Errorf("node %d answered with status %d", id, reply.Status)
	}
	if keyCount := len(c.request.Keys); keyCount > 0 && (len(reply.Records) == 0 || len(reply.Records) > keyCount) {
		return fmt.Errorf("node %d sent %d records for %d keys", id, len(reply.Records), keyCount)
	}
	return nil
}
