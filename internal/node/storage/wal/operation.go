package wal

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"time"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const (
	// MaxMetadataBytes limits one metadata value.
	MaxMetadataBytes = 16 << 20
	// MaxStoredValueBytes leaves room for a value that compression enlarged.
	MaxStoredValueBytes = 2 * record.MaxValueBytes
)

// OperationKind is the first byte of an encoded operation.
type OperationKind byte

// Every operation assigns or maximizes, so replaying one twice is harmless.
const (
	// OperationEntry sets a key's whole state and is a numbered entry.
	OperationEntry OperationKind = iota + 1
	// OperationState sets a key's whole state.
	OperationState
	// OperationRemove removes a key and raises its slot's floor.
	OperationRemove
	OperationDropSpan
	OperationFloor
	OperationPutMetadata
	OperationDeleteMetadata
	OperationEpoch
	// OperationDamage sets or clears the damage flag. Setting it forgets all log epochs.
	OperationDamage
	// OperationSaved is a numbered entry that makes the record with State.Saved.Version the
	// saved one, if it is pending. Nothing else of State is encoded. Format version 1 lacks it.
	OperationSaved
)

// The flags of an encoded record header.
const (
	headerPresent = 1 << iota
	headerDeleted
	headerCompressed
	headerExpiring
	headerEphemeral
	headerTransactional
	headerLinked
	// The following flags need format version 3. The next bit is reserved for the suffix of conditional writes.
	headerLineage
	headerDelta
	// knownHeaderFlags is the sum of the flags above.
	knownHeaderFlags = 1<<iota - 1
)

const (
	// MaxScalarBytes bounds the fields of an operation other than its strings and headers.
	MaxScalarBytes = 36
	// maxHeaderBytes bounds an encoded record header without its owner's name.
	maxHeaderBytes = 49
	// maxExpiryBytes bounds what an Expiry and a deadline add to it.
	maxExpiryBytes = 30
	// maxLineageBytes bounds what a Lineage adds: a byte of flags, a count, the hashes, and the deadline of a retained tombstone.
	maxLineageBytes = 2 + 8*(1+record.MaxFormerOwners) + binary.MaxVarintLen64
	// maxAnchorBytes bounds what an Anchor adds: a byte of flags, a version, a length, a checksum and a location.
	maxAnchorBytes = 1 + 2*binary.MaxVarintLen64 + binary.MaxVarintLen32 + 4 + 8
)

// Operation is one change in the log or one item of a checkpoint.
type Operation struct {
	Kind OperationKind
	// Name is a key or a metadata name.
	Name string
	// Number is an entry number, a floor, a log epoch or the damage flag.
	Number uint64
	// Extra is the value bytes that an entry appended, or the head at which an epoch began.
	Extra uint64
	// Span is the slots to drop. An OperationFloor uses its first slot.
	Span  ring.Span
	State index.State
	Value []byte
}

// IsEntry reports whether the operation has an entry number of its own.
func (o *Operation) IsEntry() bool { return o.Kind == OperationEntry || o.Kind == OperationSaved }

// GetMaxBytes returns an upper bound of the encoded size.
func (o *Operation) GetMaxBytes() int {
	size := MaxScalarBytes + len(o.Name) + len(o.Value)
	if o.Kind == OperationEntry || o.Kind == OperationState {
		for position := range o.State.GetRecordCount() {
			header := o.State.GetHeader(position)
			if size += maxHeaderBytes + len(header.Owner.Name) + getMaxChainBytes(header.Chain); header.Expiry.ID != 0 {
				size += maxExpiryBytes
			}
			if !header.Lineage.IsZero() {
				size += maxLineageBytes
			}
			if header.IsDelta() {
				size += maxAnchorBytes
			}
		}
	}
	return size
}

func (o *Operation) AppendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(o.Kind))
	switch o.Kind {
	case OperationEntry, OperationState:
		buffer = appendNumbers(appendString(buffer, o.Name), o.Number, o.Extra, o.State.Promise, uint64(len(o.State.Pending)))
		for position := range o.State.GetRecordCount() {
			buffer = appendHeader(buffer, o.State.GetHeader(position), o.State.GetValue(position))
		}
		if o.State.Saved.HasDeadline() {
			buffer = appendNumbers(buffer, uint64(o.State.Deadline))
		}
	case OperationSaved:
		buffer = appendNumbers(appendString(buffer, o.Name), o.Number, o.State.Saved.Version.Generation, o.State.Saved.Version.Counter)
	case OperationRemove:
		buffer = appendNumbers(appendString(buffer, o.Name), o.Number)
	case OperationDropSpan:
		buffer = appendNumbers(buffer, uint64(o.Span.First), uint64(o.Span.Last))
	case OperationFloor:
		buffer = appendNumbers(buffer, uint64(o.Span.First), o.Number)
	case OperationPutMetadata:
		buffer = append(appendNumbers(appendString(buffer, o.Name), uint64(len(o.Value))), o.Value...)
	case OperationDeleteMetadata:
		buffer = appendString(buffer, o.Name)
	case OperationEpoch, OperationDamage:
		buffer = appendNumbers(buffer, o.Number, o.Extra)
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

func appendHeader(buffer []byte, header *record.Header, value index.ValueReference) []byte {
	if header.Version.IsZero() {
		return append(buffer, 0)
	}
	flags := uint64(headerPresent)
	if header.Deleted {
		flags |= headerDeleted
	}
	if header.Transactional {
		flags |= headerTransactional
	}
	if header.Chain != nil {
		flags |= headerLinked
	}
	if header.Compressed {
		flags |= headerCompressed
	}
	if header.Expiry.ID != 0 {
		flags |= headerExpiring
	}
	if header.IsEphemeral {
		flags |= headerEphemeral
	}
	if !header.Lineage.IsZero() {
		flags |= headerLineage
	}
	if header.IsDelta() {
		flags |= headerDelta
	}
	buffer = appendNumbers(buffer, flags, header.Version.Generation, header.Version.Counter, header.Owner.Epoch,
		uint64(header.ValueLength))
	buffer = binary.LittleEndian.AppendUint32(appendString(buffer, header.Owner.Name), header.Checksum)
	if header.ValueLength > 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(value.Location))
	}
	if header.Expiry.ID != 0 {
		buffer = appendNumbers(buffer, header.Expiry.ID, uint64(header.Expiry.TTL))
	}
	if header.Chain != nil {
		buffer = appendChain(buffer, header.Chain)
	}
	if flags&headerLineage != 0 {
		buffer = header.Lineage.AppendTo(buffer)
	}
	if anchor := &header.Anchor; header.IsDelta() {
		buffer = appendNumbers(buffer, anchor.Version.Generation, anchor.Version.Counter, uint64(anchor.Length))
		buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(buffer, anchor.Checksum), uint64(value.AnchorLocation))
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

func (d *decoder) readLocation() segment.Location {
	return segment.Location(d.readFixed32()) | segment.Location(d.readFixed32())<<32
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

func (d *decoder) readHeader() (header record.Header, value index.ValueReference) {
	flags := d.readNumber(knownHeaderFlags)
	if flags == 0 {
		return header, value
	}
	header.Deleted, header.Compressed = flags&headerDeleted != 0, flags&headerCompressed != 0
	header.Version.Generation, header.Version.Counter = d.readUint64(), d.readUint64()
	header.Owner.Epoch, header.ValueLength = d.readUint64(), uint32(d.readNumber(MaxStoredValueBytes))
	header.Owner.Name, header.Checksum = d.readString(record.MaxWriterNameBytes), d.readFixed32()
	if header.ValueLength > 0 {
		value.Location = d.readLocation()
	}
	if header.IsEphemeral = flags&headerEphemeral != 0; flags&headerExpiring != 0 {
		header.Expiry = record.Expiry{ID: d.readUint64(), TTL: time.Duration(d.readNumber(uint64(record.MaxTTL)))}
	}
	if header.Transactional = flags&headerTransactional != 0; flags&headerLinked != 0 {
		header.Chain = d.readChain()
	}
	if flags&headerLineage != 0 {
		length := header.Lineage.Parse(d.data[d.offset:])
		d.offset, d.isInvalid = d.offset+length, d.isInvalid || length == 0
	}
	if flags&headerDelta != 0 {
		header.Anchor.Version = record.Version{Generation: d.readUint64(), Counter: d.readUint64()}
		header.Anchor.Length, header.Anchor.Checksum = uint32(d.readNumber(MaxStoredValueBytes)), d.readFixed32()
		value.AnchorLocation = d.readLocation()
		d.isInvalid = d.isInvalid || !header.HasValidAnchor() || value.AnchorLocation == 0
	}
	d.isInvalid = d.isInvalid || header.Version.IsZero() || (header.ValueLength > 0 && value.Location == 0) || value.Location.GetOffset() >= 2*segment.MaxBytes
	return header, value
}

func (d *decoder) readOperation(o *Operation) {
	*o = Operation{Kind: OperationKind(d.readNumber(uint64(OperationSaved)))}
	switch o.Kind {
	case OperationEntry, OperationState:
		o.Name, o.Number, o.Extra = d.readString(record.MaxKeyBytes), d.readUint64(), d.readNumber(MaxStoredValueBytes)
		o.State.Promise = d.readUint64()
		pendingCount := d.readNumber(uint64(len(d.data)))
		o.State.Saved, o.State.SavedValue = d.readHeader()
		for ; pendingCount > 0 && !d.isInvalid; pendingCount-- {
			header, value := d.readHeader()
			header.Owner.Name = strings.Clone(header.Owner.Name)
			o.State.Pending = append(o.State.Pending, header)
			o.State.PendingValues = append(o.State.PendingValues, value)
		}
		if o.State.Saved.HasDeadline() {
			o.State.Deadline = time.Duration(d.readNumber(math.MaxInt64))
		}
	case OperationSaved:
		o.Name, o.Number = d.readString(record.MaxKeyBytes), d.readUint64()
		o.State.Saved.Version = record.Version{Generation: d.readUint64(), Counter: d.readUint64()}
	case OperationRemove:
		o.Name, o.Number = d.readString(record.MaxKeyBytes), d.readUint64()
	case OperationDropSpan:
		o.Span = ring.Span{First: d.readSlot(), Last: d.readSlot()}
	case OperationFloor:
		o.Span.First, o.Number = d.readSlot(), d.readUint64()
	case OperationPutMetadata:
		o.Name, o.Value = d.readString(MaxMetadataBytes), []byte(d.readString(MaxMetadataBytes))
	case OperationDeleteMetadata:
		o.Name = d.readString(MaxMetadataBytes)
	case OperationEpoch, OperationDamage:
		o.Number, o.Extra = d.readUint64(), d.readUint64()
	default:
		d.isInvalid = true
	}
	d.isInvalid = d.isInvalid || (o.IsEntry() && o.Number == 0)
}

// DecodeOperations visits the operations in data, up to the first invalid one, in
// batches that it decodes into buffer. The owner names of pending records, which the
// store retains, are copies. The other strings are valid as long as data.
func DecodeOperations(data []byte, buffer []Operation, visit func([]Operation)) error {
	source := decoder{data: data}
	for source.offset < len(data) {
		count := 0
		for ; count < len(buffer) && source.offset < len(data); count++ {
			start := source.offset
			if source.readOperation(&buffer[count]); source.isInvalid {
				visit(buffer[:count])
				return fmt.Errorf("%w: invalid operation at byte %d of %d", datadir.ErrCorrupt, start, len(data))
			}
		}
		visit(buffer[:count])
	}
	return nil
}
