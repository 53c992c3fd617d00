package table

import (
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/protocol/delta"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// A change may omit the anchor of a delta record, which the view then takes from the key's entry. An entry of a plain record
// is itself an anchor. An entry of a delta record has flagDelta, and a trailer after its value: the anchor's version, a length,
// and that many bytes of the inverse delta, which yields the anchor from the value. So an anchor takes about the memory of
// a delta, and counts as part of its entry. With FlagStored the value starts with the anchor, and the length is the anchor's instead.

// trailerHeaderBytes is the size of the version and the length.
const trailerHeaderBytes = 20

var deltaBuffers = sync.Pool{New: func() any { return new([]byte) }}

func appendTrailerHeader(buffer []byte, version record.Version, length int) []byte {
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, version.Generation), version.Counter)
	return binary.LittleEndian.AppendUint32(buffer, uint32(length))
}

// getTrailerHeader returns the version and the length in the trailer of an entry with flagDelta.
func (e *Entry) getTrailerHeader() (version record.Version, length uint32) {
	header := unsafe.Slice(e.getTrailerStart(), trailerHeaderBytes)
	return record.Version{Generation: binary.LittleEndian.Uint64(header), Counter: binary.LittleEndian.Uint64(header[8:])}, binary.LittleEndian.Uint32(header[16:])
}

func (e *Entry) getTrailerStart() *byte {
	offset := int(e.keyLength) + int(e.ownerLength)
	if e.flags&flagExternal == 0 {
		offset += int(e.valueLength)
	}
	return e.getData(offset)
}

// getTrailer returns the bytes of e after its value.
func (e *Entry) getTrailer() []byte {
	if e.flags&flagDelta == 0 {
		return nil
	}
	_, length := e.getTrailerHeader()
	if e.flags&FlagStored != 0 {
		length = 0
	}
	return unsafe.Slice(e.getTrailerStart(), trailerHeaderBytes+length)
}

// newDeltaEntry is NewRecordEntry for a delta record whose value has valueLength bytes.
func newDeltaEntry(saved *record.Record, valueLength int, flags Flags) (created *Entry, err error) {
	buffer := deltaBuffers.Get().(*[]byte)
	defer deltaBuffers.Put(buffer)
	err = saved.WithAnchor(saved.Value, func(anchor []byte) error {
		encoded := saved.GetDelta(saved.Value)
		*buffer = delta.AppendInverse(slices.Grow((*buffer)[:0], trailerHeaderBytes)[:trailerHeaderBytes], anchor, encoded)
		appendTrailerHeader((*buffer)[:0], saved.Anchor.Version, len(*buffer)-trailerHeaderBytes)
		var value []byte
		created, value = allocateEntry(saved.Key, saved.Version, saved.Owner.Name, valueLength, *buffer, flags|flagDelta)
		return delta.Apply(value, anchor, encoded)
	})
	return created, err
}

// getAnchorVersion returns the version of the anchor that e holds, or zero.
func (e *Entry) getAnchorVersion() (version record.Version) {
	if e.flags&flagDelta != 0 {
		version, _ = e.getTrailerHeader()
	} else if e.IsFound() {
		version = e.version
	}
	return version
}

// GetHeldAnchor returns the version of the anchor that a source need not send, or zero.
func (l *Lookup) GetHeldAnchor() record.Version {
	if l.GetHeldVersion().IsZero() {
		return record.Version{}
	}
	return l.Entry.getAnchorVersion()
}

// MarkKeptAnchor precedes the publication of e as the successor of previous.
func (e *Entry) MarkKeptAnchor(previous *Entry) {
	if e.flags&FlagStored != 0 && e.flags&flagDelta != 0 && e.getAnchorVersion() == previous.getAnchorVersion() {
		e.flags |= flagKeepsAnchor
	}
}

// appendAnchor appends the anchor that e holds: in its stored form with FlagStored, and otherwise decompressed.
func (e *Entry) appendAnchor(buffer []byte) (_ []byte, isIntact bool) {
	if e.flags&flagDelta == 0 {
		return append(buffer, e.GetValue()...), true
	}
	if _, length := e.getTrailerHeader(); e.flags&FlagStored != 0 {
		return append(buffer, e.GetValue()[:length]...), true
	}
	inverse := e.getTrailer()[trailerHeaderBytes:]
	anchorLength, _ := delta.GetValueLength(inverse)
	buffer = slices.Grow(buffer, anchorLength)[:len(buffer)+anchorLength]
	return buffer, delta.Apply(buffer[len(buffer)-anchorLength:], e.GetValue(), inverse) == nil
}

// AttachAnchor gives saved, a delta record without its anchor, the anchor in the entry. It reports false if the entry has another.
// The value of saved is then in buffer.
func (l *Lookup) AttachAnchor(saved *record.Record, buffer *[]byte) (isAttached bool) {
	held := l.Entry
	if held == nil || held.getAnchorVersion() != saved.Anchor.Version || l.GetState().IsObsolete {
		return false
	}
	if *buffer, isAttached = held.appendAnchor((*buffer)[:0]); isAttached {
		saved.Anchor.Length, saved.Compressed = uint32(len(*buffer)), held.flags&flagCompressed != 0
		*buffer = append(*buffer, saved.Value...)
		saved.Value, saved.ValueLength = *buffer, uint32(len(*buffer))
	}
	return isAttached
}
