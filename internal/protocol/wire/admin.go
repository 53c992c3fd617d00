package wire

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// The messages in this file address one node, and are not forwarded. They have
// no request ID: a connection carries one request at a time.

// InspectDigests asks a voter to run a barrier and summarize the range with RangeEpoch.
type InspectDigests struct {
	RangeEpoch uint64
}

// Transcode implements Message.
func (m *InspectDigests) Transcode(c *Codec) { Integer(c, &m.RangeEpoch) }

// InspectDigestsReply answers InspectDigests.
type InspectDigestsReply struct {
	Status Status
	// Digests holds the digest of the live records of each slot of the range.
	Digests             []uint64
	KeyCount, LiveBytes int64
}

// Transcode implements Message.
func (m *InspectDigestsReply) Transcode(c *Codec) {
	Integer(c, &m.Status)
	List(c, &m.Digests, Integer[uint64])
	Integer(c, &m.KeyCount)
	Integer(c, &m.LiveBytes)
}

// ScanPosition is a position in the order by slot, then key. A Slot equal to
// ring.SlotCount is the end of the ring.
type ScanPosition struct {
	Slot uint32
	Key  string
}

func (p *ScanPosition) transcode(c *Codec) {
	Integer(c, &p.Slot)
	c.Key(&p.Key)
}

// InspectRecords asks a voter to run a barrier and return one page of the saved
// records, without values, of the range with RangeEpoch, from Start through LastSlot. Tombstones
// without an owner are omitted.
type InspectRecords struct {
	RangeEpoch uint64
	Start      ScanPosition
	LastSlot   ring.Slot
}

// Transcode implements Message.
func (m *InspectRecords) Transcode(c *Codec) {
	Integer(c, &m.RangeEpoch)
	m.Start.transcode(c)
	Integer(c, &m.LastSlot)
}

// InspectRecordsReply answers InspectRecords.
type InspectRecordsReply struct {
	Status  Status
	Records []record.Record
	// Next is the Start of the next page. After the last page its Slot exceeds LastSlot.
	Next ScanPosition
}

// Transcode implements Message.
func (m *InspectRecordsReply) Transcode(c *Codec) {
	Integer(c, &m.Status)
	List(c, &m.Records, (*Codec).Record)
	m.Next.transcode(c)
}

// Scrub asks a node to read and checksum every live value in Span, and the files that its next start would read.
type Scrub struct {
	Span ring.Span
}

// Transcode implements Message.
func (m *Scrub) Transcode(c *Codec) { c.Span(&m.Span) }

// ScrubReply answers Scrub. The node repairs the corrupt values by itself.
type ScrubReply struct {
	Status Status
	// CorruptCount counts the corrupt values or, if CorruptKeys is empty, the damaged files.
	CorruptCount int
	// CorruptKeys is a sample of the corrupt keys.
	CorruptKeys []string
}

// Transcode implements Message.
func (m *ScrubReply) Transcode(c *Codec) {
	Integer(c, &m.Status)
	Integer(c, &m.CorruptCount)
	List(c, &m.CorruptKeys, (*Codec).Key)
}

// StartRepair asks a voter to compare Span with the other voters and merge the differences.
type StartRepair struct {
	Span ring.Span
}

// Transcode implements Message.
func (m *StartRepair) Transcode(c *Codec) { c.Span(&m.Span) }

// StartRepairReply says that the repair has started.
type StartRepairReply struct{}

// Transcode implements Message.
func (*StartRepairReply) Transcode(*Codec) {}

// UnreadableKeys asks the sole voter of a range for the keys whose values it cannot pass on. With
// KeysToDelete, it deletes each of these keys that it would list.
type UnreadableKeys struct {
	KeysToDelete []string
}

// Transcode implements Message.
func (m *UnreadableKeys) Transcode(c *Codec) { List(c, &m.KeysToDelete, (*Codec).Key) }

// UnreadableKeysReply has the keys that are unreadable, or those that are now durably deleted.
type UnreadableKeysReply struct {
	Keys []string
}

// Transcode implements Message.
func (m *UnreadableKeysReply) Transcode(c *Codec) { List(c, &m.Keys, (*Codec).Key) }

// InspectWriters asks a node which writers use its open connections.
type InspectWriters struct {
	// Name restricts the answer to one writer name, unless it is empty.
	Name string
}

// Transcode implements Message.
func (m *InspectWriters) Transcode(c *Codec) { c.String(&m.Name) }

// InspectWritersReply answers InspectWriters.
type InspectWritersReply struct {
	Names []string
}

// Transcode implements Message.
func (m *InspectWritersReply) Transcode(c *Codec) { List(c, &m.Names, (*Codec).String) }
