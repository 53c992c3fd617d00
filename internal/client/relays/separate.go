package relays

import (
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
	carrier := s.config.Network.Dial(s.active.relay.address, &eventloop.HandlerFuncs{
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
