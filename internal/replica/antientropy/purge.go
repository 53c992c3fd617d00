package antientropy

import (
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/storage"
)

// slotScanCost is the time that starting the scan of a slot takes, and purgeCost that of a purge, in scanned keys.
const slotScanCost, purgeCost = 16, 8

// purgeSweep is a pass over the slots of a range, once in each PurgeDelay.
type purgeSweep struct {
	isRunning bool
	nextSlot  int
	nextKey   string
	nextStart time.Duration
	// agedEntry was the log head at least PurgeDelay ago, and nextAgedEntry at the start of this pass.
	agedEntry, nextAgedEntry uint64
}

// findPurgeableSlot returns the first slot of span that has a purgeable key, or else its last slot.
func (e *Engine) findPurgeableSlot(span ring.Span) ring.Slot {
	found := span.Last
	e.store.ScanSlotSummaries(span, func(slot ring.Slot, summary storage.SlotSummary, _ uint64) bool {
		if summary.PurgeableCount > 0 {
			found = slot
		}
		return summary.PurgeableCount == 0
	})
	return found
}

// purgeTombstones removes unowned tombstones and abandoned promises.
//
// A key qualifies when every other voter durably holds its last change and has
// been fully pulled since, so that no older record of it is stored or in flight. The
// slot's floor then refuses a delayed write. A voter change suspends purges,
// because its learner must see every tombstone before it may merge.
func (e *Engine) purgeTombstones(state *rangeState, now time.Duration) {
	sweep := &state.purge
	if !state.CanVote() || state.IsChanging() || len(state.streams) == 0 {
		return
	}
	if !sweep.isRunning {
		if now < sweep.nextStart {
			return
		}
		e.advanceGroupedPurge(state)
		*sweep = purgeSweep{
			isRunning: true, nextSlot: int(state.First), nextStart: now + e.config.PurgeDelay,
			agedEntry: sweep.nextAgedEntry, nextAgedEntry: e.store.GetHead().Entry,
		}
	}
	lastEntry := sweep.agedEntry
	for _, s := range state.streams {
		if !s.isComplete() {
			return
		}
		lastEntry = min(lastEntry, s.confirmedEntry)
	}
	var keys []string
	for budget := e.config.BatchKeyCount; budget > 0 && sweep.nextSlot <= int(state.Last) && lastEntry > 0; {
		slot, startKey := e.findPurgeableSlot(ring.Span{First: ring.Slot(sweep.nextSlot), Last: state.Last}), sweep.nextKey
		if int(slot) != sweep.nextSlot {
			startKey = ""
		}
		sweep.nextSlot, sweep.nextKey = int(slot)+1, ""
		e.store.ScanSlot(slot, startKey, func(key string, held record.State) bool {
			if budget--; budget < 0 {
				sweep.nextSlot, sweep.nextKey = int(slot), key
				return false
			}
			if len(held.Pending) == 0 && !held.Saved.IsLive() && held.Saved.Owner.Name == "" {
				keys, budget = append(keys, key), budget-purgeCost
			}
			return true
		})
		budget -= slotScanCost
	}
	sweep.isRunning = sweep.nextSlot <= int(state.Last) && lastEntry > 0
	if len(keys) > 0 {
		// The stored witnesses must expose a neighbor's rollback to before the tombstones.
		e.SaveProgress()
	}
	for _, key := range keys {
		if e.store.GetLastEntry(key) <= lastEntry && !e.isNeededAsProof(state, key) {
			e.store.Purge(key)
			e.stats.Purges++
			e.node.MarkActive()
		}
	}
}
