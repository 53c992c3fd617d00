package index

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// CellID addresses a cell of the arena in 4-byte words. Zero means none.
type CellID uint32

// cell is the index's fixed fields for one key, followed by the key.
type cell []byte

// The byte offsets of a cell's fields.
const (
	cellPromise    = 0
	cellGeneration = 8
	cellCounter    = 16
	cellLocation   = 24 // the saved value's, unless it has deltaTag
	cellChecksum   = 32
	cellLength     = 36 // value length in the low 24 bits, flags above
	cellOwner      = 40 // the position in Index.lineages with cellLineage, and otherwise the result of getOwnerReference
	cellLastEntry  = 44 // low 32 bits
	cellLink       = 48 // the position in index.unsettled with cellUnsettled, and otherwise the saved value's CacheIndex
	cellSlot       = 52
	cellKeyLength  = 54
	cellKey        = 56
)

// The flags in the cellLength field.
const (
	cellLengthMask = 1<<24 - 1
	cellDeleted    = 1 << 24
	cellCompressed = 1 << 25
	cellUnsettled  = 1 << 26
	// cellCandidate marks a cell that is in Index.purgeCandidates.
	cellCandidate = 1 << 27
	// cellReplayed marks a cell that recovery created from the log.
	cellReplayed      = 1 << 28
	cellTransactional = 1 << 31
	// cellTimed marks a cell that has an element of Index.timers.
	cellTimed = 1 << 29
	// cellLineage marks a cell that has an element of Index.lineages.
	cellLineage = 1 << 30
)

const (
	wordBytes      = 4
	chunkWordBits  = 18
	chunkWordMask  = 1<<chunkWordBits - 1
	chunkBytes     = wordBytes << chunkWordBits
	maxArenaChunks = 1<<(32-chunkWordBits) - 1
	firstCellID    = 1
	// Gaps are reused once they are 1/gapShareDivisor of the arena, and of their chunk. One allocation examines maxGapSteps at most.
	gapShareDivisor, maxGapSteps = 16, 64
)

func (c cell) get32(field int) uint32        { return binary.LittleEndian.Uint32(c[field:]) }
func (c cell) get64(field int) uint64        { return binary.LittleEndian.Uint64(c[field:]) }
func (c cell) set32(field int, value uint32) { binary.LittleEndian.PutUint32(c[field:], value) }
func (c cell) set64(field int, value uint64) { binary.LittleEndian.PutUint64(c[field:], value) }
func (c cell) hasFlag(flag uint32) bool      { return c.get32(cellLength)&flag != 0 }
func (c cell) getSlot() ring.Slot            { return ring.Slot(binary.LittleEndian.Uint16(c[cellSlot:])) }
func (c cell) getKeyLength() int             { return int(binary.LittleEndian.Uint16(c[cellKeyLength:])) }
func (c cell) getKey() []byte                { return c[cellKey : cellKey+c.getKeyLength()] }

func getCellBytes(keyLength int) int { return (cellKey + keyLength + wordBytes - 1) &^ (wordBytes - 1) }

// arena stores cells in chunks that the garbage collector does not scan. Cells never move. The gaps that removed
// ones leave are filled next-fit, with cells of any size, so an old CellID may point anywhere: check it with isUsed.
type arena struct {
	// chunks has nil for each of releasedChunks. Chunk number tail takes the cells that fit no gap.
	chunks         [][]byte
	usage          []chunkUsage
	releasedChunks []int
	tail           int
	// hand is where the search for a gap continues. It is never inside a cell.
	hand CellID
	// evacuatedChunk, unless zero, takes no cell. It has none before nextEvacuated. See compaction.go.
	evacuatedChunk int
	nextEvacuated  CellID
	// totalBytes is the length of all chunks, and usedBytes the length of all cells.
	totalBytes, usedBytes int64
}

// chunkUsage describes the element of arena.chunks at the same index.
type chunkUsage struct {
	// starts has a bit for each word at which a cell starts.
	starts    []uint64
	usedBytes int
	// hasFreedCell stays set once a cell was freed. Until then every CellID in the chunk is valid.
	hasFreedCell bool
}

func getChunkStart(number int) CellID { return max(firstCellID, CellID(number<<chunkWordBits)) }

// isUsed reports whether a cell starts at id, which is not zero and once identified a cell.
func (a *arena) isUsed(id CellID) bool {
	usage, word := &a.usage[id>>chunkWordBits], int(id&chunkWordMask)
	return !usage.hasFreedCell || word/64 < len(usage.starts) && usage.starts[word/64]&(1<<(word%64)) != 0
}

// findCell returns the first cell from start to before end, which are in one chunk or at its end. It returns end if there is none.
func (a *arena) findCell(start, end CellID) CellID {
	starts := a.usage[start>>chunkWordBits].starts
	for id := start; id < end; id = (id | 63) + 1 {
		if later := starts[id&chunkWordMask/64] >> (id % 64); later != 0 {
			return min(end, id+CellID(bits.TrailingZeros64(later)))
		}
	}
	return end
}

func (a *arena) getChunkEnd(number int) CellID {
	return CellID(number<<chunkWordBits + len(a.chunks[number])/wordBytes)
}

// getCell returns the cell with id. The result is valid until the next allocation.
func (a *arena) getCell(id CellID) cell {
	return a.chunks[id>>chunkWordBits][(id&chunkWordMask)*wordBytes:]
}

// borrowKey returns the key of the cell with id, without a copy. It is valid until that cell is freed.
func (a *arena) borrowKey(id CellID) string {
	key := a.getCell(id).getKey()
	return unsafe.String(unsafe.SliceData(key), len(key))
}

// allocateCell returns a cell for key whose other fields are zero.
func (a *arena) allocateCell(key string, slot ring.Slot) CellID {
	size := getCellBytes(len(key))
	id := a.findGap(CellID(size / wordBytes))
	if id == 0 {
		id = a.extend(size)
	}
	usage := &a.usage[id>>chunkWordBits]
	usage.starts[id&chunkWordMask/64] |= 1 << (id % 64)
	usage.usedBytes += size
	a.usedBytes += int64(size)
	target := a.getCell(id)
	clear(target[:cellKey])
	binary.LittleEndian.PutUint16(target[cellSlot:], uint16(slot))
	binary.LittleEndian.PutUint16(target[cellKeyLength:], uint16(len(key)))
	copy(target[cellKey:], key)
	return id
}

// findGap returns the start of wordCount free words, or zero.
func (a *arena) findGap(wordCount CellID) CellID {
	if (a.totalBytes-a.usedBytes)*gapShareDivisor <= a.totalBytes {
		return 0
	}
	for range maxGapSteps {
		if a.hand == 0 || int(a.hand>>chunkWordBits) == len(a.chunks) {
			a.hand = firstCellID
		}
		start, number := a.hand, int(a.hand>>chunkWordBits)
		length, end := len(a.chunks[number]), start+wordCount
		if end > a.getChunkEnd(number) || number > 0 && number == a.evacuatedChunk ||
			start == getChunkStart(number) && (length-a.usage[number].usedBytes)*gapShareDivisor < length {
			a.hand = getChunkStart(number + 1)
		} else if a.hand = a.findCell(start, end); a.hand == end {
			return start
		} else {
			a.hand += a.getWordCount(a.hand)
		}
	}
	return 0
}

func (a *arena) getWordCount(id CellID) CellID {
	return CellID(getCellBytes(a.getCell(id).getKeyLength()) / wordBytes)
}

// extend adds size bytes to the tail, and returns their start.
func (a *arena) extend(size int) CellID {
	previousTail := a.tail
	switch last := len(a.releasedChunks) - 1; {
	case len(a.chunks) == 0:
		// The first chunk grows on demand, so that a small store is small.
		a.chunks, a.usage = [][]byte{make([]byte, firstCellID*wordBytes)}, make([]chunkUsage, 1)
	case len(a.chunks[a.tail])+size <= chunkBytes:
	case last >= 0:
		a.tail, a.releasedChunks = a.releasedChunks[last], a.releasedChunks[:last]
		a.chunks[a.tail] = make([]byte, 0, chunkBytes)
	case len(a.chunks) == maxArenaChunks:
		panic(fmt.Sprintf("the index exceeds %d bytes", int64(maxArenaChunks)*chunkBytes))
	default:
		a.tail, a.chunks, a.usage = len(a.chunks), append(a.chunks, make([]byte, 0, chunkBytes)), append(a.usage, chunkUsage{})
	}
	a.releaseIfEmpty(previousTail)
	id, usage := a.getChunkEnd(a.tail), &a.usage[a.tail]
	a.chunks[a.tail] = append(a.chunks[a.tail], make([]byte, size)...)
	for len(usage.starts)*64*wordBytes < len(a.chunks[a.tail]) {
		usage.starts = append(usage.starts, 0)
	}
	a.totalBytes += int64(size)
	return id
}

// appendChunks moves the chunks of other, which has freed no cell, to the end of a.
func (a *arena) appendChunks(other *arena) {
	a.chunks, a.usage = append(a.chunks, other.chunks...), append(a.usage, other.usage...)
	a.tail, a.totalBytes, a.usedBytes = len(a.chunks)-1, a.totalBytes+other.totalBytes, a.usedBytes+other.usedBytes
}

func (a *arena) isAloneInChunk(id CellID) bool {
	return a.usage[id>>chunkWordBits].usedBytes == int(a.getWordCount(id))*wordBytes
}

// freeCell leaves the cell's bytes as they are.
func (a *arena) freeCell(id CellID) {
	number, size := int(id>>chunkWordBits), int(a.getWordCount(id))*wordBytes
	usage := &a.usage[number]
	usage.starts[id&chunkWordMask/64] &^= 1 << (id % 64)
	usage.usedBytes, usage.hasFreedCell = usage.usedBytes-size, true
	a.usedBytes -= int64(size)
	a.releaseIfEmpty(number)
}

// releaseIfEmpty releases the memory of a chunk without cells, except the first one and the tail.
func (a *arena) releaseIfEmpty(number int) {
	usage := &a.usage[number]
	if usage.usedBytes > 0 || number == 0 || number == a.tail {
		return
	}
	a.totalBytes -= int64(len(a.chunks[number]))
	a.chunks[number], usage.starts, a.releasedChunks = nil, nil, append(a.releasedChunks, number)
	if a.evacuatedChunk == number {
		a.evacuatedChunk = 0
	}
	if int(a.hand>>chunkWordBits) == number {
		a.hand = getChunkStart(number)
	}
}

// scanCells visits maxCount cells from start, which need not be a cell, in memory order. It
// returns where to continue, or zero at the end. visit may free its cell.
func (a *arena) scanCells(start CellID, maxCount int, visit func(CellID, cell)) CellID {
	return a.scanChunks(start, len(a.chunks), maxCount, visit)
}

// scanChunks is scanCells that ends before the chunk numbered endChunk.
func (a *arena) scanChunks(start CellID, endChunk, maxCount int, visit func(CellID, cell)) CellID {
	for number := int(start >> chunkWordBits); number < endChunk; number++ {
		firstWord := int(max(start, getChunkStart(number)) & chunkWordMask)
		for index := firstWord / 64; index < len(a.usage[number].starts); index++ {
			remaining := a.usage[number].starts[index]
			if index == firstWord/64 {
				remaining &^= 1<<(firstWord%64) - 1
			}
			for ; remaining != 0; remaining &= remaining - 1 {
				id := CellID(number<<chunkWordBits + index*64 + bits.TrailingZeros64(remaining))
				if maxCount--; maxCount < 0 {
					return id
				}
				visit(id, a.getCell(id))
			}
		}
	}
	return 0
}
