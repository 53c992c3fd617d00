package cut

import (
	"fmt"
	"slices"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// AllKeys is the interval of the whole ring.
var AllKeys = wire.ScanInterval{End: wire.ScanPosition{Slot: ring.SlotCount}}

// ListMissingIntervals returns the parts of the ring that are in none of intervals, which it sorts.
func ListMissingIntervals(intervals []wire.ScanInterval) (missing []wire.ScanInterval) {
	slices.SortFunc(intervals, func(a, b wire.ScanInterval) int { return a.Start.Compare(b.Start) })
	position := AllKeys.Start
	for _, present := range append(intervals, wire.ScanInterval{Start: AllKeys.End}) {
		if position != present.Start {
			missing = append(missing, wire.ScanInterval{Start: position, End: present.Start})
		}
		position = present.End
	}
	return missing
}

// Selection says what ReadCut reads.
type Selection struct {
	Intervals []wire.ScanInterval
	// Since, unless it is zero, selects only the keys that have changed since that cut, absent ones too.
	Since wire.CutNumber
	// Yields ends the read once a page has NeedsNewCut, at the end of the slots that were begun.
	Yields bool
}

// reader is one call of Coordinator.ReadCut.
type reader struct {
	pairReader
	selection  Selection
	onPage     func(page Page, done func())
	isYielding bool
	// idleCursors take turns, so that all ranges advance together. Each has one page open at a time.
	idleCursors   deque.Deque[*cursor]
	openPageCount int
}

// ReadCut passes the pages that cover selection to onPage, from all ranges in parallel and in no order, and then calls done.
// A page has every key with a value, an owner or a former owner. onPage must call its own done when it can take another page.
func (c *Coordinator) ReadCut(selection Selection, onPage func(page Page, done func()), done func(error)) {
	invariant.Check(c.parts != nil, "cut %x is read before it was taken", c.id)
	r := &reader{pairReader: pairReader{Coordinator: c, done: done}, selection: selection, onPage: onPage}
	for _, interval := range selection.Intervals {
		if !c.canStartAt(interval.Start) {
			c.runAfter(0, func() {
				r.endRead(fmt.Errorf("%w: its reading stopped within slot %d, whose voters may differ by a commit", ErrLost, interval.Start.Slot))
			})
			return
		}
		for _, unread := range c.splitParts(interval) {
			r.idleCursors.PushBack(unread)
		}
	}
	c.runAfter(0, r.startPages)
}

func (r *reader) startPages() {
	for r.idleCursors.Len() > 0 && r.openPageCount < r.config.MaxOpenPages {
		source := r.idleCursors.PopFront()
		request := wire.ReadSnapshot{Interval: source.ScanInterval, Since: r.selection.Since}
		if request.Since != (wire.CutNumber{}) {
			request.Selection = wire.SelectChanged
		}
		if r.isYielding {
			if source.Start.Key == "" {
				continue
			}
			request.Interval.End = getSlotEnd(request.Interval)
		}
		r.openPageCount++
		r.readPage(source, request, func(page Page) { r.deliverPage(source, page) })
	}
	if r.openPageCount == 0 {
		r.endRead(nil)
	}
}

func (r *reader) deliverPage(source *cursor, page Page) {
	page.endAtSlotBoundary()
	source.Start = page.Interval.End
	r.isYielding = r.isYielding || r.selection.Yields && page.NeedsNewCut
	if r.selection.Since == (wire.CutNumber{}) {
		page.removeRecords((*record.Header).IsPurgeable)
	}
	r.onPage(page, func() {
		if !r.isActive() {
			return
		}
		if source.Start != source.End {
			r.idleCursors.PushBack(source)
		}
		r.openPageCount--
		r.startPages()
	})
}
