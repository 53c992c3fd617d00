package ownership

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Repeating a write that was saved, and replaced by another owner since, would apply it twice and could create a deleted key again.
// For example, the reply to zone-1's put of a new key is lost, and zone-2 takes and deletes the key. The tombstone lists zone-1, so the
// put ends with ErrOutcomeUnknown. Had the key been absent with no former owner, the put would not have been saved, and is repeated.

// SentWrite describes the Writes of a call that no node has refused.
type SentWrite struct {
	// Record is the last one that was sent, and FirstVersion the version under which the call was first sent.
	Record       *record.Record
	FirstVersion record.Version
	// ReleaseGenerations holds each generation under which a release or a delete was sent.
	ReleaseGenerations []uint64
	// ReplacedHolder and ReplacedExpiryID describe the newest record before the first Write. The former is set for an acquisition, and follows its holder's later records.
	ReplacedHolder   *Holder
	ReplacedExpiryID uint64
	// IsCancelled says that the last operation has reported its outcome as unknown.
	IsCancelled bool
}

func (c *Call) isUnanswered() bool { return c.Sent.Record != nil }

// Holder describes the newest record of a key at a phase 1 of an acquisition.
type Holder struct {
	Name    string
	lineage record.Lineage
	// generation is the record's, and promise the one that phase 1 has granted.
	generation, promise uint64
	// expiryID is zero if the value that the acquisition takes cannot expire.
	expiryID uint64
}

// unknownExpiryID is the expiry ID of no value.
const unknownExpiryID = record.RetentionExpiryID

// GetHolder returns the Holder of the key of reply.
func GetHolder(reply *wire.PrepareReply) *Holder {
	newest := &reply.Newest
	return &Holder{newest.Owner.Name, newest.Lineage, newest.Version.Generation, reply.Generation, newest.GetExpiryID()}
}

// ForgetValue allows for the removal of any value without a trace. For example, a wire.ForceAcquire may take a later value of the holder, with a TTL.
func (h *Holder) ForgetValue() { h.expiryID = unknownExpiryID }

// IsUnchanged reports whether newest proves that acquirer has not had the key since h. An owner that the acquirer has preempted says so in its records.
//
// A recovery's copy and a record of a writer of 0.5 do not, and can have the earlier lineage although the holder has got the key back. If it has
// created the key again, the expiry and the create have each taken a generation. If it has used force, that and this call have each left a gap.
func (h *Holder) IsUnchanged(newest *record.Header, acquirer string) bool {
	if newest.Owner.Name != h.Name {
		return false
	}
	if since := newest.GetOwnedSince(); since != 0 {
		return since < h.promise
	}
	mayBeCreatedAgain := h.expiryID != 0 && newest.GetExpiryID() != h.expiryID && newest.GetOriginalGeneration() > h.promise+1
	wouldChangeLineage := record.HashName(acquirer) != 0 && !newest.HasFormerOwner(acquirer)
	return newest.Lineage == h.lineage && !mayBeCreatedAgain && (wouldChangeLineage || newest.Version.Generation < h.generation+2*record.DisplacementGap)
}

// getAcquireMode returns the mode of the leading acquisition, which forces no owner that CanDisplace rejects. Its repetition changes no value, but must not force a later owner.
// The writer decides that for all members of a commit together.
func (c *Call) getAcquireMode(newest *record.Header) record.AcquireMode {
	if c.isUnanswered() && !c.Sent.ReplacedHolder.IsUnchanged(newest, c.Writer.Name) {
		return record.AcquireExplicit
	}
	return c.limitMode(newest)
}

// limitMode returns c.Mode, without force if CanDisplace rejects newest.
func (c *Call) limitMode(newest *record.Header) record.AcquireMode {
	if c.CanDisplace != nil && !c.CanDisplace(newest.Owner, newest.Version) {
		return record.AcquireExplicit
	}
	return c.Mode
}

// IsOwnAttempt reports whether newest is a record of the call, or a recovery's copy of one. A release or
// a delete names no owner, but is the last record of its generation, which no other writer has.
func (c *Call) IsOwnAttempt(newest *record.Header) bool {
	if newest.Owner.Name == "" {
		return slices.Contains(c.Sent.ReleaseGenerations, newest.GetOriginalGeneration())
	}
	return newest.Owner == c.Sent.Record.Owner && newest.Version.Compare(c.Sent.FirstVersion) >= 0 && newest.Expiry == c.Sent.Record.Expiry && IsCopyOf(*newest, c.Sent.Record)
}

// IsCopyOf reports whether newest has the contents of sent, and no other contents lie between the two.
func IsCopyOf(newest record.Header, sent *record.Record) bool {
	if sent.Deleted {
		// A tombstone names no writer. A later one may be the delete of an owner that acquired the preceding value.
		return !newest.IsLive() && (newest.Version == sent.Version || newest.Version == sent.GetRecoveredVersion(newest.Version.Generation))
	}
	return newest.IsLive() && newest.ValueLength == sent.ValueLength && newest.Checksum == sent.Checksum
}

// isExpiryOf reports whether newest ended the value with expiryID. An expiry deletes only the newest record of a quorum, so no write lies between.
func isExpiryOf(newest record.Header, expiryID uint64) bool {
	return newest.IsExpiry() && newest.Expiry.ID == expiryID && !newest.IsRetentionEnd()
}

// ProvesSave reports whether newest is the expiry of sent, the record of the call. A TTL runs only once its record is saved.
// A rewrite, and a put that KeepsExpiry, shares its Expiry.ID with the record that it replaces.
func (c *Call) ProvesSave(newest record.Header, sent *record.Record) bool {
	return !c.Kind.RewritesNewest() && !c.KeepsExpiry && isExpiryOf(newest, sent.Expiry.ID)
}

// IsUnsaved reports whether reply proves that no Write of the call was saved.
func (c *Call) IsUnsaved(reply *wire.PrepareReply) bool {
	switch newest := &reply.Newest; {
	case isExpiryOf(*newest, c.Sent.ReplacedExpiryID) && c.Sent.Record.Expiry.ID != c.Sent.ReplacedExpiryID:
		return true
	case !c.Sent.IsCancelled && c.lacksTrace(newest, c.Sent.Record):
		// A put that was cancelled must not follow another writer's later write.
		return true
	case !newest.Version.IsZero():
		// A recovery copies the newest record of a quorum. It would not have copied an earlier one if the call had been saved.
		return newest.Version.Compare(c.Sent.FirstVersion) < 0 || newest.GetOriginalGeneration() < c.Sent.FirstVersion.Generation
	default:
		// An absent key may have been written, deleted and purged. That takes a generation
		// for the other owner, and raises the floor above it. The call's own tombstone needs none.
		return !c.Sent.Record.Deleted && reply.Floor <= c.Sent.FirstVersion.Generation+1
	}
}

// lacksTrace reports whether newest proves that sent, a record of the leading operations, was not saved. A saved value is
// removed only by its TTL, or by another name, which lists this one as a former owner until the call IsTooOld.
func (c *Call) lacksTrace(newest *record.Header, sent *record.Record) bool {
	name := c.Writer.Name
	wouldBeListed := record.HashName(name) != 0 && !newest.Lineage.FormerOwners.IsFull() && !c.IsTooOld && !c.IsOverwrite
	return !sent.Deleted && !c.Kind.RewritesNewest() && newest.IsVacant() && wouldBeListed && !newest.HasFormerOwner(name) &&
		!c.KeepsExpiry && c.Age < ComputeEarliestExpiry(0, sent.Expiry.TTL)
}

// ProvesUnappliedCommit reports whether reply, for one member of an unanswered commit, proves that no proposal of the commit was applied.
// first is that member's record in the first proposal, and replacedExpiryID the Expiry.ID that it ends. The members run phase 1 at
// different times, so only the first counts: for example, a second proposal at 5.1 is above 4.1, which may follow a first at 2.7.
func (c *Call) ProvesUnappliedCommit(reply *wire.PrepareReply, first *record.Record, replacedExpiryID uint64) bool {
	switch newest := &reply.Newest; {
	case reply.Status != wire.StatusOK:
		return false
	case isExpiryOf(*newest, replacedExpiryID) || c.lacksTrace(newest, first):
		return true
	case newest.Version.IsZero():
		// A purge of the member, or of a successor, raises the floor above its generation.
		return reply.Floor <= first.Version.Generation
	case newest.Transactional:
		return newest.Version.GetOriginal().Compare(first.Version) < 0
	default:
		// A successor of the member is transactional, unless another name has created the key again after a purge.
		return newest.Owner.Name == c.Writer.Name || newest.GetOriginalGeneration() < first.Version.Generation
	}
}
