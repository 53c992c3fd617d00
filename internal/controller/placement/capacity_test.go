package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// setIndexPercent gives each node an index of which its share in a cluster of 4 takes percent.
func (m *placementModel) setIndexPercent(percent int64) {
	for _, node := range m.nodes {
		node.Report.Usage.IndexLimitBytes = ring.SlotCount * 3 / 4 * testIndexBytesPerSlot * 100 / percent
	}
	m.settle()
}

func TestNoReplacementThatWouldFillAnIndex(t *testing.T) {
	m := newPlacementModel(t, 1, 4, 0)
	m.setIndexPercent(80)
	m.stopNode(1, true)
	m.settle()
	require.Equal(t, ring.NodeDown, m.current.Ring.FindNode(1).State)
	m.setIndexPercent(70)
	require.Equal(t, ring.NodeReplaced, m.current.Ring.FindNode(1).State)
	m.requireHealthy()
}

func TestLeaveThatWouldFillAnIndexOrADiskIsRefused(t *testing.T) {
	m := newPlacementModel(t, 1, 4, 0)
	leave := func() wire.CommandReply {
		_, replies := m.runStep(1, wire.Command{Action: wire.ActionLeave, Address: m.current.Ring.FindNode(1).Address})
		m.settle()
		return replies[0]
	}
	m.setIndexPercent(80)
	require.Contains(t, leave().Message, "would fill")
	m.setIndexPercent(70)
	m.getNode(2).Report.StoredBytes, m.getNode(2).Report.FreeBytes = ring.SlotCount*3/4*testBytesPerSlot, ring.SlotCount/4*testBytesPerSlot
	require.Contains(t, leave().Message, "would fill the disk or the index of node "+m.getNode(2).Address)
	require.Equal(t, 4, m.current.CountPlannedNodes())
	m.requireHealthy()
	m.getNode(2).Report.FreeBytes = 0
	require.True(t, leave().IsDone)
	require.Nil(t, m.current.Ring.FindNode(1))
}

func TestEmptyDiskGetsItsCopyPastTheLimitForClients(t *testing.T) {
	m := newPlacementModel(t, 1, 4, 0)
	m.setIndexPercent(105)
	m.wipeNode(m.getNode(1))
	m.setIndexPercent(105)
	m.requireHealthy()
}

// A new leader continues the timer of the stopped node, and has the reports of only some others.
func TestNoReplacementBeforeTheSizesAreReported(t *testing.T) {
	for name, hideSizes := range map[string]func(*Observation){
		"no session":    func(observed *Observation) { *observed = Observation{} },
		"earlier epoch": func(observed *Observation) { observed.Report.Ranges = nil },
	} {
		m := newPlacementModel(t, 1, 6, 0)
		m.setIndexPercent(140)
		m.stopNode(1, true)
		m.settle()
		inputs := &Inputs{Nodes: map[ring.NodeID]Observation{1: m.getNode(1).Observation}}
		for id := ring.NodeID(2); id <= 6; id++ {
			observed := m.getNode(id).Observation
			if name != "no session" || id == 2 {
				hideSizes(&observed)
			}
			if name == "no session" && id != 2 {
				observed.Report.Usage.IndexLimitBytes *= 10
			}
			inputs.Nodes[id] = observed
		}
		if change, _, _ := Decide(m.current, inputs); change != nil {
			require.False(t, change.Members[1].IsReplaced, name)
		}
	}
}

func TestLeaveWaitsUntilTheSizesAreReported(t *testing.T) {
	m := newPlacementModel(t, 1, 4, 0)
	m.setIndexPercent(80)
	inputs := &Inputs{Nodes: map[ring.NodeID]Observation{}, Commands: []wire.Command{
		{Action: wire.ActionLeave, Address: m.getNode(1).Address, Token: wire.CommandToken{RingVersion: m.current.Ring.Version}},
	}}
	change, replies, _ := Decide(m.current, inputs)
	require.Equal(t, wire.StatusUnavailable, replies[0].Status)
	require.Nil(t, change, "the token must stay valid for the next attempt")
}
