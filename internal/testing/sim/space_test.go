package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/writer"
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
	drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: 3}
	drawn.node.Controller.DemoteAfter, drawn.node.Storage.SegmentBytes = 3*time.Second, 256<<10
	require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
		c.OnSend, c.OnDeliver = nil, nil
		owner := c.openCoreWriter("zone", writer.Options{})
		for index, m := range c.machines {
			m.disk.SetCapacity(m.disk.GetUsedBytes() + freeBytes[index])
		}
		c.putUntilRefused(owner, concurrency, valueBytes)
		c.advanceTime(5 * time.Second)
		currentCount := 0
		for _, m := range c.machines {
			if start, isServing := m.node.GetReplica().GetBarrierStart(0); isServing && m.process.Now()-start < time.Second {
				currentCount++
			}
		}
		require.GreaterOrEqual(t, currentCount, 2, "free bytes %v", freeBytes)
	}).Err)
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
