// Package availability defines whether a range can save a write now. The status command, the
// status page and the metrics all use this definition.
package availability

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Reports holds what each node has just said of itself. A node that did not answer has no entry.
type Reports map[ring.NodeID][]wire.AcceptingRange

// IsWritable reports whether each slot of span has a node among candidates that can
// vote for a write, and that reaches a second such voter. It compares slots and not
// epochs, so it holds while the nodes and the caller have different rings.
func (r Reports) IsWritable(span ring.Span, candidates []ring.NodeID) bool {
	return r.IsWritableWithout(span, candidates, 0)
}

// IsWritableWithout is IsWritable if the node excluded were stopped.
func (r Reports) IsWritableWithout(span ring.Span, candidates []ring.NodeID, excluded ring.NodeID) bool {
	for slot := span.First; ; slot++ {
		var hasQuorum bool
		if slot, hasQuorum = r.findQuorum(slot, candidates, excluded); !hasQuorum || slot >= span.Last {
			return hasQuorum
		}
	}
}

// findQuorum returns the last slot of a run from slot on in which two voters can save a write.
func (r Reports) findQuorum(slot ring.Slot, candidates []ring.NodeID, excluded ring.NodeID) (lastSlot ring.Slot, hasQuorum bool) {
	for _, originID := range candidates {
		origin := r.findRange(originID, slot)
		if origin == nil || originID == excluded {
			continue
		}
		for _, voterID := range origin.ReachedVoters {
			if voter := r.findRange(voterID, slot); voter != nil && voterID != excluded {
				return min(origin.Span.Last, voter.Span.Last), true
			}
		}
	}
	return 0, false
}

func (r Reports) findRange(id ring.NodeID, slot ring.Slot) *wire.AcceptingRange {
	ranges := r[id]
	if index := slices.IndexFunc(ranges, func(accepting wire.AcceptingRange) bool { return accepting.Span.Contains(slot) }); index >= 0 {
		return &ranges[index]
	}
	return nil
}
