package writer

import (
	"slices"
)

// Flush waits for the operations that were submitted before it.
type Flush struct {
	writer       *Writer
	sequence     uint64
	pendingCount int
	done         func()
}

// StartFlush calls done, under the rules for a Handler, once every operation submitted
// so far is complete.
func (w *Writer) StartFlush(done func()) *Flush {
	started := &Flush{writer: w, sequence: w.lastSequence, pendingCount: w.pendingCount, done: done}
	if w.pendingCount == 0 {
		done()
	} else {
		w.flushes = append(w.flushes, started)
	}
	return started
}

// GetPendingCount returns the number of operations that f still waits for.
func (f *Flush) GetPendingCount() int { return f.pendingCount }

// Cancel ends the wait without a call of done. The operations go on.
func (f *Flush) Cancel() {
	f.writer.flushes = slices.DeleteFunc(f.writer.flushes, func(other *Flush) bool { return other == f })
}

// advanceFlushes counts the operation with sequence as complete.
func (w *Writer) advanceFlushes(sequence uint64) {
	for _, waiting := range w.flushes {
		if sequence <= waiting.sequence {
			waiting.pendingCount--
		}
	}
	for len(w.flushes) > 0 && w.flushes[0].pendingCount == 0 {
		done := w.flushes[0].done
		w.flushes = slices.Delete(w.flushes, 0, 1)
		done()
	}
}
