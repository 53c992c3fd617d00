package writer

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"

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
	// maxFinalGenerations bounds the finalGenerations of one key.
	maxFinalGenerations = 32
)

// expiryCheck is the next read of a key with a TTL. It outlasts the eviction of its key.
type expiryCheck struct {
	key string
	// version is that of the last record that the writer has sent.
	version record.Version
	// queuedAt orders expiryChecks.queue. dueAt is never earlier.
	queuedAt, dueAt time.Duration
}

// expiryChecks holds the checks of one Writer that have not seen the end of their value.
type expiryChecks struct {
	queue *btree.BTreeG[*expiryCheck]
	// byHash has the index of a claimSet, so that a forgotten claim finds its check.
	byHash map[uint64]*expiryCheck
	// finalGenerations holds, for a claim whose last records are deletes of unknown outcome, each generation
	// that may be that of the last saved one. An entry lasts until the claim ends or a value is sent.
	finalGenerations map[uint64][]uint64
	// timer is set while queue is not empty.
	timer eventloop.Timer
}

func newExpiryChecks() expiryChecks {
	return expiryChecks{byHash: map[uint64]*expiryCheck{}, finalGenerations: map[uint64][]uint64{}, queue: btree.NewBTreeGOptions(func(a, b *expiryCheck) bool {
		return a.queuedAt < b.queuedAt || a.queuedAt == b.queuedAt && a.key < b.key
	}, btree.Options{NoLocks: true})}
}

func (c *expiryChecks) find(key string) *expiryCheck { return c.byHash[xxh3.HashString(key)] }

func (c *expiryChecks) remove(hash uint64) {
	delete(c.finalGenerations, hash)
	c.dequeueCheck(hash)
}

// removeFinalGenerations follows a value that was sent for key, whose claim no earlier delete ends.
func (c *expiryChecks) removeFinalGenerations(key string) {
	if len(c.finalGenerations) > 0 {
		delete(c.finalGenerations, xxh3.HashString(key))
	}
}

// dequeueCheck ends the reads of a key whose claim remains.
func (c *expiryChecks) dequeueCheck(hash uint64) {
	if check := c.byHash[hash]; check != nil {
		c.queue.Delete(check)
		delete(c.byHash, hash)
	}
}

// requeue moves check to its dueAt.
func (c *expiryChecks) requeue(check *expiryCheck) {
	c.queue.Delete(check)
	check.queuedAt = check.dueAt
	c.queue.Set(check)
}

// startCheck gives key a check, or postpones the one that it has, for the record with version, which expires after ttl.
// A check that is queued too early stays in place, which keeps the renewal of a TTL cheap.
func (w *Writer) startCheck(key string, version record.Version, ttl time.Duration) {
	d, check := w.dispatcher, w.checks.find(key)
	if check == nil {
		check = &expiryCheck{key: key}
		w.checks.byHash[xxh3.HashString(key)] = check
	}
	if check.version, check.dueAt = version, d.loop.Now()+ttl+d.config.ExpiryCheckDelay; check.queuedAt == 0 || check.dueAt < check.queuedAt {
		w.checks.requeue(check)
	}
	if w.checks.timer == nil {
		w.checks.timer = d.loop.After(d.config.ExpiryCheckDelay/idleStepsPerCheckDelay, w.runChecks)
	}
}

// stopCheck removes the check of key, if it has one.
func (w *Writer) stopCheck(key string) {
	if len(w.checks.byHash)+len(w.checks.finalGenerations) > 0 {
		w.checks.remove(xxh3.HashString(key))
	}
}

// runChecks sends one step's checks. Each stays queued for a repetition, until an answer stops it.
func (w *Writer) runChecks() {
	d := w.dispatcher
	if w.stopCause != nil {
		w.checks.timer = nil
		return
	}
	now, delay := d.loop.Now(), d.config.ExpiryCheckDelay/stepsPerCheckDelay
	var due []*expiryCheck
	for range maxChecksPerStep {
		check, exists := w.checks.queue.Min()
		if !exists || check.queuedAt > now {
			delay = d.config.ExpiryCheckDelay / idleStepsPerCheckDelay
			break
		}
		if check.dueAt <= now {
			due, check.dueAt = append(due, check), now+d.config.ExpiryCheckDelay
		}
		w.checks.requeue(check)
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
		var undecidedKeys []string
		for index, check := range checks {
			if w.checks.find(check.key) == check && w.stopCause == nil && w.finishCheck(check, headers[index]) {
				undecidedKeys = append(undecidedKeys, check.key)
			}
		}
		if len(undecidedKeys) > 0 {
			w.queryExpiries(placement, undecidedKeys, func() {})
		}
	})
}

// finishCheck applies saved, a voter's record of the key of check with what remains of its TTL.
// It reports true if that no longer shows how the writer's value ended.
func (w *Writer) finishCheck(check *expiryCheck, saved record.Header) (isUndecided bool) {
	held := w.findClaim(check.key)
	isOwn := saved.Owner.Name == w.identity.Name || saved.IsLive() && saved.GetOriginalGeneration() == held.generation
	switch {
	case !saved.Version.IsZero() && saved.Version.Compare(check.version) < 0: // The voter is behind.
	case isOwn && (saved.Expiry.TTL > 0 || saved.IsEphemeral && saved.Owner != w.identity):
		w.startCheck(check.key, check.version, saved.Expiry.TTL)
	case isOwn || !held.isSet():
		w.checks.dequeueCheck(xxh3.HashString(check.key))
	case saved.Version.IsZero() || held.isDisplaced(saved.GetOwnedGeneration()):
		w.checks.dequeueCheck(xxh3.HashString(check.key))
		return true
	default:
		w.endClaim(check.key)
	}
	return false
}
