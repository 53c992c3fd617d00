package cut

import (
	"cmp"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Spans is a set of slots, as ascending spans that do not touch. No method changes its receiver.
type Spans []ring.Span

// Union returns the slots that are in s or in any of added, which may be in any order.
func (s Spans) Union(added ...ring.Span) (union Spans) {
	for _, span := range slices.SortedFunc(slices.Values(slices.Concat(s, added)), func(a, b ring.Span) int { return cmp.Compare(a.First, b.First) }) {
		if last := len(union) - 1; last >= 0 && int(span.First) <= int(union[last].Last)+1 {
			union[last].Last = max(union[last].Last, span.Last)
		} else {
			union = append(union, span)
		}
	}
	return union
}

// Invert returns the slots that are not in s.
func (s Spans) Invert() (inverted Spans) {
	next := 0
	for _, span := range s {
		if next < int(span.First) {
			inverted = append(inverted, ring.Span{First: ring.Slot(next), Last: span.First - 1})
		}
		next = int(span.Last) + 1
	}
	if next < ring.SlotCount {
		inverted = append(inverted, ring.Span{First: ring.Slot(next), Last: ring.SlotCount - 1})
	}
	return inverted
}

// Intersect returns the slots that are in both s and other.
func (s Spans) Intersect(other Spans) Spans { return s.Invert().Union(other.Invert()...).Invert() }

// CountSlots returns the size of s.
func (s Spans) CountSlots() (slotCount int) {
	for _, span := range s {
		slotCount += span.CountSlots()
	}
	return slotCount
}

// selectIntervals returns the parts of intervals that are within s.
func (s Spans) selectIntervals(intervals ...wire.ScanInterval) (selected []wire.ScanInterval) {
	for _, interval := range intervals {
		for _, span := range s {
			if shared := intersectIntervals(interval, getInterval(span)); shared.Start.Compare(shared.End) < 0 {
				selected = append(selected, shared)
			}
		}
	}
	return selected
}

func getAllSlots() Spans { return Spans(nil).Invert() }

func getInterval(span ring.Span) wire.ScanInterval {
	return wire.ScanInterval{Start: wire.ScanPosition{Slot: uint32(span.First)}, End: wire.ScanPosition{Slot: uint32(span.Last) + 1}}
}

// intersectIntervals returns an interval whose End does not follow its Start if a and b share no key.
func intersectIntervals(a, b wire.ScanInterval) wire.ScanInterval {
	return wire.ScanInterval{
		Start: slices.MaxFunc([]wire.ScanPosition{a.Start, b.Start}, wire.ScanPosition.Compare),
		End:   slices.MinFunc([]wire.ScanPosition{a.End, b.End}, wire.ScanPosition.Compare),
	}
}

// GetSpans returns the slots that intervals touch.
func GetSpans(intervals ...wire.ScanInterval) Spans {
	var spans []ring.Span
	for _, interval := range intervals {
		if span, isValid := getSpan(interval); isValid {
			spans = append(spans, span)
		}
	}
	return Spans(nil).Union(spans...)
}

// getSlotEnd returns the end of interval or, if that is earlier, of the slot in which it starts.
func getSlotEnd(interval wire.ScanInterval) wire.ScanPosition {
	return slices.MinFunc([]wire.ScanPosition{interval.End, {Slot: interval.Start.Slot + 1}}, wire.ScanPosition.Compare)
}
