package writer

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// claim is a writer's memory of the records that it has sent for a key. It lasts until its delete of the key is saved, or it
// learns that its value has expired. The writer creates an absent key only if no other owner can have followed those
// records. The zero claim is none. journal/bugs/writer/sold-key-returns.md has the argument.
type claim struct {
	// generation is that of the writer's last record.
	generation uint64
	// foreignGeneration is the least generation in which a following owner can have written. It is zero, or
	// ephemeralForeignGeneration, if the writer has saved a value that only another owner can remove.
	foreignGeneration uint64
}

// ephemeralForeignGeneration is below that of every following owner, as zero is. It marks a value that ends with its writer.
const ephemeralForeignGeneration = 1

// leastForeignGeneration is the least generation in which an owner can follow any record.
const leastForeignGeneration = 2

// unknownGeneration replaces a claim.generation that a recovery may have lost. No voter grants it.
const unknownGeneration = 1 << 62

// newClaim returns the claim of a record that was first sent in firstGeneration, and may be gone without another owner.
func newClaim(sent record.Header, firstGeneration uint64) claim {
	if sent.Owner.Name == "" {
		return claim{sent.Version.Generation, firstGeneration + 1}
	}
	return claim{sent.Version.Generation, firstGeneration + record.DisplacementGap}
}

func (c claim) isSet() bool { return c.generation != 0 }

func (c claim) isPermanent() bool { return c.foreignGeneration <= ephemeralForeignGeneration }

func (c claim) isEphemeral() bool { return c.foreignGeneration == ephemeralForeignGeneration }

func (c claim) isReleased() bool { return c.foreignGeneration == c.generation+1 }

// allowRemoval returns c for a value that may be gone without another owner, so that only a forced acquisition shows one.
func (c claim) allowRemoval() claim {
	if c.isSet() && c.isPermanent() {
		c.foreignGeneration = c.generation + record.DisplacementGap
	}
	return c
}

// widenClaim returns held, the claim on the key with hash, for a recovery that may have returned the key to any earlier record.
func (w *Writer) widenClaim(hash uint64, held claim) claim {
	if !held.isSet() {
		return held
	}
	// The surviving record has at least generation 1. Only a forced acquisition follows one that the writer's name owns.
	widened := claim{held.generation, min(held.allowRemoval().foreignGeneration, 1+record.DisplacementGap)}
	if w.evictedKeys.hasTransferredKey {
		widened.foreignGeneration = leastForeignGeneration
	}
	if w.checks.byHash[hash] == nil && w.checks.hashed.findCheck(hash) == nil && !held.isEphemeral() {
		// A lost generation is granted again, so an expiry in it would be that of another owner's value.
		widened.generation = unknownGeneration
	}
	return widened
}

// isDisplaced reports whether another owner may have followed the claim, given that its record is gone
// and that no writer has had the key in a generation above ownedGeneration.
func (c claim) isDisplaced(ownedGeneration uint64) bool {
	return c.isSet() && ownedGeneration >= c.foreignGeneration
}

// getOwnedGeneration returns a generation above which no writer has saved a record of the key of reply.
func getOwnedGeneration(reply *wire.PrepareReply) uint64 {
	if reply.Newest.Version.IsZero() {
		return max(reply.Floor, 1) - 1
	}
	return reply.Newest.GetOwnedGeneration()
}

// isDisplaced is claim.isDisplaced for the result of a phase 1.
func (q *keyQueue) isDisplaced(reply *wire.PrepareReply) bool {
	return q.key.claim.isDisplaced(getOwnedGeneration(reply))
}

// clearClaim makes key new to the writer.
func (w *Writer) clearClaim(key *keyState) {
	key.claim = claim{}
	w.stopCheck(key.name)
}

// claimSaved replaces the claim on key by that of saved, whose TTL has not passed before ttl from now.
func (w *Writer) claimSaved(key *keyState, saved record.Header, ttl time.Duration) {
	switch {
	case saved.Owner.Name != "" && saved.Expiry.TTL == 0:
		if key.claim = (claim{generation: saved.Version.Generation}); saved.IsEphemeral {
			key.claim.foreignGeneration = ephemeralForeignGeneration
		}
	case saved.Owner.Name == "" && saved.Deleted:
		key.claim = claim{}
	default:
		key.claim = newClaim(saved, saved.Version.Generation)
		w.evictedKeys.hasTransferredKey = w.evictedKeys.hasTransferredKey || saved.Owner.Name == ""
	}
	if saved.Expiry.TTL > 0 {
		w.checks.removeFinalGenerations(key.name)
		w.startCheck(key.name, saved.Version, ttl)
	} else {
		w.stopCheck(key.name)
	}
}

// applyUncertain follows a record that may have been saved, in firstGeneration or later.
func (w *Writer) applyUncertain(key *keyState, sent record.Header, firstGeneration uint64) {
	held, added := key.claim, newClaim(sent, firstGeneration)
	switch {
	case sent.Deleted && sent.Owner.Name == "":
		// The writer's own tombstone is below the gap. One above it may be that of an owner that preceded the delete.
		if key.claim = held.allowRemoval(); held.isSet() {
			w.addFinalGenerations(key, sent.Version.Generation)
		}
		if held.isSet() && w.checks.find(key.name) == nil {
			// No value can expire, so only this delete can end the claim. The check stops if it finds the value instead.
			key.claim.generation = sent.Version.Generation
			w.startCheck(key.name, record.Version{Generation: held.generation}, 0)
		}
		return
	case !held.isSet():
	case held.isPermanent() && sent.Owner.Name != "" && sent.Expiry.TTL == 0:
		return
	case held.isPermanent():
		added.foreignGeneration = min(added.foreignGeneration, held.generation+record.DisplacementGap)
	default:
		added.foreignGeneration = min(added.foreignGeneration, held.foreignGeneration)
	}
	w.checks.removeFinalGenerations(key.name)
	if key.claim = added; sent.Expiry.TTL > 0 || w.checks.find(key.name) != nil {
		// The first answer tells which record is the newest, and its deadline.
		w.startCheck(key.name, sent.Version, 0)
	}
}

// addFinalGenerations follows a delete of unknown outcome that leads the queue of key, and was last sent in sentGeneration.
func (w *Writer) addFinalGenerations(key *keyState, sentGeneration uint64) {
	hash := xxh3.HashString(key.name)
	generations := slices.Concat(w.checks.finalGenerations[hash], []uint64{key.claim.generation, sentGeneration})
	if key.queue != nil {
		generations = append(generations, key.queue.releaseGenerations...)
	}
	slices.Sort(generations)
	generations = slices.Compact(generations)
	w.checks.finalGenerations[hash] = generations[max(0, len(generations)-maxFinalGenerations):]
}

// findClaim returns the claim on the key name, which may be evicted.
func (w *Writer) findClaim(name string) claim {
	if key := w.keys[name]; key != nil {
		return key.claim
	}
	return w.evictedKeys.findClaim(name)
}

// endClaim forgets a key whose value has expired.
func (w *Writer) endClaim(name string) {
	w.stopCheck(name)
	switch key := w.keys[name]; {
	case key == nil:
		w.evictedKeys.take(name)
	case key.queue == nil:
		w.removeKey(key)
	default:
		key.claim = claim{}
	}
}
