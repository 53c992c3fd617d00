package feed

import (
	"slices"
	"sort"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// recentChange is one call of HandleSaved.
type recentChange struct {
	key  string
	time time.Duration
	// logEntry is the head of the node's log at that call.
	logEntry uint64
	slot     ring.Slot
}

// changeHistory is a ring buffer of the node's last changes, numbered from zero. It
// tells a view that comes from another source what it may have missed.
type changeHistory struct {
	changes []recentChange
	limit   int
	// nextSequence is the number of the next change.
	nextSequence uint64
	// firstCompleteEntry is the lowest log entry from which the history has every change of spans.
	firstCompleteEntry uint64
	spans              []ring.Span
	incarnation        uint64
}

// add returns the sequence number of change.
func (h *changeHistory) add(change recentChange) uint64 {
	if len(h.changes) < h.limit {
		h.changes = append(h.changes, change)
	} else {
		evicted := h.get(h.nextSequence)
		h.firstCompleteEntry = max(h.firstCompleteEntry, evicted.logEntry+1)
		*evicted = change
	}
	h.nextSequence++
	return h.nextSequence - 1
}

// get returns the change with sequence, which must be retained.
func (h *changeHistory) get(sequence uint64) *recentChange {
	return &h.changes[sequence%uint64(h.limit)]
}

func (h *changeHistory) getFirstSequence() uint64 { return h.nextSequence - uint64(len(h.changes)) }

// setVotedSpans restarts the complete part of the history if the node's slots have changed.
// A node that does not vote in a slot changes its records without calling HandleSaved.
func (h *changeHistory) setVotedSpans(spans []ring.Span, incarnation, headEntry uint64) {
	if !slices.Equal(spans, h.spans) || incarnation != h.incarnation {
		h.spans, h.incarnation, h.firstCompleteEntry = spans, incarnation, headEntry+1
	}
}

// findSequence returns the first retained change for which isIncluded, which must be monotonic, holds.
func (h *changeHistory) findSequence(isIncluded func(*recentChange) bool) uint64 {
	first := h.getFirstSequence()
	return first + uint64(sort.Search(len(h.changes), func(offset int) bool { return isIncluded(h.get(first + uint64(offset))) }))
}

// findPosition returns the first change since the log, which now ends at head, reached
// since. It reports false if the history may lack one of those changes.
func (h *changeHistory) findPosition(since, head record.Position) (sequence uint64, isComplete bool) {
	if since.LogEpoch != head.LogEpoch || since.Entry < h.firstCompleteEntry {
		return 0, false
	}
	return h.findSequence(func(change *recentChange) bool { return change.logEntry >= since.Entry }), true
}
