package storage

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
)

// segmentID is twice a log segment's number, or twice a data segment's number
// plus one. A log segment holds commits; a data segment holds only moved values.
type segmentID uint32

const (
	firstLogSegment  segmentID = 2
	firstDataSegment segmentID = 3
	// segmentIDStep separates consecutive segments of one kind.
	segmentIDStep = 2
)

func (id segmentID) isLog() bool { return id%segmentIDStep == 0 }

func (id segmentID) getName() string {
	if id.isLog() {
		return fmt.Sprintf("log-%010d", id/segmentIDStep)
	}
	return fmt.Sprintf("data-%010d", id/segmentIDStep)
}

func parseSegmentName(name string) (segmentID, bool) {
	kind, digits, _ := strings.Cut(name, "-")
	number, err := strconv.ParseUint(digits, 10, 31)
	if err != nil || number == 0 {
		return 0, false
	}
	id := segmentID(number) * segmentIDStep
	if kind == "data" {
		id++
	}
	return id, id.getName() == name
}

type segment struct {
	id segmentID
	// file is nil until the segment gets one, and for a segment that recovery found only references to.
	file *file
	// fileBytes is the size of the file. usedBytes is the most that liveBytes has
	// been for a data segment written since Open, and otherwise fileBytes.
	fileBytes, usedBytes int64
	liveBytes            int64
	// useCount counts the reads and writes that keep the file from being recycled.
	useCount int
	// releaseSequence is a commit at or after the last one that superseded a value here.
	releaseSequence uint64
	// lastEntry is the highest entry number in a log segment.
	lastEntry uint64
	// createdDuring is the log segment that was active when this segment was created.
	createdDuring segmentID
	// cleanAfter delays the cleaning of a segment with an unreadable value.
	cleanAfter time.Duration
}

type segmentTable struct {
	byID map[segmentID]*segment
	// list holds the segments in a deterministic order.
	list      []*segment
	liveBytes int64
	// releasedBytes counts the values superseded since the last maintenance.
	releasedBytes          int64
	isMaintenanceScheduled bool
}

func (t *segmentTable) ensureSegment(id segmentID) *segment {
	found := t.byID[id]
	if found == nil {
		if t.byID == nil {
			t.byID = map[segmentID]*segment{}
		}
		found = &segment{id: id, createdDuring: id}
		t.byID[id], t.list = found, append(t.list, found)
	}
	return found
}

func (t *segmentTable) retainValue(target location, length uint32) {
	t.ensureSegment(target.getSegmentID()).liveBytes += int64(length)
	t.liveBytes += int64(length)
}

func (s *Store) releaseValue(value valueReference, header *record.Header) {
	s.cache.removeValue(value, header.Checksum)
	holder, length := s.segments.byID[value.location.getSegmentID()], header.ValueLength
	holder.liveBytes -= int64(length)
	holder.releaseSequence = s.log.lastSequence
	s.segments.liveBytes -= int64(length)
	s.segments.releasedBytes += int64(length)
	if (holder.liveBytes == 0 && holder != s.log.active) || s.segments.releasedBytes >= s.config.SegmentBytes {
		s.scheduleMaintenance()
	}
}

func (s *Store) endSegmentUse(used *segment) {
	if used.useCount--; used.useCount == 0 && used.liveBytes == 0 {
		s.scheduleMaintenance()
	}
}

// isReclaimable reports whether only its live values keep candidate on the disk.
// A full disk gives up the retained entries that a restart would otherwise rebuild.
func (s *Store) isReclaimable(candidate *segment) bool {
	if !candidate.id.isLog() {
		return candidate != s.cleaner.target
	}
	return candidate.id < s.checkpoints.committed.firstSegment && (candidate.lastEntry <= s.history.truncated || s.space.isFull)
}

// getOldestRetainedSegment bounds the disk space of the retained entries, which
// may be sparse among other operations.
func (s *Store) getOldestRetainedSegment(active segmentID) segmentID {
	count := 2*(s.config.LogRetentionBytes/s.config.SegmentBytes) + 4
	return segmentID(max(0, int64(active)-count*segmentIDStep))
}

// scheduleMaintenance runs runMaintenance once the mutations so far are durable.
func (s *Store) scheduleMaintenance() {
	if !s.segments.isMaintenanceScheduled {
		s.segments.isMaintenanceScheduled = true
		s.runWhenDurable(s.runMaintenance)
	}
}

// runMaintenance recycles empty segments and starts whatever background work is due.
func (s *Store) runMaintenance() {
	s.segments.isMaintenanceScheduled, s.segments.releasedBytes = false, 0
	s.recycleEmptySegments()
	s.manageSpace()
	s.startCheckpointIfDue()
	s.startCleaningIfDue()
}

func (s *Store) recycleEmptySegments() {
	oldestRetained := s.getOldestRetainedSegment(s.log.active.id)
	s.segments.list = slices.DeleteFunc(s.segments.list, func(candidate *segment) bool {
		if candidate.id < oldestRetained {
			s.history.truncateThrough(candidate.lastEntry)
		}
		if candidate.liveBytes > 0 || candidate.useCount > 0 || !s.isReclaimable(candidate) {
			return false
		}
		if candidate.releaseSequence > s.log.durableSequence {
			s.scheduleMaintenance()
			return false
		}
		delete(s.segments.byID, candidate.id)
		s.recycleFile(candidate)
		return true
	})
}
