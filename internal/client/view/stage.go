package view

import (
	"fmt"
	"iter"
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// stagedRecord is the last record of a key that a stream has sent and the view has not published.
type stagedRecord struct {
	record.Record
	// decoded is nil for an absent key.
	decoded        *entry
	startedRequest uint64
	slot           ring.Slot
	// previousInSlot is the index, plus one, of the slot's previous record in the stage, or zero.
	previousInSlot int
	isDiscarded    bool
}

// newStagedRecord copies saved, which has its value and may be borrowed memory. decoded, unless nil, is the entry for it.
func (p *partition) newStagedRecord(saved *record.Record, decoded *entry, startedRequest uint64) (staged stagedRecord, err error) {
	slot := ring.HashKey(saved.Key)
	if !p.route.span.Contains(slot) {
		return staged, fmt.Errorf("key %q is outside the slots %v of its stream", saved.Key, p.route.span)
	}
	if p.refusesExpansion(saved) {
		return staged, ErrFull
	}
	if decoded == nil && !saved.Version.IsZero() {
		if decoded, err = newRecordEntry(saved, p.view.recordFlags); err != nil {
			return staged, err
		}
	}
	staged = stagedRecord{Record: record.Record{Header: saved.Header}, decoded: decoded, startedRequest: startedRequest, slot: slot}
	if decoded == nil {
		staged.Key = strings.Clone(saved.Key)
	} else {
		staged.Key, staged.Owner.Name = decoded.getKey(), decoded.getOwner()
	}
	return staged, nil
}

// stagedSize is the size of unpublished records. It stays zero in a view without Options.MaxBytes.
type stagedSize struct {
	// addedBytes is about what their publication will add to the view.
	addedBytes int64
	// memoryBytes is their memory until then, while the entries that they replace remain.
	memoryBytes int64
}

func (s *stagedSize) countEntry(v *View, staged *entry, sign int64) {
	if staged != nil && v.options.MaxBytes > 0 {
		s.memoryBytes += sign * staged.getBytes()
		s.addedBytes += sign * staged.getBytes()
		if replaced := v.table.lookUp(staged.getKey()).entry; replaced != nil {
			s.addedBytes -= sign * replaced.getBytes()
		}
	}
}

// getStagedSize includes the parts of an incomplete update.
func (s *stream) getStagedSize() stagedSize {
	return stagedSize{s.stage.size.addedBytes + s.parts.size.addedBytes, s.stage.size.memoryBytes + s.parts.size.memoryBytes}
}

// stage holds a stream's unpublished records, at most one for each key.
type stage struct {
	records []stagedRecord
	indexes map[string]int
	// lastInSlot has, for each slot, the index plus one of its last record.
	lastInSlot map[ring.Slot]int
	size       stagedSize
}

func (s *stage) isEmpty() bool { return len(s.records) == 0 }

// findRecord returns nil if key is not staged. The result is valid until the next addRecord.
func (s *stage) findRecord(key string) *stagedRecord {
	if index, isStaged := s.indexes[key]; isStaged {
		return &s.records[index]
	}
	return nil
}

func (s *stage) addRecord(v *View, added stagedRecord) {
	switch previous := s.findRecord(added.Key); {
	case previous == nil:
		if s.indexes == nil {
			s.indexes, s.lastInSlot = map[string]int{}, map[ring.Slot]int{}
		}
		added.previousInSlot = s.lastInSlot[added.slot]
		s.indexes[added.Key], s.records = len(s.records), append(s.records, added)
		s.lastInSlot[added.slot] = len(s.records)
	case added.decoded == nil || added.startedRequest >= previous.startedRequest && added.Version.Compare(previous.Version) >= 0:
		s.size.countEntry(v, previous.decoded, -1)
		added.previousInSlot = previous.previousInSlot
		*previous = added
	default:
		// A later record has overtaken this large one.
		return
	}
	s.size.countEntry(v, added.decoded, 1)
}

// listSlot yields the records of slot. The caller may replace them meanwhile.
func (s *stage) listSlot(slot ring.Slot) iter.Seq[*stagedRecord] {
	return func(yield func(*stagedRecord) bool) {
		for next := s.lastInSlot[slot]; next != 0 && yield(&s.records[next-1]); {
			next = s.records[next-1].previousInSlot
		}
	}
}

func (s *stage) removeAll() {
	if cap(s.records) > 2*record.MaxCommitKeys {
		*s = stage{}
		return
	}
	clear(s.records)
	clear(s.indexes)
	clear(s.lastInSlot)
	s.records, s.size = s.records[:0], stagedSize{}
}
