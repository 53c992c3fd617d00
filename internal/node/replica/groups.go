package replica

import (
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// IsSlotConsistent reports whether the saved records of slot hold every commit whole
// or not at all. If they may not, a barrier that starts now repairs that.
func (r *Replica) IsSlotConsistent(slot ring.Slot) bool {
	state := role.FindSlot(r.node.Ranges, slot)
	return state != nil && state.IsSlotConsistent(slot)
}
