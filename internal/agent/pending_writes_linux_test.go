package agent

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

// newNamedConnections returns two active connections with distinct writers.
func newNamedConnections() (order *writeOrder, first, second *connection) {
	s := &server{writeOrder: writeOrder{active: map[int64]struct{}{1: {}, 2: {}}}}
	return &s.writeOrder, &connection{server: s, id: 1, writer: &ringkv.Writer{}}, &connection{server: s, id: 2, writer: &ringkv.Writer{}}
}

func TestClosedConnectionWaitsForALaterWriteOfAnotherName(t *testing.T) {
	order, live, closed := newNamedConnections()
	order.addDraining([]int64{closed.id})
	require.NoError(t, live.recordWrite("contended", false))
	require.NoError(t, closed.recordWrite("other", false))
	require.ErrorAs(t, closed.recordWrite("contended", false), new(blockedError))
}

func TestOnlyAWriteThatMayBeAppliedSupersedes(t *testing.T) {
	order, live, closed := newNamedConnections()
	order.addDraining([]int64{closed.id})
	for key, outcome := range map[string]error{"unknown": ringkv.ErrOutcomeUnknown, "refused": ringkv.ErrNotOwner} {
		require.ErrorIs(t, live.runOrderedCall(targetKey, key, func() error { return fmt.Errorf("put: %w", outcome) }), outcome)
	}
	require.ErrorContains(t, closed.recordWrite("unknown", false), "another connection")
	require.NoError(t, closed.recordWrite("refused", false))
}

func TestWriteWaitsForAnAbandonedWriteOfAnotherName(t *testing.T) {
	order, live, closed := newNamedConnections()
	require.NoError(t, closed.recordWrite("contended", false))
	order.removeConnection(closed.id)
	require.NoError(t, live.recordWrite("other", false))
	require.ErrorAs(t, live.recordWrite("contended", false), new(blockedError))
}

func TestWritesOfOpenConnectionsDelayNoHalfClosedPipeline(t *testing.T) {
	const liveID, slowID, pipelineID, targetLimit = 1, 2, 3, 1000
	s := &server{writeOrder: writeOrder{active: map[int64]struct{}{liveID: {}, slowID: {}, pipelineID: {}}, targetLimit: targetLimit}}
	live, pipeline := &connection{server: s, id: liveID}, &connection{server: s, id: pipelineID}
	s.writeOrder.addDraining([]int64{slowID})
	for index := range targetLimit / 2 {
		require.NoError(t, live.stampKey(fmt.Sprint("live/", index)))
	}
	s.writeOrder.addDraining([]int64{pipelineID})
	for index := range maxExcessTargets {
		require.NoError(t, pipeline.stampKey(fmt.Sprint("pipeline/", index)))
	}
	mustWait := pipeline.excessTargetCount >= maxExcessTargets && s.writeOrder.findPredecessor(pipelineID) != nil
	require.False(t, mustWait, "the pipeline waits for the earlier hang-up")

	for index := range targetLimit / 4 {
		require.NoError(t, pipeline.stampKey(fmt.Sprint("pipeline/", index)))
	}
	require.NotNil(t, s.writeOrder.findPredecessor(pipelineID), "a long pipeline may overflow the table")
	require.NoError(t, live.stampKey("pipeline/0"))
	require.Equal(t, targetLimit/4-1, s.writeOrder.drainingTargetCount)
	s.writeOrder.removeConnection(slowID)
	require.Zero(t, s.writeOrder.drainingTargetCount)
}

func TestHangupReadsNoWriteOfAnotherConnection(t *testing.T) {
	order, live, closed := newNamedConnections()
	// Reading the outcome of this write dereferences nil.
	order.addWrites(live.writer, []orderedWrite{{hash: hashTarget(targetKey, "queued"), stamp: writeStamp{connectionID: live.id}}}, []*ringkv.Future{nil})
	require.NoError(t, closed.recordWrite("abandoned", false))
	require.NotPanics(t, func() {
		order.removeConnection(closed.id)
		require.NoError(t, live.recordWrite("unrelated", false))
	})
}

func TestConflictCheckReadsNoUnrelatedWrite(t *testing.T) {
	order, live, closed := newNamedConnections()
	closed.writer, order.hasSharedWriter = live.writer, true
	order.addDraining([]int64{closed.id})
	// A check that reads the outcome of one of these writes dereferences nil.
	order.addWrites(live.writer, []orderedWrite{{hash: hashTarget(targetKey, "other")}, {hash: hashTarget(targetKey, "contended")}}, []*ringkv.Future{nil})
	require.NoError(t, live.recordWrite("contended", false))
	require.NotPanics(t, func() { require.ErrorContains(t, closed.recordWrite("contended", false), "another connection") })
}

func TestWriteIsAbandonedByAHangupAfterMaintenance(t *testing.T) {
	order, live, closed := newNamedConnections()
	require.NoError(t, closed.recordWrite("contended", false))
	order.runMaintenance()
	order.removeConnection(closed.id)
	require.ErrorAs(t, live.recordWrite("contended", false), new(blockedError))
}
