package wire

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// ExpiringKey is one key of an [ExpiryProposal].
type ExpiringKey struct {
	Key string
	// Generation is promised first, and then becomes the tombstone's generation.
	Generation uint64
	// Version and Ending describe the value or the retained tombstone that has expired.
	Version record.Version
	record.Ending
	// IsTransactional needs FormatVersion6. A promise then also confirms Version, as QueryConfirm does.
	IsTransactional bool
}

// ExpiryProposal is a [Proposal] that runs one phase for many keys of a range. A Vote in an
// Exchange answers it, and accepts it for all keys or for none.
type ExpiryProposal struct {
	ID, PreviousID, RangeEpoch uint64
	// LogEpoch identifies the origin's process.
	LogEpoch  uint64
	IsPromise bool
	Keys      []ExpiringKey
}

// Transcode implements Message.
func (m *ExpiryProposal) Transcode(c *Codec) {
	Integer(c, &m.ID)
	Integer(c, &m.PreviousID)
	Integer(c, &m.RangeEpoch)
	Integer(c, &m.LogEpoch)
	hasKeyFlags := slices.ContainsFunc(m.Keys, func(expiring ExpiringKey) bool { return expiring.IsTransactional })
	c.Flags(&m.IsPromise, &hasKeyFlags)
	List(c, &m.Keys, func(c *Codec, expiring *ExpiringKey) {
		c.Key(&expiring.Key)
		Integer(c, &expiring.Generation)
		c.Version(&expiring.Version)
		if Integer(c, &expiring.ExpiryID); hasKeyFlags {
			c.Flags(&expiring.IsTransactional)
		}
	})
	if c.HasRequiredFields(slices.ContainsFunc(m.Keys, func(expiring ExpiringKey) bool { return !expiring.FormerOwners.IsEmpty() })) {
		for index := range m.Keys {
			lineage := record.Lineage{FormerOwners: m.Keys[index].FormerOwners}
			if c.transcodeLineage(&lineage); c.isDecoding {
				m.Keys[index].FormerOwners = lineage.FormerOwners
			}
		}
	}
}
