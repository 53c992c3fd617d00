package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func (m *placementModel) setDiskFull(isFull bool, ids ...ring.NodeID) {
	for _, id := range ids {
		m.getNode(id).Report.IsDiskFull, m.getNode(id).NeedsSpare = isFull, isFull
	}
}

func (m *placementModel) listRackNodes(rack string) (ids []ring.NodeID) {
	for _, node := range m.current.Ring.Nodes {
		if node.Rack == rack {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// requireRunningVoters settles, and checks that each range has voterCount running voters.
func (m *placementModel) requireRunningVoters(voterCount int) {
	m.t.Helper()
	m.settle()
	for _, current := range m.current.Ring.Ranges {
		require.Len(m.t, m.listRunning(current.Voters), voterCount, "range %+v", current)
	}
}

func (m *placementModel) settleInDistinctRacks() {
	for range 100 {
		m.runStep(0.5)
		m.requireDistinctRacks()
	}
}

func TestSpareOfFullNodeVotesOnlyFromUnusedRack(t *testing.T) {
	m := newPlacementModel(t, 1, 6, 3)
	full := m.listRackNodes("rack2")
	m.setDiskFull(true, full...)
	m.settleInDistinctRacks()
	m.requireRunningVoters(2)
	m.setDiskFull(false, full[0])
	m.settleInDistinctRacks()
	m.requireRunningVoters(3)
	m.setDiskFull(false, full[1])
	m.settleInDistinctRacks()
	m.requireHealthy()
}

func TestSpareOfFullNodeVotesInClusterOfTwoRacks(t *testing.T) {
	m := newPlacementModel(t, 1, 6, 2)
	m.setDiskFull(true, 1)
	m.requireRunningVoters(3)
}

func TestThirdRackIsNotReplaced(t *testing.T) {
	m := newPlacementModel(t, 1, 6, 3)
	down := m.listRackNodes("rack2")
	for _, id := range down {
		m.stopNode(id, true)
	}
	m.settleInDistinctRacks()
	m.requireRunningVoters(2)
	m.getNode(down[0]).start()
	m.settleInDistinctRacks()
	require.Equal(t, ring.NodeReplaced, m.current.Ring.FindNode(down[1]).State)
	m.requireHealthy()
}

func TestFourthRackIsReplaced(t *testing.T) {
	m := newPlacementModel(t, 1, 8, 4)
	for _, id := range m.listRackNodes("rack2") {
		m.stopNode(id, true)
	}
	m.settleInDistinctRacks()
	m.requireHealthy()
}

func TestLeaveOfThirdRackRestoresThreeVoters(t *testing.T) {
	m := newPlacementModel(t, 1, 6, 3)
	down := m.listRackNodes("rack2")
	for _, id := range down {
		m.stopNode(id, true)
	}
	m.settle()
	for _, id := range down {
		m.runCommand(wire.ActionLeave, id)
	}
	m.settle()
	m.requireHealthy()
}

func TestSpareSharesRackOnlyWhileRangeLacksQuorum(t *testing.T) {
	m := newPlacementModel(t, 1, 6, 3)
	for _, rack := range []string{"rack2", "rack1"} {
		for _, id := range m.listRackNodes(rack) {
			m.stopNode(id, false)
		}
		m.requireRunningVoters(2)
	}
	for _, id := range m.listRackNodes("rack1") {
		m.getNode(id).start()
	}
	m.requireRunningVoters(2)
	m.requireDistinctRacks()

	// A new leader has not heard from every voter yet.
	for _, id := range m.listRackNodes("rack1") {
		m.getNode(id).IsReporting = false
	}
	m.settleInDistinctRacks()
	for _, node := range m.nodes {
		node.start()
	}
	m.settleInDistinctRacks()
	m.requireHealthy()
}

func TestNoSpareThatWouldFillAnIndex(t *testing.T) {
	m := newPlacementModel(t, 1, 4, 0)
	m.setIndexPercent(80)
	m.setDiskFull(true, 1)
	m.settle()
	for _, node := range m.nodes {
		require.LessOrEqual(t, node.Report.Usage.IndexBytes, node.Report.Usage.IndexLimitBytes)
	}
	m.setIndexPercent(70)
	m.requireRunningVoters(3)
}

func TestRestartBesideDeadNodeFillsNoIndex(t *testing.T) {
	m := newPlacementModel(t, 1, 6, 0)
	m.setIndexPercent(82)
	m.stopNode(1, false)
	m.settle()
	m.stopNode(2, false)
	m.settle()
	m.getNode(2).start()
	m.settle()
	for _, node := range m.nodes {
		require.LessOrEqual(t, node.Report.Usage.IndexBytes, node.Report.Usage.IndexLimitBytes)
	}
}

// requireRunningVotersInDistinctRacks checks that no rack can save a write alone.
func (m *placementModel) requireRunningVotersInDistinctRacks() {
	m.t.Helper()
	for _, current := range m.current.Ring.Ranges {
		running := m.listRunning(current.Voters)
		require.Equal(m.t, len(running), newPlanner(m.current, &Inputs{}).countRacks(running), "range %+v", current)
	}
}

func TestLearnerInRackOfSurvivorDoesNotVoteIfAnotherRackCan(t *testing.T) {
	m := newPlacementModel(t, 1, 6, 3)
	m.stopNode(m.listRackNodes("rack2")[0], false)
	m.settle()
	degraded := m.current.Ring.Ranges[slices.IndexFunc(m.current.Ring.Ranges, func(current ring.Range) bool { return len(current.Voters) == ring.QuorumSize })]
	restarted := m.getNode(degraded.Voters[0])
	restarted.IsReporting, restarted.IsSuspected = false, true
	// The spare must come from the rack of the restarted node.
	m.getNode(m.listRackNodes("rack2")[1]).IsReporting = false
	m.settle()
	restarted.IsReporting, restarted.IsSuspected = true, false
	m.getNode(m.listRackNodes("rack2")[1]).start()
	m.settle()
	m.stopNode(degraded.Voters[1], false)
	for range 100 {
		m.runStep(0.5)
		m.requireRunningVotersInDistinctRacks()
	}
	require.Len(t, m.listRunning(m.current.Ring.FindRange(degraded.First).Voters), ring.QuorumSize)
}

func TestCopyLimitDoesNotSelectSpareInRackOfSurvivor(t *testing.T) {
	m := newPlacementModel(t, 1, 6, 3)
	m.addNode("rack0")
	m.addNode("rack0")
	m.settle()
	for _, id := range m.listRackNodes("rack2") {
		m.stopNode(id, false)
	}
	m.settle()
	m.stopNode(m.listRackNodes("rack1")[0], false)
	for range 100 {
		m.runStep(0.5)
		m.requireRunningVotersInDistinctRacks()
	}
	m.requireRunningVoters(2)
}

// The node that returns is outside the target of half of the ranges.
func TestVotersInOneRackGetSpareFromAnother(t *testing.T) {
	m := newPlacementModel(t, 1, 6, 3)
	for _, rack := range []string{"rack2", "rack1"} {
		for _, id := range m.listRackNodes(rack) {
			m.stopNode(id, false)
		}
		m.requireRunningVoters(2)
	}
	m.getNode(m.listRackNodes("rack1")[0]).start()
	m.requireRunningVoters(2)
	m.requireDistinctRacks()
}

func TestNoRackKeepsQuorumWhileAnotherRackRuns(t *testing.T) {
	for seed := range testutil.GetSeedCount(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newPlacementModel(t, seed, 6+int(seed%7), 3)
			for range 6 {
				for range 25 {
					switch node := m.current.Ring.Nodes[m.random.IntN(len(m.current.Ring.Nodes))]; m.random.IntN(3) {
					case 0:
						m.stopNode(node.ID, false)
					case 1:
						m.getNode(node.ID).start()
					}
					m.runStep(0.7)
				}
				m.settle()
				runningRacks := map[string]bool{}
				for _, node := range m.nodes {
					if node.IsReporting {
						runningRacks[node.Rack] = true
					}
				}
				for _, current := range m.current.Ring.Ranges {
					if running := m.listRunning(m.listVoting(&current)); len(runningRacks) > 1 && len(running) >= ring.QuorumSize {
						require.Equal(t, len(running), newPlanner(m.current, &Inputs{}).countRacks(running), "range %+v, running %v", current, running)
					}
				}
			}
		})
	}
}
