package admin

import (
	"context"
	"testing"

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
	_, err := client.Recover(t.Context(), wire.RecoveryRequest{ID: 1}, nil)
	require.NoError(t, err)
	loop.Call(func() {})
	require.Equal(t, []string{"leader"}, receivers)
}

// startRecoveringNode returns a client of a node that answers each recovery with answer, once it has a token.
func startRecoveringNode(t *testing.T, answer func() wire.CommandReply) *Client {
	addresses, _ := startScriptedNodes(t, &scriptedNode{answerCommand: func(command *wire.Command) wire.CommandReply {
		switch {
		case command.Action == wire.ActionStatus:
			return wire.CommandReply{IsDone: true, Cluster: &wire.ClusterStatus{}}
		case command.Token == wire.CommandToken{}:
			return wire.CommandReply{Token: wire.CommandToken{IssuedAt: wire.ProcessTime{ProcessID: 1}}}
		default:
			return answer()
		}
	}})
	client := NewClient(addresses, nil)
	t.Cleanup(client.Close)
	return client
}

func TestInterruptedRecoverReportsAnUnknownOutcome(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := startRecoveringNode(t, func() wire.CommandReply {
		cancel()
		return wire.NewFailure(wire.StatusUnavailable, "no answer from a leader")
	}).Recover(ctx, wire.RecoveryRequest{ID: 1}, nil)
	require.ErrorContains(t, err, "the outcome is unknown")
}

func TestRecoverTellsItsRefusalsApart(t *testing.T) {
	for refusal, expected := range map[wire.RecoveryRefusal]error{wire.RecoveryNeedsDataLoss: ErrNeedsDataLoss, wire.RecoveryPlanOutdated: ErrPlanOutdated} {
		client := startRecoveringNode(t, func() wire.CommandReply { return *wire.NewRecoveryRefusal(refusal, "cause") })
		_, err := client.Recover(t.Context(), wire.RecoveryRequest{ID: 1}, nil)
		require.ErrorIs(t, err, expected)
		require.ErrorIs(t, err, ErrRefused)
	}
}

func TestProbeIgnoresTheReplyOfAnExtraAddress(t *testing.T) {
	addresses, _ := startScriptedNodes(t, &scriptedNode{}, &scriptedNode{})
	client := NewClient(addresses, nil)
	defer client.Close()
	answers := client.probeNodes(t.Context(), 1, nil, nil, addresses...)
	require.Empty(t, answers.otherDiskAddresses)
}
