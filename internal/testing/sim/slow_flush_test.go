package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// runSlowDiskScenario runs scenario on nodeCount nodes with the production timeouts and segment size.
func runSlowDiskScenario(t *testing.T, nodeCount int, scenario func(c *cluster)) {
	testutil.SkipIfShort(t, "a long simulation under load")
	drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: nodeCount}
	drawn.node.Controller.DemoteAfter, drawn.node.Storage.SegmentBytes = 3*time.Second, 16<<20
	require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
		c.OnSend, c.OnDeliver = nil, nil
		scenario(c)
	}).Err)
}

// A commit waits for the running flush and for its own, which together exceed the nodes' least request timeout.
func TestSerialFlushesCauseNoTimeoutOrRecovery(t *testing.T) {
	t.Parallel()
	const syncTime = 800 * millisecond
	runSlowDiskScenario(t, 6, func(c *cluster) {
		load := openLoop{cluster: c, random: c.random, writesPerSecond: 1000}
		for index := range 4 {
			added := c.startLoadWriter(fmt.Sprint("zone", index), 300, 500)
			// Every second writer creates keys.
			added.lastWrites = append(added.lastWrites, make([]uint64, index%2*5000)...)
			load.writers = append(load.writers, added)
		}
		run := &overloadRun{cluster: c, watching: c.connectClient("reader").Reader.NewView(view.Options{})}
		run.watchPrefix("zone")
		load.runTick()
		c.advanceTime(2 * time.Second)
		for _, m := range c.machines {
			m.process.Hardware = simnet.Hardware{SyncTime: syncTime, IsSyncSerial: true}
		}
		timeoutCount, maxLag := 0, time.Duration(0)
		c.OnSend = func(_, _ string, message wire.Message) {
			if reply, isWriteReply := message.(*wire.WriteReply); isWriteReply && reply.Status == wire.StatusUnknown {
				timeoutCount++
			}
		}
		for range 200 {
			c.advanceTime(100 * millisecond)
			maxLag = max(maxLag, run.watching.GetLag())
		}
		assert.Zero(t, timeoutCount)
		assert.Less(t, maxLag, 5*syncTime, "simulated time")
		for _, m := range c.machines {
			assert.Zero(t, m.node.GetReplica().GetStats().Recoveries)
		}
	})
}

func TestBacklogStaysBoundedWhenSlowFlushesBecomeSlower(t *testing.T) {
	t.Parallel()
	const syncTime = 800 * millisecond
	runSlowDiskScenario(t, 6, func(c *cluster) {
		load := openLoop{cluster: c, random: c.random, writesPerSecond: 4800}
		for index := range 8 {
			load.writers = append(load.writers, c.startLoadWriter(fmt.Sprint("zone", index), 2500, 1700))
		}
		runPhase := func(phaseSyncTime, duration time.Duration) {
			for index, m := range c.machines {
				// Disks of equal speed would flush in step.
				m.process.Hardware = simnet.Hardware{SyncTime: phaseSyncTime + time.Duration(index)*7*millisecond, IsSyncSerial: true}
			}
			load.writers[0].maxLatency = 0
			c.advanceTime(duration)
		}
		load.runTick()
		c.advanceTime(2 * time.Second)
		runPhase(syncTime/2, time.Second)
		runPhase(syncTime, 10*time.Second)
		runPhase(syncTime, 5*time.Second)
		assert.Less(t, load.writers[0].maxLatency, 5*syncTime, "simulated time")
	})
}

// The first write of a key takes two phases, and each waits for the running flush and for its own.
func TestBurstOfNewKeysOnSlowDisksTakesAFewFlushes(t *testing.T) {
	t.Parallel()
	const syncTime = 400 * millisecond
	runSlowDiskScenario(t, 3, func(c *cluster) {
		load := openLoop{cluster: c, random: c.random, writesPerSecond: 8000}
		for index := range 4 {
			added := c.startLoadWriter(fmt.Sprint("zone", index), 1, 3000)
			added.lastWrites = append(added.lastWrites, make([]uint64, 5000)...)
			load.writers = append(load.writers, added)
		}
		c.advanceTime(time.Second)
		for index, m := range c.machines {
			m.process.Hardware.SyncTime = syncTime + time.Duration(index)*3*millisecond
		}
		load.runTick()
		c.advanceTime(20 * syncTime)
		for _, w := range load.writers {
			assert.Less(t, w.maxLatency, 7*syncTime, "simulated time")
		}
	})
}

// Until a sync has waited for 20 ms, the log ends each frame at 1 MiB. A burst within that time queues about 50 such frames,
// of which a flush takes at most wal.MaxFramesInFlight. Requests time out behind them, and admission then cuts its limit to the minimum.
func TestLoadThatStartsAsDisksSlowDownKeepsItsRate(t *testing.T) {
	t.Parallel()
	const valueBytes, syncTime, duration, minBytesPerSecond = 20_000, 150 * millisecond, 3 * time.Second, 50e6
	measureRate := func(lightLoadTime time.Duration) (bytesPerSecond float64) {
		runSlowDiskScenario(t, 3, func(c *cluster) {
			var writers []*loadWriter
			for index := range 4 {
				writers = append(writers, c.startLoadWriter(fmt.Sprint("zone", index), 1500, valueBytes))
			}
			countSavedWrites := func() (count uint64) {
				for _, w := range writers {
					count += w.writeCount - w.pendingCount
				}
				return count
			}
			for index, m := range c.machines {
				m.process.Hardware = simnet.Hardware{SyncTime: syncTime + time.Duration(index)*7*millisecond, IsSyncSerial: true}
			}
			writers[0].setClosedLoop(1)
			c.advanceTime(lightLoadTime)
			firstCount := countSavedWrites()
			for _, w := range writers {
				w.setClosedLoop(1000)
			}
			c.advanceTime(duration)
			bytesPerSecond = float64((countSavedWrites()-firstCount)*valueBytes) / duration.Seconds()
		})
		t.Logf("%.0f MB/s after %v of light load", bytesPerSecond/1e6, lightLoadTime)
		return bytesPerSecond
	}
	require.Greater(t, measureRate(2*time.Second), minBytesPerSecond)
	bytesPerSecond := measureRate(0)
	knownissue.Expect(t, "bytes in a simulated second", func(t require.TestingT) {
		require.Greater(t, bytesPerSecond, minBytesPerSecond, "bytes in a simulated second")
	})
}
