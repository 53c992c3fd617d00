package segment

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const recentSegmentCount = 256

// Table holds the segments, and counts the live bytes of each.
type Table struct {
	segmentBytes, stepBytes int64
	onGarbage               func()

	byID map[ID]*Segment
	// recent is a direct-mapped cache of byID, which every write would search twice.
	recent [recentSegmentCount]*Segment
	// list holds the segments in a deterministic order.
	list      []*Segment
	liveBytes int64
	// releasedBytes counts the values superseded since the last RemoveEmpty.
	releasedBytes int64
}

// NewTable returns an empty table. It calls onGarbage when a segment may have become empty or worth cleaning.
func NewTable(segmentBytes, blockBytes int64, onGarbage func()) *Table {
	return &Table{
		segmentBytes: segmentBytes, stepBytes: datadir.AlignUp(min(256<<10, segmentBytes/4), blockBytes),
		onGarbage: onGarbage, byID: map[ID]*Segment{},
	}
}

// GetSegmentBytes returns the size of a new segment.
func (t *Table) GetSegmentBytes() int64 { return t.segmentBytes }

// GetStepBytes returns the size of one paced background read or write. A sync waits behind at most one of them.
func (t *Table) GetStepBytes() int64 { return t.stepBytes }

// GetLiveBytes returns the size of all held values.
func (t *Table) GetLiveBytes() int64 { return t.liveBytes }

// GetSegments returns all segments, in the order of their addition. The caller must not change the slice.
func (t *Table) GetSegments() []*Segment { return t.list }

// FindSegment returns the segment with id, or nil.
func (t *Table) FindSegment(id ID) *Segment {
	cached := &t.recent[id%recentSegmentCount]
	if *cached == nil || (*cached).ID != id {
		*cached = t.byID[id]
	}
	return *cached
}

// EnsureSegment returns the segment with id, which it adds, without a file, if it is absent.
func (t *Table) EnsureSegment(id ID) *Segment {
	found := t.FindSegment(id)
	if found == nil {
		found = &Segment{ID: id, CreatedDuring: id}
		t.byID[id], t.list = found, append(t.list, found)
	}
	return found
}

// RetainValues counts length more live bytes in the segment with id.
func (t *Table) RetainValues(id ID, length int64) {
	t.EnsureSegment(id).LiveBytes += length
	t.liveBytes += length
}

// ReleaseValue counts length bytes of the segment with id as garbage, once the frame with sequence is durable.
func (t *Table) ReleaseValue(id ID, length int64, sequence uint64) {
	holder := t.FindSegment(id)
	holder.LiveBytes -= length
	holder.releaseSequence = sequence
	t.liveBytes -= length
	t.releasedBytes += length
	invariant.Check(holder.LiveBytes >= 0, "a segment has negative live bytes")
	if (holder.LiveBytes == 0 && !holder.IsWriting) || t.releasedBytes >= t.segmentBytes {
		t.onGarbage()
	}
}

// BeginUse keeps the file of used from being recycled until EndUse.
func (t *Table) BeginUse(used *Segment) { used.useCount++ }

// EndUse undoes one BeginUse.
func (t *Table) EndUse(used *Segment) {
	invariant.Check(used.useCount > 0, "a segment's use ended twice")
	if used.useCount--; used.useCount == 0 && used.LiveBytes == 0 {
		t.onGarbage()
	}
}

// RemoveEmpty passes to recycle the segments that isReclaimable accepts, that have no live
// value and no user, and that the frames up to durableSequence emptied.
func (t *Table) RemoveEmpty(durableSequence uint64, isReclaimable func(*Segment) bool, recycle func(*Segment)) {
	t.releasedBytes = 0
	t.list = slices.DeleteFunc(t.list, func(candidate *Segment) bool {
		if candidate.LiveBytes > 0 || candidate.useCount > 0 || !isReclaimable(candidate) {
			return false
		}
		if candidate.releaseSequence > durableSequence {
			t.onGarbage()
			return false
		}
		invariant.Check(!candidate.IsWriting, "a segment that is being written was recycled")
		delete(t.byID, candidate.ID)
		t.recent[candidate.ID%recentSegmentCount] = nil
		recycle(candidate)
		return true
	})
}
