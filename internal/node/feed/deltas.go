package feed

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// A change omits the anchor of a delta record if the view probably has it. The feed keeps no state for that: a view
// has the record that preceded the first unsent change of a key, and so the anchor that this change follows. For example,
// version 5 is a new anchor and 6 is a delta. If 5 was sent, 6 omits the anchor. If 5 still waited, 6 is sent whole.
// A view that lacks an anchor loads the key again, so a wrong guess costs only time.

// omittedAnchorDivisor charges a share of an omitted anchor to the credit, which so still bounds the work that waits in a client.
const omittedAnchorDivisor = 16

// anchorTag abbreviates the anchor that a record follows. It is zero if the record follows none.
type anchorTag uint32

func computeAnchorTag(anchorVersion record.Version) anchorTag {
	if anchorVersion.IsZero() {
		return 0
	}
	return anchorTag(anchorVersion.Generation<<20+anchorVersion.Counter)<<1 | 1
}

// takesDeltas reports whether the view of s awaits no earlier record of key.
func (s *stream) takesDeltas(key string) bool {
	return s.openRequestCount == 0 && !s.largeChanges[key]
}

// canOmitAnchor reports whether saved, the current record of next, follows the anchor of next, and has a small delta in memory.
func (f *Feed) canOmitAnchor(next *change, saved *record.Record) bool {
	if next.anchorTag == 0 || next.anchorTag != computeAnchorTag(saved.GetFollowedAnchor()) {
		return false
	}
	deltaBytes := len(saved.GetDelta(saved.Value))
	return deltaBytes > 0 && deltaBytes <= f.config.LargeValueBytes
}

// getOmittedCredit returns the credit that omitting the anchor of saved spares.
func getOmittedCredit(saved *record.Record) int {
	return int(saved.Anchor.Length - saved.Anchor.Length/omittedAnchorDivisor)
}
