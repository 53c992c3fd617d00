package view

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// maxOpenCalls limits the requests of plain reads that are in progress.
const maxOpenCalls = 1 << 16

var errDisconnected = errors.New("disconnected")

// call is one wire.Read, sent to the voters of a range until one answers. It ends
// with one of its three callbacks, which never run inside startCall.
type call struct {
	route   *route
	request wire.Read
	// onlyNode, if set, is the one voter to ask, once and with a barrier.
	onlyNode ring.NodeID
	// timeout, unless zero, replaces Config.ReadTimeout.
	timeout time.Duration
	// onReply gets the time before which the reply holds every saved write.
	onReply func(reply *wire.ReadReply, watermark time.Duration)
	onError func(error)
	// onRestart reports that a ring change has voided the request.
	onRestart func()

	reader        *Reader
	id            uint64
	ownWriteClock uint64
	// needsBarrier makes every attempt wire.BarrierRequired. The caller asks for it with that mode in request, or with onlyNode.
	needsBarrier bool
	attempts     []*attempt
	// task sends the next attempt, or ends the call at its deadline.
	task      *eventloop.Task
	deadline  time.Duration
	lastError error
}

// attempt is a request that one node has yet to answer.
type attempt struct {
	call      *call
	requestID uint64
	node      ring.NodeID
	barrier   wire.BarrierMode
	sentClock uint64
	sentTime  time.Duration
}

func (r *Reader) startCall(started *call) {
	started.reader, started.id = r, r.session.NewRequestID()
	started.timeout = cmp.Or(started.timeout, r.config.ReadTimeout)
	started.deadline = r.loop.Now() + started.timeout
	started.task = eventloop.NewTask(r.loop, started.sendAttempt)
	started.request.Incarnation, started.request.Span = r.incarnation, started.route.span
	started.needsBarrier = started.onlyNode != 0 || started.request.Barrier == wire.BarrierRequired
	if started.request.IsScan {
		started.ownWriteClock = started.route.ownWriteClock
	}
	for _, key := range started.request.Keys {
		started.ownWriteClock = max(started.ownWriteClock, r.getOwnWriteClock(key))
	}
	r.calls[started.id] = started
	switch {
	case r.isClosed:
		started.fail(errReaderClosed)
	case len(r.calls) > maxOpenCalls:
		started.fail(fmt.Errorf("client is %w: %d read requests are in progress", session.ErrOverloaded, maxOpenCalls))
	default:
		started.sendAttempt()
	}
}

// sendAttempt asks the best voter that has no open attempt.
func (c *call) sendAttempt() {
	r, now := c.reader, c.reader.loop.Now()
	if backlogTime := c.getBacklogTime(); backlogTime != 0 {
		c.deadline = max(c.deadline, backlogTime+c.timeout)
	}
	if now >= c.deadline {
		err := fmt.Errorf("%w: no voter of slots %d-%d answered in %v", session.ErrUnavailable,
			c.route.span.First, c.route.span.Last, c.timeout)
		if c.lastError != nil {
			err = fmt.Errorf("%w (%w)", err, c.lastError)
		}
		c.fail(r.session.Explain(err))
		return
	}
	if c.isReceivingPage() {
		c.task.RunAt(min(now+r.router.GetReadHedgeDelay(c.request.Barrier), c.deadline))
		return
	}
	id, readyTime := r.router.ChooseReader(c.route.Range, func(id ring.NodeID) bool {
		return c.onlyNode != 0 && id != c.onlyNode ||
			slices.ContainsFunc(c.attempts, func(open *attempt) bool { return open.node == id })
	})
	if readyTime > now {
		c.task.RunAt(min(readyTime, c.deadline))
		return
	}
	if len(c.attempts) > 0 {
		r.stats.HedgedReads++
	}
	sent := &attempt{
		call: c, requestID: r.session.NewRequestID(), node: id, sentClock: r.advanceClock(), sentTime: now,
		barrier: c.route.selectBarrier(id, 0, c.ownWriteClock),
	}
	if c.needsBarrier {
		sent.barrier = wire.BarrierRequired
	}
	c.attempts, r.attempts[sent.requestID] = append(c.attempts, sent), sent
	c.request.RequestID, c.request.Barrier = sent.requestID, sent.barrier
	r.session.Send(id, &c.request)
	hedgeDelay := r.router.GetReadHedgeDelay(c.request.Barrier) + r.session.GetPassTime(id)
	c.task.RunAt(min(now+hedgeDelay*time.Duration(len(c.attempts)), c.deadline))
}

// isReceivingPage reports whether c asks for several records, and their reply is probably arriving.
// The read of one key is hedged anyway, since that matters more for its latency.
func (c *call) isReceivingPage() bool {
	return (c.request.IsScan || len(c.request.Keys) > 1) &&
		slices.ContainsFunc(c.attempts, func(open *attempt) bool { return c.reader.router.IsReceivingPage(open.node) })
}

// getBacklogTime returns when the reply to an open attempt last advanced behind other bytes, or zero.
func (c *call) getBacklogTime() (latest time.Duration) {
	for _, open := range c.attempts {
		if backlogTime := c.reader.session.GetBacklogTime(open.node); backlogTime > open.sentTime {
			latest = max(latest, backlogTime)
		}
	}
	return latest
}

// stop ends the call without a callback.
func (c *call) stop() {
	c.task.Stop()
	delete(c.reader.calls, c.id)
	for _, open := range c.attempts {
		delete(c.reader.attempts, open.requestID)
	}
}

func (c *call) fail(err error) {
	c.stop()
	c.reader.loop.Defer(func() { c.onError(err) })
}

func (c *call) restart() {
	c.stop()
	c.onRestart()
}

func (c *call) handleFailure(failed *attempt, cause error) {
	delete(c.reader.attempts, failed.requestID)
	c.attempts = slices.DeleteFunc(c.attempts, func(open *attempt) bool { return open == failed })
	// A voter's refusal says more than the lost connection to another, which Session.Explain reports.
	if c.lastError == nil || !errors.Is(cause, errDisconnected) {
		c.lastError = cause
	}
	if c.onlyNode != 0 {
		c.fail(cause)
	} else {
		c.task.Defer()
	}
}

func (r *Reader) handleReadReply(id ring.NodeID, reply *wire.ReadReply) {
	answered := r.attempts[reply.RequestID]
	if answered == nil || answered.node != id {
		return
	}
	c := answered.call
	if err := c.checkReply(id, reply); err != nil {
		if reply.Status == wire.StatusDenied {
			c.fail(err)
			return
		}
		r.router.RecordReadFailure(c.route.Range, id)
		c.handleFailure(answered, err)
		return
	}
	c.stop()
	c.route.RecordCompletion()
	r.router.RecordAnswer(c.route.Range, id, reply.IsStale)
	if answered.barrier != wire.BarrierNone {
		c.route.recordBarrier(id, answered.sentClock)
	}
	if c.onlyNode == 0 {
		c.route.recordObservation(id, r.advanceClock())
		r.router.RecordReadLatency(answered.barrier, answered.sentTime)
	}
	if overtaken := c.attempts[0].node; overtaken != id && overtaken != c.route.GetSource() {
		// Without a stream there are no heartbeats, so this is the only sign of silence.
		r.session.Probe(overtaken)
	}
	c.onReply(reply, answered.sentTime-reply.Lag-clock.GetDurationError(reply.Lag))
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
