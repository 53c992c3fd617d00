package paxos

import (
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// HandleReadExpiries answers a writer of format version 4.
func (*Voter) HandleReadExpiries(connection eventloop.Connection, request *wire.ReadExpiries) {
	connection.Send(&wire.ReadExpiriesReply{RequestID: request.RequestID})
}

// HandleReadHashedKeys answers a writer of format version 4.
func (*Voter) HandleReadHashedKeys(connection eventloop.Connection, request *wire.ReadHashedKeys) {
	connection.Send(&wire.ReadHashedKeysReply{ReadExpiriesReply: wire.ReadExpiriesReply{RequestID: request.RequestID}})
}
