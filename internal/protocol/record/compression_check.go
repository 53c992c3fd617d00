package record

import "encoding/binary"

// The two low bits of the first byte of an S2 element. The fourth value is a copy with an offset of 4 bytes.
const (
	elementLiteral = iota
	elementShortCopy
	elementCopy
)

// IsDecodable reports whether DecompressValue accepts stored under h. Its time follows the length of stored:
// a decoder would spend a node's loop on up to MaxValueBytes for each few bytes received. So with NeedsDecodingTest, the caller also needs IsDecodableFrom.
func (h *Header) IsDecodable(stored []byte) bool {
	if h.IsDelta() {
		_, err := GetValueLength(*h, stored)
		return err == nil && (h.NeedsDecodingTest(stored) || h.IsDecodableFrom(stored[:h.Anchor.Length], h.GetDelta(stored)))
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
	decodedLength, isValid := measureBlock(stored[prefixBytes:])
	return isValid && decodedLength == uint64(expectedLength)
}

// measureBlock returns the length to which the elements of an S2 block decode. It reports false if the last
// one is truncated, or a copy starts outside the bytes before it. One load holds an element, except for a literal's bytes.
func measureBlock(block []byte) (decodedLength uint64, isValid bool) {
	var position, offset uint64
	for position < uint64(len(block)) {
		var word uint64
		if remaining := block[position:]; len(remaining) >= 8 {
			word = binary.LittleEndian.Uint64(remaining)
		} else {
			var padded [8]byte
			copy(padded[:], remaining)
			word = binary.LittleEndian.Uint64(padded[:])
		}
		lengthCode, operand := word>>2&63, word>>8
		length := lengthCode + 1
		switch word & 3 {
		case elementLiteral:
			// A lengthCode from 60 on says that the length follows, in 1 to 4 bytes.
			if lengthCode >= 60 {
				length, position = keepLowBytes(operand, lengthCode-59)+1, position+lengthCode-59
			}
			decodedLength, position = decodedLength+length, position+1+length
			continue
		case elementShortCopy:
			// An offset of zero repeats the last one. Then a lengthCode from 5 on says that the length follows, in 1 to 3 bytes.
			shortOffset, shortCode := lengthCode>>3<<8|operand&0xff, lengthCode&7
			if length, position = shortCode+4, position+2; shortOffset != 0 {
				offset = shortOffset
			} else if shortCode > 4 {
				length, position = keepLowBytes(operand>>8, shortCode-4)+[...]uint64{4, 1 << 8, 1 << 16}[shortCode-5]+4, position+shortCode-4
			}
		case elementCopy:
			offset, position = keepLowBytes(operand, 2), position+3
		default:
			offset, position = keepLowBytes(operand, 4), position+5
		}
		if offset == 0 || offset > decodedLength {
			return 0, false
		}
		decodedLength += length
	}
	return decodedLength, position == uint64(len(block))
}

func keepLowBytes(word, byteCount uint64) uint64 { return word & (1<<(8*byteCount) - 1) }
