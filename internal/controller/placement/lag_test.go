package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// Only the lagging node has a copy when the second voter fails, because no spare can finish its own.
func TestLaggingLearnerRestoresAQuorumBeforeASpare(t *testing.T) {
	m := newPlacementModel(t, 1, 6, 0)
	voters := m.current.Ring.Ranges[0].Voters
	slow, failed := voters[0], voters[1]
	for _, node := range m.current.Ring.Nodes {
		if !slices.Contains(voters, node.ID) {
			// The model's nodes do not copy from these. Without IsSteady, the controller ignores the report.
			m.getNode(node.ID).IsSteady, m.getNode(node.ID).Report.UnreachableNodes = false, voters
		}
	}
	m.lag.Nodes = []ring.NodeID{slow}
	m.settle()
	require.Equal(t, voters[1:], m.current.Ring.Ranges[0].Voters)
	require.Len(t, m.current.Ring.Ranges[0].Learners, 2, "the lagging node and a spare")
	m.stopNode(failed, false)
	m.settle()
	require.Equal(t, []ring.NodeID{slow, voters[2]}, m.current.Ring.Ranges[0].Voters)

	for _, node := range m.nodes {
		node.Report.UnreachableNodes = nil
	}
	m.settle()
	require.Len(t, m.current.Ring.Ranges[0].Voters, ring.ReplicaCount)
	require.False(t, m.current.Ring.Ranges[0].HasVoter(slow))
}

// The model checks that no step loses a saved write.
func TestDemotionsForLagAmongFailuresLoseNoWrite(t *testing.T) {
	for seed := range testutil.GetSeedCount(100) {
		m := newPlacementModel(t, seed, 4+int(seed%5), 3*int(seed%2))
		drawNode := func() ring.NodeID { return m.current.Ring.Nodes[m.random.IntN(len(m.current.Ring.Nodes))].ID }
		for range 150 {
			switch m.random.IntN(12) {
			case 0:
				m.lag.Nodes = []ring.NodeID{drawNode(), drawNode()}
				m.lag.InterimVoters = m.lag.Nodes[:m.random.IntN(3)]
			case 1:
				m.lag = LagFindings{DegradedEpochs: []uint64{m.current.Ring.Ranges[0].Epoch}}
			case 2:
				m.stopNode(drawNode(), m.random.IntN(4) == 0)
			case 3, 4, 5:
				m.getNode(drawNode()).start()
			}
			m.runStep(0.6)
		}
		m.lag = LagFindings{}
		for _, node := range m.nodes {
			node.start()
		}
		m.settle()
		m.requireHealthy()
	}
}
