package view

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// reconcileBesideRefusedWatches has a view that is past its MaxBytes reconcile, while it gets a commit and refuses a watch of keyFormat every 10 ms.
// The keys of "other/{%d}" have large values of commits. It returns the view's lag after 3 s.
func reconcileBesideRefusedWatches(t *testing.T, keyFormat string) time.Duration {
	const maxBytes, roundCount = 256 << 10, 300
	c := startDefaultClient(t, feed.Config{})
	c.Repartition(1, 0)
	for round := range roundCount {
		c.CommitAtOnce(map[string][]byte{fmt.Sprintf("other/{%d}", round): newRandomValue(20 << 10)})
	}
	c.process.Hardware.LinkDelay = simnet.Delay{Minimum: 20 * time.Millisecond, Maximum: 20 * time.Millisecond}
	c.World.RunFor(time.Second)
	v := c.reader.NewView(Options{MaxBytes: maxBytes})
	require.NoError(t, c.watchPrefix(v, "item/"))
	c.putKeys("item/", 300, newRandomValue(1000))
	c.World.RunFor(time.Second)
	require.Greater(t, v.GetBytes(), int64(maxBytes))

	v.partitions[0].cursors = nil
	v.partitions[0].closeStream()
	for round := range roundCount {
		c.CommitAtOnce(map[string][]byte{fmt.Sprintf("item/{%d}", round): []byte("new")})
		v.Watch([]string{fmt.Sprintf(keyFormat, round)}, func(err error) { require.ErrorIs(t, err, ErrFull) })
		c.World.RunFor(10 * time.Millisecond)
	}
	return v.GetLag()
}

func TestRefusedWatchesDoNotRestartAReconcileThatStagesCommits(t *testing.T) {
	for _, keyFormat := range []string{"absent/%d", "other/{%d}"} {
		require.Less(t, reconcileBesideRefusedWatches(t, keyFormat), time.Second, "watches of %s", keyFormat)
	}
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
