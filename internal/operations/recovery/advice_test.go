package recovery

import (
	"io"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

// scriptedNode has an empty copy of every range, and answers each recovery with one reply.
type scriptedNode struct {
	ring          *ring.Ring
	diskID        uint64
	recoveryReply wire.CommandReply
	// refusal, unless empty, answers every message.
	refusal string
	// handleRequest, unless nil, has the first choice of answering a message.
	handleRequest func(wire.Message) wire.Message
}

func (*scriptedNode) HandleClose(eventloop.Connection, error) {}

func (n *scriptedNode) HandleMessage(connection eventloop.Connection, message wire.Message) {
	if n.refusal != "" {
		connection.Send(&wire.Refusal{Reason: n.refusal})
		return
	}
	if n.handleRequest != nil {
		if reply := n.handleRequest(message); reply != nil {
			connection.Send(reply)
			return
		}
	}
	switch request := message.(type) {
	case *wire.Hello:
		if !request.IsCheckOnly {
			connection.Send(wire.NewRingUpdate(n.ring, 0))
		}
	case *wire.InspectDisk:
		connection.Send(&wire.InspectDiskReply{DiskID: n.diskID, ClusterID: n.ring.ClusterID})
	case *wire.ListCopy:
		connection.Send(&wire.ListCopyReply{Next: wire.ScanPosition{Slot: ring.SlotCount}})
	case *wire.Command:
		if request.Action == wire.ActionStatus {
			connection.Send(&wire.CommandReply{IsDone: true, Cluster: &wire.ClusterStatus{ClusterID: n.ring.ClusterID}})
		} else {
			connection.Send(&n.recoveryReply)
		}
	}
}

// startScriptedCluster returns a client of the first of three nodes, and the address of the last, which refuses with lastRefusal unless that is empty.
// The ring also has a member at each of furtherAddresses.
func startScriptedCluster(t *testing.T, recoveryReply wire.CommandReply, lastRefusal string, furtherAddresses ...string) (client *admin.Client, lastAddress string) {
	nodes := []*scriptedNode{{diskID: 11, recoveryReply: recoveryReply}, {diskID: 13}, {diskID: 15, refusal: lastRefusal}}
	return startScriptedNodes(t, nodes, furtherAddresses, func(*ring.Ring) {})
}

// startScriptedNodes gives nodes a first ring, which changeRing may modify.
func startScriptedNodes(t *testing.T, nodes []*scriptedNode, furtherAddresses []string, changeRing func(*ring.Ring)) (client *admin.Client, lastAddress string) {
	loop := transport.NewLoop()
	t.Cleanup(loop.Close)
	network := transport.NewNetwork(loop, transport.Config{})
	var members []ring.Node
	for _, node := range nodes {
		listener, err := network.Listen("127.0.0.1:0", node)
		require.NoError(t, err)
		members = append(members, ring.Node{Address: listener.GetAddress(), DiskID: node.diskID})
	}
	firstAddress, lastAddress := members[0].Address, members[2].Address
	for index, address := range furtherAddresses {
		members = append(members, ring.Node{Address: address, DiskID: uint64(17 + 2*index)})
	}
	loop.Call(func() {
		current := placement.NewInitial(1, members).Ring
		changeRing(current)
		for _, node := range nodes {
			node.ring = current
		}
	})
	client = admin.NewClient([]string{firstAddress}, nil)
	t.Cleanup(client.Close)
	return client, lastAddress
}

func TestStatusAdvisesOnlyACommandThatTheClusterAccepts(t *testing.T) {
	t.Parallel()
	const wait, fullWait = "node a waits for b: if that is impossible, see ringkv recover", "node a is too full: if that is impossible, see ringkv recover"
	accepted, refused := wire.CommandReply{IsDone: true}, *wire.NewRecoveryRefusal(0, "the plan does not match")
	lossy := *wire.NewRecoveryRefusal(wire.RecoveryNeedsDataLoss, "no quorum")
	for name, testCase := range map[string]struct {
		problem, lastRefusal, expectedSuffix string
		reply                                wire.CommandReply
	}{
		"no outage":                      {problem: "node b is down", lastRefusal: "absent", reply: accepted},
		"lossless":                       {problem: wait, lastRefusal: "absent", reply: accepted, expectedSuffix: "ringkv recover --lost LAST --disks-not-restored"},
		"lossy":                          {problem: wait, lastRefusal: "absent", reply: lossy, expectedSuffix: "ringkv recover --lost LAST --accept-data-loss --save-to DIR"},
		"full node":                      {problem: fullWait, reply: accepted, expectedSuffix: "ringkv recover --disks-not-restored"},
		"replicas lost on running nodes": {problem: wait, reply: lossy, expectedSuffix: "ringkv recover --accept-data-loss --save-to DIR"},
		"the wait is about to end":       {problem: wait, reply: accepted, expectedSuffix: "check the network between them"},
		"nodes cut off from each other":  {problem: wait, reply: refused, expectedSuffix: "check the network between them"},
		"node cut off from the command":  {problem: wait, lastRefusal: "absent", reply: refused},
		"node waits on a new address":    {problem: wait, lastRefusal: "the node waits to " + admin.MoveWaitPurpose, reply: lossy},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, lastAddress := startScriptedCluster(t, testCase.reply, testCase.lastRefusal)
			status := &wire.ClusterStatus{Problems: []string{testCase.problem}}
			if AddAdvice(t.Context(), client, status); testCase.expectedSuffix == "" {
				require.Len(t, status.Problems, 1)
				return
			}
			require.Len(t, status.Problems, 2)
			require.True(t, strings.HasSuffix(status.Problems[1], strings.Replace(testCase.expectedSuffix, "LAST", lastAddress, 1)), status.Problems[1])
		})
	}
}

func TestRecoveryNeedsEveryCopyThatTheClusterWouldErase(t *testing.T) {
	t.Parallel()
	client, lastAddress := startScriptedCluster(t, wire.CommandReply{IsDone: true}, "absent")
	saveDirectory := t.TempDir()
	_, err := (&Operator{Admin: client}).StartIncarnation(t.Context(), saveDirectory)
	require.ErrorContains(t, err, "node "+lastAddress+" answers the other nodes, but not this command")
	entries, err := os.ReadDir(saveDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

// The scripted nodes accept the request, as nodes do that are cut off from the last one.
func TestRecoveryGivesUpNoDiskThatAnswersTheCommand(t *testing.T) {
	t.Parallel()
	client, lastAddress := startScriptedCluster(t, wire.CommandReply{IsDone: true}, "")
	operator := &Operator{Admin: client, LostAddresses: []string{lastAddress}, StepTimeout: adviceTimeout, OnProgress: func(int, string) {}}
	_, err := operator.StartIncarnation(t.Context(), t.TempDir())
	require.ErrorContains(t, err, "node "+lastAddress+" is not lost")
	require.ErrorIs(t, err, admin.ErrRefused)
	require.ErrorContains(t, operator.RetireDisks(t.Context()), "node "+lastAddress+" is not lost")
}

func TestStatusAdvisesNoRecoveryBesideANodeOfAnotherRelease(t *testing.T) {
	t.Parallel()
	for preamble, expectsAdvice := range map[string]bool{"ringkv\x03\x10": false, "HTTP/1.1": true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, listener.Close()) })
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				// The client closes the connection once it has read the preamble.
				_, _ = io.WriteString(connection, preamble)
				_, _ = io.Copy(io.Discard, connection)
				_ = connection.Close()
			}
		}()
		client, _ := startScriptedCluster(t, *wire.NewRecoveryRefusal(wire.RecoveryNeedsDataLoss, "no quorum"), "", listener.Addr().String())
		status := &wire.ClusterStatus{Problems: []string{"no controller leader answered: see ringkv recover"}}
		AddAdvice(t.Context(), client, status)
		require.Equal(t, expectsAdvice, strings.Contains(strings.Join(status.Problems, "\n"), "--accept-data-loss"), "%q", preamble)
	}
}
