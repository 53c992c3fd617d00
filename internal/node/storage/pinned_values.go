package storage

import (
	"slices"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// segmentPins is a set of segments, each of which it keeps from reuse.
type segmentPins struct {
	segments []*segment.Segment
	isPinned map[segment.ID]bool
}

func (p *segmentPins) pinValue(s *Store, reference index.ValueReference) {
	for _, location := range [...]segment.Location{reference.Location, reference.AnchorLocation} {
		if id := location.GetSegmentID(); location != 0 && !p.isPinned[id] {
			if p.isPinned == nil {
				p.isPinned = map[segment.ID]bool{}
			}
			pinned := s.segments.FindSegment(id)
			s.segments.BeginUse(pinned)
			p.segments, p.isPinned[id] = append(p.segments, pinned), true
		}
	}
}

// needsPinnedSpace reports whether writes need the disk space of overwritten values.
func (s *Store) needsPinnedSpace() bool {
	return s.space.IsFull() || s.space.GetFreeBytes() < snapshotFreeSegmentCount*s.config.SegmentBytes
}

func (p *segmentPins) unpinAll(s *Store) {
	for _, pinned := range p.segments {
		s.segments.EndUse(pinned)
	}
	*p = segmentPins{}
}

// PinnedValues keeps the values of a list of records readable after their keys have changed.
type PinnedValues interface {
	// ReadValues is [Store.ReadValues] for records, which are the elements of the list from firstIndex on.
	ReadValues(firstIndex int, records []record.Record, done func(errors []error))
	// GetBytes returns the memory that the values take.
	GetBytes() int
	// Release frees the values. Reads that are under way complete.
	Release()
}

type pinnedValues struct {
	store *Store
	// references is parallel to the list. It is nil after Release.
	references []index.ValueReference
	pins       segmentPins
}

// PinValues keeps the values of records, which are results of [Store.PeekSaved] that are still valid, on the disk. It clears
// their Value. If writes need a segment that only these values keep, later reads fail.
func (s *Store) PinValues(records []record.Record) PinnedValues {
	pinned := &pinnedValues{store: s, references: make([]index.ValueReference, len(records))}
	var held heldValue
	for position := range records {
		saved := &records[position]
		if saved.Value = nil; saved.ValueLength > 0 && s.lookUpValue(saved.Key, saved.Version, &held) {
			pinned.references[position] = held.reference
			pinned.pins.pinValue(s, held.reference)
		}
	}
	s.pinnedValues = append(s.pinnedValues, pinned)
	return pinned
}

func (s *Store) releaseBlockingPins() {
	// Each release removes itself from the list.
	for _, pinned := range slices.Backward(s.pinnedValues) {
		if s.needsPinnedSpace() && slices.ContainsFunc(pinned.pins.segments, func(kept *segment.Segment) bool { return kept.LiveBytes == 0 }) {
			pinned.Release()
		}
	}
}

func (p *pinnedValues) ReadValues(firstIndex int, records []record.Record, done func(errors []error)) {
	position := -1
	p.store.readValues(records, false, func(_ string, _ record.Version, held *heldValue) bool {
		if position++; p.references == nil {
			return false
		}
		*held = heldValue{records[position].Header, p.references[firstIndex+position]}
		return true
	}, done)
}

func (p *pinnedValues) GetBytes() int {
	return len(p.references) * int(unsafe.Sizeof(index.ValueReference{}))
}

func (p *pinnedValues) Release() {
	p.store.pinnedValues = slices.DeleteFunc(p.store.pinnedValues, func(other *pinnedValues) bool { return other == p })
	p.references = nil
	p.pins.unpinAll(p.store)
}
