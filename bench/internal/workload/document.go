package workload

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"strconv"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"
)

// The values of Class.Encoding.
const (
	EncodingJSON     = "json"
	EncodingProtobuf = "protobuf"
)

const (
	// changedItemCount items of a document change in each write.
	changedItemCount = 2
	// reorderInterval is the number of a key's writes from one reordering of its items to the next.
	reorderInterval = 100
	// firstItemTime is the Unix time of the oldest item.
	firstItemTime = 1_700_000_000
)

var itemKinds = [...]string{"iron_sword", "oak_bow", "healing_potion", "wolf_pelt", "ruby", "linen_cloth", "tower_shield", "arrow"}

// item is one element of a document.
type item struct {
	kind                             string
	id, count, durability, createdAt uint64
}

// documentEncoding writes a document, which is a revision and a list of items.
type documentEncoding struct {
	// itemBytes is the mean size of an encoded item.
	itemBytes      int
	appendRevision func(value []byte, revision uint64) []byte
	appendItem     func(value []byte, encoded item, isLast bool) []byte
}

var documentEncodings = map[string]*documentEncoding{
	EncodingJSON:     {84, appendJSONRevision, appendJSONItem},
	EncodingProtobuf: {29, appendProtobufRevision, appendProtobufItem},
}

func appendJSONRevision(value []byte, revision uint64) []byte {
	return append(strconv.AppendUint(append(value, `{"revision":`...), revision, 10), `,"items":[`...)
}

func appendJSONItem(value []byte, encoded item, isLast bool) []byte {
	value = strconv.AppendUint(append(value, `{"id":`...), encoded.id, 10)
	value = append(append(value, `,"kind":"`...), encoded.kind...)
	value = strconv.AppendUint(append(value, `","count":`...), encoded.count, 10)
	value = strconv.AppendUint(append(value, `,"durability":`...), encoded.durability, 10)
	value = strconv.AppendUint(append(value, `,"created":`...), encoded.createdAt, 10)
	if isLast {
		return append(value, "}]}"...)
	}
	return append(value, "},"...)
}

func appendProtobufRevision(value []byte, revision uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(value, 1, protowire.VarintType), revision)
}

func appendProtobufItem(value []byte, encoded item, _ bool) []byte {
	var buffer [64]byte
	fields := protowire.AppendString(protowire.AppendTag(buffer[:0], 1, protowire.BytesType), encoded.kind)
	for index, number := range [...]uint64{encoded.id, encoded.count, encoded.durability, encoded.createdAt} {
		fields = protowire.AppendVarint(protowire.AppendTag(fields, protowire.Number(index+2), protowire.VarintType), number)
	}
	return protowire.AppendBytes(protowire.AppendTag(value, 2, protowire.BytesType), fields)
}

// documentGenerator is the ValueGenerator of a class with an encoding. A key keeps its number of items.
// The key's write r changes the items 2r-2 and 2r-1, modulo that number, which the key's order scatters over the value.
type documentGenerator struct {
	sizes    *blockGenerator
	encoding *documentEncoding
	// revisions has, for each write number, the count of the key's writes up to that one.
	revisions []int32
	// buffers holds the *[]byte in which IsEqual builds the expected value.
	buffers sync.Pool
	// verified has, for each write number, the maphash under seed of a value that has passed IsEqual, or zero.
	// Building a price again for each of 40 subscribers took a tenth of the benchmark's CPU time.
	verified []atomic.Uint64
	seed     maphash.Seed
}

func newDocumentGenerator(sizes *blockGenerator, encoding string, writes []Write) *documentGenerator {
	revisions := make([]int32, len(writes))
	for number := 1; number < len(writes); number++ {
		if revisions[number]++; writes[number].Next != 0 {
			revisions[writes[number].Next] = revisions[number]
		}
	}
	return &documentGenerator{
		sizes: sizes, encoding: documentEncodings[encoding], revisions: revisions,
		buffers:  sync.Pool{New: func() any { return new([]byte) }},
		verified: make([]atomic.Uint64, len(writes)), seed: maphash.MakeSeed(),
	}
}

func (g *documentGenerator) GetSize(keyIndex, _ int) int { return g.sizes.GetSize(keyIndex, 0) }

func (g *documentGenerator) FillValue(buffer []byte, keyIndex, writeNumber int) []byte {
	revision, keyState := uint64(g.revisions[writeNumber]), g.sizes.getState(keyIndex, 0)
	itemCount := uint64(max(1, (g.GetSize(keyIndex, 0)-ValueHeaderBytes)/g.encoding.itemBytes))
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer[:0], uint64(keyIndex)), uint64(writeNumber))
	value = g.encoding.appendRevision(value, revision)

	// A stride without a common divisor visits every item once.
	order := mixBits(keyState + (revision+keyState%reorderInterval)/reorderInterval*goldenRatio)
	index, stride := order%itemCount, order>>32%itemCount
	for computeCommonDivisor(stride, itemCount) != 1 {
		stride++
	}
	roundCount, changedInLastRound := revision*changedItemCount/itemCount, revision*changedItemCount%itemCount
	for position := range itemCount {
		changeCount := roundCount
		if index < changedInLastRound {
			changeCount++
		}
		constant := mixBits(keyState ^ (index+1)*goldenRatio)
		variable := mixBits(constant + changeCount*goldenRatio)
		value = g.encoding.appendItem(value, item{
			kind: itemKinds[constant%uint64(len(itemKinds))], id: constant >> 36, createdAt: firstItemTime + constant>>8%(1<<26),
			count: 1 + (constant>>3+changeCount)%99, durability: variable % 1000,
		}, position == itemCount-1)
		if index += stride; index >= itemCount {
			index -= itemCount
		}
	}
	return value
}

func (g *documentGenerator) IsEqual(value []byte, keyIndex, writeNumber int) bool {
	hash := (maphash.Bytes(g.seed, value) ^ mixBits(uint64(keyIndex))) | 1
	if g.verified[writeNumber].Load() == hash {
		return true
	}
	buffer := g.buffers.Get().(*[]byte)
	defer g.buffers.Put(buffer)
	*buffer = g.FillValue(*buffer, keyIndex, writeNumber)
	isEqual := bytes.Equal(value, *buffer)
	// All keys share write number 0.
	if isEqual && writeNumber > 0 {
		g.verified[writeNumber].Store(hash)
	}
	return isEqual
}

func computeCommonDivisor(left, right uint64) uint64 {
	for right != 0 {
		left, right = right, left%right
	}
	return left
}
