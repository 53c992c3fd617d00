package workload

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"strconv"
	"strings"
)

const (
	// ValueHeaderBytes is the size of the key index and write number that start a value.
	ValueHeaderBytes = 16

	blockBytes     = 64
	keyIndexDigits = 10
	goldenRatio    = 0x9e3779b97f4a7c15
)

func mixBits(state uint64) uint64 {
	high, low := bits.Mul64(state, state^0xe7037ed1a0b428db)
	return high ^ low
}

// FormatSubPrefix returns the sub-prefix of the keys whose index is congruent to index.
func (c *Class) FormatSubPrefix(index int) string {
	return c.Prefix + strconv.Itoa(index%c.PrefixCount) + "/"
}

// FormatKey returns the key with keyIndex.
func (c *Class) FormatKey(keyIndex int) string {
	var buffer [96]byte
	key := append(buffer[:0], c.Prefix...)
	key = strconv.AppendInt(key, int64(keyIndex%c.PrefixCount), 10)
	key = append(key, "/0000000000"...)
	for position := len(key) - 1; keyIndex > 0; position, keyIndex = position-1, keyIndex/10 {
		key[position] += byte(keyIndex % 10)
	}
	return string(key)
}

// ParseKey is the inverse of FormatKey. It reports false for a key of no class.
func (w *Workload) ParseKey(key string) (classIndex, keyIndex int, isValid bool) {
	separator := len(key) - keyIndexDigits - 1
	if separator < 1 || key[separator] != '/' {
		return 0, 0, false
	}
	keyIndex, err := strconv.Atoi(key[separator+1:])
	if err != nil || keyIndex < 0 {
		return 0, 0, false
	}
	prefix := strings.TrimRightFunc(key[:separator], func(digit rune) bool { return '0' <= digit && digit <= '9' })
	for classIndex := range w.Classes {
		if class := &w.Classes[classIndex]; class.Prefix == prefix {
			remainder, err := strconv.Atoi(key[len(prefix):separator])
			return classIndex, keyIndex, err == nil && remainder == keyIndex%class.PrefixCount
		}
	}
	return 0, 0, false
}

// ParseWriteNumber returns the write number in the header of value, which has at
// least ValueHeaderBytes.
func ParseWriteNumber(value []byte) uint64 { return binary.BigEndian.Uint64(value[8:]) }

// ValueGenerator computes the value of any write of one class, so that no value
// has to be stored to check an answer. It is safe for concurrent use.
type ValueGenerator interface {
	// GetSize returns the length of a value, or the approximate length of a document.
	GetSize(keyIndex, writeNumber int) int
	// FillValue returns a value, reusing the capacity of buffer.
	FillValue(buffer []byte, keyIndex, writeNumber int) []byte
	// IsEqual reports whether value is the one that FillValue returns.
	IsEqual(value []byte, keyIndex, writeNumber int) bool
}

// blockGenerator is the ValueGenerator of a class without an encoding. Every write has a new size and new bytes.
type blockGenerator struct {
	buckets [][3]float64
	seed    uint64
	// blockMask clears the compressible end of a block.
	blockMask [blockBytes / 8]uint64
}

// NewValueGenerator returns the generator of the class at classIndex, whose Schedule has writes.
func (w *Workload) NewValueGenerator(classIndex int, writes []Write) ValueGenerator {
	class := &w.Classes[classIndex]
	generator := &blockGenerator{buckets: class.ValueBytes, seed: w.NewRandom(StreamValues, classIndex).Uint64()}
	for position := range blockBytes - int(blockBytes*class.Compressibility) {
		generator.blockMask[position/8] |= 0xff << (position % 8 * 8)
	}
	if class.Encoding != "" {
		return newDocumentGenerator(generator, class.Encoding, writes)
	}
	return generator
}

func (g *blockGenerator) getState(keyIndex, writeNumber int) uint64 {
	return mixBits(mixBits(g.seed+uint64(keyIndex)*goldenRatio) + uint64(writeNumber)*goldenRatio)
}

func (g *blockGenerator) GetSize(keyIndex, writeNumber int) int {
	state := g.getState(keyIndex, writeNumber)
	position := float64(state>>11) / (1 << 53)
	bucket := g.buckets[len(g.buckets)-1]
	for _, candidate := range g.buckets {
		if position -= candidate[0]; position < 0 {
			bucket = candidate
			break
		}
	}
	return int(bucket[1]) + int(mixBits(state)%uint64(bucket[2]-bucket[1]+1))
}

func (g *blockGenerator) FillValue(buffer []byte, keyIndex, writeNumber int) []byte {
	size := g.GetSize(keyIndex, writeNumber)
	value := slices.Grow(buffer[:0], size+blockBytes)[:size+blockBytes]
	binary.BigEndian.PutUint64(value, uint64(keyIndex))
	binary.BigEndian.PutUint64(value[8:], uint64(writeNumber))
	state := g.getState(keyIndex, writeNumber)
	for offset := ValueHeaderBytes; offset < size; offset += blockBytes {
		state = g.fillBlock((*[blockBytes]byte)(value[offset:]), state)
	}
	return value[:size]
}

// IsEqual does not build the expected value.
func (g *blockGenerator) IsEqual(value []byte, keyIndex, writeNumber int) bool {
	if len(value) != g.GetSize(keyIndex, writeNumber) ||
		binary.BigEndian.Uint64(value) != uint64(keyIndex) || ParseWriteNumber(value) != uint64(writeNumber) {
		return false
	}
	state, remainder := g.getState(keyIndex, writeNumber), value[ValueHeaderBytes:]
	var difference uint64
	for ; len(remainder) >= blockBytes; remainder = remainder[blockBytes:] {
		block := (*[blockBytes]byte)(remainder)
		for word, mask := range &g.blockMask {
			state += goldenRatio
			difference |= binary.LittleEndian.Uint64(block[word*8:]) ^ mixBits(state)&mask
		}
	}
	var lastBlock [blockBytes]byte
	g.fillBlock(&lastBlock, state)
	return difference == 0 && bytes.Equal(remainder, lastBlock[:len(remainder)])
}

// fillBlock returns the state for the next block.
func (g *blockGenerator) fillBlock(block *[blockBytes]byte, state uint64) uint64 {
	for word, mask := range &g.blockMask {
		state += goldenRatio
		binary.LittleEndian.PutUint64(block[word*8:], mixBits(state)&mask)
	}
	return state
}
