package relays

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/channel"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

var _ session.SeparateDialer = (*Selector)(nil)

// separateChannel is the only channel of a connection to a relay. Each ends with the other.
type separateChannel struct {
	*channel.Channel
	handler eventloop.Handler
}

// DialSeparately implements session.SeparateDialer. The connection outlasts a change of the active relay.
func (s *Selector) DialSeparately(address string, handler eventloop.Handler) eventloop.Connection {
	if s.active == nil {
		return newFailedConnection(s.loop, handler, s.newUnavailableError())
	}
	var channels *channel.Set
	carrier := s.config.Network.Dial(s.chooseSeparateLink().relay.address, &eventloop.HandlerFuncs{
		OnMessage: func(message wire.Message) { channels.HandleMessage(message) },
		OnClose:   func(cause error) { channels.Fail(cause) },
	})
	// A relay of another cluster closes the connection at this probe.
	carrier.Send(s.config.NewProbe())
	channels = channel.NewSet(s.loop, carrier)
	opened := &separateChannel{handler: handler}
	opened.Channel = channels.Open(address, wire.FormatVersion, opened)
	return opened
}

// chooseSeparateLink returns the active link or, while that is late by over Config.MinTimeout, an equally healthy one that is less late.
// It ignores the raised timeout, which can exceed a lease: a separate connection costs its relay no load of keys.
func (s *Selector) chooseSeparateLink() *link {
	chosen, now := s.active, s.loop.Now()
	for _, target := range s.relays {
		if other := target.link; other != nil && other.isAnswering(now) && other.findProblem(now) <= chosen.findProblem(now) &&
			other.connection.GetFormatVersion() >= chosen.connection.GetFormatVersion() &&
			chosen.getCurrentDelay(now) > max(other.getCurrentDelay(now), s.config.MinTimeout) {
			chosen = other
		}
	}
	return chosen
}

// getCurrentDelay returns the lateness of the unanswered probe, or the last reported silence of the nodes if that is longer.
func (l *link) getCurrentDelay(now time.Duration) time.Duration {
	if l.isProbing() {
		return max(now-l.probeTime-l.shortestRoundTrip, l.status.NodeSilence)
	}
	return l.status.NodeSilence
}

// Close implements eventloop.Connection.
func (c *separateChannel) Close() {
	c.Channel.Close()
	c.GetCarrier().Close()
}

// HandleMessage implements eventloop.Handler.
func (c *separateChannel) HandleMessage(_ eventloop.Connection, message wire.Message) {
	c.handler.HandleMessage(c, message)
}

// HandleClose implements eventloop.Handler.
func (c *separateChannel) HandleClose(_ eventloop.Connection, cause error) {
	c.GetCarrier().Close()
	c.handler.HandleClose(c, cause)
}
