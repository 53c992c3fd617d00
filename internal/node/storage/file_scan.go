package storage

import (
	"strings"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// Values that are spread over more than sparseSpanBytes take many small reads, which run in sparseJobCount jobs.
const sparseSpanBytes, sparseJobCount = 2 << 20, 4

// FileScan reads the saved records of a span in the order of the files. It may miss a key that changes during the scan.
type FileScan struct {
	order *fileOrder
	// requests wait for a plan, which is being built unless requests is empty.
	requests []ChunkRequest
	// spares holds the memory of past chunks. keyBytes is the size of the last one's keys.
	spares   []chunkMemory
	keyBytes int
}

type chunkMemory struct {
	records []record.Record
	reads   []segment.Read
	values  []byte
}

// ChunkRequest asks a [FileScan] for its next records.
type ChunkRequest struct {
	// The chunk ends with the record that reaches one of these limits. MaxValueBytes counts keys and owner names too, and only those if OmitsValues.
	MaxKeyCount, MaxValueBytes int
	OmitsValues                bool
	// Done runs once the chunk is read, in any order of requests and never inside ReadChunk. It does not run after Stop.
	Done func(Chunk)
}

// Chunk is a part of a [FileScan].
type Chunk struct {
	// Records lack the values that cannot be read. They are valid until ChunkRequest.Done returns.
	Records []record.Record
	// PromisedKeys has the keys of Records whose promise is above the generation of their record.
	PromisedKeys []string
	// Next is the position at which a new scan would continue.
	Next  FilePosition
	IsEnd bool
}

// StartFileScan returns a scan, from start on, of the keys of span whose last entry is at least firstEntry.
func (s *Store) StartFileScan(span ring.Span, firstEntry uint64, start FilePosition) *FileScan {
	return &FileScan{order: s.newFileOrder(span, firstEntry, start)}
}

// SumEntries returns the count and the size, with values, of the retained entries of span after the entry numbered after.
func (s *Store) SumEntries(after uint64, span ring.Span) (entryCount, totalBytes int64) {
	return s.history.SumEntries(after, span)
}

// Stop ends the scan's work.
func (c *FileScan) Stop() { c.order.isStopped = true }

// ReadChunk reads the next records, from where the last request ended. The caller bounds the outstanding requests.
func (c *FileScan) ReadChunk(request ChunkRequest) {
	if c.requests = append(c.requests, request); len(c.requests) == 1 {
		c.serveRequests()
	}
}

func (c *FileScan) serveRequests() {
	for ; len(c.requests) > 0 && !c.order.isStopped; c.requests = c.requests[1:] {
		if c.order.needsPlan() {
			c.order.buildPlan(c.serveRequests)
			return
		}
		c.serveRequest(c.requests[0])
	}
}

func (c *FileScan) serveRequest(request ChunkRequest) {
	s := c.order.store
	var memory chunkMemory
	if last := len(c.spares) - 1; last >= 0 {
		memory, c.spares = c.spares[last], c.spares[:last]
	}
	chunk, reads := Chunk{Records: memory.records[:0]}, memory.reads[:0]
	var keys strings.Builder
	keys.Grow(c.keyBytes * 9 / 8)
	chunkBytes := 0
	c.order.takeCells(func(id index.CellID, state *index.State) bool {
		if state.Saved.Version.IsZero() {
			return true
		}
		saved := record.Record{Key: s.index.CopyKey(&keys, id), Header: state.Saved}
		chunkBytes += len(saved.Key) + len(saved.Owner.Name)
		if !request.OmitsValues {
			chunkBytes += int(saved.ValueLength)
			reads = s.startValue(&saved, len(chunk.Records), &heldValue{state.Saved, state.SavedValue}, nil, reads)
		}
		if state.Promise > saved.Version.Generation {
			chunk.PromisedKeys = append(chunk.PromisedKeys, strings.Clone(saved.Key))
		}
		chunk.Records = append(chunk.Records, saved)
		return len(chunk.Records) < request.MaxKeyCount && chunkBytes < request.MaxValueBytes
	})
	c.keyBytes = keys.Len()
	chunk.Next, chunk.IsEnd = c.order.position, c.order.isAtEnd()
	values := segment.AssignBuffer(reads, memory.values)
	s.readInFileOrder(reads, func() {
		for position := range reads {
			finishValue(chunk.Records, &reads[position])
		}
		s.reportCorruptValues(reads)
		if !c.order.isStopped {
			request.Done(chunk)
		}
		clear(chunk.Records)
		clear(reads)
		c.spares = append(c.spares, chunkMemory{chunk.Records, reads, values})
	})
}

// readInFileOrder completes reads, which are about in file order, and then runs done.
func (s *Store) readInFileOrder(reads []segment.Read, done func()) {
	jobCount := 1
	if last := len(reads) - 1; last > 0 && reads[last].Location-reads[0].Location > sparseSpanBytes {
		jobCount = sparseJobCount
	}
	s.reader.ReadValues(reads, jobCount, done)
}
