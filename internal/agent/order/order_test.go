package order

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

const sharedWriter = "shared"

func addConnections(table *Table, count int) (connections []*Connection) {
	for index := range count {
		connections = append(connections, table.AddConnection(int64(index+1), 0, nil, func() {}, func() bool { return true }))
	}
	return connections
}

// saveWrite starts and completes a write of target at the time of one second.
func (c *Connection) saveWrite(target int) error {
	write, err := c.StartWrite(sharedWriter, []Target{Target(target)}, time.Second)
	if err == nil {
		write.Complete(Target(target), true)
	}
	return err
}

func (c *Connection) saveWrites(t *testing.T, first, count int) {
	t.Helper()
	for target := first; target < first+count; target++ {
		require.NoError(t, c.saveWrite(target))
	}
}

func TestOnlyAWriteThatMayBeAppliedSupersedes(t *testing.T) {
	table := New(Config{})
	connections := addConnections(table, 2)
	live, closed := connections[0], connections[1]
	live.saveWrites(t, 0, 1)
	table.HandleHangups(closed.id)
	write, err := live.StartWrite(live, []Target{1, 2}, 0)
	require.NoError(t, err)
	require.ErrorIs(t, closed.saveWrite(1), ErrBlocked, "the outcome of another writer is undecided")
	write.Complete(1, true)
	write.Complete(2, false)
	require.ErrorIs(t, closed.saveWrite(1), SupersededError(0))
	for _, target := range []int{0, 2, 3} {
		require.NoError(t, closed.saveWrite(target))
	}
}

func TestOnlyAWriteOfAnotherWriterWaitsForAClosedConnection(t *testing.T) {
	table := New(Config{})
	connections := addConnections(table, 2)
	live, closed := connections[0], connections[1]
	write, err := closed.StartWrite(closed, []Target{1}, 0)
	require.NoError(t, err)
	require.NoError(t, live.saveWrite(1), "the connection is still open")
	table.HandleHangups(closed.id)
	require.False(t, live.NewBarrier().IsReached())
	require.True(t, closed.NewBarrier().IsReached())
	closed.Remove()
	require.NoError(t, live.saveWrite(2))
	require.ErrorIs(t, live.saveWrite(1), ErrBlocked)
	require.True(t, table.FollowsClosedWrite(sharedWriter, []Target{1}))
	require.False(t, table.FollowsClosedWrite(closed, []Target{1}))
	write.Complete(1, true)
	require.NoError(t, live.saveWrite(1))
}

// One loader hangs up before the agent accepts it, and an accepted one meanwhile. Their order is unknown, so each needs all keys of the other.
func TestLoaderThatClosesInTheBacklogDelaysTheOthers(t *testing.T) {
	const historySize, backlogLoaderID = 100, 2
	table := New(Config{MaxSupersededTargets: historySize, StallTimeout: time.Minute})
	accepted := addConnections(table, 1)[0]
	table.HandleHangups(BacklogID, accepted.id)
	late := table.AddConnection(backlogLoaderID, 0, []int64{backlogLoaderID}, func() {}, func() bool { return false })
	for target := range 2 * historySize {
		require.Zero(t, late.GetThrottleDelay(time.Second))
		require.NoError(t, late.saveWrite(target))
	}
	late.Remove()
	knownissue.Expect(t, "too many keys to remember", func(t require.TestingT) { require.NoError(t, accepted.saveWrite(-1)) })
}

func TestForgottenTargetsRefuseOnlyTheOldestHangups(t *testing.T) {
	const firstLateTarget = defaultSupersededTargets * 3 / 4
	table := New(Config{})
	connections := addConnections(table, 3)
	live, early, late := connections[0], connections[1], connections[2]
	table.HandleHangups(early.id)
	live.saveWrites(t, 0, firstLateTarget)
	table.HandleHangups(late.id)
	live.saveWrites(t, firstLateTarget, defaultSupersededTargets/4+1)
	require.LessOrEqual(t, len(table.superseded.ranks), defaultSupersededTargets)
	require.ErrorIs(t, early.saveWrite(0), ErrForgotten)
	require.NoError(t, late.saveWrite(0))
	require.ErrorIs(t, late.saveWrite(firstLateTarget), SupersededError(0))
}

func TestStalledHangupDelaysLaterOnesOnlyOnce(t *testing.T) {
	table := New(Config{MaxSupersededTargets: 200, StallTimeout: time.Minute})
	connections := addConnections(table, 3)
	stalled, second, third := connections[0], connections[1], connections[2]
	table.HandleHangups(1, 2, 3)
	second.saveWrites(t, 0, 100+maxExcessTargets)
	third.saveWrites(t, 1000, maxExcessTargets)
	require.Zero(t, stalled.GetThrottleDelay(time.Hour))
	require.Equal(t, time.Minute, second.GetThrottleDelay(time.Hour))
	require.Zero(t, second.GetThrottleDelay(time.Hour+time.Minute))
	require.Zero(t, third.GetThrottleDelay(time.Hour+time.Minute))

	stalled.Remove()
	require.Len(t, table.superseded.ranks, maxExcessTargets)
	require.ErrorIs(t, second.saveWrite(1000), SupersededError(0))
}

func TestWritesOfOpenConnectionsDelayNoHalfClosedPipeline(t *testing.T) {
	const maxCount = 1000
	table := New(Config{MaxSupersededTargets: maxCount, StallTimeout: time.Minute})
	connections := addConnections(table, 3)
	live, slow, pipeline := connections[0], connections[1], connections[2]
	table.HandleHangups(slow.id)
	live.saveWrites(t, 0, maxCount/2)
	table.HandleHangups(pipeline.id)
	pipeline.saveWrites(t, maxCount, maxExcessTargets)
	require.Zero(t, pipeline.GetThrottleDelay(time.Hour))
	pipeline.saveWrites(t, maxCount, maxCount/4+maxExcessTargets)
	require.Positive(t, pipeline.GetThrottleDelay(time.Hour), "a long pipeline may overflow the history")
	slow.Remove()
	require.Zero(t, pipeline.GetThrottleDelay(time.Hour))
	require.Zero(t, table.superseded.closedCount)
}

func TestOwnWritesDisplaceNoNeededStamp(t *testing.T) {
	connections := addConnections(New(Config{HasDelayedCloses: true, MaxGenerationTargets: 10}), 2)
	live, closed := connections[0], connections[1]
	live.saveWrites(t, 0, 1)
	for target := 1; target < 100; target++ {
		if err := closed.saveWrite(target); err != nil {
			require.ErrorIs(t, err, ErrUnverified)
			closed.RecordDelayedClose()
		}
	}
	require.ErrorIs(t, closed.saveWrite(0), SupersededError(0))
}

func TestForgottenStampsRefuseOnlyAClosedConnection(t *testing.T) {
	connections := addConnections(New(Config{HasDelayedCloses: true, MaxGenerationTargets: 10}), 3)
	live, idle, closed := connections[0], connections[1], connections[2]
	live.RecordVerification(time.Second)
	live.saveWrites(t, 0, 21)
	require.ErrorIs(t, idle.saveWrite(0), ErrUnverified)
	idle.RecordVerification(time.Second)
	require.NoError(t, idle.saveWrite(0))
	closed.RecordDelayedClose()
	require.ErrorIs(t, closed.saveWrite(0), ErrForgotten)
}

func TestReadersShareALock(t *testing.T) {
	const price = 9
	table := New(Config{})
	connections := addConnections(table, 4)
	first, second, writer, late := connections[0], connections[1], connections[2], connections[3]
	first.Lock([]Target{1}, []Target{price, 1})
	second.Lock([]Target{2}, []Target{price, price})
	require.ErrorIs(t, writer.saveWrite(price), ErrBlocked)
	require.NoError(t, writer.saveWrite(3))
	writer.Lock([]Target{price}, nil)
	late.Lock(nil, []Target{price})
	for index, c := range connections {
		require.Equal(t, index < 2, c.HoldsLock(), "connection %d", c.id)
	}
	writer.Unlock()
	require.True(t, late.HoldsLock(), "the writer has timed out")
}
