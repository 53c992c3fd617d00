package record

import "time"

// MaxTTL keeps every deadline far from an overflow.
const MaxTTL = 100 * 365 * 24 * time.Hour

// Expiry is the time to live that one put gave a key. Each replica counts it from when it first holds a saved record
// with this ID, so a rewrite that copies the Expiry keeps the deadline. The zero Expiry means none.
type Expiry struct {
	// ID is random and not zero.
	ID uint64
	// TTL is zero in the tombstone with which the key expired.
	TTL time.Duration
}

// HasTimer reports whether h has an Expiry or is ephemeral.
func (h *Header) HasTimer() bool { return h.Expiry.ID != 0 || h.IsEphemeral }

// HasValidTimer reports whether a writer may send the Expiry and IsEphemeral of h.
func (h *Header) HasValidTimer() bool {
	if h.Expiry != (Expiry{}) && (h.Expiry.ID == 0 || h.IsRetentionEnd() || h.Expiry.TTL <= 0 || h.Expiry.TTL > MaxTTL) {
		return false
	}
	return !h.HasTimer() || !h.Deleted && (!h.IsEphemeral || h.Owner.Name != "")
}

// GetExpiryID returns the Expiry.ID of the tombstone with which h would expire, or zero. The ID of an ephemeral value
// without a TTL stands for its owner's epoch, and is even, while a writer draws odd ones.
func (h *Header) GetExpiryID() uint64 {
	if h.Expiry.ID == 0 && h.IsEphemeral {
		return h.Owner.Epoch << 1
	}
	return h.Expiry.ID
}

// IsExpiry reports whether h is the tombstone with which a value expired.
func (h Header) IsExpiry() bool { return h.Deleted && h.Expiry.ID != 0 }

// RetentionExpiryID is the Expiry.ID of the tombstone that replaces a retained one. It is even, and above the ID that GetExpiryID derives from any epoch.
const RetentionExpiryID = 1<<64 - 2

// IsRetentionEnd reports whether h has replaced a retained tombstone.
func (h *Header) IsRetentionEnd() bool { return h.Expiry.ID == RetentionExpiryID }

// EndsRetentionOf reports whether h has replaced the retained tombstone previous, with no record between the two.
func (h *Header) EndsRetentionOf(previous *Header) bool {
	return h.IsRetentionEnd() && previous.IsRetained() && h.Version.Generation-h.Version.Counter == previous.GetOriginalGeneration()
}

// HasDeadline reports whether each replica keeps a deadline for h, once that is saved.
func (h *Header) HasDeadline() bool { return h.Expiry.TTL > 0 || h.IsRetained() }

// IsOverdue reports whether h is a value whose deadline has passed. h must come from a read, which gives the remaining TTL, from a nanosecond on.
func (h *Header) IsOverdue() bool { return h.IsLive() && h.Expiry.TTL == 1 }

// Ending is what the expiry of a record leaves in its tombstone.
type Ending struct {
	ExpiryID     uint64
	FormerOwners FormerOwners
}

// GetEnding returns the Ending of h. An expired value passes on its former owners, and the end of the retention drops them.
func (h *Header) GetEnding() Ending {
	if h.IsRetained() {
		return Ending{ExpiryID: RetentionExpiryID}
	}
	return Ending{h.GetExpiryID(), h.Lineage.FormerOwners}
}

// NewExpiryTombstone returns the record that ends, in generation, one that was written in endedGeneration. Its counter is the
// distance between the two, from which a client of format version 4 tells an expiry from a loss.
func NewExpiryTombstone(generation, endedGeneration uint64, ending Ending) Header {
	version := Version{Generation: generation, Counter: min(generation-endedGeneration, MaxTransactionalCounter)}
	return Header{Version: version, Deleted: true, Expiry: Expiry{ID: ending.ExpiryID}, Lineage: Lineage{FormerOwners: ending.FormerOwners}}
}
