// Package control is a client's link to the controller: its commands, its renewals of leases, the closes that it must report, and its watches of writer names.
package control

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// HedgeDelay is the least wait for the controller's answer before another node is asked too. A node gives up after maxHedgeDelay.
	HedgeDelay, maxHedgeDelay = 250 * time.Millisecond, 3 * time.Second
	// RetryDelay is the wait before a refused request is repeated.
	RetryDelay = 50 * time.Millisecond
)

// ErrFenced means that the epoch of a command's writer has ended.
var ErrFenced = errors.New("writer is fenced")

// Client holds the open commands of one Session. It implements session.Listener.
type Client struct {
	loop    eventloop.Loop
	session *session.Session
	// commands is keyed by request ID.
	commands map[uint64]*commandCall
	// ownedCommands has those of RunCommandFor by owner, oldest first. With the next three, it keeps the cost of a close independent of the other writers.
	ownedCommands map[any][]*commandCall
	// withdrawals holds the unanswered closes of writers and of failed opens by name, and the two lists by kind. Each has the oldest first.
	withdrawals                       map[string][]*withdrawal
	unreportedCloses, unreportedOpens list.List
	renewalGroups                     []*renewalGroup
	renewalLink                       renewalLink
	// lastLatency is the latency of the last answer to a request with HedgeDelay, as of lastAnswerTime.
	lastLatency, lastAnswerTime time.Duration
	isClosed                    bool
}

// NewClient returns a Client that sends through connections. The caller adds it as a listener of connections.
func NewClient(loop eventloop.Loop, connections *session.Session) *Client {
	c := &Client{loop: loop, session: connections, commands: map[uint64]*commandCall{}, ownedCommands: map[any][]*commandCall{}, withdrawals: map[string][]*withdrawal{}}
	c.renewalLink.client = c
	return c
}

// Close ends all further attempts.
func (c *Client) Close() {
	c.isClosed = true
	c.renewalLink.close()
}

// GetHedgeDelay returns how long a request that was first sent at startTime waits for its next attempt. A duplicate costs the leader as much
// as the original, so the wait follows the request's age and the last latency. See journal/decisions/many-clients.md.
func (c *Client) GetHedgeDelay(startTime time.Duration) time.Duration {
	now := c.loop.Now()
	return min(max(HedgeDelay, now-startTime, 2*c.lastLatency-(now-c.lastAnswerTime)), maxHedgeDelay)
}

// RecordAnswer follows the controller's answer to an attempt that was sent at sentAt.
func (c *Client) RecordAnswer(sentAt time.Duration) {
	c.lastAnswerTime = c.loop.Now()
	c.lastLatency = c.lastAnswerTime - sentAt
}

// commandCall sends a command to the controller through random nodes until it gets a final reply.
// It bypasses the origins, whose health would suffer from a request that waits for a leader.
type commandCall struct {
	client  *Client
	command wire.Command
	// hedgeDelay is fixed, except that HedgeDelay stands for GetHedgeDelay.
	hedgeDelay, startTime time.Duration
	timer                 eventloop.Timer
	// node got the last attempt, or has answered. If it is set before the first, that goes to it unless it is suspected.
	node ring.NodeID
	// isPinned sends every attempt to node.
	isPinned bool
	done     func(*wire.CommandReply, error)
	// owner is the argument of RunCommandFor, or nil.
	owner any
	// overload is the message of the last StatusOverloaded.
	overload string
}

// ChooseNode returns a random node that is probably running.
func (c *Client) ChooseNode() ring.NodeID {
	return c.ChooseNodeAmong(func(ring.NodeID) bool { return true })
}

// ChooseNodeAmong is ChooseNode for the nodes that isAllowed accepts. It returns zero if there is none.
func (c *Client) ChooseNodeAmong(isAllowed func(ring.NodeID) bool) ring.NodeID {
	var allowed, running []ring.NodeID
	for _, node := range c.session.GetRing().Nodes {
		if !isAllowed(node.ID) {
			continue
		}
		if allowed = append(allowed, node.ID); node.State.IsRunning() && !c.session.IsSuspected(node.ID) {
			running = append(running, node.ID)
		}
	}
	if len(running) == 0 {
		running = allowed
	}
	if len(running) == 0 {
		return 0
	}
	return running[c.loop.Random().IntN(len(running))]
}

// RunCommand calls done once, never before it returns. It repeats command after each hedgeDelay. cancel fails it with cause.
// A final refusal comes with its reply.
func (c *Client) RunCommand(command wire.Command, hedgeDelay time.Duration, done func(*wire.CommandReply, error)) (cancel func(cause error)) {
	return c.startCommand(&commandCall{command: command, hedgeDelay: hedgeDelay, done: done})
}

// RunCommandFor is RunCommand, and CancelCommands of owner also fails it. owner must be comparable.
func (c *Client) RunCommandFor(owner any, command wire.Command, done func(*wire.CommandReply, error)) (cancel func(cause error)) {
	return c.startCommand(&commandCall{command: command, hedgeDelay: HedgeDelay, done: done, owner: owner})
}

// RunCommandAt is RunCommand for a command that node id answers itself. It fails with that node, or after timeout. After Close, it may not call done.
func (c *Client) RunCommandAt(id ring.NodeID, command wire.Command, timeout time.Duration, done func(*wire.CommandReply, error)) {
	if c.isClosed {
		return
	}
	var timer eventloop.Timer
	cancel := c.startCommand(&commandCall{command: command, hedgeDelay: timeout / 2, node: id, isPinned: true, done: func(reply *wire.CommandReply, err error) {
		timer.Stop()
		done(reply, err)
	}})
	timer = c.loop.After(timeout, func() { cancel(session.ErrUnavailable) })
}

// CancelCommands fails the calls of RunCommandFor owner with cause.
func (c *Client) CancelCommands(owner any, cause error) {
	for _, call := range slices.Clone(c.ownedCommands[owner]) {
		call.finish(nil, cause)
	}
}

// listCalls returns the open calls that isSelected accepts, oldest first.
func (c *Client) listCalls(isSelected func(*commandCall) bool) (calls []*commandCall) {
	for _, call := range c.commands {
		if isSelected(call) {
			calls = append(calls, call)
		}
	}
	slices.SortFunc(calls, func(a, b *commandCall) int { return cmp.Compare(a.command.RequestID, b.command.RequestID) })
	return calls
}

func (c *Client) startCommand(call *commandCall) (cancel func(cause error)) {
	call.client, call.command.RequestID, call.startTime = c, c.session.NewRequestID(), c.loop.Now()
	c.commands[call.command.RequestID] = call
	if call.owner != nil {
		c.ownedCommands[call.owner] = append(c.ownedCommands[call.owner], call)
	}
	call.sendAttempt()
	return func(cause error) {
		if call.overload != "" {
			cause = fmt.Errorf("%w: %s", cause, call.overload)
		}
		call.finish(nil, cause)
	}
}

func (call *commandCall) sendAttempt() {
	if c := call.client; !c.isClosed {
		if call.timer != nil {
			c.session.Probe(call.node)
		}
		if !call.isPinned && (call.timer != nil || !c.session.IsConnected(call.node) || c.session.IsSuspected(call.node)) {
			call.node = c.ChooseNode()
		}
		c.session.Send(call.node, &call.command)
		delay := call.hedgeDelay
		if delay == HedgeDelay {
			delay = c.GetHedgeDelay(call.startTime)
		}
		call.timer = c.loop.After(delay, call.sendAttempt)
	}
}

func (call *commandCall) retrySoon() {
	call.stopTimer()
	call.timer = call.client.loop.After(min(RetryDelay, call.hedgeDelay), call.sendAttempt)
}

func (call *commandCall) stopTimer() {
	if call.timer != nil {
		call.timer.Stop()
	}
}

func (call *commandCall) finish(reply *wire.CommandReply, err error) {
	if call.client.commands[call.command.RequestID] == call {
		delete(call.client.commands, call.command.RequestID)
		removeFromGroup(call.client.ownedCommands, call.owner, call)
		call.stopTimer()
		call.done(reply, err)
	}
}

// removeFromGroup removes element from groups[key], and that key with its last element.
func removeFromGroup[Key, Element comparable](groups map[Key][]Element, key Key, element Element) {
	if remaining := slices.DeleteFunc(groups[key], func(other Element) bool { return other == element }); len(remaining) > 0 {
		groups[key] = remaining
	} else {
		delete(groups, key)
	}
}

// HandleMessage implements session.Listener.
func (c *Client) HandleMessage(id ring.NodeID, message wire.Message) bool {
	switch reply := message.(type) {
	case *wire.CommandReply:
		c.handleReply(id, reply)
	case *wire.RenewLeasesReply:
		c.handleRenewalReply(id, reply, false)
	default:
		return false
	}
	return true
}

// HandleRing implements session.Listener.
func (c *Client) HandleRing(_, _ *ring.Ring) {}

// HandleSuspicion implements session.Listener.
func (c *Client) HandleSuspicion(id ring.NodeID) { c.HandleDisconnect(id) }

func (c *Client) handleReply(id ring.NodeID, reply *wire.CommandReply) {
	switch call := c.commands[reply.RequestID]; {
	case call == nil:
	case reply.Status == wire.StatusOK:
		if call.node = id; call.hedgeDelay == HedgeDelay {
			c.RecordAnswer(call.startTime)
		}
		call.finish(reply, nil)
	case reply.Status == wire.StatusFenced:
		call.finish(reply, fmt.Errorf("%w: %s", ErrFenced, reply.Message))
	case reply.Status == wire.StatusDenied:
		call.finish(reply, fmt.Errorf("%w: %s", session.ErrDenied, cmp.Or(reply.Message, "the credential does not cover the writer names of this call")))
	case reply.Status == wire.StatusInvalid:
		call.finish(reply, fmt.Errorf("the controller rejected the request: %s", reply.Message))
	case id == call.node:
		// An overloaded controller is asked again only with the next hedge.
		if reply.Status == wire.StatusOverloaded {
			call.overload = reply.Message
		} else {
			call.retrySoon()
		}
	}
}

// HandleDisconnect repeats the commands whose last attempt went to node id, which has failed.
func (c *Client) HandleDisconnect(id ring.NodeID) {
	for _, call := range c.listCalls(func(call *commandCall) bool { return call.node == id }) {
		if call.isPinned {
			call.finish(nil, session.ErrUnavailable)
		} else {
			call.retrySoon()
		}
	}
}
