package admin

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

// formingNode completes an init at the third request that any node has received.
type formingNode struct {
	address   string
	receivers *[]string
}

func (*formingNode) HandleClose(eventloop.Connection, error) {}

func (n *formingNode) HandleMessage(connection eventloop.Connection, _ wire.Message) {
	reply := wire.CommandReply{IsDone: true}
	if *n.receivers = append(*n.receivers, n.address); len(*n.receivers) < 3 {
		reply = wire.NewFailure(wire.StatusUnavailable, "waiting for a node")
	}
	connection.Send(&reply)
}

func TestInitAsksOnlyTheNodeThatFormsTheCluster(t *testing.T) {
	loop := transport.NewLoop()
	defer loop.Close()
	network := transport.NewNetwork(loop, transport.Config{})
	var addresses, receivers []string
	for range 5 {
		node := &formingNode{receivers: &receivers}
		listener, err := network.Listen("127.0.0.1:0", node)
		require.NoError(t, err)
		loop.Call(func() { node.address = listener.GetAddress() })
		addresses = append(addresses, listener.GetAddress())
	}
	client := NewClient(addresses, nil)
	defer client.Close()
	require.NoError(t, client.InitCluster(t.Context(), 0, nil))
	loop.Call(func() {})
	require.Equal(t, slices.Repeat([]string{slices.Min(addresses)}, 3), receivers)
}

func TestInitFormsNoClusterForAPinnedClient(t *testing.T) {
	initCount := 0
	addresses, loop := startScriptedNodes(t, &scriptedNode{answerCommand: func(command *wire.Command) wire.CommandReply {
		if command.Action == wire.ActionInit {
			initCount++
		}
		return wire.CommandReply{IsDone: true}
	}})
	client := NewClient(addresses, nil)
	defer client.Close()
	client.PinCluster(7)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.ErrorContains(t, client.InitCluster(ctx, 0, func(int, string) { cancel() }), "volumes are mounted")
	loop.Call(func() {})
	require.Zero(t, initCount)
}
