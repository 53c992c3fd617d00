package storage

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/node/storage/segment"
)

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

// logRetention follows the log segments, in order, until they are reclaimable.
type logRetention struct {
	// The segments before nextTruncated retain no entry, and a checkpoint covers those before nextCovered.
	nextTruncated, nextCovered segment.ID
	// covered holds the covered segments that still retain entries.
	covered []*segment.Segment
}

// startRetention classifies the segments that the recovery found.
func (s *Store) startRetention() {
	r := &s.retention
	r.nextCovered = s.checkpoints.durable.FirstSegment
	r.nextTruncated = s.getOldestRetainedSegment(s.log.GetActive().ID)
	for _, found := range s.segments.GetSegments() {
		if found.ID < r.nextTruncated {
			s.history.TruncateThrough(found.LastEntry)
		}
		if !found.ID.IsLog() {
			s.segments.MarkReclaimable(found)
		} else if found.ID < r.nextCovered {
			r.covered = append(r.covered, found)
		}
	}
}

func (s *Store) recycleEmptySegments() {
	r := &s.retention
	for end := s.getOldestRetainedSegment(s.log.GetActive().ID); r.nextTruncated < end; r.nextTruncated += segment.IDStep {
		if old := s.segments.FindSegment(r.nextTruncated); old != nil {
			s.history.TruncateThrough(old.LastEntry)
		}
	}
	for ; r.nextCovered < s.checkpoints.durable.FirstSegment; r.nextCovered += segment.IDStep {
		if covered := s.segments.FindSegment(r.nextCovered); covered != nil {
			r.covered = append(r.covered, covered)
		}
	}
	r.covered = slices.DeleteFunc(r.covered, func(covered *segment.Segment) bool {
		// Before a write has to wait, the disk gives up the retained entries that a restart would otherwise rebuild.
		isReclaimable := covered.LastEntry <= s.history.GetTruncated() || s.space.IsNearlyFull()
		if isReclaimable {
			s.segments.MarkReclaimable(covered)
		}
		return isReclaimable
	})
	s.releaseBlockingPins()
	s.segments.RemoveEmpty(s.log.GetDurableSequence(), s.space.RecycleFile)
}

// getOldestRetainedSegment bounds the disk space of the retained entries, which
// may be sparse among other operations.
func (s *Store) getOldestRetainedSegment(active segment.ID) segment.ID {
	count := 2*(s.config.LogRetentionBytes/s.config.SegmentBytes) + 4
	return segment.ID(max(0, int64(active)-count*segment.IDStep))
}
