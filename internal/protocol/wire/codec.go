// Package wire defines the messages of the cluster and their encoding.
package wire

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/bufferpool"
)

const (
	// FormatVersion is the newest version of the wire format that this build speaks.
	FormatVersion = FormatVersion6
	// FormatVersion6 is what a connection needs for the kinds, fields and rules that are marked "format version 6".
	FormatVersion6 = 6
	// FormatVersion5 is the format of release 0.5.
	FormatVersion5 = 5
	// FormatVersion4 and FormatVersion3 are spoken by no connection. The controller needs them to replay the stored entries of releases 0.4 and 0.3.
	FormatVersion4 = 4
	FormatVersion3 = 3
	// MinFormatVersion is the oldest that this build speaks: the previous release's. A connection uses the newest that both ends speak.
	MinFormatVersion = FormatVersion5
	// MaxMessageBytes is the limit on one encoded message.
	MaxMessageBytes = 16 << 20
	// MaxListLength is the limit on the elements of one list in a message.
	MaxListLength = 1 << 17
)

// ErrMalformed reports bytes that are not a valid message.
var ErrMalformed = errors.New("malformed message")

// Message is a pointer to a message struct.
type Message interface {
	Kind() Kind
	// Transcode passes every field to codec, which encodes or decodes it.
	Transcode(codec *Codec)
}

// Codec encodes or decodes messages, so that each lists its fields only once.
// The zero Codec is ready to use. It is not safe for concurrent use.
type Codec struct {
	// Buffers, unless nil, replaces the buffer of Encode when that is too small.
	Buffers *bufferpool.Pool
	// ReceiverVersion is the format version of the connection that Encode writes for. Zero means [FormatVersion].
	// Decoding needs no version: flags and the length of a message show which fields it has.
	ReceiverVersion uint8

	buffer                  []byte
	isDecoding, isBorrowing bool
	err                     error
	// writerNames interns decoded names, which repeat in every record.
	writerNames    map[string]string
	lastWriterName string
	borrowed       *borrowedMessages
}

// Encode appends message to buffer.
func (c *Codec) Encode(buffer []byte, message Message) []byte {
	c.buffer, c.isDecoding = append(buffer, byte(message.Kind())), false
	message.Transcode(c)
	buffer, c.buffer = c.buffer, nil
	return buffer
}

// Decode parses one message, and ignores the trailing fields of later releases. The result shares no memory with data.
func (c *Codec) Decode(data []byte) (Message, error) {
	if len(data) == 0 {
		return nil, fmt.Errorf("%w: no kind byte", ErrMalformed)
	}
	if constructors[data[0]] == nil {
		return nil, fmt.Errorf("%w: unknown kind %d", ErrMalformed, data[0])
	}
	return c.decodeInto(constructors[data[0]](), data, false)
}

func (c *Codec) decodeInto(message Message, data []byte, isBorrowing bool) (Message, error) {
	c.buffer, c.isDecoding, c.isBorrowing, c.err = data[1:], true, isBorrowing, nil
	message.Transcode(c)
	if c.err != nil {
		return nil, fmt.Errorf("%w: %T: %w", ErrMalformed, message, c.err)
	}
	return message, nil
}

// IsDecoding reports the direction of the current call.
func (c *Codec) IsDecoding() bool { return c.isDecoding }

// CanEncode reports whether the receiver of the message that is being encoded speaks formatVersion.
func (c *Codec) CanEncode(formatVersion uint8) bool {
	return c.ReceiverVersion == 0 || c.ReceiverVersion >= formatVersion
}

// HasOptionalFields reports whether Transcode must continue with trailing fields that a receiver may ignore.
func (c *Codec) HasOptionalFields() bool { return c.HasRequiredFields(true) }

// HasRequiredFields reports whether Transcode must continue with trailing fields that are encoded only if isSet.
// A receiver ignores unknown fields, so a field that restricts a request may be set only for a receiver whose format version has it.
func (c *Codec) HasRequiredFields(isSet bool) bool {
	if c.isDecoding {
		return len(c.buffer) > 0
	}
	return isSet
}

// Fail ends decoding with an error. Later fields keep their zero values.
func (c *Codec) Fail(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, arguments...)
	}
	c.buffer = nil
}

func (c *Codec) takeBytes(length uint64) []byte {
	if length > uint64(len(c.buffer)) {
		c.Fail("field of %d bytes exceeds the remaining %d", length, len(c.buffer))
		return nil
	}
	data := c.buffer[:length]
	c.buffer = c.buffer[length:]
	return data
}

func (c *Codec) takeVarint() uint64 {
	if len(c.buffer) >= 8 {
		if first := c.buffer[0]; first < 0x80 {
			c.buffer = c.buffer[1:]
			return uint64(first)
		}
		// Up to 8 bytes are decoded without a branch on the length, which is unpredictable.
		word := binary.LittleEndian.Uint64(c.buffer)
		if ends := ^word & 0x8080808080808080; ends != 0 {
			c.buffer = c.buffer[bits.TrailingZeros64(ends)/8+1:]
			word &= ends ^ (ends - 1)
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x000000000fffffff | word&0x0fffffff00000000>>4
		}
	}
	value, length := binary.Uvarint(c.buffer)
	if length <= 0 {
		c.Fail("truncated or overlong varint")
		return 0
	}
	c.buffer = c.buffer[length:]
	return value
}

// Integer transcodes an integer as a varint.
func Integer[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](c *Codec, value *T) {
	if !c.isDecoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*value))
		return
	}
	decoded := c.takeVarint()
	if *value = T(decoded); uint64(*value) != decoded {
		c.Fail("integer %d overflows %T", decoded, *value)
	}
}

// Flags transcodes up to 8 booleans as one byte.
func (c *Codec) Flags(values ...*bool) {
	if c.isDecoding {
		if data := c.takeBytes(1); data != nil {
			for index, value := range values {
				*value = data[0]>>index&1 == 1
			}
		}
		return
	}
	var flags byte
	for index, value := range values {
		if *value {
			flags |= 1 << index
		}
	}
	c.buffer = append(c.buffer, flags)
}

// String transcodes a length-prefixed string.
func (c *Codec) String(value *string) {
	if c.isDecoding {
		*value = string(c.takeBytes(c.takeVarint()))
		return
	}
	if c.Buffers != nil {
		c.buffer = c.Buffers.GrowBuffer(c.buffer, len(*value)+followingFieldBytes)
	}
	c.buffer = append(binary.AppendUvarint(c.buffer, uint64(len(*value))), *value...)
}

// followingFieldBytes usually holds the fields up to the next byte slice, so that append does not leave the pool.
const followingFieldBytes = 256

// Bytes transcodes a length-prefixed byte slice. An empty one decodes as nil.
func (c *Codec) Bytes(value *[]byte) {
	if c.isDecoding {
		*value = append([]byte(nil), c.takeBytes(c.takeVarint())...)
		return
	}
	if c.Buffers != nil {
		c.buffer = c.Buffers.GrowBuffer(c.buffer, len(*value)+followingFieldBytes)
	} else if len(*value) > cap(c.buffer)-len(c.buffer) {
		// append grows a large slice by a quarter, and would copy a long message many times.
		c.buffer = slices.Grow(c.buffer, len(c.buffer)+len(*value))
	}
	c.buffer = append(binary.AppendUvarint(c.buffer, uint64(len(*value))), *value...)
}

// JSON transcodes the value that pointer refers to as length-prefixed JSON. It
// is for messages off the read and write path.
func (c *Codec) JSON(pointer any) {
	if c.isDecoding {
		if err := json.Unmarshal(c.takeBytes(c.takeVarint()), pointer); err != nil {
			c.Fail("%w", err)
		}
		return
	}
	data, err := json.Marshal(pointer)
	if err != nil {
		panic(fmt.Sprintf("wire: encode %T: %v", pointer, err))
	}
	c.Bytes(&data)
}

// List transcodes a length-prefixed list, calling transcode for each element.
func List[T any](c *Codec, list *[]T, transcode func(*Codec, *T)) {
	length := uint64(len(*list))
	Integer(c, &length)
	if c.isDecoding && length > 0 {
		if length > uint64(min(len(c.buffer), MaxListLength)) {
			c.Fail("list of %d elements in %d bytes, limit %d", length, len(c.buffer), MaxListLength)
			return
		}
		// The capacity of a reused list is zeroed.
		*list = slices.Grow(*list, int(length))[:length]
	}
	for index := range *list {
		transcode(c, &(*list)[index])
	}
}

// Key transcodes a key or a prefix.
func (c *Codec) Key(key *string) {
	if c.String(key); c.isDecoding {
		c.checkKey(*key)
	}
}

func (c *Codec) checkKey(key string) {
	if len(key) > record.MaxKeyBytes {
		c.Fail("key of %d bytes exceeds the limit of %d", len(key), record.MaxKeyBytes)
	}
}

// Version transcodes a version.
func (c *Codec) Version(version *record.Version) {
	Integer(c, &version.Generation)
	Integer(c, &version.Counter)
}

const maxInternedWriterNames = 1024

// Writer transcodes a writer.
func (c *Codec) Writer(writer *record.Writer) {
	Integer(c, &writer.Epoch)
	if !c.isDecoding {
		c.String(&writer.Name)
		return
	}
	data := c.takeBytes(c.takeVarint())
	if len(data) > record.MaxWriterNameBytes {
		c.Fail("writer name of %d bytes exceeds the limit of %d", len(data), record.MaxWriterNameBytes)
		return
	}
	if string(data) != c.lastWriterName {
		c.lastWriterName = c.internWriterName(data)
	}
	writer.Name = c.lastWriterName
}

func (c *Codec) internWriterName(data []byte) string {
	name, isInterned := c.writerNames[string(data)]
	if !isInterned {
		if c.writerNames == nil || len(c.writerNames) >= maxInternedWriterNames {
			c.writerNames = map[string]string{}
		}
		name = string(data)
		c.writerNames[name] = name
	}
	return name
}

// Header transcodes a header.
func (c *Codec) Header(header *record.Header) {
	c.Version(&header.Version)
	if header.Version.IsZero() {
		return
	}
	c.Writer(&header.Owner)
	hasExpiry := header.Expiry.ID != 0
	c.Flags(&header.Deleted, &header.Compressed, &hasExpiry, &header.IsEphemeral, &header.Transactional)
	if header.Transactional {
		c.transcodeChain(&header.Chain)
	}
	if hasExpiry {
		Integer(c, &header.Expiry.ID)
		Integer(c, &header.Expiry.TTL)
	}
	Integer(c, &header.ValueLength)
	checksumField := uint64(header.Checksum)
	if !c.isDecoding && !header.Lineage.IsZero() {
		checksumField |= extensionLineage
	}
	if !c.isDecoding && header.IsDelta() {
		checksumField |= extensionAnchor
	}
	Integer(c, &checksumField)
	if c.isDecoding {
		header.Checksum = uint32(checksumField)
	}
	if checksumField > math.MaxUint32 {
		c.transcodeExtensions(header, checksumField&^math.MaxUint32)
	}
}

// Record transcodes a record. Its Value may be omitted, whatever its ValueLength.
func (c *Codec) Record(value *record.Record) {
	c.Key(&value.Key)
	c.Header(&value.Header)
	c.Bytes(&value.Value)
}

// Position transcodes a log position.
func (c *Codec) Position(position *record.Position) {
	Integer(c, &position.LogEpoch)
	Integer(c, &position.Entry)
}

// Span transcodes a span.
func (c *Codec) Span(span *ring.Span) {
	Integer(c, &span.First)
	Integer(c, &span.Last)
	if c.isDecoding && span.First > span.Last {
		c.Fail("span starts at slot %d, after its last slot %d", span.First, span.Last)
	}
}
