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

// revokeIfPending precedes an unwatch of target. If that must take the reference of an incomplete watch, none that starts later gives up its own.
func (s *waiterSet) revokeIfPending(target watchTarget, held *references) {
	if held.referenceCount == held.pendingCount {
		held.pendingCount--
		s.revocations[target] = append(s.revocations[target], s.lastID)
	}
}

// takeRevocation reports whether an unwatch has taken the reference of ended to target.
func (s *waiterSet) takeRevocation(target watchTarget, ended *waiter) bool {
	if len(s.revocations) == 0 {
		return false
	}
	ids := s.revocations[target]
	index, _ := slices.BinarySearch(ids, ended.id)
	if index == len(ids) {
		return false
	}
	if s.revocations[target] = slices.Delete(ids, index, index+1); len(ids) == 1 {
		delete(s.revocations, target)
	}
	return true
}

// settleKeys ends the pending references of ended to keys, which it keeps unless it has failed.
func (v *View) settleKeys(ended *waiter, keys []string, hasFailed bool) {
	for _, key := range keys {
		if v.waiters.takeRevocation(watchTarget{name: key}, ended) {
			continue
		}
		found := v.table.lookUp(key)
		if found.getState().pendingCount--; hasFailed {
			v.releaseKey(&found, key)
		}
	}
}
