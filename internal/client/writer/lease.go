package writer

import (
	"errors"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// renewalsPerLease is how often a lease is renewed, and attemptsPerRenewal how often an unanswered renewal is repeated meanwhile.
	renewalsPerLease, attemptsPerRenewal = 4, 4
	// A parked loop delays both the timer of a renewal and the reply to the last one, each by at most 1/parksPerLease of the lease.
	// Two renewals are then at most half of the lease and a round trip apart.
	parksPerLease = 8
	// maxRenewalIntervalMultiple times Config.FenceTimeout bounds the time between renewals, from which a recovered controller learns the lease again.
	maxRenewalIntervalMultiple = 3
)

// scheduleRenewal keeps the lease until the writer is closed or fenced. Without a lease, it shows the controller that the process runs.
func (w *Writer) scheduleRenewal() {
	d := w.dispatcher
	interval := w.options.Lease / renewalsPerLease
	if interval == 0 {
		interval = wire.UnleasedRenewalInterval
	} else if !w.options.IsTool {
		// An import holds thousands of names, whose renewals at this bound would saturate a slow link.
		interval = min(interval, maxRenewalIntervalMultiple*d.config.FenceTimeout)
	}
	if w.options.Lease > 0 {
		d.session.GetTickSchedule().LimitParkTime(d.loop.Now(), w.options.Lease/parksPerLease)
	}
	timer := d.loop.After(interval, func() {
		if w.stopCause != nil {
			return
		}
		w.cancelRenewal = d.Control.RunCommand(w.newRenewalCommand(), interval/attemptsPerRenewal,
			func(_ *wire.CommandReply, err error) {
				if errors.Is(err, ErrFenced) {
					w.markFenced()
				}
				w.scheduleRenewal()
			})
	})
	w.cancelRenewal = func(error) { timer.Stop() }
}

// confirmOpen tells the controller that OpenWriter succeeds, and calls done once that has committed or the writer has stopped. Until then the
// writer sends no write, since the end of an unconfirmed epoch returns its name to the earlier state, in which nobody may adopt its keys.
func (w *Writer) confirmOpen(done func()) {
	command := w.newRenewalCommand()
	command.IsConfirmation, w.isUnconfirmed = true, true
	w.runCommand(command, func(_ *wire.CommandReply, err error) {
		if errors.Is(err, ErrFenced) {
			w.markFenced()
		} else if err != nil {
			w.stop(err)
		}
		w.isUnconfirmed = false
		done()
	})
}

// HasLease reports whether the writer was opened with one that lets it own ephemeral keys.
func (w *Writer) HasLease() bool { return w.options.Lease > 0 && !w.options.RefusesEphemeralKeys }

func (w *Writer) newRenewalCommand() wire.Command {
	return wire.Command{Action: wire.ActionRenewLease, Writer: w.identity, Lease: w.options.Lease}
}

func (w *Writer) newCloseCommand() wire.Command {
	if w.isOpened && w.options.ShouldKeepLease != nil && w.options.ShouldKeepLease() {
		return w.newRenewalCommand()
	}
	return wire.Command{
		Action: wire.ActionCloseWriter, Writer: w.identity, IsUnused: !w.isOpened, IsStopped: w.isOpened, IsLapse: w.options.HasCrashed != nil && w.options.HasCrashed(),
	}
}

// ConfirmClose repeats the report of Close, until every range has fenced the writer.
func (w *Writer) ConfirmClose(done func(error)) (cancel func(cause error)) {
	command := w.newCloseCommand()
	command.Lease = w.options.Lease
	return w.dispatcher.Control.RunCommand(command, openHedgeDelay, func(_ *wire.CommandReply, err error) { done(err) })
}

// runCommand sends command to the controller, and also fails when w closes. If w is stopped, it sends nothing, and calls done before it returns.
func (w *Writer) runCommand(command wire.Command, done func(*wire.CommandReply, error)) (cancel func(cause error)) {
	if w.stopCause != nil {
		done(nil, w.stopCause)
		return func(error) {}
	}
	return w.dispatcher.Control.RunCommandFor(w, command, done)
}
