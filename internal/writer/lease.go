package writer

import (
	"errors"
	"time"

	"github.com/helmsgate/ringkv/internal/wire"
)

const (
	// renewalsPerLease is how often a lease is renewed, and attemptsPerRenewal how often an unanswered renewal is repeated meanwhile.
	renewalsPerLease, attemptsPerRenewal = 4, 4
	// maxRenewalIntervalMultiple times Config.FenceTimeout bounds the time between renewals, from which a recovered controller learns the lease again.
	maxRenewalIntervalMultiple = 3
	// watchHedgeDelay exceeds the second for which the controller holds a watch.
	watchHedgeDelay = 1500 * time.Millisecond
)

// scheduleRenewal keeps the lease until the writer is closed or fenced.
func (w *Writer) scheduleRenewal() {
	d := w.dispatcher
	interval := min(w.options.Lease/renewalsPerLease, maxRenewalIntervalMultiple*d.config.FenceTimeout)
	timer := d.loop.After(interval, func() {
		if w.stopCause != nil {
			return
		}
		w.cancelRenewal = d.runCommand(wire.Command{Action: wire.ActionRenewLease, Writer: w.identity, Lease: w.options.Lease}, interval/attemptsPerRenewal,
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
	return wire.Command{Action: wire.ActionCloseWriter, Writer: w.identity, IsLapse: w.options.HasCrashed != nil && w.options.HasCrashed()}
}

// ConfirmClose repeats the one report that Close sends to the controller, until every range has fenced the writer.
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
			if merged := mergeEvents(w.reported[event.Name], event); merged != w.reported[event.Name] {
				w.reported[event.Name], events = merged, append(events, merged)
			}
		}
		done(events, nil)
	})
}

// mergeEvents returns the latest state that two events of one name prove. received may be the older one.
func mergeEvents(last, received wire.WriterEvent) wire.WriterEvent {
	if !received.IsAlive && received.State == wire.WriterAlive {
		// A node of format version 2 gives no reason, and its rescuers adopt every writer that has ended.
		received.State = wire.WriterLeaseLapsed
	}
	switch {
	case received.Epoch > last.Epoch:
		return received
	case received.Epoch == last.Epoch:
		if last.State == wire.WriterAlive || received.State == wire.WriterAdopted {
			last.State = received.State
		}
		last.IsAlive = last.IsAlive && received.IsAlive
	}
	return last
}
