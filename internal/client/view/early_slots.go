package view

import (
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// earlySlots chooses the slots that a stream loads whole ahead of a comparison, which a first load of a key with a tag would otherwise wait for.
// For example, a player joins during the comparison of a million keys, and the watch of "{alice}gold" completes after one round trip.
type earlySlots struct {
	// keys have not been considered yet.
	keys []string
	// isConsidered has the slots that were. keyCount counts their entries.
	isConsidered map[ring.Slot]bool
	keyCount     int
}

// requestEarlySlot follows the first load of key.
func (r *reconciler) requestEarlySlot(key string) {
	if r.hasReadableKeys && r.phase != phaseFollowing && ring.HasTag(key) && len(r.earlySlots.keys) < r.getEarlyKeyLimit() {
		r.earlySlots.keys = append(r.earlySlots.keys, key)
	}
}

func (r *reconciler) hasEarlySlots() bool {
	return r.phase >= phaseListing && len(r.earlySlots.keys) > 0
}

func (r *reconciler) getEarlyKeyLimit() int {
	p := r.partition
	return max(p.applier.entryCount/minKeysPerEarlyLoad, record.MaxCommitKeys)
}

// loadEarlySlots returns its cost in keys. All slots together add at most getEarlyKeyLimit keys to the comparison.
func (r *reconciler) loadEarlySlots() (cost int) {
	p := r.partition
	early := &r.earlySlots
	for ; len(early.keys) > 0 && cost < p.view.reader.config.StepKeys; early.keys = early.keys[1:] {
		key, slot := early.keys[0], ring.HashKey(early.keys[0])
		if early.isConsidered[slot] || early.keyCount >= r.getEarlyKeyLimit() || p.view.reader.session.GetRing().FormatVersion < wire.FormatVersion5 {
			continue
		}
		if early.isConsidered == nil {
			early.isConsidered = map[ring.Slot]bool{}
		}
		keyCount := p.view.table.CountEntries(ring.Span{First: slot, Last: slot})
		early.isConsidered[slot], cost = true, cost+1+p.applier.entryCount/table.ShardCount/prefixOnlyKeysPerCost
		if early.keyCount+keyCount <= r.getEarlyKeyLimit() {
			early.keyCount += keyCount
			p.queueKey(wire.LoadSlots, key)
		}
	}
	return cost
}
