package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// One fragment of 64 KiB travels in each 50 ms, which is about 10 Mbit/s.
func TestLargeValueOnSlowLinkDelaysNoOtherWriteOrBarrier(t *testing.T) {
	c := startCluster(t, Config{})
	const delay = 50 * time.Millisecond
	c.world.Config.NetworkDelay = simnet.Delay{Minimum: delay, Maximum: delay}
	c.world.RunFor(5 * time.Second)
	large := c.buildWrite("large", 1, 1, make([]byte, record.MaxValueBytes))
	c.peerBytes = 0
	c.client.Dial(getAddress(1), c).Send(large)
	smallCount := uint64(0)
	for ; c.replies[large.RequestID] == nil; smallCount++ {
		start := c.world.Now()
		require.Equal(t, wire.StatusOK, c.write(1, "small", 1, smallCount+1, testValue))
		require.Less(t, c.world.Now()-start, 5*delay)
		for id := ring.NodeID(1); id <= 3; id++ {
			require.Less(t, c.nodes[id].replica.GetRangeStatuses()[0].Lag, 10*delay)
		}
	}
	require.Greater(t, smallCount, uint64(10))
	require.Equal(t, wire.StatusOK, c.replies[large.RequestID].(*wire.WriteReply).Status)
	c.world.RunFor(time.Second)
	require.Equal(t, large.Record.Header, c.getSaved(2, "large"))
	require.Equal(t, large.Record.Header, c.getSaved(3, "large"))
	require.InDelta(t, 2, float64(c.peerBytes)/record.MaxValueBytes, 0.1)
}

func TestLargeValueIsSavedWithOneVoterPaused(t *testing.T) {
	c := startCluster(t, Config{})
	c.nodes[3].process.Pause()
	value := make([]byte, 1<<20)
	for counter := range uint64(40) {
		require.Equal(t, wire.StatusOK, c.write(1, "large", 1, counter+1, value))
	}
	c.nodes[3].process.Resume()
	c.waitUntil("convergence", func() bool { return c.getSaved(3, "large").Version.Counter == 40 })
	reply := c.prepare(3, "large", record.Writer{Name: testWriter.Name, Epoch: 2}, record.AcquireExplicit)
	require.Equal(t, value, reply.Value)
}

func TestSlowDisksCauseNoRecoveryOrTimeout(t *testing.T) {
	for _, syncTime := range []time.Duration{80 * time.Millisecond, 400 * time.Millisecond} {
		c := startCluster(t, Config{})
		for _, n := range c.nodes[1:] {
			n.process.ExtraBlockingDelay = syncTime
		}
		const writeCount = 1000
		for index := range uint64(writeCount) {
			if index == writeCount/4 {
				c.nodes[1].suspects = nil // Every node has measured its neighbors by now.
			}
			c.client.Dial(getAddress(ring.NodeID(index%3+1)), c).Send(c.buildWrite("key"+time.Duration(index).String(), 1, 1, []byte("v")))
			c.world.RunFor(10 * time.Millisecond)
		}
		c.waitUntil("replies", func() bool { return len(c.replies) == writeCount })
		for _, reply := range c.replies {
			require.Equal(t, wire.StatusOK, reply.(*wire.WriteReply).Status)
		}
		for _, n := range c.nodes[1:] {
			require.Zero(t, n.replica.GetStats().Recoveries, "sync time %v", syncTime)
		}
		require.Empty(t, c.nodes[1].suspects)
	}
}
