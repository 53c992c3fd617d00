package node

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/channel"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// clientSet holds the connections that have sent a Hello, in a deterministic order.
type clientSet struct {
	connections []eventloop.Connection
	indexes     map[eventloop.Connection]int
	// ids holds the Hello.ClientID of the connections that have one.
	ids map[eventloop.Connection]uint64
	// socketCount counts the connections in ids that are no channel of a relay.
	socketCount  int
	refusedCount uint64
}

func (s *clientSet) add(connection eventloop.Connection, id uint64) {
	if _, exists := s.indexes[connection]; exists {
		return
	}
	if s.indexes == nil {
		s.indexes, s.ids = map[eventloop.Connection]int{}, map[eventloop.Connection]uint64{}
	}
	if id != 0 {
		if s.ids[connection] = id; !channel.IsChannel(connection) {
			s.socketCount++
		}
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
	if s.ids[connection] != 0 && !channel.IsChannel(connection) {
		s.socketCount--
	}
	delete(s.ids, connection)
}

// Clients yields the connection and the ID of each client, but not of operator commands.
func (n *Node) Clients() iter.Seq2[eventloop.Connection, uint64] { return maps.All(n.clients.ids) }

// GetClientID returns the ID of the client of connection, or zero.
func (n *Node) GetClientID(connection eventloop.Connection) uint64 { return n.clients.ids[connection] }

// GetRefusedClientCount returns the number of connections that Config.MaxClients has refused.
func (n *Node) GetRefusedClientCount() uint64 { return n.clients.refusedCount }

// findClientRefusal returns why a recovery keeps the node from serving the sender of hello, or "".
func (n *Node) findClientRefusal(hello *wire.Hello) string {
	switch stop := n.controller.DescribeStop(); {
	case hello.ClientID == 0:
		return ""
	case stop != "" || n.ring == nil:
		return stop
	case ring.GetRecoveryNumber(hello.RingVersion) > ring.GetRecoveryNumber(n.ring.Version):
		return "node " + n.config.Address + " has not joined the incarnation that ringkv recover has started"
	case n.ring.Recovery.IsHeld && !hello.IsTool:
		return "the cluster has been recovered, and serves clients after ringkv resume"
	default:
		return ""
	}
}

// closeRefusedClients follows a stop, or the first ring. It also closes the connections of tools that are to be served, which reconnect.
func (n *Node) closeRefusedClients() {
	for _, connection := range slices.Clone(n.clients.connections) {
		if reason := n.findClientRefusal(&wire.Hello{ClientID: n.clients.ids[connection]}); reason != "" {
			n.refuse(connection, &wire.Refusal{Reason: reason})
		}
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
		n.relays.recordHeartbeat(connection, hello, n.config.Loop.Now())
		return
	}
	if reason := n.findClientRefusal(hello); reason != "" {
		n.refuse(connection, &wire.Refusal{Reason: reason})
		return
	}
	if limit := n.config.MaxClients; limit > 0 && n.clients.socketCount >= limit && hello.ClientID != 0 && n.clients.ids[connection] == 0 && !channel.IsChannel(connection) {
		n.refuse(connection, &wire.Refusal{Reason: fmt.Sprintf(
			"node %s has its limit of %d clients; raise its limit on open files (ulimit -n)", n.config.Address, limit)})
		n.clients.refusedCount++
		return
	}
	if n.readers[hello.ClientID].Connection != connection {
		delete(n.readers, hello.ClientID) // The client has reconnected, and may now report to other nodes.
	}
	n.clients.add(connection, hello.ClientID)
	if n.ring == nil {
		return // announceRing answers once the node has joined.
	}
	update := wire.NewRingUpdate(n.ring, hello.RingVersion)
	update.PassTime, update.IdleWindow = n.computePassTime(), n.getIdleWindow(connection)
	connection.Send(update)
}

// getIdleWindow returns zero if the client of connection, or its relay, lacks wire.WindowRequest.
func (n *Node) getIdleWindow(connection eventloop.Connection) int {
	if connection.GetFormatVersion() < wire.FormatVersion6 {
		return 0
	}
	return n.replica.GetIdleWindow(len(n.clients.ids))
}

// usualPassTime is the part of a pass that the timeouts of every client allow for.
const usualPassTime = 10 * time.Millisecond

// computePassTime returns zero for up to 500 clients, and 190 ms for 10,000. See journal/decisions/many-clients.md.
func (n *Node) computePassTime() time.Duration {
	return max(time.Duration(n.clients.socketCount)*cmp.Or(n.config.PassTimePerClient, 20*time.Microsecond)-usualPassTime, 0)
}

// The voters of a changed range announce a ring at once, and a client that dials one gets it with the answer to its Hello.
// Every other node waits for announcementDelayPerPair times the square of the node count, up to maxAnnouncementDelay:
// 7 ms with 6 nodes, and 12 s with 240. A client that is connected to all 240 so gets 20 such announcements in a second.
const announcementDelayPerPair, maxAnnouncementDelay = 200 * time.Microsecond, 30 * time.Second

// announceRing tells the clients of the ring that follows previous. The first one also answers their Hello.
func (n *Node) announceRing(previous *ring.Ring) {
	switch {
	case previous == nil:
		for _, connection := range n.clients.connections {
			connection.Send(&wire.RingUpdate{Version: n.ring.Version, Ring: n.ring, PassTime: n.computePassTime(), IdleWindow: n.getIdleWindow(connection)})
		}
	case n.hasChangedRange(previous):
		n.broadcastRingVersion()
	case n.announcementTimer == nil:
		delay := time.Duration(len(n.ring.Nodes)*len(n.ring.Nodes)) * announcementDelayPerPair
		n.announcementTimer = n.config.Loop.After(min(delay, maxAnnouncementDelay), n.broadcastRingVersion)
	}
}

func (n *Node) broadcastRingVersion() {
	if n.announcementTimer != nil {
		n.announcementTimer.Stop()
		n.announcementTimer = nil
	}
	if !n.isStopped {
		n.broadcaster.start(0, &wire.RingUpdate{Version: n.ring.Version, PassTime: n.computePassTime()})
	}
}

// hasChangedRange reports whether a range in which the node votes, or voted in previous, differs between the two rings.
func (n *Node) hasChangedRange(previous *ring.Ring) bool {
	hasOwnRangeNotIn := func(source, other *ring.Ring) bool {
		for index, isChanged := range source.ListChangedRanges(other) {
			if isChanged && source.Ranges[index].HasVoter(n.id) {
				return true
			}
		}
		return false
	}
	return n.id == 0 || previous.Incarnation != n.ring.Incarnation || hasOwnRangeNotIn(previous, n.ring) || hasOwnRangeNotIn(n.ring, previous)
}
