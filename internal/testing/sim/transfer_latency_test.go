package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/cut"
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
	t.Run("32 MiB/s", func(t *testing.T) { checkExportLatency(t, 32<<20, 100*millisecond) })
	t.Run("12 MiB/s", func(t *testing.T) { checkExportLatency(t, 12<<20, 250*millisecond) })
}

func checkExportLatency(t *testing.T, diskBytesPerSecond int, limit time.Duration) {
	runSlowNodeScenario(t, 6, 0, func(r *slowNodeRun) {
		const coldKeyCount = 4000
		r.startLoadWriter("cold", coldKeyCount, 36_000)
		for _, m := range r.machines {
			m.process.Hardware = simnet.Hardware{DiskBytesPerSecond: diskBytesPerSecond, SyncTime: millisecond}
		}
		r.advanceTime(4 * time.Second)
		process, keyCount, isDone := r.StartProcess("exporter"), 0, false
		coordinator := cut.NewCoordinator(cut.Config{Loop: process, Network: process, Ring: r.getRing()})
		coordinator.TakeCut(func(err error) {
			require.NoError(t, err)
			coordinator.ReadCut([]wire.ScanInterval{cut.AllKeys}, func(page cut.Page, done func()) {
				keyCount += len(page.Records)
				done()
			}, func(err error) {
				require.NoError(t, err)
				isDone = true
			})
		})
		r.advanceTime(50 * millisecond)
		for _, w := range r.loud.writers {
			w.maxLatency = 0
		}
		r.waitFor("the end of the export", 15*time.Second, func() bool { return isDone })
		require.Equal(t, coldKeyCount+len(r.loud.writers)*len(r.loud.writers[0].lastWrites), keyCount)
		for _, w := range r.loud.writers {
			require.Less(t, w.maxLatency, limit, "simulated time")
		}
	}, func(drawn *settings) { drawn.node.Storage.CacheBytes = 4 << 20 })
}
