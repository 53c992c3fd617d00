package datafile

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// The header block of a page in which an entry has a lineage starts with a skippable zstd frame, which a reader of release 0.5 ignores.
// The frame holds a block with the lineage of each entry, in the encoding of record.Lineage. That of a zero lineage is one byte.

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

// readLineage sets lineage to the next of the present page.
func (r *fileReader) readLineage(lineage *record.Lineage) (isValid bool) {
	length := lineage.Parse(r.lineages)
	r.lineages = r.lineages[length:]
	return length > 0 || r.lineages == nil
}
