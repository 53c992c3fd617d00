package session

import (
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// SeparateDialer is what the Config.Network of a Session with Config.UsesRelay must also implement.
type SeparateDialer interface {
	// DialSeparately is Dial, through a connection to the relay that no other channel shares.
	DialSeparately(address string, handler eventloop.Handler) eventloop.Connection
}

// DialSeparately returns a further connection to node, whose messages wait behind no others of the client. The caller owns it.
// handler gets a wire.Refusal if the address belongs to another node or cluster.
func (s *Session) DialSeparately(node *ring.Node, handler eventloop.Handler) eventloop.Connection {
	if s.config.UsesRelay {
		return s.config.Network.(SeparateDialer).DialSeparately(node.Address, handler)
	}
	connection := s.config.Network.Dial(node.Address, handler)
	connection.Send(&wire.Hello{ClusterID: s.ring.ClusterID, Node: node.ID, IsCheckOnly: true})
	return connection
}

// GetPathFormatVersion returns the newest format version whose kinds the next Send to node id may use. It dials as Send does.
func (s *Session) GetPathFormatVersion(id ring.NodeID) uint8 {
	if connection := s.getConnection(id); connection != nil && s.config.UsesRelay {
		return min(s.ring.FormatVersion, connection.GetFormatVersion())
	}
	return s.ring.FormatVersion
}
