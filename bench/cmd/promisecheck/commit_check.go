package main

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// isBefore reports whether a, if it was applied, was applied before b.
func isBefore(a, b *write) bool {
	return a.End < b.Start || a.Session == b.Session && a.Start < b.Start ||
		!a.Version.IsZero() && !b.Version.IsZero() && a.Version.Compare(b.Version) < 0
}

// findLastWrite returns the last write that began by deadline, was not refused, and matches.
func (c *keyChecker) findLastWrite(deadline time.Duration, isMatch func(*write) bool) *write {
	count := sort.Search(len(c.writes), func(i int) bool { return c.writes[i].Start > deadline })
	for _, w := range slices.Backward(c.writes[:count]) {
		if w.Outcome != outcomeRefused && isMatch(w) {
			return w
		}
	}
	return nil
}

// canReflect reports whether r can be the state of required, or a later one. It needs no versions.
func (c *keyChecker) canReflect(r *read, required *write) bool {
	if !r.Version.IsZero() && !required.Version.IsZero() {
		return r.Version.Compare(required.Version) >= 0
	}
	if r.ValueID != 0 {
		origin := c.byValue[r.ValueID]
		return origin == nil || !isBefore(origin, required)
	}
	return isDelete(required) || c.findLastWrite(r.End, func(w *write) bool { return isDelete(w) && !isBefore(w, required) }) != nil
}

// checkUnversionedWrites checks freshness and ownership for the saved writes whose interface returns no version.
func (c *keyChecker) checkUnversionedWrites() {
	writes := slices.DeleteFunc(slices.Clone(c.writes), func(w *write) bool {
		return w.Outcome != outcomeSaved || !w.Version.IsZero() || w.isAcquire() || w.Kind == kindReleaseKeepingValue
	})
	slices.SortFunc(writes, func(a, b *write) int { return cmp.Compare(a.End, b.End) })
	byClient, hasAcquisition := map[string][]*write{}, slices.ContainsFunc(c.writes, (*write).isAcquire)
	for _, w := range writes {
		byClient[w.Client] = append(byClient[w.Client], w)
		if !hasAcquisition {
			// The search below would take quadratic time on a hot key.
			continue
		}
		acquisition := c.findLastWrite(w.End, func(a *write) bool {
			return a.isAcquire() && a.Outcome == outcomeSaved && a.Session.Name != w.Session.Name && !c.canReflect(&read{ValueID: a.ValueID, End: a.End}, w)
		})
		if acquisition != nil && !c.canTransfer(acquisition, w) {
			c.report("ownership", "%+v took the key from %+v", *w, *acquisition)
		}
	}
	for _, r := range c.reads {
		require := func(check string, writes []*write, deadline time.Duration) {
			count := sort.Search(len(writes), func(i int) bool { return writes[i].End >= deadline })
			if count > 0 && !c.canReflect(r, writes[count-1]) {
				c.report(check, "%+v lacks %+v", *r, *writes[count-1])
			}
		}
		require("stale-read", writes, r.Start-r.Lag)
		require("own-write", byClient[r.Client], r.Start)
	}
}

// checkOwners checks that the owner of each value read wrote, acquired or adopted it. A refused AcquireGroup must leave no owner.
func (c *keyChecker) checkOwners() {
	type ownedValue struct {
		owner   string
		valueID uint64
	}
	isChecked := map[ownedValue]bool{}
	for _, r := range c.reads {
		origin := c.byValue[r.ValueID]
		if origin == nil || r.Owner == "" || r.Owner == origin.Session.Name || isChecked[ownedValue{r.Owner, r.ValueID}] {
			continue
		}
		isChecked[ownedValue{r.Owner, r.ValueID}] = true
		cause := c.findLastWrite(r.End, func(w *write) bool {
			return w.End >= origin.Start && (w.Session.Name == r.Owner || c.history.writers.canInherit(w.Session, r.Owner, r.End))
		})
		if cause == nil {
			c.report("unacquired-owner", "%+v has the value of %+v", *r, *origin)
		}
	}
}

// checkCommits checks that no atomic read shows one write of a commit, and lacks another.
func checkCommits(checkers map[string]*keyChecker) {
	type readCall struct {
		reader, tag string
		session     session
		start       time.Duration
	}
	type commitWrite struct {
		key      string
		commitID uint64
	}
	readsByCall, commitWrites := map[readCall][]*read{}, map[commitWrite]*write{}
	// visibleWrites holds the write that each read shows, if that is known.
	visibleWrites := map[*read]*write{}
	for key, c := range checkers {
		deletes := map[state]*write{}
		for _, w := range c.writes {
			if w.CommitID != 0 && w.Kind != kindReleaseKeepingValue {
				commitWrites[commitWrite{key, w.CommitID}] = w
			}
			if isDelete(w) && !w.Version.IsZero() {
				deletes[state{version: w.Version}] = w
			}
		}
		for _, r := range c.reads {
			if r.IsAtomic {
				id := readCall{r.Reader, getTag(key), r.Session, r.Start}
				readsByCall[id] = append(readsByCall[id], r)
				visibleWrites[r] = cmp.Or(c.byValue[r.ValueID], deletes[state{version: r.Version, valueID: r.ValueID}])
			}
		}
	}
	for _, reads := range readsByCall {
		for _, r := range reads {
			visible := visibleWrites[r]
			for _, sibling := range reads {
				if visible == nil || sibling == r {
					continue
				}
				c := checkers[sibling.Key]
				if required := commitWrites[commitWrite{sibling.Key, visible.CommitID}]; required != nil && !c.canReflect(sibling, required) {
					c.report("partial-commit", "%+v lacks %+v, but the same call returned %+v", *sibling, *required, *r)
				}
			}
		}
	}
}
