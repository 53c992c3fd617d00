package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func TestQueuedWritesOnASlowLinkCostNoLease(t *testing.T) {
	isFenced := false
	runWithAdjustedRelays(t, 0, relay.Config{}, func(drawn *settings) { drawn.nodeCount = 3 }, func(r *relayRun) {
		r.OnSend, r.OnDeliver = nil, nil
		loader := r.startLoadWriter("loader", 2000, 10_000)
		var idle *writer.Writer
		loader.core.Dispatcher.OpenWriter("idle", writer.Options{Lease: 2 * time.Second}, func(opened *writer.Writer, err error) {
			require.NoError(t, err)
			idle = opened
		})
		r.requireWithin(time.Second, "the open", func() bool { return idle != nil })
		loader.process.Hardware.LinkBytesPerSecond = 5_000_000 / 8
		loader.setClosedLoop(2000)
		r.advanceTime(20 * time.Second)
		loader.process.Hardware.LinkBytesPerSecond = 0
		loader.setClosedLoop(0)
		isFenced = r.RunUntil(10*time.Second, idle.IsStopped)
		loader.process.Kill()
	})
	require.False(t, isFenced, "the idle writer is fenced")
}

func TestPolledClientSavesTwoCommitsOfAKeyInEachTick(t *testing.T) {
	const tickInterval, tickCount = 33 * millisecond, 100
	r, _ := startTickRun(t, tickInterval)
	var owner *writer.Writer
	r.dispatchers[0].OpenWriter("zone", writer.Options{}, func(opened *writer.Writer, err error) {
		require.NoError(t, err)
		owner = opened
	})
	require.True(t, r.RunUntil(10*time.Second, func() bool { return owner != nil }))
	pendingCount := 0
	for range tickCount {
		for range 2 {
			pendingCount++
			members := []writer.Operation{{Key: "{player}/gold", Value: []byte("1"), IsAsync: true}, {Key: "{player}/items", Value: []byte("2"), IsAsync: true}}
			r.submitMembers(owner, members, func(results []writer.Result) {
				require.NoError(t, results[0].Err)
				pendingCount--
			})
		}
		r.advanceTime(tickInterval)
	}
	knownissue.Expect(t, "pending commits", func(t require.TestingT) { require.Less(t, pendingCount, 20, "pending commits") })
}
