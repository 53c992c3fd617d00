package table

import (
	"fmt"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// Entry is one immutable state of a key. It is the head of a single allocation,
// which continues with the key, the owner's name, the value and any trailer. The allocation
// has no pointers, so the garbage collector never scans it.
type Entry struct {
	// version is zero for an absent key.
	version     record.Version
	valueLength uint32
	keyLength   uint16
	ownerLength uint8
	flags       Flags
}

// Flags describes an Entry.
type Flags uint8

const (
	// flagFound marks a value, as opposed to a tombstone or an absent key.
	flagFound Flags = 1 << iota
	// FlagHidden marks a key that has not been loaded, and that reads ignore.
	FlagHidden
	// FlagStored marks an entry of a relay's mirror, whose value is the stored one. Only then do flagCompressed and flagTransactional repeat the record's flags.
	FlagStored
	flagCompressed
	flagTransactional
	// flagDelta marks an entry with a trailer (delta.go).
	flagDelta
	// flagKeepsAnchor marks such an entry in a Mirror, if the entry that it replaced held its anchor.
	flagKeepsAnchor
	// flagExternal marks an entry whose value is in an Observer's memory. Its allocation starts with the value's address, and lacks the value.
	flagExternal
)

const entryHeaderBytes = int(unsafe.Sizeof(Entry{}))

// EntryOverheadBytes approximates the table space of one key.
const EntryOverheadBytes = 128

// allocateEntry returns an entry, and its value for the caller to fill in.
func allocateEntry(key string, version record.Version, owner string, valueLength int, trailer []byte, flags Flags) (created *Entry, value []byte) {
	addressWords, heldLength := 0, valueLength
	if flags&flagExternal != 0 {
		addressWords, heldLength = 1, 0
	}
	// The extra byte keeps a pointer to an empty last field inside the allocation.
	size := entryHeaderBytes + len(key) + len(owner) + heldLength + len(trailer) + 1
	words := make([]uint64, addressWords+(size+7)/8)
	created = (*Entry)(unsafe.Pointer(&words[addressWords]))
	*created = Entry{
		version: version, flags: flags,
		valueLength: uint32(valueLength), keyLength: uint16(len(key)), ownerLength: uint8(len(owner)),
	}
	data := unsafe.Slice(created.getData(0), size-entryHeaderBytes)
	data = data[copy(data, key):]
	data = data[copy(data, owner):]
	copy(data[heldLength:], trailer)
	return created, data[:heldLength:heldLength]
}

func newEntry(key string, version record.Version, owner string, value, trailer []byte, flags Flags) *Entry {
	created, copied := allocateEntry(key, version, owner, len(value), trailer, flags)
	copy(copied, value)
	return created
}

// NewRecordEntry returns the entry for saved, whose value it decompresses in place if need be.
func NewRecordEntry(saved *record.Record, flags Flags) (*Entry, error) {
	if flags&FlagStored != 0 {
		return newStoredEntry(saved, flags), nil
	}
	length, err := record.GetValueLength(saved.Header, saved.Value)
	if err != nil {
		return nil, fmt.Errorf("key %q: %w", saved.Key, err)
	}
	if saved.IsLive() {
		flags |= flagFound
	}
	var created *Entry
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

// NewAbsentEntry returns an entry with a zero version.
func NewAbsentEntry(key string, flags Flags) *Entry {
	return newEntry(key, record.Version{}, "", nil, nil, flags)
}

func (e *Entry) getData(offset int) *byte {
	return (*byte)(unsafe.Add(unsafe.Pointer(e), entryHeaderBytes+offset))
}

// GetVersion returns zero for an absent key.
func (e *Entry) GetVersion() record.Version { return e.version }

// GetKey returns a part of e, which retaining keeps in memory.
func (e *Entry) GetKey() string { return unsafe.String(e.getData(0), e.keyLength) }

// GetOwner returns the name of the key's owner, or "".
func (e *Entry) GetOwner() string { return unsafe.String(e.getData(int(e.keyLength)), e.ownerLength) }

// GetValue returns nil unless IsFound. The value is read-only.
func (e *Entry) GetValue() []byte {
	if !e.IsFound() {
		return nil
	}
	if e.flags&flagExternal != 0 {
		return unsafe.Slice(*e.getValueAddress(), e.valueLength)
	}
	return unsafe.Slice(e.getData(int(e.keyLength)+int(e.ownerLength)), e.valueLength)
}

// getValueAddress requires flagExternal.
func (e *Entry) getValueAddress() **byte { return (**byte)(unsafe.Add(unsafe.Pointer(e), -8)) }

// IsFound reports whether the key has a value.
func (e *Entry) IsFound() bool { return e.flags&flagFound != 0 }

// IsVisible reports false for a nil entry too.
func (e *Entry) IsVisible() bool { return e != nil && e.flags&FlagHidden == 0 }

// IsPurgeable reports whether e is a tombstone that replicas will forget.
func (e *Entry) IsPurgeable() bool { return !e.IsFound() && e.ownerLength == 0 && !e.version.IsZero() }

// GetBytes returns the memory that e counts for.
func (e *Entry) GetBytes() int64 {
	return int64(EntryOverheadBytes+entryHeaderBytes) + int64(e.keyLength) + int64(e.ownerLength) + int64(e.valueLength) + int64(len(e.getTrailer()))
}

// CopyAsVisible returns e without FlagHidden.
func (e *Entry) CopyAsVisible() *Entry { return e.copyWithout(FlagHidden) }

func (e *Entry) copyWithout(removed Flags) *Entry {
	return newEntry(e.GetKey(), e.version, e.GetOwner(), e.GetValue(), e.getTrailer(), e.flags&^removed)
}
