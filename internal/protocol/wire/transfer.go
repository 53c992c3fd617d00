package wire

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// FilePosition is a point in the order of a source's files. Only that source interprets it.
type FilePosition struct {
	Rank, Item uint64
}

func (p *FilePosition) transcode(c *Codec) {
	Integer(c, &p.Rank)
	Integer(c, &p.Item)
}

// BulkHello opens a second connection to a neighbor, for its TransferReply messages.
// The same message goes on the link that the connection belongs to.
type BulkHello struct {
	From ring.NodeID
	// Token is random and not zero.
	Token uint64
}

// Transcode implements Message.
func (m *BulkHello) Transcode(c *Codec) {
	Integer(c, &m.From)
	Integer(c, &m.Token)
}

// Transfer asks for the next saved records of a range, in the order of the source's files.
type Transfer struct {
	PeerRequest
	// IsContinued says that the records continue the last Transfer of the range on this connection.
	// Otherwise they start at Start, and are of the keys that changed after ChangedAfter, unless that is zero or unknown.
	IsContinued  bool
	Start        FilePosition
	ChangedAfter record.Position
	// OmitsValues asks only for keys and headers.
	OmitsValues bool
	// MaxValueBytes counts keys and owner names too.
	MaxKeyCount, MaxValueBytes int
}

// NewReply implements PeerRequestMessage.
func (*Transfer) NewReply() PeerReplyMessage { return new(TransferReply) }

// Transcode implements Message.
func (m *Transfer) Transcode(c *Codec) {
	m.transcode(c)
	c.Flags(&m.IsContinued, &m.OmitsValues)
	m.Start.transcode(c)
	c.Position(&m.ChangedAfter)
	Integer(c, &m.MaxKeyCount)
	Integer(c, &m.MaxValueBytes)
}

// TransferReply answers a Transfer. The replies to several may come in any order.
type TransferReply struct {
	PeerReply
	// Next is the Start of a Transfer that would continue after Records.
	Next  FilePosition
	IsEnd bool
	// EntriesPerSecond and BytesPerSecond are the recent growth of the source's log in this range.
	EntriesPerSecond, BytesPerSecond int64
	// Records lack the values that the source cannot read.
	Records []record.Record
}

// Transcode implements Message. All keys come first, then all headers, then all values, so that decoding reads no value.
func (m *TransferReply) Transcode(c *Codec) {
	m.transcode(c)
	m.Next.transcode(c)
	c.Flags(&m.IsEnd)
	Integer(c, &m.EntriesPerSecond)
	Integer(c, &m.BytesPerSecond)
	if c.isDecoding {
		m.decodeRecords(c)
	} else {
		m.encodeRecords(c)
	}
}

func (m *TransferReply) encodeRecords(c *Codec) {
	keyBytes, valueBytes := 0, 0
	for index := range m.Records {
		keyBytes, valueBytes = keyBytes+len(m.Records[index].Key), valueBytes+len(m.Records[index].Value)
	}
	Integer(c, &keyBytes)
	for index := range m.Records {
		c.buffer = append(c.buffer, m.Records[index].Key...)
	}
	List(c, &m.Records, func(c *Codec, encoded *record.Record) {
		c.buffer = binary.AppendUvarint(binary.AppendUvarint(c.buffer, uint64(len(encoded.Key))), uint64(len(encoded.Value)))
		c.Header(&encoded.Header)
	})
	c.buffer = slices.Grow(binary.AppendUvarint(c.buffer, uint64(valueBytes)), valueBytes)
	for index := range m.Records {
		c.buffer = append(c.buffer, m.Records[index].Value...)
	}
}

func (m *TransferReply) decodeRecords(c *Codec) {
	var keys string
	c.String(&keys)
	var valueLengths []uint32
	if c.isBorrowing {
		valueLengths = c.borrowed.valueLengths[:0]
	}
	valueBytes := 0
	for count := c.takeVarint(); count > 0 && c.err == nil; count-- {
		keyLength, valueLength := c.takeVarint(), c.takeVarint()
		if keyLength > uint64(min(len(keys), record.MaxKeyBytes)) || valueLength > uint64(len(c.buffer)) || len(m.Records) == MaxListLength {
			c.Fail("record %d has a key of %d bytes and a value of %d, which exceed the message or a limit", len(m.Records), keyLength, valueLength)
			return
		}
		m.Records = append(m.Records, record.Record{Key: keys[:keyLength]})
		c.Header(&m.Records[len(m.Records)-1].Header)
		keys, valueLengths, valueBytes = keys[keyLength:], append(valueLengths, uint32(valueLength)), valueBytes+int(valueLength)
	}
	values := c.takeBytes(c.takeVarint())
	if len(values) != valueBytes || keys != "" {
		c.Fail("the records leave %d key bytes unused, and have %d of %d value bytes", len(keys), valueBytes, len(values))
		return
	}
	if c.isBorrowing {
		c.borrowed.valueLengths = valueLengths
	} else {
		values = bytes.Clone(values)
	}
	for index, length := range valueLengths {
		if length > 0 {
			m.Records[index].Value, values = values[:length:length], values[length:]
		}
	}
}
