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
	name     string
	hasEpoch bool
	cancel   func(cause error)
	// onEnd, unless nil, follows its answer or its abandonment.
	onEnd func()
}

// WithdrawOpen sends command until it is answered. Past its limit, it abandons the oldest withdrawal of the same kind.
// done follows either.
func (c *Client) WithdrawOpen(command wire.Command, done func()) {
	added, limit := &withdrawal{name: command.Writer.Name, hasEpoch: command.Writer.Epoch != 0}, maxUnreportedOpens
	if added.hasEpoch {
		limit = maxUnreportedCloses
	}
	for _, pending := range slices.Backward(c.withdrawals) {
		if pending.hasEpoch != added.hasEpoch {
			continue
		}
		if limit--; limit == 0 {
			pending.cancel(session.ErrOverloaded)
			break
		}
	}
	c.withdrawals = append(c.withdrawals, added)
	added.cancel = c.RunCommand(command, HedgeDelay, func(*wire.CommandReply, error) {
		c.withdrawals = slices.DeleteFunc(c.withdrawals, func(other *withdrawal) bool { return other == added })
		if done(); added.onEnd != nil {
			added.onEnd()
		}
	})
}

// RunCommandAfterWithdrawal is RunCommand, but first waits for an unanswered WithdrawOpen of the name of command.Writer.
func (c *Client) RunCommandAfterWithdrawal(command wire.Command, done func(*wire.CommandReply, error)) (cancel func(cause error)) {
	index := slices.IndexFunc(c.withdrawals, func(pending *withdrawal) bool { return pending.name == command.Writer.Name && pending.onEnd == nil })
	if index < 0 {
		return c.RunCommand(command, HedgeDelay, done)
	}
	pending := c.withdrawals[index]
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
	return slices.ContainsFunc(c.withdrawals, func(pending *withdrawal) bool { return pending.name == name })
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
