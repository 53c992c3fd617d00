package cut

import (
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// maxHeldEvents ends a hold early, which fails the attempt and bounds the queue.
const maxHeldEvents = 1 << 16

// heldEvent is a message or, if message is nil, the end of a connection.
type heldEvent struct {
	handler    eventloop.Handler
	connection eventloop.Connection
	message    wire.Message
	cause      error
}

// hold queues a node's input for one cut.
type hold struct {
	cutID uint64
	// connection is the coordinator's.
	connection eventloop.Connection
	timer      eventloop.Timer
	events     []heldEvent
}

// HoldMessage reports whether it has queued message, to pass it to handler when the
// hold ends. Every message that can carry a record must go through it.
func (p *Participant) HoldMessage(handler eventloop.Handler, connection eventloop.Connection, message wire.Message) bool {
	return p.hold != nil && p.queueEvent(heldEvent{handler: handler, connection: connection, message: message})
}

// HoldClose is HoldMessage for the end of a connection, which must follow its messages.
func (p *Participant) HoldClose(handler eventloop.Handler, connection eventloop.Connection, cause error) bool {
	return p.hold != nil && p.queueEvent(heldEvent{handler: handler, connection: connection, cause: cause})
}

func (p *Participant) queueEvent(event heldEvent) bool {
	if _, isCommand := event.message.(*wire.SnapshotCommand); isCommand {
		return false
	}
	hasCoordinatorFailed := event.message == nil && event.connection == p.hold.connection
	if hasCoordinatorFailed || len(p.hold.events) == maxHeldEvents {
		p.endHold()
		return false
	}
	if event.message != nil {
		event.message = wire.Retain(event.message)
	}
	p.hold.events = append(p.hold.events, event)
	return true
}

func (p *Participant) endHold() {
	ended := p.hold
	p.hold = nil
	ended.timer.Stop()
	for _, event := range ended.events {
		switch {
		case p.isClosed:
		case event.message != nil:
			event.handler.HandleMessage(event.connection, event.message)
		default:
			event.handler.HandleClose(event.connection, event.cause)
		}
	}
}

// WrapNetwork returns a network whose connections are subject to holds. After a hold,
// their handlers may get events of a connection that they have closed meanwhile.
func (p *Participant) WrapNetwork(network eventloop.Network) eventloop.Network {
	return gatedNetwork{network, p}
}

type gatedNetwork struct {
	eventloop.Network
	participant *Participant
}

func (n gatedNetwork) Dial(address string, handler eventloop.Handler) eventloop.Connection {
	return n.Network.Dial(address, &gatedHandler{handler, n.participant})
}

func (n gatedNetwork) DialBulk(address string, handler eventloop.Handler) eventloop.Connection {
	return n.Network.DialBulk(address, &gatedHandler{handler, n.participant})
}

type gatedHandler struct {
	handler     eventloop.Handler
	participant *Participant
}

func (h *gatedHandler) HandleMessage(connection eventloop.Connection, message wire.Message) {
	if !h.participant.HoldMessage(h.handler, connection, message) {
		h.handler.HandleMessage(connection, message)
	}
}

func (h *gatedHandler) HandleClose(connection eventloop.Connection, cause error) {
	if !h.participant.HoldClose(h.handler, connection, cause) {
		h.handler.HandleClose(connection, cause)
	}
}
