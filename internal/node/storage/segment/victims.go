package segment

import (
	"cmp"
	"slices"
)

const (
	// Cleaning starts when reclaimable garbage passes this share of the live
	// bytes, and stops pacing itself at twice that.
	garbagePercent = 40
	// spareGarbagePercent applies instead while the free space exceeds the live
	// bytes. Emptier segments cost fewer moved bytes (journal/decisions/secondary-paths.md).
	spareGarbagePercent = 65
	// A segment whose live share is below 1/sparseDivisor is cleaned at any time:
	// moving its values is cheap, and syncs to a recycled file are faster than to a new one.
	sparseDivisor = 8
	// A batch has at most 1/batchDivisor of the segments, and shares one scan of the index.
	batchDivisor     = 32
	minBatchSegments = 8
)

// SelectVictims returns the segments, among those that isReclaimable accepts, whose cleaning frees the
// most, for longest, for each byte moved. active is the active log segment.
func (s *Space) SelectVictims(active ID, isReclaimable func(*Segment) bool) (victims []*Segment, isUrgent bool) {
	table, now := s.table, s.executor.Loop.Now()
	var garbageBytes int64
	for _, candidate := range table.list {
		// Below 1/16 of garbage, the padding of the copy could cancel the gain.
		if garbage := candidate.UsedBytes - candidate.LiveBytes; candidate.LiveBytes > 0 && garbage > candidate.UsedBytes/16 &&
			candidate.CleanAfter <= now && isReclaimable(candidate) {
			victims = append(victims, candidate)
			garbageBytes += garbage
		}
	}
	limitPercent := int64(garbagePercent)
	if s.freeBytes > table.liveBytes {
		limitPercent = spareGarbagePercent
	}
	limitBytes := table.liveBytes*limitPercent/100 + table.segmentBytes
	isUrgent = s.isFull || garbageBytes > 2*limitBytes+minPoolLimit*table.segmentBytes
	if garbageBytes <= limitBytes && !s.isFull {
		victims = slices.DeleteFunc(victims, func(candidate *Segment) bool { return candidate.LiveBytes > candidate.UsedBytes/sparseDivisor })
		// A scan of a large index is not worth a few segments.
		if len(victims) < len(table.list)/(4*batchDivisor) {
			return nil, false
		}
	}
	getScore := func(candidate *Segment) float64 {
		age := float64(1 + active - candidate.CreatedDuring)
		if s.isFull {
			age = 1
		}
		return age * float64(candidate.UsedBytes-candidate.LiveBytes) / float64(candidate.LiveBytes)
	}
	slices.SortFunc(victims, func(a, b *Segment) int {
		return cmp.Or(cmp.Compare(getScore(b), getScore(a)), cmp.Compare(a.ID, b.ID))
	})
	return victims[:min(len(victims), max(minBatchSegments, len(table.list)/batchDivisor))], isUrgent
}
