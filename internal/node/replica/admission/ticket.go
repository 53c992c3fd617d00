package admission

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// maxFreeCount bounds each free list.
const maxFreeCount = 8192

// ticket is the connection of one open request, as the proposer sees it. The reply ends it.
type ticket struct {
	eventloop.Connection
	controller *Controller
	flow       *flow
	cost       int
	admittedAt time.Duration
}

func (c *Controller) newTicket(source *flow, cost int, now time.Duration) *ticket {
	taken := c.freeTickets.TakeObject()
	*taken = ticket{Connection: source.connection, controller: c, flow: source, cost: cost, admittedAt: now}
	return taken
}

// Send implements eventloop.Connection.
func (t *ticket) Send(reply wire.Message) { t.finishRequest(reply).Send(reply) }

// SendBulk implements eventloop.Connection.
func (t *ticket) SendBulk(reply wire.Message) { t.finishRequest(reply).SendBulk(reply) }

// finishRequest sets the window in reply, frees t, and returns the connection to send reply on.
func (t *ticket) finishRequest(reply wire.Message) eventloop.Connection {
	invariant.Check(t.flow != nil, "second reply %T to one request", reply)
	c, source, now := t.controller, t.flow, t.controller.loop.GetTimeUpperBound()
	c.endTurn(source, now)
	var status wire.Status
	switch reply := reply.(type) {
	case *wire.WriteReply:
		status, reply.Window = reply.Status, c.getWindow(source)
	case *wire.PrepareReply:
		if status, reply.Window = reply.Status, c.getWindow(source); status == wire.StatusOK {
			// A refusal of phase 2 would waste the promise.
			source.grantedCost = min(source.grantedCost+t.cost, turnCost)
		}
	}
	class := source.class
	// An immediate reply has measured no part of the write path.
	if class == &c.small && status == wire.StatusOK && t != c.dispatched {
		c.limiter.round.isLimited = c.limiter.round.isLimited || class.queuedCost > 0
		c.limiter.addSample(t.cost, class.openCost, t.admittedAt, now)
	}
	class.openCost -= t.cost
	source.addCost(-t.cost)
	if class.waitingFlows.Len()+class.getPausedCount() > 0 {
		c.admitTask.Defer()
	}
	c.freeTickets.ReturnObject(t, maxFreeCount)
	if c.OnReply != nil {
		c.OnReply(source.connection)
	}
	return source.connection
}
