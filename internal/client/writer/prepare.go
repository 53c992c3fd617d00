package writer

import (
	"fmt"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

func (q *keyQueue) newPrepare(requestID, incarnation uint64) *wire.Prepare {
	prepare := &wire.Prepare{
		RequestID:   requestID,
		Incarnation: incarnation,
		Key:         q.key.name,
		Writer:      q.writer.identity,
		Mode:        q.getPrepareMode(),
		NeedsValue:  q.head.Kind.rewritesNewest() || q.head.IsOverwrite(),
		NeedsSaved:  q.head.commit != nil || q.isConfirmingRefusal,
		IsReadOnly:  q.key.isRefused,
		HasPriority: q.getContention().hasPriority(),
	}
	if p := q.getProposal(); p != nil {
		p.fillPrepare(prepare)
	}
	return prepare
}

// getPrepareMode returns the keys for which a node may run phase 1. It refuses any other without a promise, which would preempt its owner.
func (q *keyQueue) getPrepareMode() record.AcquireMode {
	switch head := q.head; {
	case head.IsOverwrite():
		return record.AcquireExplicit
	case head.IsInherited:
		return record.AcquireForce
	case q.uncertainCount > 0 && (head.Kind == KindRelease || head.Kind == KindReleaseKeepingValue || head.Condition != 0):
		// The newest record may be that of an earlier attempt, which a stricter mode cannot take.
		return record.AcquireExplicit
	case head.Condition == IfExists:
		return record.AcquireExisting
	case head.Condition == IfAbsent:
		return record.AcquireAbsent
	default:
		return head.getMode()
	}
}

// needsNewest reports whether the leading operation must run phase 1 even if the key has a generation.
func (q *keyQueue) needsNewest() bool {
	return q.head.Kind.rewritesNewest() || q.head.Kind == KindRelease && q.key.isEphemeral || !q.head.Condition.isMet(q.key.isLive) ||
		q.head.isBlocked || q.head.IsOverwrite()
}

// handlePrepared starts phase 2 under the generation of reply, or fails the batch.
func (q *keyQueue) handlePrepared(reply *wire.PrepareReply) prepareOutcome {
	if p := q.getProposal(); p != nil {
		p.handleNewest(q, *reply)
		return outcomeAdvance
	}
	newest := reply.Newest
	if c := q.head.commit; c != nil && c.inspectNewest(q, reply) {
		return outcomeAdvance
	}
	if q.writer.identity.IsFencedBy(newest.Owner) {
		q.writer.MarkFenced()
		return outcomeAdvance
	}
	if q.uncertainCount > 0 && q.record.Version == q.firstVersion && provesSave(newest, q.batchTail, &q.record) {
		q.completeBatch()
		return outcomeAdvance
	}
	name := q.writer.identity.Name
	if reply.Status == wire.StatusNotOwner && newest.Owner.Name != name && q.writer.adoptions.ResolveOwner(newest).Owner.Name == name && !q.head.IsInherited {
		// Nodes do not know of adoptions.
		q.head.IsInherited = true
		q.startRound()
		return outcomeRetry
	}
	if err := q.checkNewest(reply); err != nil {
		return q.refuseBatch(reply, err)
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
	q.isConfirmingRefusal = false
	q.observeNewest(reply)
	invariant.Check(reply.Generation >= newest.Version.Generation, "key %q got generation %d, below its version %v", q.key.name, reply.Generation, newest.Version)
	q.key.version = record.Version{Generation: reply.Generation}
	q.key.isTransactional, q.prepared, q.wasPreparedAbsent = newest.Transactional, newest.Version, newest.IsPurgeable()
	q.key.setFormerOwners(newest.GetNextFormerOwners(name))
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
	}
	q.startRound()
	return outcomeAdvance
}

// observeNewest records what the leading operations replace, which is the newest record of reply unless an earlier attempt was saved.
func (q *keyQueue) observeNewest(reply *wire.PrepareReply) {
	key, newest := q.key, &reply.Newest
	if !q.isUncertain() {
		q.replacedHolder = getHolder(newest)
	} else if c := q.head.commit; c != nil && q.head.Kind == KindAcquire {
		c.observeHolder(q, newest)
	}
	mayBeSaved := q.uncertainCount > 0 && !q.isBatchUnsaved(reply)
	switch {
	case q.uncertainCount == 0:
		key.isLive, key.expiryID = newest.IsLive(), newest.GetExpiryID()
	case !mayBeSaved:
		key.isLive = newest.IsLive()
	case newest.IsVacant() && !q.isOwnAttempt(newest):
		key.isLive = key.isLive && !q.mayHaveExpired(key.expiryID)
	}
	for _, prefix := range q.prefixes {
		prefix.tail.mayHaveOwnRecord = mayBeSaved
	}
}

// mayHaveExpired reports whether the value with expiryID, which the leading operations replace, can have expired instead.
func (q *keyQueue) mayHaveExpired(expiryID uint64) bool {
	return expiryID != 0 && q.writer.dispatcher.loop.Now() >= q.key.updateOnlyUntil
}
