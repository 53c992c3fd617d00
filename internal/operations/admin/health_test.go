package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/operations/health"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestLossIsAdvisedOnlyIfTheNeededNodesAreSilent(t *testing.T) {
	const recovery, override = "no quorum: if they are lost, run ringkv recover --accept-data-loss", "a waits: restart a once with --skip-disk-verification"
	for _, testCase := range []struct {
		leader, problem, silentNodes string
		isChanging, isAdvised        bool
	}{
		{problem: recovery, silentNodes: "b"},
		{problem: recovery, silentNodes: "b c", isAdvised: true},
		{problem: override},
		{problem: override, silentNodes: "c", isAdvised: true},
		{leader: "a", problem: recovery, silentNodes: "d"},
		{leader: "a", problem: recovery, silentNodes: "d", isChanging: true, isAdvised: true},
		{leader: "a", problem: recovery, silentNodes: "c d", isAdvised: true},
	} {
		status := &wire.ClusterStatus{
			Leader: testCase.leader, Problems: []string{testCase.problem},
			Nodes:  []wire.NodeStatus{{Address: "a", IsController: true}, {Address: "b", IsController: true}, {Address: "c", IsController: true}, {Address: "d"}},
			Ranges: []wire.RangeStatus{{Voters: []string{"b", "c", "d"}, IsChanging: testCase.isChanging}},
		}
		silentNodes := map[string]bool{}
		for address := range strings.FieldsSeq(testCase.silentNodes) {
			silentNodes[address] = true
		}
		removeNeedlessAdvice(status, silentNodes)
		require.Equal(t, testCase.isAdvised, strings.Contains(status.Problems[0], "--"), "%+v", testCase)
	}
}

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

func TestRecoveryIsAdvisedIfMostRunningNodesHaveLostTheirReplicas(t *testing.T) {
	for lostCount := 1; lostCount <= 2; lostCount++ {
		status := &wire.ClusterStatus{
			Problems: []string{"no leader: if they are lost, run ringkv recover --accept-data-loss"},
			Nodes:    []wire.NodeStatus{{Address: "a", IsController: true}, {Address: "b", IsController: true}, {Address: "c", IsController: true}},
		}
		for _, node := range status.Nodes[:lostCount] {
			status.Problems = append(status.Problems, health.DescribeLostReplica(node.Address))
		}
		removeNeedlessAdvice(status, map[string]bool{})
		require.Equal(t, lostCount == 2, strings.Contains(status.Problems[0], "ringkv recover"))
	}
}

func TestOverrideIsReplacedOnlyIfAnAwaitedNodeHasMoved(t *testing.T) {
	const override = ": start them; restart a:1 once with --skip-disk-verification"
	formerAddresses := listFormerAddresses([]string{"it is still asking", "restart this node with --moved-from b:1"})
	for problem, isReplaced := range map[string]bool{
		"node a:1 has restarted, and waits for 2 of b:1, c:1, d:1 to confirm" + override:  true,
		"node a:1 has restarted, and waits for b:1 to return any saved writes" + override: true,
		"node a:1 has restarted, and waits for b:10 to confirm" + override:                false,
		"node b:1 has restarted, and waits for c:1 to confirm" + override:                 false,
		"the upgrade waits for b:1 to restart: upgrade it":                                false,
	} {
		problems := []string{problem}
		replaceOverridesForMoves(problems, formerAddresses)
		require.Equal(t, isReplaced, problems[0] != problem, problem)
	}
}

func TestStatusWarnsOfAReplacedMember(t *testing.T) {
	client := NewClient([]string{"up"}, nil)
	defer client.Close()
	status := &wire.ClusterStatus{Nodes: []wire.NodeStatus{{Address: "up", State: ring.NodeUp}, {Address: "dead", State: ring.NodeReplaced}}}
	require.Equal(t, []string{"1 of 2 nodes are down and replaced, such as dead: start each, or remove it with ringkv leave"}, client.listWarnings(status))
	status.Nodes[1].HasAnswered = true
	require.Empty(t, client.listWarnings(status))
}
