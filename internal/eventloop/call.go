package eventloop

import (
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/wire"
)

// HandlerFuncs adapts functions to Handler, for one connection. OnMessage may be nil.
type HandlerFuncs struct {
	OnMessage func(wire.Message)
	OnClose   func(cause error)
}

// HandleMessage implements Handler.
func (h *HandlerFuncs) HandleMessage(_ Connection, message wire.Message) {
	if h.OnMessage != nil {
		h.OnMessage(message)
	}
}

// HandleClose implements Handler.
func (h *HandlerFuncs) HandleClose(_ Connection, cause error) { h.OnClose(cause) }

// Call sends request to address on a connection of its own. It passes done the first message
// of type Reply, or an error if the connection ends or timeout passes before that.
func Call[Reply wire.Message](loop Loop, dial func(address string, handler Handler) Connection,
	address string, request wire.Message, timeout time.Duration, done func(Reply, error),
) {
	var connection Connection
	var timer Timer
	var noReply Reply
	finish := func(reply Reply, err error) {
		connection.Close()
		timer.Stop()
		done(reply, err)
	}
	connection = dial(address, &HandlerFuncs{
		OnMessage: func(message wire.Message) {
			if reply, isReply := message.(Reply); isReply {
				finish(reply, nil)
			}
		},
		OnClose: func(cause error) { finish(noReply, cause) },
	})
	timer = loop.After(timeout, func() { finish(noReply, fmt.Errorf("no reply within %v", timeout)) })
	connection.Send(request)
}
