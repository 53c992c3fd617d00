package table

import (
	"iter"
	"math/bits"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// shard is an open-addressing hash table. To grow, the loop publishes a new shard
// and never writes to the old one again.
type shard struct {
	cells []cell
	// Only the loop uses the fields below. The padding keeps its writes off the
	// cache line that readers share.
	_ [40]byte
	// states is parallel to cells.
	states []State
	// usedCount includes the cells of removed keys; entryCount does not.
	usedCount, entryCount int
	_                     [24]byte
}

// emptyShard has no room, so nothing writes to it.
var emptyShard = &shard{cells: make([]cell, 1)}

func (s *shard) getHomeIndex(keyTag Tag) int { return int(keyTag>>1) & (len(s.cells) - 1) }

// insert takes the first free cell, so a key that comes and goes does not lengthen any search.
func (s *shard) insert(keyTag Tag, added *Entry, state State) (index int) {
	for index = s.getHomeIndex(keyTag); s.cells[index].entry.Load() != nil; {
		index = (index + 1) & (len(s.cells) - 1)
	}
	if s.cells[index].tag.Load() == 0 {
		s.usedCount++
	}
	s.entryCount++
	s.states[index] = state
	s.cells[index].entry.Store(added)
	s.cells[index].tag.Store(uint64(keyTag))
	return index
}

// remove frees the cell at index, and makes unused the free cells that end a run.
func (s *shard) remove(index int) {
	mask := len(s.cells) - 1
	s.cells[index].entry.Store(nil)
	s.entryCount--
	if s.cells[(index+1)&mask].tag.Load() != 0 {
		return
	}
	for ; s.cells[index].tag.Load() != 0 && s.cells[index].entry.Load() == nil; index = (index - 1) & mask {
		s.cells[index].tag.Store(0)
		s.usedCount--
	}
}

func (s *shard) copyWithRoom() *shard {
	cellCount := 1 << bits.Len(uint(max((s.entryCount+1)*5/2, minCellCount-1)))
	copied := &shard{cells: make([]cell, cellCount), states: make([]State, cellCount)}
	for found := range s.listEntries(ring.Span{Last: ring.SlotCount - 1}) {
		copied.insert(found.Tag, found.Entry, *found.GetState())
	}
	return copied
}

// listEntries yields the entries in span. The caller may replace or remove entries meanwhile, but not insert any.
func (s *shard) listEntries(span ring.Span) iter.Seq[Lookup] {
	return func(yield func(Lookup) bool) {
		for index := range s.cells {
			keyTag, found := Tag(s.cells[index].tag.Load()), s.cells[index].entry.Load()
			if found != nil && span.Contains(keyTag.GetSlot()) && !yield(Lookup{Tag: keyTag, Entry: found, shard: s, index: index}) {
				return
			}
		}
	}
}
