package segment

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

const (
	// maxReadsInFlight leaves most of the loop's workers free for syncs.
	maxReadsInFlight = 32
	// MaxReadsPerCall leaves room for other callers beside one large batch.
	MaxReadsPerCall = 8
	// Values that are at most maxReadGapBytes apart share one read of up to maxReadBytes.
	maxReadGapBytes = 16 << 10
	maxReadBytes    = 512 << 10
)

// Extent is Length consecutive bytes of a segment, which extend InitialChecksum to Checksum.
type Extent struct {
	Location                          Location
	Length, InitialChecksum, Checksum uint32
}

// Read is one extent to read from the disk, and the result.
type Read struct {
	Key string
	Extent
	// RecordIndex is the caller's index for this read.
	RecordIndex int
	Segment     *Segment
	// Value is the result. If it is not nil before the read, it receives the bytes.
	Value []byte
	// IsPart says that Value lies in the caller's buffer for a value of several extents.
	IsPart bool
	// OmitsValue only verifies the checksum. Inspect, unless nil, then borrows the intact bytes, off the loop.
	OmitsValue bool
	Inspect    func(value []byte)
	Err        error
}

func (r *Read) getEndOffset() int64 { return r.Location.GetOffset() + int64(r.Length) }

// Reader bounds the reads in flight. Callers bound the waiting ones.
type Reader struct {
	executor     *datadir.Executor
	table        *Table
	waiting      []readJob
	runningCount int
	// readyQueues have jobs, and take turns. queuedRunningBytes is the size of their jobs that have left them and not ended.
	readyQueues        deque.Deque[*ReadQueue]
	queuedRunningBytes int
}

type readJob struct {
	reads []Read
	done  func()
}

// NewReader returns a reader of the segments in table.
func NewReader(executor *datadir.Executor, table *Table) *Reader {
	return &Reader{executor: executor, table: table}
}

// CountValueBytes returns the size of the buffer that AssignBuffer needs for reads.
func CountValueBytes(reads []Read) (totalBytes int) {
	for index := range reads {
		if !reads[index].IsPart {
			totalBytes += int(reads[index].Length)
		}
	}
	return totalBytes
}

// AssignBuffer gives each of reads without IsPart a slice of buffer for its value. It returns buffer, which it replaces if it is too small.
func AssignBuffer(reads []Read, buffer []byte) []byte {
	if totalBytes := CountValueBytes(reads); len(buffer) < totalBytes {
		buffer = make([]byte, totalBytes+totalBytes/8)
	}
	remaining := buffer
	for index := range reads {
		if read := &reads[index]; !read.IsPart {
			read.Value, remaining = remaining[:0:read.Length], remaining[read.Length:]
		}
	}
	return buffer
}

// ReadValues sorts and completes reads, in up to jobCount parallel jobs, and then runs done.
func (r *Reader) ReadValues(reads []Read, jobCount int, done func()) {
	if len(reads) == 0 {
		r.executor.Loop.Defer(func() {
			if !r.executor.IsClosed() {
				done()
			}
		})
		return
	}
	r.createJobs(reads, slices.Chunk(reads, (len(reads)+jobCount-1)/jobCount), func(job readJob) { r.waiting = append(r.waiting, job) }, done)
	r.startReadJobs()
}

// createJobs sorts reads, and passes a job for each of its parts to add. done runs after the last of them.
func (r *Reader) createJobs(reads []Read, parts iter.Seq[[]Read], add func(readJob), done func()) {
	slices.SortStableFunc(reads, func(a, b Read) int { return cmp.Compare(a.Location, b.Location) })
	for index := range reads {
		reads[index].Segment = r.table.byID[reads[index].Location.GetSegmentID()]
		r.table.BeginUse(reads[index].Segment)
	}
	remainingCount := 0
	finishJob := func() {
		if remainingCount--; remainingCount == 0 {
			for index := range reads {
				r.table.EndUse(reads[index].Segment)
			}
			done()
		}
	}
	for part := range parts {
		remainingCount++
		add(readJob{part, finishJob})
	}
}

func (r *Reader) startReadJobs() {
	for ; len(r.waiting) > 0 && r.runningCount < maxReadsInFlight; r.runningCount++ {
		job := r.waiting[0]
		r.waiting[0], r.waiting = readJob{}, r.waiting[1:]
		if !r.startOnLoop(job) {
			r.startOnWorker(job)
		}
	}
}

// startOnLoop starts a job that needs one small file read, and reports whether it could.
func (r *Reader) startOnLoop(job readJob) bool {
	count, start, size := planRead(r.executor.Directory, job.reads)
	return count == len(job.reads) && job.reads[0].Inspect == nil && r.executor.NewRequest(func(buffer []byte, err error) {
		// A worker repeats a failed read, and knows what the end of the file means.
		if err != nil {
			r.startOnWorker(job)
			return
		}
		extractValues(job.reads, buffer, start)
		r.finishJob(job)
	}).StartRead(job.reads[0].Segment.File, start, size)
}

func (r *Reader) startOnWorker(job readJob) {
	r.executor.Loop.RunBlocking(func() {
		// This fails only for a closed store, which runs no callback.
		_ = r.executor.Directory.RunUnlessStopped(func() error {
			for reads := job.reads; len(reads) > 0; {
				reads = reads[readAdjacentValues(r.executor.Directory, reads):]
			}
			return nil
		})
	}, func() { r.finishJob(job) })
}

func (r *Reader) finishJob(job readJob) {
	if r.runningCount--; !r.executor.IsClosed() {
		r.startReadJobs()
		job.done()
	}
}

// planRead returns the length of the prefix of the sorted reads that shares one file read, and that read's blocks.
func planRead(d *datadir.Directory, reads []Read) (count int, start, size int64) {
	start, end := reads[0].Location.GetOffset()/d.GetBlockBytes()*d.GetBlockBytes(), reads[0].getEndOffset()
	for count = 1; count < len(reads); count++ {
		next := &reads[count]
		if next.Segment != reads[0].Segment || next.Location.GetOffset() > end+maxReadGapBytes || next.getEndOffset() > start+maxReadBytes {
			break
		}
		end = max(end, next.getEndOffset())
	}
	return count, start, d.AlignUp(end - start)
}

// extractValues completes reads from buffer, which holds the bytes of their segment from start on.
func extractValues(reads []Read, buffer []byte, start int64) {
	for index := range reads {
		read := &reads[index]
		switch value := buffer[read.Location.GetOffset()-start : read.getEndOffset()-start]; {
		case record.ExtendChecksum(read.InitialChecksum, value) != read.Checksum:
			read.Err = fmt.Errorf("%w: %d bytes at offset %d of %s fail their checksum",
				datadir.ErrCorrupt, len(value), read.Location.GetOffset(), read.Segment.ID.GetName())
		case read.Inspect != nil:
			read.Inspect(value)
		case !read.OmitsValue:
			read.Value = append(read.Value, value...)
		}
	}
}

// readAdjacentValues completes a prefix of the sorted reads with one file read, and returns its length.
func readAdjacentValues(d *datadir.Directory, reads []Read) int {
	count, start, size := planRead(d, reads)
	reads = reads[:count]
	if err := d.WithBuffer(size, func(buffer []byte) error {
		err := reads[0].Segment.File.ReadAt(buffer, start)
		if err == nil {
			extractValues(reads, buffer, start)
		}
		return err
	}); err != nil {
		if count == 1 {
			reads[0].Err = err
			return count
		}
		// A bad block must fail only the values in it.
		for index := range reads {
			readAdjacentValues(d, reads[index:index+1])
		}
	}
	return count
}
