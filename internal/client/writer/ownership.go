package writer

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// This file decides whether a write may replace the newest record of its key, which phase 1 has returned.
// docs/guarantees.md has the contract, and journal/decisions/former-owners.md the reasons.
//
//   - A writer that takes a key from another name lists that name in the record as a former owner. Every later record
//     copies the list, and a tombstone that has one stays for the nodes' retention.
//   - A put, delete or release is refused to a former owner. For any other name an absent key is new.
//
// For example, zone-2 takes item/sword from zone-1 and deletes it. The tombstone lists zone-1, whose Put fails in any
// process, while that of zone-3 creates the key. Only keyState.updateOnlyUntil adds to the record, and losing it is allowed.

// forever is a time that the loop's clock never reaches.
const forever = time.Duration(math.MaxInt64)

var (
	errTooOld  = fmt.Errorf("%w: the key is absent, and the call is so old that another owner may have deleted it since", session.ErrUnavailable)
	errNoTrace = errors.New("the key is absent, so the value was not saved, or was removed since")
)

// checkNewest returns nil if the leading operations may replace the newest record of reply, and otherwise why not.
func (q *keyQueue) checkNewest(reply *wire.PrepareReply) error {
	w, newest := q.writer, q.writer.adoptions.ResolveOwner(reply.Newest)
	isOwnName, isAllowed := newest.Owner.Name == w.identity.Name, false
	switch {
	case w.identity.IsFollower():
		isAllowed = true
	case q.head.IsOverwrite():
		return q.checkOverwrite(reply)
	case q.head.Kind == KindAcquire:
		isAllowed = w.identity.CanAcquire(newest, q.getAcquireMode(&reply.Newest))
	case q.head.Kind == KindResume:
		// The read within an agent's SET KEEPTTL, for example, must not end a loss, or the SET would replace a value that its client has not seen.
		isAllowed = isOwnName && !w.adoptions.IsOrphan(reply.Newest) && (q.head.isExplicitAcquisition() || !q.hasLostKey(&reply.Newest))
	case q.uncertainCount > 0 && q.isOwnAttempt(&reply.Newest):
		isAllowed = true
	case q.head.Condition == IfExists && !newest.IsLive():
		return ErrNotFound
	case q.head.Condition == IfAbsent && newest.IsLive():
		return ErrExists
	case !newest.IsVacant() && q.head.Condition != IfAbsent && q.hasLostKey(&reply.Newest):
		// An adoption may have brought a lost key back. The writer has yet to see what its other owners have saved.
	case !newest.IsVacant():
		// An uncertain batch may have been saved before an adoption brought the key back to the name.
		isAllowed = isOwnName && (q.uncertainCount == 0 || reply.Newest.Owner.Name == w.identity.Name || q.isBatchUnsaved(reply))
	case q.head.Condition != IfAbsent && q.hasLostKey(&newest):
	case q.head.Condition != IfAbsent && q.isTooOld(q.head):
		return errTooOld
	case q.uncertainCount == 0 || q.record.Deleted || q.head.Kind == KindReleaseKeepingValue || q.isBatchUnsaved(reply):
		// A repetition that writes no value changes nothing of an absent key.
		isAllowed = true
	default:
		return errNoTrace
	}
	if !isAllowed || q.isRefusedByNode(reply) {
		return &NotOwnerError{Owner: newest.Owner.Name, IsLive: newest.IsLive(), IsAdopted: isOwnName && reply.Newest.Owner.Name != w.identity.Name}
	}
	return nil
}

// hasLostKey reports whether newest, to which no adoption has been applied, or the cache proves that another name has taken the key.
func (q *keyQueue) hasLostKey(newest *record.Header) bool {
	name := q.writer.identity.Name
	return newest.Owner.Name != name && (newest.HasFormerOwner(name) || q.writer.dispatcher.loop.Now() < q.getUpdateOnlyUntil())
}

// getEffect returns the Effect of an acquisition that replaces newest.
func (q *keyQueue) getEffect(newest *record.Header) Effect {
	switch identity := q.writer.identity; {
	case q.hasLostKey(newest):
		return EffectEndsLoss
	case newest.Owner.Name != identity.Name:
		return EffectNewOwner
	case newest.Owner != identity:
		return EffectNewEpoch
	default:
		return EffectNone
	}
}

// isTooOld reports whether a loss of the key since the start of operation can have left no record.
func (q *keyQueue) isTooOld(operation *Operation) bool {
	d := q.writer.dispatcher
	return d.loop.Now()-operation.submittedAt >= d.config.MaxCreateAge
}

// getUpdateOnlyUntil returns keyState.updateOnlyUntil, lowered for a write that may have been saved.
func (q *keyQueue) getUpdateOnlyUntil() time.Duration {
	switch last := q.findBatchTail(); {
	case !q.isUncertain():
		return q.key.updateOnlyUntil
	case last.Kind == KindPut:
		return min(q.key.updateOnlyUntil, computeEarliestExpiry(last.submittedAt, last.Timer.TTL))
	default:
		return 0
	}
}

// computeUpdateOnlyUntil returns keyState.updateOnlyUntil after the save of a record for operation.
func computeUpdateOnlyUntil(saved *record.Header, operation *Operation) time.Duration {
	// An acquisition keeps a deadline that only the voters know.
	if saved.Owner.Name == "" || saved.Expiry.TTL != operation.Timer.TTL {
		return 0
	}
	return computeEarliestExpiry(operation.submittedAt, operation.Timer.TTL)
}

// computeEarliestExpiry returns a time before which a value with ttl, which may be zero, cannot expire if it was saved after startTime.
func computeEarliestExpiry(startTime, ttl time.Duration) time.Duration {
	if ttl == 0 {
		return forever
	}
	// The margin of 1/32 of the TTL far exceeds the 0.1% by which two clocks' rates may differ.
	return startTime + ttl - ttl/32
}

// The rest decides about a write without a reply. Repeating one that was saved, and replaced by another
// owner since, would apply it twice and could create a deleted key again.

// isUncertain reports whether the leading operations, or their commit, may have been appended.
func (q *keyQueue) isUncertain() bool {
	return q.uncertainCount > 0 || q.head.commit != nil && q.head.commit.isUncertain()
}

// holder identifies the name that has a key, and how it got the key.
type holder struct {
	name    string
	lineage record.Lineage
}

func getHolder(newest *record.Header) holder { return holder{newest.Owner.Name, newest.Lineage} }

// getAcquireMode returns the mode of the leading acquisition. Its repetition changes no value, but must not force a later owner.
// observeHolder decides that for all members of a commit together.
func (q *keyQueue) getAcquireMode(newest *record.Header) record.AcquireMode {
	if q.uncertainCount > 0 && getHolder(newest) != q.replacedHolder {
		return record.AcquireExplicit
	}
	return q.head.getMode()
}

// observeHolder follows phase 1 of the member that leads q, in an uncertain acquisition. That takes all keys or none,
// so one key that another name still has as before shows for every key that no proposal was applied.
func (c *commit) observeHolder(q *keyQueue, newest *record.Header) {
	w, resolved := q.writer, q.writer.adoptions.ResolveOwner(*newest)
	switch isUnchanged := getHolder(newest) == q.replacedHolder; {
	case isUnchanged:
		c.isUnapplied = c.isUnapplied || newest.Owner.Name != w.identity.Name
	case !w.identity.CanAcquire(resolved, record.AcquireExplicit):
		c.laterOwner = &MemberError{Key: q.key.name, Cause: &NotOwnerError{Owner: resolved.Owner.Name, IsLive: resolved.IsLive()}}
	}
	q.replacedHolder = getHolder(newest)
}

// isOwnAttempt reports whether newest is a record of the batch, or a recovery's copy of one. A release or
// a delete names no owner, but is the last record of its generation, which no other writer has.
func (q *keyQueue) isOwnAttempt(newest *record.Header) bool {
	if newest.Owner.Name == "" {
		return slices.Contains(q.releaseGenerations, newest.GetOriginalGeneration())
	}
	return newest.Owner == q.record.Owner && newest.Version.Compare(q.firstVersion) >= 0 && newest.Expiry == q.record.Expiry && isCopyOf(*newest, &q.record)
}

// isCopyOf reports whether newest has the contents of sent, and no other contents lie between the two.
func isCopyOf(newest record.Header, sent *record.Record) bool {
	if sent.Deleted {
		// A tombstone names no writer. A later one may be that of an owner that acquired the preceding value.
		return !newest.IsLive() && (newest.Version == sent.Version || newest.Version == sent.GetRecoveredVersion(newest.Version.Generation))
	}
	return newest.IsLive() && newest.ValueLength == sent.ValueLength && newest.Checksum == sent.Checksum
}

// isExpiryOf reports whether newest ended the value with expiryID. An expiry deletes only the newest record of a quorum, so no write lies between.
func isExpiryOf(newest record.Header, expiryID uint64) bool {
	return newest.IsExpiry() && newest.Expiry.ID == expiryID && !newest.IsRetentionEnd()
}

// provesSave reports whether newest is the expiry of sent, the record of operation. A TTL runs only once its record is saved.
// A rewrite shares its Expiry.ID with the record that it replaces.
func provesSave(newest record.Header, operation *Operation, sent *record.Record) bool {
	return !operation.Kind.rewritesNewest() && isExpiryOf(newest, sent.Expiry.ID)
}

// isBatchUnsaved reports whether reply proves that no attempt of the batch was saved.
func (q *keyQueue) isBatchUnsaved(reply *wire.PrepareReply) bool {
	switch newest := &reply.Newest; {
	case isExpiryOf(*newest, q.key.expiryID) && q.record.Expiry.ID != q.key.expiryID:
		return true
	case !q.batchTail.isDone && q.lacksTrace(newest, &q.record):
		// A put that was cancelled must not follow another writer's later write.
		return true
	case !newest.Version.IsZero():
		// A recovery copies the newest record of a quorum. It would not have copied an earlier one if the batch had been saved.
		return newest.Version.Compare(q.firstVersion) < 0 || newest.GetOriginalGeneration() < q.firstVersion.Generation
	default:
		// An absent key may have been written, deleted and purged. That takes a generation
		// for the other owner, and raises the floor above it. The batch's own tombstone needs none.
		return !q.record.Deleted && reply.Floor <= q.firstVersion.Generation+1
	}
}

// lacksTrace reports whether newest proves that sent, a record of the leading operations, was not saved. A saved value is
// removed only by its TTL, or by another name, which lists this one as a former owner for at least Config.MaxCreateAge.
func (q *keyQueue) lacksTrace(newest *record.Header, sent *record.Record) bool {
	name, now := q.writer.identity.Name, q.writer.dispatcher.loop.Now()
	wouldBeListed := record.HashName(name) != 0 && !newest.Lineage.FormerOwners.IsFull() && !q.isTooOld(q.head) && !q.head.IsOverwrite()
	return !sent.Deleted && !q.head.Kind.rewritesNewest() && newest.IsVacant() && wouldBeListed && !newest.HasFormerOwner(name) &&
		q.findBatchTail().Timer.KeptExpiry == nil && now < computeEarliestExpiry(q.findBatchTail().submittedAt, sent.Expiry.TTL)
}
