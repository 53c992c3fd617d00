package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// These are multiples of the heartbeat interval.
const (
	// hintLifetimeMultiple is how long a hint lasts unless it is repeated.
	hintLifetimeMultiple = 4
	// hintLockMultiple is how long a node's own statement excludes one of another address.
	// It keeps a copy of a data directory from diverting the connections of the running original.
	hintLockMultiple = 1
)

// maxLocatingNodeCount is about the number of nodes that ask for addresses at one time because they have no leader.
const maxLocatingNodeCount = 16

// addressBook finds the nodes whose address in the ring is outdated.
//
// Only a leader can change the ring, and electing one needs the addresses. So a node without a leader, or at
// another address than its ring has, exchanges addresses with its join addresses and with the nodes that it needs.
// A hint is never trusted: each connection checks which node it reached.
type addressBook struct {
	controller *Controller
	config     *Config
	hints      map[ring.NodeID]addressHint
	// openAddresses holds the addresses with an unanswered Locate.
	openAddresses map[string]bool
	nextJoinIndex int
}

type addressHint struct {
	address string
	heardAt time.Duration
	// isFirstHand means that the node itself gave the address. Other hints are not passed on, so none can circulate.
	isFirstHand bool
}

func newAddressBook(controller *Controller) addressBook {
	return addressBook{controller: controller, config: &controller.config, hints: map[ring.NodeID]addressHint{}, openAddresses: map[string]bool{}}
}

// ResolveAddress returns the address at which node id runs, as far as this node knows, or "".
func (c *Controller) ResolveAddress(id ring.NodeID) string {
	return c.addresses.resolveAddress(c.config.Host.GetRing(), id)
}

// resolveAddress prefers a hint to the address in current, which may be nil.
func (b *addressBook) resolveAddress(current *ring.Ring, id ring.NodeID) string {
	if id == b.controller.identity.Node && b.controller.isAdmitted() {
		return b.config.Address
	}
	if hint, exists := b.hints[id]; exists {
		return hint.address
	}
	if current == nil || current.FindNode(id) == nil {
		return ""
	}
	address := current.FindNode(id).Address
	if self := current.FindNode(b.controller.identity.Node); self != nil && address == b.config.Address {
		// The leader will assume an exchange too.
		return self.Address
	}
	return address
}

// recordAddress takes a node's own statement of its address. It returns false if a process at another address has just claimed that ID.
func (b *addressBook) recordAddress(sender wire.NodeAddress) bool {
	now, known := b.config.Loop.Now(), b.hints[sender.Node]
	if known.isFirstHand && known.address != sender.Address && now-known.heardAt < hintLockMultiple*b.config.getHeartbeatInterval() {
		return false
	}
	if sender.Node != 0 {
		b.hints[sender.Node] = addressHint{address: sender.Address, heardAt: now, isFirstHand: true}
	}
	return true
}

func (b *addressBook) getOwnAddress() wire.NodeAddress {
	if !b.controller.isAdmitted() {
		return wire.NodeAddress{Address: b.config.Address}
	}
	return wire.NodeAddress{Node: b.controller.identity.Node, Address: b.config.Address}
}

// hasMoved reports whether the node's ring has it at another address.
func (b *addressBook) hasMoved() bool {
	current := b.config.Host.GetRing()
	if current == nil {
		return false
	}
	self := current.FindNode(b.controller.identity.Node)
	return self != nil && self.Address != b.config.Address
}

func (b *addressBook) refreshHints() {
	c, now, interval := b.controller, b.config.Loop.Now(), b.config.getHeartbeatInterval()
	maps.DeleteFunc(b.hints, func(_ ring.NodeID, hint addressHint) bool { return now-hint.heardAt > hintLifetimeMultiple*interval })
	isLeaderless := c.client.getLeaderAddress() == "" && now-c.client.leaderHeardAt > interval
	if current := b.config.Host.GetRing(); current != nil && (b.hasMoved() || isLeaderless && b.isSampled(current)) {
		b.locateNodes(current)
	}
}

// isSampled draws whether this node asks now. All nodes lose their leader together, and their connections would keep
// the controller replicas from electing one. A node that has moved announces itself to those that need it anyway.
func (b *addressBook) isSampled(current *ring.Ring) bool {
	return len(current.Nodes) <= maxLocatingNodeCount || b.controller.replica != nil || b.config.Loop.Random().IntN(len(current.Nodes)) < maxLocatingNodeCount
}

// listNeededNodes returns the controller replicas and the nodes that share a range with this one, sorted.
func (b *addressBook) listNeededNodes(current *ring.Ring) []ring.NodeID {
	self, ids := b.controller.identity.Node, slices.Clone(current.Controllers)
	for index := range current.Ranges {
		if involved := placement.ListInvolvedNodes(&current.Ranges[index]); slices.Contains(involved, self) {
			ids = append(ids, involved...)
		}
	}
	if replica := b.controller.replica; replica != nil && replica.state != nil {
		ids = append(ids, placement.ListVotingNodes(replica.state.Replicas)...)
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id ring.NodeID) bool { return id == self })
}

func (b *addressBook) locateNodes(current *ring.Ring) {
	request := &wire.Locate{ClusterID: current.ClusterID, RingVersion: current.Version, Sender: b.getOwnAddress(), Nodes: b.listNeededNodes(current)}
	for range min(len(b.config.JoinAddresses), maxCheckedJoinAddresses) {
		b.nextJoinIndex = (b.nextJoinIndex + 1) % len(b.config.JoinAddresses)
		b.sendLocate(b.config.JoinAddresses[b.nextJoinIndex], request)
	}
	for _, id := range request.Nodes {
		b.sendLocate(b.resolveAddress(current, id), request)
	}
}

func (b *addressBook) sendLocate(address string, request *wire.Locate) {
	if address == "" || address == b.config.Address || b.openAddresses[address] {
		return
	}
	b.openAddresses[address] = true
	callNode(b.controller, address, request, b.config.getHeartbeatInterval(), func(reply *wire.LocateReply, err error) {
		delete(b.openAddresses, address)
		if err != nil {
			return
		}
		b.recordAddress(reply.Sender)
		for _, other := range reply.Others {
			if !b.hints[other.Node].isFirstHand {
				b.hints[other.Node] = addressHint{address: other.Address, heardAt: b.config.Loop.Now()}
			}
		}
	})
}

func (b *addressBook) handleLocate(connection eventloop.Connection, request *wire.Locate) {
	reply := &wire.LocateReply{}
	if current := b.config.Host.GetRing(); current != nil && current.ClusterID == request.ClusterID {
		b.recordAddress(request.Sender)
		reply.Sender = b.getOwnAddress()
		for _, id := range request.Nodes {
			if hint := b.hints[id]; hint.isFirstHand {
				reply.Others = append(reply.Others, wire.NodeAddress{Node: id, Address: hint.address})
			} else if node := current.FindNode(id); node != nil && current.Version > request.RingVersion {
				reply.Others = append(reply.Others, wire.NodeAddress{Node: id, Address: node.Address})
			}
		}
	}
	connection.Send(reply)
}
