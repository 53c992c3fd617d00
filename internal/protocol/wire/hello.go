package wire

import (
	"time"

	"errors"
	"fmt"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// Hello opens a client's connection. The node answers with a RingUpdate, at once
// or when it has joined a cluster, and sends another whenever its ring changes.
// A node other than the expected one sends a Refusal, and reads no later message.
type Hello struct {
	// ClusterID and Node name the expected receiver. Zero accepts any.
	ClusterID uint64
	Node      ring.NodeID
	// RingVersion is zero if the client has no ring.
	RingVersion uint64
	// ClientID is random, and the same on all connections of one client. It is zero for an operator command.
	ClientID uint64
	// IsCheckOnly asks for no RingUpdate.
	IsCheckOnly bool
	// IsTool marks a client of the operator's command line, which a held cluster serves.
	IsTool bool
	// RelayAddress is the listen address of a relay, which repeats this Hello, with IsCheckOnly, in each RelayHeartbeatInterval.
	// Only operators read it. IsRelayStopping says that the relay's silence will be no failure. Format version 5 lacks both.
	RelayAddress    string
	IsRelayStopping bool
}

// RelayHeartbeatInterval is the time between two Hellos of a relay to a node.
const RelayHeartbeatInterval = time.Second

// Transcode implements Message.
func (m *Hello) Transcode(c *Codec) {
	Integer(c, &m.ClusterID)
	Integer(c, &m.Node)
	Integer(c, &m.RingVersion)
	Integer(c, &m.ClientID)
	if c.Flags(&m.IsCheckOnly, &m.IsTool, &m.IsRelayStopping); c.HasOptionalFields() {
		c.Key(&m.RelayAddress)
	}
}

// RingUpdate announces the sender's ring. A client that lacks Version and did
// not get it asks for it by sending Hello again.
type RingUpdate struct {
	Version uint64
	// Ring or Deltas is set in an answer to a Hello with an older version, and between nodes.
	Ring   *ring.Ring
	Deltas []ring.Delta
	// PassTime is how long a node needs to answer each of its clients once. It is zero unless it has hundreds of them.
	// A client allows that much more for an answer, and spaces its optional requests by it.
	PassTime time.Duration
	// IdleWindow, in an answer to a Hello of format version 6, bounds the window of a client that has had no recent reply. See GetRequestCost.
	IdleWindow int
}

// NewRingUpdate returns the update that brings a receiver from knownVersion to current.
// It carries the whole ring if the deltas have more entries.
func NewRingUpdate(current *ring.Ring, knownVersion uint64) *RingUpdate {
	update := &RingUpdate{Version: current.Version}
	if knownVersion < current.Version {
		if update.Deltas = current.GetDeltasSince(knownVersion); update.Deltas == nil || update.CountEntries() > len(current.Nodes)+len(current.Ranges) {
			update.Ring, update.Deltas = current, nil
		}
	}
	return update
}

// CountEntries returns the number of nodes and ranges that m carries.
func (m *RingUpdate) CountEntries() (entryCount int) {
	if m.Ring != nil {
		entryCount = len(m.Ring.Nodes) + len(m.Ring.Ranges)
	}
	for index := range m.Deltas {
		entryCount += len(m.Deltas[index].Nodes) + len(m.Deltas[index].Ranges)
	}
	return entryCount
}

// ResolveRing returns the ring that m carries, or that its deltas make of current. It
// returns nil if m has neither, or only deltas that current includes. current may be nil.
func (m *RingUpdate) ResolveRing(current *ring.Ring) (*ring.Ring, error) {
	if m.Ring != nil || len(m.Deltas) == 0 || current == nil || current.Version >= m.Version {
		return m.Ring, nil
	}
	return current.ApplyDeltas(m.Deltas...)
}

// Transcode implements Message.
func (m *RingUpdate) Transcode(c *Codec) {
	Integer(c, &m.Version)
	c.transcodeRingAndDeltas(&m.Ring, &m.Deltas)
	if Integer(c, &m.PassTime); c.HasRequiredFields(m.IdleWindow > 0) {
		Integer(c, &m.IdleWindow)
	}
}

// RefusalCause classifies a Refusal.
type RefusalCause uint8

// The causes of a Refusal. The last two may end when the dialed name resolves to another IP address.
const (
	RefusalOther RefusalCause = iota
	RefusalWrongNode
	RefusalWrongCluster
)

// Refusal says why the sender closes the connection.
type Refusal struct {
	Reason string
	Cause  RefusalCause
}

// ErrRefused reports a refusal that a retry does not change, as for a credential.
var ErrRefused = errors.New("refused")

// ErrDenied reports a request that the credential of its sender does not allow.
var ErrDenied = errors.New("permission denied")

// ToError returns the failure that m is. It is ErrRefused unless the cause may end.
func (m *Refusal) ToError() error {
	if m.Cause == RefusalOther {
		return fmt.Errorf("%w: %s", ErrRefused, m.Reason)
	}
	return errors.New(m.Reason)
}

// Transcode implements Message.
func (m *Refusal) Transcode(c *Codec) {
	c.String(&m.Reason)
	Integer(c, &m.Cause)
}

// CheckReceiver returns the Refusal for a connection that expects node expectedID of cluster
// expectedClusterID and has reached node id of clusterID at address, or nil if they match.
// An expected value of zero accepts any. A process that is in no cluster has zero for both.
func CheckReceiver(address string, clusterID uint64, id ring.NodeID, expectedClusterID uint64, expectedID ring.NodeID) *Refusal {
	switch {
	case expectedClusterID != 0 && clusterID != 0 && clusterID != expectedClusterID:
		return &Refusal{Cause: RefusalWrongCluster, Reason: fmt.Sprintf("node %s belongs to cluster %d, not %d", address, clusterID, expectedClusterID)}
	case expectedID != 0 && id == 0:
		return &Refusal{Cause: RefusalWrongNode, Reason: fmt.Sprintf("node %s has not joined a cluster with its data directory; expected node %d", address, expectedID)}
	case expectedID != 0 && id != expectedID:
		return &Refusal{Cause: RefusalWrongNode, Reason: fmt.Sprintf("the connection reached node %d at %s; expected node %d", id, address, expectedID)}
	default:
		return nil
	}
}

// Suspicion tells a client that a neighbor of the sender has stopped answering.
// It is a hint, repeated about every 200 ms while it holds.
type Suspicion struct {
	Node ring.NodeID
}

// Transcode implements Message.
func (m *Suspicion) Transcode(c *Codec) { Integer(c, &m.Node) }
