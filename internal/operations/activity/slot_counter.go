package activity

import "github.com/helmsgate/ringkv/internal/protocol/ring"

// SlotCounter counts events by slot. It applies them in batches, whose cache misses overlap. The zero SlotCounter is ready to use.
type SlotCounter struct {
	counts         [ring.SlotCount]uint32
	unapplied      [256]ring.Slot
	unappliedCount int
}

// AddEvent counts one event in slot.
func (c *SlotCounter) AddEvent(slot ring.Slot) {
	c.unapplied[c.unappliedCount] = slot
	if c.unappliedCount++; c.unappliedCount == len(c.unapplied) {
		c.applyEvents()
	}
}

func (c *SlotCounter) applyEvents() {
	for _, slot := range c.unapplied[:c.unappliedCount] {
		c.counts[slot]++
	}
	c.unappliedCount = 0
}

// SumEvents returns the number of events in span since the last Reset.
func (c *SlotCounter) SumEvents(span ring.Span) (total uint32) {
	c.applyEvents()
	for _, count := range c.counts[span.First : int(span.Last)+1] {
		total += count
	}
	return total
}

// Reset forgets all events.
func (c *SlotCounter) Reset() { *c = SlotCounter{} }
