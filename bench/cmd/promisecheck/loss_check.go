package main

import (
	"slices"
	"time"
)

// possibleLosses has, for each name that can have lost a key, the earliest time of that loss.
type possibleLosses map[string]time.Duration

// canCountAsFormerOwner reports whether, by the end of w, its name can have lost the key, or more than maxListedLosers names can have.
func (l possibleLosses) canCountAsFormerOwner(w *write) bool {
	loserCount := 0
	for name, lossTime := range l {
		if lossTime > w.End {
			continue
		}
		if loserCount++; name == w.Session.Name || loserCount > maxListedLosers {
			return true
		}
	}
	return false
}

func (l possibleLosses) addLoss(name string, lossTime time.Duration) {
	if earlier, exists := l[name]; !exists || lossTime < earlier {
		l[name] = lossTime
	}
}

// findPossibleLosses returns the names from which another name can have acquired or adopted the key. A name's own delete is no loss.
func (c *keyChecker) findPossibleLosses() possibleLosses {
	acquisitions := slices.DeleteFunc(slices.Clone(c.writes), func(w *write) bool { return !w.isAcquire() || w.Outcome == outcomeRefused })
	nextSaved, adoptionsBySource := map[*write]*write{}, map[session][]call{}
	for index := 1; index < len(c.saved); index++ {
		nextSaved[c.saved[index-1]] = c.saved[index]
	}
	losses := possibleLosses{}
	for _, held := range c.writes {
		if held.Outcome == outcomeRefused || held.Kind == kindDelete {
			continue
		}
		next := nextSaved[held]
		if index := slices.IndexFunc(acquisitions, func(taker *write) bool { return c.canTakeKey(held, next, taker) }); index >= 0 {
			losses.addLoss(held.Session.Name, max(held.Start, acquisitions[index].Start))
		}
		if _, isListed := adoptionsBySource[held.Session]; !isListed {
			adoptionsBySource[held.Session] = c.history.writers.listInheritingAdoptions(held.Session)
		}
		for _, adoption := range adoptionsBySource[held.Session] {
			if next == nil || adoption.Start <= next.End {
				// The history has no write for an adopter's resumption, so the adopter can have lost the key too.
				losses.addLoss(held.Session.Name, max(held.Start, adoption.Start))
				losses.addLoss(adoption.Caller.Name, max(held.Start, adoption.Start))
			}
		}
	}
	return losses
}

// listInheritingAdoptions returns the adoptions whose callers can get the keys of source.
func (x *writerIndex) listInheritingAdoptions(source session) (adoptions []call) {
	for _, calls := range x.callsByName {
		for _, c := range calls {
			if c.Kind == callAdopt && x.canInherit(source, c.Caller.Name, max(c.Start, c.End)) {
				adoptions = append(adoptions, c)
			}
		}
	}
	return adoptions
}

// canTakeKey reports whether the acquisition taker can have replaced the record of held, which the saved write next follows unless that is nil.
func (c *keyChecker) canTakeKey(held, next, taker *write) bool {
	switch {
	case taker.Session.Name == held.Session.Name:
		return false
	case taker.Version.IsZero():
		return (next == nil || taker.Start <= next.End) && (taker.End >= held.Start || taker.Outcome == outcomeUnknown)
	case taker.ValueID == 0 && held.ValueID != 0:
		// The value of held had expired, or was deleted.
		return false
	case held.Version.IsZero():
		return taker.End >= held.Start
	}
	return next != nil && taker.Version == next.Version
}
