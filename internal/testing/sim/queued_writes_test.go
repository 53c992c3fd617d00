package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/relay"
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
