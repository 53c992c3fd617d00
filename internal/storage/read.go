package storage

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/record"
)

const (
	// maxReadsInFlight leaves most of the loop's workers free for commits.
	maxReadsInFlight = 32
	// maxReadsPerCall leaves room for other callers beside one large batch.
	maxReadsPerCall = 8
	// Values that are at most maxReadGapBytes apart share one read of up to maxReadBytes.
	maxReadGapBytes = 16 << 10
	maxReadBytes    = 512 << 10
)

// valueRead is one value to read from the disk, and the result.
type valueRead struct {
	key      string
	header   record.Header
	location location
	// recordIndex is the caller's index for this read.
	recordIndex int
	segment     *segment
	// value is the result. If it is not nil before the read, it receives the bytes.
	value []byte
	err   error
}

func (r *valueRead) getEndOffset() int64 { return r.location.getOffset() + int64(r.header.ValueLength) }

// readQueue bounds the reads in flight. Callers bound the waiting ones.
type readQueue struct {
	waiting      []readJob
	runningCount int
	// spareBuffers holds memory for borrowed values, and borrowedCount counts the buffers in use.
	spareBuffers  [][]byte
	borrowedCount int
}

type readJob struct {
	reads []valueRead
	done  func()
}

func isValueIntact(header *record.Header, value []byte) bool {
	return len(value) == int(header.ValueLength) && record.ComputeChecksum(value) == header.Checksum
}

// PeekValue returns the immutable value of a held version, if that needs no I/O.
func (s *Store) PeekValue(key string, version record.Version) ([]byte, bool) {
	var read valueRead
	isHeld := s.lookUpValue(key, version, &read)
	return read.value, isHeld && (read.location == 0 || read.value != nil)
}

// lookUpValue reports whether version is held. It describes its value in read,
// and includes the value if it is cached.
func (s *Store) lookUpValue(key string, version record.Version, read *valueRead) bool {
	var handle keyHandle
	s.index.findKey(key, &handle)
	recordIndex := handle.state.findVersion(version)
	if recordIndex < 0 {
		return false
	}
	read.key, read.header, read.location = key, *handle.state.getHeader(recordIndex), handle.state.getLocation(recordIndex)
	if item := s.cache.findItem(handle.state.getValue(recordIndex), read.header.Checksum); item != nil {
		item.isReferenced, read.value = true, item.value
	}
	return true
}

// ReadValues sets the Value of each record to the immutable value held for its Key
// and Version at this call. It then runs done, never inside the call, with nil or
// with one error, possibly nil, for each record. The caller must leave records
// unchanged until then.
func (s *Store) ReadValues(records []record.Record, done func(errors []error)) {
	s.readValues(records, false, s.lookUpValue, done)
}

// BorrowValues is [Store.ReadValues] for a bulk transfer. It leaves the cache
// unchanged, and the values are valid only until done returns.
func (s *Store) BorrowValues(records []record.Record, done func(errors []error)) {
	s.readValues(records, true, s.lookUpValue, done)
}

func (s *Store) readValues(records []record.Record, isBorrowed bool, lookUpValue func(string, record.Version, *valueRead) bool, done func(errors []error)) {
	var failures []error
	setError := func(index int, err error) {
		if failures == nil {
			failures = make([]error, len(records))
		}
		failures[index] = fmt.Errorf("read key %q version %v: %w", records[index].Key, records[index].Version, err)
	}
	var reads []valueRead
	var read valueRead
	s.PrefetchKeys(len(records), func(index int) string { return records[index].Key })
	for index := range records {
		read = valueRead{recordIndex: index}
		if !lookUpValue(records[index].Key, records[index].Version, &read) {
			setError(index, ErrNotHeld)
		} else if records[index].Value = read.value; read.value == nil && read.location != 0 {
			if reads == nil {
				reads = make([]valueRead, 0, len(records)-index)
			}
			reads = append(reads, read)
		}
	}
	var buffer []byte
	if isBorrowed && len(reads) > 0 {
		buffer = s.reader.assignBuffer(reads)
	}
	s.counters.CacheMissCount += int64(len(reads))
	s.readFromDisk(reads, maxReadsPerCall, func() {
		for index := range reads {
			read := &reads[index]
			if records[read.recordIndex].Value = read.value; read.err != nil {
				records[read.recordIndex].Value = nil
				setError(read.recordIndex, read.err)
			} else if !isBorrowed {
				s.cacheValue(read)
			}
		}
		s.cache.evictValues(s.log.durableSequence)
		s.reportCorruptValues(reads)
		if done(failures); buffer != nil {
			s.reader.releaseBuffer(buffer)
		}
	})
}

// assignBuffer gives each of reads a part of one buffer for its value, and returns that buffer.
func (q *readQueue) assignBuffer(reads []valueRead) (buffer []byte) {
	if last := len(q.spareBuffers) - 1; last >= 0 {
		buffer, q.spareBuffers = q.spareBuffers[last], slices.Delete(q.spareBuffers, last, last+1)
	}
	q.borrowedCount++
	totalBytes := 0
	for index := range reads {
		totalBytes += int(reads[index].header.ValueLength)
	}
	if len(buffer) < totalBytes {
		buffer = make([]byte, totalBytes+totalBytes/8)
	}
	remaining := buffer
	for index := range reads {
		length := reads[index].header.ValueLength
		reads[index].value, remaining = remaining[:0:length], remaining[length:]
	}
	return buffer
}

// releaseBuffer keeps buffer for reuse. An idle store keeps only that one.
func (q *readQueue) releaseBuffer(buffer []byte) {
	if q.borrowedCount--; q.borrowedCount == 0 {
		q.spareBuffers = nil
	}
	q.spareBuffers = append(q.spareBuffers, buffer)
}

// cacheValue caches the result of read if it is still held, and no other read has cached it.
func (s *Store) cacheValue(read *valueRead) {
	var handle keyHandle
	s.index.findKey(read.key, &handle)
	recordIndex := handle.state.findLocation(read.location)
	if recordIndex >= 0 && s.cache.findItem(handle.state.getValue(recordIndex), read.header.Checksum) == nil {
		s.index.setCacheIndex(handle.id, recordIndex, s.cache.insertValue(read.location, read.header.Checksum, read.value, 0).cacheIndex)
	}
}

func (s *Store) isStillHeld(read *valueRead) bool {
	var handle keyHandle
	s.index.findKey(read.key, &handle)
	return handle.state.findLocation(read.location) >= 0
}

// reportCorruptValues reports and returns the keys of the failed reads whose values are still held.
func (s *Store) reportCorruptValues(reads []valueRead) (keys []string) {
	for index := range reads {
		if read := &reads[index]; read.err != nil && s.isStillHeld(read) {
			keys = append(keys, read.key)
			s.config.Logger.Error("value is unreadable", "key", read.key, "version", read.header.Version, "error", read.err)
			s.config.OnCorruptValue(read.key)
		}
	}
	return keys
}

// readFromDisk sorts and completes reads, in up to jobCount parallel jobs, and then runs done.
func (s *Store) readFromDisk(reads []valueRead, jobCount int, done func()) {
	if len(reads) == 0 {
		s.config.Loop.Defer(func() {
			if !s.isClosed {
				done()
			}
		})
		return
	}
	slices.SortStableFunc(reads, func(a, b valueRead) int { return cmp.Compare(a.location, b.location) })
	for index := range reads {
		reads[index].segment = s.segments.byID[reads[index].location.getSegmentID()]
		reads[index].segment.useCount++
	}
	remainingCount := 0
	finishJob := func() {
		if remainingCount--; remainingCount == 0 {
			for index := range reads {
				s.endSegmentUse(reads[index].segment)
			}
			done()
		}
	}
	for part := range slices.Chunk(reads, (len(reads)+jobCount-1)/jobCount) {
		remainingCount++
		s.reader.waiting = append(s.reader.waiting, readJob{part, finishJob})
	}
	s.startReadJobs()
}

func (s *Store) startReadJobs() {
	for q := &s.reader; len(q.waiting) > 0 && q.runningCount < maxReadsInFlight; q.runningCount++ {
		job := q.waiting[0]
		q.waiting[0], q.waiting = readJob{}, q.waiting[1:]
		s.config.Loop.RunBlocking(func() {
			// The only error is that of a closed store, which runs no callback.
			_ = s.directory.runUnlessStopped(func() error {
				for reads := job.reads; len(reads) > 0; {
					reads = reads[s.directory.readAdjacentValues(reads):]
				}
				return nil
			})
		}, func() {
			if q.runningCount--; !s.isClosed {
				s.startReadJobs()
				job.done()
			}
		})
	}
}

// readAdjacentValues completes a prefix of the sorted reads with one file read, and returns its length.
func (d *directory) readAdjacentValues(reads []valueRead) int {
	source := reads[0].segment
	start, end := reads[0].location.getOffset()/d.blockBytes*d.blockBytes, reads[0].getEndOffset()
	count := 1
	for ; count < len(reads); count++ {
		next := &reads[count]
		if next.segment != source || next.location.getOffset() > end+maxReadGapBytes || next.getEndOffset() > start+maxReadBytes {
			break
		}
		end = max(end, next.getEndOffset())
	}
	reads = reads[:count]
	err := d.withBuffer(alignUp(end-start, d.blockBytes), func(buffer []byte) error {
		if err := source.file.ReadAt(buffer, start); err != nil {
			return err
		}
		for index := range reads {
			read := &reads[index]
			if value := buffer[read.location.getOffset()-start : read.getEndOffset()-start]; isValueIntact(&read.header, value) {
				read.value = append(read.value, value...)
			} else {
				read.err = fmt.Errorf("%w: %d bytes at offset %d of %s fail their checksum",
					ErrCorrupt, len(value), read.location.getOffset(), source.id.getName())
			}
		}
		return nil
	})
	for index := range reads {
		reads[index].err = cmp.Or(err, reads[index].err)
	}
	return count
}
