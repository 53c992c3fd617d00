// Package writers is the controller's registry of writer names: their epochs, leases, fences and adoptions.
// [Table] is the replicated state, [Registry] runs on the leader, and a [Mirror] on each node answers the watches of its clients.
package writers

import (
	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// ChangeLog holds the last event of each writer name, under the number of the change that caused it. Numbers rise
// across all names. So one cursor serves both the first list and the later changes, and a reader can be any distance behind.
//
// For example, after "a opens" (1), "b opens" (2) and "a closes" (3), it holds 2 and 3. A reader at cursor 0 gets both, and one at 2 gets only 3.
type ChangeLog struct {
	events btree.Map[uint64, wire.WriterEvent]
}

// PutEvent stores event under number, and removes the same name's event previousNumber, which is zero for a new name.
func (l *ChangeLog) PutEvent(previousNumber, number uint64, event wire.WriterEvent) {
	l.RemoveEvent(previousNumber)
	l.events.Load(number, event)
}

// RemoveEvent drops the event with number. Readers are not told.
func (l *ChangeLog) RemoveEvent(number uint64) { l.events.Delete(number) }

// GetNameCount returns the number of events.
func (l *ChangeLog) GetNameCount() int { return l.events.Len() }

// VisitEvents passes visit the events after cursor in order, until it returns false.
func (l *ChangeLog) VisitEvents(cursor uint64, visit func(number uint64, event wire.WriterEvent) bool) {
	l.events.Ascend(cursor+1, visit)
}

// VisitPage passes visit the events after cursor that fit in one page: at most maxPageEvents, and about maxPageNameBytes of names.
// It returns the cursor of the next page, or zero if this is the last.
func (l *ChangeLog) VisitPage(cursor uint64, visit func(number uint64, event wire.WriterEvent)) (next uint64) {
	eventCount, byteCount := 0, 0
	l.VisitEvents(cursor, func(number uint64, event wire.WriterEvent) bool {
		if eventCount == maxPageEvents || byteCount >= maxPageNameBytes {
			next = number - 1
			return false
		}
		eventCount, byteCount = eventCount+1, byteCount+len(event.Name)
		visit(number, event)
		return true
	})
	return next
}

// maxPageEvents and maxPageNameBytes bound the time for which one page occupies an event loop and a connection.
const maxPageEvents, maxPageNameBytes = 2048, 64 << 10
