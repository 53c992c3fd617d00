package view

import (
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/protocol/delta"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A change may omit the anchor of a delta record, which the view then takes from the key's entry. An entry of a plain record
// is itself an anchor. One of a delta record has entryDelta, and a trailer after its value: the anchor's version, a length,
// and that many bytes of the inverse delta, which yields the anchor from the value. So an anchor takes about the memory of
// a delta, and counts as part of its entry. In a Mirror, whose value starts with the anchor, the length is the anchor's instead.

// trailerHeaderBytes is the size of the version and the length.
const trailerHeaderBytes = 20

var deltaBuffers = sync.Pool{New: func() any { return new([]byte) }}

func appendTrailerHeader(buffer []byte, version record.Version, length int) []byte {
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, version.Generation), version.Counter)
	return binary.LittleEndian.AppendUint32(buffer, uint32(length))
}

// getTrailerHeader returns the version and the length in the trailer of an entry with entryDelta.
func (e *entry) getTrailerHeader() (version record.Version, length uint32) {
	header := unsafe.Slice(e.getTrailerStart(), trailerHeaderBytes)
	return record.Version{Generation: binary.LittleEndian.Uint64(header), Counter: binary.LittleEndian.Uint64(header[8:])}, binary.LittleEndian.Uint32(header[16:])
}

func (e *entry) getTrailerStart() *byte {
	offset := int(e.keyLength) + int(e.ownerLength)
	if e.flags&entryExternal == 0 {
		offset += int(e.valueLength)
	}
	return e.getData(offset)
}

// getTrailer returns the bytes of e after its value.
func (e *entry) getTrailer() []byte {
	if e.flags&entryDelta == 0 {
		return nil
	}
	_, length := e.getTrailerHeader()
	if e.flags&entryStored != 0 {
		length = 0
	}
	return unsafe.Slice(e.getTrailerStart(), trailerHeaderBytes+length)
}

// newDeltaEntry is newRecordEntry for a delta record whose value has valueLength bytes.
func newDeltaEntry(saved *record.Record, valueLength int, flags entryFlags) (created *entry, err error) {
	buffer := deltaBuffers.Get().(*[]byte)
	defer deltaBuffers.Put(buffer)
	err = saved.WithAnchor(saved.Value, func(anchor []byte) error {
		encoded := saved.GetDelta(saved.Value)
		*buffer = delta.AppendInverse(slices.Grow((*buffer)[:0], trailerHeaderBytes)[:trailerHeaderBytes], anchor, encoded)
		appendTrailerHeader((*buffer)[:0], saved.Anchor.Version, len(*buffer)-trailerHeaderBytes)
		var value []byte
		created, value = allocateEntry(saved.Key, saved.Version, saved.Owner.Name, valueLength, *buffer, flags|entryDelta)
		return delta.Apply(value, anchor, encoded)
	})
	return created, err
}

// getAnchorVersion returns the version of the anchor that e holds, or zero.
func (e *entry) getAnchorVersion() (version record.Version) {
	if e.flags&entryDelta != 0 {
		version, _ = e.getTrailerHeader()
	} else if e.isFound() {
		version = e.version
	}
	return version
}

// markKeptAnchor precedes the publication of e as the successor of previous.
func (e *entry) markKeptAnchor(previous *entry) {
	if e.flags&entryStored != 0 && e.flags&entryDelta != 0 && e.getAnchorVersion() == previous.getAnchorVersion() {
		e.flags |= entryKeepsAnchor
	}
}

// appendAnchor appends the anchor that e holds: in its stored form in a Mirror, and otherwise decompressed.
func (e *entry) appendAnchor(buffer []byte) (_ []byte, isIntact bool) {
	if e.flags&entryDelta == 0 {
		return append(buffer, e.getValue()...), true
	}
	if _, length := e.getTrailerHeader(); e.flags&entryStored != 0 {
		return append(buffer, e.getValue()[:length]...), true
	}
	inverse := e.getTrailer()[trailerHeaderBytes:]
	anchorLength, _ := delta.GetValueLength(inverse)
	buffer = slices.Grow(buffer, anchorLength)[:len(buffer)+anchorLength]
	return buffer, delta.Apply(buffer[len(buffer)-anchorLength:], e.getValue(), inverse) == nil
}

// attachAnchor gives saved, a delta record without its anchor, the one in the entry of found. It reports false if that has another.
// The value of saved is then in buffer.
func attachAnchor(saved *record.Record, found *lookup, buffer *[]byte) (isAttached bool) {
	held := found.entry
	if held == nil || held.getAnchorVersion() != saved.Anchor.Version || found.getState().isObsolete {
		return false
	}
	if *buffer, isAttached = held.appendAnchor((*buffer)[:0]); isAttached {
		saved.Anchor.Length, saved.Compressed = uint32(len(*buffer)), held.flags&entryCompressed != 0
		*buffer = append(*buffer, saved.Value...)
		saved.Value, saved.ValueLength = *buffer, uint32(len(*buffer))
	}
	return isAttached
}

// receiveDelta is receiveRecord for a record without its anchor. If the view lacks that, or has the version already,
// the record counts as one without a value, which makes the view load the key if it needs to.
func (p *partition) receiveDelta(saved *record.Record, keyTag tag) error {
	buffer := deltaBuffers.Get().(*[]byte)
	defer deltaBuffers.Put(buffer)
	found := p.view.table.lookUpTag(keyTag, saved.Key)
	if saved.Version.Compare(getHeldVersion(&found)) > 0 && attachAnchor(saved, &found, buffer) {
		return p.receiveRecord(saved, wire.ValueIncluded, keyTag)
	}
	saved.Value = nil
	return p.receiveRecord(saved, wire.ValueOmitted, keyTag)
}
