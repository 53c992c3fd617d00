package channel

import (
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// MaxChannels limits the channels of one accepted connection. It exceeds both the nodes of a ring and the clients of a relay.
const MaxChannels = 1 << 14

// Acceptor is the listener of channels. It gives the channels of any number of accepted connections to one handler.
type Acceptor struct {
	loop    eventloop.Loop
	handler eventloop.Handler
	sets    map[eventloop.Connection]*Set
}

// NewAcceptor returns an Acceptor with no carrier.
func NewAcceptor(loop eventloop.Loop, handler eventloop.Handler) *Acceptor {
	return &Acceptor{loop: loop, handler: handler, sets: map[eventloop.Connection]*Set{}}
}

// HandleMessage takes the messages for which wire.Kind.IsChannel holds.
func (a *Acceptor) HandleMessage(carrier eventloop.Connection, message wire.Message) {
	set := a.sets[carrier]
	request, isOpen := message.(*wire.OpenChannel)
	if !isOpen {
		if set != nil {
			set.HandleMessage(message)
		}
		return
	}
	if set == nil {
		set = NewSet(a.loop, carrier)
		a.sets[carrier] = set
	}
	if err := set.Accept(request, MaxChannels, a.handler); err != nil {
		carrier.Send(&wire.CloseChannel{Channel: request.Channel, Reason: err.Error()})
		set.HandleMessage(&wire.CloseChannel{Channel: request.Channel, Reason: err.Error()})
	}
}

// HandleClose ends the channels of carrier, which may be any connection.
func (a *Acceptor) HandleClose(carrier eventloop.Connection, cause error) {
	if set := a.sets[carrier]; set != nil {
		delete(a.sets, carrier)
		set.Fail(cause)
	}
}
