package wire

import (
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
)

func init() {
	register[Hello]()
	register[RingUpdate]()
	register[Refusal]()
	register[Suspicion]()
	register[Prepare]()
	register[PrepareReply]()
	register[Write]()
	register[WriteReply]()
	register[Fence]()
	register[FenceReply]()
	register[ListOwned]()
	register[ListOwnedReply]()
}

// Hello opens a client's connection. The node answers with a RingUpdate, at once
// or when it has joined a cluster, and sends another whenever its ring changes.
type Hello struct {
	// ClusterID and RingVersion are zero if the client has no ring.
	ClusterID, RingVersion uint64
}

// Kind implements Message.
func (*Hello) Kind() Kind { return 1 }

// Transcode implements Message.
func (m *Hello) Transcode(c *Codec) {
	Integer(c, &m.ClusterID)
	Integer(c, &m.RingVersion)
}

// RingUpdate announces the sender's ring. A client that lacks Version and did
// not get it asks for it by sending Hello again.
type RingUpdate struct {
	Version uint64
	// Ring or Deltas is set in an answer to a Hello with an older version, and between nodes.
	Ring   *ring.Ring
	Deltas []ring.Delta
}

// NewRingUpdate returns the update that brings a receiver from knownVersion to current.
func NewRingUpdate(current *ring.Ring, knownVersion uint64) *RingUpdate {
	update := &RingUpdate{Version: current.Version}
	if knownVersion < current.Version {
		if update.Deltas = current.GetDeltasSince(knownVersion); update.Deltas == nil {
			update.Ring = current
		}
	}
	return update
}

// ResolveRing returns the ring that m carries, or that its deltas make of current. It
// returns nil if m has neither, or only deltas that current includes. current may be nil.
func (m *RingUpdate) ResolveRing(current *ring.Ring) (*ring.Ring, error) {
	if m.Ring != nil || len(m.Deltas) == 0 || current == nil || current.Version >= m.Version {
		return m.Ring, nil
	}
	return current.ApplyDeltas(m.Deltas...)
}

// Kind implements Message.
func (*RingUpdate) Kind() Kind { return 2 }

// Transcode implements Message.
func (m *RingUpdate) Transcode(c *Codec) {
	Integer(c, &m.Version)
	c.JSON(&m.Ring)
	List(c, &m.Deltas, func(c *Codec, delta *ring.Delta) { c.JSON(delta) })
}

// Refusal says why the sender closes the connection.
type Refusal struct {
	Reason string
}

// Kind implements Message.
func (*Refusal) Kind() Kind { return 3 }

// Transcode implements Message.
func (m *Refusal) Transcode(c *Codec) { c.String(&m.Reason) }

// Suspicion tells a client that a neighbor of the sender has stopped answering.
// It is a hint, repeated about every 200 ms while it holds.
type Suspicion struct {
	Node ring.NodeID
}

// Kind implements Message.
func (*Suspicion) Kind() Kind { return 4 }

// Transcode implements Message.
func (m *Suspicion) Transcode(c *Codec) { Integer(c, &m.Node) }

// Status is the result of one request to one node. For a Write, every status
// except StatusOK and StatusUnknown means that this attempt was not appended.
type Status uint8

const (
	// StatusOK means success.
	StatusOK Status = iota
	// StatusUnknown means that the write was appended and is not known to be saved.
	StatusUnknown
	// StatusWrongNode means that the node does not serve the slot now.
	StatusWrongNode
	// StatusUnavailable means that the node reaches no second voter, or that its disk is full.
	StatusUnavailable
	// StatusOverloaded means that the node has too many open requests.
	StatusOverloaded
	// StatusPreempted means that a later generation was promised.
	StatusPreempted
	// StatusNotOwner means that the writer may not acquire the key.
	StatusNotOwner
	// StatusFenced means that a later process opened the writer name.
	StatusFenced
	// StatusInvalid means a request that no retry can fix, such as a wrong checksum.
	StatusInvalid
	// StatusDenied means that the credential does not allow the request.
	StatusDenied
)

// Prepare asks a voter to run phase 1 for a key.
type Prepare struct {
	RequestID   uint64
	Incarnation uint64
	Key         string
	Writer      record.Writer
	Mode        record.AcquireMode
	// NeedsValue asks for the value of the newest record.
	NeedsValue bool
}

// Kind implements Message.
func (*Prepare) Kind() Kind { return 5 }

// Transcode implements Message.
func (m *Prepare) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Incarnation)
	c.Key(&m.Key)
	c.Writer(&m.Writer)
	Integer(c, &m.Mode)
	c.Flags(&m.NeedsValue)
}

// PrepareReply answers Prepare. With StatusOK, Generation belongs to this
// request alone, and the client must still check Newest with CanAcquire.
type PrepareReply struct {
	RequestID  uint64
	Status     Status
	Generation uint64
	// Floor is the higher of the two voters' generation floors for the key's slot.
	// A record of the key that they have purged has a lower generation.
	Floor uint64
	// Newest is the newest record, saved or pending. StatusNotOwner sets it too.
	Newest record.Header
	Value  []byte
}

// Kind implements Message.
func (*PrepareReply) Kind() Kind { return 6 }

// Transcode implements Message.
func (m *PrepareReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Status)
	Integer(c, &m.Generation)
	Integer(c, &m.Floor)
	c.Header(&m.Newest)
	c.Bytes(&m.Value)
}

// Write asks a voter to run phase 2 for a record. Repeating it is harmless.
type Write struct {
	RequestID   uint64
	Incarnation uint64
	Writer      record.Writer
	Record      record.Record
}

// Kind implements Message.
func (*Write) Kind() Kind { return 7 }

// Transcode implements Message.
func (m *Write) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Incarnation)
	c.Writer(&m.Writer)
	c.Record(&m.Record)
}

// WriteReply answers Write. StatusOK means that the record is saved.
type WriteReply struct {
	RequestID uint64
	Status    Status
}

// Kind implements Message.
func (*WriteReply) Kind() Kind { return 8 }

// Transcode implements Message.
func (m *WriteReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Status)
}

// Fence makes a node refuse, durably, every lower epoch of Writer's name.
type Fence struct {
	RequestID uint64
	Writer    record.Writer
}

// Kind implements Message.
func (*Fence) Kind() Kind { return 9 }

// Transcode implements Message.
func (m *Fence) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	c.Writer(&m.Writer)
}

// FenceReply answers Fence.
type FenceReply struct {
	RequestID uint64
	Status    Status
}

// Kind implements Message.
func (*FenceReply) Kind() Kind { return 10 }

// Transcode implements Message.
func (m *FenceReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Status)
}

// ListOwned fences as Fence does, then lists the keys under Prefix, from StartKey
// on, that have a saved or pending record owned by Writer's name. The union of
// the lists of two voters in one range epoch misses no acknowledged key.
type ListOwned struct {
	RequestID        uint64
	Writer           record.Writer
	RangeEpoch       uint64
	Prefix, StartKey string
}

// Kind implements Message.
func (*ListOwned) Kind() Kind { return 11 }

// Transcode implements Message.
func (m *ListOwned) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	c.Writer(&m.Writer)
	Integer(c, &m.RangeEpoch)
	c.Key(&m.Prefix)
	c.Key(&m.StartKey)
}

// ListOwnedReply answers ListOwned with one page of keys, in order.
type ListOwnedReply struct {
	RequestID uint64
	Status    Status
	Keys      []string
	// NextKey is the StartKey of the next page, if HasMore.
	NextKey string
	HasMore bool
}

// Kind implements Message.
func (*ListOwnedReply) Kind() Kind { return 12 }

// Transcode implements Message.
func (m *ListOwnedReply) Transcode(c *Codec) {
	Integer(c, &m.RequestID)
	Integer(c, &m.Status)
	List(c, &m.Keys, (*Codec).Key)
	c.Key(&m.NextKey)
	c.Flags(&m.HasMore)
}
