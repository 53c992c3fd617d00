package writer

import (
	"errors"
	"time"

	"github.com/helmsgate/ringkv/internal/wire"
)

const (
	// renewalsPerLease is how often a lease is renewed, and attemptsPerRenewal how often an unanswered renewal is repeated meanwhile.
	renewalsPerLease, attemptsPerRenewal = 4, 4
	// watchHedgeDelay exceeds the second for which the controller holds a watch.
	watchHedgeDelay = 1500 * time.Millisecond
)

// scheduleRenewal keeps the lease until the writer is closed or fenced.
func (w *Writer) scheduleRenewal() {
	d, interval := w.dispatcher, w.options.Lease/renewalsPerLease
	timer := d.loop.After(interval, func() {
		if w.stopCause != nil {
			return
		}
		w.cancelRenewal = d.runCommand(wire.Command{Action: wire.ActionRenewLease, Writer: w.identity}, interval/attemptsPerRenewal,
			func(_ *wire.CommandReply, err error) {
				if errors.Is(err, ErrFenced) {
					w.markFenced()
				}
				w.scheduleRenewal()
			})
	})
	w.cancelRenewal = func(error) { timer.Stop() }
}

// HasLease reports whether the writer was opened with one.
func (w *Writer) HasLease() bool { return w.options.Lease > 0 }

func (w *Writer) newCloseCommand() wire.Command {
	return wire.Command{Action: wire.ActionCloseWriter, Writer: w.identity}
}

// ConfirmClose repeats the one report that Close sends to the controller, until it has been recorded.
func (w *Writer) ConfirmClose(done func(error)) (cancel func(cause error)) {
	return w.dispatcher.runCommand(w.newCloseCommand(), openHedgeDelay, func(_ *wire.CommandReply, err error) { done(err) })
}

// WriterWatch follows the writer names under a prefix.
type WriterWatch struct {
	dispatcher *Dispatcher
	command    wire.Command
	// reported holds the last event of each name, since a new leader lists every name again.
	reported map[string]wire.WriterEvent
}

// NewWriterWatch returns a watch of the names that start with prefix.
func (d *Dispatcher) NewWriterWatch(prefix string) *WriterWatch {
	return &WriterWatch{dispatcher: d, command: wire.Command{Action: wire.ActionWatchWriters, Name: prefix}, reported: map[string]wire.WriterEvent{}}
}

// Poll calls done with the present state of every name the first time, and later with the changes
// since, which may be none. The events of one name never go back. Only one Poll may be open.
func (w *WriterWatch) Poll(done func([]wire.WriterEvent, error)) (cancel func(cause error)) {
	return w.dispatcher.runCommand(w.command, watchHedgeDelay, func(reply *wire.CommandReply, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		w.command.Cursor = reply.Cursor
		var events []wire.WriterEvent
		for _, event := range reply.Events {
			if last := w.reported[event.Name]; event.Epoch > last.Epoch || event.Epoch == last.Epoch && last.IsAlive && !event.IsAlive {
				w.reported[event.Name], events = event, append(events, event)
			}
		}
		done(events, nil)
	})
}
