package antientropy

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxResumeHints covers both sources of many more ranges than a node has.
const maxResumeHints = 64

// resumePoint says what a transfer from one source can skip. It is only a hint: a wrong one costs another transfer.
type resumePoint struct {
	// changedAfter is a position in the source's log up to which this node probably holds every change, or zero.
	changedAfter record.Position
	// roundStart is zero unless a round is under way. It then was the end of that log when the round began, and
	// this node holds the round's records up to filePosition.
	roundStart   record.Position
	filePosition wire.FilePosition
}

func (p resumePoint) isHinted() bool { return p != resumePoint{} }

type resumeHint struct {
	span   ring.Span
	source ring.NodeID
	point  resumePoint
}

// resumeHints keeps the progress of streams that have ended with their range epoch or their source, oldest first.
type resumeHints []resumeHint

func (h *resumeHints) addHint(span ring.Span, source ring.NodeID, point resumePoint) {
	if point.isHinted() {
		*h = slices.DeleteFunc(*h, func(hint resumeHint) bool { return hint.span == span && hint.source == source })
		*h = append((*h)[max(0, len(*h)+1-maxResumeHints):], resumeHint{span, source, point})
	}
}

// addRange records the progress of the streams of state, and of a learner's source in the other voters' logs.
func (h *resumeHints) addRange(state *rangeState) {
	for _, cursor := range state.translatedCursors {
		h.addHint(state.Span, cursor.Node, resumePoint{changedAfter: cursor.Position})
	}
	for _, s := range state.streams {
		h.addHint(state.Span, s.peer.ID, s.getResumePoint())
	}
}

// findPoint returns the newest resumePoint for source that covers span.
func (h resumeHints) findPoint(span ring.Span, source ring.NodeID) resumePoint {
	for _, hint := range slices.Backward(h) {
		if hint.source == source && hint.span.Contains(span.First) && hint.span.Contains(span.Last) {
			return hint.point
		}
	}
	return resumePoint{}
}

func (s *stream) getResumePoint() resumePoint {
	if s.isComplete() {
		return resumePoint{changedAfter: s.cursor}
	}
	return s.resumePoint
}
