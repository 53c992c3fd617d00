package session

import (
	"reflect"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// checkRequestValidity asserts that node id has not rejected a request of this client as invalid. The client validates its caller's
// input, so such a reply means that the two sides disagree on the protocol. Without the check, a request whose reply nobody reads fails silently.
func checkRequestValidity(id ring.NodeID, reply wire.Message) {
	if !invariant.IsEnabled {
		return
	}
	switch reply.(type) {
	case *wire.CommandReply, *wire.OpenWriterReply:
		// The controller also gives this status to a well-formed request that its state forbids.
	default:
		status := reflect.ValueOf(reply).Elem().FieldByName("Status")
		invariant.Check(!status.IsValid() || status.Interface() != wire.StatusInvalid, "node %d has rejected a request as invalid, with a %T", id, reply)
	}
}
