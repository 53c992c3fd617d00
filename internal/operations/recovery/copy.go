// Package recovery is the operator's side of ringkv recover --accept-data-loss. It chooses one source for each range without a quorum,
// saves what the other copies hold beyond it, and withholds the keys that they may have deleted. Nodes keep no state for any of that.
//
// Copies are never merged, because an absent key may be either deleted or lost. journal/decisions/recovery-sources.md has the reasons.
package recovery

import (
	"context"
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// DiskReader reads the data directory of one node. admin.Disk implements it.
type DiskReader interface {
	ListPage(ctx context.Context, start wire.ScanPosition, lastSlot ring.Slot) (*wire.ListCopyReply, error)
	ReadRecords(ctx context.Context, keys []wire.KeyVersion) ([]wire.CopiedRecord, error)
}

// CopyKind says what a copy can be relied on for. A higher kind includes the guarantees of the lower ones.
type CopyKind int

const (
	// Incomplete is a damaged or outdated disk, or a learner. It may lack any key and any floor.
	Incomplete CopyKind = iota
	// FormerVoter is an undamaged disk that no longer follows the range. Each of its purges has raised a slot's floor.
	FormerVoter
	// UnverifiedVoter has every tombstone that another node has purged, unless its disk was restored from an old copy.
	UnverifiedVoter
	// VerifiedVoter is known not to have been restored.
	VerifiedVoter
)

// String returns the description in a plan.
func (k CopyKind) String() string {
	return [...]string{"an incomplete copy", "a former voter", "an unverified voter", "a voter"}[k]
}

// Copy is what one running node holds of one range.
type Copy struct {
	DiskReader `json:"-"`
	Node       ring.NodeID `json:"node"`
	Address    string      `json:"address"`
	DiskID     uint64      `json:"disk_id,string"`
	Kind       CopyKind    `json:"kind"`
}

// slotCursor reads the slots of one copy in order.
type slotCursor struct {
	reader   DiskReader
	lastSlot ring.Slot
	next     wire.ScanPosition
	// buffered holds the unreturned slots before next. The last one is incomplete if it is the slot of next.
	buffered []wire.ListedSlot
}

func newSlotCursor(reader DiskReader, span ring.Span) *slotCursor {
	return &slotCursor{reader: reader, lastSlot: span.Last, next: wire.ScanPosition{Slot: uint32(span.First)}}
}

// peekSlot returns the next slot with a key or a floor, whole, or nil at the end.
func (c *slotCursor) peekSlot(ctx context.Context) (*wire.ListedSlot, error) {
	for c.next.Slot <= uint32(c.lastSlot) && (len(c.buffered) == 0 || uint32(c.buffered[0].Slot) == c.next.Slot) {
		page, err := c.reader.ListPage(ctx, c.next, c.lastSlot)
		if err != nil {
			return nil, err
		}
		for _, listed := range page.Slots {
			if last := len(c.buffered) - 1; last >= 0 && c.buffered[last].Slot == listed.Slot {
				c.buffered[last].Floor, c.buffered[last].Keys = listed.Floor, append(c.buffered[last].Keys, listed.Keys...)
			} else {
				c.buffered = append(c.buffered, listed)
			}
		}
		c.next = page.Next
	}
	if len(c.buffered) == 0 {
		return nil, nil //nolint:nilnil // The end is no error.
	}
	return &c.buffered[0], nil
}

// slotStates is one slot in several copies. Its slices are indexed like the copies.
type slotStates struct {
	floors []uint64
	// states has the zero State where a copy lacks the key.
	states map[string][]record.State
}

func (s *slotStates) listKeys() []string { return slices.Sorted(maps.Keys(s.states)) }

// visitSlots passes each slot of span that has a key or a floor in one of copies to visit, in order. It holds the headers of about one slot in memory.
func visitSlots(ctx context.Context, span ring.Span, copies []Copy, visit func(*slotStates) error) error {
	cursors, heads := make([]*slotCursor, len(copies)), make([]*wire.ListedSlot, len(copies))
	for index := range copies {
		cursors[index] = newSlotCursor(copies[index], span)
	}
	for {
		slot := ring.SlotCount
		for index, cursor := range cursors {
			var err error
			if heads[index], err = cursor.peekSlot(ctx); err != nil {
				return err
			} else if heads[index] != nil {
				slot = min(slot, int(heads[index].Slot))
			}
		}
		if slot == ring.SlotCount {
			return nil
		}
		merged := slotStates{floors: make([]uint64, len(copies)), states: map[string][]record.State{}}
		for index, head := range heads {
			if head == nil || int(head.Slot) != slot {
				continue
			}
			merged.floors[index], cursors[index].buffered = head.Floor, cursors[index].buffered[1:]
			for _, listed := range head.Keys {
				if merged.states[listed.Key] == nil {
					merged.states[listed.Key] = make([]record.State, len(copies))
				}
				merged.states[listed.Key][index] = record.State{Saved: listed.Saved, Pending: listed.Pending}
			}
		}
		if err := visit(&merged); err != nil {
			return err
		}
	}
}

// holdsSpan reports whether reader has a key in span or, if countsFloors, a floor, which is all that remains of deleted keys.
func holdsSpan(ctx context.Context, reader DiskReader, span ring.Span, countsFloors bool) (bool, error) {
	for cursor := newSlotCursor(reader, span); ; cursor.buffered = cursor.buffered[1:] {
		head, err := cursor.peekSlot(ctx)
		if head == nil {
			return false, err
		}
		if len(head.Keys) > 0 || countsFloors && head.Floor > 0 {
			return true, nil
		}
	}
}
