package wire

import (
	"github.com/helmsgate/ringkv/internal/ring"
)

func init() {
	register[Hello]()
	register[RingUpdate]()
	register[Refusal]()
	register[Suspicion]()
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
	c.Ring(&m.Ring)
	List(c, &m.Deltas, transcodeDelta)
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
