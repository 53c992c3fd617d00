package view

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/feed/feedtest"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

func TestViewLeavesAFailedSource(t *testing.T) {
	faults := map[string]func(*testClient, *feedtest.Node){
		"killed":            func(_ *testClient, source *feedtest.Node) { source.Process.Kill() },
		"paused":            func(_ *testClient, source *feedtest.Node) { source.Process.Pause() },
		"cut off by client": func(c *testClient, source *feedtest.Node) { c.World.Block(source.Address, clientAddress) },
		"cut off by peers":  func(_ *testClient, source *feedtest.Node) { source.IsIsolated = true },
		"failing disk": func(c *testClient, source *feedtest.Node) {
			source.IsDiskFailing, c.DiskReadShare = true, 1
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			c := startDefaultClient(t, feed.Config{})
			v := c.startView("key")
			injectFault(c, c.findSourceNode("key"))
			c.Put("key", []byte("after"))
			c.waitForValue(v, "key", "after")
			c.waitUntil("the lag recovers", func() bool { return v.GetLag() < 100*time.Millisecond })
		})
	}
}

func TestHintMovesAViewBeforeItsSourceIsStale(t *testing.T) {
	c := startDefaultClient(t, feed.Config{StaleAfter: time.Hour})
	v := c.startView("key")
	c.World.RunFor(10 * time.Millisecond)
	source := c.findSourceNode("key")
	source.IsIsolated = true
	c.Put("key", []byte("after"))
	for _, neighbor := range c.Nodes {
		if neighbor != source {
			neighbor.SendHint(source.ID)
		}
	}
	c.waitForValue(v, "key", "after")
}

func TestHintMovesAViewWithinMilliseconds(t *testing.T) {
	faults := map[string]func(*feedtest.Node){
		"cut off by peers": func(source *feedtest.Node) { source.IsIsolated = true },
		"power loss":       func(source *feedtest.Node) { source.Process.PowerOff() },
	}
	for name, injectFault := range faults {
		c := startDefaultClient(t, feed.Config{})
		v := c.startView("key")
		// Heartbeats are far apart by now.
		c.World.RunFor(2 * time.Second)
		source := c.findSourceNode("key")
		injectFault(source)
		c.Put("key", []byte("after"))
		for _, neighbor := range c.Nodes {
			if neighbor != source {
				neighbor.SendHint(source.ID)
			}
		}
		c.World.RunFor(10 * time.Millisecond)
		require.Equal(t, "after", readValue(v, "key"), name)
	}
}

// A barrier can wait for a dead node's pending records. Changes to loaded keys must not.
func TestNewSourceDeliversChangesBeforeItsBarrierEnds(t *testing.T) {
	c := startDefaultClient(t, feed.Config{StaleAfter: time.Hour})
	c.Put("key", []byte("before"))
	v := c.startView("key")
	for _, slowed := range c.Nodes {
		slowed.ExtraBarrierDelay = time.Hour
	}
	c.findSourceNode("key").Process.Pause()
	c.Put("key", []byte("replayed"))
	c.waitForValue(v, "key", "replayed")
	c.Put("key", []byte("streamed"))
	c.waitForValue(v, "key", "streamed")
}

// The new source has not yet exposed what the old one showed.
func TestNewSourceNeverGoesBack(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.Repartition(1, 0)
	c.Put("deleted", []byte("old"))
	c.Put("updated", []byte("old"))
	c.World.RunFor(50 * time.Millisecond)
	v := c.startView("deleted", "updated")
	c.BarrierInterval, c.ReplicationDelay = time.Hour, simnet.Delay{Minimum: time.Hour, Maximum: time.Hour}
	c.World.RunFor(50 * time.Millisecond)
	c.Delete("deleted", "")
	c.Put("updated", []byte("new"))
	sources := []*feedtest.Node{c.findSourceNode("deleted"), c.findSourceNode("updated")}
	require.Same(t, sources[0], sources[1], "the ring has one range")
	sources[0].RunBarrier(0, func(bool) {})
	c.waitForValue(v, "deleted", "<absent>")
	c.waitForValue(v, "updated", "new")

	v.Unwatch([]string{"deleted", "updated"})
	sources[0].Process.Kill()
	require.False(t, c.getItem("deleted").Found)
	require.NoError(t, c.watchKeys(v, "updated"))
	require.Equal(t, "new", readValue(v, "updated"))
}

func TestViewWithoutQuorumServesWithGrowingLag(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.Put("key", []byte("value"))
	v := c.startView("key")
	c.World.RunFor(5 * time.Second)
	require.Less(t, v.GetLag(), time.Second)

	source := c.findSourceNode("key")
	source.IsIsolated = true
	for _, other := range c.Nodes {
		if other != source {
			other.Process.Pause()
		}
	}
	c.World.RunFor(10 * time.Second)
	viewed, _ := v.Get("key")
	fresh := startClient(t, c.Cluster, "fresh client", Config{})
	for _, item := range []Item{viewed, c.getItem("key"), fresh.getItem("key")} {
		require.Equal(t, "value", string(item.Value))
		require.GreaterOrEqual(t, item.Lag, 9*time.Second+900*time.Millisecond)
	}
}

// A hypervisor may stop a machine together with its clock, which the source goes on extrapolating.
func TestLagGrowsAgainAfterClientClockWasStopped(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.startView("key")
	c.process.Pause()
	c.World.RunFor(5 * time.Second)
	c.reader.loop.(*advancingLoop).lostTime = 5 * time.Second
	c.process.Resume()
	c.World.RunFor(10 * time.Millisecond)
	c.World.Partition([]string{clientAddress}, c.GetAddresses())
	c.World.RunFor(3 * time.Second)
	require.GreaterOrEqual(t, v.GetLag(), 2900*time.Millisecond)
}

func TestLagHoldsWithAFaultyOscillator(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.startView("key")
	loop := c.reader.loop.(*advancingLoop)
	for range 2000 {
		c.World.RunFor(time.Millisecond)
		loop.lostTime += 80 * time.Microsecond
		source := c.findSourceNode("key")
		barrierStart, _ := source.GetBarrierStart(ring.HashKey("key"))
		trueLag := source.Process.Now() - barrierStart
		require.GreaterOrEqual(t, v.GetLag(), trueLag*91/100-time.Millisecond)
	}
}

func TestUnwatchedKeyHasTheLargestLag(t *testing.T) {
	item, ok := startDefaultClient(t, feed.Config{}).startView("watched").Get("other")
	require.False(t, ok)
	require.Equal(t, Item{Key: "other", Lag: UnwatchedLag}, item)
}

func TestViewsSpreadEvenlyAndReturnToARestartedNode(t *testing.T) {
	const nodeCount, clientCount = 6, 120
	cluster := feedtest.NewCluster(1, nodeCount, feed.Config{})
	cluster.World.RunFor(10 * time.Millisecond)
	for index := range clientCount {
		c := startClient(t, cluster, fmt.Sprint("client", index), Config{})
		require.NoError(t, c.watchPrefix(c.reader.NewView(Options{}), ""))
		sources := map[ring.NodeID]bool{}
		for _, current := range c.reader.routes.ListRoutes() {
			sources[current.GetSource()] = true
		}
		require.Len(t, sources, nodeCount/ring.ReplicaCount)
	}
	countStreams := func() (counts []int) {
		for _, counted := range cluster.Nodes {
			counts = append(counts, counted.Feed.GetStats().Streams)
		}
		return counts
	}
	expected := countStreams()
	// Each client picks one of 3 covers at random, so a node's clients are binomial.
	standardDeviation := math.Sqrt(clientCount * 2.0 / 9)
	for _, count := range expected {
		require.InDelta(t, clientCount/3, count/ring.ReplicaCount, 4*standardDeviation)
	}

	cluster.Nodes[0].Process.Kill()
	cluster.World.RunFor(time.Second)
	cluster.Nodes[0].Start()
	cluster.World.RunFor(10 * time.Second)
	require.Equal(t, expected, countStreams())
}

// Equally slow probes prevent any move, unless the nodes are reported. The timeouts then grow until one source can answer.
func TestSlowNetworkWidensTheSilenceMargin(t *testing.T) {
	for _, isReported := range []bool{false, true} {
		c := startDefaultClient(t, feed.Config{})
		c.Put("key", []byte("value"))
		c.waitUntil("a ring", func() bool { return c.reader.session.GetRing() != nil })
		for _, member := range c.Nodes {
			c.reader.session.Connect(member.ID)
		}
		c.World.RunFor(10 * time.Millisecond)
		for _, member := range c.Nodes {
			if isReported {
				member.SendHint(member.ID)
			}
		}
		c.World.RunFor(5 * time.Millisecond)
		c.World.Config.NetworkDelay = simnet.Delay{Minimum: 60 * time.Millisecond, Maximum: 90 * time.Millisecond}
		require.Equal(t, "value", readValue(c.startView("key"), "key"))
		require.Equal(t, isReported, c.reader.GetStats().Timeouts > 0, "timeouts")
	}
}

func TestReadFailsRatherThanGoBackAfterASplit(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.Put("key", []byte("old"))
	c.World.RunFor(10 * time.Millisecond)
	source := c.findSourceNode("key")
	for _, other := range c.Nodes {
		other.IsIsolated = other != source
	}
	c.Put("key", []byte("new"))
	require.Equal(t, "new", string(c.getItem("key").Value))

	source.Process.Kill()
	c.Repartition(7, 0)
	_, err := c.getItems("key")
	require.ErrorIs(t, err, session.ErrUnavailable)
}

// A prefix can make a key readable while the key's own request waits for its barrier.
// An absence is then not yet conclusive, so the watermark must wait too.
func TestIgnoredAbsenceHoldsBackTheWatermark(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.getItem("key")
	v := c.reader.NewView(Options{})
	v.WatchPrefix("k", func(error) {})
	v.sendRequests()
	p := v.findPartition(table.ComputeTag("key"))
	listingID := p.requests.GetLast().RequestID
	v.Watch([]string{"key"}, func(error) {})
	v.sendRequests()

	oldWatermark := c.process.Now() - time.Minute
	update := wire.StreamUpdate{StartedRequest: listingID, StreamProgress: wire.StreamProgress{CompletedRequest: listingID, Watermark: oldWatermark}}
	update.Records = wire.AppendFeedRecord(nil, new(c.Put("key", []byte("value"))), wire.ValueIncluded)
	require.NoError(t, p.handleUpdate(&update))
	update.Records, update.Watermark = wire.AppendFeedRecord(nil, &record.Record{Key: "key"}, wire.ValueIncluded), c.process.Now()
	require.NoError(t, p.handleUpdate(&update))
	item, _ := v.Get("key")
	require.True(t, item.Found)
	require.GreaterOrEqual(t, item.Lag, time.Minute)
}

func TestKeyUnwatchedWhileLoadingLeavesNoEntry(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v, completedCount := c.reader.NewView(Options{}), 0
	v.WatchPrefix("k", func(error) { completedCount++ })
	v.Watch([]string{"key"}, func(error) { completedCount++ })
	v.Unwatch([]string{"key"})
	c.waitUntil("both watches complete", func() bool { return completedCount == 2 })
	require.Zero(t, v.GetBytes())
}

func TestOverlappingRefreshesHoldUpNeitherWritesNorTheWatermark(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.reader.NewView(Options{})
	require.NoError(t, c.watchPrefix(v, "{t}"))
	c.World.RunFor(100 * time.Millisecond)
	for _, slowed := range c.Nodes {
		slowed.ExtraBarrierDelay = 100 * time.Millisecond
	}
	// Each write began before the view learned which keys are absent, and so needs a barrier.
	completedCount, isListed := 0, false
	for index := range 100 {
		c.reader.HandleOwnWrite(c.Put(fmt.Sprint("{t}", index), nil), 1, func() { completedCount++ })
		if index == 10 {
			v.WatchPrefix("other", func(error) { isListed = true })
		}
		c.World.RunFor(20 * time.Millisecond)
	}
	require.EqualValues(t, 100, c.reader.GetStats().Refreshes)
	require.Greater(t, completedCount, 90)
	require.True(t, isListed)
	require.Less(t, v.GetLag(), 400*time.Millisecond)
}

func TestHintDoesNotMoveAViewWhoseWatermarkAdvances(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.startView("key")
	source := c.findSourceNode("key")
	reporter := c.Nodes[int(source.ID)%len(c.Nodes)]
	require.NotSame(t, source, reporter)
	c.reader.session.Connect(reporter.ID)
	for index := range 200 {
		c.Put("key", []byte(fmt.Sprint(index)))
		c.World.RunFor(5 * time.Millisecond)
		if index >= 20 {
			reporter.SendHint(source.ID)
		}
	}
	require.True(t, c.reader.session.IsSuspected(source.ID))
	require.Zero(t, c.reader.GetStats().SourceChanges)
	c.waitForValue(v, "key", "199")
}

func TestViewStaysWhileEveryVoterIsStale(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.startView("key")
	source := c.findSourceNode("key")
	for _, stalled := range c.Nodes {
		stalled.IsIsolated = true
	}
	c.World.RunFor(10 * time.Second)
	require.Zero(t, c.reader.GetStats().SourceChanges)

	c.Nodes[int(source.ID)%len(c.Nodes)].IsIsolated = false
	c.Put("key", []byte("after"))
	c.waitForValue(v, "key", "after")
}
