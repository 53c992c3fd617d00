package writer

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/session"
	"github.com/helmsgate/ringkv/internal/wire"
)

// withdrawal repeats the wire.ActionCloseWriter of a closed writer or a failed open until the controller has applied it.
type withdrawal struct {
	name   string
	cancel func(cause error)
}

// withdrawOpen sends command until it is answered. Past maxInterruptedOpens, it abandons the oldest withdrawal.
func (d *Dispatcher) withdrawOpen(command wire.Command) {
	if len(d.withdrawals) >= maxInterruptedOpens {
		d.withdrawals[0].cancel(session.ErrOverloaded)
	}
	added := &withdrawal{name: command.Writer.Name}
	d.withdrawals = append(d.withdrawals, added)
	added.cancel = d.runCommand(command, openHedgeDelay, func(*wire.CommandReply, error) {
		d.withdrawals = slices.DeleteFunc(d.withdrawals, func(other *withdrawal) bool { return other == added })
	})
}

func (d *Dispatcher) isWithdrawing(name string) bool {
	return slices.ContainsFunc(d.withdrawals, func(pending *withdrawal) bool { return pending.name == name })
}

// WaitForWithdrawals calls done once the controller has applied every close and withdrawn every failed open, possibly before it returns. cancel calls done with cause.
func (d *Dispatcher) WaitForWithdrawals(done func(error)) (cancel func(cause error)) {
	finish := func(err error) {
		if callback := done; callback != nil {
			done = nil
			callback(err)
		}
	}
	var poll func()
	poll = func() {
		if len(d.withdrawals) == 0 {
			finish(nil)
		} else if done != nil {
			d.loop.After(controlRetryDelay, poll)
		}
	}
	poll()
	return finish
}
