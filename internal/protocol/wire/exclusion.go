package wire

// Exclusion is the durable state of a controller replica in its agreement with a second one to ignore the third.
type Exclusion struct {
	ReplicaID uint64 `json:"ReplicaID"`
	// Number never falls. Under one number, an exclusion is in force, then withdrawn, and then ended.
	// Zero marks an offer, which is not durable: the envelope's sender would now agree to ignore ExcludedID.
	Number uint64 `json:"Number"`
	// ExcludedID is the replica that ReplicaID ignores, or zero once the exclusion has ended.
	ExcludedID uint64 `json:"ExcludedID"`
	// IsWithdrawn says that ReplicaID no longer relies on the exclusion, and keeps it only for the second replica.
	IsWithdrawn bool `json:"IsWithdrawn"`
}

// ExtendedRaftEnvelope is a RaftEnvelope with its Exclusions.
type ExtendedRaftEnvelope struct{ RaftEnvelope }

// Transcode implements Message.
func (m *ExtendedRaftEnvelope) Transcode(c *Codec) {
	m.transcodeLeadingFields(c)
	List(c, &m.Exclusions, func(c *Codec, exclusion *Exclusion) {
		Integer(c, &exclusion.ReplicaID)
		Integer(c, &exclusion.Number)
		Integer(c, &exclusion.ExcludedID)
		c.Flags(&exclusion.IsWithdrawn)
	})
	m.transcodeRestartIDs(c)
}
