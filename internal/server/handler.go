package server

import (
	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/node"
	"github.com/helmsgate/ringkv/internal/wire"
)

// handler adds the operator requests and draining to a node. It belongs to the loop.
type handler struct {
	node       *node.Node
	address    string
	inspector  inspector
	writers    connectedWriters
	isDraining bool
}

func newHandler(served *node.Node, address string) *handler {
	return &handler{
		node:      served,
		address:   address,
		inspector: inspector{node: served, address: address},
		writers:   newConnectedWriters(),
	}
}

// HandleMessage implements eventloop.Handler.
func (h *handler) HandleMessage(connection eventloop.Connection, message wire.Message) {
	if h.isDraining && h.redirectClient(connection, message) {
		return
	}
	if !h.writers.handleMessage(connection, message) && !h.inspector.handleMessage(connection, message) {
		h.node.HandleMessage(connection, message)
	}
}

// HandleClose implements eventloop.Handler.
func (h *handler) HandleClose(connection eventloop.Connection, cause error) {
	h.writers.removeConnection(connection)
	h.node.HandleClose(connection, cause)
}

// redirectClient tells the sender of a client message to use other voters. It answers
// a message that would start a proposal as not appended, and reports whether it did.
func (h *handler) redirectClient(connection eventloop.Connection, message wire.Message) bool {
	if current := h.node.GetRing(); current != nil && message.Kind().IsClient() {
		if self := current.FindNodeByAddress(h.address); self != nil {
			connection.Send(&wire.Suspicion{Node: self.ID})
		}
	}
	switch request := message.(type) {
	case *wire.Write:
		connection.Send(&wire.WriteReply{RequestID: request.RequestID, Status: wire.StatusUnavailable})
	case *wire.Prepare:
		connection.Send(&wire.PrepareReply{RequestID: request.RequestID, Status: wire.StatusUnavailable})
	default:
		return false
	}
	return true
}
