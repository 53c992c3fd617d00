package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
)

// startSplitView returns a view whose one range has been split into 2, 4 and then 8 parts, each 20 ms after the last.
func startSplitView(t *testing.T) (c *testClient, v *View, keys []string) {
	c = startDefaultClient(t, feed.Config{})
	c.Repartition(1, 0)
	keys = c.putKeys("key/", 100, []byte("old"))
	v = c.startView(keys...)
	c.World.RunFor(time.Second)
	for _, rangeCount := range []int{2, 4, 8} {
		c.Repartition(rangeCount, 0)
		c.World.RunFor(20 * time.Millisecond)
	}
	require.Len(t, v.partitions, 8)
	return c, v, keys
}

func (c *testClient) requireChangesWithin(timeout time.Duration, v *View, keys []string) {
	for _, key := range keys {
		c.Put(key, []byte("new"))
	}
	c.World.RunFor(timeout)
	for _, key := range keys {
		require.Equal(c.t, "new", readValue(v, key), key)
	}
}

func TestPartsOfASplitStayCurrentAndReconcileOnceEach(t *testing.T) {
	c, v, keys := startSplitView(t)
	c.requireChangesWithin(30*time.Millisecond, v, keys)
	require.Zero(t, c.reader.GetStats().Reconciles)
	for len(c.reader.sources.splitStreamsByID) > 0 {
		previousCount := c.reader.GetStats().Reconciles
		c.World.RunFor(minSplitInterval / 2)
		require.LessOrEqual(t, c.reader.GetStats().Reconciles, previousCount+1)
		require.Less(t, c.World.Now(), testTimeout)
	}
	require.EqualValues(t, 8, c.reader.GetStats().Reconciles)
	require.Zero(t, c.reader.GetStats().Comparisons)
	c.World.RunFor(50 * time.Millisecond)
	require.Equal(t, 8, c.GetStats().Streams)
}

func TestPartsOfASplitLeaveAnIsolatedSource(t *testing.T) {
	c, v, keys := startSplitView(t)
	require.NotNil(t, v.partitions[0].outgoing.source)
	c.World.Partition([]string{clientAddress}, []string{c.Nodes[v.partitions[0].outgoing.source.id-1].Address})
	c.requireChangesWithin(time.Second, v, keys)
}

func TestWatchInAPartOfASplitDoesNotWaitForItsTurn(t *testing.T) {
	c, v, _ := startSplitView(t)
	startTime := c.World.Now()
	require.NoError(t, c.watchKeys(v, "other"))
	require.Less(t, c.World.Now()-startTime, minSplitInterval/2)
	require.EqualValues(t, 1, c.reader.GetStats().Reconciles)
}

func TestLoadedKeysAreNoFirstLoadAfterASplitOrMerge(t *testing.T) {
	for _, rangeCounts := range [][2]int{{1, 2}, {2, 1}} {
		c := startDefaultClient(t, feed.Config{})
		c.Repartition(rangeCounts[0], 0)
		keys := c.putKeys("key/", 4000, []byte("old"))
		v := c.startView(keys...)
		c.World.RunFor(time.Second)
		c.Repartition(rangeCounts[1], 0)
		var reconciling *partition
		for index := 0; reconciling == nil; index++ {
			require.Less(t, index, 20_000, "no change has arrived during a reconcile")
			c.Put(keys[index%len(keys)], []byte("changed"))
			c.World.RunFor(100 * time.Microsecond)
			for _, p := range v.partitions {
				if len(v.partitions) == rangeCounts[1] && p.source != nil && p.isLoading() && p.loadedRecordCount > 0 {
					reconciling = p
				}
			}
		}
		c.Nodes[reconciling.source.id-1].Process.Pause()
		c.requireChangesWithin(time.Second, v, keys)
	}
}
