package wire

import (
	"cmp"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// GetScanPosition returns the position of key.
func GetScanPosition(key string) ScanPosition {
	return ScanPosition{Slot: uint32(ring.HashKey(key)), Key: key}
}

// Compare returns -1, 0 or 1 as p precedes, equals or follows other.
func (p ScanPosition) Compare(other ScanPosition) int {
	return cmp.Or(cmp.Compare(p.Slot, other.Slot), cmp.Compare(p.Key, other.Key))
}

// ScanInterval is the keys from Start, inclusive, to End, exclusive.
type ScanInterval struct {
	Start, End ScanPosition
}

// SnapshotAction is one step of the protocol of package cut.
type SnapshotAction uint8

const (
	// SnapshotProbe changes nothing. With a Duration of up to 2 s, the node answers once its present commits are decided,
	// and omits each range in which one has been undecided for that long.
	SnapshotProbe SnapshotAction = iota
	// SnapshotHold makes the node queue its input, for at most Duration.
	SnapshotHold
	// SnapshotCapture ends the hold with a snapshot, which expires after Duration without a request.
	SnapshotCapture
	// SnapshotRenew postpones the expiry of the snapshot.
	SnapshotRenew
	// SnapshotDiscard ends the hold, or frees the snapshot.
	SnapshotDiscard
	// SnapshotPause makes commits wait until the capture, for at most Duration. The node answers as for SnapshotProbe, once it has no undecided commit.
	SnapshotPause
)

// SnapshotTarget names one node's snapshot for one cut. Another node answers StatusInvalid.
type SnapshotTarget struct {
	ClusterID, Incarnation uint64
	Node                   ring.NodeID
	CutID                  uint64
}

func (t *SnapshotTarget) transcode(c *Codec) {
	Integer(c, &t.ClusterID)
	Integer(c, &t.Incarnation)
	Integer(c, &t.Node)
	Integer(c, &t.CutID)
}

// SnapshotCommand asks a node for one step of a cut.
type SnapshotCommand struct {
	RequestID uint64
	Target    SnapshotTarget
	Action    SnapshotAction
	Duration  time.Duration
}

// Transcode implements Message.
func (m *SnapshotCommand) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	m.Target.transcode(c)
	Integer(c, &m.Action)
	Integer(c, &m.Duration)
}

// ReadSnapshot asks for the first page of the records of Interval in a snapshot,
// tombstones included. The reply omits the records that are no newer than those in Known.
type ReadSnapshot struct {
	RequestID uint64
	Target    SnapshotTarget
	Interval  ScanInterval
	// MaxKeyCount limits the keys that the node examines.
	MaxKeyCount int
	Known       []KeyVersion
}

// Transcode implements Message.
func (m *ReadSnapshot) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	m.Target.transcode(c)
	m.Interval.Start.transcode(c)
	m.Interval.End.transcode(c)
	Integer(c, &m.MaxKeyCount)
	List(c, &m.Known, func(c *Codec, known *KeyVersion) {
		c.Key(&known.Key)
		c.Version(&known.Version)
	})
}

// SnapshotRange is a range in which a node votes.
type SnapshotRange struct {
	ring.Span
	Epoch uint64
}

// SnapshotReply answers SnapshotCommand and ReadSnapshot. StatusWrongNode means
// that the node does not have the hold or the snapshot, and never will.
type SnapshotReply struct {
	RequestID uint64
	Status    Status
	// Reason explains StatusWrongNode.
	Reason string
	// Ranges answers a command: the ranges of the snapshot or, before the capture, of the node.
	Ranges []SnapshotRange
	// Records and Next answer a read. Next is the end of the page.
	Records []record.Record
	Next    ScanPosition
}

// Transcode implements Message.
func (m *SnapshotReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Status)
	c.String(&m.Reason)
	List(c, &m.Ranges, func(c *Codec, voted *SnapshotRange) {
		c.Span(&voted.Span)
		Integer(c, &voted.Epoch)
	})
	List(c, &m.Records, (*Codec).ClientRecord)
	m.Next.transcode(c)
}
