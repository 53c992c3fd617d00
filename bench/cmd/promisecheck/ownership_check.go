package main

import (
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/helmsgate/ringkv"
)

// The bounds of the promises to a former owner. Nodes run with the default retention.
const (
	retention       = time.Hour
	maxListedLosers = 4
)

// isExplicit reports whether w is allowed to a former owner.
func (w *write) isExplicit() bool { return w.isAcquire() || w.Condition == ifAbsent }

// canApplyLate reports whether w is a forced acquisition of unknown outcome that can have read the generation of version.
// It can then follow the owner's later writes in that generation.
func (c *keyChecker) canApplyLate(w *write, version ringkv.Version) bool {
	if w.Kind != kindForce || w.Outcome != outcomeUnknown {
		return false
	}
	earlierCount := sort.Search(len(c.saved), func(index int) bool { return c.saved[index].Version.Generation >= version.Generation })
	return earlierCount == 0 || w.End >= c.saved[earlierCount-1].Start
}

// checkFormerOwners checks that a name does not write a key that another name has taken from it.
func (c *keyChecker) checkFormerOwners() {
	lastIndexes := map[string]int{}
	for index, w := range c.saved {
		last, exists := lastIndexes[w.Session.Name]
		lastIndexes[w.Session.Name] = index
		if exists && last+1 < index && !w.isExplicit() && c.isLoss(c.saved[last], c.saved[last+1]) && !c.canEndLoss(c.saved[last], w) {
			c.report("former-owner", "%+v was saved, although %+v had followed %+v", *w, *c.saved[last+1], *c.saved[last])
		}
	}
}

// isLoss reports whether the name of last still held the key when next, the following saved write, took it.
func (c *keyChecker) isLoss(last, next *write) bool {
	return last.Kind != kindDelete && (next.isAcquire() && next.ValueID != 0 && next.ValueID == last.ValueID ||
		!c.hasLaterWrite(getState(last), next.End, func(w *write) bool {
			return w.IsExpiry || w.Session.Name == last.Session.Name && (w.Kind == kindDelete || w.Kind == kindReleaseKeepingValue)
		}))
}

// canEndLoss reports whether, between last and w, their name can have acquired or adopted the key, or the retention can have ended.
func (c *keyChecker) canEndLoss(last, w *write) bool {
	name := w.Session.Name
	return w.End-last.Start >= retention || c.hasLaterWrite(getState(last), w.End, func(other *write) bool {
		if other.Session.Name == name {
			return other != w && other.isExplicit()
		}
		return c.history.writers.canInherit(other.Session, name, w.End)
	})
}

// findLastSaved returns the newest write that was acknowledged before deadline, or nil.
func (c *keyChecker) findLastSaved(deadline time.Duration) *write {
	for _, w := range slices.Backward(c.saved) {
		if w.End < deadline {
			return w
		}
	}
	return nil
}

// checkRefusals checks that a key that is the name's own, or is absent and was never the name's, is not refused.
// The refusal of a commit or an AcquireGroup counts only for the key that its error names.
func (c *keyChecker) checkRefusals() {
	getLosses := sync.OnceValue(c.findPossibleLosses)
	for _, w := range c.writes {
		mayBeForOtherKey := (w.CommitID != 0 || w.isAcquire()) && !strings.Contains(w.Error, strconv.Quote(w.Key))
		if !w.IsNotOwner || mayBeForOtherKey || c.history.writers.canBeFenced(w.Session, w.End) {
			continue
		}
		// canRefuse reports whether the record that other leaves is a reason to refuse w. An adoption may have won without saying so.
		canRefuse := func(other *write) bool {
			return !other.IsExpiry && (other.isRelease() || other.Session.Name != w.Session.Name ||
				slices.ContainsFunc(c.history.writers.callsByName[w.Session.Name], func(adoption call) bool {
					return adoption.Kind == callAdopt && adoption.Target.Epoch >= other.Session.Epoch && adoption.Start < w.End
				}))
		}
		var lastState state
		isExplained := false
		if last := c.findLastSaved(w.Start); last != nil {
			canBeFormerOwner := last.Session.Name != w.Session.Name && getLosses().canCountAsFormerOwner(w)
			lastState, isExplained = getState(last), canBeFormerOwner || last.Kind != kindDelete && canRefuse(last)
		}
		if !isExplained && !c.hasLaterWrite(lastState, w.End, canRefuse) {
			c.report("wrong-refusal", "%+v was refused, although no other name can have had the key from it", *w)
			return
		}
	}
}

// checkConditions checks that a put with IfExists creates no key, and that one with IfAbsent replaces no value.
func (c *keyChecker) checkConditions() {
	for index, w := range c.saved {
		var previous state
		if index > 0 {
			previous = getState(c.saved[index-1])
		}
		if needsValue := w.Condition == ifExists; w.Condition != "" && needsValue != (previous.valueID != 0) &&
			!c.hasLaterWrite(previous, w.End, func(other *write) bool {
				return other != w && (needsValue && other.ValueID != 0 || !needsValue && other.Kind == kindDelete)
			}) {
			c.report("condition", "%+v follows value %d at version %v", *w, previous.valueID, previous.version)
		}
	}
}
