package index

import (
	"math"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// MaxPartCount bounds the parts of a checkpoint, and so the threads of a recovery.
const MaxPartCount = 8

// bucketBatchCount buckets are inserted for each acquisition of a shard's lock.
const bucketBatchCount = 64

// TaskRunner runs tasks whose results do not depend on their order.
type TaskRunner struct{ IsConcurrent bool }

// RunTasks calls task with each index below count, and waits for all calls.
func (r TaskRunner) RunTasks(count int, task func(index int)) {
	var group sync.WaitGroup
	for index := range count {
		if r.IsConcurrent {
			group.Go(func() { task(index) })
		} else {
			task(index)
		}
	}
	group.Wait()
}

// Part holds one range of the keys of a checkpoint. Parts are filled concurrently,
// and [Index.MergeParts] then moves their keys into the index.
type Part struct {
	keys              Index
	firstKey, lastKey []byte
	// These translate cell IDs, positions and owner IDs from the part's numbering to the index's.
	firstChunk, firstTimer, firstLineage int
	ownerIDs                             []uint32
}

// NewPart returns an empty part.
func NewPart() *Part {
	// Only the first chunk of the index reserves cell ID 0.
	return &Part{keys: Index{phase: phaseCheckpoint, cells: arena{chunks: [][]byte{nil}, usage: make([]chunkUsage, 1)}}}
}

// GetKeyRange returns the first and the last key, which are nil if the part is empty.
func (p *Part) GetKeyRange() (first, last []byte) { return p.firstKey, p.lastKey }

// PrefetchSlot loads into the CPU cache what AddKey will write for a key of slot.
func (p *Part) PrefetchSlot(slot ring.Slot) { p.keys.slots.prefetchSlot(slot) }

// AddKey adds key and reports true, unless it has pending records or is not above all earlier keys.
func (p *Part) AddKey(key string, slot ring.Slot, state *State, lastEntry uint64) bool {
	if len(state.Pending) > 0 || key <= string(p.lastKey) {
		return false
	}
	if p.lastKey = append(p.lastKey[:0], key...); p.firstKey == nil {
		p.firstKey = []byte(key)
	}
	p.keys.StoreState(&Lookup{Key: key, hash: xxh3.HashString(key), Slot: slot}, state, lastEntry)
	return true
}

// MergeParts moves the keys of parts, which are in key order, into the empty index.
func (x *Index) MergeParts(parts []*Part, runner TaskRunner) {
	invariant.Check(x.phase == phaseReplay && x.keyCount == 0, "checkpoint merged in phase %d with %d keys", x.phase, x.keyCount)
	x.cells.extend(0)
	for _, part := range parts {
		part.firstChunk, part.firstTimer, part.firstLineage = len(x.cells.chunks), x.timers.count, x.lineages.count
		x.ranges = append(x.ranges, keyRange{lowerBound: part.firstKey, firstChunk: part.firstChunk})
		x.cells.appendChunks(&part.keys.cells)
		part.ownerIDs = x.owners.addOwners(&part.keys.owners)
		part.keys.slots.scanSlots(AllSlots, func(slot ring.Slot, state *slotState) bool {
			x.slots.ensureSlot(slot).summary.addSummary(state.summary)
			x.slots.updatePageTotals(slot, Totals{}, state.summary.Totals)
			return true
		})
		x.adoptTimers(part)
		x.adoptLineages(part)
		x.adoptDeltas(part)
		for id := range part.keys.purgeCandidates.Iter() {
			x.purgeCandidates.PushBack(part.translateCell(id))
		}
		for id := range part.keys.openPromises {
			x.setOpenPromise(part.translateCell(id), true)
		}
		x.keyCount += part.keys.keyCount
		x.encodedBytes += part.keys.encodedBytes
		x.deltaValueBytes += part.keys.deltaValueBytes
	}
	if len(parts) > 0 {
		x.ranges[0].firstChunk = 0 // The log's keys may fill any gap.
	}
	var shardLocks [1 << shardBits]sync.Mutex
	runner.RunTasks(len(parts), func(index int) { x.adoptCells(parts[index], &shardLocks) })
}

func (p *Part) translateCell(id CellID) CellID { return id + getChunkStart(p.firstChunk) }

// adoptCells gives the cells of part their final owner IDs and positions, and inserts them into the
// hash table. The order of the insertions affects no lookup's result.
func (x *Index) adoptCells(part *Part, shardLocks *[1 << shardBits]sync.Mutex) {
	type hashedCell struct {
		hash uint64
		id   CellID
	}
	var batches [1 << shardBits][]hashedCell
	insertBatch := func(shard int) {
		shardLocks[shard].Lock()
		defer shardLocks[shard].Unlock()
		for _, next := range batches[shard] {
			x.byHash.prefetchBucket(next.hash)
		}
		for _, next := range batches[shard] {
			x.byHash.insertCell(next.id, next.hash)
		}
		batches[shard] = batches[shard][:0]
	}
	x.cells.scanChunks(getChunkStart(part.firstChunk), part.firstChunk+len(part.keys.cells.chunks), math.MaxInt, func(id CellID, current cell) {
		if current.hasFlag(cellLineage) {
			current.set32(cellOwner, uint32(part.firstLineage)+current.get32(cellOwner))
		}
		if reference := x.getOwnerReference(current); current.hasFlag(cellTimed) {
			x.setOwnerReference(current, uint32(part.firstTimer)+reference)
		} else {
			x.setOwnerReference(current, part.ownerIDs[reference])
		}
		hash := xxh3.Hash(current.getKey())
		shard := getShardIndex(hash)
		if batches[shard] = append(batches[shard], hashedCell{hash, id}); len(batches[shard]) == bucketBatchCount {
			insertBatch(shard)
		}
	})
	for shard := range batches {
		insertBatch(shard)
	}
}
