package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// The slow disks carry the writes alone, also after the resize, but not the lowest rate of the copies beside them.
func TestResizeOnDisksThatSlowDownDelaysNoWriteForLong(t *testing.T) {
	var maxLatency time.Duration
	runSlowNodeScenario(t, 6, 0, func(r *slowNodeRun) {
		setDiskRate := func(bytesPerSecond int) {
			for _, m := range r.machines {
				m.process.Hardware = simnet.Hardware{DiskBytesPerSecond: bytesPerSecond, SyncTime: millisecond}
			}
		}
		takeMaxLatency := func() (latency time.Duration) {
			for _, w := range r.loud.writers {
				latency, w.maxLatency = max(latency, w.maxLatency), 0
			}
			return latency
		}
		setDiskRate(64 << 20)
		for _, index := range []int{1, 2, 4} {
			r.operator.runCommand(wire.Command{Action: wire.ActionLeave, Address: r.machines[index].address}, func(*wire.CommandReply) {})
		}
		r.requireFastWrites(50*millisecond, 200*millisecond)
		setDiskRate(10 << 20)
		r.waitFor("the end of the moves", 30*time.Second, func() bool {
			return slices.ContainsFunc(r.machines, func(m *machine) bool { return m.isRunning() && len(m.node.GetRing().Nodes) == 3 })
		})
		r.advanceTime(2 * time.Second)
		maxLatency = takeMaxLatency()
		r.advanceTime(time.Second)
		require.Less(t, takeMaxLatency(), 100*millisecond, "simulated latency of a write without copies")
	})
	knownissue.Expect(t, "during the resize", func(t require.TestingT) {
		require.Less(t, maxLatency, 200*millisecond, "simulated latency of a write during the resize")
	})
}
