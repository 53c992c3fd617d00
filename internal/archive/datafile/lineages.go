package datafile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"
)

// The header block of a page in which an entry has a lineage starts with a skippable zstd frame, which a reader of release 0.5 ignores.
// The frame holds a block with the lineage of each entry, in the encoding of record.Lineage. That of a zero lineage is one byte.
// An Entry.TTLDelay other than zero precedes its lineage, as ttlDelayTag and a varint.

// No lineage starts with ttlDelayTag.
const ttlDelayTag = 0x80

// A decoder skips a frame with skippableFrameMagic, whatever its lowest 4 bits are. Its length follows, in 4 bytes too.
const skippableFrameMagic, frameHeaderBytes = 0x184d2a50, 8

// appendLineageFrame appends the frame for the encoded lineages of a page, unless all are zero.
func appendLineageFrame(buffer, lineages []byte) []byte {
	if bytes.Count(lineages, []byte{0}) == len(lineages) {
		return buffer
	}
	block := AppendBlock(nil, lineages)
	return append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, skippableFrameMagic), uint32(len(block))), block...)
}

// decodeLineageFrame returns the encoded lineages in headerBlock, or nil if it has none.
func decodeLineageFrame(headerBlock []byte) ([]byte, error) {
	if len(headerBlock) < frameHeaderBytes || binary.LittleEndian.Uint32(headerBlock)&^0xf != skippableFrameMagic {
		return nil, nil
	}
	length, rest := binary.LittleEndian.Uint32(headerBlock[4:]), headerBlock[frameHeaderBytes:]
	if uint64(length) >= uint64(len(rest)) {
		return nil, errors.New("the frame of the lineages leaves no headers in its block")
	}
	return DecodeBlock(rest[:length])
}

// appendLineage appends the lineage of entry, and its TTLDelay.
func appendLineage(buffer []byte, entry *Entry) []byte {
	if entry.TTLDelay > 0 {
		buffer = binary.AppendUvarint(append(buffer, ttlDelayTag), uint64(entry.TTLDelay))
	}
	return entry.Lineage.AppendTo(buffer)
}

// readLineage completes entry, a result of readHeader, with the next lineage of the present page.
func (r *fileReader) readLineage(entry *Entry) (isValid bool) {
	if len(r.lineages) > 0 && r.lineages[0] == ttlDelayTag {
		decoder := FieldDecoder{Data: r.lineages[1:]}
		if entry.TTLDelay = time.Duration(decoder.ReadInteger(uint64(max(0, entry.TTL-1)))); decoder.IsInvalid {
			return false
		}
		entry.TTL, r.lineages = entry.TTL-entry.TTLDelay, decoder.Data
	}
	length := entry.Lineage.Parse(r.lineages)
	r.lineages = r.lineages[length:]
	return length > 0 || r.lineages == nil
}
