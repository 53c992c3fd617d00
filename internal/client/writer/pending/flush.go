package pending

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Counter counts the incomplete operations of a writer, which have rising sequence numbers. The zero Counter has none.
type Counter struct {
	pendingCount int
	// flushes holds the waiting ones, oldest first.
	flushes []*Flush
}

// AddOperation counts a submitted operation.
func (c *Counter) AddOperation() { c.pendingCount++ }

// RemoveOperation precedes the report of an operation's result, so that a Flush that its handler starts does not wait for it.
func (c *Counter) RemoveOperation() {
	c.pendingCount--
	invariant.Check(c.pendingCount >= 0, "an operation completes that was not submitted")
}

// Flush waits for the operations that were submitted before it.
type Flush struct {
	counter      *Counter
	sequence     uint64
	pendingCount int
	done         func()
}

// StartFlush calls done once every operation so far, of which the last has lastSequence, is complete.
func (c *Counter) StartFlush(lastSequence uint64, done func()) *Flush {
	started := &Flush{counter: c, sequence: lastSequence, pendingCount: c.pendingCount, done: done}
	if c.pendingCount == 0 {
		done()
	} else {
		c.flushes = append(c.flushes, started)
	}
	return started
}

// GetPendingCount returns the number of operations that f still waits for.
func (f *Flush) GetPendingCount() int { return f.pendingCount }

// Cancel ends the wait without a call of done. The operations go on.
func (f *Flush) Cancel() {
	f.counter.flushes = slices.DeleteFunc(f.counter.flushes, func(other *Flush) bool { return other == f })
}

// AdvanceFlushes follows the report of the result of the operation with sequence.
func (c *Counter) AdvanceFlushes(sequence uint64) {
	for _, waiting := range c.flushes {
		if sequence <= waiting.sequence {
			waiting.pendingCount--
		}
	}
	for len(c.flushes) > 0 && c.flushes[0].pendingCount == 0 {
		done := c.flushes[0].done
		c.flushes = slices.Delete(c.flushes, 0, 1)
		done()
	}
}
