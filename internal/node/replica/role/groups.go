package role

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// A slot is consistent while its saved records hold every commit whole or not at all. A whole commit on top of
// the versions that its writer knew keeps it so. Any other change of a transactional key may depend on records
// that this voter lacks. Those were saved before the change, so the next barrier brings them.

// IsSlotConsistent reports whether the saved records of slot may be read together.
func (r *Range) IsSlotConsistent(slot ring.Slot) bool {
	start := r.Barriers.GetStart()
	return r.CanVote() && start.Time != 0 && start.Sequence > r.node.inconsistentSlots[slot]
}

func (r *Range) markInconsistent(slot ring.Slot) {
	if r.node.inconsistentSlots == nil {
		r.node.inconsistentSlots = map[ring.Slot]uint64{}
	}
	r.node.inconsistentSlots[slot] = r.node.Clock.TakeTimestamp().Sequence
}

// PublishCopied exposes a record from a neighbor, which the caller has stored as saved.
func (r *Range) PublishCopied(slot ring.Slot, saved *record.Record) {
	if !saved.Transactional {
		r.PublishSaved(slot, saved.Key, 0)
	} else if r.IsVoter {
		r.markInconsistent(slot)
		r.publishTransactional(slot, saved.Key)
	}
}

func (r *Range) publishTransactional(slot ring.Slot, key string) {
	r.node.OnTransactionalSaved(slot, key)
	r.Barriers.HandleSaved(key)
}

// MarkSaved exposes a pending record, and reports whether the store held it. With
// an intent, a voter exposes the other members of the commit that it holds.
func (r *Range) MarkSaved(slot ring.Slot, key string, version record.Version) bool {
	pending, previous, isHeld := r.savePending(key, version)
	if !isHeld {
		return false
	}
	if !pending.Transactional || !r.IsVoter {
		r.PublishSaved(slot, key, 0)
		return true
	}
	for current := key; ; {
		chain := pending.Chain
		if chain == nil || chain.Previous != previous {
			r.markInconsistent(slot)
		}
		r.publishTransactional(slot, current)
		if !pending.IsIntent() || chain.NextKey == key {
			return true
		}
		current = chain.NextKey
		if pending, previous, isHeld = r.savePending(current, chain.NextVersion); !isHeld {
			r.markInconsistent(slot)
			return true
		}
	}
}

// savePending marks version saved if it is pending. It returns its header, and the saved version that it replaced.
func (r *Range) savePending(key string, version record.Version) (pending record.Header, previous record.Version, isHeld bool) {
	handle, held := r.node.Store.Find(key)
	index := slices.IndexFunc(held.Pending, func(candidate record.Header) bool { return candidate.Version == version })
	if index < 0 {
		return pending, previous, false
	}
	pending = held.Pending[index]
	return pending, held.Saved.Version, r.node.Store.MarkSavedAt(handle, key, version)
}
