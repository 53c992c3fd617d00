package replica

import (
	"math"
	"slices"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// peerHandler passes the events of the neighbors' connections to the parts of a replica. It implements peer.Handler.
type peerHandler struct{ *Replica }

func (h peerHandler) BuildHello() *wire.PeerHello {
	return &wire.PeerHello{WriterDigest: h.fences.GetDigest(), DiskID: h.diskID}
}

func (h peerHandler) HandleOpen(neighbor *peer.Peer) {
	// The ring goes first: a witness confirms a disk only under its own ring or a later one.
	neighbor.OfferRing(neighbor.Link.Hello.RingVersion)
	h.voter.HandleOpen(neighbor)
	h.fences.SendTable(neighbor)
	neighbor.Link.Send(&neighbor.Witness)
	h.engine.RestartPulls()
}

func (h peerHandler) HandleDisconnect(neighbor *peer.Peer) {
	h.voter.HandleDisconnect(neighbor)
	h.engine.HandleDisconnect(neighbor)
	h.markActive()
}

func (h peerHandler) HandlePeerMessage(neighbor *peer.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.Exchange:
		neighbor.Witness = wire.Witness{DiskID: neighbor.Link.Hello.DiskID, Position: m.Durable}
		h.voter.HandleExchange(neighbor, m)
	case *wire.ExpiryProposal, *wire.StagedValue, *wire.BulkVote:
		h.voter.HandlePeerMessage(neighbor, m)
	case wire.PeerRequestMessage:
		h.engine.HandleRequest(neighbor, m)
	case *wire.WriterEpochs:
		h.fences.RaiseWriterEpochs(m.Writers...)
	case *wire.WriterFloor:
		h.fences.HandleWriterFloor(neighbor, m)
	case *wire.AssumedRuns:
		neighbor.Link.AssumedRuns = m
	case *wire.Space:
		neighbor.Link.Space = *m
	case *wire.Witness:
		h.handleWitness(neighbor, m)
	case *wire.RelayRequest:
		h.handleRelayRequest(neighbor, m)
	case *wire.RelayReply:
		h.handleRelayReply(neighbor, m)
	case *wire.TunnelFrame:
		h.handleTunnelFrame(neighbor, m)
	case *wire.RingUpdate:
		h.handleRingUpdate(neighbor, m)
	}
}

func (r *Replica) updateRelations() { r.node.Peers.SetRelations(r.getRelation) }

func (r *Replica) getRelation(neighbor *peer.Peer) peer.Relation {
	switch {
	case slices.ContainsFunc(r.node.Ranges, func(state *role.Range) bool { return slices.Contains(state.OtherVoters, neighbor) }):
		return peer.RelationVoter
	// An outgoing voter stays connected, as a witness of the others' disks and they of its own.
	case r.engine.IsFollowing(neighbor),
		slices.ContainsFunc(r.node.Ranges, func(state *role.Range) bool { return state.IsOutgoing && state.HasVoter(neighbor.ID) }):
		return peer.RelationSource
	case slices.ContainsFunc(r.node.Ranges, func(state *role.Range) bool {
		return state.HasVoter(neighbor.ID) || slices.Contains(state.Learners, neighbor.ID) || slices.Contains(state.Previous, neighbor.ID)
	}):
		return peer.RelationMember
	}
	return peer.RelationNone
}

// announceSpace tells the neighbors of a change in what this node refuses.
func (r *Replica) announceSpace() {
	space := wire.Space{IsDiskFull: r.node.Store.IsDiskFull(), IsIndexFull: r.node.Store.IsIndexFull(), IsDiskLow: r.node.Store.IsDiskLow()}
	if r.config.ExchangeWatchRoom != nil {
		space.WatchRoom = 1 + r.config.ExchangeWatchRoom(r.findLeastWatchRoom())
	}
	for _, neighbor := range r.node.Peers.List() {
		if link := neighbor.Link; neighbor.IsOpen() && link.SentSpace != space {
			link.SentSpace = space
			link.Send(&link.SentSpace)
		}
	}
}

// findLeastWatchRoom returns the subscriptions that each connected voter of this node's ranges could take over.
func (r *Replica) findLeastWatchRoom() int {
	least := math.MaxInt
	for _, neighbor := range r.node.Peers.List() {
		if room := neighbor.GetSpace().WatchRoom - 1; room >= 0 && room < least && r.getRelation(neighbor) == peer.RelationVoter {
			least = room
		}
	}
	return least
}

// announceRing makes the neighbors fetch the ring if they lack it, and else retry their refused pulls.
func (r *Replica) announceRing() {
	r.node.Peers.Broadcast(&wire.RingUpdate{Version: r.node.Ring.Version})
}

func (r *Replica) handleRingUpdate(neighbor *peer.Peer, update *wire.RingUpdate) {
	switch {
	case update.Ring != nil || len(update.Deltas) > 0:
		if next, err := update.ResolveRing(r.node.Ring); err != nil {
			r.config.Logger.Error("neighbor sent invalid ring deltas", "node", neighbor.ID, "error", err)
			r.node.Peers.Disconnect(neighbor)
		} else if next != nil {
			r.config.Host.AdoptRing(next)
		}
	case update.Version > r.node.Ring.Version:
		neighbor.Link.Send(&wire.RingUpdate{Version: r.node.Ring.Version})
	default:
		neighbor.OfferRing(update.Version)
		r.engine.RestartPulls()
	}
	// A ring precedes its incarnation's fences on a link. A lost node refuses that ring, and would end its clients' writers without the cause.
	if ring.GetRecoveryNumber(update.Version) > ring.GetRecoveryNumber(r.node.Ring.Version) {
		r.node.Peers.Disconnect(neighbor)
	}
}
