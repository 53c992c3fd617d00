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
	// SnapshotProbe changes nothing.
	SnapshotProbe SnapshotAction = iota
	// SnapshotHold makes the node queue its input, for at most Duration.
	SnapshotHold
	// SnapshotCapture ends the hold with a snapshot, which expires after Duration without a request.
	SnapshotCapture
	// SnapshotRenew postpones the expiry of the snapshot.
	SnapshotRenew
	// SnapshotDiscard ends the hold, or frees the snapshot.
	SnapshotDiscard
	// This value is retired.
	_
	// SnapshotClaim asks for the snapshot that a Marker has opened, whose CutID is the nonce of its number.
	// That then expires after Duration without a request. It is of format version 5.
	SnapshotClaim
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
	// SettleTimeout limits the wait of SnapshotCapture and SnapshotClaim for the pending records of the snapshot.
	SettleTimeout time.Duration
	// Since is, in SnapshotClaim and SnapshotCapture, the number of the cut whose changes the coordinator has stored, or zero.
	Since CutNumber

	// The other fields are of format version 6. A node that ignores them lists no changes for an export.

	// Series is the same for all cuts of one export. Counter, in SnapshotCapture, rises with each, and forms its number with Target.CutID.
	Series, Counter uint64
	// EndsSeries makes SnapshotDiscard also free the changed keys of Series.
	EndsSeries bool
	// IsCopying says, in SnapshotClaim, that the last cut is incomplete. Its changed keys may then take as much memory as those of an export.
	IsCopying bool
}

// Transcode implements Message.
func (m *SnapshotCommand) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	m.Target.transcode(c)
	Integer(c, &m.Action)
	Integer(c, &m.Duration)
	if c.HasOptionalFields() {
		Integer(c, &m.SettleTimeout)
		m.Since.transcode(c)
	}
	if c.HasOptionalFields() {
		Integer(c, &m.Series)
		Integer(c, &m.Counter)
		c.Flags(&m.EndsSeries, &m.IsCopying)
	}
}

// SnapshotSelection says which keys a ReadSnapshot examines. All but SelectAll are of format version 5.
type SnapshotSelection uint8

const (
	// SelectAll examines every key that has a record.
	SelectAll SnapshotSelection = iota
	// SelectChanged examines the keys of Known, those that are pending, and those that have changed since the cut with number Since.
	// An absent key that is not in Known is listed with the zero header.
	SelectChanged
	// SelectKnown examines only the keys of Known.
	SelectKnown
)

// ReadSnapshot asks for the first page of the records of Interval in a snapshot,
// tombstones included. The reply omits the records that are no newer than those in Known.
type ReadSnapshot struct {
	RequestID uint64
	Target    SnapshotTarget
	Interval  ScanInterval
	// MaxKeyCount limits the keys that the node examines.
	MaxKeyCount int
	Known       []KeyVersion
	Selection   SnapshotSelection
	Since       CutNumber
	OmitsValues bool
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
	if c.HasRequiredFields(m.Selection != SelectAll || m.OmitsValues) {
		Integer(c, &m.Selection)
		m.Since.transcode(c)
		c.Flags(&m.OmitsValues)
	}
}

// SnapshotRange is a range in which a node votes.
type SnapshotRange struct {
	ring.Span
	Epoch uint64
}

// NodeClock is a reading of the monotonic clock of one process of a node.
type NodeClock struct {
	Node ring.NodeID `json:"node"`
	// ID differs between two processes of Node, and is zero for no reading.
	ID   uint64        `json:"id,string"`
	Time time.Duration `json:"time"`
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
	// InvalidSlots lists, in order, the slots of Ranges for which the snapshot must not be read.
	InvalidSlots []ring.Slot
	// IntentSlots lists, in order, the slots in which the snapshot has an intent. Such a receiver gets no range with one either.
	IntentSlots []ring.Slot
	// TrackedEpochs answers SnapshotClaim and SnapshotCapture with the epochs of the Ranges that can serve SelectChanged.
	TrackedEpochs []uint64

	// The other fields are of format version 6.

	// Clock accompanies TrackedEpochs, and was read when the snapshot was opened.
	Clock NodeClock
	// NeedsNewCut answers a read of an export. It says that the snapshot or the changed keys approach a limit.
	NeedsNewCut bool
	// ReplyTime accompanies Clock, and answers SnapshotRenew. It is the reading of that clock as the reply was sent.
	ReplyTime time.Duration
	// SaveDelays answers a read. It lists those of Records that have a TTL and were pending in the snapshot.
	SaveDelays []SaveDelay
}

// SaveDelay is the time from a snapshot to the save of the record of Key, which starts its TTL.
type SaveDelay struct {
	Key   string
	Delay time.Duration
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
	List(c, &m.Records, (*Codec).Record)
	m.Next.transcode(c)
	if c.HasOptionalFields() {
		List(c, &m.InvalidSlots, Integer)
		List(c, &m.TrackedEpochs, Integer)
		List(c, &m.IntentSlots, Integer)
	}
	if c.HasOptionalFields() {
		Integer(c, &m.Clock.Node)
		Integer(c, &m.Clock.ID)
		Integer(c, &m.Clock.Time)
		c.Flags(&m.NeedsNewCut)
		Integer(c, &m.ReplyTime)
		List(c, &m.SaveDelays, func(c *Codec, saved *SaveDelay) {
			c.Key(&saved.Key)
			Integer(c, &saved.Delay)
		})
	}
}
