package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// putUntilRefused keeps concurrency puts of new keys open, each of which ends after a second at the latest, until all have failed.
func (c *cluster) putUntilRefused(owner *writer.Writer, concurrency, valueBytes int) {
	keyCount := 0
	var put func()
	put = func() {
		keyCount++
		operation := &writer.Operation{Key: fmt.Sprint("key/", keyCount), Value: make([]byte, valueBytes)}
		isDone := false
		operation.Handler = writer.HandlerFunc(func(result writer.Result) {
			if isDone = true; result.Err == nil {
				put()
			} else {
				concurrency--
			}
		})
		owner.Submit(operation)
		c.After(time.Second, func() {
			if !isDone {
				owner.Cancel(operation, ErrLiveness)
			}
		})
	}
	for range concurrency {
		put()
	}
	c.waitUntil("refused puts", func() bool { return concurrency == 0 })
}

// requireBarriersAfterDisksFill gives the nodes freeBytes, with segments of 256 KiB, and fills them with concurrency puts of valueBytes.
func requireBarriersAfterDisksFill(t *testing.T, freeBytes [3]int64, concurrency, valueBytes int) {
	require.GreaterOrEqual(t, countCurrentNodesAfterDisksFill(t, freeBytes, 0, concurrency, valueBytes), 2, "free bytes %v", freeBytes)
}

// countCurrentNodesAfterDisksFill limits the disks to freeBytes after delay of the load, and counts the nodes that then complete barriers.
func countCurrentNodesAfterDisksFill(t *testing.T, freeBytes [3]int64, delay time.Duration, concurrency, valueBytes int) (currentCount int) {
	drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: 3}
	drawn.node.Controller.DemoteAfter, drawn.node.Storage.SegmentBytes = 3*time.Second, 256<<10
	require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
		c.OnSend, c.OnDeliver = nil, nil
		owner := c.openCoreWriter("zone", writer.Options{})
		limitDisks := func() {
			for index, m := range c.machines {
				m.disk.SetCapacity(m.disk.GetUsedBytes() + freeBytes[index])
			}
		}
		if delay == 0 {
			limitDisks()
		} else {
			c.After(delay, limitDisks)
		}
		c.putUntilRefused(owner, concurrency, valueBytes)
		c.advanceTime(5 * time.Second)
		for _, m := range c.machines {
			if start, isServing := m.node.GetReplica().GetBarrierStart(0); isServing && m.process.Now()-start < time.Second {
				currentCount++
			}
		}
	}).Err)
	return currentCount
}

func TestBarriersCompleteAfterTwoOrThreeDisksFillUnderWrites(t *testing.T) {
	t.Parallel()
	for _, freeBytes := range [][3]int64{{1, 1, 1}, {1, 1, 1 << 30}, {1 << 20, 3 << 20, 1 << 30}, {2 << 20, 2 << 20, 2 << 20}} {
		requireBarriersAfterDisksFill(t, freeBytes, 16, 2000)
	}
}

// The open puts are eight times a disk's headroom.
func TestBarriersCompleteAfterABulkLoadFillsTheDisks(t *testing.T) {
	t.Parallel()
	for _, freeBytes := range [][3]int64{{30 << 20, 30 << 20, 30 << 20}, {30 << 20, 30 << 20, 1 << 30}, {25 << 20, 33 << 20, 40 << 20}} {
		requireBarriersAfterDisksFill(t, freeBytes, 256, 16_000)
	}
}

// Another program takes all free space, so the nodes have had no warning that would have limited the open puts.
func TestBarriersCompleteAfterTwoDisksFillAtOnceUnderABulkLoad(t *testing.T) {
	testutil.SkipIfShort(t, "a long simulation under load")
	t.Parallel()
	currentCount := 3
	// The outcome of one delay depends on how full the active segments then are.
	for delay := 60 * millisecond; delay < 76*millisecond; delay += 2 * millisecond {
		currentCount = min(currentCount, countCurrentNodesAfterDisksFill(t, [3]int64{1, 1, 1 << 30}, delay, 256, 16_000))
	}
	knownissue.Expect(t, "barriers wait", func(t require.TestingT) { require.GreaterOrEqual(t, currentCount, 2, "barriers wait for space") })
}

func TestFullIndexIsReportedAndSurvivesARestartWithLessMemory(t *testing.T) {
	t.Parallel()
	drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: 3}
	drawn.node.Controller.DemoteAfter, drawn.node.Storage.SegmentBytes, drawn.node.Storage.MemoryBytes = time.Second, 256<<10, 2<<20
	require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
		c.OnSend, c.OnDeliver = nil, nil
		owner, savedCount := c.openCoreWriter("zone", writer.Options{}), 0
		c.putUntilRefused(owner, 16, 10)
		status := c.getStatus()
		require.True(t, status.Nodes[0].IsIndexFull)
		require.Contains(t, fmt.Sprint(status.Problems), "full index")
		c.settings.node.Storage.MemoryBytes /= 2
		for index, m := range c.machines {
			c.stopNode(m, losePower)
			c.advanceTime(3 * time.Second)
			owner.Submit(&writer.Operation{Key: "key/1", Value: []byte("value"), Handler: c.countSaves(&savedCount)})
			c.waitUntil("a put of a held key", func() bool { return savedCount > index })
			c.startNode(m)
			c.advanceTime(3 * time.Second)
			require.Len(t, c.getStatus().Ranges[0].Voters, 3)
		}
	}).Err)
}

// No status request prompts the nodes to report their indexes.
func TestNodeIsNotReplacedIfThatWouldFillTheIndexes(t *testing.T) {
	t.Parallel()
	drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: 4}
	drawn.node.Controller.DemoteAfter, drawn.node.Controller.ReplaceAfter = time.Second, 3*time.Second
	drawn.node.Storage.SegmentBytes, drawn.node.Storage.MemoryBytes = 256<<10, 2<<20
	require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
		c.OnSend, c.OnDeliver = nil, nil
		owner, savedCount := c.openCoreWriter("zone", writer.Options{}), 0
		putKey := func() {
			expectedCount := savedCount + 1
			owner.Submit(&writer.Operation{Key: fmt.Sprintf("%0500d", savedCount), Value: []byte("value"), Handler: c.countSaves(&savedCount)})
			c.waitUntil("a put of a new key", func() bool { return savedCount == expectedCount })
		}
		for store := c.machines[0].node.GetStore(); store.GetStats().IndexBytes < store.GetStats().IndexLimitBytes*85/100; {
			putKey()
		}
		c.stopNode(c.machines[3], losePower)
		c.advanceTime(20 * time.Second)
		putKey()
		require.Contains(t, fmt.Sprint(c.getStatus().Problems), "an index would fill")
	}).Err)
}
