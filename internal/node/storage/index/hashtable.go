package index

const (
	shardBits       = 8
	minShardBuckets = 4
)

// hashTable finds the cell of a key, usually with one cache miss beside the miss for
// the cell. Each shard grows by itself, so a resize moves 1/256 of the keys.
type hashTable struct {
	shards [1 << shardBits]hashShard
	// initialBuckets is the size of a new shard.
	initialBuckets int
}

// hashShard uses linear probing, and is at most 80% full.
type hashShard struct {
	buckets   []bucket
	usedCount int
}

// bucket holds a cell and the low 32 bits of its key's hash. An empty one has id 0.
type bucket struct {
	hash uint32
	id   CellID
}

func (h *hashShard) getHome(hash uint32) int { return int(uint64(hash) * uint64(len(h.buckets)) >> 32) }

func (h *hashShard) getNext(position int) int {
	if position+1 == len(h.buckets) {
		return 0
	}
	return position + 1
}

func (h *hashShard) putBucket(added bucket) {
	position := h.getHome(added.hash)
	for h.buckets[position].id != 0 {
		position = h.getNext(position)
	}
	h.buckets[position] = added
}

// getShardIndex uses the bits above a bucket's 32. The top bits of hash are the key's slot,
// and a node holds only one arc of the slots.
func getShardIndex(hash uint64) int { return int(hash >> 32 % (1 << shardBits)) }

func (t *hashTable) getShard(hash uint64) *hashShard { return &t.shards[getShardIndex(hash)] }

// reserveKeys sizes the shards that are still empty for keyCount keys in all, and 30% more.
func (t *hashTable) reserveKeys(keyCount int) { t.initialBuckets = keyCount >> shardBits * 13 / 8 }

// findCandidate returns the first cell that may have the key of hash, or zero. It does not read that cell.
func (t *hashTable) findCandidate(hash uint64) CellID {
	shard := t.getShard(hash)
	if shard.usedCount == 0 {
		return 0
	}
	for position := shard.getHome(uint32(hash)); ; position = shard.getNext(position) {
		if current := shard.buckets[position]; current.id == 0 || current.hash == uint32(hash) {
			return current.id
		}
	}
}

// findCell returns the cell of key, or zero.
func (t *hashTable) findCell(cells *arena, key string, hash uint64) CellID {
	shard := t.getShard(hash)
	if shard.usedCount == 0 {
		return 0
	}
	for position := shard.getHome(uint32(hash)); ; position = shard.getNext(position) {
		current := shard.buckets[position]
		if current.id == 0 || (current.hash == uint32(hash) && string(cells.getCell(current.id).getKey()) == key) {
			return current.id
		}
	}
}

func (t *hashTable) insertCell(id CellID, hash uint64) {
	shard := t.getShard(hash)
	if shard.buckets == nil {
		shard.buckets = make([]bucket, max(minShardBuckets, t.initialBuckets))
	}
	if shard.usedCount++; shard.usedCount*5 > len(shard.buckets)*4 {
		shard.resize(len(shard.buckets) * 3 / 2)
	}
	shard.putBucket(bucket{uint32(hash), id})
}

func (h *hashShard) resize(bucketCount int) {
	oldBuckets := h.buckets
	h.buckets = make([]bucket, bucketCount)
	for _, moved := range oldBuckets {
		if moved.id != 0 {
			h.putBucket(moved)
		}
	}
}

// removeCell removes id, which must be present, and shifts later buckets into the gap.
func (t *hashTable) removeCell(id CellID, hash uint64) {
	shard := t.getShard(hash)
	gap := shard.getHome(uint32(hash))
	for shard.buckets[gap].id != id {
		gap = shard.getNext(gap)
	}
	getDistance := func(from, to int) int { return (to - from + len(shard.buckets)) % len(shard.buckets) }
	for position := shard.getNext(gap); shard.buckets[position].id != 0; position = shard.getNext(position) {
		if getDistance(shard.getHome(shard.buckets[position].hash), position) >= getDistance(gap, position) {
			shard.buckets[gap], gap = shard.buckets[position], position
		}
	}
	shard.buckets[gap] = bucket{}
	if shard.usedCount--; shard.usedCount*8 < len(shard.buckets) && len(shard.buckets) > max(2*minShardBuckets, t.initialBuckets) {
		shard.resize(len(shard.buckets) / 2)
	}
}
