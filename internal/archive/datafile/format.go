// Package datafile writes and reads the data files of an archive, which hold entries in the order by slot, then key.
//
//	file = value-block... header-block... index-block
//
// A page is one header block and one value block. The headers are apart from the values, so that a search for a prefix
// reads few bytes. Each block is a zstd frame with a checksum, and a File has the checksum of the index.
// docs/disk-format.md has the layout of each block.
package datafile

import (
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// ErrDamaged reports an object of an archive that is missing, truncated or corrupt.
var ErrDamaged = errors.New("the archive is damaged")

// Entry is the newest record of a key.
type Entry struct {
	Key     string
	Version record.Version
	// Owner is the record's. An adoption may have given the key to another name.
	Owner                  record.Writer
	IsDeleted, IsEphemeral bool
	// TTL is what remained at the cut, or zero for none. In a tombstone of a base it is the remaining retention.
	TTL time.Duration
	// TTLDelay is the age that passes after the cut before TTL runs down. A reader of release 0.5 sees their sum as the TTL.
	TTLDelay time.Duration
	// Checksum is copied from the record in the cluster. It covers the record's stored bytes, not Value.
	Checksum uint32
	// Lineage is the record's. It is zero in a file of release 0.5.
	Lineage record.Lineage
	Value   []byte
}

// IsTombstone reports whether the key of e has neither a value nor an owner.
func (e *Entry) IsTombstone() bool { return e.IsDeleted && e.Owner.Name == "" }

// subtractAge runs down the delay of e, and then its TTL, to no less than a nanosecond.
func (e *Entry) subtractAge(age time.Duration) {
	if e.TTL > 0 {
		e.TTL, e.TTLDelay = max(e.TTL-max(0, age-e.TTLDelay), time.Nanosecond), max(0, e.TTLDelay-age)
	}
}

// File describes a data file to the manifest that lists it.
type File struct {
	Name          string `json:"name"`
	Bytes         int64  `json:"bytes"`
	EntryCount    int64  `json:"entry_count"`
	IndexBytes    int64  `json:"index_bytes"`
	IndexChecksum uint32 `json:"index_checksum"`
	FirstKey      []byte `json:"first_key"`
	LastKey       []byte `json:"last_key"`
}

// GetFirstPosition returns the position of the first entry.
func (f *File) GetFirstPosition() wire.ScanPosition { return wire.GetScanPosition(string(f.FirstKey)) }

// GetLastPosition returns the position of the last entry.
func (f *File) GetLastPosition() wire.ScanPosition { return wire.GetScanPosition(string(f.LastKey)) }

// maxBlockBytes bounds the memory that a corrupt block can claim. A manifest of 20 TB is the largest.
const maxBlockBytes = 256 << 20

// The options are constant and valid, so neither constructor fails.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithZeroFrames(true), zstd.WithLowerEncoderMem(true))
		return compressor
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockBytes), zstd.WithDecoderConcurrency(0))
		return decompressor
	})
)

// AppendBlock appends data to buffer as a block.
func AppendBlock(buffer, data []byte) []byte { return getCompressor().EncodeAll(data, buffer) }

// DecodeBlock returns the data of block, after it has verified the checksum.
func DecodeBlock(block []byte) ([]byte, error) { return getDecompressor().DecodeAll(block, nil) }

// The flags of an encoded header.
const (
	flagDeleted = 1 << iota
	flagEphemeral
	allFlags = 1<<iota - 1
)

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendString(buffer []byte, text string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
}

func appendHeader(buffer []byte, entry *Entry) []byte {
	var flags uint64
	if entry.IsDeleted {
		flags |= flagDeleted
	}
	if entry.IsEphemeral {
		flags |= flagEphemeral
	}
	buffer = appendString(appendString(buffer, entry.Key), entry.Owner.Name)
	return appendIntegers(buffer, flags, entry.Owner.Epoch, entry.Version.Generation, entry.Version.Counter,
		uint64(entry.TTL+entry.TTLDelay), uint64(entry.Checksum), uint64(len(entry.Value)))
}

// readHeader returns an entry without its value.
func readHeader(decoder *FieldDecoder) (entry Entry, valueBytes int) {
	const unlimited = 1<<64 - 1
	entry.Key, entry.Owner.Name = string(decoder.ReadField(record.MaxKeyBytes)), string(decoder.ReadField(record.MaxWriterNameBytes))
	flags := decoder.ReadInteger(allFlags)
	entry.IsDeleted, entry.IsEphemeral = flags&flagDeleted != 0, flags&flagEphemeral != 0
	entry.Owner.Epoch = decoder.ReadInteger(unlimited)
	entry.Version = record.Version{Generation: decoder.ReadInteger(unlimited), Counter: decoder.ReadInteger(unlimited)}
	entry.TTL = time.Duration(decoder.ReadInteger(uint64(record.MaxTTL)))
	entry.Checksum = uint32(decoder.ReadInteger(1<<32 - 1))
	return entry, int(decoder.ReadInteger(record.MaxValueBytes))
}

// FieldDecoder reads the fields of Data until the first invalid one, and zero values after it.
type FieldDecoder struct {
	Data      []byte
	IsInvalid bool
}

// ReadInteger reads a varint of at most limit.
func (d *FieldDecoder) ReadInteger(limit uint64) uint64 {
	value, length := binary.Uvarint(d.Data)
	if length <= 0 || value > limit {
		d.Data, d.IsInvalid = nil, true
		return 0
	}
	d.Data = d.Data[length:]
	return value
}

// ReadField reads a length of at most maxBytes, and that many bytes. The result shares the memory of Data.
func (d *FieldDecoder) ReadField(maxBytes uint64) []byte {
	length := d.ReadInteger(maxBytes)
	if length > uint64(len(d.Data)) {
		d.Data, d.IsInvalid = nil, true
		return nil
	}
	field := d.Data[:length:length]
	d.Data = d.Data[length:]
	return field
}

// ReadPosition reads a slot and a key.
func (d *FieldDecoder) ReadPosition() wire.ScanPosition {
	return wire.ScanPosition{Slot: uint32(d.ReadInteger(ring.SlotCount)), Key: string(d.ReadField(record.MaxKeyBytes))}
}
