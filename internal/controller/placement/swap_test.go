package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

func TestPlannedMovesKeepThreeVoters(t *testing.T) {
	for seed := range uint64(20) {
		m := newPlacementModel(t, seed, 4+int(seed%5), int(seed%4))
		m.addNode("")
		m.runCommand(wire.ActionLeave, 2)
		for range 200 {
			m.runStep(0.5)
			for _, current := range m.current.Ring.Ranges {
				require.Len(t, current.Voters, ring.ReplicaCount, "range %+v", current)
			}
		}
		m.requireHealthy()
	}
}

func TestNewNodesRelieveFullVoters(t *testing.T) {
	m := newPlacementModel(t, 1, 6, 0)
	for _, node := range m.nodes {
		node.Report.IsDiskFull = true
	}
	for range 3 {
		m.addNode("")
	}
	m.settle()
	for id := ring.NodeID(1); id <= 6; id++ {
		heldCount := 0
		for _, current := range m.current.Ring.Ranges {
			if current.HasVoter(id) {
				heldCount += current.CountSlots()
			}
		}
		require.Less(t, heldCount, ring.SlotCount/2, "node %d has given up none of its half of the ring", id)
	}
}
