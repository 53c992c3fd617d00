package storage

import "github.com/helmsgate/ringkv/internal/node/storage/segment"

// scheduleMaintenance runs runMaintenance once the mutations so far are durable.
func (s *Store) scheduleMaintenance() {
	if !s.isMaintenanceScheduled {
		s.isMaintenanceScheduled = true
		s.log.RunWhenDurable(s.runMaintenance)
	}
}

// runMaintenance recycles empty segments and starts whatever background work is due.
func (s *Store) runMaintenance() {
	s.isMaintenanceScheduled = false
	s.recycleEmptySegments()
	s.space.StartNextStep()
	s.checkpoints.startIfDue()
	s.cleaner.startIfDue()
}

func (s *Store) recycleEmptySegments() {
	oldestRetained := s.getOldestRetainedSegment(s.log.GetActive().ID)
	for _, candidate := range s.segments.GetSegments() {
		if candidate.ID < oldestRetained {
			s.history.TruncateThrough(candidate.LastEntry)
		}
	}
	s.segments.RemoveEmpty(s.log.GetDurableSequence(), s.isReclaimable, s.space.RecycleFile)
}

// isReclaimable reports whether only its live values keep candidate on the disk.
// A full disk gives up the retained entries that a restart would otherwise rebuild.
func (s *Store) isReclaimable(candidate *segment.Segment) bool {
	if !candidate.ID.IsLog() {
		return !candidate.IsWriting
	}
	return candidate.ID < s.checkpoints.durable.FirstSegment && (candidate.LastEntry <= s.history.GetTruncated() || s.space.IsFull())
}

// getOldestRetainedSegment bounds the disk space of the retained entries, which
// may be sparse among other operations.
func (s *Store) getOldestRetainedSegment(active segment.ID) segment.ID {
	count := 2*(s.config.LogRetentionBytes/s.config.SegmentBytes) + 4
	return segment.ID(max(0, int64(active)-count*segment.IDStep))
}
