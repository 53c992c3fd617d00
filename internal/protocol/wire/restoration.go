package wire

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// RelayRequest goes from a restarted node to a holder of its writes that it cannot reach, through a neighbor of both.
type RelayRequest struct {
	Requester, Holder ring.NodeID
	// Start is the requester's disk ID, and a durable position of its present process.
	Start Witness
	// Checked is the position of the last RelayReply.Witness, which the requester's log has.
	Checked record.Position
}

// Transcode implements Message.
func (m *RelayRequest) Transcode(c *Codec) {
	Integer(c, &m.Requester)
	Integer(c, &m.Holder)
	m.Start.Transcode(c)
	c.Position(&m.Checked)
}

// RelayReply answers a RelayRequest, through the same neighbor.
type RelayReply struct {
	Requester, Holder ring.NodeID
	// LogEpoch is copied from RelayRequest.Start, and so names the process that asked.
	LogEpoch uint64
	// RingVersion is the holder's.
	RingVersion uint64
	// Witness is the last position that the holder saw in the requester's log.
	Witness Witness
	// End, unless zero, is a position in the holder's log after which it saves no write with an earlier process of the requester.
	End record.Position
}

// NewTunnelOffer returns the message that precedes a RelayReply of holder, if holder and the sender both take a TunnelFrame.
// It is a RelayReply without a Requester, which a build that lacks TunnelFrame neither forwards nor refuses.
func NewTunnelOffer(holder ring.NodeID) *RelayReply { return &RelayReply{Holder: holder} }

// IsTunnelOffer reports whether m is a result of NewTunnelOffer.
func (m *RelayReply) IsTunnelOffer() bool { return m.Requester == 0 }

// Transcode implements Message.
func (m *RelayReply) Transcode(c *Codec) {
	Integer(c, &m.Requester)
	Integer(c, &m.Holder)
	Integer(c, &m.LogEpoch)
	Integer(c, &m.RingVersion)
	m.Witness.Transcode(c)
	c.Position(&m.End)
}

// TunnelFrame carries one message of the link between From and To, through a neighbor of both. It needs the offer of NewTunnelOffer.
type TunnelFrame struct {
	From, To ring.NodeID
	// TunnelID is random. Sequence counts the earlier frames of that tunnel in this direction.
	TunnelID, Sequence uint64
	// IsFromDialer tells a dial from the late answer to one that was given up.
	IsFromDialer bool
	// Payload is the encoded message. An empty one closes the tunnel.
	Payload []byte
}

// Transcode implements Message.
func (m *TunnelFrame) Transcode(c *Codec) {
	Integer(c, &m.From)
	Integer(c, &m.To)
	Integer(c, &m.TunnelID)
	Integer(c, &m.Sequence)
	c.Flags(&m.IsFromDialer)
	c.Bytes(&m.Payload)
}

// DiskWaits precedes each Heartbeat of a node that does not trust its disk in every range.
type DiskWaits struct {
	Ranges []DiskWait `json:"ranges"`
}

// Transcode implements Message.
func (m *DiskWaits) Transcode(c *Codec) { c.JSON(m) }

// DiskWait describes a range epoch in which a restarted node counts toward no quorum yet.
type DiskWait struct {
	Epoch uint64 `json:"epoch"`
	// AbsentNodes are those that the node must pull first, and does not reach.
	AbsentNodes []ring.NodeID `json:"absent_nodes,omitempty"`
	// NeedsSpace says that the node is too full to finish a pull.
	NeedsSpace bool `json:"needs_space,omitempty"`
}
