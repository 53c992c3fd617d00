package wire

import (
	"iter"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// AnchorTag abbreviates the version of an anchor, and is zero for none. It is only a hint: a receiver that lacks an omitted anchor asks again.
type AnchorTag uint32

// ComputeAnchorTag returns the tag of anchorVersion.
func ComputeAnchorTag(anchorVersion record.Version) AnchorTag {
	if anchorVersion.IsZero() {
		return 0
	}
	return AnchorTag(anchorVersion.Generation<<20+anchorVersion.Counter)<<1 | 1
}

// MatchesAnchor reports whether header is a delta record whose anchor has the tag t.
func (t AnchorTag) MatchesAnchor(header *record.Header) bool {
	return t != 0 && t == ComputeAnchorTag(header.GetFollowedAnchor())
}

// OmitsAnchors reports whether any of records lacks its anchor.
func OmitsAnchors(records iter.Seq[*record.Record]) bool {
	for listed := range records {
		if listed.OmitsAnchor(listed.Value) {
			return true
		}
	}
	return false
}

// ListRecords yields the records of all proposals.
func (m *Exchange) ListRecords(yield func(*record.Record) bool) {
	for index := range m.Proposals {
		for listed := range m.Proposals[index].ListRecords {
			if !yield(listed) {
				return
			}
		}
	}
}

// ListRecords yields copies of the records that have a value.
func (m *FetchReply) ListRecords(yield func(*record.Record) bool) {
	for index := range m.States {
		state := &m.States[index]
		if state.SavedValue != nil && !yield(new(state.GetSavedRecord())) || state.PendingValue != nil && !yield(new(state.GetPendingRecord())) {
			return
		}
	}
}
