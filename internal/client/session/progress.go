package session

import "github.com/helmsgate/ringkv/internal/protocol/ring"

// GetReceivedBytes returns the eventloop.Progress.ReceivedBytes of the connection to node id, or zero without one.
func (s *Session) GetReceivedBytes(id ring.NodeID) uint64 {
	if !s.IsConnected(id) {
		return 0
	}
	return s.peers[id].connection.GetProgress().ReceivedBytes
}
