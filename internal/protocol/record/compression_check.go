package record

import "encoding/binary"

// The two low bits of the first byte of an S2 element. The fourth value is a copy with an offset of 4 bytes.
const (
	elementLiteral = iota
	elementShortCopy
	elementCopy
)

// IsDecodable reports whether DecompressValue accepts stored under h. Its time follows the length of stored:
// a decoder would spend a node's loop on up to MaxValueBytes for each few bytes received.
func (h *Header) IsDecodable(stored []byte) bool {
	if h.IsDelta() {
		return h.isDeltaWellFormed(stored)
	}
	if !h.Compressed {
		return true
	}
	inner := Header{Compressed: true}
	if stored, _ = inner.cutSuffix(stored); !inner.Compressed {
		return true
	}
	expectedLength, err := GetValueLength(inner, stored)
	if err != nil {
		return false
	}
	_, prefixBytes := binary.Uvarint(stored)
	block := blockReader{remaining: stored[prefixBytes:]}
	var decodedLength, offset uint64
	for len(block.remaining) > 0 {
		tag := block.readInteger(1)
		if tag&3 == elementLiteral {
			decodedLength += block.skipLiteral(tag >> 2)
			continue
		}
		length := block.readCopy(tag, &offset)
		if offset == 0 || offset > decodedLength {
			return false
		}
		decodedLength += length
	}
	return !block.isTruncated && decodedLength == uint64(expectedLength)
}

// blockReader reads the elements of an S2 block.
type blockReader struct {
	remaining   []byte
	isTruncated bool
}

func (r *blockReader) readBytes(byteCount uint64) (data []byte) {
	if byteCount > uint64(len(r.remaining)) {
		r.remaining, r.isTruncated = nil, true
		return nil
	}
	data, r.remaining = r.remaining[:byteCount], r.remaining[byteCount:]
	return data
}

func (r *blockReader) readInteger(byteCount uint64) (value uint64) {
	for index, digit := range r.readBytes(byteCount) {
		value |= uint64(digit) << (8 * index)
	}
	return value
}

// skipLiteral returns the length of a literal. A lengthCode from 60 on says that the length follows, in 1 to 4 bytes.
func (r *blockReader) skipLiteral(lengthCode uint64) uint64 {
	if lengthCode >= 60 {
		lengthCode = r.readInteger(lengthCode - 59)
	}
	return uint64(len(r.readBytes(lengthCode + 1)))
}

// readCopy returns the length of the copy that starts with tag, and sets offset unless the copy repeats it.
func (r *blockReader) readCopy(tag uint64, offset *uint64) uint64 {
	switch tag & 3 {
	case elementShortCopy:
		lengthCode := tag >> 2 & 7
		if shortOffset := tag>>5<<8 | r.readInteger(1); shortOffset != 0 {
			*offset = shortOffset
		} else if lengthCode > 4 {
			return r.readInteger(lengthCode-4) + [...]uint64{4, 1 << 8, 1 << 16}[lengthCode-5] + 4
		}
		return lengthCode + 4
	case elementCopy:
		*offset = r.readInteger(2)
	default:
		*offset = r.readInteger(4)
	}
	return tag>>2 + 1
}
