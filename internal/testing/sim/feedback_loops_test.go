package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// Each test here fails without one rule of docs/feedback-loops.md.

// A neighbor returns its credit after a sync, so a fixed credit would limit each origin to 8 MiB in two syncs.
func TestCreditGrowsWithTheLatencyOfTheDisks(t *testing.T) {
	t.Parallel()
	const valueBytes, syncTime, duration = 20_000, 400 * millisecond, 4 * time.Second
	runSlowDiskScenario(t, 3, func(c *cluster) {
		var writers []*loadWriter
		for index := range 4 {
			writers = append(writers, c.startLoadWriter(fmt.Sprint("zone", index), 1500, valueBytes))
		}
		countWrites := func() (count uint64) {
			for _, w := range writers {
				count += w.writeCount
			}
			return count
		}
		for index, m := range c.machines {
			m.process.Hardware = simnet.Hardware{SyncTime: syncTime + time.Duration(index)*7*millisecond, IsSyncSerial: true}
		}
		// The log measures the latency of its disk only by small syncs.
		writers[0].setClosedLoop(1)
		c.advanceTime(2 * time.Second)
		for _, w := range writers {
			w.setClosedLoop(1000)
		}
		c.advanceTime(duration)
		firstCount := countWrites()
		c.advanceTime(duration)
		require.Greater(t, float64((countWrites()-firstCount)*valueBytes)/duration.Seconds(), 32e6, "bytes in a simulated second")
	})
}

func TestMassExpiryOnSlowLinksDelaysNoWriteForLong(t *testing.T) {
	t.Parallel()
	const liveKeyCount = 100
	runSlowDiskScenario(t, 3, func(c *cluster) {
		w := c.startLoadWriter("zone", liveKeyCount, 100)
		for tag := range 1000 {
			c.storeExpiringKeys(fmt.Sprint(tag), 100)
		}
		c.advanceTime(700 * millisecond)
		for _, m := range c.machines {
			m.process.Hardware = simnet.Hardware{LinkBytesPerSecond: 1_250_000}
		}
		w.maxLatency = 0
		load := openLoop{cluster: c, random: c.random, writesPerSecond: 200, writers: []*loadWriter{w}}
		load.runTick()
		c.awaitExpiries(t, liveKeyCount)
		require.Less(t, w.maxLatency, 200*millisecond, "simulated time")
	})
}

// awaitExpiries returns the time until the first node has only liveKeyCount keys.
func (c *cluster) awaitExpiries(t *testing.T, liveKeyCount int) time.Duration {
	start := c.Now()
	for c.machines[0].countLiveKeys() > liveKeyCount && c.err == nil {
		require.Less(t, c.Now()-start, time.Minute, "simulated time")
		c.advanceTime(100 * millisecond)
	}
	return c.Now() - start
}

func TestVotersTakeOverTheExpiriesOfOneWithLaterDeadlines(t *testing.T) {
	t.Parallel()
	runSlowDiskScenario(t, 3, func(c *cluster) {
		c.setSyncTime(2 * millisecond)
		for index, ttl := range []time.Duration{time.Second, time.Second, time.Minute} {
			header := record.Header{Version: record.Version{Generation: 1, Counter: 1}, Expiry: record.Expiry{ID: 1, TTL: ttl}}
			for number := range 300_000 {
				c.machines[index].node.GetStore().AppendSaved(record.Record{Key: fmt.Sprintf("{%d}%d", number%1000, number), Header: header})
			}
		}
		c.advanceTime(time.Second)
		require.Less(t, c.awaitExpiries(t, 0), 15*time.Second, "simulated time")
	})
}

// The disks are fast, so only the pacer limits the copies, of which a CPU takes 100 MB/s.
func TestCopiesThatSaturateTheCPUsYieldToWrites(t *testing.T) {
	runSlowNodeScenario(t, 4, 0, func(r *slowNodeRun) {
		r.startLoadWriter("cold", 12_000, 30_000)
		for _, m := range r.machines {
			m.process.Hardware = simnet.Hardware{MessageTime: 10 * microsecond, KibibyteTime: 10 * microsecond}
		}
		r.advanceTime(9 * time.Second)
		r.operator.runCommand(wire.Command{Action: wire.ActionLeave, Address: r.slow.address}, func(*wire.CommandReply) {})
		w := r.loud.writers[0]
		w.maxLatency = 0
		var maxLatencies []time.Duration
		r.waitFor("the end of the moves", 15*time.Second, func() bool {
			maxLatencies, w.maxLatency = append(maxLatencies, w.maxLatency), 0
			return len(r.neighbor.node.GetRing().Nodes) == 3
		})
		slices.Sort(maxLatencies)
		require.Less(t, maxLatencies[len(maxLatencies)/2], 12*millisecond, "the slowest write of the median interval, in simulated time")
	})
}
