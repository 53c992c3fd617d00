package relay

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/channel"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// maxQueuedBytes is the backlog to a node from which a client that adds to it loses its channel. At twice that, all would lose the connection.
const maxQueuedBytes = 32 << 20

// forwarder joins each channel of a client with one to the node that it names. It stays connected to every running node, so that the clients
// of a failed relay wait for no handshake. These are not the cache's connections, so a load delays no reply to a write.
type forwarder struct {
	loop    eventloop.Loop
	network eventloop.Network
	ring    *ring.Ring
	// carriers has the open connections. Those of renewalCarriers have the channels that start with a wire.RenewLeases, which so waits behind no write.
	carriers, renewalCarriers map[ring.NodeID]*carrier
	// outbound has the channel to a node for each channel of a client.
	outbound     map[*channel.Channel]*channel.Channel
	connectTime  time.Duration
	messageCount uint64
	// listenAddress and isStopping are sent in each Hello. With an empty listenAddress, the Hello is not repeated.
	listenAddress string
	isStopping    bool
}

// carrier is the connection to one node.
type carrier struct {
	forwarder *forwarder
	// table is the map of the forwarder that has it.
	table      map[ring.NodeID]*carrier
	node       ring.NodeID
	address    string
	connection eventloop.Connection
	channels   *channel.Set
}

// replyHandler passes what a node sends in one channel to the client's.
type replyHandler struct {
	forwarder *forwarder
	inbound   *channel.Channel
}

func newForwarder(loop eventloop.Loop, network eventloop.Network) *forwarder {
	return &forwarder{
		loop: loop, network: network, carriers: map[ring.NodeID]*carrier{}, renewalCarriers: map[ring.NodeID]*carrier{},
		outbound: map[*channel.Channel]*channel.Channel{},
	}
}

func (f *forwarder) handleRing(current *ring.Ring) {
	f.ring = current
	for _, table := range []map[ring.NodeID]*carrier{f.carriers, f.renewalCarriers} {
		for _, id := range slices.Sorted(maps.Keys(table)) {
			if open, member := table[id], current.FindNode(id); member == nil || member.Address != open.address {
				open.fail(fmt.Errorf("node %d is no longer at %s", id, open.address))
			}
		}
	}
}

// connectToNodes dials the running nodes that no client has asked for, and sends the others a heartbeat.
func (f *forwarder) connectToNodes(now time.Duration) {
	if now < f.connectTime {
		return
	}
	f.connectTime = now + wire.RelayHeartbeatInterval
	for index := range f.ring.Nodes {
		member := &f.ring.Nodes[index]
		if open := f.carriers[member.ID]; open != nil && f.listenAddress != "" {
			open.sendHello()
		} else if member.State.IsRunning() {
			f.findOrDialCarrier(f.carriers, member)
		}
	}
}

func (f *forwarder) findOrDialCarrier(table map[ring.NodeID]*carrier, member *ring.Node) *carrier {
	if table[member.ID] == nil {
		added := &carrier{forwarder: f, table: table, node: member.ID, address: member.Address}
		added.connection = f.network.Dial(member.Address, added)
		added.sendHello()
		added.channels, table[member.ID] = channel.NewSet(f.loop, added.connection), added
	}
	return table[member.ID]
}

// forwardToNode dials only the addresses of the ring, whatever a client names.
func (f *forwarder) forwardToNode(inbound *channel.Channel, message wire.Message) {
	outbound := f.outbound[inbound]
	if outbound == nil {
		member := f.ring.FindNodeByAddress(inbound.GetAddress())
		if member == nil {
			inbound.CloseWithReason(fmt.Sprintf("version %d of the ring, which the relay has, has no node at that address", f.ring.Version))
			return
		}
		table := f.carriers
		if eventloop.IsType[*wire.RenewLeases](message) {
			table = f.renewalCarriers
		}
		outbound = f.findOrDialCarrier(table, member).channels.Open(channel.GetRemoteAddress(inbound.GetCarrier()), inbound.GetFormatVersion(), &replyHandler{f, inbound})
		f.outbound[inbound] = outbound
	}
	if queuedBytes := outbound.GetQueuedBytes(); queuedBytes > maxQueuedBytes {
		inbound.CloseWithReason(fmt.Sprintf("the relay has %d bytes queued for that node, limit %d", queuedBytes, maxQueuedBytes))
		f.handleClose(inbound, "the relay has too many bytes queued")
		return
	}
	f.passMessage(inbound, outbound, message)
}

func (f *forwarder) passMessage(source, target *channel.Channel, message wire.Message) {
	if f.messageCount++; source.IsReceivingBulk() {
		target.SendBulk(message)
	} else {
		target.Send(message)
	}
}

// handleClose passes reason to the node. It is empty unless the client may still be running.
func (f *forwarder) handleClose(inbound *channel.Channel, reason string) {
	if outbound := f.outbound[inbound]; outbound != nil {
		outbound.CloseWithReason(reason)
		delete(f.outbound, inbound)
	}
}

func (h *replyHandler) HandleMessage(outbound eventloop.Connection, message wire.Message) {
	h.forwarder.passMessage(outbound.(*channel.Channel), h.inbound, message)
}

func (h *replyHandler) HandleClose(_ eventloop.Connection, cause error) {
	h.inbound.CloseWithReason("at the relay: " + cause.Error())
	delete(h.forwarder.outbound, h.inbound)
}

func (c *carrier) sendHello() {
	f := c.forwarder
	c.connection.Send(&wire.Hello{ClusterID: f.ring.ClusterID, Node: c.node, IsCheckOnly: true, RelayAddress: f.listenAddress, IsRelayStopping: f.isStopping})
}

func (c *carrier) HandleMessage(_ eventloop.Connection, message wire.Message) {
	if refusal, isRefusal := message.(*wire.Refusal); isRefusal {
		c.fail(refusal.ToError())
	} else {
		c.channels.HandleMessage(message)
	}
}

func (c *carrier) HandleClose(_ eventloop.Connection, cause error) { c.fail(cause) }

func (c *carrier) fail(cause error) {
	c.connection.Close()
	delete(c.table, c.node)
	c.channels.Fail(cause)
}
