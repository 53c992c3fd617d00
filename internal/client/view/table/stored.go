package table

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// An entry with FlagStored keeps a record as the nodes store it, so that a relay decompresses and compresses nothing.

func newStoredEntry(saved *record.Record, flags Flags) *Entry {
	if saved.IsLive() {
		flags |= flagFound
	}
	if saved.Compressed {
		flags |= flagCompressed
	}
	if saved.Transactional {
		flags |= flagTransactional
	}
	var trailer []byte
	if saved.IsDelta() {
		trailer, flags = appendTrailerHeader(make([]byte, 0, trailerHeaderBytes), saved.Anchor.Version, int(saved.Anchor.Length)), flags|flagDelta
	}
	return newEntry(saved.Key, saved.Version, saved.Owner.Name, saved.Value, trailer, flags)
}

// GetStoredRecord returns the record of an entry with FlagStored, with the fields that a stream carries.
func (e *Entry) GetStoredRecord(key string, isTransactional bool) record.Record {
	var anchor record.Anchor
	if e.flags&flagDelta != 0 {
		anchor.Version, anchor.Length = e.getTrailerHeader()
	}
	return record.Record{Key: key, Value: e.GetValue(), Header: record.Header{
		Anchor: anchor, Version: e.version, Owner: record.Writer{Name: e.GetOwner()}, ValueLength: e.valueLength,
		Deleted: !e.IsFound() && !e.version.IsZero(), Compressed: e.flags&flagCompressed != 0, Transactional: isTransactional,
	}}
}

// IsTransactional returns the flag of the record of an entry with FlagStored.
func (e *Entry) IsTransactional() bool { return e.flags&flagTransactional != 0 }

// GetKeptAnchor returns the version of the anchor that MarkKeptAnchor has found in both entries, or zero.
func (e *Entry) GetKeptAnchor() record.Version {
	if e.flags&flagKeepsAnchor == 0 {
		return record.Version{}
	}
	return e.getAnchorVersion()
}
