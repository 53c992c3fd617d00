package identity

import (
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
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

// MaxLocatingNodeCount is about the number of nodes that ask for addresses at one time because they have no leader.
const MaxLocatingNodeCount = 16

// AddressBook finds the nodes whose address in the ring is outdated.
//
// Only a leader can change the ring, and electing one needs the addresses. So a node without a leader, or at
// another address than its ring has, exchanges addresses with its join addresses and with the nodes that it needs.
// A hint is never trusted: each connection checks which node it reached.
// For example, if all nodes restart on new addresses, each tells its join address where it runs, and learns there where the replicas run.
type AddressBook struct {
	caller   *rpc.Caller
	identity *Identity
	config   *env.Config
	hints    map[ring.NodeID]addressHint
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

// NewAddressBook returns a book without hints.
func NewAddressBook(config *env.Config, caller *rpc.Caller, identity *Identity) *AddressBook {
	return &AddressBook{config: config, caller: caller, identity: identity, hints: map[ring.NodeID]addressHint{}, openAddresses: map[string]bool{}}
}

// Resolve returns the address at which node id runs, as far as this node knows, or "".
func (b *AddressBook) Resolve(id ring.NodeID) string {
	return b.ResolveInRing(b.config.Host.GetRing(), id)
}

// ResolveInRing prefers a hint to the address in current, which may be nil.
func (b *AddressBook) ResolveInRing(current *ring.Ring, id ring.NodeID) string {
	if id == b.identity.GetNodeID() && b.identity.IsAdmitted() {
		return b.config.Address
	}
	if hint, exists := b.hints[id]; exists {
		return hint.address
	}
	if current == nil || current.FindNode(id) == nil {
		return ""
	}
	address := current.FindNode(id).Address
	if self := current.FindNode(b.identity.GetNodeID()); self != nil && address == b.config.Address {
		// The leader will assume an exchange too.
		return self.Address
	}
	return address
}

// RecordAddress takes a node's own statement of its address. It returns false if a process at another address has just claimed that ID.
func (b *AddressBook) RecordAddress(sender wire.NodeAddress) bool {
	now, known := b.config.Loop.Now(), b.hints[sender.Node]
	if known.isFirstHand && known.address != sender.Address && now-known.heardAt < hintLockMultiple*b.config.GetHeartbeatInterval() {
		return false
	}
	if sender.Node != 0 {
		b.hints[sender.Node] = addressHint{address: sender.Address, heardAt: now, isFirstHand: true}
	}
	return true
}

// GetOwnAddress names the node only if its disk is admitted.
func (b *AddressBook) GetOwnAddress() wire.NodeAddress {
	if !b.identity.IsAdmitted() {
		return wire.NodeAddress{Address: b.config.Address}
	}
	return wire.NodeAddress{Node: b.identity.GetNodeID(), Address: b.config.Address}
}

// hasMoved reports whether the node's ring has it at another address.
func (b *AddressBook) hasMoved() bool {
	current := b.config.Host.GetRing()
	if current == nil {
		return false
	}
	self := current.FindNode(b.identity.GetNodeID())
	return self != nil && self.Address != b.config.Address
}

// RefreshHints drops old hints, and asks for addresses if the node has moved or isLeaderless.
// hasReplica says whether it runs a controller replica, and replicaNodes has the voters of that replica's group.
func (b *AddressBook) RefreshHints(isLeaderless, hasReplica bool, replicaNodes []ring.NodeID) {
	now, interval := b.config.Loop.Now(), b.config.GetHeartbeatInterval()
	maps.DeleteFunc(b.hints, func(_ ring.NodeID, hint addressHint) bool { return now-hint.heardAt > hintLifetimeMultiple*interval })
	if current := b.config.Host.GetRing(); current != nil && (b.hasMoved() || isLeaderless && (hasReplica || b.isSampled(current))) {
		b.locateNodes(current, replicaNodes)
	}
}

// isSampled draws whether this node asks now. All nodes lose their leader together, and their connections would keep
// the controller replicas from electing one. A node that has moved announces itself to those that need it anyway.
func (b *AddressBook) isSampled(current *ring.Ring) bool {
	return len(current.Nodes) <= MaxLocatingNodeCount || b.config.Loop.Random().IntN(len(current.Nodes)) < MaxLocatingNodeCount
}

// listNeededNodes returns the controller replicas and the nodes that share a range with this one, sorted.
func (b *AddressBook) listNeededNodes(current *ring.Ring, replicaNodes []ring.NodeID) []ring.NodeID {
	self, ids := b.identity.GetNodeID(), slices.Concat(current.Controllers, replicaNodes)
	for index := range current.Ranges {
		if involved := placement.ListInvolvedNodes(&current.Ranges[index]); slices.Contains(involved, self) {
			ids = append(ids, involved...)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id ring.NodeID) bool { return id == self })
}

func (b *AddressBook) locateNodes(current *ring.Ring, replicaNodes []ring.NodeID) {
	request := &wire.Locate{ClusterID: current.ClusterID, RingVersion: current.Version, Sender: b.GetOwnAddress(), Nodes: b.listNeededNodes(current, replicaNodes)}
	for range min(len(b.config.JoinAddresses), MaxCheckedJoinAddresses) {
		b.nextJoinIndex = (b.nextJoinIndex + 1) % len(b.config.JoinAddresses)
		b.sendLocate(b.config.JoinAddresses[b.nextJoinIndex], request)
	}
	for _, id := range request.Nodes {
		b.sendLocate(b.ResolveInRing(current, id), request)
	}
}

func (b *AddressBook) sendLocate(address string, request *wire.Locate) {
	if address == "" || address == b.config.Address || b.openAddresses[address] {
		return
	}
	b.openAddresses[address] = true
	rpc.Call(b.caller, address, request, b.config.GetHeartbeatInterval(), func(reply *wire.LocateReply, err error) {
		delete(b.openAddresses, address)
		if err != nil {
			return
		}
		b.RecordAddress(reply.Sender)
		for _, other := range reply.Others {
			if !b.hints[other.Node].isFirstHand {
				b.hints[other.Node] = addressHint{address: other.Address, heardAt: b.config.Loop.Now()}
			}
		}
	})
}

// HandleLocate answers request with the addresses that this node has first-hand, or from a newer ring.
func (b *AddressBook) HandleLocate(connection eventloop.Connection, request *wire.Locate) {
	reply := &wire.LocateReply{}
	if current := b.config.Host.GetRing(); current != nil && current.ClusterID == request.ClusterID {
		b.RecordAddress(request.Sender)
		reply.Sender = b.GetOwnAddress()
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

// MaxCheckedJoinAddresses limits the connections that a starting node opens.
const MaxCheckedJoinAddresses = 5
