package waiter

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/client/view/table"
)

// revocation is an unwatch that took the reference of one of the watches that were incomplete then, whose IDs are at most lastID.
// For example, two watches of a key are loading when the key is unwatched once. If one fails and the other completes, no reference remains.
type revocation struct {
	lastID uint64
	// candidateCount of them are still incomplete.
	candidateCount int
}

// RevokeIfPending precedes an unwatch of target.
func (s *Set) RevokeIfPending(target Target, held *table.References) {
	if !held.HasSettled() {
		s.revocations[target] = append(s.revocations[target], revocation{s.lastID, held.GetPendingCount() + len(s.revocations[target])})
		held.Settle()
	}
}

// TakeRevocation reports whether an unwatch has taken the reference of ended to target. It counts against a watch that has failed only if no other is left for it.
func (s *Set) TakeRevocation(target Target, ended *Waiter, hasFailed bool) bool {
	if len(s.revocations) == 0 {
		return false
	}
	open := s.revocations[target]
	first := slices.IndexFunc(open, func(candidate revocation) bool { return candidate.lastID >= ended.id })
	if first < 0 {
		return false
	}
	isTaken := !hasFailed
	for index := first; index < len(open); index++ {
		open[index].candidateCount--
		isTaken = isTaken || open[index].candidateCount <= index
	}
	if !isTaken {
		return false
	}
	if s.revocations[target] = slices.Delete(open, first, first+1); len(open) == 1 {
		delete(s.revocations, target)
	}
	return true
}
