package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func (m *placementModel) cutLinks(id ring.NodeID, others ...ring.NodeID) {
	for _, other := range others {
		first, second := m.getNode(id), m.getNode(other)
		first.IsSteady, first.Report.UnreachableNodes = true, addID(first.Report.UnreachableNodes, other)
		second.IsSteady, second.Report.UnreachableNodes = true, addID(second.Report.UnreachableNodes, id)
	}
}

func (m *placementModel) listDownNodes() (ids []ring.NodeID) {
	for _, node := range m.current.Ring.Nodes {
		if !node.State.IsRunning() {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func TestOneEndOfCutLinkIsDemoted(t *testing.T) {
	m := newPlacementModel(t, 1, 6, 0)
	m.cutLinks(2, 3)
	m.settle()
	require.Equal(t, []ring.NodeID{3}, m.listDownNodes())

	// A new leader has not heard any node for long.
	m.getNode(2).IsSteady, m.getNode(3).IsSteady = false, false
	hasChanged, _ := m.runStep(1)
	require.False(t, hasChanged)

	m.cutLinks(2, 1, 4)
	m.settle()
	require.Equal(t, []ring.NodeID{2}, m.listDownNodes(), "one demotion covers all three links")

	for _, node := range m.nodes {
		node.Report.UnreachableNodes = nil
	}
	m.settle()
	m.requireHealthy()
}

func TestFastNodeBetweenTwoStarvedOnesKeepsItsVotes(t *testing.T) {
	m := newPlacementModel(t, 1, 3, 0)
	m.lag.StarvedNodes = []ring.NodeID{1, 3}
	m.cutLinks(2, 1, 3)
	m.settle()
	require.NotContains(t, m.listDownNodes(), ring.NodeID(2))
	for _, current := range m.current.Ring.Ranges {
		require.True(t, current.HasVoter(2))
	}
}

func TestReportFromBeforeRestartDemotesNobody(t *testing.T) {
	m := newPlacementModel(t, 1, 3, 0)
	m.getNode(1).IsSteady, m.getNode(1).Report.UnreachableNodes = true, []ring.NodeID{2}
	m.settle()
	require.Empty(t, m.listDownNodes())
}

func TestImpairedNodesLeaveTwoVoters(t *testing.T) {
	m := newPlacementModel(t, 1, 3, 0)
	m.getNode(1).Report.IsDiskStalled = true
	m.settle()
	require.Equal(t, []ring.NodeID{2, 3}, m.current.Ring.Ranges[0].Voters)
	m.cutLinks(2, 3)
	m.getNode(2).Report.IsDiskStalled = true
	m.settle()
	require.Equal(t, []ring.NodeID{2, 3}, m.current.Ring.Ranges[0].Voters)
}

func TestTwoImpairedVotersThatReachEachOtherGetNoSpare(t *testing.T) {
	m, _ := newRackOutageModel(t, 12, 10)
	voters := m.current.Ring.Ranges[0].Voters
	for _, id := range voters {
		m.cutLinks(id, removeID(m.listRackNodes(m.getNode(id).Rack), id)[:2]...)
	}
	m.settle()
	require.Subset(t, m.listDownNodes(), voters)
	require.Subset(t, m.current.Ring.Ranges[0].Target, ListHolders(&m.current.Ring.Ranges[0]))
}

func TestLastVoterWithStalledDiskIsNoCopySource(t *testing.T) {
	m, _ := newRackOutageModel(t, 9, 10)
	voters := m.current.Ring.Ranges[0].Voters
	m.getNode(voters[0]).Report.IsDiskStalled = true
	m.stopNode(voters[1], false)
	m.settle()
	require.Subset(t, m.current.Ring.Ranges[0].Target, ListHolders(&m.current.Ring.Ranges[0]))
}

// startMoveFromUnreachableNode stalls the copies that replace node 4. Nodes 1 and 7 are learners that cannot connect to it.
func startMoveFromUnreachableNode(t *testing.T) *placementModel {
	m := newPlacementModel(t, 1, 7, 0)
	for _, node := range m.nodes {
		node.start()
	}
	m.isStalled, m.getNode(4).IsUnreachable, m.getNode(4).IsReachabilityExpired = true, true, true
	m.runStep(1)
	require.True(t, m.current.Members[4].IsReplaced)
	m.getNode(1).Report.UnreachableNodes, m.getNode(7).Report.UnreachableNodes = []ring.NodeID{4}, []ring.NodeID{4}
	m.runStep(1)
	return m
}

func TestUnreachableNodeVotesUntilItsSuccessorsDo(t *testing.T) {
	m := startMoveFromUnreachableNode(t)
	for step := range 40 {
		m.isStalled = step < 5
		m.runStep(1)
		for _, current := range m.current.Ring.Ranges {
			require.Len(t, current.Voters, ring.ReplicaCount)
		}
	}
	for _, current := range m.current.Ring.Ranges {
		require.False(t, current.HasVoter(4))
	}
}

func TestCutLinkOfAnUnreachableNodeCounts(t *testing.T) {
	for name, addCondition := range map[string]func(m *placementModel){
		"between voters": func(m *placementModel) { m.getNode(3).Report.UnreachableNodes = []ring.NodeID{4} },
		"once the leader reaches it": func(m *placementModel) {
			m.getNode(4).IsUnreachable, m.getNode(4).IsReachabilityExpired = false, false
			m.getNode(1).Report.UnreachableNodes = nil
		},
		"if it is the only source": func(m *placementModel) {
			m.stopNode(5, false)
			m.stopNode(6, false)
		},
		"if it is down already": func(m *placementModel) {
			m.getNode(4).Report.IsDiskStalled = true
			m.runStep(1)
			m.getNode(4).Report.IsDiskStalled = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := startMoveFromUnreachableNode(t)
			addCondition(m)
			m.runStep(1)
			m.runStep(1)
			require.True(t, m.current.Members[4].IsImpaired)
			require.False(t, m.current.Members[1].IsDown || m.current.Members[7].IsDown)
		})
	}
}

func TestCutLinkOfAnUnreachableNodeCountsBeforeItsReplacement(t *testing.T) {
	m := newPlacementModel(t, 1, 7, 0)
	m.cutLinks(1, 4)
	m.getNode(4).IsUnreachable, m.getNode(4).Report.UnreachableNodes = true, nil
	m.settle()
	require.Equal(t, []ring.NodeID{4}, m.listDownNodes())
}
