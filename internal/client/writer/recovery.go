package writer

import (
	"fmt"
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// ErrRecovered is the ErrFenced of a writer that a recovery has ended.
var ErrRecovered = fmt.Errorf("%w by a recovery of the cluster", ErrFenced)

// stopIfRecovered stops the writer, as markFenced does, if its epoch precedes the ring's incarnation.
// A recovery closes every connection, so that ring arrives before any node's refusal.
func (w *Writer) stopIfRecovered() {
	if w.identity.Epoch < w.dispatcher.session.GetRing().Recovery.FirstWriterEpoch {
		w.stop(fmt.Errorf("%w: saved writes of name %q may be lost; reopen it at epoch %d, and scan its keys", ErrRecovered, w.identity.Name, w.identity.Epoch))
	}
}

// endRecoveredEpochs reports the end of each epoch from before the last recovery that is still alive for this watch.
// The controller cannot, if the recovery has lost the open.
func (w *WriterWatch) endRecoveredEpochs() {
	firstEpoch := w.dispatcher.session.GetRing().Recovery.FirstWriterEpoch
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
