package admin

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

// refusingNode refuses two snapshot commands as a node that waits to convert its data directory, and the third one permanently.
type refusingNode struct{ commandCount atomic.Int32 }

func (*refusingNode) HandleClose(eventloop.Connection, error) {}

func (n *refusingNode) HandleMessage(connection eventloop.Connection, message wire.Message) {
	refusal := &wire.Refusal{Cause: wire.RefusalWrongNode, Reason: "the node waits to convert its data directory"}
	if eventloop.IsType[*wire.SnapshotCommand](message) && n.commandCount.Add(1) > 2 {
		refusal = &wire.Refusal{Reason: "the credential is read-only"}
	}
	connection.Send(refusal)
	connection.Close()
}

func TestExportRetriesUntilARefusalIsPermanent(t *testing.T) {
	loop := transport.NewLoop()
	defer loop.Close()
	listener, err := transport.NewNetwork(loop, transport.Config{}).Listen("127.0.0.1:0", &refusingNode{})
	require.NoError(t, err)
	client := NewClient([]string{listener.GetAddress()}, nil)
	defer client.Close()
	current := &ring.Ring{ClusterID: 1, Nodes: []ring.Node{{ID: 1, Address: listener.GetAddress()}}}
	_, err = client.NewCutReader(current, time.Minute, time.Minute).TakeCut(t.Context(), cut.NewExport(1))
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorContains(t, err, "the credential is read-only")
}
