package controller

import (
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/wire"
)

var errLocalClose = errors.New("local connection closed")

// handlerFuncs adapts functions to eventloop.Handler, for one connection. onMessage may be nil.
type handlerFuncs struct {
	onMessage func(wire.Message)
	onClose   func(cause error)
}

func (h *handlerFuncs) HandleMessage(_ eventloop.Connection, message wire.Message) {
	if h.onMessage != nil {
		h.onMessage(message)
	}
}

func (h *handlerFuncs) HandleClose(_ eventloop.Connection, cause error) { h.onClose(cause) }

// localConnection is one end of a connection from a controller to itself: a node
// may be unable to dial the address that it advertises. It does not copy messages,
// so the controller never modifies one that it has sent.
type localConnection struct {
	loop     eventloop.Loop
	handler  eventloop.Handler
	peer     *localConnection
	isClosed bool
}

func (l *localConnection) Send(message wire.Message) {
	if !l.isClosed {
		l.deliverEvent(func() { l.peer.handler.HandleMessage(l.peer, message) })
	}
}

func (l *localConnection) SendBulk(message wire.Message) { l.Send(message) }

func (*localConnection) GetProgress() eventloop.Progress { return eventloop.Progress{} }

func (*localConnection) GetFormatVersion() uint8 { return wire.FormatVersion }

func (*localConnection) GetQueuedBytes() int { return 0 }

func (l *localConnection) Close() {
	l.isClosed = true
	l.deliverEvent(func() {
		l.peer.isClosed = true
		l.peer.handler.HandleClose(l.peer, errLocalClose)
	})
}

func (l *localConnection) deliverEvent(event func()) {
	l.loop.Defer(func() {
		if !l.peer.isClosed {
			event()
		}
	})
}

func (c *Controller) dialNode(address string, handler eventloop.Handler) eventloop.Connection {
	if address != c.config.Address {
		return c.config.Network.Dial(address, handler)
	}
	dialed := &localConnection{loop: c.config.Loop, handler: handler}
	accepted := &localConnection{loop: c.config.Loop, peer: dialed}
	accepted.handler = &handlerFuncs{
		onMessage: func(message wire.Message) { c.handleMessage(accepted, message) },
		onClose:   func(error) { c.HandleClose(accepted) },
	}
	dialed.peer = accepted
	return dialed
}

// callNode sends request on a connection of its own, and passes done the reply or an
// error. It does not call done once the controller is closed.
func callNode[Reply wire.Message](c *Controller, address string, request wire.Message, timeout time.Duration, done func(Reply, error)) {
	var connection eventloop.Connection
	var timer eventloop.Timer
	finish := func(reply Reply, err error) {
		connection.Close()
		timer.Stop()
		if !c.isClosed {
			done(reply, err)
		}
	}
	var noReply Reply
	connection = c.dialNode(address, &handlerFuncs{
		onMessage: func(message wire.Message) {
			if reply, isReply := message.(Reply); isReply {
				finish(reply, nil)
			}
		},
		onClose: func(cause error) { finish(noReply, cause) },
	})
	timer = c.config.Loop.After(timeout, func() { finish(noReply, fmt.Errorf("no reply within %v", timeout)) })
	connection.Send(request)
}
