// Package recordtest builds records for tests.
package recordtest

import (
	"bytes"
	"math"

	"github.com/helmsgate/ringkv/internal/protocol/delta"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// NewRecord returns a record of value without an owner.
func NewRecord(key string, version record.Version, value []byte, mayCompress bool) record.Record {
	created := record.Record{Key: key, Value: value}
	if mayCompress {
		created.Value, created.Compressed = record.CompressValue(value)
	}
	created.Version, created.ValueLength, created.Checksum = version, uint32(len(created.Value)), record.ComputeChecksum(created.Value)
	return created
}

// NewDelta returns previous with version and value, as a delta record with the anchor that previous offers.
func NewDelta(previous record.Record, version record.Version, value []byte) record.Record {
	created := previous
	created.Version, created.Anchor = version, previous.GetOfferedAnchor()
	stored := bytes.Clone(previous.Value[:created.Anchor.Length])
	anchor, err := record.DecompressValue(record.Header{Compressed: previous.Compressed}, stored)
	if err != nil {
		panic(err)
	}
	created.Value, _ = new(delta.Encoder).AppendDelta(stored, anchor, value, math.MaxInt32/2)
	created.ValueLength, created.Checksum = uint32(len(created.Value)), record.ComputeChecksum(created.Value)
	return created
}

// OmitAnchor returns the delta record whole without the bytes of its anchor.
func OmitAnchor(whole record.Record) record.Record {
	whole.Value = whole.GetDelta(whole.Value)
	return whole
}
