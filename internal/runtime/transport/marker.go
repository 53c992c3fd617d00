package transport

import (
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// maxUntrustedCounterStep is 97 days of cuts. A false number within it costs the archive one round,
// while one near the end of the counter would leave no higher number.
const maxUntrustedCounterStep = 1 << 24

// GetCutClock implements [eventloop.Network].
func (n *Network) GetCutClock() *eventloop.CutClock { return n.cutClock }

// appendMarker appends to buffer the frame that must precede the next message of the connection with cursor, if there is one.
func (n *Network) appendMarker(buffer []byte, cursor *eventloop.MarkerCursor, formatVersion uint8) []byte {
	if marker := cursor.TakeMarker(n.cutClock, formatVersion); marker != nil {
		return n.appendMessage(buffer, marker, formatVersion)
	}
	return buffer
}

// acceptMarker raises the clock, unless it refuses marker. dialer is the certificate on an accepted connection, and otherwise nil.
func (n *Network) acceptMarker(marker *wire.Marker, dialer *x509.Certificate) error {
	counter := n.cutClock.GetNumber().Counter
	if marker.Number.Counter > counter && marker.Number.Counter-counter > maxUntrustedCounterStep &&
		dialer != nil && (n.config.IsTrustedDialer == nil || !n.config.IsTrustedDialer(dialer)) {
		return fmt.Errorf("%w: cut counter %d exceeds %d by more than %d", wire.ErrMalformed, marker.Number.Counter, counter, maxUntrustedCounterStep)
	}
	n.cutClock.Raise(marker)
	return nil
}

// sendMarker precedes each message. Before the handshake has shown the peer's format version it does nothing.
func (c *Connection) sendMarker() {
	if marker := c.markers.TakeMarker(c.network.cutClock, c.formatVersion); marker != nil {
		c.queueMessage(marker)
	}
}

// prependMarker puts the marker ahead of the messages that were queued during the handshake.
func (c *Connection) prependMarker() {
	if c.GetQueuedBytes() == 0 {
		return
	}
	if frame := c.network.appendMarker(nil, &c.markers, c.formatVersion); frame != nil {
		c.fullChunks = slices.Insert(c.fullChunks, 0, append(c.loop.buffers.TakeBuffer(len(frame)), frame...))
		c.queuedBytes += len(frame)
	}
}

func (c *Connection) handleMarker(marker *wire.Marker) {
	var dialer *x509.Certificate
	if c.slot != nil {
		dialer = c.GetPeerCertificate()
	}
	if err := c.network.acceptMarker(marker, dialer); err != nil {
		// No Refusal, which would be final: this process may only be behind.
		c.network.reportRefusal(c.remoteAddress, err)
		c.fail(err)
	}
}
