// Package delta encodes a value as its differences from an earlier one, the anchor.
//
// A delta is the value's length as a varint, the low 4 bytes of the value's xxh3, and instructions. An instruction
// is a varint length and that many literal bytes, and then a varint length of bytes to copy from the anchor. A
// length above zero is followed by a signed varint: the copy's shift, minus the shift of the previous copy. The shift
// is the offset in the anchor minus the offset in the value. So an edit in place costs about 4 bytes beside its own.
package delta

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

const checksumBytes = 4

var errMalformed = errors.New("the delta is malformed")

// copyRange says that length bytes of a value are also in its anchor.
type copyRange struct{ valueOffset, anchorOffset, length int }

// builder appends the delta of value to buffer.
type builder struct {
	buffer, value []byte
	// The instructions so far cover encodedBytes of value. shift is the last copy's offset in the anchor minus its offset in value.
	encodedBytes, shift int
}

func startDelta(buffer, value []byte) builder {
	buffer = binary.AppendUvarint(buffer, uint64(len(value)))
	return builder{buffer: binary.LittleEndian.AppendUint32(buffer, uint32(xxh3.Hash(value))), value: value}
}

func (b *builder) appendLiteral(end int) {
	b.buffer = append(binary.AppendUvarint(b.buffer, uint64(end-b.encodedBytes)), b.value[b.encodedBytes:end]...)
}

// appendCopy also appends the bytes before copied, which must not start before encodedBytes.
func (b *builder) appendCopy(copied copyRange) {
	shift := copied.anchorOffset - copied.valueOffset
	b.appendLiteral(copied.valueOffset)
	b.buffer = binary.AppendVarint(binary.AppendUvarint(b.buffer, uint64(copied.length)), int64(shift-b.shift))
	b.encodedBytes, b.shift = copied.valueOffset+copied.length, shift
}

func (b *builder) finishDelta() []byte {
	if b.encodedBytes < len(b.value) {
		b.appendLiteral(len(b.value))
		b.buffer = append(b.buffer, 0)
	}
	return b.buffer
}

// parser reads the instructions of a delta.
type parser struct {
	remaining   []byte
	isMalformed bool
	valueLength int
	checksum    uint32
	// The instructions so far cover decodedBytes of the value. The last one has literal, and then copied.
	decodedBytes, shift int
	literal             []byte
	copied              copyRange
}

func newParser(delta []byte) parser {
	p := parser{remaining: delta}
	p.valueLength = p.readInteger(math.MaxInt32)
	if checksum := p.readBytes(checksumBytes); checksum != nil {
		p.checksum = binary.LittleEndian.Uint32(checksum)
	}
	return p
}

func (p *parser) readInteger(limit int) int {
	if len(p.remaining) > 0 && int(p.remaining[0]) <= min(limit, 0x7f) {
		number := p.remaining[0]
		p.remaining = p.remaining[1:]
		return int(number)
	}
	number, size := binary.Uvarint(p.remaining)
	if size <= 0 || number > uint64(limit) {
		p.isMalformed = true
		return 0
	}
	p.remaining = p.remaining[size:]
	return int(number)
}

func (p *parser) readBytes(byteCount int) (data []byte) {
	if byteCount > len(p.remaining) {
		p.isMalformed = true
		return nil
	}
	data, p.remaining = p.remaining[:byteCount], p.remaining[byteCount:]
	return data
}

// readInstruction reports whether it has read one that fits the value, and an anchor of anchorLength bytes.
func (p *parser) readInstruction(anchorLength int) bool {
	if p.isMalformed || len(p.remaining) == 0 {
		p.isMalformed = p.isMalformed || p.decodedBytes != p.valueLength
		return false
	}
	p.literal = p.readBytes(p.readInteger(p.valueLength - p.decodedBytes))
	p.decodedBytes += len(p.literal)
	p.copied = copyRange{valueOffset: p.decodedBytes, length: p.readInteger(p.valueLength - p.decodedBytes)}
	if p.copied.length > 0 {
		zigzag := p.readInteger(math.MaxInt32)
		p.shift += zigzag>>1 ^ -(zigzag & 1)
		p.copied.anchorOffset = p.decodedBytes + p.shift
		p.isMalformed = p.isMalformed || p.copied.anchorOffset < 0 || p.copied.anchorOffset > anchorLength-p.copied.length
		p.decodedBytes += p.copied.length
	}
	return !p.isMalformed
}

// GetValueLength returns the length of the value that delta encodes.
func GetValueLength(delta []byte) (int, error) {
	p := newParser(delta)
	if p.isMalformed {
		return 0, errMalformed
	}
	return p.valueLength, nil
}

// Apply fills value, whose length is the result of GetValueLength, and verifies its checksum.
func Apply(value, anchor, delta []byte) error {
	p := newParser(delta)
	if p.valueLength != len(value) {
		return fmt.Errorf("the delta encodes %d bytes, expected %d", p.valueLength, len(value))
	}
	for p.readInstruction(len(anchor)) {
		copy(value[p.copied.valueOffset-len(p.literal):], p.literal)
		copy(value[p.copied.valueOffset:], anchor[p.copied.anchorOffset:][:p.copied.length])
	}
	if p.isMalformed {
		return fmt.Errorf("%w, or does not fit an anchor of %d bytes", errMalformed, len(anchor))
	}
	if checksum := uint32(xxh3.Hash(value)); checksum != p.checksum {
		return fmt.Errorf("the delta yields a value with checksum %08x, expected %08x", checksum, p.checksum)
	}
	return nil
}

// AppendInverse appends the delta that yields anchor from the value of delta. It holds the bytes of anchor that delta
// does not copy. So a reader that holds the value needs little more memory to keep the anchor too.
func AppendInverse(buffer, anchor, delta []byte) []byte {
	copies := make([]copyRange, 0, 32)
	for p := newParser(delta); p.readInstruction(len(anchor)); {
		copies = append(copies, copyRange{valueOffset: p.copied.anchorOffset, anchorOffset: p.copied.valueOffset, length: p.copied.length})
	}
	slices.SortFunc(copies, func(a, b copyRange) int { return cmp.Compare(a.valueOffset, b.valueOffset) })
	inverse := startDelta(buffer, anchor)
	for _, copied := range copies {
		if overlap := max(inverse.encodedBytes-copied.valueOffset, 0); overlap < copied.length {
			inverse.appendCopy(copyRange{copied.valueOffset + overlap, copied.anchorOffset + overlap, copied.length - overlap})
		}
	}
	return inverse.finishDelta()
}
