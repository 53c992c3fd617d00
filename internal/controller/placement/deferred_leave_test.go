package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestNodeLeavesAloneIfItsDeferredGroupWouldLeaveTooFewNodes(t *testing.T) {
	m := newPlacementModel(t, 1, 4, 3)
	down := m.listRackNodes("rack0")
	require.Len(t, down, 2)
	for _, id := range down {
		m.stopNode(id, false)
	}
	m.settle()
	deferred := m.current.Members[down[0]]
	deferred.LeavesWith = down[1]
	m.current.Members[down[0]] = deferred

	reply := m.runCommand(wire.ActionLeave, down[1])
	require.True(t, reply.IsDone, reply.Message)
	require.False(t, m.current.Members[down[0]].IsLeaving)
	require.Equal(t, ring.ReplicaCount, m.current.CountPlannedNodes())
}

func TestSpareKeepsItsCopyUntilBothVotersAreCaughtUpOrFull(t *testing.T) {
	m, _ := newRackOutageModel(t, 6, 44)
	restarted := m.getNode(m.listRackNodes("rack1")[0])
	restarted.IsReporting, restarted.IsSuspected, restarted.IsSteady = false, true, false
	m.settle()
	restarted.start()
	restarted.IsSuspected, m.isStalled = false, true
	clear(restarted.caughtUpEpochs)
	m.settle()
	require.NotZero(t, m.countSpareLearners())

	restarted.Report.IsDiskFull = true
	m.settle()
	require.Zero(t, m.countSpareLearners())
}

func TestSpareKeepsItsCopyWhileAVoterIsSuspected(t *testing.T) {
	m, _ := newRackOutageModel(t, 6, 44)
	suspected := m.getNode(m.listRackNodes("rack1")[0])
	suspected.IsReporting, suspected.IsSuspected, suspected.IsSteady = false, true, false
	m.settle()
	suspected.start()
	m.settle()
	require.NotZero(t, m.countSpareLearners())
}
