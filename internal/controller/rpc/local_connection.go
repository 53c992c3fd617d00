package rpc

import (
	"errors"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

var errLocalClose = errors.New("local connection closed")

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
