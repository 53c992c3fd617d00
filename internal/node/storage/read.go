package storage

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// heldValue describes the stored bytes of one record.
type heldValue struct {
	header    record.Header
	reference index.ValueReference
}

// lookUpValue reports whether version is held, and then sets held.
func (s *Store) lookUpValue(key string, version record.Version, held *heldValue) bool {
	var lookup index.Lookup
	s.index.FindKey(key, &lookup)
	recordIndex := lookup.State.FindVersion(version)
	if recordIndex < 0 {
		return false
	}
	*held = heldValue{*lookup.State.GetHeader(recordIndex), lookup.State.GetValue(recordIndex)}
	return true
}

// maxIdleValueBytes bounds the memory that the store keeps for later borrowed values.
const maxIdleValueBytes = 8 << 20

// takeBuffer returns byteCount bytes, which the caller passes to s.buffers.ReturnBuffer.
func (s *Store) takeBuffer(byteCount int) []byte { return s.buffers.TakeBuffer(byteCount)[:byteCount] }

// startValue sets target.Value to the bytes of held, as far as they are in memory, and appends to reads what remains.
// Those reads get recordIndex, and must be passed to finishValue. A copy goes to memory, which is nil or has the length to read: see BorrowValues.
func (s *Store) startValue(target *record.Record, recordIndex int, held *heldValue, memory []byte, reads []segment.Read) []segment.Read {
	remainder := held.reference.GetRemainder(&held.header)
	if !held.header.IsDelta() || memory != nil && len(memory) == int(remainder.Length) {
		if target.Value = s.cache.FindValue(remainder); target.Value != nil || remainder.Location == 0 {
			return reads
		}
		if logged := s.log.BorrowValue(remainder.Location, remainder.Length); logged != nil {
			target.Value = append(memory[:0], logged...)
			return reads
		}
		return append(reads, segment.Read{Key: target.Key, Extent: remainder.Extent, RecordIndex: recordIndex, Value: memory[:0]})
	}
	target.Value = slices.Grow(memory[:0], int(held.header.ValueLength))[:held.header.ValueLength]
	unfilled := target.Value
	for _, extent := range [...]index.Extent{held.reference.GetAnchor(&held.header), remainder} {
		if copy(unfilled, s.borrowValue(extent)) == 0 {
			reads = append(reads, segment.Read{Key: target.Key, Extent: extent.Extent, RecordIndex: recordIndex, Value: unfilled[:0:extent.Length], IsPart: true})
		}
		unfilled = unfilled[extent.Length:]
	}
	return reads
}

// finishValue applies a completed read of startValue to its element of records.
func finishValue(records []record.Record, read *segment.Read) {
	if read.Err != nil {
		records[read.RecordIndex].Value = nil
	} else if !read.IsPart {
		records[read.RecordIndex].Value = read.Value
	}
}

// ReadValues sets the Value of each record to the immutable value held for its Key
// and Version at this call. It then runs done, never inside the call, with nil or
// with one error, possibly nil, for each record. The caller must leave records
// unchanged until then.
func (s *Store) ReadValues(records []record.Record, done func(errors []error)) {
	s.readValues(records, false, s.lookUpValue, done)
}

// BorrowValues is [Store.ReadValues] for a bulk transfer. It leaves the cache
// unchanged, and the values are valid only until done returns. Each record has its ValueLength.
// For a delta record, the length of its delta instead omits the anchor.
func (s *Store) BorrowValues(records []record.Record, done func(errors []error)) {
	s.readValues(records, true, s.lookUpValue, done)
}

func (s *Store) readValues(records []record.Record, isBorrowed bool, lookUpValue func(string, record.Version, *heldValue) bool, done func(errors []error)) {
	var failures []error
	setError := func(position int, err error) {
		if failures == nil {
			failures = make([]error, len(records))
		}
		failures[position] = fmt.Errorf("read key %q version %v: %w", records[position].Key, records[position].Version, err)
	}
	var reads []segment.Read
	var held heldValue
	var buffer []byte
	if isBorrowed {
		totalBytes := 0
		for position := range records {
			totalBytes += int(records[position].ValueLength)
		}
		buffer = s.takeBuffer(totalBytes)
	}
	unassigned := buffer
	s.PrefetchKeys(len(records), func(position int) string { return records[position].Key })
	for position := range records {
		var memory []byte
		if length := records[position].ValueLength; isBorrowed {
			memory, unassigned = unassigned[:length:length], unassigned[length:]
		}
		if !lookUpValue(records[position].Key, records[position].Version, &held) {
			setError(position, ErrNotHeld)
		} else if reads = s.startValue(&records[position], position, &held, memory, reads); len(reads) == 1 {
			reads = slices.Grow(reads, len(records)-position-1)
		}
	}
	s.cacheMissCount += int64(len(reads))
	s.reader.ReadValues(reads, segment.MaxReadsPerCall, func() {
		for position := range reads {
			read := &reads[position]
			if finishValue(records, read); read.Err != nil {
				setError(read.RecordIndex, read.Err)
			} else if !isBorrowed {
				s.cacheValue(read)
			}
		}
		if len(reads) > 0 && !isBorrowed {
			s.fitCache()
		}
		s.reportCorruptValues(reads)
		done(failures)
		s.buffers.ReturnBuffer(buffer)
	})
}

// cacheValue caches the result of read if it is still held, and no other read has cached it.
func (s *Store) cacheValue(read *segment.Read) {
	var lookup index.Lookup
	s.index.FindKey(read.Key, &lookup)
	if held, isHeld := lookup.State.FindExtent(read.Location); !isHeld || s.cache.FindValue(held) != nil {
		return
	}
	value := read.Value
	if read.IsPart {
		value = bytes.Clone(value)
	}
	s.index.SetCacheIndex(lookup.ID, read.Location, s.cache.InsertValue(read.Location, read.Checksum, value))
}

func (s *Store) isStillHeld(read *segment.Read) bool {
	var lookup index.Lookup
	s.index.FindKey(read.Key, &lookup)
	_, isHeld := lookup.State.FindExtent(read.Location)
	return isHeld
}

// reportCorruptValues reports and returns the keys of the failed reads whose values are still held.
func (s *Store) reportCorruptValues(reads []segment.Read) (keys []string) {
	for position := range reads {
		if read := &reads[position]; read.Err != nil && !vfs.IsOutOfDescriptors(read.Err) && s.isStillHeld(read) {
			keys = append(keys, read.Key)
			s.config.Logger.Error("value is unreadable", "key", read.Key, "error", read.Err)
			read.Segment.HasBadBlock = read.Segment.HasBadBlock || isBadBlock(read.Err)
			// A replay would reject the whole frame around the value, even after its repair.
			if read.Segment.HasUnreadableValue = true; read.Segment.ID.IsLog() {
				s.checkpoints.replaceLog(read.Segment.ID)
			}
			s.config.OnCorruptValue(read.Key)
		}
	}
	return keys
}
