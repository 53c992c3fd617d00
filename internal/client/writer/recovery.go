package writer

import (
	"fmt"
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
