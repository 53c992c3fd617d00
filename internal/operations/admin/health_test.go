package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestNodesOfLargeRingProbeFewRangesAndTogetherAll(t *testing.T) {
	nodes := make([]ring.Node, 1000)
	for index := range nodes {
		nodes[index] = ring.Node{Address: fmt.Sprintf("host%d:1", index), DiskID: uint64(index + 1)}
	}
	current := placement.NewInitial(1, nodes).Ring
	// A range whose voters have all failed needs a probe from another node.
	isProbedByOther := map[ring.Slot]bool{}
	for _, node := range current.Nodes {
		probed := listProbedRanges(current, node.ID)
		require.LessOrEqual(t, len(probed), 3*maxProbedRanges)
		for _, candidate := range probed {
			if !candidate.HasVoter(node.ID) {
				isProbedByOther[candidate.First] = true
			}
		}
	}
	require.Len(t, isProbedByOther, len(current.Ranges))
}

func TestStatusNamesRunningNodesWithOtherDirectories(t *testing.T) {
	status := &wire.ClusterStatus{ClusterID: 1, Problems: []string{"no controller leader answered: start the stopped nodes; if lost, run ringkv recover --accept-data-loss"}}
	answerCommand := func(*wire.Command) wire.CommandReply { return wire.CommandReply{IsDone: true, Cluster: status} }
	addresses, loop := startScriptedNodes(t,
		&scriptedNode{health: wire.InspectHealthReply{ClusterID: 1, Node: 1}, answerCommand: answerCommand},
		&scriptedNode{}, &scriptedNode{health: wire.InspectHealthReply{ClusterID: 2, Node: 3}})
	loop.Call(func() {
		for index, address := range addresses {
			status.Nodes = append(status.Nodes, wire.NodeStatus{ID: ring.NodeID(index + 1), Address: address, IsController: true})
		}
		status.Ranges = []wire.RangeStatus{{LastSlot: ring.SlotCount - 1, Voters: addresses}}
	})
	client := NewClient(addresses[:1], nil)
	defer client.Close()
	completed, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	problems := strings.Join(completed.Problems, "\n")
	for _, address := range addresses[1:] {
		require.Contains(t, problems, "node "+address+" runs with an empty")
	}
	require.NotContains(t, problems, "start or reconnect")
	require.NotContains(t, problems, "stopped nodes")
}

func TestStatusDoesNotAdviseStartingSeparatedNodes(t *testing.T) {
	// Nothing listens at the node's address once its loop has closed.
	addresses, loop := startScriptedNodes(t, &scriptedNode{})
	loop.Close()
	status := &wire.ClusterStatus{
		Leader: "leader", Nodes: []wire.NodeStatus{{ID: 1, Address: addresses[0], IsSeparated: true}}, Ranges: []wire.RangeStatus{{Voters: addresses}},
	}
	client := NewClient(addresses, nil)
	defer client.Close()
	client.completeStatus(t.Context(), status)
	require.Contains(t, status.Problems[0], "lack a usable data directory")
}

// The second of two neighbors has failed during the removal of the first, and has returned.
func TestStatusNamesTheOutgoingVoterOfAnUnwritableRange(t *testing.T) {
	stopped, stoppedLoop := startScriptedNodes(t, &scriptedNode{})
	running, _ := startScriptedNodes(t,
		&scriptedNode{health: wire.InspectHealthReply{ClusterID: 1, Node: 1}}, &scriptedNode{health: wire.InspectHealthReply{ClusterID: 1, Node: 2}})
	stoppedLoop.Close()
	status := &wire.ClusterStatus{
		ClusterID: 1, Leader: running[0], Nodes: []wire.NodeStatus{{ID: 1, Address: running[0]}, {ID: 2, Address: running[1]}, {ID: 3, Address: stopped[0]}},
		Ranges: []wire.RangeStatus{{Voters: running, PreviousVoters: append(stopped, running...), IsChanging: true}},
	}
	client := NewClient(running, nil)
	defer client.Close()
	client.completeStatus(t.Context(), status)
	require.Contains(t, status.Problems[0], "start or reconnect "+stopped[0]+";")
	require.NotContains(t, status.Problems[0], "--moved-from", "nothing shows that the node has moved")
}

func TestStatusWarnsOfAReplacedMember(t *testing.T) {
	client := NewClient([]string{"up"}, nil)
	defer client.Close()
	status := &wire.ClusterStatus{Nodes: []wire.NodeStatus{{Address: "up", State: ring.NodeUp}, {Address: "dead", State: ring.NodeReplaced}}}
	require.Equal(t, []string{"1 of 2 nodes are down and replaced, such as dead: start each, or remove it with ringkv leave"}, client.listWarnings(status))
	status.Nodes[1].HasAnswered = true
	require.Empty(t, client.listWarnings(status))
}
