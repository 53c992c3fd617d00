package storage

import (
	"encoding/binary"
	"fmt"
	"strings"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
)

type operationKind byte

// Every operation assigns or maximizes, so replaying one twice is harmless.
const (
	// operationEntry sets a key's whole state and is a numbered entry.
	operationEntry operationKind = iota + 1
	// operationState sets a key's whole state.
	operationState
	// operationRemove removes a key and raises its slot's floor.
	operationRemove
	operationDropSpan
	operationFloor
	operationPutMetadata
	operationDeleteMetadata
	operationEpoch
	// operationDamage sets or clears the damage flag. Setting it forgets all log epochs.
	operationDamage
)

// The flags of an encoded record header.
const (
	headerPresent = 1 << iota
	headerDeleted
	headerCompressed
)

const (
	// maxScalarBytes bounds the fields of an operation other than its strings and headers.
	maxScalarBytes = 36
	// maxHeaderBytes bounds an encoded record header without its owner's name.
	maxHeaderBytes = 49
	// typicalStateBytes is the usual size of an operationState without its key and owner name.
	typicalStateBytes = 36
)

// operation is one change in the log or one item of a checkpoint.
type operation struct {
	kind operationKind
	// name is a key or a metadata name.
	name string
	// number is an entry number, a floor, a log epoch or the damage flag.
	number uint64
	// extra is the value bytes that an entry appended, or the head at which an epoch began.
	extra uint64
	// span is the slots to drop. An operationFloor uses its first slot.
	span  ring.Span
	state keyState
	value []byte
}

// getMaxBytes returns an upper bound of the encoded size.
func (o *operation) getMaxBytes() int {
	size := maxScalarBytes + len(o.name) + len(o.value)
	if o.kind == operationEntry || o.kind == operationState {
		for index := range o.state.getRecordCount() {
			size += maxHeaderBytes + len(o.state.getHeader(index).Owner.Name)
		}
	}
	return size
}

func (o *operation) appendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(o.kind))
	switch o.kind {
	case operationEntry, operationState:
		buffer = appendNumbers(appendString(buffer, o.name), o.number, o.extra, o.state.Promise, uint64(len(o.state.Pending)))
		for index := range o.state.getRecordCount() {
			buffer = appendHeader(buffer, o.state.getHeader(index), o.state.getLocation(index))
		}
	case operationRemove:
		buffer = appendNumbers(appendString(buffer, o.name), o.number)
	case operationDropSpan:
		buffer = appendNumbers(buffer, uint64(o.span.First), uint64(o.span.Last))
	case operationFloor:
		buffer = appendNumbers(buffer, uint64(o.span.First), o.number)
	case operationPutMetadata:
		buffer = append(appendNumbers(appendString(buffer, o.name), uint64(len(o.value))), o.value...)
	case operationDeleteMetadata:
		buffer = appendString(buffer, o.name)
	case operationEpoch, operationDamage:
		buffer = appendNumbers(buffer, o.number, o.extra)
	}
	return buffer
}

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

func appendString(buffer []byte, text string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
}

func appendHeader(buffer []byte, header *record.Header, target location) []byte {
	if header.Version.IsZero() {
		return append(buffer, 0)
	}
	flags := uint64(headerPresent)
	if header.Deleted {
		flags |= headerDeleted
	}
	if header.Compressed {
		flags |= headerCompressed
	}
	buffer = appendNumbers(buffer, flags, header.Version.Generation, header.Version.Counter, header.Owner.Epoch,
		uint64(header.ValueLength))
	buffer = binary.LittleEndian.AppendUint32(appendString(buffer, header.Owner.Name), header.Checksum)
	if header.ValueLength > 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(target))
	}
	return buffer
}

// decoder reads fields from data. Its strings alias data: copying them all
// would double the memory that a restart touches.
type decoder struct {
	data      []byte
	offset    int
	isInvalid bool
}

func (d *decoder) readNumber(limit uint64) uint64 {
	if d.offset < len(d.data) && uint64(d.data[d.offset]) <= min(limit, 0x7f) {
		d.offset++
		return uint64(d.data[d.offset-1])
	}
	number, size := binary.Uvarint(d.data[d.offset:])
	if size <= 0 || number > limit {
		d.isInvalid = true
		return 0
	}
	d.offset += size
	return number
}

func (d *decoder) readUint64() uint64 { return d.readNumber(1<<64 - 1) }

func (d *decoder) readSlot() ring.Slot { return ring.Slot(d.readNumber(ring.SlotCount - 1)) }

func (d *decoder) readFixed32() uint32 {
	if len(d.data)-d.offset < 4 {
		d.isInvalid = true
		return 0
	}
	d.offset += 4
	return binary.LittleEndian.Uint32(d.data[d.offset-4:])
}

func (d *decoder) readString(maxBytes uint64) string {
	length := int(d.readNumber(maxBytes))
	if length == 0 || length > len(d.data)-d.offset {
		d.isInvalid = d.isInvalid || length > 0
		return ""
	}
	d.offset += length
	return unsafe.String(&d.data[d.offset-length], length)
}

func (d *decoder) readHeader() (header record.Header, target location) {
	flags := d.readNumber(headerPresent | headerDeleted | headerCompressed)
	if flags == 0 {
		return header, 0
	}
	header.Deleted, header.Compressed = flags&headerDeleted != 0, flags&headerCompressed != 0
	header.Version.Generation, header.Version.Counter = d.readUint64(), d.readUint64()
	header.Owner.Epoch, header.ValueLength = d.readUint64(), uint32(d.readNumber(maxStoredValueBytes))
	header.Owner.Name, header.Checksum = d.readString(record.MaxWriterNameBytes), d.readFixed32()
	if header.ValueLength > 0 {
		target = location(d.readFixed32()) | location(d.readFixed32())<<32
	}
	d.isInvalid = d.isInvalid || header.Version.IsZero() || (header.ValueLength > 0 && target == 0)
	return header, target
}

func (d *decoder) readOperation(o *operation) {
	*o = operation{kind: operationKind(d.readNumber(uint64(operationDamage)))}
	switch o.kind {
	case operationEntry, operationState:
		o.name, o.number, o.extra = d.readString(record.MaxKeyBytes), d.readUint64(), d.readNumber(maxStoredValueBytes)
		o.state.Promise = d.readUint64()
		pendingCount := d.readNumber(uint64(len(d.data)))
		o.state.Saved, o.state.savedValue.location = d.readHeader()
		for ; pendingCount > 0 && !d.isInvalid; pendingCount-- {
			header, target := d.readHeader()
			header.Owner.Name = strings.Clone(header.Owner.Name)
			o.state.Pending = append(o.state.Pending, header)
			o.state.pendingValues = append(o.state.pendingValues, valueReference{location: target})
		}
		d.isInvalid = d.isInvalid || (o.kind == operationEntry && o.number == 0)
	case operationRemove:
		o.name, o.number = d.readString(record.MaxKeyBytes), d.readUint64()
	case operationDropSpan:
		o.span = ring.Span{First: d.readSlot(), Last: d.readSlot()}
	case operationFloor:
		o.span.First, o.number = d.readSlot(), d.readUint64()
	case operationPutMetadata:
		o.name, o.value = d.readString(MaxMetadataBytes), []byte(d.readString(MaxMetadataBytes))
	case operationDeleteMetadata:
		o.name = d.readString(MaxMetadataBytes)
	case operationEpoch, operationDamage:
		o.number, o.extra = d.readUint64(), d.readUint64()
	default:
		d.isInvalid = true
	}
}

// decodeOperations visits the operations in data, up to the first invalid one, in
// batches that it decodes into buffer. The owner names of pending records, which the
// store retains, are copies. The other strings are valid as long as data.
func decodeOperations(data []byte, buffer []operation, visit func([]operation)) error {
	source := decoder{data: data}
	for source.offset < len(data) {
		count := 0
		for ; count < len(buffer) && source.offset < len(data); count++ {
			start := source.offset
			if source.readOperation(&buffer[count]); source.isInvalid {
				visit(buffer[:count])
				return fmt.Errorf("%w: invalid operation at byte %d of %d", ErrCorrupt, start, len(data))
			}
		}
		visit(buffer[:count])
	}
	return nil
}
