package admin

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

// scriptedNode answers commands by a function, and health probes with a fixed reply.
type scriptedNode struct {
	health        wire.InspectHealthReply
	answerCommand func(*wire.Command) wire.CommandReply
	// answerOther, unless nil, answers the other messages.
	answerOther func(wire.Message) wire.Message
}

func (*scriptedNode) HandleClose(eventloop.Connection, error) {}

func (n *scriptedNode) HandleMessage(connection eventloop.Connection, message wire.Message) {
	if command, isCommand := message.(*wire.Command); isCommand {
		connection.Send(new(n.answerCommand(command)))
	} else if n.answerOther != nil {
		connection.Send(n.answerOther(message))
	} else {
		connection.Send(&n.health)
	}
}

// startScriptedNodes returns the addresses of nodes, and the loop on which they run.
func startScriptedNodes(t *testing.T, nodes ...*scriptedNode) (addresses []string, loop *transport.Loop) {
	loop = transport.NewLoop()
	t.Cleanup(loop.Close)
	network := transport.NewNetwork(loop, transport.Config{})
	for _, node := range nodes {
		listener, err := network.Listen("127.0.0.1:0", node)
		require.NoError(t, err)
		addresses = append(addresses, listener.GetAddress())
	}
	return addresses, loop
}

func TestRecoverGoesToTheNodeWithALeader(t *testing.T) {
	var receivers []string
	newNode := func(leader string) *scriptedNode {
		return &scriptedNode{answerCommand: func(command *wire.Command) wire.CommandReply {
			if command.Action == wire.ActionRecover {
				receivers = append(receivers, leader)
			}
			return wire.CommandReply{IsDone: true, Cluster: &wire.ClusterStatus{Leader: leader}}
		}}
	}
	addresses, loop := startScriptedNodes(t, newNode(""), newNode(""), newNode("leader"))
	client := NewClient(addresses, nil)
	defer client.Close()
	_, err := client.Recover(t.Context(), false, func(int, string) {})
	require.NoError(t, err)
	loop.Call(func() {})
	require.Equal(t, []string{"leader"}, receivers)
}

// The request with the token takes effect late, and its caller has given up by then.
func TestInterruptedRecoverReportsWhatItsTokenDid(t *testing.T) {
	const lifetime = 50 * time.Millisecond
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var issuedAt atomic.Pointer[time.Time]
	addresses, _ := startScriptedNodes(t, &scriptedNode{answerCommand: func(command *wire.Command) wire.CommandReply {
		switch {
		case command.Action == wire.ActionStatus:
			return wire.CommandReply{IsDone: true, Cluster: &wire.ClusterStatus{}}
		case command.Token.RingVersion == 0:
			issuedAt.Store(new(time.Now()))
			return wire.CommandReply{Token: wire.CommandToken{RingVersion: 1}, TokenLifetime: lifetime}
		case command.IsDryRun && time.Since(*issuedAt.Load()) >= lifetime:
			return wire.CommandReply{IsDone: true, IsApplied: true, AbandonedAddresses: []string{"lost"}}
		default:
			cancel()
			return wire.NewFailure(wire.StatusUnavailable, "no answer from a leader")
		}
	}})
	client := NewClient(addresses, nil)
	defer client.Close()
	results, err := client.Recover(ctx, false, func(int, string) {})
	require.NoError(t, err)
	require.Len(t, results, 1)
	require.Equal(t, []string{"lost"}, results[0].AbandonedAddresses)
}

func TestProbeIgnoresTheReplyOfAnExtraAddress(t *testing.T) {
	addresses, _ := startScriptedNodes(t, &scriptedNode{}, &scriptedNode{})
	client := NewClient(addresses, nil)
	defer client.Close()
	answers := client.probeNodes(t.Context(), 1, nil, nil, addresses...)
	require.Empty(t, answers.otherDiskAddresses)
}
