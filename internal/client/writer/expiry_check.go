package writer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// A purge merges the generation of a key into the floor of its slot, where the gap of another key looks like its own.
// So a writer reads each key once its TTL has passed, and ends the claim while the tombstone of the expiry exists.
const (
	// maxChecksPerStep and stepsPerCheckDelay limit the rate, by default to 256,000 keys a second.
	maxChecksPerStep, stepsPerCheckDelay = record.MaxCommitKeys, 4000
	// idleStepsPerCheckDelay sets the longest time between two steps.
	idleStepsPerCheckDelay = 16
	// passesPerCheckDelay sets the time between two passes over the hashedChecks.
	passesPerCheckDelay = 8
	// maxFinalGenerations bounds the finalGenerations of one key.
	maxFinalGenerations = 32
)

// expiryCheck is the next read of a key with a TTL. It outlasts the eviction of its key, possibly as a hashedCheck.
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
	// hashed has the checks that compactCheck has removed from queue. Their keys are evicted.
	hashed hashedChecks
	// timer is set while queue or hashed is not empty.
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
	c.hashed.removeCheck(hash)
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
	w.scheduleCheck(key, version, w.dispatcher.computeCheckTime(ttl))
}

func (d *Dispatcher) computeCheckTime(ttl time.Duration) time.Duration {
	return d.loop.Now() + ttl + d.config.ExpiryCheckDelay
}

func (w *Writer) scheduleCheck(key string, version record.Version, dueAt time.Duration) {
	w.checks.scheduleCheck(key, version, dueAt)
	w.startCheckTimer()
}

func (c *expiryChecks) scheduleCheck(key string, version record.Version, dueAt time.Duration) {
	check := c.find(key)
	if check == nil {
		check = &expiryCheck{key: key}
		c.byHash[xxh3.HashString(key)] = check
	}
	if check.version, check.dueAt = version, dueAt; check.queuedAt == 0 || check.dueAt < check.queuedAt {
		c.requeue(check)
	}
}

func (w *Writer) startCheckTimer() {
	if d := w.dispatcher; w.checks.timer == nil {
		w.checks.timer = d.loop.After(d.config.ExpiryCheckDelay/idleStepsPerCheckDelay, w.runChecks)
	}
}

// stopCheck removes the check of key, if it has one.
func (w *Writer) stopCheck(key string) {
	if len(w.checks.byHash)+len(w.checks.finalGenerations)+w.checks.hashed.count > 0 {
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
	if w.sendHashedChecks(w.checks.hashed.takeDueChecks(now, d.config.ExpiryCheckDelay)); w.checks.hashed.nextPassAt <= now {
		delay = d.config.ExpiryCheckDelay / stepsPerCheckDelay
	}
	if w.checks.timer = nil; w.checks.queue.Len()+w.checks.hashed.count > 0 {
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
	sentVersion := check.version
	if saved.Deleted && saved.Owner.Name == "" && w.checks.finalGenerations[xxh3.HashString(check.key)] == nil {
		// The writer's last record is no delete, so a delete of its generation precedes it. A restored check has no counter.
		sentVersion.Counter = math.MaxUint64
	}
	outcome := w.evaluateCheck(w.findClaim(check.key), sentVersion, saved)
	switch outcome {
	case checkVoterBehind:
	case checkPostponed:
		w.startCheck(check.key, check.version, saved.Expiry.TTL)
		w.compactCheck(check.key)
	case checkClaimKept, checkUndecided:
		w.checks.dequeueCheck(xxh3.HashString(check.key))
	case checkClaimEnded:
		w.endClaim(check.key)
	}
	return outcome == checkUndecided
}

// checkOutcome is what a voter's record shows of a writer's value.
type checkOutcome uint8

const (
	// checkVoterBehind repeats the check after ExpiryCheckDelay, and checkPostponed after the remaining TTL too.
	checkVoterBehind checkOutcome = iota
	checkPostponed
	// checkClaimKept ends the check, as no value of the writer can expire.
	checkClaimKept
	// checkUndecided ends the check. Only a voter's history can show that the value has expired.
	checkUndecided
	checkClaimEnded
)

// evaluateCheck compares saved with the claim held, whose last record had sentVersion.
func (w *Writer) evaluateCheck(held claim, sentVersion record.Version, saved record.Header) checkOutcome {
	isOwn := saved.Owner.Name == w.identity.Name || saved.IsLive() && saved.GetOriginalGeneration() == held.generation
	switch {
	case !saved.Version.IsZero() && saved.Version.Compare(sentVersion) < 0:
		return checkVoterBehind
	case isOwn && (saved.Expiry.TTL > 0 || saved.IsEphemeral && saved.Owner != w.identity):
		return checkPostponed
	case isOwn || !held.isSet():
		return checkClaimKept
	case saved.Version.IsZero() || held.isDisplaced(saved.GetOwnedGeneration()):
		return checkUndecided
	}
	return checkClaimEnded
}
