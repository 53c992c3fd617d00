package node

import (
	"iter"
	"maps"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/channel"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// maxRelayCount bounds the relays that a node lists.
const maxRelayCount = 4096

// relaySet holds the relays that have sent a heartbeat, and have not said that they are stopping. Only operators read it.
type relaySet struct {
	// heartbeatTimes is indexed by wire.Hello.RelayAddress, which the successor of a failed relay may take over.
	heartbeatTimes map[string]time.Duration
	// addresses has that address for each open connection.
	addresses map[eventloop.Connection]string
	// nextPruneTime is the earliest time of the next pruneRelays.
	nextPruneTime time.Duration
}

func newRelaySet() relaySet {
	return relaySet{heartbeatTimes: map[string]time.Duration{}, addresses: map[eventloop.Connection]string{}}
}

func (s *relaySet) recordHeartbeat(connection eventloop.Connection, hello *wire.Hello, now time.Duration) {
	if hello.RelayAddress == "" || channel.IsChannel(connection) {
		return
	}
	s.addresses[connection] = hello.RelayAddress
	s.pruneRelays(now)
	if _, isListed := s.heartbeatTimes[hello.RelayAddress]; hello.IsRelayStopping {
		delete(s.heartbeatTimes, hello.RelayAddress)
	} else if isListed || len(s.heartbeatTimes) < maxRelayCount {
		s.heartbeatTimes[hello.RelayAddress] = now
	}
}

// pruneRelays forgets the relays that have long been disconnected. Only a heartbeat calls it, so a failure of all relays stays listed.
func (s *relaySet) pruneRelays(now time.Duration) {
	if now < s.nextPruneTime {
		return
	}
	s.nextPruneTime = now + wire.RelayHeartbeatInterval
	isConnected := make(map[string]bool, len(s.addresses))
	for _, address := range s.addresses {
		isConnected[address] = true
	}
	maps.DeleteFunc(s.heartbeatTimes, func(address string, heartbeatTime time.Duration) bool {
		return !isConnected[address] && now-heartbeatTime > unresponsiveReaderRetention
	})
}

// findRelayAddress returns the address of the relay that carries connection, or "".
func (s *relaySet) findRelayAddress(connection eventloop.Connection) string {
	if carried, isChannel := connection.(*channel.Channel); isChannel {
		return s.addresses[carried.GetCarrier()]
	}
	return ""
}

// Relays yields the address of each relay, and the loop time of its last heartbeat.
func (n *Node) Relays() iter.Seq2[string, time.Duration] { return maps.All(n.relays.heartbeatTimes) }

// DescribeClientAddress returns the address of the client of an open connection, as operators see it, and that of its relay or "".
func (n *Node) DescribeClientAddress(connection eventloop.Connection) (description, relayAddress string) {
	if relayAddress = n.relays.findRelayAddress(connection); relayAddress != "" {
		return connection.(*channel.Channel).GetAddress() + " via " + relayAddress, relayAddress
	}
	return channel.GetRemoteAddress(connection), ""
}
