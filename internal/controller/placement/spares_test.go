package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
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
