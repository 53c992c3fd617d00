package index

import (
	"bytes"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/storage/segment"
)

const (
	// cacheItemOverheadBytes approximates the memory of an item beside its value.
	cacheItemOverheadBytes = 96
	// maxSkippedItems keeps one eviction short when most items are in use.
	maxSkippedItems = 64
)

// CacheIndex is a weak reference to an item, which may since have been evicted
// and reused. The index holds it, so a lookup needs no hash table. Zero means none.
type CacheIndex uint32

// CachePolicy says how long a value stays in the cache.
type CachePolicy uint8

const (
	// CacheUntilEvicted keeps a value while it fits the capacity.
	CacheUntilEvicted CachePolicy = iota
	// CacheUntilDurable keeps a value only until the disk has it, outside the capacity. Its owner may then reuse its memory.
	CacheUntilDurable
)

// Cache holds values, with CLOCK eviction. A value stays until the frame that holds
// it is durable, because until then this is its only readable copy.
type Cache struct {
	// items[0] is unused, and so is an item with no location.
	items       []cacheItem
	freeIndexes []CacheIndex
	// clock lists the items with CacheUntilEvicted, without gaps. hand is the last position that eviction examined.
	clock []CacheIndex
	hand  int
	// transient lists the values with CacheUntilDurable, oldest first.
	transient deque.Deque[transientValue]
	// usedBytes counts the items of each policy.
	usedBytes     [2]int64
	capacityBytes int64
}

type cacheItem struct {
	value    []byte
	location segment.Location
	sequence uint64
	checksum uint32
	// position is that in Cache.clock.
	position uint32
	policy   CachePolicy
	// passCount is the number of times that the hand will pass the item before it evicts it.
	passCount uint8
}

type transientValue struct {
	reference ValueReference
	sequence  uint64
	checksum  uint32
}

// NewCache returns an empty cache that holds up to capacityBytes of durable values.
func NewCache(capacityBytes int64) Cache {
	return Cache{items: make([]cacheItem, 1), capacityBytes: capacityBytes}
}

// SetCapacity changes the capacity. The next EvictValues applies it.
func (c *Cache) SetCapacity(capacityBytes int64) { c.capacityBytes = capacityBytes }

// GetUsedBytes returns the memory of the cached values.
func (c *Cache) GetUsedBytes() int64 {
	return c.usedBytes[CacheUntilEvicted] + c.usedBytes[CacheUntilDurable]
}

// FindValue returns the bytes of value, or nil, and delays their eviction.
func (c *Cache) FindValue(value ValueReference, checksum uint32) []byte {
	item := c.findItem(value, checksum)
	if item == nil {
		return nil
	}
	if item.policy == CacheUntilDurable {
		return bytes.Clone(item.value)
	}
	item.passCount = 2
	return item.value
}

// GetSequence returns the commit that wrote value, or zero if it was read from the disk or is not cached.
func (c *Cache) GetSequence(value ValueReference, checksum uint32) uint64 {
	if item := c.findItem(value, checksum); item != nil {
		return item.sequence
	}
	return 0
}

// findItem returns the item of value, or nil. It compares checksum because two
// records of a salvaged store may claim one location.
func (c *Cache) findItem(value ValueReference, checksum uint32) *cacheItem {
	if value.CacheIndex == 0 {
		return nil
	}
	if item := &c.items[value.CacheIndex]; item.location == value.Location && item.checksum == checksum {
		return item
	}
	return nil
}

// InsertValue adds a value that the frame with sequence holds at target.
func (c *Cache) InsertValue(target segment.Location, checksum uint32, value []byte, sequence uint64, policy CachePolicy) ValueReference {
	reference := ValueReference{target, CacheIndex(len(c.items))}
	if last := len(c.freeIndexes) - 1; last >= 0 {
		reference.CacheIndex, c.freeIndexes = c.freeIndexes[last], c.freeIndexes[:last]
	} else {
		c.items = append(c.items, cacheItem{})
	}
	c.items[reference.CacheIndex] = cacheItem{value: value, location: target, sequence: sequence, checksum: checksum, position: uint32(len(c.clock)), policy: policy, passCount: 1}
	c.usedBytes[policy] += int64(len(value) + cacheItemOverheadBytes)
	if policy == CacheUntilDurable {
		c.transient.PushBack(transientValue{reference, sequence, checksum})
	} else {
		c.clock = append(c.clock, reference.CacheIndex)
	}
	return reference
}

// RemoveValue frees value if it is cached.
func (c *Cache) RemoveValue(value ValueReference, checksum uint32) {
	if c.findItem(value, checksum) != nil {
		c.removeItem(value.CacheIndex)
	}
}

func (c *Cache) removeItem(index CacheIndex) {
	item := &c.items[index]
	c.usedBytes[item.policy] -= int64(len(item.value) + cacheItemOverheadBytes)
	if last := len(c.clock) - 1; item.policy == CacheUntilEvicted {
		c.clock[item.position], c.items[c.clock[last]].position = c.clock[last], item.position
		c.clock = c.clock[:last]
	}
	*item = cacheItem{}
	c.freeIndexes = append(c.freeIndexes, index)
}

// EvictValues frees values of the commits up to durableSequence, until the rest fits the capacity.
func (c *Cache) EvictValues(durableSequence uint64) {
	for c.transient.Len() > 0 && c.transient.Front().sequence <= durableSequence {
		durable := c.transient.PopFront()
		c.RemoveValue(durable.reference, durable.checksum)
	}
	for skippedCount, undurableCount := 0, 0; c.usedBytes[CacheUntilEvicted] > c.capacityBytes && undurableCount < min(maxSkippedItems, len(c.clock)); {
		if c.hand++; c.hand >= len(c.clock) {
			c.hand = 0
		}
		switch item := &c.items[c.clock[c.hand]]; {
		case item.sequence > durableSequence:
			undurableCount++
		case item.passCount > 0 && skippedCount < maxSkippedItems:
			item.passCount--
			skippedCount, undurableCount = skippedCount+1, 0
		default:
			c.removeItem(c.clock[c.hand])
			c.hand, skippedCount, undurableCount = c.hand-1, 0, 0
		}
	}
}
