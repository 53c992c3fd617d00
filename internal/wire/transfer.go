package wire

import (
	"sync"

	"github.com/helmsgate/ringkv/internal/record"
)

func init() {
	register[Transfer]()
	register[TransferReply]()
}

// FilePosition is a point in the order of a source's files. Only that source interprets it.
type FilePosition struct {
	Rank, Item uint64
}

func (p *FilePosition) transcode(c *Codec) {
	Integer(c, &p.Rank)
	Integer(c, &p.Item)
}

// Transfer asks for the next saved records of a range, in the order of the source's files.
type Transfer struct {
	PeerRequest
	// IsContinued says that the records follow those of the last Transfer of the range on this connection.
	// Otherwise they start at Start, and are of the keys that changed after ChangedAfter, unless that is zero or unknown.
	IsContinued  bool
	Start        FilePosition
	ChangedAfter record.Position
	// OmitsValues asks only for keys and headers.
	OmitsValues                bool
	MaxKeyCount, MaxValueBytes int
}

// Kind implements Message.
func (*Transfer) Kind() Kind { return 52 }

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
	// Records lack the values that the source cannot read. Decoded values lie in memory.
	Records []record.Record
	memory  *transferMemory
}

// transferMemory backs one decoded TransferReply. New memory for each would cost a third of the receiver's time, in page faults.
type transferMemory struct {
	encoded []byte
	records []record.Record
}

var transferMemories = sync.Pool{New: func() any { return new(transferMemory) }}

// Release lets a later reply reuse the memory of Records and their values. The call is optional.
func (m *TransferReply) Release() {
	if m.memory != nil {
		transferMemories.Put(m.memory)
		m.memory, m.Records = nil, nil
	}
}

// Kind implements Message.
func (*TransferReply) Kind() Kind { return 53 }

// Transcode implements Message.
func (m *TransferReply) Transcode(c *Codec) {
	m.transcode(c)
	m.Next.transcode(c)
	c.Flags(&m.IsEnd)
	Integer(c, &m.EntriesPerSecond)
	Integer(c, &m.BytesPerSecond)
	if !c.isDecoding {
		List(c, &m.Records, (*Codec).Record)
		return
	}
	memory := transferMemories.Get().(*transferMemory)
	memory.encoded, memory.records = append(memory.encoded[:0], c.buffer...), memory.records[:0]
	c.buffer = memory.encoded
	for count := c.takeVarint(); count > 0 && c.err == nil; count-- {
		if len(memory.records) == MaxListLength {
			c.Fail("list of more than %d records", MaxListLength)
		}
		memory.records = append(memory.records, record.Record{})
		decoded := &memory.records[len(memory.records)-1]
		c.Key(&decoded.Key)
		c.Header(&decoded.Header)
		if value := c.takeBytes(c.takeVarint()); len(value) > 0 {
			decoded.Value = value[:len(value):len(value)]
		}
	}
	if len(memory.records) > 0 {
		m.memory, m.Records = memory, memory.records
	}
}
