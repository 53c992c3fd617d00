package sim

import (
	"slices"
	"testing"
	"time"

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
