package view

import (
	"fmt"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// entry is one immutable state of a key. It is the head of a single allocation,
// which continues with the key, the owner's name, the value and any trailer. The allocation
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
	// entryStored marks an entry of a Mirror, whose value is the stored one. Only then do entryCompressed and entryTransactional repeat the record's flags.
	entryStored
	entryCompressed
	entryTransactional
	// entryDelta marks an entry with a trailer (deltas.go).
	entryDelta
	// entryKeepsAnchor marks such an entry in a Mirror, if the entry that it replaced held its anchor.
	entryKeepsAnchor
	// entryExternal marks an entry whose value is in an Observer's memory. Its allocation starts with the value's address, and lacks the value.
	entryExternal
)

const entryHeaderBytes = int(unsafe.Sizeof(entry{}))

// entryOverheadBytes approximates the table space of one key.
const entryOverheadBytes = 128

// allocateEntry returns an entry, and its value for the caller to fill in.
func allocateEntry(key string, version record.Version, owner string, valueLength int, trailer []byte, flags entryFlags) (created *entry, value []byte) {
	addressWords, heldLength := 0, valueLength
	if flags&entryExternal != 0 {
		addressWords, heldLength = 1, 0
	}
	// The extra byte keeps a pointer to an empty last field inside the allocation.
	size := entryHeaderBytes + len(key) + len(owner) + heldLength + len(trailer) + 1
	words := make([]uint64, addressWords+(size+7)/8)
	created = (*entry)(unsafe.Pointer(&words[addressWords]))
	*created = entry{
		version: version, flags: flags,
		valueLength: uint32(valueLength), keyLength: uint16(len(key)), ownerLength: uint8(len(owner)),
	}
	data := unsafe.Slice(created.getData(0), size-entryHeaderBytes)
	data = data[copy(data, key):]
	data = data[copy(data, owner):]
	copy(data[heldLength:], trailer)
	return created, data[:heldLength:heldLength]
}

func newEntry(key string, version record.Version, owner string, value, trailer []byte, flags entryFlags) *entry {
	created, copied := allocateEntry(key, version, owner, len(value), trailer, flags)
	copy(copied, value)
	return created
}

// newRecordEntry returns the entry for saved, whose value it decompresses in place if need be.
func newRecordEntry(saved *record.Record, flags entryFlags) (*entry, error) {
	if flags&entryStored != 0 {
		return newStoredEntry(saved, flags), nil
	}
	length, err := record.GetValueLength(saved.Header, saved.Value)
	if err != nil {
		return nil, fmt.Errorf("key %q: %w", saved.Key, err)
	}
	if saved.IsLive() {
		flags |= entryFound
	}
	var created *entry
	if saved.IsDelta() {
		created, err = newDeltaEntry(saved, length, flags)
	} else {
		var value []byte
		created, value = allocateEntry(saved.Key, saved.Version, saved.Owner.Name, length, nil, flags)
		err = record.CopyValue(value, saved.Header, saved.Value)
	}
	if err != nil {
		return nil, fmt.Errorf("key %q: %w", saved.Key, err)
	}
	return created, nil
}

func newAbsentEntry(key string, flags entryFlags) *entry {
	return newEntry(key, record.Version{}, "", nil, nil, flags)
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
	if e.flags&entryExternal != 0 {
		return unsafe.Slice(*e.getValueAddress(), e.valueLength)
	}
	return unsafe.Slice(e.getData(int(e.keyLength)+int(e.ownerLength)), e.valueLength)
}

// getValueAddress requires entryExternal.
func (e *entry) getValueAddress() **byte { return (**byte)(unsafe.Add(unsafe.Pointer(e), -8)) }

func (e *entry) isFound() bool { return e.flags&entryFound != 0 }

// isVisible reports false for a nil entry too.
func (e *entry) isVisible() bool { return e != nil && e.flags&entryHidden == 0 }

// isPurgeable reports whether e is a tombstone that replicas will forget.
func (e *entry) isPurgeable() bool { return !e.isFound() && e.ownerLength == 0 && !e.version.IsZero() }

// getBytes returns the memory that e counts for.
func (e *entry) getBytes() int64 {
	return int64(entryOverheadBytes+entryHeaderBytes) + int64(e.keyLength) + int64(e.ownerLength) + int64(e.valueLength) + int64(len(e.getTrailer()))
}
