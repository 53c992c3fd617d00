// Package backup exports a cluster's keys to a file and imports them again.
//
// A backup file is the magic string, a format version and a sequence of blocks:
//
//	file    = "ringkv-backup\n" version:uint16 block...
//	block   = length:uint32 payload checksum:uint32
//	payload = kind:byte body
//
// Fixed-size integers are little-endian. A checksum is the CRC-32C of all
// earlier bytes of the file except the checksums, so it also detects a missing,
// repeated or reordered block. The first block is the header, and the last is the
// trailer. Between them are rounds, each a description and zstd-compressed pages. A page
// has one interval of the ring: every key, or those that changed since earlier rounds.
// The pages of a round are in no order and do not overlap, and those of the last round
// cover the ring. docs/disk-format.md has the layout of each body.
package backup

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"time"

	"github.com/helmsgate/ringkv/internal/archive/datafile"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	magic         = "ringkv-backup\n"
	formatVersion = 3
	// singleCutFormatVersion has no rounds, no epochs and no lineages.
	singleCutFormatVersion = 2
	// oldestFormatVersion has no cut ID in its header, and no start in its pages.
	oldestFormatVersion = 1
	// maxBlockBytes bounds a block, both compressed and decompressed.
	maxBlockBytes = 32 << 20
	// targetPageBytes is the decompressed size at which a page ends.
	targetPageBytes = 4 << 20
	// maxPageEntries is the entry count at which a page ends.
	maxPageEntries = 1 << 14
)

// The kinds of blocks.
const (
	kindHeader byte = iota + 1
	kindPage
	kindTrailer
	kindRound
	kindChanges
)

var (
	// ErrDamaged reports a backup file that is truncated or corrupt.
	ErrDamaged = errors.New("backup file is truncated or damaged")
	// ErrFormat reports a file that is not a backup of a supported version.
	ErrFormat = errors.New("unsupported backup format")

	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// Header identifies the cluster that a backup was taken from.
type Header struct {
	ClusterID, Incarnation uint64
}

// Entry is one key of a backup.
type Entry struct {
	Key string
	// Owner is the name of the owning writer, or empty for a released key.
	Owner string
	// IsAbsent marks a key that has an owner and no value.
	IsAbsent bool
	Value    []byte
	// TTL is what remained of the value's time to live when it was read, or zero if it has none.
	TTL time.Duration
	// Lineage has the names that have lost the key, and the one that has released it.
	Lineage record.Lineage
	// keepsValue marks an absent entry of a whole cluster's backup, in an import that deletes no surplus key. Its write leaves any value of the key.
	keepsValue bool
	// isTombstone marks a deleted key of a cut, which is there only for its Lineage. An import neither counts nor deletes it.
	isTombstone bool
	// ownerEpoch is set only within a page, whose Owner is the record's. The adoptions of the last round resolve the two.
	ownerEpoch uint64
}

// The first byte of an encoded entry is one of these, or zero.
const (
	flagAbsent = 1
	// flagExpiring is followed by the TTL.
	flagExpiring  = 2
	flagTombstone = 3
)

// page is all the entries of an interval or, if hasOnlyChanges, the changed ones. A deleted key is then absent and has no owner.
type page struct {
	entries        []Entry
	interval       wire.ScanInterval
	hasOnlyChanges bool
}

// countKeys returns the number of entries that are no tombstones.
func (p *page) countKeys() (keyCount uint64) {
	for index := range p.entries {
		if !p.entries[index].isTombstone {
			keyCount++
		}
	}
	return keyCount
}

func appendField[T string | []byte](buffer []byte, field T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

func appendPosition(buffer []byte, position wire.ScanPosition) []byte {
	return appendField(binary.AppendUvarint(buffer, uint64(position.Slot)), position.Key)
}

func appendPage(buffer []byte, source page) []byte {
	buffer = appendPosition(appendPosition(buffer, source.interval.Start), source.interval.End)
	for _, entry := range source.entries {
		switch {
		case entry.isTombstone:
			buffer = append(buffer, flagTombstone)
		case entry.IsAbsent:
			buffer = append(buffer, flagAbsent)
		case entry.TTL > 0:
			buffer = binary.AppendUvarint(append(buffer, flagExpiring), uint64(entry.TTL))
		default:
			buffer = append(buffer, 0)
		}
		buffer = appendField(appendField(appendField(buffer, entry.Key), entry.Owner), entry.Value)
		buffer = entry.Lineage.AppendTo(binary.AppendUvarint(buffer, entry.ownerEpoch))
	}
	return buffer
}

// decodePage parses data, of format version. The values of the result share its memory.
func decodePage(data []byte, version uint16) (result page, isValid bool) {
	decoder := datafile.FieldDecoder{Data: data}
	if version > oldestFormatVersion {
		result.interval.Start = decoder.ReadPosition()
	}
	result.interval.End = decoder.ReadPosition()
	for len(decoder.Data) > 0 && len(result.entries) < maxPageEntries {
		flags := decoder.ReadInteger(flagTombstone)
		entry := Entry{IsAbsent: flags == flagAbsent || flags == flagTombstone, isTombstone: flags == flagTombstone}
		if flags == flagExpiring {
			entry.TTL = time.Duration(decoder.ReadInteger(uint64(record.MaxTTL)))
		}
		entry.Key = string(decoder.ReadField(record.MaxKeyBytes))
		entry.Owner = string(decoder.ReadField(record.MaxWriterNameBytes))
		entry.Value = decoder.ReadField(record.MaxValueBytes)
		if version > singleCutFormatVersion {
			entry.ownerEpoch = decoder.ReadInteger(math.MaxUint64)
			length := entry.Lineage.Parse(decoder.Data)
			decoder.Data, decoder.IsInvalid = decoder.Data[length:], decoder.IsInvalid || length == 0
		}
		result.entries = append(result.entries, entry)
	}
	return result, !decoder.IsInvalid && len(decoder.Data) == 0
}
