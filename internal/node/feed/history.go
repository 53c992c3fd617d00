package feed

import (
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/prefetch"
)

// recentChange is one call of HandleSaved.
type recentChange struct {
	key  string
	time time.Duration
	// logEntry is the head of the node's log at that call.
	logEntry  uint64
	anchorTag wire.AnchorTag
	slot      ring.Slot
	// previousEnd is one past the sequence of the change before it in its bucket, or zero.
	previousEnd uint64
}

// bucketSlotCount is about the span of a range in a ring of 240 nodes.
const bucketSlotCount = 256

// changeHistory is a ring buffer of the node's last changes, numbered from zero. It
// tells a view that comes from another source what it may have missed.
type changeHistory struct {
	changes []recentChange
	limit   int
	// keyBytes is the size of the keys of the retained changes.
	keyBytes, maxKeyBytes int
	// firstSequence is the number of the oldest retained change, and nextSequence that of the next change.
	firstSequence, nextSequence uint64
	// firstCompleteEntry is the lowest log entry from which no change has been evicted.
	firstCompleteEntry uint64
	// bucketEnds has, for each bucketSlotCount slots, one past the sequence of their last change, or zero.
	bucketEnds [ring.SlotCount / bucketSlotCount]uint64
	// spans holds the slots in which the node votes, in order.
	spans       []votedSpan
	incarnation uint64
}

// votedSpan is a run of slots whose changes the history has had since the log reached firstEntry.
type votedSpan struct {
	ring.Span
	firstEntry uint64
}

// add returns the sequence number of change.
func (h *changeHistory) add(change recentChange) uint64 {
	bucketEnd := &h.bucketEnds[change.slot/bucketSlotCount]
	change.previousEnd, *bucketEnd = *bucketEnd, h.nextSequence+1
	for h.keyBytes += len(change.key); h.countChanges() == h.limit || h.keyBytes > h.maxKeyBytes && h.countChanges() > 0; h.firstSequence++ {
		evicted := h.get(h.firstSequence)
		h.firstCompleteEntry, h.keyBytes = max(h.firstCompleteEntry, evicted.logEntry+1), h.keyBytes-len(evicted.key)
		evicted.key = ""
	}
	if len(h.changes) < h.limit {
		h.changes = append(h.changes, change)
	} else {
		replaced := h.get(h.nextSequence)
		*replaced = change
		prefetch.LoadAhead(replaced)
	}
	h.nextSequence++
	return h.nextSequence - 1
}

// get returns the change with sequence, which must be retained.
func (h *changeHistory) get(sequence uint64) *recentChange {
	return &h.changes[sequence%uint64(h.limit)]
}

func (h *changeHistory) countChanges() int { return int(h.nextSequence - h.firstSequence) }

// listSequences yields the changes from the retained sequence first on in the buckets that overlap span, each bucket's newest first.
// A relay's history covers every range, and a client that moves there has a replay for each.
func (h *changeHistory) listSequences(span ring.Span, first uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, end := range h.bucketEnds[span.First/bucketSlotCount : span.Last/bucketSlotCount+1] {
			for ; end > first; end = h.get(end - 1).previousEnd {
				if !yield(end - 1) {
					return
				}
			}
		}
	}
}

// setVotedSpans starts the history of the slots that the node has gained. A node that does not vote in a slot changes its records
// without calling HandleSaved. For example, if its slots change from 0-99 to 50-149, then 50-99 keep their history.
func (h *changeHistory) setVotedSpans(spans []ring.Span, incarnation, headEntry uint64) {
	previous := h.spans
	if incarnation != h.incarnation {
		previous = nil
	}
	h.spans, h.incarnation = nil, incarnation
	addSlots := func(first, last int, firstEntry uint64) {
		if first <= last {
			h.spans = append(h.spans, votedSpan{ring.Span{First: ring.Slot(first), Last: ring.Slot(last)}, firstEntry})
		}
	}
	for _, span := range spans {
		next := int(span.First)
		for _, kept := range previous {
			if kept.Overlaps(span) {
				first, last := int(max(kept.First, span.First)), int(min(kept.Last, span.Last))
				addSlots(next, first-1, headEntry+1)
				addSlots(first, last, kept.firstEntry)
				next = last + 1
			}
		}
		addSlots(next, int(span.Last), headEntry+1)
	}
}

// findSequence returns the first retained change for which isIncluded, which must be monotonic, holds.
func (h *changeHistory) findSequence(isIncluded func(*recentChange) bool) uint64 {
	first := h.firstSequence
	return first + uint64(sort.Search(h.countChanges(), func(offset int) bool { return isIncluded(h.get(first + uint64(offset))) }))
}

// findPosition returns the first change since the log, which now ends at head, reached
// since. It reports false if the history may lack one of those changes in span, where the node votes.
func (h *changeHistory) findPosition(span ring.Span, since, head record.Position) (sequence uint64, isComplete bool) {
	isNewer := func(voted votedSpan) bool { return voted.Overlaps(span) && since.Entry < voted.firstEntry }
	if since.LogEpoch != head.LogEpoch || since.Entry < h.firstCompleteEntry || slices.ContainsFunc(h.spans, isNewer) {
		return 0, false
	}
	return h.findSequence(func(change *recentChange) bool { return change.logEntry >= since.Entry }), true
}
