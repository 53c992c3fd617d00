package storage

import (
	"fmt"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// lookUpValue reports whether version is held. It describes its value in read,
// and includes the value, which is immutable, if it is in memory.
func (s *Store) lookUpValue(key string, version record.Version, read *segment.Read) bool {
	var lookup index.Lookup
	s.index.FindKey(key, &lookup)
	recordIndex := lookup.State.FindVersion(version)
	if recordIndex < 0 {
		return false
	}
	read.Key, read.Header, read.Location = key, *lookup.State.GetHeader(recordIndex), lookup.State.GetLocation(recordIndex)
	read.Value = s.findValue(lookup.State.GetValue(recordIndex), &read.Header)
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

func (s *Store) readValues(records []record.Record, isBorrowed bool, lookUpValue func(string, record.Version, *segment.Read) bool, done func(errors []error)) {
	var failures []error
	setError := func(position int, err error) {
		if failures == nil {
			failures = make([]error, len(records))
		}
		failures[position] = fmt.Errorf("read key %q version %v: %w", records[position].Key, records[position].Version, err)
	}
	var reads []segment.Read
	var read segment.Read
	s.PrefetchKeys(len(records), func(position int) string { return records[position].Key })
	for position := range records {
		read = segment.Read{RecordIndex: position}
		if !lookUpValue(records[position].Key, records[position].Version, &read) {
			setError(position, ErrNotHeld)
		} else if records[position].Value = read.Value; read.Value == nil && read.Location != 0 {
			if reads == nil {
				reads = make([]segment.Read, 0, len(records)-position)
			}
			reads = append(reads, read)
		}
	}
	var buffer []byte
	if isBorrowed && len(reads) > 0 {
		buffer = s.reader.AssignBuffer(reads)
	}
	s.cacheMissCount += int64(len(reads))
	s.reader.ReadValues(reads, segment.MaxReadsPerCall, func() {
		for position := range reads {
			read := &reads[position]
			if records[read.RecordIndex].Value = read.Value; read.Err != nil {
				records[read.RecordIndex].Value = nil
				setError(read.RecordIndex, read.Err)
			} else if !isBorrowed {
				s.cacheValue(read)
			}
		}
		if len(reads) > 0 && !isBorrowed {
			s.fitCache()
		}
		s.reportCorruptValues(reads)
		if done(failures); buffer != nil {
			s.reader.ReleaseBuffer(buffer)
		}
	})
}

// cacheValue caches the result of read if it is still held, and no other read has cached it.
func (s *Store) cacheValue(read *segment.Read) {
	var lookup index.Lookup
	s.index.FindKey(read.Key, &lookup)
	recordIndex := lookup.State.FindLocation(read.Location)
	if recordIndex >= 0 && s.cache.FindValue(lookup.State.GetValue(recordIndex), read.Header.Checksum) == nil {
		s.index.SetCacheIndex(lookup.ID, recordIndex, s.cache.InsertValue(read.Location, read.Header.Checksum, read.Value))
	}
}

func (s *Store) isStillHeld(read *segment.Read) bool {
	var lookup index.Lookup
	s.index.FindKey(read.Key, &lookup)
	return lookup.State.FindLocation(read.Location) >= 0
}

// reportCorruptValues reports and returns the keys of the failed reads whose values are still held.
func (s *Store) reportCorruptValues(reads []segment.Read) (keys []string) {
	for position := range reads {
		if read := &reads[position]; read.Err != nil && !vfs.IsOutOfDescriptors(read.Err) && s.isStillHeld(read) {
			keys = append(keys, read.Key)
			s.config.Logger.Error("value is unreadable", "key", read.Key, "version", read.Header.Version, "error", read.Err)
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
