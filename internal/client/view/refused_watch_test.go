package view

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// reconcileBesideRefusedWatches has a view that 300 values of valueBytes take past maxBytes reconcile, while it gets a commit and refuses a call of startWatch every 10 ms.
// The keys under "other/" have large values of commits. It returns the view after 3 s.
func reconcileBesideRefusedWatches(t *testing.T, maxBytes int64, valueBytes int, startWatch func(v *View, round int, done func(error))) *View {
	const roundCount = 300
	c := startDefaultClient(t, feed.Config{})
	c.Repartition(1, 0)
	for round := range roundCount {
		c.CommitAtOnce(map[string][]byte{fmt.Sprintf("other/{%d}", round): newRandomValue(20 << 10)})
	}
	c.process.Hardware.LinkDelay = simnet.Delay{Minimum: 20 * time.Millisecond, Maximum: 20 * time.Millisecond}
	c.World.RunFor(time.Second)
	v := c.reader.NewView(Options{MaxBytes: maxBytes})
	require.NoError(t, c.watchPrefix(v, "item/"))
	c.putKeys("item/", 300, newRandomValue(valueBytes))
	c.World.RunFor(time.Second)
	require.Greater(t, v.GetBytes(), maxBytes)

	v.partitions[0].cursors = nil
	v.partitions[0].closeStream()
	for round := range roundCount {
		c.CommitAtOnce(map[string][]byte{fmt.Sprintf("item/{%d}", round): []byte("new")})
		startWatch(v, round, func(err error) { require.ErrorIs(t, err, ErrFull) })
		c.World.RunFor(10 * time.Millisecond)
	}
	return v
}

func TestRefusedWatchesDoNotRestartAReconcileThatStagesCommits(t *testing.T) {
	for _, keyFormat := range []string{"absent/%d", "other/{%d}"} {
		v := reconcileBesideRefusedWatches(t, 256<<10, 1000, func(v *View, round int, done func(error)) { v.Watch([]string{fmt.Sprintf(keyFormat, round)}, done) })
		require.Less(t, v.GetLag(), time.Second, "watches of %s", keyFormat)
	}
}

func watchLargePrefix(v *View, _ int, done func(error)) { v.WatchPrefix("other/", done) }

func TestRefusedWatchesOfALargePrefixDoNotRestartAReconcile(t *testing.T) {
	v := reconcileBesideRefusedWatches(t, 2<<20, 7000, watchLargePrefix)
	require.False(t, v.HasEvictedWatches())
	knownissue.Expect(t, "lag of the view", func(t require.TestingT) { require.Less(t, v.GetLag(), time.Second, "lag of the view") })
}

// The loaded keys take about 1.5 times MaxBytes, which alone causes no eviction.
func TestRefusedWatchesOfALargePrefixEvictNoLoadedWatch(t *testing.T) {
	v := reconcileBesideRefusedWatches(t, 256<<10, 1000, watchLargePrefix)
	knownissue.Expect(t, "eviction of item/", func(t require.TestingT) { require.False(t, v.HasEvictedWatches(), "eviction of item/") })
}

func TestRefusedWatchDiscardsItsStagedRecords(t *testing.T) {
	const maxBytes = 64 << 10
	c := startDefaultClient(t, feed.Config{})
	c.Repartition(1, 0)
	c.World.RunFor(100 * time.Millisecond)
	v := c.reader.NewView(Options{MaxBytes: maxBytes})
	require.NoError(t, c.watchKeys(v, "clock"))
	p := v.partitions[0]
	var result error
	v.Watch([]string{goldKey}, func(err error) { result = err })
	saved := c.Put(goldKey, newRandomValue(2*maxBytes))
	require.NoError(t, p.publisher.stageRecord(&saved, nil, p.startedRequest))
	v.checkWaiters()
	require.Zero(t, v.memory.getStagedBytes())
	require.NoError(t, c.watchKeys(v, "small"))
	require.ErrorIs(t, result, ErrFull)
}
