package control

import (
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// watchHedgeDelay exceeds the second for which the controller holds a watch.
const watchHedgeDelay = 1500 * time.Millisecond

// WriterWatch follows the writer names under a prefix.
type WriterWatch struct {
	client  *Client
	command wire.Command
	// node has answered the last request. It gets the next too, since each node that is asked keeps a copy of all names.
	node ring.NodeID
	// states holds the last state of each name, since an event may arrive again, or after a later one.
	states map[string]watchedState
	// unreported has the events for the next Poll. isListed is set once one has returned the present state.
	unreported []wire.WriterEvent
	isListed   bool
	// firstEpoch is the ring.Recovery.FirstWriterEpoch of the last reply.
	firstEpoch uint64
}

// watchedState is a wire.WriterEvent without its name.
type watchedState struct {
	epoch   uint64
	state   wire.WriterState
	isAlive bool
	// unreportedCount is the length of WriterWatch.unreported after the name's last event was appended.
	unreportedCount int32
}

// NewWriterWatch returns a watch of the names that start with prefix.
func (c *Client) NewWriterWatch(prefix string) *WriterWatch {
	return &WriterWatch{client: c, command: wire.Command{Action: wire.ActionWatchWriters, Name: prefix, IsPaged: true}, states: map[string]watchedState{}}
}

// Poll calls done with the present state of every name the first time, and later with the changes since, which may be none.
// The events of one name never go back, and one call has at most one of them. A failure loses no progress. Only one Poll may be open.
func (w *WriterWatch) Poll(done func([]wire.WriterEvent, error)) (cancel func(cause error)) {
	var cancelRequest func(error)
	var requestPage func()
	requestPage = func() {
		w.command.NeedsPresentState = !w.isListed
		call := &commandCall{command: w.command, hedgeDelay: watchHedgeDelay, node: w.node}
		call.done = func(reply *wire.CommandReply, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			w.node, w.command.Cursor = call.node, reply.Cursor
			w.endRecoveredEpochs()
			if isLast := w.mergeReply(reply); !isLast && (!w.isListed || len(w.unreported) == 0) {
				requestPage()
				return
			}
			events := w.unreported
			w.unreported, w.isListed = nil, true
			done(events, nil)
		}
		cancelRequest = w.client.startCommand(call)
	}
	requestPage()
	return func(cause error) { cancelRequest(cause) }
}

// mergeReply reports whether reply has the last page. A node of format version 4 sends all events at once.
func (w *WriterWatch) mergeReply(reply *wire.CommandReply) (isLast bool) {
	for _, event := range reply.Events {
		w.mergeEvent(event)
	}
	if reply.Page == nil {
		return true
	}
	for _, event := range reply.Page.Events {
		w.mergeEvent(event.WriterEvent)
	}
	return reply.Page.IsLast
}

// mergeEvent reports the latest state that received and the earlier events of its name prove, unless it has been reported.
func (w *WriterWatch) mergeEvent(received wire.WriterEvent) {
	last, received := w.states[received.Name], w.correctEarlierEvent(received)
	if received.Epoch == last.epoch {
		if last.state != wire.WriterAlive && last.state != wire.WriterRecovered && received.State != wire.WriterAdopted {
			received.State = last.state
		}
		received.IsAlive = received.IsAlive && last.isAlive
	}
	if received.Epoch < last.epoch || received.Epoch == last.epoch && received.State == last.state && received.IsAlive == last.isAlive {
		return
	}
	count := int(last.unreportedCount)
	if count == 0 || count > len(w.unreported) || w.unreported[count-1].Name != received.Name {
		w.unreported = append(w.unreported, received)
		count = len(w.unreported)
	}
	w.unreported[count-1] = received
	w.states[received.Name] = watchedState{epoch: received.Epoch, state: received.State, isAlive: received.IsAlive, unreportedCount: int32(count)}
}

// endRecoveredEpochs reports the end of each epoch from before the last recovery that is still alive for this watch.
// The controller cannot, if the recovery has lost the open.
func (w *WriterWatch) endRecoveredEpochs() {
	firstEpoch := w.client.session.GetRing().Recovery.FirstWriterEpoch
	if firstEpoch == w.firstEpoch {
		return
	}
	w.firstEpoch = firstEpoch
	for _, name := range slices.Sorted(maps.Keys(w.states)) {
		if last := w.states[name]; last.isAlive {
			w.mergeEvent(wire.WriterEvent{Name: name, Epoch: last.epoch, IsAlive: true, State: last.state})
		}
	}
}

// correctEarlierEvent returns event as of the last recovery that the watch has seen, which has ended every earlier epoch.
func (w *WriterWatch) correctEarlierEvent(event wire.WriterEvent) wire.WriterEvent {
	if event.Epoch < w.firstEpoch && event.IsAlive {
		if event.IsAlive = false; event.State == wire.WriterAlive {
			event.State = wire.WriterRecovered
		}
	}
	return event
}
