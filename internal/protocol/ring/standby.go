package ring

import "fmt"

const (
	// GenerationStep separates the generations of a standby from the generations of its primary. One key would need 300 billion forced acquisitions to cross it.
	GenerationStep = 1 << 52
	// MaxFirstGeneration keeps the counter of a recovered version, which includes a generation, below the counter of a copy. It allows 512 promotions in a row.
	MaxFirstGeneration = 1 << 61
)

// Standby describes a cluster that was formed as a standby, also after its promotion.
// In any other it is zero, until an import from another cluster or a recovery makes the versions skip.
type Standby struct {
	// IsFollowing means that only record.StandbyWriterName may write. The promotion clears it.
	IsFollowing bool `json:"IsFollowing,omitempty"`
	// FirstGeneration is the lowest generation of any record, and exceeds every generation of the primary. It is zero until a follower has started.
	FirstGeneration uint64 `json:"FirstGeneration,omitempty"`
	// EpochOffset is zero until the promotion. It is part of every later writer epoch, and exceeds every epoch of the primary.
	// An import from another cluster raises it too, and makes it odd in a cluster that was never a standby.
	EpochOffset uint64 `json:"EpochOffset,omitempty"`
}

// IsPromoted reports whether the cluster was a standby, and is none any more.
func (s Standby) IsPromoted() bool {
	return !s.IsFollowing && s.EpochOffset != 0 && s.EpochOffset%2 == 0
}

// DrawSkipDistance returns by how much FirstGeneration rises in a skip: between minDistance and twice that. It fails once that or EpochOffset is too high for a skip.
func (s Standby) DrawSkipDistance(minDistance, randomNumber uint64) (uint64, error) {
	if max(s.FirstGeneration, s.EpochOffset) >= MaxFirstGeneration {
		return 0, fmt.Errorf("recoveries, promotions and imports have raised the generations to %d and the epochs to %d, past the limit of 2^61: restore the cluster into a new one", s.FirstGeneration, s.EpochOffset)
	}
	return minDistance + randomNumber%minDistance, nil
}

// Merge returns s with the later decisions in other. No field goes back.
func (s Standby) Merge(other Standby) Standby {
	epochOffset := max(s.EpochOffset, other.EpochOffset)
	return Standby{IsFollowing: s.IsFollowing && epochOffset == 0, FirstGeneration: max(s.FirstGeneration, other.FirstGeneration), EpochOffset: epochOffset}
}
