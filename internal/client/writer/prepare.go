package writer

import (
	"fmt"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer/ownership"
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
		NeedsValue:  q.head.Kind.RewritesNewest() || q.head.IsOverwrite(),
		NeedsSaved:  q.head.commit != nil || q.isConfirmingRefusal,
		IsReadOnly:  q.key.isRefused,
		HasPriority: q.getContention().HasPriority(),
	}
	if p := q.getProposal(); p != nil {
		p.fillPrepare(prepare)
	}
	return prepare
}

// getPrepareMode returns the keys for which a node may run phase 1. It refuses any other without a promise, which would preempt its owner.
// For example, a stale Put of zone-1 must not cost zone-2, which has the key, its generation.
func (q *keyQueue) getPrepareMode() record.AcquireMode {
	switch head := q.head; {
	case head.IsOverwrite():
		return record.AcquireExplicit
	case head.IsInherited:
		return record.AcquireForce
	case q.batch.isUncertain() && (head.Kind == KindRelease || head.Kind == KindReleaseKeepingValue || head.Condition != 0):
		// The newest record may be an earlier attempt, which a stricter mode cannot take.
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
	return q.head.Kind.RewritesNewest() || q.head.Kind == KindRelease && q.key.isEphemeral || !q.head.Condition.IsMet(q.key.isLive) ||
		q.head.isBlocked || q.head.IsOverwrite() ||
		(q.head.Kind == KindDelete || q.head.Condition == IfExists) && q.key.mayHaveExpired(q.key.expiryID, q.writer.dispatcher.loop.Now())
}

// handlePrepared starts phase 2 under the generation of reply, or fails the batch.
func (q *keyQueue) handlePrepared(reply *wire.PrepareReply) prepareOutcome {
	if p := q.getProposal(); p != nil {
		if !q.batch.isUndecided() || !p.HidesOutcome(reply) || !q.startAwaitingReplies() {
			p.handleNewest(q, *reply)
		}
		return outcomeAdvance
	}
	if q.replacedHolder != nil && q.isTooOld(q.head) {
		// The key may have been deleted since, and its former owners purged.
		q.replacedHolder.ForgetValue()
	}
	call, newest := q.describeCall(), reply.Newest
	if c := q.head.commit; c != nil && c.inspectNewest(q, &call, reply) {
		return outcomeAdvance
	}
	if q.writer.identity.IsFencedBy(newest.Owner) {
		q.writer.MarkFenced()
		return outcomeAdvance
	}
	if q.batch.isUncertain() && q.batch.record.Version == q.batch.firstVersion && call.ProvesSave(newest, &q.batch.record) {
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
	// A scan skips an orphan instead, and the read within an agent's update must not report it.
	isInternalReadOfOrphan := call.Kind == KindResume && call.IsInternal && call.Adoptions.IsOrphan(newest)
	if !q.isUncertain() && (call.Condition == IfExists && call.IsExpiring(reply) || isInternalReadOfOrphan) {
		return q.repeatRead()
	}
	if err := q.checkNewest(&call, reply); err != nil {
		return q.refuseBatch(&call, reply, err)
	}
	if err := call.CheckEphemeralOwner(q.key.name, newest); err != nil {
		if q.key.setRefused(true); !q.startAwaitingReplies() {
			q.failBatch(err)
		}
		return outcomeAdvance
	}
	if q.key.setRefused(false); reply.Status != wire.StatusOK {
		// The reply answers a read, and has no promise.
		q.startRound()
		return outcomeAdvance
	}
	q.acceptPromise(&call, reply)
	return outcomeAdvance
}

// repeatRead makes the leading operations wait for the nodes' delete of the key's value, or for the client's view, with reads that preempt no write.
// An answer that the key is absent could otherwise precede a read of the value.
func (q *keyQueue) repeatRead() prepareOutcome {
	q.key.setRefused(true)
	q.startRound()
	return outcomeRetry
}

// acceptPromise starts phase 2 under the generation of reply, whose record call may replace.
func (q *keyQueue) acceptPromise(call *ownership.Call, reply *wire.PrepareReply) {
	w, newest, now := q.writer, &reply.Newest, q.writer.dispatcher.loop.Now()
	invariant.Check(reply.Generation >= newest.Version.Generation, "key %q got generation %d, below its version %v", q.key.name, reply.Generation, newest.Version)
	if q.isConfirmingRefusal = false; q.isUncertain() && q.head.commit != nil && q.head.Kind == KindAcquire {
		q.head.commit.observeHolder(q, reply)
	} else if q.head.Kind == KindAcquire && (!q.isUncertain() || q.replacedHolder.IsUnchanged(newest, w.identity.Name)) {
		q.replacedHolder = ownership.GetHolder(reply)
	}
	mayBeSaved := q.key.observeNewest(call, reply, now)
	for _, prefix := range q.batch.prefixes {
		prefix.tail.mayHaveOwnRecord = mayBeSaved
	}
	lineage := record.Lineage{FormerOwners: call.GetFormerOwners(newest)}
	if w.dispatcher.session.GetRing().FormatVersion >= wire.FormatVersion6 {
		lineage.SetOwnedSince(newest.GetNextOwnedSince(w.identity.Name, reply.Generation))
	}
	q.key.setGeneration(record.Version{Generation: reply.Generation}, lineage, newest.Transactional)
	q.batch.setPrepared(newest)
	if q.head.Kind.RewritesNewest() {
		if newest.IsLive() && record.ComputeChecksum(reply.Value) != newest.Checksum {
			q.failBatch(fmt.Errorf("%w: version %v arrived with a wrong checksum", session.ErrUnavailable, newest.Version))
			return
		}
		if !q.head.isDone {
			q.head.Effect = max(q.head.Effect, call.GetEffect(newest))
		}
		q.batch.setRewrittenRecord(w, q.key, q.head, *newest, reply.Value)
	}
	if q.batch.tail != nil {
		q.batch.assignVersions(w.identity, q.key, q.batch.findFirstUncopied(q.head, *newest), now)
	}
	q.startRound()
}
