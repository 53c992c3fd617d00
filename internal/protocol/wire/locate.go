package wire

import "github.com/helmsgate/ringkv/internal/protocol/ring"

// NodeAddress says at which address a node runs.
type NodeAddress struct {
	Node    ring.NodeID
	Address string
}

// Locate tells any node of the cluster the sender's address, and asks for the addresses of other nodes.
type Locate struct {
	ClusterID, RingVersion uint64
	Sender                 NodeAddress
	Nodes                  []ring.NodeID
}

// Transcode implements Message.
func (m *Locate) Transcode(c *Codec) { c.JSON(m) }

// LocateReply answers Locate. Sender.Node is zero if the sender is no member of that cluster.
type LocateReply struct {
	Sender NodeAddress
	// Others has the entries of Locate.Nodes for which the sender may know a newer address.
	Others []NodeAddress
}

// Transcode implements Message.
func (m *LocateReply) Transcode(c *Codec) { c.JSON(m) }
