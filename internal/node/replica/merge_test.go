package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// startMergeWithFullVoter returns a cluster in which node 3 has extraKeyCount keys that node 1 lacks, no space for the 2,000 of node 1, and has just restarted.
func startMergeWithFullVoter(t *testing.T, config Config, extraKeyCount int, restartsBoth bool) *testCluster {
	c := startCluster(t, config)
	c.appendSaved("shared/", 100, testValue, 1, 2, 3)
	c.demoteThirdVoter()
	c.cutPower(2)
	c.cutPower(4)
	c.world.Partition([]string{getAddress(1)}, []string{getAddress(3)})
	c.appendSaved("large/", 2000, make([]byte, 2000), 1)
	c.appendSaved("extra/", extraKeyCount, testValue, 3)
	c.nodes[3].disk.SetCapacity(c.nodes[3].disk.GetUsedBytes())
	if restartsBoth {
		c.startNode(1, c.cutPower(1))
	}
	merging := []ring.NodeID{1, 3}
	c.changeRange(ring.Range{Epoch: 3, Voters: merging, Previous: merging})
	c.startNode(3, c.cutPower(3))
	c.world.Heal()
	for _, id := range merging {
		c.nodes[id].replica.ConfirmDisk()
	}
	return c
}

func (c *testCluster) requireMergeWithSpace(keyCount int) {
	c.nodes[3].disk.SetCapacity(0)
	c.waitUntilCaughtUp(1, 3)
	require.Len(c.t, c.listSaved(1), keyCount)
	require.Equal(c.t, c.listSaved(1), c.listSaved(3))
	// Node 3 announces its space at its next tick.
	require.True(c.t, c.world.RunUntil(250*time.Millisecond, func() bool { return !c.nodes[1].replica.node.Peers.Find(3).GetSpace().IsDiskFull }))
	c.put(1, "key", testValue)
}

// Node 3 cannot finish its restoring pull, so it refuses the ordinary pulls of node 1.
func TestMergingVoterPullsAFullOneThatDistrustsItsDisk(t *testing.T) {
	for _, restartsBoth := range []bool{false, true} {
		for _, extraKeyCount := range []int{10, 1000} {
			t.Run(fmt.Sprintf("restartsBoth=%v extraKeyCount=%d", restartsBoth, extraKeyCount), func(t *testing.T) {
				// Small chunks fit the headroom of the test's small segments.
				c := startMergeWithFullVoter(t, Config{BatchKeyCount: 2}, extraKeyCount, restartsBoth)
				c.waitUntilCaughtUp(1)
				require.Len(t, c.listSaved(1), 2100+extraKeyCount)
				c.world.RunFor(10 * time.Second)
				require.Equal(t, []wire.DiskWait{{Epoch: 3, NeedsSpace: true}}, c.nodes[3].replica.ListDiskWaits())
				require.False(t, c.runBarrier(1), "a restoring pull served a barrier")
				c.requireMergeWithSpace(2100 + extraKeyCount)
			})
		}
	}
}

// One chunk of a transfer exceeds both the free space and the retained log of node 3.
func TestComparisonIsNotRepeatedWhileItsSourceCannotSync(t *testing.T) {
	c := startMergeWithFullVoter(t, Config{}, 10, true)
	getResyncCount := func() uint64 { return c.nodes[1].replica.GetStats().Resyncs }
	require.False(t, c.world.RunUntil(10*time.Second, func() bool { return getResyncCount() > 3 }), "node 1 repeats its resync")
	c.requireMergeWithSpace(2110)
}
