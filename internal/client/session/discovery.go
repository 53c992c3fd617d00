package session

import (
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// discovery looks for the ring while no node answers. It dials the configured
// addresses and the last ring's nodes in turn, without waiting for earlier dials,
// so that a paused node does not delay it. ProbeTimeout bounds the open dials.
type discovery struct {
	session   *Session
	timer     eventloop.Timer
	nextIndex int
	dialCount int
	dials     []*discoveryDial
	// failure is that of the last dial since the start.
	failure connectionFailure
}

// discoveryDial is one connection that asks an address for its ring.
type discoveryDial struct {
	discovery  *discovery
	address    string
	connection eventloop.Connection
	timer      eventloop.Timer
}

func (d *discovery) start() {
	if d.timer == nil && !d.session.isClosed {
		d.dialNextAddress()
	}
}

func (d *discovery) stop() {
	stopTimer(&d.timer)
	d.dialCount, d.failure.cause, d.failure.isRefusal = 0, nil, false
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
	dial := &discoveryDial{discovery: d, address: addresses[d.nextIndex%len(addresses)]}
	dial.connection = s.config.Network.Dial(dial.address, dial)
	dial.connection.Send(s.newHello(0))
	dial.timer = s.loop.After(s.config.ProbeTimeout, func() {
		dial.fail(fmt.Errorf("no ring within %v: the node is unreachable or has not joined a cluster", s.config.ProbeTimeout))
	})
	d.dials = append(d.dials, dial)
	d.nextIndex++
	d.dialCount++
	d.timer = s.loop.After(s.drawBackoff(d.dialCount/min(len(addresses), 8)), d.dialNextAddress)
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
func (d *discoveryDial) HandleMessage(_ eventloop.Connection, message wire.Message) {
	switch message := message.(type) {
	case *wire.Refusal:
		d.fail(refusalError{message})
	case *wire.RingUpdate:
		d.handleRing(message)
	}
}

// handleRing adopts the ring of update and connects to a member, which then reports ring changes.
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
	d.close()
	s.adoptRing(received)
	if node := s.ring.FindNodeByAddress(d.address); node != nil {
		s.Connect(node.ID)
	}
}

// HandleClose implements eventloop.Handler.
func (d *discoveryDial) HandleClose(_ eventloop.Connection, cause error) {
	d.connection = nil
	d.fail(cause)
}
