package writer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// watchHedgeDelay exceeds the second for which the controller holds a watch.
const watchHedgeDelay = 1500 * time.Millisecond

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
	// The withdrawal of an earlier open turns the close of an unused epoch into a lapse.
	isLateLapse := last.State == wire.WriterClosed && received.State == wire.WriterLeaseLapsed
	switch {
	case received.Epoch > last.Epoch:
		return received
	case received.Epoch == last.Epoch:
		if last.State == wire.WriterAlive || received.State == wire.WriterAdopted || isLateLapse {
			last.State = received.State
		}
		last.IsAlive = last.IsAlive && received.IsAlive
	}
	return last
}
