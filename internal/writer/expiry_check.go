package writer

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
)

// A purge merges the generation of a key into the floor of its slot, where the gap of another key looks like its own.
// So a writer reads each key once its TTL has passed, and ends the claim while the tombstone of the expiry exists.
const (
	// maxChecksPerStep and stepsPerCheckDelay limit the rate, by default to 256,000 keys a second.
	maxChecksPerStep, stepsPerCheckDelay = record.MaxCommitKeys, 4000
	// idleStepsPerCheckDelay sets the longest time between two steps.
	idleStepsPerCheckDelay = 16
)

// expiryCheck is the part of a claim that a TTL adds. It outlasts the eviction of its key.
type expiryCheck struct {
	key string
	// version is that of the last record that the writer knows to be saved.
	version record.Version
	// expiryIDs are those of that record, and of the last one whose outcome is unknown.
	expiryIDs [2]uint64
	// queuedAt orders expiryChecks.queue, and is zero outside it. dueAt is never earlier.
	queuedAt, dueAt time.Duration
}

// expiryChecks holds the checks of one Writer that have not seen the end of their value.
type expiryChecks struct {
	queue *btree.BTreeG[*expiryCheck]
	// timer is set while queue is not empty.
	timer eventloop.Timer
}

func newCheckQueue() *btree.BTreeG[*expiryCheck] {
	return btree.NewBTreeGOptions(func(a, b *expiryCheck) bool {
		return a.queuedAt < b.queuedAt || a.queuedAt == b.queuedAt && a.key < b.key
	}, btree.Options{NoLocks: true})
}

// startCheck gives the claim on key a check, or postpones the one that it has, for a value that expires after ttl.
func (w *Writer) startCheck(key *keyState, ttl time.Duration) *expiryCheck {
	if key.claim.check == nil {
		key.claim.check = &expiryCheck{key: key.name, version: record.Version{Generation: key.claim.generation}}
	}
	w.scheduleCheck(key.claim.check, ttl)
	return key.claim.check
}

// scheduleCheck leaves a check that is queued too early in place, which keeps the renewal of a TTL cheap.
func (w *Writer) scheduleCheck(check *expiryCheck, ttl time.Duration) {
	d := w.dispatcher
	if check.dueAt = d.loop.Now() + ttl + d.config.ExpiryCheckDelay; check.queuedAt == 0 || check.dueAt < check.queuedAt {
		w.stopCheck(check)
		w.queueCheck(check)
	}
	if w.checks.timer == nil {
		w.checks.timer = d.loop.After(d.config.ExpiryCheckDelay/idleStepsPerCheckDelay, w.runChecks)
	}
}

func (w *Writer) queueCheck(check *expiryCheck) {
	check.queuedAt = check.dueAt
	w.checks.queue.Set(check)
}

// stopCheck takes check, which may be nil, out of the queue.
func (w *Writer) stopCheck(check *expiryCheck) {
	if check != nil && check.queuedAt != 0 {
		w.checks.queue.Delete(check)
		check.queuedAt = 0
	}
}

// runChecks sends one step's checks. Each stays queued for a repetition, until an answer stops it.
func (w *Writer) runChecks() {
	d := w.dispatcher
	if w.stopCause != nil {
		w.checks.queue.Clear()
	}
	now, delay := d.loop.Now(), d.config.ExpiryCheckDelay/stepsPerCheckDelay
	var due []*expiryCheck
	for range maxChecksPerStep {
		check, exists := w.checks.queue.Min()
		if !exists || check.queuedAt > now {
			delay = d.config.ExpiryCheckDelay / idleStepsPerCheckDelay
			break
		}
		if w.stopCheck(check); check.dueAt <= now {
			due, check.dueAt = append(due, check), now+d.config.ExpiryCheckDelay
		}
		w.queueCheck(check)
	}
	slices.SortFunc(due, func(a, b *expiryCheck) int { return cmp.Compare(ring.HashKey(a.key), ring.HashKey(b.key)) })
	for len(due) > 0 {
		placement, count := d.session.GetRing().FindRange(ring.HashKey(due[0].key)), 1
		for count < len(due) && placement.Contains(ring.HashKey(due[count].key)) {
			count++
		}
		w.sendChecks(placement, due[:count])
		due = due[count:]
	}
	if w.checks.timer = nil; w.checks.queue.Len() > 0 {
		w.checks.timer = d.loop.After(delay, w.runChecks)
	}
}

// sendChecks asks one voter of placement, at random so that a repetition can reach another.
func (w *Writer) sendChecks(placement *ring.Range, checks []*expiryCheck) {
	d := w.dispatcher
	voters := d.listHeaderSources(placement)
	if len(voters) == 0 {
		return
	}
	keys := make([]string, len(checks))
	for index, check := range checks {
		keys[index] = check.key
	}
	d.readHeaders(voters[d.loop.Random().IntN(len(voters))], keys, func(headers []record.Header) {
		for index, check := range checks {
			if check.queuedAt != 0 && w.stopCause == nil {
				w.finishCheck(check, headers[index])
			}
		}
	})
}

// finishCheck applies saved, a voter's record of the key of check with what remains of its TTL.
func (w *Writer) finishCheck(check *expiryCheck, saved record.Header) {
	isOwn := saved.Owner == w.identity
	switch {
	case !saved.Version.IsZero() && saved.Version.Compare(check.version) < 0: // The voter is behind.
	case isOwn && saved.Expiry.TTL > 0:
		w.scheduleCheck(check, saved.Expiry.TTL)
	case isOwn || saved.Version.IsZero() || (claim{check.version.Generation, check}).isDisplaced(saved, 0):
		w.stopCheck(check)
	default:
		w.stopCheck(check)
		w.endClaim(check.key)
	}
}
