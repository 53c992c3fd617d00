package segment

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const (
	recentSegmentCount = 256
	// ScanStepSegments is the most segments that one step of a scan visits.
	ScanStepSegments = 256
)

// Table holds the segments, and counts the live bytes of each. It keeps its totals up to date, so that no
// method visits every segment.
type Table struct {
	segmentBytes, stepBytes int64
	onGarbage               func()

	byID map[ID]*Segment
	// recent is a direct-mapped cache of byID, which every write would search twice.
	recent [recentSegmentCount]*Segment
	// list holds the segments in a deterministic order.
	list      []*Segment
	liveBytes int64
	// garbageBytes is the sum of getGarbageBytes, and sparseCount counts the sparse segments among those with garbage.
	garbageBytes int64
	sparseCount  int
	// emptied holds the reclaimable segments that have had no live value since the last RemoveEmpty.
	emptied []*Segment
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

// GetSegments returns all segments, in the order of their addition until one is removed. The caller must not change the slice.
func (t *Table) GetSegments() []*Segment { return t.list }

// ScanSegments passes all segments to visit, ScanStepSegments at a time, and then runs done. visit must not keep the slice,
// and calls next to continue. A segment that is added meanwhile may be omitted, and one may be passed twice.
func (t *Table) ScanSegments(visit func(segments []*Segment, next func()), done func()) {
	// A removal moves the last segment forward, so a backward scan misses none.
	end := len(t.list)
	var next func()
	next = func() {
		if end = min(end, len(t.list)); end == 0 {
			done()
			return
		}
		segments := t.list[max(0, end-ScanStepSegments):end]
		end -= len(segments)
		visit(segments, next)
	}
	next()
}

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
		found = &Segment{ID: id, CreatedDuring: id, position: len(t.list)}
		t.byID[id], t.list = found, append(t.list, found)
	}
	return found
}

// countGarbage adds holder to the totals, or with a sign of -1 removes it.
func (t *Table) countGarbage(holder *Segment, sign int) {
	if garbageBytes := holder.getGarbageBytes(); garbageBytes > 0 {
		t.garbageBytes += int64(sign) * garbageBytes
		if holder.isSparse() {
			t.sparseCount += sign
		}
	}
}

func (t *Table) addLiveBytes(holder *Segment, length int64) {
	t.countGarbage(holder, -1)
	holder.LiveBytes += length
	t.liveBytes += length
	t.countGarbage(holder, 1)
	if holder.LiveBytes == 0 && holder.isReclaimable && !holder.isEmptied {
		holder.isEmptied, t.emptied = true, append(t.emptied, holder)
	}
}

// MarkReclaimable says that from now on only its live values and its users keep released on the disk. Its UsedBytes must not change afterwards.
func (t *Table) MarkReclaimable(released *Segment) {
	invariant.Check(!released.isReclaimable && !released.IsWriting, "a segment was marked reclaimable twice, or while it is being written")
	released.isReclaimable = true
	t.countGarbage(released, 1)
	t.addLiveBytes(released, 0)
}

// RetainValues counts length more live bytes in the segment with id.
func (t *Table) RetainValues(id ID, length int64) { t.addLiveBytes(t.EnsureSegment(id), length) }

// ReleaseValue counts length bytes of the segment with id as garbage, once the frame with sequence is durable.
func (t *Table) ReleaseValue(id ID, length int64, sequence uint64) {
	holder := t.FindSegment(id)
	t.addLiveBytes(holder, -length)
	holder.releaseSequence = sequence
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

// RemoveEmpty passes to recycle the reclaimable segments that have no live
// value and no user, and that the frames up to durableSequence emptied.
func (t *Table) RemoveEmpty(durableSequence uint64, recycle func(*Segment)) {
	t.releasedBytes = 0
	t.emptied = slices.DeleteFunc(t.emptied, func(empty *Segment) bool {
		switch {
		case empty.LiveBytes > 0:
			empty.isEmptied = false
			return true
		case empty.useCount > 0:
			return false
		case empty.releaseSequence > durableSequence:
			t.onGarbage()
			return false
		}
		last := len(t.list) - 1
		t.list[last].position = empty.position
		t.list[empty.position] = t.list[last]
		t.list = slices.Delete(t.list, last, last+1)
		delete(t.byID, empty.ID)
		t.recent[empty.ID%recentSegmentCount] = nil
		recycle(empty)
		return true
	})
}
