package register

import (
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// ReadRecord loads the value of a record that the store holds.
func (s *Store) ReadRecord(held record.Record, done func(record.Record, error)) {
	records := []record.Record{held}
	s.store.ReadValues(records, func(errs []error) {
		if errs != nil {
			done(held, errs[0])
			return
		}
		done(records[0], nil)
	})
}

// GetStateWithRemainingTTL returns the state of key, whose saved record has what remains of its TTL.
func (s *Store) GetStateWithRemainingTTL(key string) record.State {
	held, _ := s.store.Get(key)
	if held.Saved.Expiry.TTL > 0 {
		held.Saved.Expiry.TTL = s.store.GetRemainingTTL(key, held.Saved.Expiry)
	}
	return held
}

// maxConfirmationBarriers bounds the barriers of one wait for a saved record. A barrier fully pulls
// only one voter, and what it fetches leaves the slot inconsistent until the next.
const maxConfirmationBarriers = 4

// MayHavePurged reports whether a node that holds held for a key can have had the record expected, and purged it.
func MayHavePurged(held record.State, expected record.Header) bool {
	return expected.Deleted && expected.IsPurgeable() && held.GetNewest().Version.IsZero()
}

// AwaitSaved passes done the range of key once this node has expected or a newer record saved, and the slot is consistent if
// expected is transactional. It passes nil if this node does not vote there, or after maxConfirmationBarriers barriers.
//
// A tombstone that isSavedElsewhere, and that a barrier has not brought, was purged here. That counts as saved.
// For example, A has the tombstone 5.1 saved, and B has no record even after a barrier. So B had 5.1 too.
func (s *Store) AwaitSaved(key string, expected record.Header, isSavedElsewhere bool, done func(*role.Range)) {
	s.awaitSavedWithin(key, expected, isSavedElsewhere, maxConfirmationBarriers, done)
}

func (s *Store) awaitSavedWithin(key string, expected record.Header, isSavedElsewhere bool, barrierCount int, done func(*role.Range)) {
	slot := ring.HashKey(key)
	state := role.FindSlot(s.ranges, slot)
	held, _ := s.store.Get(key)
	isPurged := isSavedElsewhere && barrierCount < maxConfirmationBarriers && MayHavePurged(held, expected)
	switch {
	case !state.CanVote():
		done(nil)
	case (isPurged || held.Saved.Version.Compare(expected.Version) >= 0) && (!expected.Transactional || state.IsSlotConsistent(slot)):
		done(state)
	case barrierCount == 0:
		done(nil)
	default:
		s.runBarrier(slot, func(isCompleted bool) {
			if isCompleted {
				s.awaitSavedWithin(key, expected, isSavedElsewhere, barrierCount-1, done)
			} else {
				done(nil)
			}
		})
	}
}
