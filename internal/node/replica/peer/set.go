package peer

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Handler receives the events of a Set.
type Handler interface {
	// BuildHello returns this node's PeerHello. The Set fills in its addressing.
	BuildHello() *wire.PeerHello
	// HandleOpen reports that the PeerHello of neighbor has arrived.
	HandleOpen(neighbor *Peer)
	// HandlePeerMessage receives each later message that is not a reply.
	HandlePeerMessage(neighbor *Peer, message wire.Message)
	// HandleDisconnect reports that the Link of neighbor has ended.
	HandleDisconnect(neighbor *Peer)
}

// Config holds a Set's environment and tuning.
type Config struct {
	Loop    eventloop.Loop
	Network eventloop.Network
	Logger  *slog.Logger
	Handler Handler
	// Address is this node's advertised address, and ResolveAddress returns a neighbor's address.
	Address        string
	ResolveAddress func(id ring.NodeID) string
	// SuspicionTimeout is the least silence after which a neighbor is suspected.
	SuspicionTimeout time.Duration
	// RequestTimeout is the time after which a request to a silent neighbor has failed.
	RequestTimeout time.Duration
	// RetryInterval separates repeated dials and hints.
	RetryInterval time.Duration
}

// Set is the neighbors of one node. It implements eventloop.Handler for their connections.
type Set struct {
	config         Config
	ring           *ring.Ring
	self           ring.NodeID
	peers          []*Peer
	suspicionCount uint64
	// diskAllowance is the argument of the last CheckPeers: the silence that a slow disk explains.
	diskAllowance time.Duration
}

// NewSet returns a Set with no ring.
func NewSet(config Config) *Set { return &Set{config: config} }

// SetRing adopts current. The caller must then call SetRelations.
func (s *Set) SetRing(current *ring.Ring, self ring.NodeID) { s.ring, s.self = current, self }

// List returns the neighbors, in a deterministic order.
func (s *Set) List() []*Peer { return s.peers }

// Find returns the neighbor with id, or nil.
func (s *Set) Find(id ring.NodeID) *Peer {
	for _, neighbor := range s.peers {
		if neighbor.ID == id {
			return neighbor
		}
	}
	return nil
}

func (s *Set) findByConnection(connection eventloop.Connection) *Peer {
	for _, neighbor := range s.peers {
		if neighbor.Link != nil && neighbor.Link.Connection == connection {
			return neighbor
		}
	}
	return nil
}

// FindOrCreate returns the neighbor with id.
func (s *Set) FindOrCreate(id ring.NodeID) *Peer {
	neighbor := s.Find(id)
	if neighbor == nil {
		neighbor = &Peer{ID: id, set: s, liveness: liveness{lastHeard: s.config.Loop.Now()}}
		s.peers = append(s.peers, neighbor)
	}
	return neighbor
}

// SetRelations forgets the neighbors with RelationNone, and dials those that this node follows.
func (s *Set) SetRelations(getRelation func(*Peer) Relation) {
	for _, neighbor := range s.peers {
		if neighbor.relation = getRelation(neighbor); neighbor.relation == RelationNone {
			s.Disconnect(neighbor)
		}
	}
	s.peers = slices.DeleteFunc(s.peers, func(neighbor *Peer) bool { return neighbor.relation == RelationNone })
	for _, neighbor := range s.peers {
		s.dialIfDue(neighbor)
	}
}

func (s *Set) dialIfDue(neighbor *Peer) {
	if neighbor.Link == nil && neighbor.relation >= RelationSource && s.config.Loop.Now() >= neighbor.nextDial {
		s.attachConnection(neighbor, s.config.Network.Dial(s.config.ResolveAddress(neighbor.ID), s))
	}
}

// attachConnection makes connection the neighbor's only one, and sends the PeerHello.
func (s *Set) attachConnection(neighbor *Peer, connection eventloop.Connection) {
	neighbor.Link = &Link{Connection: connection, replyHandlers: map[uint64]func(wire.PeerReplyMessage){}}
	neighbor.liveness.waitingSince = s.config.Loop.Now()
	hello := s.config.Handler.BuildHello()
	hello.ClusterID, hello.From, hello.To, hello.RingVersion = s.ring.ClusterID, s.self, neighbor.ID, s.ring.Version
	hello.Address = s.config.Address
	connection.Send(hello)
}

// Disconnect ends the Link of neighbor, if it has one.
func (s *Set) Disconnect(neighbor *Peer) {
	if neighbor.Link == nil {
		return
	}
	neighbor.Link.Close()
	neighbor.Link.incoming.close()
	neighbor.Link.outgoing.close()
	neighbor.Link = nil
	neighbor.nextDial = s.config.Loop.Now() + eventloop.DrawDuration(s.config.Loop, s.config.RetryInterval/4, s.config.RetryInterval/2)
	s.config.Handler.HandleDisconnect(neighbor)
}

// DisconnectAll ends every Link.
func (s *Set) DisconnectAll() {
	for _, neighbor := range s.peers {
		s.Disconnect(neighbor)
	}
}

// Broadcast sends message to each neighbor whose Link is open.
func (s *Set) Broadcast(message wire.Message) {
	for _, neighbor := range s.peers {
		if neighbor.IsOpen() {
			neighbor.Link.Send(message)
		}
	}
}

// HandleMessage implements eventloop.Handler.
func (s *Set) HandleMessage(connection eventloop.Connection, message wire.Message) {
	neighbor := s.findByConnection(connection)
	switch m := message.(type) {
	case *wire.PeerHello:
		s.handleHello(connection, neighbor, m)
		return
	case *wire.BulkHello:
		s.handleBulkHello(connection, neighbor, m)
		return
	case *wire.TransferReply:
		if source, bulk := s.findByBulkConnection(connection); source != nil {
			neighbor, bulk.isUsed = source, true
		}
	case *wire.Refusal:
		if neighbor != nil {
			s.config.Logger.Debug("neighbor refused the connection", "node", neighbor.ID, "reason", m.Reason)
		}
	}
	switch {
	case neighbor == nil:
		s.refuseConnection(connection, fmt.Sprintf("a message of kind %d must follow a neighbor's hello", message.Kind()))
	case !neighbor.IsOpen():
		s.Disconnect(neighbor)
	default:
		neighbor.recordArrival()
		if reply, isReply := message.(wire.PeerReplyMessage); isReply {
			neighbor.Link.handleReply(reply)
		} else {
			s.config.Handler.HandlePeerMessage(neighbor, message)
		}
	}
}

// HandleClose implements eventloop.Handler. It ignores a connection that is not a neighbor's.
func (s *Set) HandleClose(connection eventloop.Connection, _ error) {
	if neighbor := s.findByConnection(connection); neighbor != nil {
		s.Disconnect(neighbor)
	} else if neighbor, bulk := s.findByBulkConnection(connection); neighbor != nil {
		if bulk.Connection = nil; bulk.isUsed {
			s.Disconnect(neighbor)
		}
	}
}

func (s *Set) refuseConnection(connection eventloop.Connection, reason string) {
	connection.Send(&wire.Refusal{Reason: reason})
	s.HandleClose(connection, nil)
	connection.Close()
}

// keepsOwnDial decides for the higher ID if both have dialed. A dial that is older than RetryInterval is probably stuck, and
// is given up. If it was only slow, the neighbor has given up its own for it, and both dial again. The next one then stays.
func (s *Set) keepsOwnDial(neighbor *Peer) bool {
	now := s.config.Loop.Now()
	if neighbor.Link == nil || neighbor.IsOpen() {
		return false
	}
	if now-neighbor.liveness.waitingSince < s.config.RetryInterval || now < neighbor.keepsDialUntil {
		return true
	}
	neighbor.keepsDialUntil = now + 2*s.config.RequestTimeout
	return false
}

// handleHello opens a Link. neighbor is the one that this node dialed on connection, or nil.
func (s *Set) handleHello(connection eventloop.Connection, neighbor *Peer, hello *wire.PeerHello) {
	if s.ring == nil || hello.ClusterID != s.ring.ClusterID || hello.To != s.self || hello.From == s.self ||
		neighbor != nil && (neighbor.ID != hello.From || neighbor.IsOpen()) {
		s.refuseConnection(connection, fmt.Sprintf("this is not node %d of cluster %d", hello.To, hello.ClusterID))
		return
	}
	if neighbor == nil {
		neighbor = s.FindOrCreate(hello.From)
		if neighbor.IsOpen() && neighbor.Link.Hello.Address != hello.Address && s.config.Loop.Now()-neighbor.liveness.lastHeard < s.config.RequestTimeout {
			// Two processes with copies of one data directory would vote twice.
			s.refuseConnection(connection, fmt.Sprintf("node %d is connected from %s", hello.From, neighbor.Link.Hello.Address))
			return
		}
		if s.self > hello.From && s.keepsOwnDial(neighbor) {
			connection.Close()
			return
		}
		s.Disconnect(neighbor)
		s.attachConnection(neighbor, connection)
	}
	neighbor.Link.Hello = hello
	neighbor.recordArrival()
	s.config.Handler.HandleOpen(neighbor)
}
