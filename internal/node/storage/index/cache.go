package index

import (
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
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

// Cache holds values that were read from the disk, with CLOCK eviction.
type Cache struct {
	// items[0] is unused, and so is an item with no location.
	items       []cacheItem
	freeIndexes []CacheIndex
	// clock lists the used items, without gaps. hand is the last position that eviction examined.
	clock                    []CacheIndex
	hand                     int
	usedBytes, capacityBytes int64
}

type cacheItem struct {
	value    []byte
	location segment.Location
	checksum uint32
	// position is that in Cache.clock.
	position uint32
	// passCount is the number of times that the hand will pass the item before it evicts it.
	passCount uint8
}

// NewCache returns an empty cache that holds up to capacityBytes.
func NewCache(capacityBytes int64) Cache {
	return Cache{items: make([]cacheItem, 1), capacityBytes: capacityBytes}
}

// SetCapacity changes the capacity, and evicts values until the rest fits it.
func (c *Cache) SetCapacity(capacityBytes int64) {
	c.capacityBytes = capacityBytes
	c.evictValues()
}

// GetUsedBytes returns the memory of the cached values.
func (c *Cache) GetUsedBytes() int64 { return c.usedBytes }

// FindValue returns the immutable bytes of value, or nil, and delays their eviction.
func (c *Cache) FindValue(value Extent) []byte {
	item := c.findItem(value)
	if item == nil {
		return nil
	}
	item.passCount = 2
	return item.value
}

// findItem returns the item of value, or nil. It compares the checksum because two
// records of a salvaged store may claim one location.
func (c *Cache) findItem(value Extent) *cacheItem {
	if value.CacheIndex == 0 {
		return nil
	}
	if item := &c.items[value.CacheIndex]; item.location == value.Location && item.checksum == value.Checksum {
		return item
	}
	return nil
}

// InsertValue adds the value at source.
func (c *Cache) InsertValue(source segment.Location, checksum uint32, value []byte) CacheIndex {
	index := CacheIndex(len(c.items))
	if last := len(c.freeIndexes) - 1; last >= 0 {
		index, c.freeIndexes = c.freeIndexes[last], c.freeIndexes[:last]
	} else {
		c.items = append(c.items, cacheItem{})
	}
	c.items[index] = cacheItem{value: value, location: source, checksum: checksum, position: uint32(len(c.clock)), passCount: 1}
	c.clock = append(c.clock, index)
	c.usedBytes += int64(len(value) + cacheItemOverheadBytes)
	c.evictValues()
	return index
}

// RemoveValue frees value if it is cached.
func (c *Cache) RemoveValue(value Extent) {
	if c.findItem(value) != nil {
		c.removeItem(value.CacheIndex)
	}
}

func (c *Cache) removeItem(index CacheIndex) {
	item, last := &c.items[index], len(c.clock)-1
	c.clock[item.position], c.items[c.clock[last]].position = c.clock[last], item.position
	c.clock = c.clock[:last]
	c.usedBytes -= int64(len(item.value) + cacheItemOverheadBytes)
	*item = cacheItem{}
	c.freeIndexes = append(c.freeIndexes, index)
}

func (c *Cache) evictValues() {
	for skippedCount := 0; c.usedBytes > c.capacityBytes; {
		if c.hand++; c.hand >= len(c.clock) {
			c.hand = 0
		}
		if item := &c.items[c.clock[c.hand]]; item.passCount > 0 && skippedCount < maxSkippedItems {
			item.passCount--
			skippedCount++
		} else {
			c.removeItem(c.clock[c.hand])
			c.hand, skippedCount = c.hand-1, 0
		}
	}
}
