package admission

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/intrusive"
)

// A window is at least one request, so shares cannot bound the work of thousands of clients. Those beyond the queue are paused: they
// send nothing, and each is one list element here until its turn. For example, 10,000 clients start a bulk load. About 8 have a turn
// of 32 requests at any time, and a client with one write passes them all. See journal/decisions/paused-clients.md.
const (
	// minQueuedFlowCount flows may have queued requests before a further one is paused. A higher limit allows more.
	minQueuedFlowCount = 256
	// While flows are paused, a backlog stays without a turn only if fewer than maxBackloggedFlowCount flows have queued requests.
	maxBackloggedFlowCount = 64
	// The sockets are crowded once minQueuedFlowCount of them have stayed unread for minCrowdedTime, which is longer than a tick's burst takes.
	minCrowdedTime = 100 * time.Millisecond
	// turnWindow is the window of a flow of small requests during its turn. A backlog's turn ends after at most turnCost.
	turnWindow, turnCost = 64 << 10, 128 << 10
	// Paused flows are granted at least 1/bypassDivisor of the cost that passes them.
	bypassDivisor = 4
	// While minQueuedFlowCount quiet flows are paused, a flow without a turn joins them after maxBypassCount requests.
	maxBypassCount = 4
	// A pause ends by itself, in case that its connection has failed silently. The clients that return so are about 20 a second.
	minPauseTimeout, pauseTimeoutPerFlow = time.Second, 50 * time.Millisecond
	// longGrantTimeout is the silence after which the room for a large value, or behind minDelayingSocketCount unread sockets, is granted to another flow.
	longGrantTimeout       = time.Second
	minDelayingSocketCount = 32
	// Behind unread sockets, a grant for small requests lasts at least grantDelayFactor times turns.grantDelay.
	grantDelayFactor = 2
	// grantedCostLifetime exceeds the time for which a request waits in a crowded socket.
	grantedCostLifetime = 10 * time.Second
	// maxRequestedCost exceeds the cost of every valid request.
	maxRequestedCost = 2 * max(record.MaxValueBytes, record.MaxCommitBytes)
)

// turns is the state of the paused flows of one class.
type turns struct {
	// quietFlows have one request to send, and backloggedFlows more. Both lists are in the order of their turns.
	quietFlows, backloggedFlows intrusive.List[flow]
	// quietLead is the cost that quietFlows were granted beyond backloggedFlows, while both waited.
	quietLead int
	// grantedFlows have sent nothing since their grant, and reservedCost is the sum of their requestedCost.
	grantedFlows intrusive.List[flow]
	reservedCost int
	// grantDelay is the time from the last answered grant until its first request was read.
	grantDelay time.Duration
	// owedCost, while positive, allows a grant although the queue is not short.
	owedCost int
}

// turnState says which list of turns holds a flow.
type turnState uint8

const (
	stateActive turnState = iota
	statePausedQuiet
	statePausedBacklogged
	stateGranted
)

// flowTurn is the state of one flow in turns.
type flowTurn struct {
	link  intrusive.Link[flow]
	state turnState
	// canPause says that the client knows wire.WindowGrant.
	canPause bool
	// hasTurn is set from a backlog's grant until the next pause, or until the flow is idle.
	hasTurn bool
	// isOwedTurn says that the last grant was subtracted from owedCost.
	isOwedTurn bool
	// hasBacklog says that a request has reported one since the last grant. Several requests at once show none: a slow node also reads those that were hedged.
	hasBacklog bool
	// grantedAt is the time of a grant that no request has followed, or zero.
	grantedAt time.Duration
	// requestedCost is the window of the next grant, which reserves that much.
	requestedCost int
	// grantedCost is what the flow may still add to a queue that pauses others.
	grantedCost int
	// backlogCost counts the requests that had others beside or behind them, since the last grant and while any flow was paused. In a turn it also counts all later ones.
	backlogCost int
	// bypassCount counts the requests toward maxBypassCount, since the last grant or idle period.
	bypassCount int
	// pauseEnd is when the client's pause times out. activeAt is the time of the last request, reply or grant.
	pauseEnd, activeAt time.Duration
}

func (t *turns) getPausedCount() int { return t.quietFlows.GetLength() + t.backloggedFlows.GetLength() }

func (f *flow) isPaused() bool {
	return f.state == statePausedQuiet || f.state == statePausedBacklogged
}

// getTurnCost returns the backlogCost at which f is paused. The turn of a client that does not fill turnWindow is one request more than it has at once.
// A pass over the paused flows then takes a time in proportion to the requests that wait in their clients.
func (f *flow) getTurnCost() int {
	if !f.hasTurn || f.hasBacklog {
		return turnCost
	}
	return min(f.peakCost+wire.GetRequestCost(0), turnCost)
}

// setState moves f to the end of the list of state.
func (f *flow) setState(state turnState) {
	t := &f.class.turns
	if f.link.Unlink(); f.state == stateGranted {
		t.reservedCost -= f.requestedCost
	}
	switch f.state = state; state {
	case statePausedQuiet:
		t.quietFlows.PushBack(&f.link, f)
	case statePausedBacklogged:
		t.backloggedFlows.PushBack(&f.link, f)
	case stateGranted:
		t.grantedFlows.PushBack(&f.link, f)
		t.reservedCost += f.requestedCost
	case stateActive:
	}
}

// GetIdleWindow returns wire.RingUpdate.IdleWindow for a node with clientCount clients. All of them together fit in the queue.
func (c *Controller) GetIdleWindow(clientCount int) int {
	return max(c.limits.MaxQueuedCost/4/max(clientCount, 1), 2*wire.GetRequestCost(0))
}

// HandleWindowRequest grants a window or pauses connection. With a cost of zero, it passes the room of an unused grant on.
func (c *Controller) HandleWindowRequest(connection eventloop.Connection, request *wire.WindowRequest) {
	class, now := c.getClass(request.IsLarge), c.loop.GetTimeUpperBound()
	source := class.getFlow(connection)
	source.grantedAt = 0
	if source.state == stateGranted {
		source.setState(stateActive)
		// One request stays granted. A hedge cannot wait for a turn, and so would be refused each time.
		source.hasTurn, source.grantedCost = false, 1
		c.admitTask.Defer()
	}
	if request.Cost <= 0 {
		return
	}
	source.requestedCost = min(request.Cost, maxRequestedCost)
	if class.getPausedCount() == 0 && c.canGrant(class) {
		c.grantTurn(source, request.RequestID, now)
		return
	}
	if !source.isPaused() {
		source.setState(statePausedQuiet)
	}
	c.sendPause(source, request.RequestID, now)
}

// countArrival follows each request of source. It reports whether a grant covers it.
func (c *Controller) countArrival(source *flow, cost int, hasBacklog bool, now time.Duration) (isGranted bool) {
	if source.grantedAt != 0 {
		source.class.grantDelay, source.grantedAt = now-source.grantedAt, 0
	}
	if source.state == stateGranted {
		source.setState(stateActive)
		c.admitTask.Defer()
	} else if idleTime := now - source.activeAt; source.cost == 0 && idleTime > max(minPeakLifetime, c.getMaxReadDelay()) {
		if source.hasTurn, source.hasBacklog, source.backlogCost, source.bypassCount = false, false, 0, 0; idleTime > grantedCostLifetime {
			source.grantedCost = 0
		}
	}
	isGranted = source.grantedCost > 0
	source.activeAt, source.grantedCost = now, max(source.grantedCost-cost, 0)
	if source.class.getPausedCount() == 0 {
		source.hasBacklog, source.backlogCost = false, 0
	}
	if source.bypassCount++; source.class == &c.large || source.class.quietFlows.GetLength() < minQueuedFlowCount {
		source.bypassCount = 0
	}
	if source.class == &c.small && (hasBacklog || source.cost > 0 || source.hasTurn && source.backlogCost > 0) {
		source.hasBacklog, source.backlogCost = source.hasBacklog || hasBacklog, source.backlogCost+cost
	}
	return isGranted
}

func (c *Controller) countUnreadSockets() int {
	if c.input == nil {
		return 0
	}
	return c.input.GetUnreadClientCount()
}

// isCrowded reports whether to pause source, which has no grant, instead of taking its request. The crowd may wait here or in the sockets.
func (c *Controller) isCrowded(source *flow, hasBacklog bool, now time.Duration) bool {
	class := source.class
	if c.countUnreadSockets() < minQueuedFlowCount {
		c.crowdedSince = 0
	} else if c.crowdedSince == 0 {
		c.crowdedSince = now
	} else if class == &c.small && now-c.crowdedSince >= minCrowdedTime {
		// Readers fill sockets too, and pausing the writers would not empty those. So a single write is paused only among backlogs.
		if hasBacklog {
			c.backlogCrowdEnd = now + targetQueueDelay
		}
		if now < c.backlogCrowdEnd {
			return true
		}
	}
	// One request of each flow would take twice the target latency.
	return source.cost == 0 && class.waitingFlows.Len() >= max(minQueuedFlowCount, 2*c.getLimit(class)/wire.GetRequestCost(0))
}

// pauseFlow gives source a turn after the other paused flows, for at least a request of cost. A paused flow keeps its position,
// unless it turns out to have a backlog.
func (c *Controller) pauseFlow(source *flow, cost int, now time.Duration) {
	switch {
	case source.state == statePausedBacklogged:
	case source.hasBacklog || source.backlogCost >= turnCost:
		source.setState(statePausedBacklogged)
		source.requestedCost = turnWindow
	case source.state != statePausedQuiet:
		source.setState(statePausedQuiet)
		source.requestedCost = cost
	}
	if now >= source.pauseEnd {
		c.sendPause(source, 0, now)
	}
}

func (c *Controller) sendPause(source *flow, requestID uint64, now time.Duration) {
	timeout := minPauseTimeout + time.Duration(source.class.getPausedCount())*pauseTimeoutPerFlow
	source.hasTurn, source.pauseEnd = false, now+timeout
	source.connection.Send(&wire.WindowGrant{RequestID: requestID, PauseTimeout: timeout, IsLarge: source.class == &c.large})
	c.admitTask.Defer()
}

// endTurn precedes each reply to source. It pauses a backlog that has had its turn, or a flow that has none and delays the paused ones.
func (c *Controller) endTurn(source *flow, now time.Duration) {
	if source.activeAt = now; !source.canPause || source.class.getPausedCount() == 0 {
		return
	}
	isCrowding := source.bypassCount >= maxBypassCount || source.backlogCost > 0 && source.class.waitingFlows.Len() >= maxBackloggedFlowCount
	if source.backlogCost >= source.getTurnCost() || !source.hasTurn && isCrowding {
		source.refundTurn()
		c.pauseFlow(source, min(source.peakCost+wire.GetRequestCost(0), turnWindow), now)
	}
}

// refundTurn returns the unused cost of a short turn, so that the other backlogs get it.
func (f *flow) refundTurn() {
	if !f.hasTurn || f.hasBacklog {
		return
	}
	if f.class.quietLead += f.grantedCost; f.isOwedTurn {
		f.class.owedCost += f.grantedCost
	}
}

// canGrant reports whether class has room for a further turn. Its queue is to be short, and never empty.
func (c *Controller) canGrant(class *class) bool {
	limit := c.getLimit(class)
	maxReservedCost := limit
	if class == &c.large {
		// These take long to arrive, and a few slow clients must not hold all of the room.
		maxReservedCost = c.limits.MaxQueuedCost / 4
	}
	if class.owedCost > 0 {
		return class.reservedCost < maxReservedCost
	}
	return class.queuedCost < limit && class.queuedCost+class.reservedCost < maxReservedCost
}

// grantTurns resumes the paused flows for which class has room. Quiet and backlogged ones get equal costs.
func (c *Controller) grantTurns(class *class) {
	if class.getPausedCount()+class.grantedFlows.GetLength() == 0 {
		return
	}
	now := c.loop.Now()
	c.expireGrants(class, now)
	for class.getPausedCount() > 0 && c.canGrant(class) {
		quiet, backlogged := class.quietFlows.GetFirst(), class.backloggedFlows.GetFirst()
		if quiet == nil || backlogged == nil {
			class.quietLead = 0
		}
		if quiet != nil && class.quietLead <= 0 {
			class.quietLead += c.grantTurn(quiet, 0, now)
		} else {
			class.quietLead -= c.grantTurn(backlogged, 0, now)
		}
	}
	if class.getPausedCount() == 0 {
		class.owedCost = 0
	}
	if first := class.grantedFlows.GetFirst(); first != nil {
		c.admitTask.RunAt(first.activeAt + c.getGrantTimeout(class))
	}
}

// grantTurn returns the cost of the turn that it gives to next.
func (c *Controller) grantTurn(next *flow, requestID uint64, now time.Duration) int {
	class, grantedCost := next.class, next.requestedCost
	if next.hasTurn = next.state == statePausedBacklogged; next.hasTurn {
		grantedCost = turnCost
	}
	next.setState(stateGranted)
	next.grantedAt = now
	next.grantedCost, next.hasBacklog, next.backlogCost, next.bypassCount, next.pauseEnd, next.activeAt = grantedCost, false, 0, 0, 0, now
	if next.isOwedTurn = class.owedCost > 0; next.isOwedTurn {
		class.owedCost -= grantedCost
	}
	next.connection.Send(&wire.WindowGrant{RequestID: requestID, Window: next.requestedCost, IsLarge: class == &c.large})
	return grantedCost
}

// getMaxReadDelay returns how long a request may have waited in its socket, or zero if few are unread.
// A shorter silence does not show that a flow is idle or has stopped.
func (c *Controller) getMaxReadDelay() time.Duration {
	if c.countUnreadSockets() < minDelayingSocketCount {
		return 0
	}
	return min(max(longGrantTimeout, grantDelayFactor*c.small.grantDelay), grantedCostLifetime)
}

func (c *Controller) getGrantTimeout(class *class) time.Duration {
	if class == &c.large {
		return longGrantTimeout
	}
	if delay := c.getMaxReadDelay(); delay > 0 {
		// A grant that expires while its answer is in a socket is replaced by another, which delays every answer further.
		return delay
	}
	return 2 * c.limiter.getTargetLatency()
}

// expireGrants frees the room of the clients that have stopped. A late request is still run.
func (c *Controller) expireGrants(class *class, now time.Duration) {
	timeout := c.getGrantTimeout(class)
	for first := class.grantedFlows.GetFirst(); first != nil && now-first.activeAt >= timeout; first = class.grantedFlows.GetFirst() {
		if progress := first.connection.GetProgress(); class == &c.large && progress.HasPartialMessage() && now-progress.ReceivedAt < timeout {
			first.activeAt = now
			first.setState(stateGranted)
		} else {
			first.setState(stateActive)
		}
	}
}
