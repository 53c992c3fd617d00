package control

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxUnreportedCloses exceeds the writers that the controller can hold open. No further one opens while it is unreachable.
const maxUnreportedCloses = 1 << 19

// maxUnreportedOpens bounds the withdrawals of opens without an epoch.
const maxUnreportedOpens = 256

// withdrawal repeats the wire.ActionCloseWriter of a closed writer or a failed open until the controller has applied it.
type withdrawal struct {
	cancel func(cause error)
	// onEnd, unless nil, follows its answer or its abandonment.
	onEnd func()
}

// WithdrawOpen sends command until it is answered. Past its limit, it abandons the oldest withdrawal of the same kind.
// done follows either.
func (c *Client) WithdrawOpen(command wire.Command, done func()) {
	added, name, queue, limit := &withdrawal{}, command.Writer.Name, &c.unreportedOpens, maxUnreportedOpens
	if command.Writer.Epoch != 0 {
		queue, limit = &c.unreportedCloses, maxUnreportedCloses
	}
	if queue.Len() >= limit {
		queue.Front().Value.(*withdrawal).cancel(session.ErrOverloaded)
	}
	element := queue.PushBack(added)
	c.withdrawals[name] = append(c.withdrawals[name], added)
	added.cancel = c.RunCommand(command, HedgeDelay, func(*wire.CommandReply, error) {
		queue.Remove(element)
		removeFromGroup(c.withdrawals, name, added)
		if done(); added.onEnd != nil {
			added.onEnd()
		}
	})
}

// RunCommandAfterWithdrawal is RunCommand, but first waits for an unanswered WithdrawOpen of the name of command.Writer.
func (c *Client) RunCommandAfterWithdrawal(command wire.Command, done func(*wire.CommandReply, error)) (cancel func(cause error)) {
	index := slices.IndexFunc(c.withdrawals[command.Writer.Name], func(pending *withdrawal) bool { return pending.onEnd == nil })
	if index < 0 {
		return c.RunCommand(command, HedgeDelay, done)
	}
	pending := c.withdrawals[command.Writer.Name][index]
	cancelStep := func(cause error) {
		if pending.onEnd != nil {
			pending.onEnd = nil
			done(nil, cause)
		}
	}
	pending.onEnd = func() { cancelStep = c.RunCommand(command, HedgeDelay, done) }
	return func(cause error) { cancelStep(cause) }
}

// IsWithdrawing reports whether a WithdrawOpen of name is unanswered.
func (c *Client) IsWithdrawing(name string) bool {
	return len(c.withdrawals[name]) > 0
}

// WaitForWithdrawals calls done once the controller has applied every close and withdrawn every failed open, possibly before it returns. cancel calls done with cause.
func (c *Client) WaitForWithdrawals(done func(error)) (cancel func(cause error)) {
	finish := func(err error) {
		if callback := done; callback != nil {
			done = nil
			callback(err)
		}
	}
	var poll func()
	poll = func() {
		if len(c.withdrawals) == 0 {
			finish(nil)
		} else if done != nil {
			c.loop.After(RetryDelay, poll)
		}
	}
	poll()
	return finish
}
