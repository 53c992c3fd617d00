package segment

import (
	"cmp"
	"math/bits"
	"slices"
)

const (
	// Cleaning starts when the garbage passes this share of the live bytes.
	garbagePercent = 40
	// spareGarbagePercent applies instead while the free space exceeds the live
	// bytes. Emptier segments cost fewer moved bytes (journal/decisions/secondary-paths.md).
	spareGarbagePercent = 65
	// Garbage of up to 1/spareSpaceDivisor of the free space may exceed either share. See journal/decisions/cpu-per-write.md.
	spareSpaceDivisor = 32
	// A segment whose live share is below 1/sparseDivisor is cleaned at any time:
	// moving its values is cheap, and syncs to a recycled file are faster than to a new one.
	sparseDivisor = 8
	// A batch has at most 1/batchDivisor of the segments, and shares one scan of the index.
	batchDivisor     = 32
	minBatchSegments = 8
	// maxCleaningSteps is the highest result of GetCleaningStepCount.
	maxCleaningSteps = 8
	// One unit of backlog is 1/backlogDivisor of the live bytes, plus half a segment.
	backlogDivisor = 256
	// A further step takes 1/freeSpaceDivisor of the free space, up to maxSpareUnitSegments, if that is more than a unit.
	// A busy node with little data would otherwise clean in bursts of all steps, which delay its syncs (journal/decisions/utilization.md).
	freeSpaceDivisor, maxSpareUnitSegments = 128, 8
	// The cleaner keeps headroomUnits of space available, whatever the share of garbage.
	headroomUnits = 2 * maxCleaningSteps
	// filterBytesPerVictim makes about that many tests of other segments take one search.
	filterBytesPerVictim = 32
)

func (s *Space) getBacklogUnitBytes() int64 {
	return s.table.liveBytes/backlogDivisor + s.table.segmentBytes/2
}

// GetSpareGarbageBytes returns the garbage that needs no cleaning, however little data the store has.
func (s *Space) GetSpareGarbageBytes() int64 {
	return min(s.spareGarbageBytes, s.freeBytes/spareSpaceDivisor)
}

// getBacklogBytes returns the garbage that must be reclaimed now: what exceeds the limit, or else what restores the headroom.
func (s *Space) getBacklogBytes() int64 {
	table, limitPercent := s.table, int64(garbagePercent)
	if s.isFull {
		return table.garbageBytes
	}
	if s.freeBytes > table.liveBytes {
		limitPercent = spareGarbagePercent
	}
	limitBytes := max(table.liveBytes*limitPercent/100+table.segmentBytes, s.GetSpareGarbageBytes())
	return max(0, table.garbageBytes-limitBytes, min(table.garbageBytes, s.getMissingHeadroomBytes()))
}

func (s *Space) getMissingHeadroomBytes() int64 {
	availableBytes := s.freeBytes + int64(len(s.pool)+len(s.discarded)-reserveFileCount)*s.table.segmentBytes
	return headroomUnits*s.getBacklogUnitBytes() - availableBytes
}

// IsNearlyFull reports that the disk is full, or lacks the space that the cleaner keeps available.
func (s *Space) IsNearlyFull() bool { return s.IsFull() || s.getMissingHeadroomBytes() > 0 }

// GetCleaningStepCount returns how many steps the cleaner may have in flight: one, and one more for each unit of backlog.
// For example, beside 100 GB of values, it reaches 8 at 2.8 GB of garbage past the limit, or at 3.6 GB of available space.
// The steps together hold at most one segment, which a full disk has in its reserve.
func (s *Space) GetCleaningStepCount() int64 {
	limit := max(1, min(maxCleaningSteps, s.table.segmentBytes/s.table.stepBytes))
	if s.isFull {
		return limit
	}
	unitBytes := max(s.getBacklogUnitBytes(), min(s.freeBytes/freeSpaceDivisor, maxSpareUnitSegments*s.table.segmentBytes))
	return min(limit, 1+s.getBacklogBytes()/unitBytes)
}

// IsCleaningDue reports, in constant time, whether a call of SelectVictims is worth its scan of the index.
func (s *Space) IsCleaningDue() bool {
	return s.getBacklogBytes() > 0 || s.table.sparseCount >= max(1, len(s.table.list)/(4*batchDivisor))
}

// Victims is the set of segments that the cleaner empties in one batch.
type Victims struct {
	ids map[ID]bool
	// filter is indexed by the low bits of an ID, and spares most calls of Contains a search of ids.
	filter []bool
}

// IsEmpty reports whether the set has no segment.
func (v *Victims) IsEmpty() bool { return len(v.ids) == 0 }

// Contains reports whether the segment with id is in the set.
func (v *Victims) Contains(id ID) bool { return v.filter[int(id)&(len(v.filter)-1)] && v.ids[id] }

type candidate struct {
	id    ID
	score float64
}

// selectBest sorts candidates, and returns the count best ones.
func selectBest(candidates []candidate, count int) *Victims {
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(a.id, b.id)) })
	victims := &Victims{ids: map[ID]bool{}, filter: make([]bool, filterBytesPerVictim<<bits.Len(uint(count)))}
	for _, selected := range candidates[:min(len(candidates), count)] {
		victims.ids[selected.id], victims.filter[int(selected.id)&(len(victims.filter)-1)] = true, true
	}
	return victims
}

// SelectVictims passes to done the segments whose cleaning frees the most, for longest, for each byte moved.
// active is the active log segment. It scores the segments in short steps, and sorts them off the loop.
//
// movesLogBytes is what the log would take for the moves of all values. Unless the disk is full, a segment whose moves would log more than it frees
// waits for spareGarbagePercent. For example, the move of a value of 40 bytes logs about 150, which only a later checkpoint frees.
func (s *Space) SelectVictims(active ID, movesLogBytes int64, done func(*Victims)) {
	acceptsOnlySparse, now := s.getBacklogBytes() == 0, s.executor.Loop.Now()
	minGarbagePercent := min(spareGarbagePercent, 100*movesLogBytes/max(1, s.table.liveBytes))
	var parts [][]candidate
	s.table.ScanSegments(func(segments []*Segment, next func()) {
		var part []candidate
		for _, listed := range segments {
			if listed.getGarbageBytes() == 0 || listed.CleanAfter > now || acceptsOnlySparse && !listed.isSparse() {
				continue
			}
			score := float64(listed.getGarbageBytes()) / float64(listed.LiveBytes)
			if !s.isFull {
				if 100*listed.getGarbageBytes() < minGarbagePercent*listed.LiveBytes {
					continue
				}
				score *= float64(1 + max(active, listed.CreatedDuring) - listed.CreatedDuring)
			}
			part = append(part, candidate{listed.ID, score})
		}
		parts = append(parts, part)
		s.executor.RunAfter(0, next)
	}, func() {
		var victims *Victims
		count := max(minBatchSegments, len(s.table.list)/batchDivisor)
		s.executor.RunWork(func() error {
			victims = selectBest(slices.Concat(parts...), count)
			return nil
		}, func(error) { done(victims) })
	})
}
