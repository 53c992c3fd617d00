package epoch

import (
	"errors"

	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// renewalsPerLease is how often a lease is renewed.
	renewalsPerLease = 4
	// A parked loop delays both the timer of a renewal and the reply to the last one, each by at most 1/parksPerLease of the lease.
	// Two renewals are then at most half of the lease and a round trip apart.
	parksPerLease = 8
	// maxRenewalIntervalMultiple times Config.FenceTimeout bounds the time between renewals, from which a recovered controller learns the lease again.
	maxRenewalIntervalMultiple = 3
)

// startRenewals keeps the lease until the writer is fenced, or its close is answered. Without a lease, it shows the controller that the process runs.
func (e *Epoch) startRenewals() {
	r := e.registry
	interval := e.options.Lease / renewalsPerLease
	if interval == 0 {
		interval = wire.UnleasedRenewalInterval
	} else if !e.options.IsTool {
		// An import holds thousands of names, whose renewals at this bound would saturate a slow link.
		interval = min(interval, maxRenewalIntervalMultiple*r.fenceTimeout)
	}
	if e.options.Lease > 0 {
		r.session.GetTickSchedule().LimitParkTime(r.loop.Now(), e.options.Lease/parksPerLease)
	}
	e.stopRenewals = r.control.StartRenewals(&control.Renewal{Writer: e.identity, Lease: e.options.Lease, Interval: interval, OnEnded: e.MarkFenced})
}

// confirmOpen tells the controller that Open succeeds, and calls done once that has committed or the writer has stopped. Until then the
// writer sends no write, since the end of an unconfirmed epoch returns its name to the earlier state, in which nobody may adopt its keys.
func (e *Epoch) confirmOpen(done func()) {
	command := e.newRenewalCommand()
	command.IsConfirmation, e.isUnconfirmed = true, true
	e.RunCommand(command, func(_ *wire.CommandReply, err error) {
		if errors.Is(err, outcome.ErrFenced) {
			e.MarkFenced()
		} else if err != nil {
			e.Stop(err)
		}
		e.isUnconfirmed = false
		done()
	})
}

// HasLease reports whether the writer was opened with one that lets it own ephemeral keys.
func (e *Epoch) HasLease() bool { return e.options.Lease > 0 && !e.options.RefusesEphemeralKeys }

func (e *Epoch) newRenewalCommand() wire.Command {
	return wire.Command{Action: wire.ActionRenewLease, Writer: e.identity, Lease: e.options.Lease}
}

func (e *Epoch) newCloseCommand() wire.Command {
	if e.isOpened && e.options.ShouldKeepLease != nil && e.options.ShouldKeepLease() {
		return e.newRenewalCommand()
	}
	return wire.Command{
		Action: wire.ActionCloseWriter, Writer: e.identity, IsUnused: !e.isOpened, IsStopped: e.isOpened, IsLapse: e.options.HasCrashed != nil && e.options.HasCrashed(),
	}
}

// ConfirmClose repeats the report of Close, until every range has fenced the writer. It follows the answer to that report, and so needs no commit.
func (e *Epoch) ConfirmClose(done func(error)) (cancel func(cause error)) {
	command := e.newCloseCommand()
	command.Lease = e.options.Lease
	return e.registry.control.RunCommandAfterWithdrawal(command, func(_ *wire.CommandReply, err error) { done(err) })
}

// RunCommand sends command to the controller, and also fails when e closes. If e is stopped, it sends nothing, and calls done before it returns.
func (e *Epoch) RunCommand(command wire.Command, done func(*wire.CommandReply, error)) (cancel func(cause error)) {
	if e.stopCause != nil {
		done(nil, e.stopCause)
		return func(error) {}
	}
	return e.registry.control.RunCommandFor(e, command, done)
}
