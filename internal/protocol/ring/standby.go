package ring

import "fmt"

// The generations are divided into blocks. An incarnation never leaves the block of its FirstGeneration, so a recovery or a promotion
// that starts in a later block repeats none of its versions, whatever the lost disks held. Within a block:
//
//	from 0        FirstGeneration after a recovery, at a random offset
//	up to 2^48    FirstGeneration after imports
//	up to 3×2^47  the generations that writers get
//	up to 2^49    a reserve for the expiries and recoveries of the last records, each of which takes one generation
const (
	generationBlockSize = 1 << 49
	maxRecoveryOffset   = 1 << 46
	maxImportOffset     = 1 << 48
	reserveOffset       = 3 << 47

	// GenerationStep separates the generations of a standby from the generations of its primary, also after 7 recoveries of that.
	GenerationStep = 8 * generationBlockSize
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

// IsReservedGeneration reports whether no writer may use generation. A key or a slot reaches that after 9 billion forced acquisitions at the earliest.
func IsReservedGeneration(generation uint64) bool {
	return generation%generationBlockSize >= reserveOffset
}

func (s Standby) checkSkipLimit() error {
	if max(s.FirstGeneration, s.EpochOffset) >= MaxFirstGeneration {
		return fmt.Errorf("recoveries, promotions and imports have raised the generations to %d and the epochs to %d, past the limit of 2^61: restore the cluster into a new one", s.FirstGeneration, s.EpochOffset)
	}
	return nil
}

// DrawImportDistance returns by how much FirstGeneration rises for an import: between minDistance and twice that. It fails if the block has no room for that.
func (s Standby) DrawImportDistance(minDistance, randomNumber uint64) (uint64, error) {
	if s.FirstGeneration%generationBlockSize+2*minDistance > maxImportOffset {
		return 0, fmt.Errorf("imports from other clusters have raised the generations to %d, which leaves no room for another: restore the cluster into a new one", s.FirstGeneration)
	}
	return minDistance + randomNumber%minDistance, s.checkSkipLimit()
}

// DrawRecoveredGeneration returns the FirstGeneration after a recovery. It is random, since both sides of a partition may be recovered.
func (s Standby) DrawRecoveredGeneration(randomNumber uint64) (uint64, error) {
	return (s.FirstGeneration/generationBlockSize+1)*generationBlockSize + randomNumber%maxRecoveryOffset, s.checkSkipLimit()
}

// Merge returns s with the later decisions in other. No field goes back.
func (s Standby) Merge(other Standby) Standby {
	epochOffset := max(s.EpochOffset, other.EpochOffset)
	return Standby{IsFollowing: s.IsFollowing && epochOffset == 0, FirstGeneration: max(s.FirstGeneration, other.FirstGeneration), EpochOffset: epochOffset}
}
