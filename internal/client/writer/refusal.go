package writer

import (
	"errors"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxAbsenceCount bounds the repetitions of phase 1 that find no record of an uncertain
// write. With the default backoff they take over a second, which outlasts a recovery.
const maxAbsenceCount = 20

var errAbsentAfterTTL = errors.New("the key is absent, so the value was not saved, has expired, or was deleted by another owner")

// prepareOutcome says how a queue continues after a reply to its phase 1.
type prepareOutcome uint8

const (
	outcomeAdvance prepareOutcome = iota
	outcomeRetry
	// outcomeWait leaves the queue to a callback.
	outcomeWait
)

// isRefusedByNode reports whether reply is a refusal, and not a promise or a read from which the writer decides.
func (q *keyQueue) isRefusedByNode(reply *wire.PrepareReply) bool {
	return reply.Status != wire.StatusOK && !q.key.isRefused
}

// refuseBatch fails the leading operations, which may not replace the newest record of reply, unless more evidence may yet allow them.
func (q *keyQueue) refuseBatch(reply *wire.PrepareReply, ownerName string) prepareOutcome {
	newest := reply.Newest
	mayFollowExpiry := q.uncertainCount > 0 && q.key.expiryID != 0
	if ownerName != "" && !q.writer.resolveAdoptions() {
		// The key may be one of an undecided adoption.
		q.startRound()
		return outcomeRetry
	}
	if !q.isRefusedByNode(reply) && !q.isConfirmingRefusal {
		mayHaveEndedUnsold := !q.key.claim.isPermanent() || q.uncertainCount > 0 && q.isDeleting()
		if !newest.IsLive() && ownerName == "" && (mayFollowExpiry || mayHaveEndedUnsold && q.isDisplaced(reply)) {
			q.awaitExpiryQuery()
			return outcomeWait
		}
		if !newest.Version.IsZero() && !newest.Grouped && q.head.commit == nil {
			// The record may be pending at one voter, and be lost with it.
			q.isConfirmingRefusal = true
			q.startRound()
			return outcomeRetry
		}
	}
	if q.uncertainCount > 0 && newest.Version.IsZero() && q.absenceCount < maxAbsenceCount {
		// The record may be in flight to, or pending at, a voter that was not in this quorum.
		if q.absenceCount++; q.absenceCount == maxAbsenceCount {
			// This repeats awaitExpiryQuery, which skips the voters that have not reconnected after a partition.
			q.isConfirmingRefusal = false
		}
		q.startRound()
		return outcomeRetry
	}
	hasTTL := q.uncertainCount > 0 && q.record.Expiry.TTL > 0
	if (hasTTL || mayFollowExpiry && q.head.Kind == KindRelease) && !q.head.Kind.rewritesNewest() && !newest.IsLive() && ownerName == "" {
		q.failBatch(errAbsentAfterTTL)
		return outcomeAdvance
	}
	if c := q.head.commit; c.mayBePurged() && c.queryEndedGenerations(q) {
		q.startRound()
		return outcomeWait
	}
	// The other members of a commit have run phase 1, unless checkOwners has prevented that.
	q.key.isRefused = !q.isRefusedByNode(reply) || q.head.commit != nil && q.head.Kind != KindAcquire
	q.failBatch(&NotOwnerError{Owner: ownerName, IsLive: newest.IsLive()})
	return outcomeAdvance
}

// awaitExpiryQuery asks the voters whether the key's value expired before any other owner followed, and then repeats phase 1.
func (q *keyQueue) awaitExpiryQuery() {
	w, key := q.writer, q.key
	q.startRound()
	round := q.round
	w.dispatcher.schedule.clearDeadline(q)
	w.queryExpiries(w.dispatcher.session.GetRing().FindRange(key.slot), []string{key.name}, func() {
		if key.queue == q && q.round == round {
			q.isConfirmingRefusal = true
			q.startRound()
			q.advance()
		}
	})
}
