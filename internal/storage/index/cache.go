package index

import "github.com/helmsgate/ringkv/internal/storage/segment"

// cacheItemOverheadBytes approximates the memory of an item beside its value.
const cacheItemOverheadBytes = 96

// CacheIndex is a weak reference to an item, which may since have been evicted
// and reused. The index holds it, so a lookup needs no hash table. Zero means none.
type CacheIndex uint32

// Cache holds values, with second-chance FIFO eviction. A value stays until the
// frame that holds it is durable, because until then this is its only readable copy.
type Cache struct {
	// items[0] is the sentinel of a circular list, oldest first.
	items         []cacheItem
	freeIndexes   []CacheIndex
	usedBytes     int64
	capacityBytes int64
}

type cacheItem struct {
	value          []byte
	location       segment.Location
	sequence       uint64
	checksum       uint32
	previous, next CacheIndex
	isReferenced   bool
}

// NewCache returns an empty cache that holds up to capacityBytes of durable values.
func NewCache(capacityBytes int64) Cache { return Cache{capacityBytes: capacityBytes} }

// GetUsedBytes returns the memory of the cached values.
func (c *Cache) GetUsedBytes() int64 { return c.usedBytes }

// FindValue returns the bytes of value, or nil, and delays their eviction.
func (c *Cache) FindValue(value ValueReference, checksum uint32) []byte {
	item := c.findItem(value, checksum)
	if item == nil {
		return nil
	}
	item.isReferenced = true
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
func (c *Cache) InsertValue(target segment.Location, checksum uint32, value []byte, sequence uint64) ValueReference {
	if c.items == nil {
		c.items = make([]cacheItem, 1)
	}
	index := CacheIndex(len(c.items))
	if last := len(c.freeIndexes) - 1; last >= 0 {
		index, c.freeIndexes = c.freeIndexes[last], c.freeIndexes[:last]
	} else {
		c.items = append(c.items, cacheItem{})
	}
	c.items[index] = cacheItem{value: value, location: target, sequence: sequence, checksum: checksum}
	c.usedBytes += int64(len(value) + cacheItemOverheadBytes)
	c.linkItem(index)
	return ValueReference{target, index}
}

// RemoveValue frees value if it is cached.
func (c *Cache) RemoveValue(value ValueReference, checksum uint32) {
	if c.findItem(value, checksum) != nil {
		c.removeItem(value.CacheIndex)
	}
}

func (c *Cache) removeItem(index CacheIndex) {
	c.unlinkItem(index)
	c.usedBytes -= int64(len(c.items[index].value) + cacheItemOverheadBytes)
	c.items[index] = cacheItem{}
	c.freeIndexes = append(c.freeIndexes, index)
}

// EvictValues frees values of the commits up to durableSequence, until the rest fits the capacity.
func (c *Cache) EvictValues(durableSequence uint64) {
	// The limit keeps one call short when most items are referenced.
	secondChanceCount := 16
	for c.usedBytes > c.capacityBytes {
		index := c.items[0].next
		switch item := &c.items[index]; {
		case item.sequence > durableSequence:
			return
		case item.isReferenced && secondChanceCount > 0:
			secondChanceCount--
			item.isReferenced = false
			c.unlinkItem(index)
			c.linkItem(index)
		default:
			c.removeItem(index)
		}
	}
}

func (c *Cache) linkItem(index CacheIndex) {
	last := c.items[0].previous
	c.items[index].previous, c.items[index].next = last, 0
	c.items[last].next, c.items[0].previous = index, index
}

func (c *Cache) unlinkItem(index CacheIndex) {
	item := &c.items[index]
	c.items[item.previous].next, c.items[item.next].previous = item.next, item.previous
}
