package writer

import (
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

func (q *keyQueue) newPrepare(requestID, incarnation uint64) *wire.Prepare {
	prepare := &wire.Prepare{
		RequestID:   requestID,
		Incarnation: incarnation,
		Key:         q.key.name,
		Writer:      q.writer.identity,
		Mode:        q.head.getMode(),
		NeedsValue:  q.head.Kind.rewritesNewest(),
		NeedsSaved:  q.head.commit != nil || q.isConfirmingRefusal,
		NeedsGap:    q.isToolRelease(),
		IsReadOnly:  q.key.isRefused,
		HasPriority: q.getContention().hasPriority(),
	}
	if (q.head.Kind == KindRelease || q.head.Kind == KindDisown) && q.uncertainCount > 0 {
		// The newest record may be this release, which an implicit acquisition cannot take.
		prepare.Mode = record.AcquireExplicit
	}
	if q.head.IsInherited {
		prepare.Mode = record.AcquireForce
	}
	return prepare
}

// isToolRelease reports whether the leading operation releases a key on which a stopped writer of the name may have a claim.
func (q *keyQueue) isToolRelease() bool {
	return q.writer.options.IsTool && (q.head.Kind == KindRelease || q.head.Kind == KindDisown)
}

// needsNewest reports whether the leading operation must run phase 1 even if the key has a generation.
func (q *keyQueue) needsNewest() bool {
	return q.head.Kind.rewritesNewest() || q.head.Kind == KindRelease && q.key.isEphemeral || q.isToolRelease()
}

// handlePrepared starts phase 2 under the generation of reply, which node id sent, or fails the batch.
func (q *keyQueue) handlePrepared(id ring.NodeID, reply *wire.PrepareReply) prepareOutcome {
	newest := reply.Newest
	if c := q.head.commit; c != nil && c.inspectNewest(q, reply) {
		return outcomeAdvance
	}
	if q.writer.identity.IsFencedBy(newest.Owner) {
		q.writer.markFenced()
		return outcomeAdvance
	}
	if q.uncertainCount > 0 && q.record.Version == q.firstVersion && provesSave(newest, q.batchTail, &q.record) {
		q.completeBatch()
		return outcomeAdvance
	}
	ownerName := q.writer.resolveOwner(newest).Owner.Name
	if reply.Status == wire.StatusNotOwner && ownerName == q.writer.identity.Name && !q.head.IsInherited {
		// Nodes do not know of adoptions.
		q.head.IsInherited = true
		q.startRound()
		return outcomeRetry
	}
	if q.isRefusedByNode(reply) || !q.canWriteOver(reply) {
		return q.refuseBatch(reply, ownerName)
	}
	if err := q.checkEphemeralOwner(newest); err != nil {
		q.key.isRefused = true
		q.failBatch(err)
		return outcomeAdvance
	}
	if q.key.isRefused = false; reply.Status != wire.StatusOK {
		// The reply is that of a read.
		q.startRound()
		return outcomeAdvance
	}
	if q.head.Kind == KindAcquire && !q.canPutOver(reply) {
		q.writer.evictedKeys.hasTransferredKey = true
	}
	if q.isConfirmingRefusal = false; newest.Version.IsZero() && !q.isDisplaced(reply) {
		// Any record that has replaced the writer's own may be pending, and may yet be lost.
		q.writer.clearClaim(q.key)
	}
	if q.uncertainCount == 0 {
		q.key.isLive, q.key.expiryID = newest.IsLive(), newest.GetExpiryID()
	} else if q.isBatchUnsaved(reply) {
		q.key.isLive = newest.IsLive()
	}
	for _, prefix := range q.prefixes {
		prefix.tail.mayHaveOwnRecord = q.uncertainCount != 0 && !q.isBatchUnsaved(reply)
	}
	invariant.Check(reply.Generation >= newest.Version.Generation, "key %q got generation %d, below its version %v", q.key.name, reply.Generation, newest.Version)
	q.key.version = record.Version{Generation: reply.Generation}
	q.key.isGrouped, q.prepared, q.wasPreparedAbsent = newest.Grouped, newest.Version, !newest.IsLive() && newest.Owner.Name == ""
	if q.head.Kind.rewritesNewest() {
		if newest.IsLive() && record.ComputeChecksum(reply.Value) != newest.Checksum {
			q.failBatch(fmt.Errorf("%w: version %v arrived with a wrong checksum", session.ErrUnavailable, newest.Version))
			return outcomeAdvance
		}
		q.setRewrittenRecord(newest, reply.Value)
	}
	if q.batchTail != nil {
		// Once a record is saved, phase 1 finds it or a rewrite of it. Any other newest
		// record precedes it, and so must precede its coalesced operations.
		q.assignVersions(q.findCopiedTail(newest), q.writer.dispatcher.loop.Now())
		if q.head.Kind == KindAcquire && newest.Owner != q.writer.identity {
			// No earlier attempt holds, and each forced phase 1 skips generations itself.
			q.firstVersion = q.record.Version
		}
	}
	q.startRound()
	return outcomeAdvance
}

// isCopyOf reports whether newest has the contents of sent, and no other contents lie between the two.
func isCopyOf(newest record.Header, sent *record.Record) bool {
	if sent.Deleted {
		// A tombstone names no writer. A later one may be that of an owner that acquired the preceding value.
		return !newest.IsLive() && (newest.Version == sent.Version || newest.Version == sent.GetRecoveredVersion(newest.Version.Generation))
	}
	return newest.IsLive() && newest.ValueLength == sent.ValueLength && newest.Checksum == sent.Checksum
}

// canWriteOver reports whether the leading operations may replace the newest record of reply.
func (q *keyQueue) canWriteOver(reply *wire.PrepareReply) bool {
	identity, kind, newest := q.writer.identity, q.head.Kind, q.writer.resolveOwner(reply.Newest)
	isOwnName := newest.Owner.Name == identity.Name
	switch {
	case kind == KindAcquire:
		// Repeating an acquisition changes no value, but must not take the key from a later owner.
		if q.mayHaveLostAcquisition(newest) {
			return identity.CanAcquire(newest, record.AcquireExplicit)
		}
		return identity.CanAcquire(newest, q.head.getMode())
	case kind == KindResume:
		return isOwnName && !q.writer.isOrphan(reply.Newest)
	case q.uncertainCount > 0 && !q.isBatchUnsaved(reply):
		// The batch may have been saved and replaced by another owner since. Repeating
		// it then would apply it twice, and could revive a deleted key.
		return q.isOwnRecord(newest) || q.canRepeatDelete(reply)
	default:
		return q.canPutOver(reply)
	}
}

// canPutOver reports whether the writer may replace the newest record of reply without an acquisition.
func (q *keyQueue) canPutOver(reply *wire.PrepareReply) bool {
	identity, newest := q.writer.identity, q.writer.resolveOwner(reply.Newest)
	return newest.Owner.Name == identity.Name || !q.isDisplaced(reply) && identity.CanAcquire(newest, record.AcquireImplicit)
}

// isExpiryOf reports whether newest ended the value with expiryID. An expiry deletes only the newest record of a quorum, so no write lies between.
func isExpiryOf(newest record.Header, expiryID uint64) bool {
	return newest.IsExpiry() && newest.Expiry.ID == expiryID
}

// provesSave reports whether newest is the expiry of sent, the record of operation. A TTL runs only once its record is saved.
// A rewrite shares its Expiry.ID with the record that it replaces.
func provesSave(newest record.Header, operation *Operation, sent *record.Record) bool {
	return !operation.Kind.rewritesNewest() && isExpiryOf(newest, sent.Expiry.ID)
}

// isBatchUnsaved reports whether reply proves that no attempt of the batch was saved.
func (q *keyQueue) isBatchUnsaved(reply *wire.PrepareReply) bool {
	// A release that keeps the deadline passes its ID on to the next owner.
	if isExpiryOf(reply.Newest, q.key.expiryID) && (q.record.Expiry.ID != q.key.expiryID || getOwnedGeneration(reply) <= q.firstVersion.Generation) {
		return true
	}
	// A put that was cancelled must not follow another writer's later write.
	if !q.batchTail.isDone && q.isRemovableOnlyByForce(&q.record, q.batchTail.submittedAt) && reply.Newest.Owner != q.writer.identity &&
		(getOwnedGeneration(reply) < q.firstVersion.Generation+record.DisplacementGap || q.expiredGeneration == q.record.Version.Generation) {
		return true
	}
	if q.isDeleting() && q.expiredGeneration != 0 && q.expiredGeneration == q.replacedGeneration && !q.isOwnRecord(reply.Newest) {
		return true
	}
	if q.isReleasePreemptedByExpiry() {
		return true
	}
	if !reply.Newest.Version.IsZero() {
		// A recovery copies the newest record of a quorum. It would not have copied an
		// earlier tombstone if the batch had been saved.
		return reply.Newest.Version.Compare(q.firstVersion) < 0 || reply.Newest.GetOriginalGeneration() < q.firstVersion.Generation
	}
	// An absent key may have been written, deleted and purged. That takes a generation
	// for the other owner, and raises the floor above it. The batch's own delete needs none.
	return !q.isDeleting() && reply.Floor <= q.firstVersion.Generation+1
}

// isReleasePreemptedByExpiry reports whether the batch is a release whose only generation has ended with the expiry of an earlier record.
func (q *keyQueue) isReleasePreemptedByExpiry() bool {
	return q.batchTail.Kind == KindRelease && q.expiredGeneration == q.firstVersion.Generation &&
		q.record.Version == q.firstVersion && !q.mayHaveExpired(&q.record, q.batchTail.submittedAt)
}

// isRemovableOnlyByForce reports whether sent, if it was saved after sentAt, is the writer's until another takes it with a record.DisplacementGap.
func (q *keyQueue) isRemovableOnlyByForce(sent *record.Record, sentAt time.Duration) bool {
	if sent.Owner.Name == "" {
		return false
	}
	return !q.mayHaveExpired(sent, sentAt)
}

// mayHaveExpired reports whether the TTL of sent can have passed, if it was saved after sentAt.
func (q *keyQueue) mayHaveExpired(sent *record.Record, sentAt time.Duration) bool {
	// The margin of 1/32 of the TTL far exceeds the 0.1% by which two clocks' rates may differ.
	return sent.Expiry.TTL > 0 && q.writer.dispatcher.loop.Now()-sentAt >= sent.Expiry.TTL-sent.Expiry.TTL/32
}

// isOwnRecord reports whether newest is a record of the writer, or of the batch's release or delete, or a recovery's copy of one.
// Those name no writer. Each is the last record of its generation, which no other writer has.
func (q *keyQueue) isOwnRecord(newest record.Header) bool {
	return newest.Owner == q.writer.identity ||
		newest.Owner.Name == "" && slices.Contains(q.releaseGenerations, newest.GetOriginalGeneration())
}

func (q *keyQueue) isDeleting() bool { return q.record.Deleted && q.batchTail.Kind.clearsOwner() }

// canRepeatDelete reports whether the batch is a delete, the key is absent, and nothing else can have removed the record that the batch replaces.
func (q *keyQueue) canRepeatDelete(reply *wire.PrepareReply) bool {
	if !q.isDeleting() || reply.Newest.IsLive() || reply.Newest.Owner.Name != "" {
		return false
	}
	ownedGeneration := getOwnedGeneration(reply)
	mayBeSold := (q.key.isLive || q.key.claim.isSet()) && ownedGeneration >= q.replacedGeneration+record.DisplacementGap
	mayHaveExpired := q.key.isLive && q.key.expiryID != 0 && ownedGeneration > q.firstVersion.Generation
	return q.isDeleteSaved || !mayBeSold && !mayHaveExpired
}

// wasTakenSince reports whether another writer may have taken by force a record of the writer in generation or a later one.
func (w *Writer) wasTakenSince(generation uint64, newest record.Header) bool {
	return newest.Owner != w.identity && newest.GetOriginalGeneration() >= generation+record.DisplacementGap
}

// mayHaveLostAcquisition reports whether the leading acquisition may have been saved, and another writer has taken the key since.
func (q *keyQueue) mayHaveLostAcquisition(newest record.Header) bool {
	if c := q.head.commit; c != nil {
		return c.isUncertain() && q.writer.wasTakenSince(c.proposals[0].records[c.findMember(q.key.name)].Version.Generation, newest)
	}
	return q.uncertainCount > 0 && q.writer.wasTakenSince(q.firstVersion.Generation, newest)
}
