// Package admission stands between writers and the proposer. It bounds the requests that are
// open at once (limit.go), serves the waiting connections in turn, and gives each a window, which is zero
// for those beyond its queue (turns.go). An overload so waits in the clients, where writes coalesce and can be withdrawn.
package admission

import (
	"cmp"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/bufferpool"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const (
	// queueTimeout is half of a client's timeout. A refusal before that would only have the value sent again.
	queueTimeout = 5 * time.Second
	// A flow's peak cost is forgotten after peakLifetimeFactor target latencies, and no sooner than minPeakLifetime.
	peakLifetimeFactor = 8
	minPeakLifetime    = time.Second
	// queuedCostFactor makes the queue of an overload settle at a third of the limit. A lagging voter gets no pause below a quarter.
	queuedCostFactor = 2
	// The memory of queued values is reused while queues come and go, and freed once none has had a request for idleValueTime.
	idleValueTime = time.Second
	// queuedRequestBytes bounds the memory of a queued request beyond its value, which is mostly its key.
	queuedRequestBytes = 1536
	// recentRequestCount is about the number of requests in flow.recentCost.
	recentRequestCount = 32
)

// Proposer runs admitted requests. It must send exactly one reply to each, on the given connection.
type Proposer interface {
	HandleWrite(connection eventloop.Connection, request *wire.Write)
	HandlePrepare(connection eventloop.Connection, request *wire.Prepare)
	// HasLaggingVoter reports whether a voter that writes do not wait for is about to miss some.
	HasLaggingVoter() bool
	// GetDiskLatency returns the time of a sync that meets no backlog.
	GetDiskLatency() time.Duration
}

// Limits tunes a Controller. A zero field takes its default. Costs are in the unit of wire.GetRequestCost, plus the anchors that voters must read.
type Limits struct {
	// MinOpenCost (256 KiB) is the lowest value of the adaptive limit. The highest is 128 times that.
	MinOpenCost int
	// MaxQueuedCost (64 MiB) bounds the memory of the waiting requests.
	MaxQueuedCost int
}

// Stats holds counters since the start of the process, and gauges.
type Stats struct {
	// RequestsQueued counts the requests that had to wait, and RequestsShed those that were
	// refused because the queue was full or they had expired in it.
	RequestsQueued, RequestsShed uint64
	// QueuedCost and OpenCostLimit are in the units of wire.GetRequestCost.
	QueuedCost, OpenCostLimit int
	// PausedFlowCount counts the windows that are zero. A client has one for small and one for large values.
	PausedFlowCount int
}

// Controller admits the Prepare and Write requests of one node.
type Controller struct {
	// OnReply sees the connection of each reply to an admitted request.
	OnReply func(eventloop.Connection)
	// IsThrottled holds the limit of small requests at Limits.MinOpenCost, which leaves most of the loop to other work.
	IsThrottled bool

	loop     eventloop.Loop
	proposer Proposer
	limits   Limits
	limiter  limiter
	pause    pauseBudget
	overload overloadMeter
	// input may be nil. crowdedSince is zero, or since when it has reported many unread sockets. Backlogs are among those until backlogCrowdEnd.
	input                         eventloop.InputMeter
	crowdedSince, backlogCrowdEnd time.Duration
	// small and large keep requests apart by the size of their value, so that neither waits for the other.
	small, large class
	admitTask    *eventloop.Task
	freeTickets  bufferpool.FreeList[ticket]
	// freeWrites and values hold the memory of queued writes. Garbage would make each write more expensive when the node is overloaded.
	freeWrites bufferpool.FreeList[wire.Write]
	values     bufferpool.Pool
	// trimTask empties values, unless lastQueueTime is recent.
	trimTask      *eventloop.Task
	lastQueueTime time.Duration
	// dispatched is the ticket that the proposer is being called with.
	dispatched *ticket
	stats      Stats
}

// class is the state of the requests of one size.
type class struct {
	turns
	flows                map[eventloop.Connection]*flow
	openCost, queuedCost int
	// queuedBytes bounds the memory of the queued requests.
	queuedBytes int
	// busyFlowCount is the number of flows with an open or queued request.
	busyFlowCount int
	// waitingFlows holds the flows with queued requests, in the order of their turns.
	waitingFlows deque.Deque[*flow]
}

// flow is the requests of one class from one connection.
type flow struct {
	flowTurn
	connection eventloop.Connection
	class      *class
	// cost is the total cost of the open and queued requests.
	cost int
	// peakCost is the highest recent cost, reached at peakTime.
	peakCost int
	peakTime time.Duration
	// recentCost and recentAnchorBytes are decaying sums over its requests. A client's windows do not count anchors.
	recentCost, recentAnchorBytes int
	queue                         deque.Deque[queuedRequest]
}

type queuedRequest struct {
	message          wire.Message
	cost, valueBytes int
	arrivalTime      time.Duration
}

// New returns a Controller in front of proposer.
func New(loop eventloop.Loop, proposer Proposer, limits Limits) *Controller {
	limits.MinOpenCost = cmp.Or(limits.MinOpenCost, 256<<10)
	limits.MaxQueuedCost = cmp.Or(limits.MaxQueuedCost, 64<<20)
	c := &Controller{loop: loop, proposer: proposer, limits: limits, limiter: newLimiter(limits.MinOpenCost, proposer.GetDiskLatency)}
	c.input, _ = loop.(eventloop.InputMeter)
	c.small.flows, c.large.flows = map[eventloop.Connection]*flow{}, map[eventloop.Connection]*flow{}
	c.admitTask, c.trimTask = eventloop.NewTask(loop, c.admitWaiting), eventloop.NewTask(loop, c.trimValues)
	return c
}

// GetStats returns the current counters.
func (c *Controller) GetStats() Stats {
	stats := c.stats
	stats.QueuedCost, stats.OpenCostLimit = c.small.queuedCost+c.large.queuedCost, c.limiter.getLimit()
	stats.PausedFlowCount = c.small.getPausedCount() + c.large.getPausedCount()
	return stats
}

// HandleWrite admits, queues or refuses request.
func (c *Controller) HandleWrite(connection eventloop.Connection, request *wire.Write) {
	c.handleRequest(connection, request, request.GetValueBytes(), wire.CountOmittedAnchorBytes(request.ListRecords), request.HasBacklog)
}

// HandlePrepare admits, queues or refuses request.
func (c *Controller) HandlePrepare(connection eventloop.Connection, request *wire.Prepare) {
	c.handleRequest(connection, request, 0, 0, request.HasBacklog)
}

// HandleClose drops the queued requests of connection, whose replies nobody would get.
func (c *Controller) HandleClose(connection eventloop.Connection) {
	for _, class := range []*class{&c.small, &c.large} {
		if closed := class.flows[connection]; closed != nil {
			for closed.queue.Len() > 0 {
				closed.addCost(-closed.popRequest().cost)
			}
			if closed.state == stateGranted {
				c.admitTask.Defer()
			}
			closed.setState(stateActive)
			closed.canPause = false
			delete(class.flows, connection)
		}
	}
}

func (c *Controller) handleRequest(connection eventloop.Connection, message wire.Message, valueBytes, anchorBytes int, hasBacklog bool) {
	class, cost := c.getClass(valueBytes > wire.BulkValueBytes), wire.GetRequestCost(valueBytes)+anchorBytes
	if class == &c.small && hasBacklog {
		// The queue may be in the socket buffers or on the link, and so never reach the limit.
		c.limiter.round.isLimited = true
	}
	source, now := class.getFlow(connection), c.loop.GetTimeUpperBound()
	source.countAnchorBytes(cost, anchorBytes)
	isGranted := c.countArrival(source, cost, hasBacklog, now)
	if source.cost+cost >= source.peakCost || now-source.peakTime > max(peakLifetimeFactor*c.limiter.getTargetLatency(), minPeakLifetime) {
		source.peakCost, source.peakTime = source.cost+cost, now
	}
	isAdmitted := class.queuedCost == 0 && class.openCost < c.getLimit(class)
	c.overload.countRequest(now, hasBacklog || !isAdmitted || class.getPausedCount() > 0)
	if source.canPause && !isGranted && c.isCrowded(source, hasBacklog, now) || !isAdmitted && !c.canQueue(source) {
		if source.canPause {
			c.pauseFlow(source, cost, now)
		}
		c.refuseRequest(source, message)
		return
	}
	if !isGranted && (source.backlogCost == 0 || !source.canPause) && class.getPausedCount() > 0 {
		class.owedCost = min(class.owedCost+cost/bypassDivisor, turnCost)
	}
	if source.addCost(cost); isAdmitted {
		c.dispatchRequest(source, message, cost, now)
		return
	}
	c.stats.RequestsQueued++
	c.lastQueueTime = now
	c.trimTask.RunAt(now + idleValueTime)
	class.queuedCost += cost
	class.queuedBytes += queuedRequestBytes + valueBytes
	if source.queue.PushBack(queuedRequest{c.retainRequest(message), cost, valueBytes, now}); source.queue.Len() == 1 {
		class.waitingFlows.PushBack(source)
	}
}

func (c *Controller) getClass(isLarge bool) *class {
	if isLarge {
		return &c.large
	}
	return &c.small
}

func (c *class) getFlow(connection eventloop.Connection) *flow {
	source := c.flows[connection]
	if source == nil {
		source = &flow{connection: connection, class: c}
		source.canPause = connection.GetFormatVersion() >= wire.FormatVersion6
		c.flows[connection] = source
	}
	return source
}

// getLimit returns the open cost at which class admits no more.
func (c *Controller) getLimit(class *class) int {
	if class == &c.large {
		return max(c.limiter.getLimit(), initialLimitFactor*c.limits.MinOpenCost)
	}
	if c.IsThrottled {
		return c.limits.MinOpenCost
	}
	return c.limiter.getLimit()
}

// canQueue keeps half of a class's memory for the flows that have nothing queued.
func (c *Controller) canQueue(source *flow) bool {
	maxBytes := c.limits.MaxQueuedCost / 2
	if source.queue.Len() > 0 {
		maxBytes /= 2
	}
	return source.class.queuedBytes < maxBytes
}

// getWindow returns the cost that source should have outstanding: an equal share, or more
// if the other flows do not use theirs. It at most doubles what has recently arrived, so that a spike
// cannot fill the link and the socket buffers, where no queue is visible and none takes turns.
func (c *Controller) getWindow(source *flow) int {
	class := source.class
	if source.canPause && class.getPausedCount() > 0 {
		if class == &c.large {
			return 1 // The next value does not fit, so the client asks for a turn.
		} else if source.hasTurn {
			return turnWindow
		}
	}
	// One limit is open, and as much again covers the way to the client and back. What waits here instead shrinks that part.
	limit := c.getLimit(class)
	total := limit + max(0, min(limit, c.limits.MaxQueuedCost/8)-queuedCostFactor*class.queuedCost)
	proportionalShare := int64(total) * int64(source.cost) / int64(max(class.openCost+class.queuedCost, 1))
	share := max(total/max(class.busyFlowCount, 1), int(proportionalShare), 1)
	// A flow that is idle keeps its window, and all of them may start at once.
	idleShare := max(total/max(len(class.flows), 1), 1)
	// Each doubling takes a round trip, so a slow disk needs a larger start.
	startWindow := min(idleShare, c.limits.MinOpenCost*int(1+diskLatencyFactor*c.proposer.GetDiskLatency()/targetQueueDelay))
	return source.subtractAnchorShare(min(share, max(2*source.peakCost, startWindow)))
}

func (f *flow) countAnchorBytes(cost, anchorBytes int) {
	f.recentCost += cost - f.recentCost/recentRequestCount
	f.recentAnchorBytes += anchorBytes - (f.recentAnchorBytes+recentRequestCount-1)/recentRequestCount
}

// subtractAnchorShare converts cost to the unit of the client's window. For example, 1 MiB of deltas on anchors of 100 KiB are 10 requests, or 40 KiB.
func (f *flow) subtractAnchorShare(cost int) int {
	if f.recentAnchorBytes == 0 {
		return cost
	}
	return max(int(int64(cost)*int64(f.recentCost-f.recentAnchorBytes)/int64(f.recentCost)), 1)
}

func (c *Controller) admitWaiting() {
	isOverloaded := c.small.queuedCost+c.large.queuedCost > c.limiter.getLimit()/4
	if isOverloaded && c.proposer.HasLaggingVoter() && c.pause.extendPause(c.loop.Now()) {
		c.admitTask.RunAt(c.pause.pausedUntil)
		return
	}
	c.admitQueued(&c.small)
	c.admitQueued(&c.large)
	c.grantTurns(&c.small)
	c.grantTurns(&c.large)
}

// admitQueued takes one request of each waiting flow in turn.
func (c *Controller) admitQueued(class *class) {
	for class.waitingFlows.Len() > 0 && class.openCost < c.getLimit(class) {
		next := class.waitingFlows.PopFront()
		if next.queue.Len() == 0 {
			continue // Its connection has closed.
		}
		request := next.popRequest()
		if next.queue.Len() > 0 {
			class.waitingFlows.PushBack(next)
		}
		if now := c.loop.GetTimeUpperBound(); now-request.arrivalTime > queueTimeout {
			c.refuseRequest(next, request.message)
			next.addCost(-request.cost)
		} else {
			c.dispatchRequest(next, request.message, request.cost, now)
		}
		c.releaseRequest(request.message)
	}
}

// retainRequest is wire.Retain until releaseRequest.
func (c *Controller) retainRequest(message wire.Message) wire.Message {
	borrowed, isWrite := message.(*wire.Write)
	if !isWrite {
		return message
	}
	retained := c.freeWrites.TakeObject()
	*retained = *borrowed
	retained.Record.Value = c.values.AppendBytes(nil, borrowed.Record.Value)
	return retained
}

func (c *Controller) releaseRequest(message wire.Message) {
	if retained, isWrite := message.(*wire.Write); isWrite {
		// Idle and queued values share one bound.
		c.values.MaxBytes = max(0, c.limits.MaxQueuedCost-c.small.queuedBytes-c.large.queuedBytes)
		c.values.ReturnBuffer(retained.Record.Value)
		c.freeWrites.ReturnObject(retained, maxFreeCount)
	}
}

func (c *Controller) trimValues() {
	if now := c.loop.Now(); now < c.lastQueueTime+idleValueTime || c.small.queuedCost+c.large.queuedCost > 0 {
		c.trimTask.RunAt(now + idleValueTime)
	} else {
		c.values.Trim(0)
	}
}

func (c *Controller) dispatchRequest(source *flow, message wire.Message, cost int, now time.Duration) {
	source.class.openCost += cost
	c.dispatched = c.newTicket(source, cost, now)
	switch request := message.(type) {
	case *wire.Write:
		c.proposer.HandleWrite(c.dispatched, request)
	case *wire.Prepare:
		c.proposer.HandlePrepare(c.dispatched, request)
	}
	c.dispatched = nil
}

func (c *Controller) refuseRequest(source *flow, message wire.Message) {
	c.stats.RequestsShed++
	window := max(min(c.getWindow(source), source.subtractAnchorShare(source.cost)), 1)
	switch request := message.(type) {
	case *wire.Write:
		source.connection.Send(&wire.WriteReply{RequestID: request.RequestID, Status: wire.StatusOverloaded, Window: window})
	case *wire.Prepare:
		source.connection.Send(&wire.PrepareReply{RequestID: request.RequestID, Status: wire.StatusOverloaded, Window: window})
	}
}

func (f *flow) addCost(cost int) {
	if f.cost == 0 {
		f.class.busyFlowCount++
	}
	if f.cost += cost; f.cost == 0 {
		f.class.busyFlowCount--
	}
	invariant.Check(f.cost >= 0, "flow has the cost %d", f.cost)
}

func (f *flow) popRequest() queuedRequest {
	request := f.queue.PopFront()
	f.class.queuedCost -= request.cost
	f.class.queuedBytes -= queuedRequestBytes + request.valueBytes
	return request
}
