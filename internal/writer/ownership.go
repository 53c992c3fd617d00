package writer

import (
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/invariant"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/session"
	"github.com/helmsgate/ringkv/internal/wire"
)

// maxAbsenceCount bounds the repetitions of phase 1 that find no record of an uncertain
// write. With the default backoff they take over a second, which outlasts a recovery.
const maxAbsenceCount = 20

func (q *keyQueue) newPrepare(requestID, incarnation uint64) *wire.Prepare {
	prepare := &wire.Prepare{
		RequestID:   requestID,
		Incarnation: incarnation,
		Key:         q.key.name,
		Writer:      q.writer.identity,
		Mode:        q.head.getMode(),
		NeedsValue:  q.head.Kind.rewritesNewest(),
		NeedsSaved:  q.head.commit != nil,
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

// needsNewest reports whether the leading operation must run phase 1 even if the key has a generation.
func (q *keyQueue) needsNewest() bool {
	return q.head.Kind.rewritesNewest() || q.head.Kind == KindRelease && q.key.isEphemeral
}

// handlePrepared starts phase 2 under the generation of reply, or fails the batch.
// It reports true if phase 1 must be repeated instead.
func (q *keyQueue) handlePrepared(reply *wire.PrepareReply) (needsRetry bool) {
	newest := reply.Newest
	if c := q.head.commit; c != nil && c.inspectNewest(q, reply) {
		return false
	}
	if q.writer.identity.IsFencedBy(newest.Owner) {
		q.writer.markFenced()
		return false
	}
	ownerName := q.writer.resolveOwner(newest).Owner.Name
	if reply.Status == wire.StatusNotOwner && ownerName == q.writer.identity.Name && !q.head.IsInherited {
		// Nodes do not know of adoptions.
		q.head.IsInherited = true
		q.startRound()
		return true
	}
	if reply.Status != wire.StatusOK || !q.canWriteOver(reply) {
		if q.uncertainCount > 0 && newest.Version.IsZero() && q.absenceCount < maxAbsenceCount {
			// The record may be in flight to, or pending at, a voter that was not in this quorum.
			q.absenceCount++
			q.startRound()
			return true
		}
		q.applyRefusal(reply, ownerName)
		q.failBatch(&NotOwnerError{Owner: ownerName, IsLive: newest.IsLive()})
		return false
	}
	if err := q.checkEphemeralOwner(newest); err != nil {
		q.failBatch(err)
		return false
	}
	if newest.Version.IsZero() && !q.isDisplaced(reply) {
		// Any record that has replaced the writer's own may be pending, and may yet be lost.
		q.writer.setClaim(q.key, 0)
	}
	if q.uncertainCount == 0 {
		q.key.isLive, q.key.expiryID = newest.IsLive(), newest.Expiry.ID
	}
	invariant.Check(reply.Generation >= newest.Version.Generation, "key %q got generation %d, below its version %v", q.key.name, reply.Generation, newest.Version)
	q.key.version = record.Version{Generation: reply.Generation}
	q.key.isGrouped, q.prepared, q.wasPreparedAbsent = newest.Grouped, newest.Version, !newest.IsLive() && newest.Owner.Name == ""
	if q.head.Kind.rewritesNewest() {
		if newest.IsLive() && record.ComputeChecksum(reply.Value) != newest.Checksum {
			q.failBatch(fmt.Errorf("%w: version %v arrived with a wrong checksum", session.ErrUnavailable, newest.Version))
			return false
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
	return false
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
		return q.isOwnRecord(newest) || q.isDeleteRedundant(newest)
	default:
		return isOwnName || !q.isDisplaced(reply) && identity.CanAcquire(newest, record.AcquireImplicit)
	}
}

// isExpiryOf reports whether newest ended the value with expiryID. An expiry deletes only the newest record of a quorum, so no write lies between.
func isExpiryOf(newest record.Header, expiryID uint64) bool {
	return isExpiry(newest) && newest.Expiry.ID == expiryID
}

// isBatchUnsaved reports whether reply proves that no attempt of the batch was saved.
func (q *keyQueue) isBatchUnsaved(reply *wire.PrepareReply) bool {
	if isExpiryOf(reply.Newest, q.key.expiryID) {
		return true
	}
	if !reply.Newest.Version.IsZero() {
		// A recovery copies the newest record of a quorum. It would not have copied an
		// earlier tombstone if the batch had been saved.
		return reply.Newest.Version.Compare(q.firstVersion) < 0 || reply.Newest.GetOriginalGeneration() < q.firstVersion.Generation
	}
	// An absent key may have been written, deleted and purged. That takes a generation
	// for the other owner, and raises the floor above it.
	return reply.Floor <= q.firstVersion.Generation+1
}

// isOwnRecord reports whether newest is a record of the writer, or of the batch's release, or a recovery's copy of one.
// A release names no writer. It is the last record of its generation, which no other writer has.
func (q *keyQueue) isOwnRecord(newest record.Header) bool {
	return newest.Owner == q.writer.identity ||
		newest.IsLive() && newest.Owner.Name == "" && slices.Contains(q.releaseGenerations, newest.GetOriginalGeneration())
}

// isDeleteRedundant reports whether the batch's record and newest are both tombstones with no owner, so that a repetition changes nothing.
func (q *keyQueue) isDeleteRedundant(newest record.Header) bool {
	return q.record.Deleted && q.batchTail.Kind.clearsOwner() && !newest.IsLive() && newest.Owner.Name == ""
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
