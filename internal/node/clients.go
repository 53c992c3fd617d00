package node

import (
	"fmt"

	"github.com/helmsgate/ringkv/internal/eventloop"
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
	if n.ring != nil && hello.ClusterID != 0 && hello.ClusterID != n.ring.ClusterID {
		n.refuse(connection, fmt.Sprintf("node %s belongs to cluster %x, not %x", n.config.Address, n.ring.ClusterID, hello.ClusterID))
		return
	}
	n.clients.add(connection)
	if n.ring == nil {
		return // announceRing answers once the node has joined.
	}
	update := &wire.RingUpdate{Version: n.ring.Version}
	if hello.RingVersion < n.ring.Version {
		update.Ring = n.ring
	}
	connection.Send(update)
}

// announceRing tells the clients of a new ring. The first one also answers their Hello.
func (n *Node) announceRing(isFirst bool) {
	update := &wire.RingUpdate{Version: n.ring.Version}
	if isFirst {
		update.Ring = n.ring
	}
	n.clients.broadcast(update)
}
