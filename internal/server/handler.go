package server

import (
	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/node"
	"github.com/helmsgate/ringkv/internal/wire"
)

// handler adds the operator requests and draining to a node. It belongs to the loop.
type handler struct {
	node       *node.Node
	inspector  inspector
	writers    connectedWriters
	activity   *activityRecorder
	isDraining bool
}

func newHandler(served *node.Node, recorder *activityRecorder) *handler {
	return &handler{
		node:      served,
		activity:  recorder,
		inspector: inspector{node: served},
		writers:   newConnectedWriters(),
	}
}

// HandleMessage implements eventloop.Handler.
func (h *handler) HandleMessage(connection eventloop.Connection, message wire.Message) {
	if h.isDraining && h.redirectClient(connection, message) {
		return
	}
	switch request := message.(type) {
	case *wire.Write:
		for written := range request.ListRecords {
			h.activity.writes.AddRecord(connection, written.Key, len(written.Key)+len(written.Value))
		}
	case *wire.InspectActivity:
		h.activity.handleRequest(connection, request)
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
	if id := h.node.GetID(); id != 0 && message.Kind().IsClient() {
		connection.Send(&wire.Suspicion{Node: id})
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
