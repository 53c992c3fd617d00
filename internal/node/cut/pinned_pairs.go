package cut

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// pinnedPairs keeps each slot that has an intent with the two voters from which its first page came.
//
// Any two valid snapshots have a commit whole or not at all, but two pairs can differ by one. For example, only A's snapshot has
// the commit of gold and sword, which is saved afterwards. A page with gold from A and B, and one with sword from B and C, would have half of it.
// A commit's keys share a slot, and every pair agrees on the commits of a slot in which no snapshot has an intent.
type pinnedPairs struct {
	intentSlots []ring.Slot
	pairs       map[ring.Slot][]*link
}

func (p *pinnedPairs) listSlots(interval wire.ScanInterval) []ring.Slot {
	span, isValid := getSpan(interval)
	if !isValid {
		return nil
	}
	return selectSlots(p.intentSlots, span)
}

// findPair returns the voters that must serve interval up to end, or nil if any may.
func (p *pinnedPairs) findPair(interval wire.ScanInterval) (pair []*link, end wire.ScanPosition) {
	for _, slot := range p.listSlots(interval) {
		if pinned := p.pairs[slot]; pair == nil {
			pair = pinned
		} else if pinned != nil && !slices.Equal(pinned, pair) {
			return pair, wire.ScanPosition{Slot: uint32(slot)}
		}
	}
	return pair, interval.End
}

// pinPair records that pair has served interval.
func (p *pinnedPairs) pinPair(interval wire.ScanInterval, pair []*link) {
	for _, slot := range p.listSlots(interval) {
		if p.pairs == nil {
			p.pairs = map[ring.Slot][]*link{}
		}
		p.pairs[slot] = pair
	}
}

// canStartAt reports whether a reader can continue at position, although it does not know which pair an earlier reader used.
// Within a slot that needs the word of all voters that they have no intent there.
func (c *Coordinator) canStartAt(position wire.ScanPosition) bool {
	slot := ring.Slot(position.Slot)
	return position.Key == "" || slices.ContainsFunc(c.parts, func(part Part) bool {
		return part.Contains(slot) && len(part.Voters) == ring.ReplicaCount && !slices.Contains(part.IntentSlots, slot)
	})
}

// endAtSlotBoundary drops the start of an unfinished slot, if that is under a quarter of p. Any reader can continue after such a page.
func (p *Page) endAtSlotBoundary() {
	shortened := *p
	if rest := shortened.truncateAt(wire.ScanPosition{Slot: p.Interval.End.Slot}); 4*len(rest.Records) < len(p.Records) {
		*p = shortened
	}
}
