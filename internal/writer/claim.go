package writer

import (
	"cmp"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/wire"
)

// claim is a writer's memory of owning a key. It lasts until the writer deletes or releases the key, or its value
// expires. While it lasts, only another owner can have made the key absent, so the key is not acquired
// implicitly. The zero claim is none. journal/ownership.md has the reasons.
type claim struct {
	// generation is that of the oldest record of the writer that may be the newest of the key.
	generation uint64
	// check is set if any of those records has a TTL.
	check *expiryCheck
}

func (c claim) isSet() bool { return c.generation != 0 }

// isExpiry reports whether newest is the tombstone of a value whose TTL had passed.
func isExpiry(newest record.Header) bool { return newest.Deleted && newest.Expiry.ID != 0 }

// isDisplaced reports whether another writer may have taken the key, given that newest has replaced the claim's record.
// If newest is no record, nextGeneration is one that phase 1 has granted.
func (c claim) isDisplaced(newest record.Header, nextGeneration uint64) bool {
	if c.check == nil {
		return c.isSet()
	}
	// A forced acquisition that failed after its phase 1 leaves the gap too.
	isOwnExpiry := isExpiry(newest) && slices.Contains(c.check.expiryIDs[:], newest.Expiry.ID)
	return !isOwnExpiry && cmp.Or(newest.Version.Generation, nextGeneration) >= c.generation+record.DisplacementGap
}

// isDisplaced is claim.isDisplaced for the result of a phase 1.
func (q *keyQueue) isDisplaced(reply *wire.PrepareReply) bool {
	return q.key.claim.isDisplaced(reply.Newest, reply.Generation)
}

// setClaim replaces the claim on key by one that cannot expire, or by none if generation is zero.
func (w *Writer) setClaim(key *keyState, generation uint64) {
	w.stopCheck(key.claim.check)
	key.claim = claim{generation: generation}
}

// claimSaved replaces the claim on key by that of saved, whose TTL has not passed before ttl from now.
func (w *Writer) claimSaved(key *keyState, saved record.Header, ttl time.Duration) {
	if saved.Expiry.ID == 0 {
		w.setClaim(key, saved.Version.Generation)
		return
	}
	check := w.startCheck(key, ttl)
	key.claim.generation, check.version, check.expiryIDs = saved.Version.Generation, saved.Version, [2]uint64{saved.Expiry.ID}
}

// applyUncertain follows a record that may have been saved.
func (w *Writer) applyUncertain(key *keyState, sent *record.Record) {
	switch {
	case sent.Deleted && sent.Owner.Name == "":
		w.setClaim(key, 0)
	case key.claim.isSet() && sent.Expiry.ID != 0:
		// The first answer tells which record is the newest, and its deadline.
		w.startCheck(key, 0).expiryIDs[1] = sent.Expiry.ID
	}
}

// applyRefusal follows a phase 1 whose newest record, which belongs to ownerName, the leading operations may not replace.
func (q *keyQueue) applyRefusal(reply *wire.PrepareReply, ownerName string) {
	w, newest := q.writer, reply.Newest
	if newest.Version.IsZero() {
		return
	}
	if q.uncertainCount > 0 {
		if !q.key.claim.isSet() && !isExpiry(newest) {
			// The batch may have made the writer an owner that has now lost the key.
			w.setClaim(q.key, q.firstVersion.Generation)
		}
		w.applyUncertain(q.key, &q.record)
	}
	// A key that is known to be lost stays so past its deadline. A released value may be the writer's own, and expire.
	isReleased := newest.IsLive() && ownerName == ""
	if !isReleased && ownerName != w.identity.Name && q.isDisplaced(reply) {
		w.setClaim(q.key, q.key.claim.generation)
	}
}
