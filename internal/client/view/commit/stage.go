package commit

import (
	"iter"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Record is the last record of a key that a stream has sent and the view has not published.
type Record struct {
	record.Record
	// Entry is nil for an absent key.
	Entry *table.Entry
	// StartedRequest is the wire.StreamUpdate.StartedRequest with which the record came.
	StartedRequest uint64
	// IsDiscarded marks a record that is applied already, or must not be.
	IsDiscarded bool

	slot ring.Slot
	// previousInSlot is the index, plus one, of the slot's previous record in the Stage, or zero.
	previousInSlot int
}

// NewRecord returns a Record that shares no memory with saved. decoded is the entry for saved, or nil for an absent key.
func NewRecord(saved *record.Record, slot ring.Slot, decoded *table.Entry, startedRequest uint64) Record {
	invariant.Check((decoded == nil) == saved.Version.IsZero(), "a staged record needs an entry unless its key is absent")
	staged := Record{Record: record.Record{Header: saved.Header}, Entry: decoded, StartedRequest: startedRequest, slot: slot}
	if decoded == nil {
		staged.Key = strings.Clone(saved.Key)
	} else {
		staged.Key, staged.Owner.Name = decoded.GetKey(), decoded.GetOwner()
	}
	return staged
}

// Size is the size of unpublished records.
type Size struct {
	// AddedBytes is about what their publication will add to the view.
	AddedBytes int64
	// MemoryBytes is their memory until then, while the entries that they replace remain.
	MemoryBytes int64
}

func (s *Size) countEntry(published *table.Table, staged *table.Entry, sign int64) {
	if staged != nil && published != nil {
		s.MemoryBytes += sign * staged.GetBytes()
		s.AddedBytes += sign * staged.GetBytes()
		if replaced := published.LookUp(staged.GetKey()).Entry; replaced != nil {
			s.AddedBytes -= sign * replaced.GetBytes()
		}
	}
}

// Stage holds a stream's unpublished records, at most one for each key. Use it only on the loop.
type Stage struct {
	published *table.Table
	records   []Record
	indexes   map[string]int
	// lastInSlot has, for each slot, the index plus one of its last record.
	lastInSlot map[ring.Slot]int
	// parts holds the records of the updates with wire.GroupExtent.HasMoreParts, which count as part of the last update.
	parts           []Record
	size, partsSize Size
}

// NewStage returns an empty Stage for the view with the table published. If that is nil, GetSize stays zero.
func NewStage(published *table.Table) Stage { return Stage{published: published} }

// IsEmpty ignores the parts.
func (s *Stage) IsEmpty() bool { return len(s.records) == 0 }

// HasParts reports whether an update is incomplete.
func (s *Stage) HasParts() bool { return len(s.parts) > 0 }

// GetSize includes the parts.
func (s *Stage) GetSize() Size {
	return Size{s.size.AddedBytes + s.partsSize.AddedBytes, s.size.MemoryBytes + s.partsSize.MemoryBytes}
}

// ListSizes returns the memory of each unpublished value, including the parts, by key.
func (s *Stage) ListSizes() map[string]int64 {
	sizes := map[string]int64{}
	for _, staged := range slices.Concat(s.records, s.parts) {
		if staged.Entry != nil {
			sizes[strings.Clone(staged.Key)] = staged.Entry.GetBytes()
		}
	}
	return sizes
}

// FindRecord returns nil if key is not staged. The result is valid until the next AddRecord.
func (s *Stage) FindRecord(key string) *Record {
	if index, isStaged := s.indexes[key]; isStaged {
		return &s.records[index]
	}
	return nil
}

// AddRecord replaces an earlier record of the key.
func (s *Stage) AddRecord(added Record) {
	switch previous := s.FindRecord(added.Key); {
	case previous == nil:
		if s.indexes == nil {
			s.indexes, s.lastInSlot = map[string]int{}, map[ring.Slot]int{}
		}
		added.previousInSlot = s.lastInSlot[added.slot]
		s.indexes[added.Key], s.records = len(s.records), append(s.records, added)
		s.lastInSlot[added.slot] = len(s.records)
	case added.Entry == nil || added.StartedRequest >= previous.StartedRequest && added.Version.Compare(previous.Version) >= 0:
		s.size.countEntry(s.published, previous.Entry, -1)
		added.previousInSlot = previous.previousInSlot
		*previous = added
	default:
		// A later record has overtaken this large one.
		return
	}
	s.size.countEntry(s.published, added.Entry, 1)
}

// AddPart keeps added until TakeParts.
func (s *Stage) AddPart(added Record) {
	s.partsSize.countEntry(s.published, added.Entry, 1)
	s.parts = append(s.parts, added)
}

// TakeParts removes and returns the parts, oldest first.
func (s *Stage) TakeParts() (parts []Record) {
	parts, s.parts, s.partsSize = s.parts, nil, Size{}
	return parts
}

// ListRecords yields the records in the order of their keys' first arrival.
func (s *Stage) ListRecords(yield func(*Record) bool) {
	for index := 0; index < len(s.records) && yield(&s.records[index]); {
		index++
	}
}

// ListSlot yields the records of slot. The caller may replace them meanwhile.
func (s *Stage) ListSlot(slot ring.Slot) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for next := s.lastInSlot[slot]; next != 0 && yield(&s.records[next-1]); {
			next = s.records[next-1].previousInSlot
		}
	}
}

// TakeRecord returns a copy of staged, which then counts for no size, and is discarded.
func (s *Stage) TakeRecord(staged *Record) (taken Record) {
	s.size.countEntry(s.published, staged.Entry, -1)
	taken, staged.Entry, staged.IsDiscarded = *staged, nil, true
	return taken
}

// RemoveRecords follows their publication, and keeps the parts.
func (s *Stage) RemoveRecords() {
	if s.size = (Size{}); cap(s.records) > 2*record.MaxCommitKeys {
		s.records, s.indexes, s.lastInSlot = nil, nil, nil
		return
	}
	clear(s.records)
	clear(s.indexes)
	clear(s.lastInSlot)
	s.records = s.records[:0]
}
