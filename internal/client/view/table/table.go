// Package table is the hash table of a view. The loop writes it, and any goroutine reads it without a lock.
//
// An Entry is immutable, so a reader gets a whole state of a key. Only the loop may use the State beside it.
package table

import (
	"iter"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// Table is split by slot, so that growing it and visiting the keys of one range take short steps. Call Clear before its first use.
type Table struct {
	shards [ShardCount]atomic.Pointer[shard]
}

const (
	// ShardCount shards divide the slots evenly.
	ShardCount    = 64
	slotsPerShard = ring.SlotCount / ShardCount
	minCellCount  = 8
)

type cell struct {
	// tag is zero for an unused cell.
	tag atomic.Uint64
	// entry is nil once the key has been removed. Another key may then take the cell.
	entry atomic.Pointer[Entry]
}

// Tag is a positive hash of a key, whose highest 16 bits are the key's slot.
type Tag uint64

const tagSlotShift = 48

// ComputeTag relies on ring.HashKey taking the same bits of the same hash, for a key without a {tag}.
func ComputeTag(key string) Tag {
	hash := xxh3.HashString(key) | 1
	if strings.IndexByte(key, '{') >= 0 {
		hash = hash&(1<<tagSlotShift-1) | uint64(ring.HashKey(key))<<tagSlotShift
	}
	return Tag(hash)
}

// GetSlot returns the key's slot.
func (t Tag) GetSlot() ring.Slot { return ring.Slot(t >> tagSlotShift) }

// GetShardIndex returns the shard that has the keys of slot.
func GetShardIndex(slot ring.Slot) int { return int(slot) / slotsPerShard }

// Clear removes every entry.
func (t *Table) Clear() {
	for index := range t.shards {
		t.shards[index].Store(emptyShard)
	}
}

func (t *Table) getShard(keyTag Tag) *shard { return t.shards[GetShardIndex(keyTag.GetSlot())].Load() }

// find returns the entry of key, or nil, with its shard and cell. Find is inlined, so a read makes one call.
func (t *Table) find(keyTag Tag, key string) (found *Entry, s *shard, index int) {
	s = t.getShard(keyTag)
	for index = s.getHomeIndex(keyTag); ; index = (index + 1) & (len(s.cells) - 1) {
		candidate := &s.cells[index]
		switch Tag(candidate.tag.Load()) {
		case 0:
			return nil, s, index
		case keyTag:
			if found = candidate.entry.Load(); found != nil && found.GetKey() == key {
				return found, s, index
			}
		}
	}
}

// Find returns the entry of key, or nil. It is safe on any goroutine.
func (t *Table) Find(keyTag Tag, key string) *Entry {
	found, _, _ := t.find(keyTag, key)
	return found
}

// LookUp searches for key.
func (t *Table) LookUp(key string) Lookup { return t.LookUpTag(ComputeTag(key), key) }

// LookUpTag is LookUp with the result of ComputeTag.
func (t *Table) LookUpTag(keyTag Tag, key string) Lookup {
	found, s, index := t.find(keyTag, key)
	return Lookup{Tag: keyTag, Entry: found, shard: s, index: index}
}

// PrefetchCount is about the number of cache misses that a core can have outstanding.
const PrefetchCount = 16

// Prefetch loads the cells and then the entries of up to PrefetchCount keys, so that
// their cache misses overlap. Atomic loads serve because the compiler keeps them.
func (t *Table) Prefetch(tags []Tag) {
	var entries [PrefetchCount]*Entry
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

// PrefetchStates is Prefetch for the loop, which also needs the states.
func (t *Table) PrefetchStates(tags []Tag) {
	for _, keyTag := range tags {
		if s := t.getShard(keyTag); s != emptyShard {
			atomic.LoadUint32(&s.states[s.getHomeIndex(keyTag)].listID)
		}
	}
	t.Prefetch(tags)
}

// maxCellsPerEntry is the ratio past which an insertion shrinks its shard.
const maxCellsPerEntry = 6

// Insert adds an entry whose key t lacks.
func (t *Table) Insert(keyTag Tag, added *Entry, state State) Lookup {
	s := t.getShard(keyTag)
	if (s.usedCount+1)*2 > len(s.cells) || (s.entryCount+minCellCount)*maxCellsPerEntry < len(s.cells) {
		s = s.copyWithRoom()
		t.shards[GetShardIndex(keyTag.GetSlot())].Store(s)
	}
	return Lookup{Tag: keyTag, Entry: added, shard: s, index: s.insert(keyTag, added, state)}
}

// ListEntries yields the entries in span. The caller may replace or remove entries meanwhile, but not insert any.
// Off the loop, it may use only Lookup.Entry.
func (t *Table) ListEntries(span ring.Span) iter.Seq[Lookup] {
	return func(yield func(Lookup) bool) {
		for shardIndex := GetShardIndex(span.First); shardIndex <= GetShardIndex(span.Last); shardIndex++ {
			for found := range t.shards[shardIndex].Load().listEntries(span) {
				if !yield(found) {
					return
				}
			}
		}
	}
}

// ListShard is ListEntries for the part of span in one shard. It also returns the number of entries in the whole shard.
func (t *Table) ListShard(shardIndex int, span ring.Span) (entries iter.Seq[Lookup], entryCount int) {
	s := t.shards[shardIndex].Load()
	return s.listEntries(span), s.entryCount
}

// CountEntries examines only the shards that span covers in part.
func (t *Table) CountEntries(span ring.Span) (count int) {
	for shardIndex := GetShardIndex(span.First); shardIndex <= GetShardIndex(span.Last); shardIndex++ {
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
