package replica

import (
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// IsSlotConsistent reports whether the saved records of slot hold every commit whole
// or not at all. If they may not, a barrier that starts now repairs that.
func (r *Replica) IsSlotConsistent(slot ring.Slot) bool {
	state := role.FindSlot(r.node.Ranges, slot)
	return state != nil && state.IsSlotConsistent(slot)
}

// SetCommitsPaused makes the commits that writers send to this node wait, or lets them go on.
func (r *Replica) SetCommitsPaused(isPaused bool) { r.voter.SetCommitsPaused(isPaused) }

// ListIntents returns the keys whose newest record is an intent, each with the version that its writer gave that.
func (r *Replica) ListIntents() (intents []wire.KeyVersion) {
	r.node.Store.ScanUnsettled(func(key string) {
		if held, _ := r.node.Store.Get(key); held.GetNewest().IsIntent() {
			intents = append(intents, wire.KeyVersion{Key: key, Version: held.GetNewest().Version.GetOriginal()})
		}
	})
	return intents
}
