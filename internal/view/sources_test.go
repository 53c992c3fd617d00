package view

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/feed"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// writeFor puts key once in each interval, and returns the highest lag of v meanwhile.
func (c *testClient) writeFor(duration, interval time.Duration, v *View, key string) (highestLag time.Duration) {
	for end := c.World.Now() + duration; c.World.Now() < end; {
		c.Put(key, []byte(fmt.Sprint(c.World.Now())))
		c.World.RunFor(interval)
		highestLag = max(highestLag, v.GetLag())
	}
	return highestLag
}

func TestWatermarkAdvancesWhileANewSourceReconciles(t *testing.T) {
	c := startDefaultClient(t, feed.Config{StaleAfter: time.Hour})
	v := c.startView("key")
	previous := c.findSourceNode("key")
	next := c.Nodes[int(previous.ID)%len(c.Nodes)]
	next.ExtraBarrierDelay = 500 * time.Millisecond
	c.reader.config.RebalanceInterval = time.Hour
	c.writeFor(time.Second, 5*time.Millisecond, v, "key")
	c.reader.moveRoute(v.findPartition(computeTag("key")).route, next.ID)
	require.Less(t, c.writeFor(450*time.Millisecond, 5*time.Millisecond, v, "key"), 50*time.Millisecond)
	require.Equal(t, 2, c.GetStats().Streams)
	c.World.RunFor(100 * time.Millisecond)
	require.Equal(t, 1, next.Feed.GetStats().Streams)
	require.Zero(t, previous.Feed.GetStats().Streams)
}

func TestViewReturnsToASourceThatAnswersBeforeTheNextHasReconciled(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.startView("key")
	source := c.findSourceNode("key")
	for _, other := range c.Nodes {
		if other != source {
			other.ExtraBarrierDelay = 200 * time.Millisecond
		}
	}
	c.writeFor(time.Second, 5*time.Millisecond, v, "key")
	source.Process.Pause()
	c.writeFor(50*time.Millisecond, 5*time.Millisecond, v, "key")
	require.Equal(t, 2, c.GetStats().Streams)
	source.Process.Resume()
	c.writeFor(30*time.Millisecond, 5*time.Millisecond, v, "key")
	require.Equal(t, 1, c.GetStats().Streams)
	require.Equal(t, 1, source.Feed.GetStats().Streams)
	require.EqualValues(t, 1, c.reader.GetStats().Reconciles)
	require.Less(t, v.GetLag(), 50*time.Millisecond)
}

func TestViewLeavesASlowSourceButNotOneOfThreeSlowOnes(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.startView("key")
	source, delay := c.findSourceNode("key"), simnet.Delay{Minimum: 3 * time.Millisecond, Maximum: 4 * time.Millisecond}
	c.writeFor(time.Second, 5*time.Millisecond, v, "key")
	source.Process.Hardware.LinkDelay = delay
	c.writeFor(2*time.Second, 5*time.Millisecond, v, "key")
	require.Zero(t, source.Feed.GetStats().Streams)
	require.Zero(t, c.reader.GetStats().Timeouts)

	for _, slowed := range c.Nodes {
		slowed.Process.Hardware.LinkDelay = delay
	}
	c.writeFor(15*time.Second, 5*time.Millisecond, v, "key")
	changeCount := c.reader.GetStats().SourceChanges
	c.writeFor(20*time.Second, 5*time.Millisecond, v, "key")
	require.LessOrEqual(t, c.reader.GetStats().SourceChanges, changeCount+1)
}
