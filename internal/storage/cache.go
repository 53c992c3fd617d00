package storage

// cacheItemOverheadBytes approximates the memory of an item beside its value.
const cacheItemOverheadBytes = 96

// cacheIndex is a weak reference to an item, which may since have been evicted
// and reused. The index holds it, so a lookup needs no hash table. Zero means none.
type cacheIndex uint32

// valueCache holds values, with second-chance FIFO eviction. A value stays until the
// frame that holds it is durable, because until then this is its only readable copy.
type valueCache struct {
	// items[0] is the sentinel of a circular list, oldest first.
	items         []cacheItem
	freeIndexes   []cacheIndex
	usedBytes     int64
	capacityBytes int64
}

type cacheItem struct {
	value          []byte
	location       location
	sequence       uint64
	checksum       uint32
	previous, next cacheIndex
	isReferenced   bool
}

// findItem returns the item of value, or nil. It compares checksum because two
// records of a salvaged store may claim one location.
func (c *valueCache) findItem(value valueReference, checksum uint32) *cacheItem {
	if value.cacheIndex == 0 {
		return nil
	}
	if item := &c.items[value.cacheIndex]; item.location == value.location && item.checksum == checksum {
		return item
	}
	return nil
}

// insertValue adds a value that the frame with sequence holds at target.
func (c *valueCache) insertValue(target location, checksum uint32, value []byte, sequence uint64) valueReference {
	if c.items == nil {
		c.items = make([]cacheItem, 1)
	}
	index := cacheIndex(len(c.items))
	if last := len(c.freeIndexes) - 1; last >= 0 {
		index, c.freeIndexes = c.freeIndexes[last], c.freeIndexes[:last]
	} else {
		c.items = append(c.items, cacheItem{})
	}
	c.items[index] = cacheItem{value: value, location: target, sequence: sequence, checksum: checksum}
	c.usedBytes += int64(len(value) + cacheItemOverheadBytes)
	c.linkItem(index)
	return valueReference{target, index}
}

func (c *valueCache) removeValue(value valueReference, checksum uint32) {
	if c.findItem(value, checksum) != nil {
		c.removeItem(value.cacheIndex)
	}
}

func (c *valueCache) removeItem(index cacheIndex) {
	c.unlinkItem(index)
	c.usedBytes -= int64(len(c.items[index].value) + cacheItemOverheadBytes)
	c.items[index] = cacheItem{}
	c.freeIndexes = append(c.freeIndexes, index)
}

func (c *valueCache) evictValues(durableSequence uint64) {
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

func (c *valueCache) linkItem(index cacheIndex) {
	last := c.items[0].previous
	c.items[index].previous, c.items[index].next = last, 0
	c.items[last].next, c.items[0].previous = index, index
}

func (c *valueCache) unlinkItem(index cacheIndex) {
	item := &c.items[index]
	c.items[item.previous].next, c.items[item.next].previous = item.next, item.previous
}
