package wire

import "github.com/helmsgate/ringkv/internal/protocol/ring"

// AcceptingRange is a range in which a node can vote for a write now.
type AcceptingRange struct {
	Span ring.Span
	// ReachedVoters lists the other voters that answer the node.
	ReachedVoters []ring.NodeID
}

func transcodeAcceptingRange(c *Codec, accepting *AcceptingRange) {
	c.Span(&accepting.Span)
	List(c, &accepting.ReachedVoters, Integer[ring.NodeID])
}

// InspectHealth asks one node where it can vote. It needs no controller.
type InspectHealth struct{}

// Transcode implements Message.
func (*InspectHealth) Transcode(*Codec) {}

// InspectHealthReply answers InspectHealth.
type InspectHealthReply struct {
	// ClusterID is zero before the sender has joined, and Node is zero unless the ring lists its disk.
	ClusterID              uint64
	Node                   ring.NodeID
	Accepting              []AcceptingRange
	StoredBytes, FreeBytes int64
}

// Transcode implements Message.
func (m *InspectHealthReply) Transcode(c *Codec) {
	Integer(c, &m.ClusterID)
	Integer(c, &m.Node)
	List(c, &m.Accepting, transcodeAcceptingRange)
	if c.HasOptionalFields() {
		Integer(c, &m.StoredBytes)
		Integer(c, &m.FreeBytes)
	}
}
