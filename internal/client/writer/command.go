package writer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// commandCall sends a command to the controller through random nodes until it gets a final reply.
// It bypasses the origins, whose health would suffer from a request that waits for a leader.
type commandCall struct {
	dispatcher *Dispatcher
	command    wire.Command
	hedgeDelay time.Duration
	timer      eventloop.Timer
	// node got the last attempt, or has answered. If it is set before the first, that goes to it unless it is suspected.
	node ring.NodeID
	done func(*wire.CommandReply, error)
	// writer, unless nil, ends the call when it closes.
	writer *Writer
	// overload is the message of the last StatusOverloaded.
	overload string
}

// chooseNode returns a random node that is probably running.
func (d *Dispatcher) chooseNode() ring.NodeID {
	return d.chooseNodeAmong(func(ring.NodeID) bool { return true })
}

// chooseNodeAmong is chooseNode for the nodes that isAllowed accepts. It returns zero if there is none.
func (d *Dispatcher) chooseNodeAmong(isAllowed func(ring.NodeID) bool) ring.NodeID {
	var allowed, running []ring.NodeID
	for _, node := range d.session.GetRing().Nodes {
		if !isAllowed(node.ID) {
			continue
		}
		if allowed = append(allowed, node.ID); node.State.IsRunning() && !d.session.IsSuspected(node.ID) {
			running = append(running, node.ID)
		}
	}
	if len(running) == 0 {
		running = allowed
	}
	if len(running) == 0 {
		return 0
	}
	return running[d.loop.Random().IntN(len(running))]
}

// runCommand calls done once, never before it returns. It repeats command after each hedgeDelay. cancel fails it with cause.
// A final refusal comes with its reply.
func (d *Dispatcher) runCommand(command wire.Command, hedgeDelay time.Duration, done func(*wire.CommandReply, error)) (cancel func(cause error)) {
	return d.startCommand(&commandCall{command: command, hedgeDelay: hedgeDelay, done: done})
}

// runCommand is that of the Dispatcher, and also fails when w closes. If w is stopped, it sends nothing, and calls done before it returns.
func (w *Writer) runCommand(command wire.Command, done func(*wire.CommandReply, error)) (cancel func(cause error)) {
	if w.stopCause != nil {
		done(nil, w.stopCause)
		return func(error) {}
	}
	return w.dispatcher.startCommand(&commandCall{command: command, hedgeDelay: openHedgeDelay, done: done, writer: w})
}

func (d *Dispatcher) startCommand(call *commandCall) (cancel func(cause error)) {
	call.dispatcher, call.command.RequestID = d, d.session.NewRequestID()
	d.commands[call.command.RequestID] = call
	call.sendAttempt()
	return func(cause error) {
		if call.overload != "" {
			cause = fmt.Errorf("%w: %s", cause, call.overload)
		}
		call.finish(nil, cause)
	}
}

// cancelCommands fails the calls of Writer.runCommand with stopCause.
func (w *Writer) cancelCommands() {
	var calls []*commandCall
	for _, call := range w.dispatcher.commands {
		if call.writer == w {
			calls = append(calls, call)
		}
	}
	slices.SortFunc(calls, func(a, b *commandCall) int { return cmp.Compare(a.command.RequestID, b.command.RequestID) })
	for _, call := range calls {
		call.finish(nil, w.stopCause)
	}
}

func (c *commandCall) sendAttempt() {
	if d := c.dispatcher; !d.isClosed {
		if c.timer != nil {
			d.session.Probe(c.node)
		}
		if c.timer != nil || !d.session.IsConnected(c.node) || d.session.IsSuspected(c.node) {
			c.node = d.chooseNode()
		}
		d.session.Send(c.node, &c.command)
		c.timer = d.loop.After(c.hedgeDelay, c.sendAttempt)
	}
}

func (c *commandCall) retrySoon() {
	c.stopTimer()
	c.timer = c.dispatcher.loop.After(min(controlRetryDelay, c.hedgeDelay), c.sendAttempt)
}

func (c *commandCall) stopTimer() {
	if c.timer != nil {
		c.timer.Stop()
	}
}

func (c *commandCall) finish(reply *wire.CommandReply, err error) {
	if c.dispatcher.commands[c.command.RequestID] == c {
		delete(c.dispatcher.commands, c.command.RequestID)
		c.stopTimer()
		c.done(reply, err)
	}
}

func (d *Dispatcher) handleCommandReply(id ring.NodeID, reply *wire.CommandReply) {
	switch call := d.commands[reply.RequestID]; {
	case call == nil:
	case reply.Status == wire.StatusOK:
		call.node = id
		call.finish(reply, nil)
	case reply.Status == wire.StatusFenced:
		call.finish(reply, fmt.Errorf("%w: %s", ErrFenced, reply.Message))
	case reply.Status == wire.StatusDenied:
		call.finish(reply, fmt.Errorf("%w: %s", session.ErrDenied, cmp.Or(reply.Message, "the credential does not cover the writer names of this call")))
	case reply.Status == wire.StatusInvalid:
		call.finish(reply, fmt.Errorf("the controller rejected the request: %s", reply.Message))
	case id == call.node:
		if reply.Status == wire.StatusOverloaded {
			call.overload = reply.Message
		}
		call.retrySoon()
	}
}

// retryCommands repeats the commands whose last attempt went to node id, which has failed.
func (d *Dispatcher) retryCommands(id ring.NodeID) {
	for _, requestID := range slices.Sorted(maps.Keys(d.commands)) {
		if call := d.commands[requestID]; call.node == id {
			call.retrySoon()
		}
	}
}
