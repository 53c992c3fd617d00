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
	if h.Expiry != (Expiry{}) && (h.Expiry.ID == 0 || h.Expiry.TTL <= 0 || h.Expiry.TTL > MaxTTL) {
		return false
	}
	return !h.HasTimer() || !h.Deleted && (!h.IsEphemeral || h.Owner.Name != "")
}
