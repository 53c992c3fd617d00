package view

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/feed/feedtest"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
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
	c.reader.router.GetConfig().RebalanceInterval = time.Hour
	c.writeFor(time.Second, 5*time.Millisecond, v, "key")
	c.reader.router.MoveRange(v.findPartition(table.ComputeTag("key")).route.Range, next.ID)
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

// Either of two overlapping streams may be behind the other, by a purge of the key too.
func TestOverlappingStreamsNeverTakeAKeyBack(t *testing.T) {
	type step struct {
		isOutgoing bool
		// generation is zero for an absent key.
		generation uint64
	}
	for name, test := range map[string]struct {
		steps    []step
		expected string
	}{
		"the new stream has yet to see the key created": {[]step{{true, 3}, {false, 0}}, "3"},
		"the old stream has yet to see the key created": {[]step{{false, 3}, {true, 0}}, "3"},
		"the old stream has yet to see the key purged":  {[]step{{false, 0}, {true, 2}}, "<absent>"},
	} {
		for _, returns := range []bool{false, true} {
			c := startDefaultClient(t, feed.Config{})
			c.Put("key", []byte("1"))
			v := c.startView("key")
			c.World.RunFor(time.Second)
			p := v.findPartition(table.ComputeTag("key"))
			previous, previousID, previousRequest := p.source.id, p.streamID, p.startedRequest
			next := previous%3 + 1
			c.reader.router.MoveRange(p.route.Range, next)
			v.sendRequests()
			for _, current := range test.steps {
				saved := record.Record{Key: "key"}
				if current.generation > 0 {
					saved.Version.Generation, saved.ValueLength, saved.Value = current.generation, 1, []byte(fmt.Sprint(current.generation))
				}
				sender, update := next, wire.StreamUpdate{StreamID: p.streamID, StartedRequest: p.reconciler.firstRequestID}
				if current.isOutgoing {
					sender, update = previous, wire.StreamUpdate{StreamID: previousID, StartedRequest: previousRequest}
				}
				if current.isOutgoing && returns && current == test.steps[1] {
					c.reader.router.MoveRange(p.route.Range, previous)
				}
				update.Records = wire.AppendFeedRecord(nil, &saved, wire.ValueIncluded)
				c.reader.sources.handleBatch(sender, &wire.FeedBatch{Updates: []wire.StreamUpdate{update}})
			}
			require.Equal(t, test.expected, readValue(v, "key"), "%s; returns: %v", name, returns)
		}
	}
}

func TestUnwatchAndTickDuringASourceChangeSurviveAReturn(t *testing.T) {
	for _, unwatches := range []bool{true, false} {
		c := startDefaultClient(t, feed.Config{})
		c.Repartition(1, 0)
		v := c.startView("key", "other")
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
		expectedCount := 2
		if v.SetTick(c.process.Now(), 100*time.Millisecond); unwatches {
			v.Unwatch([]string{"other"})
			expectedCount--
		}
		source.Process.Resume()
		c.World.RunFor(time.Second)
		require.Equal(t, expectedCount, c.GetStats().Subscriptions)
		recordCount := c.GetStats().SentRecords
		c.writeFor(time.Second, 5*time.Millisecond, v, "key")
		require.Less(t, c.GetStats().SentRecords-recordCount, uint64(20))
	}
}

func TestFalseAlarmCountsAlthoughAWatchHasEndedTheOldStream(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.startView("{tag}key")
	first := c.findSourceNode("{tag}key")
	for _, other := range c.Nodes {
		other.ExtraBarrierDelay = 300 * time.Millisecond
	}
	delayBatches := func(sender *feedtest.Node) {
		sender.Process.Hardware.LinkDelay.Minimum = 60 * time.Millisecond
		c.writeFor(50*time.Millisecond, 5*time.Millisecond, v, "{tag}key")
		sender.Process.Hardware.LinkDelay.Minimum = 0
	}
	c.writeFor(time.Second, 5*time.Millisecond, v, "{tag}key")
	delayBatches(first)
	require.EqualValues(t, 1, c.reader.GetStats().Timeouts)
	v.Watch([]string{"{tag}other"}, func(err error) { require.NoError(t, err) })
	c.writeFor(50*time.Millisecond, 5*time.Millisecond, v, "{tag}key")
	second := c.findSourceNode("{tag}key")
	require.NotEqual(t, first.ID, second.ID)
	_, retryAt := c.reader.router.ChooseReader(v.findPartition(table.ComputeTag("{tag}key")).route.Range, func(id ring.NodeID) bool { return id != first.ID })
	require.Zero(t, retryAt, "the first source must not count as failed")

	delayBatches(second)
	require.EqualValues(t, 1, c.reader.GetStats().Timeouts, "the same delay must not restart the reconcile")
}

func TestRangeThatLosesItsSourceMovesToAVoterWhoseLogItHasACursorIn(t *testing.T) {
	for seed := range uint64(20) {
		c := startClient(t, feedtest.NewCluster(seed, 4, feed.Config{}), clientAddress, Config{})
		c.World.RunFor(10 * time.Millisecond)
		v := c.startView("key")
		c.writeFor(2*time.Second, 5*time.Millisecond, v, "key")
		moved, previousVoters := v.findPartition(table.ComputeTag("key")).route, c.Ring.FindRange(ring.HashKey("key")).Voters
		previousSource := moved.GetSource()
		for rotation := 1; c.Ring.FindRange(ring.HashKey("key")).HasVoter(previousSource); rotation++ {
			c.Repartition(4, rotation)
		}
		c.waitUntil("the range has moved", func() bool { return moved.GetSource() != previousSource })
		require.Contains(t, previousVoters, moved.GetSource(), "seed %d", seed)
	}
}

func TestViewMovesToAnOverloadedVoterOnlyFromAFailingSource(t *testing.T) {
	isOverloaded := false
	c := startDefaultClient(t, feed.Config{IsOverloaded: func() bool { return isOverloaded }})
	v := c.startView("key")
	slowed := c.findSourceNode("key")
	c.writeFor(time.Second, 5*time.Millisecond, v, "key")
	isOverloaded, slowed.Process.Hardware.LinkDelay = true, simnet.Delay{Minimum: 3 * time.Millisecond, Maximum: 4 * time.Millisecond}
	c.writeFor(3*time.Second, 5*time.Millisecond, v, "key")
	require.Zero(t, c.reader.GetStats().SourceChanges)

	isOverloaded = false
	c.writeFor(time.Second, 5*time.Millisecond, v, "key")
	isolated := c.findSourceNode("key")
	require.NotEqual(t, slowed.ID, isolated.ID)

	isOverloaded, isolated.IsIsolated = true, true
	require.Less(t, c.writeFor(2*time.Second, 5*time.Millisecond, v, "key"), 600*time.Millisecond)
	require.NotEqual(t, isolated.ID, c.findSourceNode("key").ID)
}
