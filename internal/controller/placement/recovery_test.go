package placement

import (
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// planRecovery returns the request that gives up every disk that does not report.
func (m *placementModel) planRecovery(acceptsDataLoss bool) *wire.RecoveryRequest {
	current := m.current.Ring
	request := &wire.RecoveryRequest{ID: m.random.Uint64() | 1, Incarnation: current.Incarnation, AcceptsDataLoss: acceptsDataLoss}
	for _, node := range current.Nodes {
		if len(m.listRunning([]ring.NodeID{node.ID})) == 0 {
			request.Lost = append(request.Lost, wire.LostDisk{Node: node.ID, DiskID: node.DiskID})
		}
	}
	for _, lost := range current.Ranges {
		if source := (wire.RangeSource{Epoch: lost.Epoch}); acceptsDataLoss && HasLostQuorum(&lost, func(id ring.NodeID) bool { return !IsLost(current, request.Lost, id) }) {
			if running := m.listRunning(lost.Voters); len(running) > 0 {
				source.Node = running[0]
			}
			request.Sources = append(request.Sources, source)
		}
	}
	return request
}

// startIncarnation runs request. Only the ranges with a source may lose a saved write.
func (m *placementModel) startIncarnation(request *wire.RecoveryRequest) {
	before := m.current.Ring
	require.Nil(m.t, CheckQuorums(before, request))
	next := Incarnation{Ring: before, Request: request, Survivors: map[ring.NodeID]Observation{}, FirstVersion: ring.GetNextGroupVersion(before.Version, 1)}
	for _, node := range before.Nodes {
		if m.getNode(node.ID).IsReporting {
			next.Survivors[node.ID] = m.getNode(node.ID).Observation
		}
	}
	var err error
	m.current, err = m.current.StartIncarnation(next)
	require.NoError(m.t, err)
	for sample := range sampleCount {
		if findSource(request, before.FindRange(getSampleSlot(sample))) != nil {
			m.saved[sample] = big.Int{}
		}
		// A sealed voter pulls every holder before it votes again.
		current := m.current.Ring.FindRange(getSampleSlot(sample))
		for _, id := range current.Voters {
			for _, holder := range ListHolders(current) {
				m.getNode(id).writes[sample].Or(&m.getNode(id).writes[sample], &m.getNode(holder).writes[sample])
			}
		}
	}
	m.requireSavedWrites()
}

func TestRecoveryInAnyStateLosesOnlyTheRangesWithASource(t *testing.T) {
	losslessCount, sourceCount := 0, 0
	for seed := range testutil.GetSeedCount(250) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newPlacementModel(t, seed, 4+int(seed%6), 0)
			for range 1 + m.random.IntN(30) {
				if m.random.IntN(3) == 0 {
					m.injectFault()
				}
				m.runStep(0.6)
			}
			for _, node := range m.current.Ring.Nodes {
				if m.getNode(node.ID).start(); m.random.IntN(4) == 0 && node.ID != m.current.Ring.Nodes[0].ID {
					m.stopNode(node.ID, false)
				}
			}
			request := m.planRecovery(false)
			if seed%2 == 0 && CheckQuorums(m.current.Ring, request) == nil {
				_, replies := m.runStep(0, wire.Command{Action: wire.ActionRecover, Recovery: request})
				require.True(t, replies[0].IsDone, replies[0].Message)
				losslessCount++
			} else {
				request = m.planRecovery(true)
				m.startIncarnation(request)
				sourceCount += len(request.Sources)
			}
			for _, lost := range request.Lost {
				require.False(t, m.current.Ring.IsAdmitted(lost.Node, lost.DiskID))
			}
			for _, node := range m.nodes {
				if !node.IsReporting {
					m.wipeNode(node)
				}
				node.start()
				node.Report.IsDiskFull = false
			}
			for _, node := range m.current.Ring.Nodes {
				if m.current.Ring.FindNode(node.ID) != nil {
					m.runCommand(wire.ActionStopMaintenance, node.ID)
				}
			}
			m.settle()
			m.requireHealthy()
		})
	}
	testutil.SkipIfShort(t, "every seed for its coverage checks")
	require.Positive(t, min(losslessCount, sourceCount))
}

// An unfinished swap keeps two voters, but the incoming one may lack what the lost two had saved.
func TestLosslessRecoveryRefusesAnUnfinishedSwap(t *testing.T) {
	m := newPlacementModel(t, 1, 4, 0)
	m.runCommand(wire.ActionLeave, 1)
	index := -1
	for ; index < 0; index = slices.IndexFunc(m.current.Ring.Ranges, func(current ring.Range) bool { return current.IsSwapping() }) {
		m.runStep(1)
	}
	swap := m.current.Ring.Ranges[index]
	m.stopNode(1, false)
	m.stopNode(removeID(swap.Previous, 1)[0], false)
	require.Len(t, m.listRunning(swap.Voters), ring.QuorumSize)
	require.Equal(t, wire.RecoveryNeedsDataLoss, CheckQuorums(&ring.Ring{Nodes: m.current.Ring.Nodes, Ranges: []ring.Range{swap}}, m.planRecovery(false)).RecoveryRefusal)
	_, replies := m.runStep(0, wire.Command{Action: wire.ActionRecover, Recovery: m.planRecovery(false)})
	require.Equal(t, wire.RecoveryNeedsDataLoss, replies[0].RecoveryRefusal)
	require.Empty(t, m.current.RetiredDisks)
}

func TestSourceMayBeADamagedDisk(t *testing.T) {
	m := newPlacementModel(t, 1, 3, 0)
	m.stopNode(1, false)
	m.stopNode(2, false)
	m.getNode(3).Report.DiskID++
	request := m.planRecovery(true)
	request.Sources[0].Node = 3
	m.startIncarnation(request)
	require.Equal(t, []ring.NodeID{3}, m.current.Ring.Ranges[0].Voters)
	require.True(t, m.isIntact(3))
	require.Len(t, m.current.ListLostAddresses(), 3)
}
