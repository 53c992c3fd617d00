package feed

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A change omits the anchor of a delta record if the view probably has it. The feed keeps no state for that: a view
// has the record that preceded the first unsent change of a key, and so the anchor that this change follows. For example,
// version 5 is a new anchor and 6 is a delta. If 5 was sent, 6 omits the anchor. If 5 still waited, 6 is sent whole.
// A load omits the anchor that its request names. A view that lacks an anchor loads the key again, so a wrong guess costs only time.

// omittedAnchorDivisor charges a share of an omitted anchor to the credit, which so still bounds the work that waits in a client.
const omittedAnchorDivisor = 16

// takesDeltas reports whether the view of s awaits no earlier record of key. A view of format version 5
// loads a key again for each delta whose anchor it lacks, so it gets none while it loads.
func (s *stream) takesDeltas(key string) bool {
	return !s.largeChanges[key] && (s.openRequestCount == 0 || s.client.connection.GetFormatVersion() >= wire.FormatVersion6)
}

// canOmitAnchor reports whether saved follows heldAnchor, and has a small delta in memory.
func (f *Feed) canOmitAnchor(heldAnchor wire.AnchorTag, saved *record.Record) bool {
	if !heldAnchor.MatchesAnchor(&saved.Header) {
		return false
	}
	deltaBytes := len(saved.GetDelta(saved.Value))
	return deltaBytes > 0 && deltaBytes <= f.config.LargeValueBytes
}

// getOmittedCredit returns the credit that omitting the anchor of saved spares.
func getOmittedCredit(saved *record.Record) int {
	return int(saved.Anchor.Length - saved.Anchor.Length/omittedAnchorDivisor)
}

// selectRequested is selectRecord for a view that holds heldAnchor.
func (f *Feed) selectRequested(selected *selection, saved *record.Record, hasValue bool, heldAnchor wire.AnchorTag) {
	if !f.canOmitAnchor(heldAnchor, saved) || selected.stream.isTransactional(saved) {
		f.selectRecord(selected, saved, hasValue)
		return
	}
	f.records = wire.AppendFeedRecord(f.records, saved, wire.AnchorOmitted)
	f.countRecord(selected, saved.Key, computeRecordBytes(saved.Key, saved.ValueLength)-getOmittedCredit(saved))
}
