package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// newRackOutageModel returns nodeCount nodes in three racks, with indexes at indexPercent, and the nodes of the rack that is down.
func newRackOutageModel(t *testing.T, nodeCount int, indexPercent int64) (*placementModel, []ring.NodeID) {
	m := newPlacementModel(t, 1, nodeCount, 3)
	for _, node := range m.nodes {
		node.IsSteady, node.Report.Usage.IndexLimitBytes = true, node.Report.Usage.IndexBytes*100/indexPercent
	}
	down := m.listRackNodes("rack2")
	m.capacities = map[ring.NodeID]Capacity{}
	for _, id := range down {
		m.capacities[id] = GetCapacity(&m.getNode(id).Report)
		m.stopNode(id, true)
	}
	m.requireRunningVoters(2)
	return m, down
}

func (m *placementModel) countSpareLearners() (count int) {
	for _, current := range m.current.Ring.Ranges {
		count += len(FilterIDs(current.Learners, func(id ring.NodeID) bool { return !slices.Contains(current.Target, id) }))
	}
	return count
}

func TestRestartDuringRackOutageLeavesNoLearner(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		m, _ := newRackOutageModel(t, 6, 44)
		restarted := m.getNode(m.listRackNodes("rack1")[0])
		restarted.IsReporting, restarted.IsSuspected, restarted.IsSteady = false, true, false
		m.settle()
		restarted.IsReporting, restarted.IsSuspected = true, false
		m.settle()
		require.NotZero(t, m.countSpareLearners(), "a voter in a crash loop must not cancel the copies")
		restarted.IsSteady = true
		for _, node := range m.nodes {
			node.Report.IsDiskFull = isFull
		}
		m.requireRunningVoters(2)
		require.Zero(t, m.countSpareLearners(), "isFull %v", isFull)
	}
}

func TestSpareThatLosesItsVoteDuringRackOutageDropsItsCopy(t *testing.T) {
	m, _ := newRackOutageModel(t, 6, 44)
	stopped := m.listRackNodes("rack1")[0]
	m.stopNode(stopped, false)
	m.requireRunningVoters(2)
	m.getNode(stopped).start()
	m.requireRunningVoters(2)
	require.Zero(t, m.countSpareLearners())

	for _, id := range m.listRackNodes("rack1") {
		m.stopNode(id, false)
	}
	m.requireRunningVoters(2)
	for _, id := range m.listRackNodes("rack1") {
		m.getNode(id).start()
	}
	m.requireRunningVoters(2)
	require.Zero(t, m.countSpareLearners())
}

func TestNodesOfDeadRackLeaveTogether(t *testing.T) {
	for _, nodeCount := range []int{6, 9, 12} {
		m, down := newRackOutageModel(t, nodeCount, 55)
		var reply wire.CommandReply
		for _, id := range down {
			reply = m.runCommand(wire.ActionLeave, id)
			m.settle()
		}
		require.True(t, reply.IsDone, reply.Message)
		require.Empty(t, m.listRackNodes("rack2"))
		m.requireHealthy()
	}
}

func TestDeadRackLeavesOnlyIfTheOtherRacksHaveTheCapacity(t *testing.T) {
	m, down := newRackOutageModel(t, 6, 70)
	require.Contains(t, m.runCommand(wire.ActionLeave, down[0]).Message, "which is down too")
	require.Contains(t, m.runCommand(wire.ActionLeave, down[1]).Message, "add a node first")
	require.Equal(t, 6, m.current.CountPlannedNodes())
	m.addNode("rack0")
	m.addNode("rack1")
	m.settle()
	require.True(t, m.runCommand(wire.ActionLeave, down[1]).IsDone)
	m.settle()
	require.Empty(t, m.listRackNodes("rack2"))
}

func TestReturnOrMaintenanceCancelsDeferredLeave(t *testing.T) {
	for name, cancelLeave := range map[string]func(*placementModel, ring.NodeID){
		"return":      func(m *placementModel, id ring.NodeID) { m.getNode(id).start() },
		"maintenance": func(m *placementModel, id ring.NodeID) { m.runCommand(wire.ActionStartMaintenance, id) },
	} {
		m, down := newRackOutageModel(t, 6, 55)
		m.runCommand(wire.ActionLeave, down[0])
		cancelLeave(m, down[0])
		m.settle()
		m.stopNode(down[0], true)
		m.settle()
		require.Contains(t, m.runCommand(wire.ActionLeave, down[1]).Message, "which is down too", name)
		require.Equal(t, 6, m.current.CountPlannedNodes(), name)
	}
}

func TestImpairedLastVoterGetsSpare(t *testing.T) {
	m, _ := newRackOutageModel(t, 9, 10)
	voters := m.current.Ring.Ranges[0].Voters
	survivor, crashed := voters[0], voters[1]
	m.cutLinks(survivor, removeID(m.listRackNodes(m.getNode(crashed).Rack), crashed)...)
	m.stopNode(crashed, false)
	m.settle()
	require.True(t, m.current.Members[survivor].IsImpaired)
	require.Len(t, m.listRunning(m.current.Ring.Ranges[0].Voters), ring.QuorumSize, "the range has no quorum")
	m.requireDistinctRacks()
}

func TestDeferredLeaveIgnoresTheLeaveOfAnotherRack(t *testing.T) {
	m, down := newRackOutageModel(t, 6, 55)
	require.Contains(t, m.runCommand(wire.ActionLeave, down[0]).Message, "which is down too")
	m.stopNode(down[0], false)
	m.getNode(down[1]).start()
	for _, node := range m.nodes {
		node.Report.Usage.IndexLimitBytes *= 10
	}
	unrelated := m.listRackNodes("rack1")[0]
	m.settle()
	m.stopNode(unrelated, false)
	m.settle()
	require.True(t, m.runCommand(wire.ActionLeave, unrelated).IsDone)
	m.settle()
	require.NotNil(t, m.current.Ring.FindNode(down[0]))
}

func TestReturningNodeTakesItsVotesBackDuringRackOutage(t *testing.T) {
	m, _ := newRackOutageModel(t, 6, 44)
	stopped := m.listRackNodes("rack1")[0]
	m.stopNode(stopped, false)
	m.requireRunningVoters(2)
	m.getNode(stopped).start()
	m.requireRunningVoters(2)
	isVoter := slices.ContainsFunc(m.current.Ring.Ranges, func(current ring.Range) bool { return slices.Contains(current.Voters, stopped) })
	require.True(t, isVoter, "its spare keeps all votes")
	for _, current := range m.current.Ring.Ranges {
		require.Subset(t, current.Target, ListHolders(&current))
	}
}

func TestDeadNodesOfTwoRacksLeaveTogether(t *testing.T) {
	m := newPlacementModel(t, 1, 4, 4)
	for _, rack := range []string{"rack2", "rack2", "rack3", "rack3"} {
		m.addNode(rack)
	}
	m.settle()
	var largestIndexBytes int64
	for _, node := range m.nodes {
		largestIndexBytes = max(largestIndexBytes, node.Report.Usage.IndexBytes)
	}
	for _, node := range m.nodes {
		node.IsSteady, node.Report.Usage.IndexLimitBytes = true, 10*largestIndexBytes
	}
	down := slices.Concat(m.listRackNodes("rack0"), m.listRackNodes("rack1"))
	m.capacities = map[ring.NodeID]Capacity{}
	for _, id := range down {
		report := &m.getNode(id).Report
		report.Usage.IndexLimitBytes = report.Usage.IndexBytes * 100 / 85
		m.capacities[id] = GetCapacity(report)
		m.stopNode(id, false)
	}
	m.settle()
	var reply wire.CommandReply
	for _, id := range down {
		reply = m.runCommand(wire.ActionLeave, id)
		m.settle()
	}
	require.Equal(t, 6, m.current.CountPlannedNodes(), reply.Message)
}

func TestDeferredLeaveWithoutRacksIgnoresAnUnrelatedLeave(t *testing.T) {
	m := newPlacementModel(t, 1, 12, 0)
	target := m.current.Ring.Ranges[0].Target
	deferred, small, unrelated := target[0], target[1], m.current.Ring.FindRange(ring.SlotCount / 2).Target[0]
	m.capacities = map[ring.NodeID]Capacity{small: {IndexBytes: m.getNode(small).Report.Usage.IndexBytes}}
	for _, id := range []ring.NodeID{deferred, small, unrelated} {
		m.stopNode(id, false)
		m.settle()
	}
	require.Contains(t, m.runCommand(wire.ActionLeave, deferred).Message, "which is down too")
	m.capacities = nil
	require.True(t, m.runCommand(wire.ActionLeave, unrelated).IsDone)
	require.Equal(t, 11, m.current.CountPlannedNodes())
}

func TestReturnOfTheAwaitedNodeCancelsDeferredLeave(t *testing.T) {
	m, down := newRackOutageModel(t, 6, 55)
	require.Contains(t, m.runCommand(wire.ActionLeave, down[0]).Message, "which is down too")
	m.getNode(down[1]).start()
	m.settle()
	m.runCommand(wire.ActionLeave, down[1])
	require.Equal(t, 6, m.current.CountPlannedNodes())
}
