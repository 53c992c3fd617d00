package peer

import (
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// tunnel is an eventloop.Connection whose messages a third node forwards. That node keeps no state, and may lose frames.
// A gap ends the tunnel, so each end receives a prefix. The loss of the last frames is silence, as on a direct connection.
type tunnel struct {
	relay eventloop.Connection
	codec wire.Codec
	// next is the header of the next frame to send.
	next          wire.TunnelFrame
	receivedCount uint64
	isClosed      bool
}

func (t *tunnel) sendFrame(payload []byte) {
	if !t.isClosed {
		frame := t.next
		frame.Payload = payload
		t.next.Sequence++
		t.relay.SendBulk(&frame)
	}
}

func (t *tunnel) Send(message wire.Message)     { t.sendFrame(t.codec.Encode(nil, message)) }
func (t *tunnel) SendBulk(message wire.Message) { t.Send(message) }
func (*tunnel) GetProgress() eventloop.Progress { return eventloop.Progress{} }
func (t *tunnel) GetQueuedBytes() int           { return t.relay.GetQueuedBytes() }
func (*tunnel) GetFormatVersion() uint8         { return wire.MinFormatVersion }

func (t *tunnel) Close() {
	t.sendFrame(nil)
	t.isClosed = true
}

// getTunnel returns the connection of p, which may be nil, if that is a tunnel.
func (p *Peer) getTunnel() *tunnel {
	if p == nil || p.Link == nil {
		return nil
	}
	current, _ := p.Link.Connection.(*tunnel)
	return current
}

// HasDialedTunnel reports whether the link of the neighbor comes from DialTunnel.
func (p *Peer) HasDialedTunnel() bool { return p.getTunnel() != nil && p.getTunnel().next.IsFromDialer }

// DialTunnel replaces the link of neighbor with one through relay, unless it is a tunnel already.
func (s *Set) DialTunnel(neighbor, relay *Peer) {
	if neighbor.getTunnel() == nil {
		s.Disconnect(neighbor)
		header := wire.TunnelFrame{From: s.self, To: neighbor.ID, TunnelID: s.config.Loop.Random().Uint64(), IsFromDialer: true}
		s.attachConnection(neighbor, &tunnel{relay: relay.Link.Connection, next: header})
	}
}

// HandleTunnelFrame takes a frame for this node, which relay has forwarded.
func (s *Set) HandleTunnelFrame(relay *Peer, frame *wire.TunnelFrame) {
	current := s.Find(frame.From).getTunnel()
	if current == nil || current.next.TunnelID != frame.TunnelID {
		s.acceptTunnel(relay, frame)
		return
	}
	message, err := current.codec.Decode(frame.Payload)
	if err != nil || frame.Sequence != current.receivedCount {
		s.HandleClose(current, err)
		return
	}
	current.receivedCount++
	s.HandleMessage(current, message)
}

// acceptTunnel ignores frame unless it is the first of a dial.
func (s *Set) acceptTunnel(relay *Peer, frame *wire.TunnelFrame) {
	accepted := &tunnel{relay: relay.Link.Connection, next: wire.TunnelFrame{From: s.self, To: frame.From, TunnelID: frame.TunnelID}, receivedCount: 1}
	message, _ := accepted.codec.Decode(frame.Payload) // An invalid payload is no hello.
	if hello, isHello := message.(*wire.PeerHello); isHello && frame.IsFromDialer && hello.From == frame.From {
		s.handleHello(accepted, nil, hello)
	}
}
