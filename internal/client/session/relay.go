package session

import (
	"math"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// RelayID is the peer that is whichever relay a client with Config.UsesRelay is using. No ring has it.
// That peer announces rings and serves streams, and the connections to nodes pass through the same relay.
const RelayID ring.NodeID = math.MaxUint32

var relayNode = ring.Node{ID: RelayID, Address: wire.RelayAddress, State: ring.NodeUp}

// UsesRelay returns Config.UsesRelay.
func (s *Session) UsesRelay() bool { return s.config.UsesRelay }

// NewRelayProbe returns the probe that only a relay of the Session's cluster accepts.
func (s *Session) NewRelayProbe() *wire.RelayProbe {
	probe := &wire.RelayProbe{ClusterID: s.config.ClusterID}
	if s.ring != nil {
		probe.Incarnation = s.ring.Incarnation
	}
	return probe
}

// SetOnRelayConnected has callback called whenever RelayID has answered on a new connection.
func (s *Session) SetOnRelayConnected(callback func()) { s.onRelayConnected = callback }

// EndBackoffs reconnects at once. It follows each choice of a relay, after which earlier failures say nothing about the nodes.
func (s *Session) EndBackoffs() {
	for _, target := range s.listPeers() {
		target.resetBackoff()
	}
	if s.ring == nil {
		s.discovery.stop()
		s.discovery.start()
	}
}
