package ring

// Standby describes a cluster that was formed as a standby, also after its promotion. It is zero for any other.
type Standby struct {
	// IsFollowing means that only record.StandbyWriterName may write. The promotion clears it.
	IsFollowing bool `json:"IsFollowing,omitempty"`
	// FirstGeneration is the lowest generation of any record, and exceeds every generation of the primary. It is zero until a follower has started.
	FirstGeneration uint64 `json:"FirstGeneration,omitempty"`
	// EpochOffset is zero until the promotion. It is part of every later writer epoch, and exceeds every epoch of the primary.
	EpochOffset uint64 `json:"EpochOffset,omitempty"`
}

// IsPromoted reports whether the cluster was a standby, and is none any more.
func (s Standby) IsPromoted() bool { return !s.IsFollowing && s.EpochOffset != 0 }

// Merge returns s with the later decisions in other. No field goes back.
func (s Standby) Merge(other Standby) Standby {
	epochOffset := max(s.EpochOffset, other.EpochOffset)
	return Standby{IsFollowing: s.IsFollowing && epochOffset == 0, FirstGeneration: max(s.FirstGeneration, other.FirstGeneration), EpochOffset: epochOffset}
}
