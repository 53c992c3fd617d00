package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/wire"
)

// rewriteKeys saves value, or a tombstone if it is nil, for each key of generations, through node 1.
func (c *testCluster) rewriteKeys(prefix string, generations []uint64, value []byte) {
	for number, generation := range generations {
		require.Equal(c.t, wire.StatusOK, c.write(1, fmt.Sprint(prefix, number), generation, 2, value))
	}
}

// fillWithOwnData writes keys through node 1 until node 3 is full, and has missed some.
func (c *testCluster) fillWithOwnData() (generations []uint64) {
	full := c.nodes[3]
	full.disk.SetCapacity(2 << 20)
	for missedCount := 0; missedCount < 40; {
		generations = append(generations, c.put(1, fmt.Sprint("key/", len(generations)), make([]byte, 2000)))
		if full.store.IsDiskFull() {
			missedCount++
		}
	}
	return generations
}

func TestFullLearnerFreesTheSpaceOfDeletedAndShrunkValues(t *testing.T) {
	for _, value := range [][]byte{nil, []byte("small")} {
		c := startCluster(t, Config{})
		generations := c.fillWithOwnData()
		c.demoteThirdVoter()
		c.world.RunFor(5 * time.Second)
		require.True(t, c.nodes[3].store.IsDiskFull())
		c.rewriteKeys("key/", generations[:len(generations)-250], value)
		c.promote(3)
		require.Equal(t, c.listSaved(1), c.listSaved(3))
	}
}

func TestFullLearnerLeavesASilentSource(t *testing.T) {
	for _, stopped := range []ring.NodeID{1, 2} {
		c := startCluster(t, Config{})
		generations := c.fillWithOwnData()
		c.demoteThirdVoter()
		c.world.RunFor(5 * time.Second)
		c.nodes[3].process.Pause()
		c.rewriteKeys("key/", generations[:len(generations)-250], nil)
		c.world.RunFor(time.Second)
		c.cutPower(stopped)
		c.nodes[3].process.Resume()
		c.waitUntil("node 3 has space", func() bool { return !c.nodes[3].store.IsDiskFull() })
	}
}

func TestFullVoterAppliesTheDeletesThatItMissed(t *testing.T) {
	// The first page of the log has only values that node 3 lacks.
	c := startCluster(t, Config{BatchKeyCount: 16})
	generations := c.fillWithOwnData()
	disk := c.cutPower(3)
	c.rewriteKeys("key/", generations[:400], nil)
	// A start frees a few segments.
	disk.SetCapacity(disk.GetUsedBytes() - 200<<10)
	c.startNode(3, disk)
	c.nodes[3].replica.ConfirmDisk()
	c.waitUntilCaughtUp(3)
	require.Equal(t, c.listSaved(1), c.listSaved(3))
}

func TestReturningLearnerDropsBeforeItCopies(t *testing.T) {
	c := startCluster(t, Config{})
	c.memoryBytes = 4 << 20
	c.startNode(3, c.cutPower(3))
	c.nodes[3].replica.ConfirmDisk()
	getPrefix := func(name string) string { return fmt.Sprintf("%s/%0500d/", name, 0) }
	keyCount := 0
	for stats := c.nodes[3].store.GetStats(); stats.IndexBytes < stats.IndexLimitBytes*7/10; stats = c.nodes[3].store.GetStats() {
		c.put(1, fmt.Sprint(getPrefix("old"), keyCount), testValue)
		keyCount++
	}
	disk := c.cutPower(3)
	c.demoteThirdVoter()
	for _, id := range []ring.NodeID{1, 2} {
		c.nodes[id].store.DropSpan(allSlots)
	}
	c.appendSaved(getPrefix("new"), keyCount, testValue, 1, 2)
	c.startNode(3, disk)
	c.nodes[3].replica.ConfirmDisk()
	c.waitUntil("node 3 catches up", func() bool {
		require.False(t, c.nodes[3].store.IsIndexFull())
		return c.nodes[3].isCaughtUp()
	})
	require.Equal(t, c.listSaved(1), c.listSaved(3))
}

func TestVoterFreesItsFullIndexAfterDeletes(t *testing.T) {
	c := startCluster(t, Config{})
	c.memoryBytes = 4 << 20
	c.startNode(3, c.cutPower(3))
	c.nodes[3].replica.ConfirmDisk()
	c.waitUntilCaughtUp(3)
	prefix, full := fmt.Sprintf("%0500d/", 0), c.nodes[3].store
	var generations []uint64
	for missedCount := 0; missedCount < 2000; {
		generations = append(generations, c.put(1, fmt.Sprint(prefix, len(generations)), testValue))
		if full.IsIndexFull() {
			missedCount++
		}
	}
	c.rewriteKeys(prefix, generations[:len(generations)-100], nil)
	c.world.RunFor(2 * time.Minute)
	isFullAsVoter := full.IsIndexFull()
	c.demoteThirdVoter()
	c.waitUntil("the learner frees its index", func() bool { return !full.IsIndexFull() })
	knownissue.Expect(t, "stays full", func(t require.TestingT) { require.False(t, isFullAsVoter, "the index stays full") })
}
