package main

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
)

// state is the evidence that a key had valueID at version, no later than time.
type state struct {
	version ringkv.Version
	valueID uint64
	time    time.Duration
}

func getState(w *write) state { return state{w.Version, w.ValueID, w.End} }

func getNewer(a, b state) state {
	if b.version.Compare(a.version) > 0 {
		return b
	}
	return a
}

// newestStates answers "which was the newest state acknowledged before time t".
type newestStates []state

// add must be called in the order of s.time.
func (n newestStates) add(s state) newestStates {
	newest := getNewer(n.getBefore(unknownLag), s)
	newest.time = s.time
	return append(n, newest)
}

func (n newestStates) getBefore(t time.Duration) state {
	index := sort.Search(len(n), func(i int) bool { return n[i].time >= t })
	if index == 0 {
		return state{}
	}
	return n[index-1]
}

// keyChecker checks the history of one key.
type keyChecker struct {
	history *history
	key     string
	writes  []*write // in call order
	reads   []*read
	saved   []*write // acknowledged with a version, in version order
	byValue map[uint64]*write
}

// summarizeKeys adds to t what the checks of other keys need from the keys of h.
func (t *timeline) summarizeKeys(h *history) {
	isExported := map[uint64]bool{}
	for _, r := range h.reads {
		if r.Reader == backupReader && r.ValueID != 0 {
			isExported[r.ValueID] = true
		}
	}
	for _, w := range h.writes {
		if w.Kind == kindPut && w.Outcome == outcomeSaved {
			t.lastSavedStarts[w.Session] = max(t.lastSavedStarts[w.Session], w.Start)
		}
		if !w.isAcquire() && isExported[w.ValueID] {
			t.backupCut = max(t.backupCut, w.Start)
		}
	}
}

// completeScans adds the reads of full scans that lack the key, and moves the reads of the backup to its cut.
func (c *keyChecker) completeScans() {
	for _, scan := range c.history.fullScans {
		// An imported key goes on expiring.
		isExempt := scan.Reader == backupReader && c.canExpire()
		if !isExempt && !slices.ContainsFunc(c.reads, func(r *read) bool { return r.Reader == scan.Reader }) {
			scan.Key = c.key
			c.reads = append(c.reads, &scan)
		}
	}
	for _, r := range c.reads {
		if r.Reader == backupReader {
			// A consistent cut has every write that was saved before its last write began.
			r.Start = max(r.Start, c.history.backupCut)
		}
	}
}

// checkHistory appends to h.violations every promise that the keys of h break.
func checkHistory(h *history) {
	checkers := map[string]*keyChecker{}
	getChecker := func(key string) *keyChecker {
		if checkers[key] == nil {
			checkers[key] = &keyChecker{history: h, key: key, byValue: map[uint64]*write{}}
		}
		return checkers[key]
	}
	for _, w := range h.writes {
		c := getChecker(w.Key)
		c.writes = append(c.writes, w)
		if w.Kind == kindPut || w.Kind == kindRelease {
			c.byValue[w.ValueID] = w
		}
		if w.Outcome == outcomeSaved && !w.Version.IsZero() {
			c.saved = append(c.saved, w)
		}
	}
	for _, r := range h.reads {
		c := getChecker(r.Key)
		c.reads = append(c.reads, r)
	}
	for _, key := range slices.Sorted(maps.Keys(checkers)) {
		c := checkers[key]
		c.addExpiries()
		c.completeScans()
		slices.SortStableFunc(c.writes, func(a, b *write) int { return cmp.Compare(a.Start, b.Start) })
		slices.SortStableFunc(c.saved, func(a, b *write) int { return a.Version.Compare(b.Version) })
		c.checkAcknowledgments()
		c.checkOwnership()
		c.checkValueOrigins()
		c.checkVersionOrder()
		c.checkFreshness()
		c.checkMonotonicReads()
		c.checkUnversionedWrites()
		c.checkOwners()
		c.checkSoleOwner()
		c.checkFormerOwners()
		c.checkRefusals()
		c.checkConditions()
		c.checkEphemeralReleases()
		c.checkTakeover()
		c.checkLateExpiry()
	}
	checkCommits(checkers)
}

func (c *keyChecker) report(check, format string, arguments ...any) {
	c.history.addViolation(check, c.key, format, arguments...)
}

// hasLaterWrite reports whether a matching write that began before deadline can have been applied after previous.
func (c *keyChecker) hasLaterWrite(previous state, deadline time.Duration, isMatch func(*write) bool) bool {
	var previousStart time.Duration
	if w := c.byValue[previous.valueID]; w != nil {
		previousStart = w.Start
	}
	return c.findLastWrite(deadline, func(w *write) bool {
		return (w.End >= previousStart || c.canApplyLate(w, previous.version)) && (w.Version.IsZero() || w.Version.Compare(previous.version) > 0) && isMatch(w)
	}) != nil
}

func isDelete(w *write) bool { return w.Kind == kindDelete }

// isAtLeast reports whether r reflects required. A purged tombstone has version 0.0.
func (c *keyChecker) isAtLeast(r *read, required state) bool {
	if r.ValueID == 0 && r.Version.IsZero() {
		return required.valueID == 0 || c.hasLaterWrite(required, r.End, isDelete)
	}
	return r.Version.Compare(required.version) >= 0
}

// checkAcknowledgments checks that no write is saved without a quorum, or by a fenced writer.
func (c *keyChecker) checkAcknowledgments() {
	for _, w := range c.writes {
		if w.Outcome != outcomeSaved || w.Version.IsZero() && w.ValueID == 0 {
			continue
		}
		isGoClient := !strings.HasPrefix(w.Client, interfaceAgent) && !strings.HasPrefix(w.Client, interfaceLibrary)
		if isInsideAny(c.history.outages, w.Start, w.End) || isGoClient && isInsideAny(c.history.clientOutages, w.Start, w.End) {
			c.report("quorum", "%+v was saved while fewer than 2 nodes were reachable", *w)
		}
		successor := session{w.Session.Name, w.Session.Epoch + 1}
		if openTime, exists := c.history.openTimes[successor]; exists && w.Start > openTime {
			c.report("fencing", "%+v was saved, but began after %+v opened at %v", *w, successor, openTime)
		}
		if fenceTime, exists := c.history.writers.fenceTimes[w.Session]; exists && w.Start > fenceTime {
			c.report("fencing", "%+v was saved, but its writer was adopted or opened again by %v", *w, fenceTime)
		} else if deathTime, exists := c.history.writers.deathTimes[w.Session]; exists && w.Start > deathTime {
			c.report("lease-fencing", "%+v was saved, but its writer was reported dead at %v", *w, deathTime)
		}
		if done, exists := c.history.writers.doneCalls[w.Session]; exists && w.Start > done.End {
			c.report("early-done", "%+v was saved after %+v", *w, done)
		}
	}
}

// checkOwnership checks that a key passes to another owner only by Force, Release, Delete or Adopt.
func (c *keyChecker) checkOwnership() {
	for index := 1; index < len(c.saved); index++ {
		previous, next := c.saved[index-1], c.saved[index]
		if c.history.writers.isSameOwner(previous.Session, next.Session) || next.Kind == kindForce ||
			previous.Kind == kindDelete || previous.Kind == kindRelease {
			continue
		}
		if !c.canTransfer(previous, next) {
			c.report("ownership", "%+v took the key from %+v", *next, *previous)
		}
	}
}

// canTransfer reports whether other calls can have passed the key from the owner of previous to the owner of next.
func (c *keyChecker) canTransfer(previous, next *write) bool {
	canInherit := func(w *write) bool { return c.history.writers.canInherit(w.Session, next.Session.Name, next.End) }
	return c.hasLaterWrite(getState(previous), next.End, func(w *write) bool {
		// An expiry ends with the write that it deletes, which can precede an acquisition.
		return w != next && (w.End >= previous.Start || w.IsExpiry || c.canApplyLate(w, previous.Version)) &&
			(w.Kind == kindDelete || w.isRelease() || w.Kind == kindForce && (w.Session.Name == next.Session.Name || canInherit(w)))
	}) || canInherit(previous)
}

// soleOwnerPrefixes holds the prefixes of the keys that one session writes, and never releases.
var soleOwnerPrefixes = []string{timerPrefix, soleHotPrefix, "cold/", "transient/", "large/", "overload-"}

// checkSoleOwner checks that the only writer of a key keeps it through expiries, timeouts and purges.
func (c *keyChecker) checkSoleOwner() {
	if !slices.ContainsFunc(soleOwnerPrefixes, func(prefix string) bool { return strings.HasPrefix(c.key, prefix) }) {
		return
	}
	for _, w := range c.writes {
		if w.IsNotOwner && !c.history.writers.canBeFenced(w.Session, w.End) {
			c.report("sole-owner", "%+v was refused, although its writer has no rival", *w)
			return
		}
	}
}

// checkValueOrigins checks that every value read was written to this key, and not refused.
func (c *keyChecker) checkValueOrigins() {
	for _, r := range c.reads {
		if r.ValueID == 0 {
			continue
		}
		if w := c.byValue[r.ValueID]; w == nil || w.Start > r.End {
			c.report("unwritten-value", "%+v", *r)
		} else if w.Outcome == outcomeRefused {
			c.report("refused-write-applied", "%+v returned %+v", *r, *w)
		}
	}
}

// checkVersionOrder checks that all states, sorted by version, form one legal sequence of writes.
func (c *keyChecker) checkVersionOrder() {
	var states []state
	for _, w := range c.saved {
		states = append(states, getState(w))
	}
	for _, r := range c.reads {
		if !r.Version.IsZero() {
			states = append(states, state{r.Version, r.ValueID, r.End})
		}
	}
	slices.SortFunc(states, func(a, b state) int { return cmp.Or(a.version.Compare(b.version), cmp.Compare(a.time, b.time)) })
	var previous state
	var latestStart time.Duration
	sessionStarts := map[session]time.Duration{}
	isApplied := map[uint64]bool{}
	for _, current := range states {
		w := c.byValue[current.valueID]
		switch {
		case current.valueID == previous.valueID:
		case current.version == previous.version:
			c.report("version-conflict", "version %v has values %d and %d", current.version, previous.valueID, current.valueID)
			continue
		case current.valueID == 0:
			if !c.hasLaterWrite(previous, current.time, isDelete) {
				c.report("lost-value", "value %d at %v is absent at %v without a delete", previous.valueID, previous.version, current.version)
			}
		case isApplied[current.valueID]:
			c.report("resurrection", "value %d returns at %v after value %d at %v", current.valueID, current.version, previous.valueID, previous.version)
		case w != nil:
			if w.End < latestStart || w.Start < sessionStarts[w.Session] {
				c.report("write-order", "%+v has version %v, above a later write", *w, current.version)
			}
			latestStart, sessionStarts[w.Session] = max(latestStart, w.Start), w.Start
		}
		isApplied[current.valueID] = true
		previous = current
	}
	// An acknowledged write is newer than every state that was known before the call.
	slices.SortFunc(states, func(a, b state) int { return cmp.Compare(a.time, b.time) })
	var known newestStates
	for _, s := range states {
		known = known.add(s)
	}
	for _, w := range c.saved {
		newest := known.getBefore(w.Start)
		if order := w.Version.Compare(newest.version); order < 0 || order == 0 && !w.isAcquire() && w.ValueID != 0 {
			c.report("version-regression", "%+v follows version %v", *w, newest.version)
		}
	}
}

// checkFreshness checks each read against its lag, its client's writes and its writer's predecessors.
func (c *keyChecker) checkFreshness() {
	var all newestStates
	byClient := map[string]newestStates{}
	bySession := map[session]state{}
	for _, w := range slices.SortedFunc(slices.Values(c.saved), func(a, b *write) int { return cmp.Compare(a.End, b.End) }) {
		all = all.add(getState(w))
		if !w.isAcquire() {
			byClient[w.Client] = byClient[w.Client].add(getState(w))
			bySession[w.Session] = getNewer(bySession[w.Session], getState(w))
		}
	}
	sessionsByName := map[string][]session{}
	for s := range bySession {
		sessionsByName[s.Name] = append(sessionsByName[s.Name], s)
	}
	for _, r := range c.reads {
		if r.Reader == backupReader && r.ValueID != 0 {
			c.checkBackupValue(r)
			continue
		}
		require := func(check string, required state) {
			if !c.isAtLeast(r, required) {
				c.report(check, "%+v lacks value %d at version %v", *r, required.valueID, required.version)
			}
		}
		require("stale-read", all.getBefore(r.Start-r.Lag))
		require("own-write", byClient[r.Client].getBefore(r.Start))
		for _, predecessor := range sessionsByName[r.Session.Name] {
			if predecessor.Epoch < r.Session.Epoch {
				require("predecessor-write", bySession[predecessor])
			}
		}
		if r.Lag >= time.Second && r.Lag != unknownLag && !r.IsPausable && isInsideAny(c.history.healthy, r.Start, r.End) {
			c.report("healthy-lag", "%+v", *r)
		}
	}
}

// checkBackupValue checks that no write that was saved before the backup's cut supersedes the value of r, which has no version.
func (c *keyChecker) checkBackupValue(r *read) {
	exported := c.byValue[r.ValueID]
	for _, w := range c.saved {
		if exported == nil || w.End >= r.Start || w.ValueID == r.ValueID {
			continue
		}
		if w.Start > exported.End || !exported.Version.IsZero() && w.Version.Compare(exported.Version) > 0 {
			c.report("backup", "%+v lacks %+v", *r, *w)
			return
		}
	}
}

// checkMonotonicReads checks that no reader goes back to an older version, or to a value that it saw deleted.
func (c *keyChecker) checkMonotonicReads() {
	newest := map[string]state{}
	wasAbsent := map[string]bool{}
	for _, r := range c.reads {
		if r.Reader == "" || r.Reader == backupReader {
			continue
		}
		previous := newest[r.Reader]
		if !c.isAtLeast(r, previous) {
			c.report("monotonic-read", "%+v follows value %d at version %v", *r, previous.valueID, previous.version)
		} else if wasAbsent[r.Reader] && r.ValueID != 0 && r.ValueID == previous.valueID {
			c.report("reappearance", "%+v returns a value that this reader saw deleted", *r)
		}
		newest[r.Reader] = getNewer(previous, state{r.Version, r.ValueID, r.End})
		wasAbsent[r.Reader] = r.ValueID == 0
	}
}
