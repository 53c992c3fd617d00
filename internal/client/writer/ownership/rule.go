// Package ownership decides whether a write may replace the newest record of its key, which phase 1 has returned (rule.go), and what became
// of a write without a reply (unanswered.go). Its functions are pure. docs/guarantees.md has the contract, and journal/decisions/former-owners.md the reasons.
//
//   - A writer that takes a key from another name lists that name in the record as a former owner. Every later record
//     copies the list, and a tombstone that has one stays for the nodes' retention.
//   - A put, delete or release is refused to a former owner. For any other name an absent key is new, unless the list has overflowed.
//   - A name leaves the list only once its program has the key's newest value, or has created one with IfAbsent.
//
// For example, zone-2 takes item/sword from zone-1 and deletes it. The tombstone lists zone-1, whose Put fails in any
// process, while zone-3's Put creates the key. Only Call.HasCachedLoss adds to the record, and losing it is allowed.
package ownership

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer/adoption"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Forever is a time that the loop's clock never reaches.
const Forever = time.Duration(math.MaxInt64)

var (
	// ErrTooOld refuses a call that IsTooOld to create its key.
	ErrTooOld  = fmt.Errorf("%w: the key is absent, and the call is so old that another owner may have deleted it since", session.ErrUnavailable)
	errNoTrace = errors.New("the key is absent, so the value was not saved, or was removed since")
)

// Call describes the leading operations of a key when the reply to their phase 1 arrives.
type Call struct {
	Writer record.Writer
	// Adoptions holds what Writer knows.
	Adoptions adoption.Resolver
	HasLease  bool
	Kind      Kind
	Condition Condition
	// Mode is the strongest way in which the call may take its key.
	Mode record.AcquireMode
	// CanDisplace, unless it is nil, limits record.AcquireForce to a newest record whose owner and version it accepts.
	CanDisplace func(owner record.Writer, version record.Version) bool
	// IsInternal marks a call whose result the application does not get, and IsOverwrite one that leaves no name in the record.
	IsInternal, IsOverwrite bool
	// IsProvisional marks a resumption whose result the application may never get. Delivered, unless nil, is such a result that it has got.
	IsProvisional bool
	Delivered     *DeliveredValue
	// AddsNoFormerOwner says that the name which has the key now does not lose it.
	AddsNoFormerOwner bool
	// DropsFormerOwners says that no name has lost the key afterwards.
	DropsFormerOwners bool
	// IsRead says that phase 1 asked for no promise, so that the reply's status is no refusal.
	IsRead bool
	// IsTooOld says that a loss of the key since the start of the call can have left no record.
	IsTooOld bool
	// HasCachedLoss says that the writer was refused the key before, or that its saved value cannot have expired yet.
	HasCachedLoss bool
	// Age is the time since the last of the operations was submitted. KeepsExpiry says that its value has an earlier value's deadline.
	Age         time.Duration
	KeepsExpiry bool
	// Sent is zero unless a Write may have been appended.
	Sent SentWrite
}

// DeliveredValue identifies the stored bytes that a provisional resumption has returned.
type DeliveredValue struct{ Length, Checksum uint32 }

// CheckNewest returns nil if the leading operations may replace the newest record of reply, and otherwise why not.
func (c *Call) CheckNewest(reply *wire.PrepareReply) error {
	newest := c.Adoptions.ResolveOwner(reply.Newest)
	isOwnName, isAllowed := newest.Owner.Name == c.Writer.Name, false
	switch {
	case c.Writer.IsFollower():
		isAllowed = true
	case c.Kind == KindAcquire:
		isAllowed = c.Writer.CanAcquire(newest, c.getAcquireMode(&reply.Newest))
	case c.Kind == KindResume:
		isAllowed = isOwnName && !c.Adoptions.IsOrphan(reply.Newest) && (!c.HasLostKey(&reply.Newest) || c.canResumeLostKey(&reply.Newest))
	case c.isUnanswered() && c.IsOwnAttempt(&reply.Newest):
		isAllowed = true
	case c.Kind == KindDelete && c.Mode != record.AcquireImplicit:
		// A repetition must not delete a value that has followed a saved attempt.
		isAllowed = newest.IsVacant() || (!c.isUnanswered() || c.IsUnsaved(reply)) && c.Writer.CanAcquire(newest, c.limitMode(&reply.Newest))
	case c.Condition == IfExists && !newest.IsLive():
		return outcome.ErrNotFound
	case c.Condition == IfAbsent && newest.IsLive():
		return outcome.ErrExists
	case !newest.IsVacant() && c.Condition != IfAbsent && c.HasLostKey(&reply.Newest):
		// For example, zone-1 has adopted zone-2, which had taken the key from it. Zone-1 has yet to see what zone-2 has saved.
	case !newest.IsVacant():
		// An unanswered call may have been saved before an adoption brought the key back to the name.
		isAllowed = isOwnName && (!c.isUnanswered() || reply.Newest.Owner.Name == c.Writer.Name || c.IsUnsaved(reply))
	case c.Condition != IfAbsent && c.HasLostKey(&newest):
	case c.Condition != IfAbsent && c.IsTooOld:
		return ErrTooOld
	case !c.isUnanswered() || c.Sent.Record.Deleted || c.Kind == KindReleaseKeepingValue || c.IsUnsaved(reply):
		// A repetition that writes no value changes nothing of an absent key.
		isAllowed = true
	default:
		return errNoTrace
	}
	if !isAllowed || c.IsRefusedByNode(reply) {
		return &outcome.NotOwnerError{Owner: newest.Owner.Name, IsLive: newest.IsLive(), IsAdopted: isOwnName && (reply.Newest.Owner.Name != c.Writer.Name || c.HasLostKey(&reply.Newest))}
	}
	return nil
}

// IsExpiring reports whether the nodes are about to delete the value of reply: its deadline has passed, or it is an orphan.
func (c *Call) IsExpiring(reply *wire.PrepareReply) bool {
	return reply.IsOverdue || reply.Newest.IsOverdue() || c.Adoptions.IsOrphan(reply.Newest)
}

// HasLostKey reports whether newest, to which no adoption has been applied, or the cache proves that another name has taken the key.
func (c *Call) HasLostKey(newest *record.Header) bool {
	name := c.Writer.Name
	return newest.HasFormerOwner(name) || newest.Owner.Name != name && c.HasCachedLoss
}

// canResumeLostKey reports whether the leading resumption may replace newest, although the name has lost the key.
func (c *Call) canResumeLostKey(newest *record.Header) bool {
	if c.Delivered != nil {
		// The key may have been lost and adopted again since the delivery.
		return newest.Owner == c.Writer && newest.IsLive() && *c.Delivered == DeliveredValue{newest.ValueLength, newest.Checksum}
	}
	// The read within an agent's SET KEEPTTL, for example, must not end a loss, or the SET would replace a value that its client has not seen.
	return !c.IsInternal
}

// GetFormerOwners returns the former owners in the records of a call that replaces newest. A loss outlasts a provisional
// resumption, and a delete or a release with IfAbsent, which only tests that the key has no value.
func (c *Call) GetFormerOwners(newest *record.Header) record.FormerOwners {
	if c.DropsFormerOwners {
		return record.FormerOwners{}
	}
	if c.AddsNoFormerOwner {
		newest = &record.Header{Lineage: record.Lineage{FormerOwners: newest.Lineage.FormerOwners}}
	}
	keepsLoss := c.IsProvisional || c.Condition == IfAbsent && (c.Kind == KindDelete || c.Kind == KindReleaseKeepingValue)
	if keepsLoss && c.HasLostKey(newest) {
		return newest.GetNextFormerOwnersWith(c.Writer.Name)
	}
	return newest.GetNextFormerOwners(c.Writer.Name)
}

// GetEffect returns the Effect of an acquisition that replaces newest.
func (c *Call) GetEffect(newest *record.Header) Effect {
	switch identity := c.Writer; {
	case c.HasLostKey(newest):
		return EffectEndsLoss
	case newest.Owner.Name != identity.Name:
		return EffectNewOwner
	case newest.Owner != identity:
		return EffectNewEpoch
	default:
		return EffectNone
	}
}

// ComputeEarliestExpiry returns a time before which a value with ttl, which may be zero, cannot expire if it was saved after startTime.
func ComputeEarliestExpiry(startTime, ttl time.Duration) time.Duration {
	if ttl == 0 {
		return Forever
	}
	// The margin of 1/32 of the TTL far exceeds the 0.1% by which two clocks' rates may differ.
	return startTime + ttl - ttl/32
}

// IsRefusedByNode reports whether reply is a refusal, and not a promise or a read from which the writer decides.
func (c *Call) IsRefusedByNode(reply *wire.PrepareReply) bool {
	return reply.Status != wire.StatusOK && !c.IsRead
}

// CheckEphemeralOwner returns ErrInvalid if newest is ephemeral, and the leading operation would leave it without a leased owner.
func (c *Call) CheckEphemeralOwner(key string, newest record.Header) error {
	switch kind := c.Kind; {
	case !newest.IsEphemeral || c.Adoptions.IsOrphan(newest):
	case kind == KindRelease || kind == KindReleaseKeepingValue:
		return fmt.Errorf("%w: the ephemeral key %.64q cannot be released; delete it, or let a writer with a lease take it by force", outcome.ErrInvalid, key)
	case kind == KindAcquire && !c.HasLease:
		return fmt.Errorf("%w: only a writer with a lease can acquire the ephemeral key %.64q", outcome.ErrInvalid, key)
	}
	return nil
}
