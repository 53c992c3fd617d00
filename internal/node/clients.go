package node

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// clientSet holds the connections that have sent a Hello, in a deterministic order.
type clientSet struct {
	connections []eventloop.Connection
	indexes     map[eventloop.Connection]int
}

func (s *clientSet) add(connection eventloop.Connection) {
	if _, exists := s.indexes[connection]; exists {
		return
	}
	if s.indexes == nil {
		s.indexes = map[eventloop.Connection]int{}
	}
	s.indexes[connection] = len(s.connections)
	s.connections = append(s.connections, connection)
}

func (s *clientSet) remove(connection eventloop.Connection) {
	index, exists := s.indexes[connection]
	if !exists {
		return
	}
	lastIndex := len(s.connections) - 1
	moved := s.connections[lastIndex]
	s.connections[index], s.indexes[moved] = moved, index
	s.connections[lastIndex] = nil
	s.connections = s.connections[:lastIndex]
	delete(s.indexes, connection)
}

func (s *clientSet) broadcast(message wire.Message) {
	for _, connection := range s.connections {
		connection.Send(message)
	}
}

func (n *Node) handleHello(connection eventloop.Connection, hello *wire.Hello) {
	var clusterID uint64
	if n.ring != nil {
		clusterID = n.ring.ClusterID
	}
	if refusal := wire.CheckReceiver(n.config.Address, clusterID, n.id, hello.ClusterID, hello.Node); refusal != nil {
		n.refuse(connection, refusal)
		return
	}
	if hello.IsCheckOnly {
		return
	}
	n.clients.add(connection)
	if n.ring == nil {
		return // announceRing answers once the node has joined.
	}
	connection.Send(wire.NewRingUpdate(n.ring, hello.RingVersion))
}

// announcementDelayPerNode delays the announcement of a ring that changes none of this
// node's ranges. A client may be connected to every node, and then still gets only about
// 1,000 such announcements per second. The nodes of a changed range announce it at once.
const announcementDelayPerNode = time.Millisecond

// announceRing tells the clients of the ring that follows previous. The first one also answers their Hello.
func (n *Node) announceRing(previous *ring.Ring) {
	switch {
	case previous == nil:
		n.clients.broadcast(&wire.RingUpdate{Version: n.ring.Version, Ring: n.ring})
	case n.hasChangedRange(previous):
		n.broadcastRingVersion()
	case n.announcementTimer == nil:
		n.announcementTimer = n.config.Loop.After(time.Duration(len(n.ring.Nodes))*announcementDelayPerNode, n.broadcastRingVersion)
	}
}

func (n *Node) broadcastRingVersion() {
	if n.announcementTimer != nil {
		n.announcementTimer.Stop()
		n.announcementTimer = nil
	}
	if !n.isStopped {
		n.clients.broadcast(&wire.RingUpdate{Version: n.ring.Version})
	}
}

// hasChangedRange reports whether a range in which the node votes, or voted in previous, differs between the two rings.
func (n *Node) hasChangedRange(previous *ring.Ring) bool {
	if n.id == 0 || previous.Incarnation != n.ring.Incarnation {
		return true
	}
	hasOwnRangeNotIn := func(source, other *ring.Ring) bool {
		return slices.ContainsFunc(source.Ranges, func(current ring.Range) bool {
			return current.HasVoter(n.id) && !current.Equal(other.FindRange(current.First))
		})
	}
	return hasOwnRangeNotIn(previous, n.ring) || hasOwnRangeNotIn(n.ring, previous)
}
