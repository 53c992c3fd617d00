package session

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// discovery looks for the ring while no node answers. It dials the configured addresses and the last ring's nodes in turn,
// without waiting for earlier dials, so that a paused node does not delay it. It skips an address that has a connection.
type discovery struct {
	session   *Session
	timer     eventloop.Timer
	nextIndex int
	turnCount int
	// dialedAt is the time of the last dial, or of the start.
	dialedAt time.Duration
	dials    []*discoveryDial
	// failure describes the last failed dial since the start.
	failure connectionFailure
}

// secondDialDivisor divides Config.ProbeTimeout into the wait before a second dial of an address that is no member's.
// That may be a load balancer, which has passed the first one to a paused node. Each further dial waits twice as long.
const secondDialDivisor = 5

// discoveryDial is one connection that asks an address for its ring.
type discoveryDial struct {
	discovery  *discovery
	address    string
	connection eventloop.Connection
	timer      eventloop.Timer
	dialedAt   time.Duration
	// successor, unless nil, has taken over the connection, and gets every event but the answer to the discovery's Hello.
	successor  *peer
	isAnswered bool
}

func (d *discovery) start() {
	if d.timer == nil && !d.session.isClosed {
		d.dialedAt = d.session.loop.Now()
		d.dialNextAddress()
	}
}

func (d *discovery) stop() {
	stopTimer(&d.timer)
	d.turnCount, d.failure.cause, d.failure.isRefusal = 0, nil, false
	for len(d.dials) > 0 {
		d.dials[0].close()
	}
}

func (d *discovery) dialNextAddress() {
	s := d.session
	for _, target := range s.peers {
		if target.isEstablished && !target.isSilent {
			d.stop()
			return
		}
	}
	addresses := slices.Clone(s.config.Addresses)
	if s.ring != nil {
		for _, node := range s.ring.Nodes {
			if !slices.Contains(s.config.Addresses, node.Address) {
				addresses = append(addresses, node.Address)
			}
		}
	}
	// A handshake proves that its node runs, and further ones would compete with it.
	isHandshake := func(connection eventloop.Connection) bool {
		return connection.GetProgress().Phase == eventloop.PhaseHandshake
	}
	if s.loop.Now()-d.dialedAt >= s.config.ProbeTimeout || !slices.ContainsFunc(s.listConnections(), isHandshake) {
		busyAddresses := d.listBusyAddresses()
		for range addresses {
			address := addresses[d.nextIndex%len(addresses)]
			if d.nextIndex++; !busyAddresses[address] {
				d.dialAddress(address)
				break
			}
		}
	}
	d.turnCount++
	d.timer = s.loop.After(s.drawBackoff(d.turnCount/min(len(addresses), 8)), d.dialNextAddress)
}

// listBusyAddresses returns the addresses that must not be dialed again now.
func (d *discovery) listBusyAddresses() map[string]bool {
	s, busyAddresses, dialCounts := d.session, map[string]bool{}, map[string]int{}
	for _, dial := range d.dials {
		busyAddresses[dial.address] = s.loop.Now()-dial.dialedAt < s.config.ProbeTimeout/secondDialDivisor<<dialCounts[dial.address] ||
			s.ring != nil && s.ring.FindNodeByAddress(dial.address) != nil
		dialCounts[dial.address]++
	}
	for _, target := range s.peers {
		if target.connection != nil {
			busyAddresses[target.address] = true
		}
	}
	return busyAddresses
}

func (d *discovery) dialAddress(address string) {
	s := d.session
	dial := &discoveryDial{discovery: d, address: address, dialedAt: s.loop.Now()}
	dial.connection = s.config.Network.Dial(address, dial)
	dial.connection.Send(s.newHello(0))
	dial.timer = eventloop.AfterSilence(s.loop, dial.connection, eventloop.NewSilenceTimeouts(s.config.ProbeTimeout), func(silence time.Duration) {
		dial.fail(fmt.Errorf("no ring within %v: %s", silence.Round(s.config.SuspectAfter), dial.describeWait()))
	})
	d.dials, d.dialedAt = append(d.dials, dial), dial.dialedAt
}

// takeConnection passes successor the connection of a dial to its address, or returns nil. Its own Hello then checks the node's ID.
func (d *discovery) takeConnection(successor *peer) eventloop.Connection {
	for _, dial := range d.dials {
		if ring.IsSameAddress(dial.address, successor.address) {
			connection := dial.connection
			dial.connection, dial.successor = nil, successor
			dial.close()
			return connection
		}
	}
	return nil
}

func (d *discoveryDial) describeWait() string {
	if phase := d.connection.GetProgress().Phase; phase != eventloop.PhaseEstablished {
		return phase.DescribeWait()
	}
	return "the node is unresponsive or has not joined a cluster"
}

func (d *discoveryDial) close() {
	if d.connection != nil {
		d.connection.Close()
	}
	d.timer.Stop()
	d.discovery.dials = slices.DeleteFunc(d.discovery.dials, func(dial *discoveryDial) bool { return dial == d })
}

func (d *discoveryDial) fail(cause error) {
	d.close()
	d.discovery.session.recordFailure(&d.discovery.failure, d.address, cause)
	if report := d.discovery.session.config.OnDiscoveryError; report != nil {
		report(d.address, cause)
	}
}

// HandleMessage implements eventloop.Handler.
func (d *discoveryDial) HandleMessage(connection eventloop.Connection, message wire.Message) {
	isFirstRing := !d.isAnswered && eventloop.IsType[*wire.RingUpdate](message)
	if d.isAnswered = d.isAnswered || isFirstRing; d.successor != nil {
		if !isFirstRing {
			d.successor.HandleMessage(connection, message)
		}
		return
	}
	switch message := message.(type) {
	case *wire.Refusal:
		d.fail(refusalError{message})
	case *wire.RingUpdate:
		d.handleRing(message)
	}
}

// handleRing adopts the ring of update and passes each dial of a member to its peer, which then gets ring changes.
func (d *discoveryDial) handleRing(update *wire.RingUpdate) {
	s := d.discovery.session
	received, err := s.resolveRing(update)
	if err != nil {
		d.fail(err)
		return
	}
	if received == nil && s.ring == nil {
		d.fail(errors.New("the answer to Hello has no ring"))
		return
	}
	s.adoptRing(received)
	for _, dial := range slices.Clone(d.discovery.dials) {
		if node := s.ring.FindNodeByAddress(dial.address); node != nil {
			s.Connect(node.ID)
		}
	}
	d.close()
}

// HandleClose implements eventloop.Handler.
func (d *discoveryDial) HandleClose(connection eventloop.Connection, cause error) {
	if d.successor != nil {
		d.successor.HandleClose(connection, cause)
		return
	}
	d.connection = nil
	d.fail(cause)
}
