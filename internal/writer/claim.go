package writer

import (
	"math"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
)

const (
	noDeadline = time.Duration(math.MaxInt64)
	// A replica's oscillator gains at most 1/clockToleranceDivisor on the client's.
	clockToleranceDivisor = 1000
)

// claim is a writer's memory of owning a key. It lasts until the writer deletes or releases the key, or its value
// may have expired. While it lasts, only another owner can have made the key absent, so the key is not acquired
// implicitly. The zero claim is none. journal/ownership.md has the reasons.
type claim struct {
	// generation is that of the last record that the writer may have saved.
	generation uint64
	// deadline is the earliest time at which a record of the writer that may be the newest can expire.
	deadline time.Duration
}

// newClaim returns the claim that sent, the record of operation, gives the writer if it is saved.
func newClaim(sent *record.Record, operation *Operation) claim {
	if sent.Expiry.ID == 0 {
		return claim{generation: sent.Version.Generation, deadline: noDeadline}
	}
	// A rewrite has no Timer: it keeps a deadline that only the voters know.
	return claim{generation: sent.Version.Generation, deadline: getEarliestExpiry(operation.submittedAt, operation.Timer.TTL)}
}

// getEarliestExpiry returns the time before which ttl cannot pass at a replica that starts it after start.
func getEarliestExpiry(start, ttl time.Duration) time.Duration {
	return start + ttl - ttl/clockToleranceDivisor
}

func (c claim) isSet() bool { return c.generation != 0 }

// isExpiry reports whether newest is the tombstone of a value whose TTL had passed.
func isExpiry(newest record.Header) bool { return newest.Deleted && newest.Expiry.ID != 0 }

// isClaimed reports whether the claim on the key still lasted when newest, which may be no record, replaced the writer's own.
func (q *keyQueue) isClaimed(newest record.Header) bool {
	held := q.key.claim
	if isExpiryOf(newest, q.key.expiryID) && held.deadline != noDeadline {
		return false // A voter that did not answer learnDeadline may have an earlier one.
	}
	// An expiry takes a generation, and so does the next owner after it.
	hasNotExpired := !newest.Version.IsZero() && !isExpiry(newest) && newest.GetOriginalGeneration() == held.generation+1
	return held.isSet() && (q.writer.dispatcher.loop.Now() < held.deadline || hasNotExpired)
}

// applyUncertain follows sent, the record of operation, if it may have been saved.
func (key *keyState) applyUncertain(sent *record.Record, operation *Operation) {
	if sent.Deleted && sent.Owner.Name == "" {
		key.claim = claim{}
	} else if key.claim.isSet() {
		next := newClaim(sent, operation)
		key.claim = claim{generation: next.generation, deadline: min(next.deadline, key.claim.deadline)}
	}
}

// applyRefusal follows a phase 1 whose newest record, with its resolved owner, the leading operations may not replace.
func (q *keyQueue) applyRefusal(newest record.Header) {
	if newest.Version.IsZero() {
		return
	}
	if q.uncertainCount > 0 {
		if !q.key.claim.isSet() && !isExpiry(newest) {
			// The batch may have made the writer an owner that has now lost the key.
			q.key.claim = newClaim(&q.record, q.batchTail)
		}
		q.key.applyUncertain(&q.record, q.batchTail)
	}
	// A key that is known to be lost stays so past its deadline. A released value may be the writer's own, and expire.
	isReleased := newest.IsLive() && newest.Owner.Name == ""
	if !isReleased && newest.Owner.Name != q.writer.identity.Name && q.isClaimed(newest) {
		q.key.claim.deadline = noDeadline
	}
}
