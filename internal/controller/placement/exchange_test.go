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

// exchangeModel has one rack down, and a range in which incoming has returned and is to take its vote back from outgoing.
type exchangeModel struct {
	*placementModel
	slot                        ring.Slot
	staying, incoming, outgoing ring.NodeID
}

func newExchangeModel(t *testing.T) *exchangeModel {
	base, _ := newRackOutageModel(t, 6, 44)
	m := &exchangeModel{placementModel: base, slot: getSampleSlot(0)}
	m.staying, m.incoming = m.getRange().Voters[0], m.getRange().Voters[1]
	m.stopNode(m.incoming, false)
	m.requireRunningVoters(2)
	m.outgoing = removeID(m.getRange().Voters, m.staying)[0]
	m.getNode(m.incoming).start()
	return m
}

func (m *exchangeModel) getRange() *ring.Range { return m.current.Ring.FindRange(m.slot) }

// stallInRemoval runs until incoming votes, and keeps the two voters from pulling each other.
func (m *exchangeModel) stallInRemoval() {
	for !m.getRange().HasVoter(m.incoming) {
		hasChanged, _ := m.runStep(1)
		require.True(m.t, hasChanged)
	}
	require.Equal(m.t, m.outgoing, m.getRange().FindOutgoing())
	m.isStalled = true
}

func (m *exchangeModel) requireVoters(expected ...ring.NodeID) {
	m.t.Helper()
	m.settle()
	require.ElementsMatch(m.t, expected, m.getRange().Voters)
}

func TestExchangeSurvivesTheLossOfAnyNode(t *testing.T) {
	for index := range ring.ReplicaCount {
		m := newExchangeModel(t)
		m.stallInRemoval()
		m.stopNode(m.getRange().Previous[index], false)
		m.runStep(1)
		m.isStalled = false
		m.requireRunningVoters(2)
		m.requireDistinctRacks()
	}
}

func TestStalledExchangeGivesNoRackAQuorum(t *testing.T) {
	m := newExchangeModel(t)
	m.stallInRemoval()
	m.StalledEpochs = map[uint64]bool{m.getRange().Epoch: true}
	m.runStep(1)
	require.ElementsMatch(t, []ring.NodeID{m.staying, m.outgoing}, m.getRange().Voters)
	m.isStalled = false
	m.settleInDistinctRacks()
	m.requireVoters(m.staying, m.incoming)
}

func TestMaintenanceDuringExchangeGivesNoRackAQuorum(t *testing.T) {
	m := newExchangeModel(t)
	m.stallInRemoval()
	m.runCommand(wire.ActionStartMaintenance, m.staying)
	m.requireVoters(m.staying, m.incoming)
}

func TestExchangeWaitsForSteadyNodesWithSpace(t *testing.T) {
	m := newExchangeModel(t)
	for _, id := range []ring.NodeID{m.staying, m.incoming, m.outgoing} {
		m.getNode(id).IsSteady = false
		m.requireVoters(m.staying, m.outgoing)
		m.getNode(id).IsSteady = true
	}
	m.getNode(m.staying).Report.IsIndexFull = true
	m.requireVoters(m.staying, m.outgoing)
	m.getNode(m.staying).Report.IsIndexFull, m.getNode(m.outgoing).Report.IsIndexFull = false, true
	m.requireVoters(m.staying, m.incoming)
}

func TestExchangeWaitsUntilTheStayingVoterHasCaughtUp(t *testing.T) {
	m := newExchangeModel(t)
	for m.getRange().Joining == 0 {
		hasChanged, _ := m.runStep(1)
		require.True(t, hasChanged)
	}
	m.isStalled = true
	m.catchUp(m.incoming, m.getRange())
	m.requireVoters(m.staying, m.outgoing)
}

func TestRangeThatCanGetAThirdVoterMakesNoExchange(t *testing.T) {
	m := newExchangeModel(t)
	for _, node := range m.nodes {
		node.start()
	}
	m.isStalled = true
	m.settle()
	require.Contains(t, m.getRange().Learners, m.incoming)
	m.catchUp(m.incoming, m.getRange())
	m.settle()
	require.Zero(t, m.getRange().Joining)
}

func TestMaintenanceDuringRackOutageFillsNoIndex(t *testing.T) {
	for indexPercent, hasCapacity := range map[int64]bool{44: true, 70: false} {
		m, _ := newRackOutageModel(t, 6, indexPercent)
		id := m.listRackNodes("rack1")[0]
		m.runCommand(wire.ActionStartMaintenance, id)
		m.settleInDistinctRacks()
		require.Equal(t, !hasCapacity, slices.ContainsFunc(m.current.Ring.Ranges, func(current ring.Range) bool { return current.HasVoter(id) }))
		for _, node := range m.nodes {
			require.LessOrEqual(t, node.Report.Usage.IndexBytes, node.Report.Usage.IndexLimitBytes)
		}
		m.runCommand(wire.ActionStopMaintenance, id)
		m.settleInDistinctRacks()
		for _, current := range m.current.Ring.Ranges {
			require.Subset(t, current.Target, ListHolders(&current))
		}
	}
}

func TestMaintenanceStartsNoCopyBesideAShortOrPlannedStop(t *testing.T) {
	for _, isPlanned := range []bool{false, true} {
		m, down := newRackOutageModel(t, 6, 10)
		for _, id := range down {
			if m.stopNode(id, isPlanned); isPlanned {
				m.runCommand(wire.ActionStartMaintenance, id)
			}
		}
		m.isStalled = true
		m.runCommand(wire.ActionStartMaintenance, m.listRackNodes("rack1")[0])
		m.settle()
		require.Zero(t, m.countSpareLearners(), "isPlanned %v", isPlanned)
	}
}

func TestPlacementSettlesUnderFaultsDuringRackOutage(t *testing.T) {
	for seed := range testutil.GetSeedCount(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newPlacementModel(t, seed, 6+int(seed%5), 3)
			for _, node := range m.nodes {
				node.start()
			}
			for _, id := range m.listRackNodes("rack2") {
				m.stopNode(id, true)
			}
			ids := slices.Concat(m.listRackNodes("rack0"), m.listRackNodes("rack1"))
			for range 5 {
				for range 12 {
					switch id := ids[m.random.IntN(len(ids))]; m.random.IntN(14) {
					case 0:
						m.stopNode(id, false)
					case 1:
						m.cutLinks(id, ids[m.random.IntN(len(ids))])
					case 2:
						m.runCommand(wire.ActionStartMaintenance, id)
					case 3:
						m.runCommand(wire.ActionStopMaintenance, id)
					case 4:
						m.setDiskFull(m.random.IntN(3) == 0, id)
					case 5:
						m.StalledEpochs = map[uint64]bool{m.current.LastRangeEpoch: true}
					default:
						m.getNode(id).start()
					}
					m.runStep(0.7)
				}
				m.settle()
			}
			for _, node := range m.current.Ring.Nodes {
				m.getNode(node.ID).start()
				m.getNode(node.ID).Report.UnreachableNodes = nil
				m.setDiskFull(false, node.ID)
				m.runCommand(wire.ActionStopMaintenance, node.ID)
			}
			m.settle()
			m.requireHealthy()
		})
	}
}
