package replica

import (
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// ListLogPositions returns, for each voter of the range of slot, a position that its log has already reached.
func (r *Replica) ListLogPositions(slot ring.Slot) []wire.LogPosition {
	positions := append(make([]wire.LogPosition, 0, ring.ReplicaCount), wire.LogPosition{Node: r.node.ID, Position: r.node.Store.GetHead()})
	if state := role.FindSlot(r.node.Ranges, slot); state != nil {
		for _, neighbor := range state.OtherVoters {
			positions = append(positions, wire.LogPosition{Node: neighbor.ID, Position: neighbor.Witness.Position})
		}
	}
	return positions
}

// ListVotedSpans returns the maximal runs of slots in which the node votes, in order.
func (r *Replica) ListVotedSpans() (spans []ring.Span) {
	for _, state := range r.node.Ranges {
		switch last := len(spans) - 1; {
		case !state.IsVoter:
		case last >= 0 && spans[last].Last+1 == state.First:
			spans[last].Last = state.Last
		default:
			spans = append(spans, state.Span)
		}
	}
	return spans
}
