package storage

import (
	"cmp"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/ring"
)

const (
	maxPartCount = 8
	// minConcurrentBytes is the smallest checkpoint whose recovery uses goroutines.
	// Below it, as in the simulator, even the order of the reads is deterministic.
	minConcurrentBytes = 1 << 20
	// bucketBatchCount buckets are inserted for each acquisition of a shard's lock.
	bucketBatchCount = 64
)

// taskRunner runs tasks whose results do not depend on their order.
type taskRunner struct{ isConcurrent bool }

// runTasks calls task with each index below count, and waits for all calls.
func (r taskRunner) runTasks(count int, task func(index int)) {
	var group sync.WaitGroup
	for index := range count {
		if r.isConcurrent {
			group.Go(func() { task(index) })
		} else {
			task(index)
		}
	}
	group.Wait()
}

// checkpointPart is one byte range of a checkpoint, and so one range of keys. It is
// decoded into tables of its own, which mergeParts then adds to the store's.
type checkpointPart struct {
	index    index
	segments segmentTable
	// deferred holds the encoded operations that are not settled keys in ascending order.
	deferred          []byte
	firstKey, lastKey []byte
	frameCount        uint64
	readErr           error
	decodeErr         error

	// firstChunk and ownerIDs translate the part's cell IDs and owner IDs to the store's.
	firstChunk int
	ownerIDs   []uint32
}

// loadFrames decodes the frames that start from start to before end.
func (p *checkpointPart) loadFrames(source *file, fileID uint32, start, end int64) {
	// Only the store's first chunk reserves cell ID 0.
	p.index.cells.chunks = [][]byte{nil}
	scanner, buffer := frameScanner{directory: source.directory}, make([]operation, prefetchCount)
	p.readErr = scanner.scanFrames(source, frameCheckpoint, fileID, start, end, func(frame *scannedFrame) {
		if frame.isIntact {
			p.frameCount++
			p.decodeErr = cmp.Or(p.decodeErr, decodeOperations(frame.operations, buffer, p.addOperations))
		}
	})
}

func (p *checkpointPart) addOperations(changes []operation) {
	var slots [prefetchCount]ring.Slot
	for index := range changes {
		slots[index] = ring.HashKey(changes[index].name)
		p.index.slots.prefetchSlot(slots[index])
	}
	for index := range changes {
		change := &changes[index]
		if change.kind != operationState || len(change.state.Pending) > 0 || change.name <= string(p.lastKey) {
			p.deferred = change.appendTo(p.deferred)
			continue
		}
		if p.lastKey = append(p.lastKey[:0], change.name...); p.firstKey == nil {
			p.firstKey = []byte(change.name)
		}
		if target := change.state.savedValue.location; target != 0 {
			p.segments.retainValue(target, change.state.Saved.ValueLength)
		}
		p.index.storeState(&keyHandle{key: change.name, hash: xxh3.HashString(change.name), slot: slots[index]}, &change.state, change.number)
	}
}

// mergeParts moves the keys of parts, which are in key order, into the empty index.
func (s *Store) mergeParts(parts []*checkpointPart, runner taskRunner) {
	x := &s.index
	x.cells.extend(0)
	for _, part := range parts {
		part.firstChunk = len(x.cells.chunks)
		x.cells.chunks = append(x.cells.chunks, part.index.cells.chunks...)
		part.ownerIDs = x.owners.addOwners(&part.index.owners)
		part.index.slots.scanSlots(allSlots, func(slot ring.Slot, state *slotState) bool {
			x.slots.ensureSlot(slot).summary.addSummary(state.summary)
			x.slots.liveBytes[slot/slotsPerPage] += state.summary.LiveBytes
			return true
		})
		for _, holder := range part.segments.list {
			s.segments.ensureSegment(holder.id).liveBytes += holder.liveBytes
		}
		s.segments.liveBytes += part.segments.liveBytes
		x.keyCount += part.index.keyCount
		x.encodedBytes += part.index.encodedBytes
	}
	var shardLocks [1 << shardBits]sync.Mutex
	runner.runTasks(len(parts), func(index int) { x.adoptCells(parts[index], &shardLocks) })
}

// adoptCells gives the cells of part their final owner IDs, and inserts them into the
// hash table. The order of the insertions affects no lookup's result.
func (x *index) adoptCells(part *checkpointPart, shardLocks *[1 << shardBits]sync.Mutex) {
	type insertion struct {
		hash uint64
		id   cellID
	}
	var batches [1 << shardBits][]insertion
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
	x.cells.scanChunks(part.firstChunk, part.firstChunk+len(part.index.cells.chunks), func(id cellID, current cell) {
		current.set32(cellOwner, part.ownerIDs[current.get32(cellOwner)])
		hash := xxh3.Hash(current.getKey())
		shard := getShardIndex(hash)
		if batches[shard] = append(batches[shard], insertion{hash, id}); len(batches[shard]) == bucketBatchCount {
			insertBatch(shard)
		}
	})
	for shard := range batches {
		insertBatch(shard)
	}
}
