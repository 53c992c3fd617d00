package view

import (
	"iter"
	"math/bits"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// table is a hash table that the loop writes and any goroutine reads. It is split by slot,
// so that growing it and visiting the keys of one range take short steps.
type table struct {
	shards [shardCount]atomic.Pointer[shard]
}

const (
	shardCount    = 64
	slotsPerShard = ring.SlotCount / shardCount
	minCellCount  = 8
)

// shard is an open-addressing hash table. To grow, the loop publishes a new shard
// and never writes to the old one again.
type shard struct {
	cells []cell
	// Only the loop uses the fields below. The padding keeps its writes off the
	// cache line that readers share.
	_ [40]byte
	// states is parallel to cells.
	states []keyState
	// usedCount includes the cells of removed keys; entryCount does not.
	usedCount, entryCount int
	_                     [24]byte
}

type cell struct {
	// tag is zero for an unused cell.
	tag atomic.Uint64
	// entry is nil once the key has been removed. Another key may then take the cell.
	entry atomic.Pointer[entry]
}

// tag is a positive hash of a key, whose highest 16 bits are the key's slot.
type tag uint64

const tagSlotShift = 48

// computeTag relies on ring.HashKey taking the same bits of the same hash, for a key without a {tag}.
func computeTag(key string) tag {
	hash := xxh3.HashString(key) | 1
	if strings.IndexByte(key, '{') >= 0 {
		hash = hash&(1<<tagSlotShift-1) | uint64(ring.HashKey(key))<<tagSlotShift
	}
	return tag(hash)
}

func (t tag) getSlot() ring.Slot { return ring.Slot(t >> tagSlotShift) }

func getShardIndex(slot ring.Slot) int { return int(slot) / slotsPerShard }

// keyState is what the loop knows about an entry.
type keyState struct {
	// minRequestID is the request that must have started before a record or an absence
	// from the stream is conclusive. Zero means any request.
	minRequestID uint64
	// confirmedRequestID is the last request to have started when a stream last sent the key.
	confirmedRequestID uint64
	// absenceTime is when the stream last reported the key absent, or zero.
	absenceTime time.Duration
	// references counts the Watch calls that name the key.
	references
	// Unless watchID is zero, the key is at memberIndex in the members of that prefix.
	watchID, memberIndex uint32
	// isOverlay marks a record that came from outside the stream, which may be behind it.
	isOverlay bool
	// wasHiddenOverlay marks an entry that may be a hidden record, without a cache miss on the entry.
	wasHiddenOverlay bool
	// isObsolete marks a record of an earlier incarnation, whose version orders nothing.
	isObsolete bool
	// wasTransactional is the last MirrorObserver.HandleChange's isTransactional.
	wasTransactional bool
}

// lookup is the result of a search on the loop. It is valid until the next insertion.
type lookup struct {
	tag tag
	// entry is nil if the table lacks the key. index is then meaningless.
	entry *entry
	shard *shard
	index int
}

func (l *lookup) getState() *keyState { return &l.shard.states[l.index] }

// emptyShard has no room, so nothing writes to it.
var emptyShard = &shard{cells: make([]cell, 1)}

func (t *table) clear() {
	for index := range t.shards {
		t.shards[index].Store(emptyShard)
	}
}

func (t *table) getShard(keyTag tag) *shard { return t.shards[getShardIndex(keyTag.getSlot())].Load() }

func (s *shard) getHomeIndex(keyTag tag) int { return int(keyTag>>1) & (len(s.cells) - 1) }

// find returns the entry of key and its cell index, or nil.
func (s *shard) find(keyTag tag, key string) (found *entry, index int) {
	for index = s.getHomeIndex(keyTag); ; index = (index + 1) & (len(s.cells) - 1) {
		candidate := &s.cells[index]
		switch tag(candidate.tag.Load()) {
		case 0:
			return nil, index
		case keyTag:
			if found = candidate.entry.Load(); found != nil && found.getKey() == key {
				return found, index
			}
		}
	}
}

func (t *table) lookUp(key string) lookup { return t.lookUpTag(computeTag(key), key) }

func (t *table) lookUpTag(keyTag tag, key string) (result lookup) {
	result.tag, result.shard = keyTag, t.getShard(keyTag)
	result.entry, result.index = result.shard.find(keyTag, key)
	return result
}

// lookUpMember returns the entry with keyTag that is at memberIndex of the prefix watchID. It must exist.
func (t *table) lookUpMember(keyTag tag, watchID uint32, memberIndex int) lookup {
	s := t.getShard(keyTag)
	for index := s.getHomeIndex(keyTag); ; index = (index + 1) & (len(s.cells) - 1) {
		state, found := &s.states[index], s.cells[index].entry.Load()
		if found != nil && state.watchID == watchID && int(state.memberIndex) == memberIndex {
			return lookup{tag: keyTag, entry: found, shard: s, index: index}
		}
	}
}

// prefetchCount is about the number of cache misses that a core can have outstanding.
const prefetchCount = 16

// prefetch loads the cells and then the entries of up to prefetchCount keys, so that
// their cache misses overlap. Atomic loads serve because the compiler keeps them.
func (t *table) prefetch(tags []tag) {
	var entries [prefetchCount]*entry
	for index, keyTag := range tags {
		s := t.getShard(keyTag)
		entries[index] = s.cells[s.getHomeIndex(keyTag)].entry.Load()
	}
	for _, found := range entries[:len(tags)] {
		if found != nil {
			atomic.LoadUint32(&found.valueLength)
		}
	}
}

// prefetchStates is prefetch for the loop, which also needs the states.
func (t *table) prefetchStates(tags []tag) {
	for _, keyTag := range tags {
		if s := t.getShard(keyTag); s != emptyShard {
			atomic.LoadUint32(&s.states[s.getHomeIndex(keyTag)].watchID)
		}
	}
	t.prefetch(tags)
}

// maxCellsPerEntry is the ratio past which an insertion shrinks its shard.
const maxCellsPerEntry = 6

// insert adds an entry whose key t lacks.
func (t *table) insert(keyTag tag, added *entry, state keyState) lookup {
	s := t.getShard(keyTag)
	if (s.usedCount+1)*2 > len(s.cells) || (s.entryCount+minCellCount)*maxCellsPerEntry < len(s.cells) {
		s = s.copyWithRoom()
		t.shards[getShardIndex(keyTag.getSlot())].Store(s)
	}
	return lookup{tag: keyTag, entry: added, shard: s, index: s.insert(keyTag, added, state)}
}

// insert takes the first free cell, so a key that comes and goes does not lengthen any search.
func (s *shard) insert(keyTag tag, added *entry, state keyState) (index int) {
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
	copied := &shard{cells: make([]cell, cellCount), states: make([]keyState, cellCount)}
	for found := range s.listEntries(allSlots) {
		copied.insert(found.tag, found.entry, *found.getState())
	}
	return copied
}

var allSlots = ring.Span{Last: ring.SlotCount - 1}

// listEntries yields the entries in span. The caller may replace or remove entries meanwhile, but not insert any.
func (s *shard) listEntries(span ring.Span) iter.Seq[lookup] {
	return func(yield func(lookup) bool) {
		for index := range s.cells {
			keyTag, found := tag(s.cells[index].tag.Load()), s.cells[index].entry.Load()
			if found != nil && span.Contains(keyTag.getSlot()) && !yield(lookup{tag: keyTag, entry: found, shard: s, index: index}) {
				return
			}
		}
	}
}

// listEntries is shard.listEntries for each shard of span.
func (t *table) listEntries(span ring.Span) iter.Seq[lookup] {
	return func(yield func(lookup) bool) {
		for shardIndex := getShardIndex(span.First); shardIndex <= getShardIndex(span.Last); shardIndex++ {
			for found := range t.shards[shardIndex].Load().listEntries(span) {
				if !yield(found) {
					return
				}
			}
		}
	}
}

// countEntries examines only the shards that span covers in part.
func (t *table) countEntries(span ring.Span) (count int) {
	for shardIndex := getShardIndex(span.First); shardIndex <= getShardIndex(span.Last); shardIndex++ {
		s, first := t.shards[shardIndex].Load(), ring.Slot(shardIndex*slotsPerShard)
		if span.Contains(first) && span.Contains(first+slotsPerShard-1) {
			count += s.entryCount
			continue
		}
		for range s.listEntries(span) {
			count++
		}
	}
	return count
}
