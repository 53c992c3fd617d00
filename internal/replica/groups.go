package replica

import (
	"github.com/helmsgate/ringkv/internal/replica/role"
	"github.com/helmsgate/ringkv/internal/ring"
)

// IsSlotConsistent reports whether the saved records of slot hold every commit whole
// or not at all. If they may not, a barrier that starts now repairs that.
func (r *Replica) IsSlotConsistent(slot ring.Slot) bool {
	state := role.FindSlot(r.node.Ranges, slot)
	return state != nil && state.IsSlotConsistent(slot)
}

// SetCommitsPaused makes the commits that writers send to this node wait, or lets them go on.
func (r *Replica) SetCommitsPaused(isPaused bool) { r.voter.SetCommitsPaused(isPaused) }

// ListIntentSlots returns the slots in which the newest record of some key is an intent.
func (r *Replica) ListIntentSlots() (slots []ring.Slot) {
	r.node.Store.ScanUnsettled(func(key string) {
		if held, _ := r.node.Store.Get(key); held.GetNewest().IsIntent() {
			slots = append(slots, ring.HashKey(key))
		}
	})
	return slots
}
