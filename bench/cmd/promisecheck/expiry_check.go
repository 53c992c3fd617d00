package main

import (
	"slices"
	"strings"
	"time"
)

// expiryDelay is the promised bound on an expiry's delay in a healthy cluster.
const expiryDelay = 2 * time.Second

// addExpiries adds a delete of unknown outcome for each write that can expire. It starts at the earliest legal time, and ends
// with its write, so that it explains the absence of no newer value. An early expiry is then a lost value or a stale read.
func (c *keyChecker) addExpiries() {
	for _, w := range c.writes {
		if w.Outcome == outcomeRefused || !w.canExpire() {
			continue
		}
		expiry := &write{Key: w.Key, Kind: kindDelete, Session: w.Session, Start: w.Start + w.TTL, End: w.End, Outcome: outcomeUnknown, IsExpiry: true}
		if w.IsEphemeral {
			// The writer is fenced before its keys expire, so no write that begins afterwards is saved.
			expiry.Start = max(w.Start, c.history.lastSavedStarts[w.Session])
		}
		c.writes = append(c.writes, expiry)
	}
}

func (w *write) canExpire() bool { return w.TTL != 0 || w.IsEphemeral }

func (c *keyChecker) canExpire() bool { return slices.ContainsFunc(c.writes, (*write).canExpire) }

// getDeadlineWrite returns the write whose deadline is the latest that the value of origin can have. renewals holds the releases
// with a TTL and no value, in call order.
func getDeadlineWrite(origin *write, renewals []*write) *write {
	latest := origin
	for _, w := range renewals {
		isCertain := w.Outcome == outcomeSaved && w.Start > origin.End && !latest.canExpire()
		if isCertain || w.End >= origin.Start && latest.canExpire() && w.End+w.TTL > latest.End+latest.TTL {
			latest = w
		}
	}
	return latest
}

// checkEphemeralReleases checks that no release makes an ephemeral key permanent. Such a key's writes are sequential.
func (c *keyChecker) checkEphemeralReleases() {
	for _, w := range c.writes {
		if !w.isRelease() || w.Outcome != outcomeSaved || !strings.HasPrefix(c.key, presencePrefix) {
			continue
		}
		previous := c.findLastWrite(w.Start-1, func(other *write) bool { return !isDelete(other) })
		if previous != nil && previous.IsEphemeral && previous.Outcome == outcomeSaved {
			c.report("ephemeral-release", "%+v released %+v", *w, *previous)
		}
	}
}

// checkLateExpiry checks that no value is read after its deadline and expiryDelay. Only time in a healthy cluster counts.
func (c *keyChecker) checkLateExpiry() {
	renewals := slices.DeleteFunc(slices.Clone(c.writes), func(w *write) bool {
		return w.Kind != kindReleaseKeepingValue || w.TTL == 0 || w.Outcome == outcomeRefused
	})
	for _, r := range c.reads {
		w := c.byValue[r.ValueID]
		if w == nil {
			continue
		}
		if w = getDeadlineWrite(w, renewals); !w.canExpire() {
			continue
		}
		if r.Reader == backupReader {
			if w.IsEphemeral {
				c.report("backup", "%+v is ephemeral", *w)
			}
			continue
		}
		healthy, isHealthy := findInterval(c.history.healthy, r.Start, r.End)
		deathTime, isDead := c.history.writers.deathTimes[w.Session]
		if !isHealthy || w.IsEphemeral && !isDead {
			continue
		}
		deadline := max(w.End, healthy.Start) + w.TTL
		if w.IsEphemeral {
			deadline = max(deadline, deathTime)
		}
		if r.Start-r.Lag > deadline+expiryDelay {
			c.report("late-expiry", "%+v returns %+v, which was due at %v", *r, *w, deadline)
			return
		}
	}
}
