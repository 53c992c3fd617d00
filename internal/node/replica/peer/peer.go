// Package peer holds a node's connections to its neighbors, the requests that are
// outstanding on them, and the detection of neighbors that stop answering.
package peer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Relation says why a node is a neighbor. Each value includes those before it.
type Relation uint8

const (
	// RelationNone is a node that shares no range with this one.
	RelationNone Relation = iota
	// RelationMember has a role in one of this node's ranges, and may connect.
	RelationMember
	// RelationSource is a node whose log this node follows, and which it therefore dials.
	RelationSource
	// RelationVoter votes in a range in which this node votes.
	RelationVoter
)

// Peer is a neighbor.
type Peer struct {
	ID ring.NodeID
	// Link is nil while there is no connection.
	Link *Link
	// Witness is the last durable position seen in the neighbor's log.
	Witness wire.Witness
	// HasConfirmedDisk says that the neighbor knows no position that this node's log lacks.
	HasConfirmedDisk bool
	// RelayedWitness and RelayedEnd come from the neighbor's wire.RelayReply, and are otherwise zero.
	RelayedWitness, RelayedEnd record.Position

	set      *Set
	relation Relation
	nextDial time.Duration
	// keepsDialUntil is set when this node gives up its own dial for the neighbor's.
	keepsDialUntil time.Duration
	liveness       liveness
}

// Link is the state that ends with a neighbor's connection.
type Link struct {
	eventloop.Connection
	// Hello is the neighbor's first message, or nil until it has arrived.
	Hello *wire.PeerHello
	// IsAwaitingVotes says that the neighbor has not answered every proposal.
	IsAwaitingVotes bool
	// ShortestRoundTrip is zero until the first reply.
	ShortestRoundTrip time.Duration
	// Space is the last one that the neighbor sent, and SentSpace the last one sent to it.
	Space, SentSpace wire.Space
	// OfferedHolder is the holder of the neighbor's last wire.RelayReply, if that was a tunnel offer, and otherwise zero.
	OfferedHolder ring.NodeID
	// HasVerifiedPosition says that this node's log has the last position that the neighbor remembers in it.
	HasVerifiedPosition bool
	// HasCheckedWitness says that the neighbor's wire.Witness has arrived, and HasSentPosition that this process has since replaced it.
	HasCheckedWitness, HasSentPosition bool
	// AssumedRuns is the last such message, or nil.
	AssumedRuns *wire.AssumedRuns
	// KeptWriters collects the parts of a wire.WriterFloor.
	KeptWriters []record.Writer

	incoming, outgoing bulkConnection
	// sentRingVersion is the newest ring sent, whole or as deltas.
	sentRingVersion uint64
	// knownRingVersion is the newest that the neighbor is known to have.
	knownRingVersion uint64
	lastRequestID    uint64
	replyHandlers    map[uint64]func(wire.PeerReplyMessage)
}

// IsOpen reports whether both ends have exchanged their PeerHello.
func (p *Peer) IsOpen() bool { return p.Link != nil && p.Link.Hello != nil }

// IsUsable reports whether the neighbor is connected, with the disk that the ring admits.
func (p *Peer) IsUsable() bool { return p.IsOpen() && p.set.ring.IsAdmitted(p.ID, p.Link.Hello.DiskID) }

// GetSpace returns what the neighbor has said of its space on its present link.
func (p *Peer) GetSpace() wire.Space {
	if p.Link == nil {
		return wire.Space{}
	}
	return p.Link.Space
}

// SendRequest sends request for a range epoch, and passes the reply to handle unless the
// connection ends first. A reply of the wrong kind ends the connection.
func SendRequest[Reply wire.PeerReplyMessage](p *Peer, rangeEpoch uint64, request wire.PeerRequestMessage, handle func(Reply)) {
	link, loop := p.Link, p.set.config.Loop
	start := loop.Now()
	link.lastRequestID++
	header := request.GetPeerRequest()
	header.RequestID, header.RangeEpoch = link.lastRequestID, rangeEpoch
	link.replyHandlers[link.lastRequestID] = func(message wire.PeerReplyMessage) {
		reply, isExpected := message.(Reply)
		if !isExpected || message.Kind() != request.NewReply().Kind() {
			p.set.config.Logger.Error("neighbor sent a reply of the wrong kind", "node", p.ID, "request_kind", request.Kind(), "reply_kind", message.Kind())
			p.set.Disconnect(p)
			return
		}
		if roundTrip := loop.Now() - start; link.ShortestRoundTrip == 0 || roundTrip < link.ShortestRoundTrip {
			link.ShortestRoundTrip = roundTrip
		}
		handle(reply)
	}
	p.ExpectAnswer()
	link.Send(request)
}

func (l *Link) handleReply(reply wire.PeerReplyMessage) {
	id := reply.GetPeerReply().RequestID
	if handle := l.replyHandlers[id]; handle != nil {
		delete(l.replyHandlers, id)
		handle(reply)
	}
}

// OfferRing sends the ring to a neighbor that may lack it. The neighbor has at least neighborVersion, which may be zero.
func (p *Peer) OfferRing(neighborVersion uint64) {
	p.Link.knownRingVersion = max(p.Link.knownRingVersion, neighborVersion)
	if current := p.set.ring; max(p.Link.knownRingVersion, p.Link.sentRingVersion) < current.Version {
		p.Link.sentRingVersion = current.Version
		p.Link.Send(wire.NewRingUpdate(current, p.Link.knownRingVersion))
	}
}
