package storage

// cacheItemOverheadBytes approximates the memory of an item beside its value.
const cacheItemOverheadBytes = 96

// valueCache holds values by location, with second-chance FIFO eviction. A value
// stays until the frame that holds it is durable, because until then this is its
// only readable copy.
type valueCache struct {
	indexes map[location]int32
	// items[0] is the sentinel of a circular list, oldest first.
	items         []cacheItem
	freeIndexes   []int32
	usedBytes     int64
	capacityBytes int64
}

type cacheItem struct {
	value          []byte
	location       location
	sequence       uint64
	checksum       uint32
	previous, next int32
	isReferenced   bool
}

// findItem returns the item at target, or nil. It compares checksum because two
// records of a salvaged store may claim one location.
func (c *valueCache) findItem(target location, checksum uint32) *cacheItem {
	if index := c.indexes[target]; index != 0 && c.items[index].checksum == checksum {
		return &c.items[index]
	}
	return nil
}

// insertValue adds a value that the frame with sequence holds.
func (c *valueCache) insertValue(target location, checksum uint32, value []byte, sequence uint64) {
	if c.indexes == nil {
		c.indexes, c.items = map[location]int32{}, make([]cacheItem, 1)
	}
	c.removeValue(target)
	index := int32(len(c.items))
	if last := len(c.freeIndexes) - 1; last >= 0 {
		index, c.freeIndexes = c.freeIndexes[last], c.freeIndexes[:last]
	} else {
		c.items = append(c.items, cacheItem{})
	}
	c.items[index] = cacheItem{value: value, location: target, sequence: sequence, checksum: checksum}
	c.indexes[target] = index
	c.usedBytes += int64(len(value) + cacheItemOverheadBytes)
	c.linkItem(index)
}

func (c *valueCache) removeValue(target location) {
	index := c.indexes[target]
	if index == 0 {
		return
	}
	c.unlinkItem(index)
	c.usedBytes -= int64(len(c.items[index].value) + cacheItemOverheadBytes)
	c.items[index] = cacheItem{}
	c.freeIndexes = append(c.freeIndexes, index)
	delete(c.indexes, target)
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
			c.removeValue(item.location)
		}
	}
}

func (c *valueCache) linkItem(index int32) {
	last := c.items[0].previous
	c.items[index].previous, c.items[index].next = last, 0
	c.items[last].next, c.items[0].previous = index, index
}

func (c *valueCache) unlinkItem(index int32) {
	item := &c.items[index]
	c.items[item.previous].next, c.items[item.next].previous = item.next, item.previous
}
