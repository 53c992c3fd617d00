package replica

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A restarted node A that cannot reach a holder B gets B's writes from a voter C that reaches both. C forwards these steps:
//
//  1. B sends its witness of A, and A checks it.
//  2. B takes a position of A's new process as its witness, which makes every earlier process of A invalidate its disk
//     before it can vote with B again. B then syncs, and sends the end of its log.
//  3. A fully pulls C, at a time when C's durable cursor in B's log has reached that end.
//
// A repeats its request until it trusts its disk, so any message may be lost.
//
// A range with two voters has no such C, and a learner's keys may be outdated. A learner therefore forwards steps 1 and 2, which show that it
// reaches both, and then the link itself, as a tunnel. A checks and pulls B on that as on any link, and then closes it.

func canRelay(neighbor *peer.Peer) bool {
	return neighbor != nil && neighbor.IsUsable()
}

// requestRelays asks, once in each IdlePullInterval, for the holders that are awaited and unreachable.
func (r *Replica) requestRelays(now time.Duration) {
	if now < r.verification.nextRelay {
		return
	}
	r.verification.nextRelay = now + r.config.IdlePullInterval - r.config.TickInterval/2
	r.logDiskWait()
	for _, neighbor := range r.node.Peers.List() {
		if neighbor.HasDialedTunnel() && !r.needsTunnel(neighbor) {
			r.node.Peers.Disconnect(neighbor)
		}
	}
	for _, state := range r.node.Ranges {
		if state.Trust == role.TrustFull || !state.IsVoter && (!state.IsOutgoing || state.Trust != role.TrustNone) {
			continue
		}
		for _, holder := range r.listAwaitedHolders(state) {
			for _, id := range listRelays(state) {
				if relay := r.node.Peers.Find(id); isAbsent(holder) && relay != holder && canRelay(relay) {
					r.sendRelayRequest(relay, holder)
				}
			}
		}
	}
}

func listRelays(state *role.Range) []ring.NodeID {
	if len(state.Voters) < ring.ReplicaCount {
		return slices.Concat(state.Voters, state.Learners)
	}
	return state.Voters
}

// needsTunnel reports whether this node has yet to pull holder in a range that has no other voter.
func (r *Replica) needsTunnel(holder *peer.Peer) bool {
	return slices.ContainsFunc(r.node.Ranges, func(state *role.Range) bool {
		return state.Trust != role.TrustFull && slices.Equal(state.OtherVoters, []*peer.Peer{holder}) && !slices.Contains(state.PulledHolders, holder.ID)
	})
}

func (r *Replica) handleTunnelFrame(sender *peer.Peer, frame *wire.TunnelFrame) {
	switch receiver := r.node.Peers.Find(frame.To); {
	case !canRelay(sender):
	case frame.To == r.node.ID:
		r.node.Peers.HandleTunnelFrame(sender, frame)
	case frame.From == sender.ID && canRelay(receiver):
		receiver.Link.SendBulk(frame)
	}
}

func (r *Replica) sendRelayRequest(relay, holder *peer.Peer) {
	relay.Link.Send(&wire.RelayRequest{
		Requester: r.node.ID, Holder: holder.ID, Checked: holder.RelayedWitness,
		Start: wire.Witness{DiskID: r.diskID, Position: r.node.Store.GetDurable()},
	})
}

func (r *Replica) handleRelayRequest(sender *peer.Peer, request *wire.RelayRequest) {
	if !canRelay(sender) || !r.node.Ring.IsAdmitted(request.Requester, request.Start.DiskID) {
		return
	}
	if request.Holder == r.node.ID {
		r.answerRelayRequest(sender, request)
	} else if holder := r.node.Peers.Find(request.Holder); request.Requester == sender.ID && canRelay(holder) {
		holder.Link.Send(request)
		r.engine.StartRelay(sender, holder)
	}
}

func (r *Replica) answerRelayRequest(relay *peer.Peer, request *wire.RelayRequest) {
	requester := r.node.Peers.Find(request.Requester)
	if requester == nil || r.node.Disk.IsStalled() {
		return
	}
	reply := &wire.RelayReply{
		Requester: request.Requester, Holder: request.Holder, LogEpoch: request.Start.Position.LogEpoch,
		RingVersion: r.node.Ring.Version, Witness: requester.Witness,
	}
	if requester.Witness.DiskID != request.Start.DiskID || requester.Witness.Position.LogEpoch != reply.LogEpoch {
		if requester.Witness.Position != request.Checked {
			relay.Link.Send(reply)
			return
		}
		r.node.Peers.Disconnect(requester)
		requester.Witness = request.Start
	}
	r.engine.SaveProgress()
	link := relay.Link
	r.node.Store.Sync(func() {
		if reply.End = r.node.Store.GetDurable(); relay.Link == link {
			link.Send(wire.NewTunnelOffer(r.node.ID))
			link.Send(reply)
		}
	})
}

func (r *Replica) handleRelayReply(sender *peer.Peer, reply *wire.RelayReply) {
	hasTunnelOffer := sender.Link.OfferedHolder == reply.Holder
	sender.Link.OfferedHolder = 0
	switch {
	case !canRelay(sender):
	case reply.IsTunnelOffer():
		sender.Link.OfferedHolder = reply.Holder
	case reply.RingVersion > r.node.Ring.Version:
		// A witness confirms a disk only under its own ring or a later one.
		sender.Link.Send(&wire.RingUpdate{Version: r.node.Ring.Version})
	case reply.Requester != r.node.ID:
		if requester := r.node.Peers.Find(reply.Requester); reply.Holder == sender.ID && canRelay(requester) {
			if hasTunnelOffer {
				requester.Link.Send(wire.NewTunnelOffer(reply.Holder))
			}
			requester.Link.Send(reply)
		}
	case reply.LogEpoch == r.node.Store.GetDurable().LogEpoch:
		r.acceptRelayReply(sender, reply, hasTunnelOffer)
	}
}

func (r *Replica) acceptRelayReply(relay *peer.Peer, reply *wire.RelayReply, hasTunnelOffer bool) {
	holder := r.node.Peers.Find(reply.Holder)
	if holder == nil || !r.checkWitness(holder, &reply.Witness) {
		return
	}
	isNewWitness := holder.RelayedWitness != reply.Witness.Position
	holder.HasConfirmedDisk, holder.RelayedWitness = true, reply.Witness.Position
	if reply.End == (record.Position{}) {
		if isNewWitness {
			r.sendRelayRequest(relay, holder)
		}
	} else if reply.End.LogEpoch != holder.RelayedEnd.LogEpoch {
		// The relay's cursor trails the holder's log, and might never reach its newest end.
		holder.RelayedEnd = reply.End
	}
	if hasTunnelOffer && isAbsent(holder) && r.needsTunnel(holder) {
		r.node.Peers.DialTunnel(holder, relay)
	}
	r.checkVerification()
}
