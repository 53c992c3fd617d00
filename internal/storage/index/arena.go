package index

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/ring"
)

// CellID addresses a cell of the arena in 4-byte words. Zero means none.
type CellID uint32

// cell is the index's fixed fields for one key, followed by the key.
type cell []byte

// The byte offsets of a cell's fields.
const (
	cellPromise    = 0 // in a free cell: the next free cell of its size
	cellGeneration = 8
	cellCounter    = 16
	cellLocation   = 24
	cellChecksum   = 32
	cellLength     = 36 // value length in the low 24 bits, flags above
	cellOwner      = 40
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
	cellFree       = 1 << 27
	// cellReplayed marks a cell that recovery created from the log.
	cellReplayed = 1 << 28
	cellGrouped  = 1 << 31
	// cellTimed marks a cell that has an element of Index.timers.
	cellTimed = 1 << 29
)

const (
	wordBytes      = 4
	chunkWordBits  = 18
	chunkWordMask  = 1<<chunkWordBits - 1
	chunkBytes     = wordBytes << chunkWordBits
	maxArenaChunks = 1<<(32-chunkWordBits) - 1
	firstCellID    = 1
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

// arena stores cells in chunks that the garbage collector does not scan. Cell
// boundaries never change, so a CellID always addresses a used or a free cell.
type arena struct {
	chunks [][]byte
	// freeCells maps a cell size to the head of its free list.
	freeCells map[int]CellID
	freeBytes int64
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
	id := a.freeCells[size]
	if id == 0 {
		id = a.extend(size)
	} else {
		a.freeCells[size] = CellID(a.getCell(id).get32(cellPromise))
		a.freeBytes -= int64(size)
	}
	target := a.getCell(id)
	clear(target[:cellKey])
	binary.LittleEndian.PutUint16(target[cellSlot:], uint16(slot))
	binary.LittleEndian.PutUint16(target[cellKeyLength:], uint16(len(key)))
	copy(target[cellKey:], key)
	return id
}

func (a *arena) extend(size int) CellID {
	switch count := len(a.chunks); {
	case count == 0:
		// The first chunk grows on demand, so that a small store is small.
		a.chunks = append(a.chunks, make([]byte, firstCellID*wordBytes))
	case len(a.chunks[count-1])+size <= chunkBytes:
	case count == maxArenaChunks:
		panic(fmt.Sprintf("the index exceeds %d bytes", int64(maxArenaChunks)*chunkBytes))
	default:
		a.chunks = append(a.chunks, make([]byte, 0, chunkBytes))
	}
	last := len(a.chunks) - 1
	id := CellID(last<<chunkWordBits | len(a.chunks[last])/wordBytes)
	a.chunks[last] = append(a.chunks[last], make([]byte, size)...)
	return id
}

func (a *arena) freeCell(id CellID) {
	if a.freeCells == nil {
		a.freeCells = map[int]CellID{}
	}
	target := a.getCell(id)
	size := getCellBytes(target.getKeyLength())
	target.set32(cellLength, cellFree)
	target.set32(cellPromise, uint32(a.freeCells[size]))
	a.freeCells[size] = id
	a.freeBytes += int64(size)
}

// scanCells visits the used cells among the maxCount cells from start, in memory
// order. It returns the cell at which to continue, or zero at the end.
func (a *arena) scanCells(start CellID, maxCount int, visit func(CellID, cell)) CellID {
	id := start
	for ; maxCount > 0; maxCount-- {
		if int(id>>chunkWordBits) >= len(a.chunks) {
			return 0
		}
		current := a.getCell(id)
		if len(current) == 0 {
			id = (id | chunkWordMask) + 1
			continue
		}
		if !current.hasFlag(cellFree) {
			visit(id, current)
		}
		id += CellID(getCellBytes(current.getKeyLength()) / wordBytes)
	}
	return id
}

// scanChunks visits the used cells of the chunks from first to before end, in memory order.
func (a *arena) scanChunks(first, end int, visit func(CellID, cell)) {
	for number := first; number < end; number++ {
		for id := max(firstCellID, CellID(number<<chunkWordBits)); int(id>>chunkWordBits) == number && len(a.getCell(id)) > 0; {
			current := a.getCell(id)
			if !current.hasFlag(cellFree) {
				visit(id, current)
			}
			id += CellID(getCellBytes(current.getKeyLength()) / wordBytes)
		}
	}
}
