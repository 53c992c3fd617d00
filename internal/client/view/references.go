package view

import "slices"

// references counts the watches of a key or a prefix.
type references struct {
	// pendingCount is the part of referenceCount that incomplete watches hold.
	referenceCount, pendingCount int32
}

func (r *references) addPending() {
	r.referenceCount, r.pendingCount = r.referenceCount+1, r.pendingCount+1
}

// revocation is an unwatch that took the reference of one of the watches that were incomplete then: those up to lastID.
type revocation struct {
	lastID uint64
	// candidateCount of them are still incomplete.
	candidateCount int
}

// revokeIfPending precedes an unwatch of target.
func (s *waiterSet) revokeIfPending(target watchTarget, held *references) {
	if held.referenceCount == held.pendingCount {
		s.revocations[target] = append(s.revocations[target], revocation{s.lastID, int(held.pendingCount) + len(s.revocations[target])})
		held.pendingCount--
	}
}

// takeRevocation reports whether an unwatch has taken the reference of ended to target. It counts against a watch that has failed only if no other is left for it.
func (s *waiterSet) takeRevocation(target watchTarget, ended *waiter, hasFailed bool) bool {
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

// settleKeys ends the pending references of ended to keys, which it keeps unless it has failed.
func (v *View) settleKeys(ended *waiter, keys []string, hasFailed bool) {
	for _, key := range keys {
		if v.waiters.takeRevocation(watchTarget{name: key}, ended, hasFailed) {
			continue
		}
		found := v.table.lookUp(key)
		if found.getState().pendingCount--; hasFailed {
			v.releaseKey(&found, key)
		}
	}
}
