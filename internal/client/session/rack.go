package session

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// IsLocal reports whether member, which may be nil, is in Config.Rack.
func (s *Session) IsLocal(member *ring.Node) bool {
	return member != nil && s.config.Rack != "" && member.Rack == s.config.Rack
}

// checkRack warns of a Config.Rack that no node of the first ring has, which may be a typing error.
func (s *Session) checkRack() {
	if s.config.Rack != "" && !slices.ContainsFunc(s.ring.Nodes, func(member ring.Node) bool { return s.IsLocal(&member) }) {
		s.config.Logger.Warn("no node is in the client's rack, so it prefers none", "rack", s.config.Rack)
	}
}

// countCrossRackBytes returns the bytes of the present connection, if that leads out of Config.Rack. Package relays counts the bytes of connections to relays.
func (p *peer) countCrossRackBytes() uint64 {
	if config := &p.session.config; p.connection == nil || config.Rack == "" || config.UsesRelay || p.isLocal {
		return 0
	}
	progress := p.connection.GetProgress()
	return progress.SentBytes + progress.ReceivedBytes
}
