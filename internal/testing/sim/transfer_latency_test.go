package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// The three nodes that stay have 6 MB/s of writes in the end, and the pacer alone would allow each 256 MiB/s of copies.
func TestCopiesThatSaturateTheDisksDelayNoWriteForLong(t *testing.T) {
	runSlowNodeScenario(t, 6, 0, func(r *slowNodeRun) {
		for _, m := range r.machines {
			m.process.Hardware = simnet.Hardware{DiskBytesPerSecond: 14 << 20, SyncTime: millisecond}
		}
		for _, index := range []int{1, 2, 4} {
			r.operator.runCommand(wire.Command{Action: wire.ActionLeave, Address: r.machines[index].address}, func(*wire.CommandReply) {})
		}
		r.requireFastWrites(3*time.Second, 500*millisecond)
		r.waitFor("the end of the moves", 10*time.Second, func() bool {
			return slices.ContainsFunc(r.machines, func(m *machine) bool { return m.isRunning() && len(m.node.GetRing().Nodes) == 3 })
		})
	})
}

// Each node reads 30 MB for the export, from a disk of which the load takes 4 MB/s. A page of 1 MiB occupies it for 31 or 83 ms.
func TestExportDelaysNoWriteForLong(t *testing.T) {
	t.Parallel()
	t.Run("32 MiB/s", func(t *testing.T) { checkFullReadLatency(t, 32<<20, 100*millisecond, readExport) })
	t.Run("12 MiB/s", func(t *testing.T) { checkFullReadLatency(t, 12<<20, 250*millisecond, readExport) })
}

func TestFirstCutOfAnArchiveDelaysNoWriteForLong(t *testing.T) {
	checkFullReadLatency(t, 32<<20, 100*millisecond, readFirstCut)
}

// keyCounter is a cut.Consumer for an empty archive.
type keyCounter struct {
	cut.Consumer
	keyCount, openReadCount int
}

func (c *keyCounter) WriteChanges(page cut.Page, done func()) {
	c.keyCount += len(page.Records)
	done()
}

func (c *keyCounter) startRead(t *testing.T) func(error) {
	c.openReadCount++
	return func(err error) {
		require.NoError(t, err)
		c.openReadCount--
	}
}

func readExport(t *testing.T, config cut.Config, counter *keyCounter) {
	coordinator, endRead := cut.NewCoordinator(config), counter.startRead(t)
	takeFirstCut(coordinator)(func(err error) {
		require.NoError(t, err)
		coordinator.ReadCut(allKeys, counter.WriteChanges, endRead)
	})
}

// readFirstCut reads as two workers with eight lanes each.
func readFirstCut(t *testing.T, config cut.Config, counter *keyCounter) {
	const laneCount, laneSlots = 16, ring.SlotCount / 16
	config.PageKeyCount, config.MaxOpenPages = 512, 8
	coordinator, endMark := cut.NewCoordinator(config), counter.startRead(t)
	coordinator.MarkCut(wire.CutNumber{}, true, false, func(plan cut.Plan, err error) {
		endMark(err)
		for index := range uint32(laneCount) {
			interval := wire.ScanInterval{Start: wire.ScanPosition{Slot: index * laneSlots}, End: wire.ScanPosition{Slot: (index + 1) * laneSlots}}
			endRead := counter.startRead(t)
			coordinator.ReadDifference(plan, interval, math.MaxInt64, counter, func(_ cut.Spans, err error) { endRead(err) })
		}
	})
}

func checkFullReadLatency(t *testing.T, diskBytesPerSecond int, limit time.Duration, readAllKeys func(*testing.T, cut.Config, *keyCounter)) {
	runSlowNodeScenario(t, 6, 0, func(r *slowNodeRun) {
		const coldKeyCount = 4000
		r.startLoadWriter("cold", coldKeyCount, 36_000)
		for _, m := range r.machines {
			m.process.Hardware = simnet.Hardware{DiskBytesPerSecond: diskBytesPerSecond, SyncTime: millisecond}
		}
		r.advanceTime(4 * time.Second)
		process, counter := r.StartProcess("exporter"), &keyCounter{}
		readAllKeys(t, cut.Config{Loop: process, Network: process, Ring: r.getRing()}, counter)
		r.advanceTime(50 * millisecond)
		for _, w := range r.loud.writers {
			w.maxLatency = 0
		}
		r.waitFor("the end of the reads", 15*time.Second, func() bool { return counter.openReadCount == 0 })
		require.Equal(t, coldKeyCount+len(r.loud.writers)*len(r.loud.writers[0].lastWrites), counter.keyCount)
		for _, w := range r.loud.writers {
			require.Less(t, w.maxLatency, limit, "simulated time")
		}
	}, func(drawn *settings) { drawn.node.Storage.CacheBytes = 4 << 20 })
}
