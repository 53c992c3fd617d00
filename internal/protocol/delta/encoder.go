package delta

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// wordBytes is the shortest copy.
	wordBytes = 8
	// A copy of longCopyBytes shows that the encoder has found its offset in the anchor. Shorter ones may be field names.
	longCopyBytes = 32
	// searchIntervalBytes without a long copy make the encoder search the whole anchor.
	searchIntervalBytes = 96
	// blockBytes is the distance between the offsets of Encoder.blocks, and the length that is hashed at each.
	blockBytes = 2 * wordBytes
	// The step through a literal grows by one for each accelerationBytes of it.
	accelerationBytes = 16
	// slackBytes is what the start of a delta may spend beyond its share of the limit.
	slackBytes = 256
)

// nearbyShifts are tried in order after an edit, which may have changed the length of a number.
var nearbyShifts = [...]int{0, 1, -1, 2, -2, 3, -3, 4, -4}

// Encoder computes deltas. It follows the anchor and the value in step, and builds a hash table only once they have
// lost their alignment. The zero Encoder is ready to use. It is not safe for concurrent use.
type Encoder struct {
	// blocks maps hashes to offsets in the anchor. It is empty until the first search of a call.
	blocks []uint32
}

// AppendDelta appends the delta that yields value from anchor, and reports whether it has at most maxBytes.
// It gives up early if the start of value suggests that it will not.
func (e *Encoder) AppendDelta(buffer, anchor, value []byte, maxBytes int) ([]byte, bool) {
	e.blocks = e.blocks[:0]
	encoded := startDelta(buffer, value)
	for offset, searchOffset := 0, searchIntervalBytes; offset+wordBytes <= len(value); {
		copied := findNearbyCopy(anchor, value, offset, encoded.shift)
		if copied.length < longCopyBytes && offset >= searchOffset {
			searchOffset = offset + searchIntervalBytes
			if distant := e.findDistantCopy(anchor, value, offset); distant.length >= longCopyBytes {
				copied = distant
			}
		}
		if copied.length == 0 {
			offset += 1 + (offset-encoded.encodedBytes)/accelerationBytes
		} else {
			encoded.appendCopy(extendBackward(anchor, value, copied, encoded.encodedBytes))
			if offset = encoded.encodedBytes; copied.length >= longCopyBytes {
				searchOffset = offset + searchIntervalBytes
			}
		}
		shareBytes := int64(slackBytes+maxBytes/4) + int64(maxBytes)*int64(offset)/int64(len(value))
		if int64(len(encoded.buffer)-len(buffer)+offset-encoded.encodedBytes) > min(shareBytes, int64(maxBytes+slackBytes)) {
			return encoded.buffer, false
		}
	}
	finished := encoded.finishDelta()
	return finished, len(finished)-len(buffer) <= maxBytes
}

func loadWord(data []byte, offset int) uint64 { return binary.LittleEndian.Uint64(data[offset:]) }

// findNearbyCopy returns a copy that starts at offset of value and has about shift, or the zero copy.
func findNearbyCopy(anchor, value []byte, offset, shift int) copyRange {
	word := loadWord(value, offset)
	for _, change := range nearbyShifts {
		if source := offset + shift + change; source >= 0 && source+wordBytes <= len(anchor) && loadWord(anchor, source) == word {
			return copyRange{offset, source, countCommonBytes(anchor[source:], value[offset:])}
		}
	}
	return copyRange{}
}

// findDistantCopy returns the longest copy of a block of anchor that starts within blockBytes of offset.
func (e *Encoder) findDistantCopy(anchor, value []byte, offset int) (longest copyRange) {
	if len(e.blocks) == 0 {
		count := 2 << bits.Len(uint(len(anchor)/blockBytes))
		e.blocks = slices.Grow(e.blocks, count)[:count]
		clear(e.blocks)
		for source := 0; source+blockBytes <= len(anchor); source += blockBytes {
			*e.findBlock(anchor, source) = uint32(source)
		}
	}
	for start := offset; start < offset+blockBytes && start+blockBytes <= len(value); start++ {
		source := int(*e.findBlock(value, start))
		if length := countCommonBytes(anchor[source:], value[start:]); length > longest.length {
			longest = copyRange{start, source, length}
		}
	}
	return longest
}

func (e *Encoder) findBlock(data []byte, offset int) *uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := (bits.RotateLeft64(loadWord(data, offset)*multiplier, 32) ^ loadWord(data, offset+wordBytes)) * multiplier
	return &e.blocks[int(hash>>40)&(len(e.blocks)-1)]
}

// extendBackward returns copied with the equal bytes before it, down to minOffset of value.
func extendBackward(anchor, value []byte, copied copyRange, minOffset int) copyRange {
	for copied.valueOffset > minOffset && copied.anchorOffset > 0 && value[copied.valueOffset-1] == anchor[copied.anchorOffset-1] {
		copied = copyRange{copied.valueOffset - 1, copied.anchorOffset - 1, copied.length + 1}
	}
	return copied
}

// countCommonBytes returns the length of the common prefix of a and b.
func countCommonBytes(a, b []byte) (count int) {
	// bytes.Equal uses vector instructions.
	const chunkBytes = 128
	limit := min(len(a), len(b))
	for count+chunkBytes <= limit && bytes.Equal(a[count:count+chunkBytes], b[count:count+chunkBytes]) {
		count += chunkBytes
	}
	for ; count+wordBytes <= limit; count += wordBytes {
		if difference := loadWord(a, count) ^ loadWord(b, count); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}
