package session

import "github.com/helmsgate/ringkv/internal/protocol/ring"

// GetIdleWindow returns the last wire.RingUpdate.IdleWindow of the connection to node id. Zero means that it lacks wire.WindowRequest.
func (s *Session) GetIdleWindow(id ring.NodeID) int {
	if target := s.peers[id]; target != nil && target.isEstablished {
		return target.idleWindow
	}
	return 0
}
