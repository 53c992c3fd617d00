package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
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

// A join leaves the nodes on the far side of the ring within ring.ShareTolerance, and so would not relieve them.
func TestOneNewNodeRelievesEveryFullNode(t *testing.T) {
	m := newPlacementModel(t, 1, 6, 0)
	const capacityBytes = ring.SlotCount / 2 * testBytesPerSlot * 101 / 100
	m.addNode("")
	for range 100 {
		for id := ring.NodeID(1); id <= 6; id++ {
			report := &m.getNode(id).Report
			report.StoredBytes = 0
			for _, current := range m.current.Ring.Ranges {
				if slices.Contains(ListHolders(&current), id) {
					report.StoredBytes += int64(current.CountSlots()) * testBytesPerSlot
				}
			}
			report.FreeBytes = capacityBytes - report.StoredBytes
			report.IsDiskFull = report.FreeBytes < capacityBytes/20
		}
		m.runStep(1)
	}
	m.requireHealthy()
	for address, node := range m.nodes {
		require.False(t, node.Report.IsDiskFull, address)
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
