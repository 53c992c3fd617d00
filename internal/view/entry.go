package view

import (
	"unsafe"

	"github.com/helmsgate/ringkv/internal/record"
)

// entry is one immutable state of a key. It is the head of a single allocation,
// which continues with the key, the owner's name and the value. The allocation
// has no pointers, so the garbage collector never scans it.
type entry struct {
	// version is zero for an absent key.
	version     record.Version
	valueLength uint32
	keyLength   uint16
	ownerLength uint8
	flags       entryFlags
}

type entryFlags uint8

const (
	// entryFound marks a value, as opposed to a tombstone or an absent key.
	entryFound entryFlags = 1 << iota
	// entryHidden marks a key that has not been loaded, and that reads ignore.
	entryHidden
)

const entryHeaderBytes = int(unsafe.Sizeof(entry{}))

// entryOverheadBytes approximates the table space of one key.
const entryOverheadBytes = 128

func newEntry(key string, version record.Version, owner string, value []byte, flags entryFlags) *entry {
	// The extra byte keeps a pointer to an empty last field inside the allocation.
	size := entryHeaderBytes + len(key) + len(owner) + len(value) + 1
	words := make([]uint64, (size+7)/8)
	created := (*entry)(unsafe.Pointer(unsafe.SliceData(words)))
	*created = entry{
		version: version, flags: flags,
		valueLength: uint32(len(value)), keyLength: uint16(len(key)), ownerLength: uint8(len(owner)),
	}
	data := unsafe.Slice(created.getData(0), size-entryHeaderBytes)
	data = data[copy(data, key):]
	data = data[copy(data, owner):]
	copy(data, value)
	return created
}

// newRecordEntry returns the entry for saved, whose value may be compressed.
func newRecordEntry(saved *record.Record, flags entryFlags) (*entry, error) {
	value, err := record.DecompressValue(saved.Header, saved.Value)
	if err != nil {
		return nil, err
	}
	if saved.IsLive() {
		flags |= entryFound
	}
	return newEntry(saved.Key, saved.Version, saved.Owner.Name, value, flags), nil
}

func newAbsentEntry(key string, flags entryFlags) *entry {
	return newEntry(key, record.Version{}, "", nil, flags)
}

func (e *entry) getData(offset int) *byte {
	return (*byte)(unsafe.Add(unsafe.Pointer(e), entryHeaderBytes+offset))
}

func (e *entry) getKey() string { return unsafe.String(e.getData(0), e.keyLength) }

func (e *entry) getOwner() string { return unsafe.String(e.getData(int(e.keyLength)), e.ownerLength) }

func (e *entry) getValue() []byte {
	if !e.isFound() {
		return nil
	}
	return unsafe.Slice(e.getData(int(e.keyLength)+int(e.ownerLength)), e.valueLength)
}

func (e *entry) isFound() bool { return e.flags&entryFound != 0 }

// isVisible reports false for a nil entry too.
func (e *entry) isVisible() bool { return e != nil && e.flags&entryHidden == 0 }

// isPurgeable reports whether e is a tombstone that replicas will forget.
func (e *entry) isPurgeable() bool { return !e.isFound() && e.ownerLength == 0 && !e.version.IsZero() }

// getBytes returns the memory that e counts for, which is zero for a nil entry.
func (e *entry) getBytes() int64 {
	if e == nil {
		return 0
	}
	return int64(entryOverheadBytes+entryHeaderBytes) + int64(e.keyLength) + int64(e.ownerLength) + int64(e.valueLength)
}
