package session

import (
	"fmt"
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// newHello returns the Hello that only node id accepts, or any node of the cluster if id is zero.
func (s *Session) newHello(id ring.NodeID) *wire.Hello {
	hello := &wire.Hello{ClusterID: s.config.ClusterID, Node: id, ClientID: s.clientID, IsTool: s.config.IsTool}
	if s.ring != nil {
		hello.RingVersion = s.ring.Version
	}
	return hello
}

// listPeers returns the peers in the order of their IDs.
func (s *Session) listPeers() []*peer {
	peers := make([]*peer, 0, len(s.peers))
	for _, id := range slices.Sorted(maps.Keys(s.peers)) {
		peers = append(peers, s.peers[id])
	}
	return peers
}

// refreshRing asks one of the nodes that announced a newer ring for it, and
// another after each SuspectAfter until it arrives.
func (s *Session) refreshRing() {
	if s.refreshTimer != nil || s.isClosed {
		return
	}
	sources := slices.DeleteFunc(s.listPeers(), func(source *peer) bool {
		return source.announcedVersion <= s.ring.Version
	})
	if len(sources) == 0 {
		return
	}
	sources[s.loop.Random().IntN(len(sources))].probe()
	s.refreshTimer = s.loop.After(s.config.SuspectAfter, func() {
		s.refreshTimer = nil
		s.refreshRing()
	})
}

// resolveRing returns the ring of update, which may be nil, or an error if it is malformed or of another cluster.
func (s *Session) resolveRing(update *wire.RingUpdate) (*ring.Ring, error) {
	candidate := update.Ring
	if candidate == nil {
		return update.ResolveRing(s.ring)
	}
	if s.config.ClusterID != 0 && candidate.ClusterID != s.config.ClusterID {
		return nil, fmt.Errorf("%w: the node belongs to cluster %d, not %d", ErrWrongCluster, candidate.ClusterID, s.config.ClusterID)
	}
	return candidate, candidate.Validate()
}

// adoptRing installs current, if it is newer than the Session's ring.
func (s *Session) adoptRing(current *ring.Ring) {
	previous := s.ring
	if current == nil || previous != nil && current.Version <= previous.Version {
		return
	}
	s.ring, s.config.ClusterID = current, current.ClusterID
	s.config.Network.GetCutClock().SetCluster(current.ClusterID)
	stopTimer(&s.refreshTimer)
	if previous == nil {
		s.checkRack()
	}
	if previous == nil && s.config.UsesRelay {
		s.Connect(RelayID)
	}
	for _, listener := range s.listeners {
		listener.HandleRing(previous, current)
	}
	for _, target := range s.listPeers() {
		switch node := target.findNode(); {
		case node == nil:
			s.removePeer(target)
		case target.connection != nil && target.address != node.Address && (target.isSilent || !target.isEstablished):
			target.disconnect(fmt.Errorf("node %d has moved to %s", node.ID, node.Address))
			target.resetBackoff()
		case target.backoffTimer != nil && target.address != node.Address:
			// Failures at the old address say nothing about the new one.
			target.resetBackoff()
		case target.isEstablished && previous.Incarnation != current.Incarnation && target.announcedVersion < current.Incarnation:
			// It may be a lost node that still follows the old controller.
			target.disconnect(fmt.Errorf("node %d has not joined incarnation %d", node.ID, current.Incarnation))
		case target.isSilent && previous != nil && current.HasNodeChanged(previous, node.ID):
			target.redial()
		}
	}
	s.refreshRing()
}

func (s *Session) removePeer(target *peer) {
	hasMessages := target.connection != nil || target.hasDroppedMessage
	target.close()
	delete(s.peers, target.id)
	s.discovery.start()
	if hasMessages {
		target.announceDisconnect()
	}
}
