package writer

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxUnreportedCloses exceeds the writers that the controller can hold open. No further one opens while it is unreachable.
const maxUnreportedCloses = 1 << 17

// withdrawal repeats the wire.ActionCloseWriter of a closed writer or a failed open until the controller has applied it.
type withdrawal struct {
	name     string
	hasEpoch bool
	cancel   func(cause error)
}

// withdrawOpen sends command until it is answered. Past its limit, it abandons the oldest withdrawal of the same kind.
func (d *Dispatcher) withdrawOpen(command wire.Command) {
	added, limit := &withdrawal{name: command.Writer.Name, hasEpoch: command.Writer.Epoch != 0}, maxInterruptedOpens
	if added.hasEpoch {
		limit = maxUnreportedCloses
	}
	for _, pending := range slices.Backward(d.withdrawals) {
		if pending.hasEpoch != added.hasEpoch {
			continue
		}
		if limit--; limit == 0 {
			pending.cancel(session.ErrOverloaded)
			break
		}
	}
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
