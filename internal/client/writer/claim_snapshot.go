package writer

import (
	"cmp"
	"maps"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// ClaimSnapshot is what a closed writer knew of its keys, for the next writer of its name. An agent stores it, so the fields keep their names.
type ClaimSnapshot struct {
	// Epoch is that of the closed writer.
	Epoch uint64
	// Incarnation is that of the ring at the close. It is zero in a file of a build that did not store it.
	Incarnation uint64
	// HasTransferredKey is evictedKeys.hasTransferredKey.
	HasTransferredKey bool
	// PrecedesFailedOpen means that a later epoch may be that of an open that returned no writer.
	PrecedesFailedOpen     bool
	Owned, Lost, OlderLost []StoredClaim
	// ExpiringKeys have an ephemeral value, or one with a TTL, whose end the writer has not seen.
	ExpiringKeys []string
	// HashedChecks has the further such keys, of which the writer kept only the hash.
	HashedChecks []StoredCheck
	// FinalGenerations is expiryChecks.finalGenerations.
	FinalGenerations map[uint64][]uint64
}

// StoredClaim is the claim on the key with KeyHash.
type StoredClaim struct{ KeyHash, Generation, ForeignGeneration uint64 }

// StoredCheck is the hashedCheck of the key with KeyHash.
type StoredCheck struct {
	KeyHash uint64
	Slot    ring.Slot
}

// appendClaim stores held for a value that may expire, or be deleted under the same name, before the
// next writer opens. So only a record.DisplacementGap can show another owner.
func (w *frozenClaims) appendClaim(stored []StoredClaim, hash uint64, held claim) []StoredClaim {
	if !held.isSet() {
		return stored
	}
	return append(stored, StoredClaim{hash, held.generation, held.allowRemoval().foreignGeneration})
}

func (w *frozenClaims) listStoredClaims(sets ...claimSet) (stored []StoredClaim) {
	for _, set := range sets {
		for hash, held := range set {
			stored = w.appendClaim(stored, hash, held)
		}
	}
	return stored
}

func newClaimSet(stored []StoredClaim) claimSet {
	set := make(claimSet, len(stored))
	for _, entry := range stored {
		set[entry.KeyHash] = claim{entry.Generation, entry.ForeignGeneration}
	}
	return set
}

// newClaimSnapshot stores the checks whose keys do not fit in maxKeyBytes by hash. keyBytes omits the keys
// with finalGenerations, which are always stored, since the proof that a delete was saved needs the key.
func (w *frozenClaims) newClaimSnapshot(maxKeyBytes int) (snapshot *ClaimSnapshot, keyBytes int) {
	e := w.evictedKeys
	snapshot = &ClaimSnapshot{
		Epoch: w.identity.Epoch, FinalGenerations: maps.Clone(w.checks.finalGenerations),
		Incarnation: w.incarnation, HasTransferredKey: e.hasTransferredKey,
		Owned: w.listStoredClaims(e.owned, e.unlisted), Lost: w.listStoredClaims(e.lost), OlderLost: w.listStoredClaims(e.olderLost),
	}
	addCheck := func(key string) {
		if byteCount := keyBytes + stringHeaderBytes + len(key); byteCount <= maxKeyBytes {
			snapshot.ExpiringKeys, keyBytes = append(snapshot.ExpiringKeys, key), byteCount
		} else {
			snapshot.HashedChecks = append(snapshot.HashedChecks, StoredCheck{xxh3.HashString(key), ring.HashKey(key)})
		}
	}
	for hash, check := range w.checks.byHash {
		if w.checks.finalGenerations[hash] != nil {
			snapshot.ExpiringKeys = append(snapshot.ExpiringKeys, check.key)
		} else {
			addCheck(check.key)
		}
	}
	for name, key := range w.keys {
		if snapshot.Owned = w.appendClaim(snapshot.Owned, xxh3.HashString(name), key.claim); key.claim.isEphemeral() {
			addCheck(name)
		}
	}
	for _, shard := range w.checks.hashed.shards {
		for _, check := range shard.checks {
			snapshot.HashedChecks = append(snapshot.HashedChecks, StoredCheck{check.hash, check.getSlot()})
		}
	}
	return snapshot, keyBytes
}

// restoreClaims ignores a snapshot, which may be nil, unless the writer may directly follow the one that made it.
// A conditional open also succeeds after a tool's, and keeps the claims, which refuse a key that the tool may have deleted.
// previousEpoch is below that of the snapshot if the controller has evicted the name, or has lost its epochs in a recovery.
func (w *Writer) restoreClaims(snapshot *ClaimSnapshot, previousEpoch uint64) {
	if snapshot == nil || previousEpoch > snapshot.Epoch && !snapshot.PrecedesFailedOpen {
		return
	}
	w.installClaims(newRestoredClaims(snapshot, w.dispatcher.computeCheckTime(0)))
}

// restoredClaims is a ClaimSnapshot in the structures of a Writer.
type restoredClaims struct {
	evictedKeys *evictedKeys
	checks      expiryChecks
	incarnation uint64
}

// newRestoredClaims makes the checks of snapshot due at dueAt. It may be called from any goroutine.
func newRestoredClaims(snapshot *ClaimSnapshot, dueAt time.Duration) *restoredClaims {
	e := &evictedKeys{owned: newClaimSet(snapshot.Owned), lost: newClaimSet(snapshot.Lost), olderLost: newClaimSet(snapshot.OlderLost)}
	e.hasTransferredKey = snapshot.HasTransferredKey
	checks := newExpiryChecks()
	maps.Copy(checks.finalGenerations, snapshot.FinalGenerations)
	for _, key := range snapshot.ExpiringKeys {
		checks.scheduleCheck(key, record.Version{Generation: e.findClaim(key).generation}, dueAt)
	}
	for _, check := range snapshot.HashedChecks {
		checks.hashed.addCheck(newHashedCheck(check.KeyHash, check.Slot, dueAt))
	}
	return &restoredClaims{e, checks, cmp.Or(snapshot.Incarnation, 1)}
}

func (w *Writer) installClaims(restored *restoredClaims) {
	restored.checks.timer = w.checks.timer
	if w.evictedKeys, w.checks = restored.evictedKeys, restored.checks; w.checks.queue.Len()+w.checks.hashed.count > 0 {
		w.startCheckTimer()
	}
	if restored.incarnation != w.dispatcher.session.GetRing().Incarnation {
		w.forgetGenerations()
	}
}
