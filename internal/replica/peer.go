package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// peer is a neighbor: a node that this node pulls from, or that has connected to it.
type peer struct {
	id ring.NodeID
	// streams holds this node's streams from the neighbor.
	streams []*stream
	// link is nil while there is no connection.
	link     *link
	nextDial time.Duration
	// witness is the last durable position seen in the neighbor's log.
	witness wire.Witness
	// hasConfirmedDisk says that the neighbor knows no position that this node's log lacks.
	hasConfirmedDisk bool
	liveness         liveness
}

// link is the state that ends with a neighbor's connection.
type link struct {
	connection eventloop.Connection
	peerID     ring.NodeID
	// isOpen says that the neighbor's PeerHello has arrived.
	isOpen bool
	diskID uint64
	isCopy bool
	// pullPages holds, by range epoch, the last page of each range that the neighbor has not drained.
	pullPages map[uint64]pullPage
	// sentRingVersion is the newest ring sent, whole or as deltas.
	sentRingVersion uint64
	replyHandlers   map[uint64]func(*wire.PeerReply)
	// shortestRoundTrip is zero until the first reply.
	shortestRoundTrip time.Duration

	// outgoing collects the next Exchange, of about outgoingBytes.
	outgoing      wire.Exchange
	outgoingBytes int

	// As origin: usedCreditBytes are not yet stored by the neighbor, and it waits
	// to hear that lastSentID is durable.
	usedCreditBytes           int
	lastSentID, sentDurableID uint64
	// sentRecords holds the phase 2 proposals whose votes are due, which come in order.
	sentRecords deque.Deque[sentRecord]

	// As follower: the votes and credit that the next Sync covers.
	unsyncedVotes       []wire.Vote
	unsyncedCreditBytes int
	// accepted holds the accepted records that are not yet marked saved. Of all
	// ever added to it, the first syncedAcceptedCount are durable here.
	accepted                           deque.Deque[acceptedRecord]
	acceptedCount, syncedAcceptedCount int
	originDurableID                    uint64
}

// peerHandler receives the events of the connections that a replica dials.
type peerHandler struct{ replica *Replica }

func (h peerHandler) HandleMessage(connection eventloop.Connection, message wire.Message) {
	h.replica.HandleMessage(connection, message)
}

func (h peerHandler) HandleClose(connection eventloop.Connection, _ error) {
	h.replica.HandleClose(connection)
}

func (p *peer) isOpen() bool { return p.link != nil && p.link.isOpen }

// isUsable reports whether neighbor is connected, with the disk that the ring admits.
func (r *Replica) isUsable(neighbor *peer) bool {
	return neighbor.isOpen() && r.isAdmitted(neighbor.id, neighbor.link.diskID)
}

func (r *Replica) findPeer(id ring.NodeID) *peer {
	for _, neighbor := range r.peers {
		if neighbor.id == id {
			return neighbor
		}
	}
	return nil
}

func (r *Replica) findOrCreatePeer(id ring.NodeID) *peer {
	neighbor := r.findPeer(id)
	if neighbor == nil {
		neighbor = &peer{id: id}
		neighbor.liveness.lastHeard = r.loop.Now()
		r.peers = append(r.peers, neighbor)
	}
	return neighbor
}

// linkPeers gives each neighbor its streams, and forgets nodes that share no range.
func (r *Replica) linkPeers() {
	for _, neighbor := range r.peers {
		neighbor.streams = nil
	}
	for _, state := range r.ranges {
		for _, s := range state.streams {
			s.peer.streams = append(s.peer.streams, s)
		}
	}
	r.peers = slices.DeleteFunc(r.peers, func(neighbor *peer) bool {
		sharesRange := slices.ContainsFunc(r.ranges, func(state *rangeState) bool {
			return state.HasVoter(neighbor.id) || slices.Contains(state.Learners, neighbor.id) || slices.Contains(state.Previous, neighbor.id)
		})
		if !sharesRange {
			r.disconnect(neighbor)
		}
		return !sharesRange
	})
	for _, neighbor := range r.peers {
		r.dialIfDue(neighbor)
	}
}

func (r *Replica) dialIfDue(neighbor *peer) {
	if neighbor.link == nil && len(neighbor.streams) > 0 && r.loop.Now() >= neighbor.nextDial {
		r.attach(neighbor, r.config.Network.Dial(r.ring.FindNode(neighbor.id).Address, peerHandler{r}))
	}
}

// attach makes connection the neighbor's only one, and sends the PeerHello.
func (r *Replica) attach(neighbor *peer, connection eventloop.Connection) {
	neighbor.link = &link{
		connection: connection, peerID: neighbor.id,
		replyHandlers: map[uint64]func(*wire.PeerReply){}, pullPages: map[uint64]pullPage{},
	}
	neighbor.liveness.waitingSince = r.loop.Now()
	r.peersByConnection[connection] = neighbor
	connection.Send(&wire.PeerHello{
		ClusterID: r.ring.ClusterID, From: r.self, To: neighbor.id, DiskID: r.diskID, RingVersion: r.ring.Version, IsCopy: r.verification.isCopy,
	})
}

func (r *Replica) disconnect(neighbor *peer) {
	if neighbor.link == nil {
		return
	}
	neighbor.link.connection.Close()
	delete(r.peersByConnection, neighbor.link.connection)
	neighbor.link = nil
	neighbor.nextDial = r.loop.Now() + r.drawDuration(r.config.IdlePullInterval/4, r.config.IdlePullInterval/2)
	for _, s := range neighbor.streams {
		s.resetConnectionState()
	}
}

func (r *Replica) handlePeerHello(connection eventloop.Connection, hello *wire.PeerHello) {
	neighbor := r.peersByConnection[connection]
	if r.ring == nil || hello.ClusterID != r.ring.ClusterID || hello.To != r.self || hello.From == r.self ||
		neighbor != nil && (neighbor.id != hello.From || neighbor.link.isOpen) {
		connection.Send(&wire.Refusal{Reason: fmt.Sprintf("this is not node %d of cluster %x", hello.To, hello.ClusterID)})
		r.HandleClose(connection)
		connection.Close()
		return
	}
	if neighbor == nil {
		neighbor = r.findOrCreatePeer(hello.From)
		if neighbor.link != nil && !neighbor.link.isOpen && r.self > hello.From &&
			r.loop.Now()-neighbor.liveness.waitingSince < r.config.IdlePullInterval {
			// Both have just dialed, and the connection of the higher ID stays.
			connection.Close()
			return
		}
		r.disconnect(neighbor)
		r.attach(neighbor, connection)
	}
	neighbor.link.isOpen, neighbor.link.diskID, neighbor.link.isCopy = true, hello.DiskID, hello.IsCopy
	r.recordArrival(neighbor)
	// The ring goes first: a witness confirms a disk only under its own ring or a later one.
	r.offerRing(neighbor, hello.RingVersion)
	r.sendWriterEpochs(neighbor)
	connection.Send(&neighbor.witness)
	r.restartPulls()
}

func (r *Replica) handlePeerMessage(neighbor *peer, message wire.Message) {
	if refusal, isRefusal := message.(*wire.Refusal); isRefusal {
		r.config.Logger.Debug("neighbor refused the connection", "node", neighbor.id, "reason", refusal.Reason)
	}
	if !neighbor.link.isOpen {
		r.disconnect(neighbor)
		return
	}
	r.recordArrival(neighbor)
	switch m := message.(type) {
	case *wire.Exchange:
		neighbor.witness = wire.Witness{DiskID: neighbor.link.diskID, Position: m.Durable}
		r.handleProposals(neighbor, m)
		r.handleVotes(neighbor, m)
	case *wire.PeerReply:
		if handle := neighbor.link.replyHandlers[m.RequestID]; handle != nil {
			delete(neighbor.link.replyHandlers, m.RequestID)
			handle(m)
		}
	case wire.PeerRequestMessage:
		r.handlePeerRequest(neighbor, m)
	case *wire.WriterEpochs:
		r.raiseWriterEpochs(m.Writers...)
	case *wire.Witness:
		r.handleWitness(neighbor, m)
	case *wire.RingUpdate:
		r.handleRingUpdate(neighbor, m)
	}
}

// sendRequest sends request for the range of s, and passes the reply to handle
// unless the connection or the range epoch ends first.
func (r *Replica) sendRequest(s *stream, request wire.PeerRequestMessage, handle func(*wire.PeerReply)) {
	id, link, start := r.takeSequence(), s.peer.link, r.loop.Now()
	*request.GetPeerRequest() = wire.PeerRequest{RequestID: id, RangeEpoch: s.state.Epoch}
	link.replyHandlers[id] = func(reply *wire.PeerReply) {
		if roundTrip := r.loop.Now() - start; link.shortestRoundTrip == 0 || roundTrip < link.shortestRoundTrip {
			link.shortestRoundTrip = roundTrip
		}
		if s.isCurrent() {
			handle(reply)
		}
	}
	r.expectAnswer(s.peer)
	link.connection.Send(request)
}

// announceRing makes the neighbors fetch the ring if they lack it, and else retry their refused pulls.
func (r *Replica) announceRing() {
	for _, neighbor := range r.peers {
		if neighbor.isOpen() {
			neighbor.link.connection.Send(&wire.RingUpdate{Version: r.ring.Version})
		}
	}
}

// offerRing sends the ring to a neighbor that has the older version neighborVersion.
func (r *Replica) offerRing(neighbor *peer, neighborVersion uint64) {
	if max(neighborVersion, neighbor.link.sentRingVersion) < r.ring.Version {
		neighbor.link.sentRingVersion = r.ring.Version
		neighbor.link.connection.Send(wire.NewRingUpdate(r.ring, neighborVersion))
	}
}

func (r *Replica) handleRingUpdate(neighbor *peer, update *wire.RingUpdate) {
	switch {
	case update.Ring != nil || len(update.Deltas) > 0:
		if next, err := update.ResolveRing(r.ring); err != nil {
			r.config.Logger.Error("neighbor sent invalid ring deltas", "node", neighbor.id, "error", err)
			r.disconnect(neighbor)
		} else if next != nil {
			r.host.AdoptRing(next)
		}
	case update.Version > r.ring.Version:
		neighbor.link.connection.Send(&wire.RingUpdate{Version: r.ring.Version})
	default:
		r.offerRing(neighbor, update.Version)
		r.restartPulls()
	}
}
