package feed_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/feed/feedtest"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

var (
	wholeRing = ring.Span{Last: ring.SlotCount - 1}
	everyKey  = []wire.KeyVersion{{Key: ""}}
)

// rawClient speaks the wire protocol to the first node of a ring with one range.
type rawClient struct {
	*feedtest.Cluster
	connection eventloop.Connection
	// returnsCredit makes the client answer NeedsPull.
	returnsCredit bool
	batchCount    int
	lastBatch     *wire.FeedBatch
	records       []record.Record
	// status is the last status of a stream or a read.
	status wire.Status
}

func startCluster(config feed.Config) *feedtest.Cluster {
	cluster := feedtest.NewCluster(1, 4, config)
	cluster.Repartition(1, 0)
	cluster.World.RunFor(10 * time.Millisecond)
	return cluster
}

func connect(cluster *feedtest.Cluster, address string) *rawClient {
	c := &rawClient{Cluster: cluster, returnsCredit: true}
	c.connection = cluster.World.StartProcess(address).Dial(cluster.Nodes[0].Address, c)
	return c
}

func (c *rawClient) HandleMessage(_ eventloop.Connection, message wire.Message) {
	switch message := message.(type) {
	case *wire.ReadReply:
		c.status, c.records = message.Status, message.Records
	case *wire.FeedBatch:
		c.batchCount++
		c.lastBatch = message
		for _, update := range message.Updates {
			c.status = update.Status
			for data := update.Records; len(data) > 0; {
				var saved record.Record
				var err error
				if _, data, err = wire.ParseFeedRecord(data, &saved); err != nil {
					panic(err)
				}
				c.records = append(c.records, saved)
			}
		}
		if message.NeedsPull && c.returnsCredit {
			c.connection.Send(&wire.FeedPull{ReceivedBytes: message.SentBytes})
		}
	}
}

func (*rawClient) HandleClose(eventloop.Connection, error) {}

func (c *rawClient) send(messages ...wire.Message) {
	for _, message := range messages {
		c.connection.Send(message)
	}
	c.World.RunFor(10 * time.Millisecond)
}

func (c *rawClient) watchEverything() {
	c.send(&wire.OpenStream{StreamID: 1, Span: wholeRing}, &wire.StreamRequest{StreamID: 1, RequestID: 1, Operation: wire.WatchPrefixes, Keys: everyKey})
}

func TestInvalidRequestsGetAStatus(t *testing.T) {
	otherSlot := ring.HashKey("key") + 1
	otherSpan := ring.Span{First: otherSlot, Last: otherSlot}
	open := &wire.OpenStream{StreamID: 1, Span: otherSpan}
	unanswered := []wire.Message{open}
	for range wire.MaxOpenStreamRequests + 1 {
		unanswered = append(unanswered, &wire.StreamRequest{StreamID: 1, RequestID: uint64(len(unanswered)), Barrier: wire.BarrierRequired})
	}
	for name, test := range map[string]struct {
		messages []wire.Message
		expected wire.Status
	}{
		"read outside its span":       {[]wire.Message{&wire.Read{Span: otherSpan, Keys: []string{"key"}}}, wire.StatusInvalid},
		"read of too many keys":       {[]wire.Message{&wire.Read{Span: wholeRing, Keys: make([]string, wire.MaxKeysPerRequest+1)}}, wire.StatusInvalid},
		"read of another incarnation": {[]wire.Message{&wire.Read{Span: wholeRing, Incarnation: 9}}, wire.StatusWrongNode},
		"duplicate stream":            {[]wire.Message{open, open}, wire.StatusInvalid},
		"unknown operation":           {[]wire.Message{open, &wire.StreamRequest{StreamID: 1, Operation: 99}}, wire.StatusInvalid},
		"watch outside its span":      {[]wire.Message{open, &wire.StreamRequest{StreamID: 1, Keys: []wire.KeyVersion{{Key: "key"}}}}, wire.StatusInvalid},
		"too many open requests":      {unanswered, wire.StatusInvalid},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(startCluster(feed.Config{}), "client")
			c.Nodes[0].ExtraBarrierDelay = time.Second
			c.send(test.messages...)
			require.Equal(t, test.expected, c.status)
			require.Zero(t, c.GetStats().Streams)
		})
	}
}

func TestReadWithoutQuorumFollowsItsBarrierMode(t *testing.T) {
	for mode, expected := range map[wire.BarrierMode]wire.Status{wire.BarrierOptional: wire.StatusOK, wire.BarrierRequired: wire.StatusUnavailable} {
		c := connect(startCluster(feed.Config{}), "client")
		c.Nodes[0].IsIsolated, c.status = true, wire.StatusUnknown
		c.send(&wire.Read{Span: wholeRing, Barrier: mode})
		c.World.RunFor(time.Second)
		require.Equal(t, expected, c.status)
	}
}

func TestRingChangeEndsStreams(t *testing.T) {
	for name, rangeCountAndRotation := range map[string][2]int{"split that takes a part": {2, 0}, "demotion": {1, 1}} {
		c := connect(startCluster(feed.Config{}), "client")
		c.watchEverything()
		c.Repartition(rangeCountAndRotation[0], rangeCountAndRotation[1])
		c.send()
		require.Equal(t, wire.StatusWrongNode, c.status, name)
		require.Zero(t, c.GetStats().Subscriptions, name)
	}
}

func TestBarrierOfASplitStreamCoversEveryPart(t *testing.T) {
	c := connect(startCluster(feed.Config{}), "client")
	c.watchEverything()
	c.Nodes[0].ExtraBarrierDelay = 50 * time.Millisecond
	previousCount := c.GetStats().Barriers
	c.send(&wire.StreamRequest{StreamID: 1, RequestID: 2, Operation: wire.LoadKeys, Barrier: wire.BarrierRequired})
	// Node 1 votes in both parts, and the first barrier is still waiting.
	c.Repartition(2, 3)
	c.World.RunFor(time.Second)
	require.Equal(t, wire.StatusOK, c.status)
	require.Equal(t, 1, c.GetStats().Streams)
	require.Equal(t, previousCount+2, c.GetStats().Barriers)
}

func TestSlowClientGetsNewestVersionAndSlowsNoOther(t *testing.T) {
	const creditBytes, writeCount = 2000, 200
	cluster := startCluster(feed.Config{CreditBytes: creditBytes})
	slow, fast := connect(cluster, "slow"), connect(cluster, "fast")
	slow.returnsCredit = false
	slow.watchEverything()
	fast.watchEverything()
	var newest record.Record
	for range writeCount {
		newest = cluster.Put("key", make([]byte, 165))
		cluster.World.RunFor(3 * time.Millisecond)
	}
	require.Len(t, fast.records, writeCount)
	require.Len(t, slow.records, creditBytes/200)

	slow.send(&wire.FeedPull{ReceivedBytes: slow.lastBatch.SentBytes})
	require.Len(t, slow.records, creditBytes/200+1)
	require.Equal(t, newest.Version, slow.records[len(slow.records)-1].Version)
}

func TestSlowDiskReadDoesNotFollowThePurgeOfItsKey(t *testing.T) {
	c := connect(startCluster(feed.Config{}), "client")
	c.watchEverything()
	c.DiskReadShare, c.DiskDelay = 1, simnet.Delay{Minimum: time.Second, Maximum: time.Second}
	c.Put("key", []byte("value"))
	c.send()
	c.Delete("key", "")
	c.send()
	require.True(t, c.Purge("key"))
	c.World.RunFor(2 * time.Second)
	require.NotEmpty(t, c.records)
	for _, received := range c.records {
		require.False(t, received.IsLive())
	}
}

func TestChangesOfOneBatchLeaveAtOnceInOneMessage(t *testing.T) {
	c := connect(startCluster(feed.Config{}), "client")
	c.ReplicationDelay = simnet.Delay{}
	c.watchEverything()
	for range 10 {
		c.batchCount, c.records = 0, nil
		for index := range 50 {
			c.Put(fmt.Sprint(index%10), nil)
		}
		c.World.RunFor(c.World.Config.BatchDelay.Maximum + 2*c.World.Config.NetworkDelay.Maximum)
		require.Len(t, c.records, 10)
		require.Equal(t, 1, c.batchCount)
	}
}

func TestIdleHeartbeatsBackOff(t *testing.T) {
	c := connect(startCluster(feed.Config{}), "client")
	c.watchEverything()
	c.World.RunFor(time.Second)
	c.batchCount = 0
	c.World.RunFor(10 * time.Second)
	require.InDelta(t, 50, c.batchCount, 1)

	c.connection.Close()
	c.send()
	require.Equal(t, 0, c.GetStats().Streams+c.GetStats().Subscriptions)
}

func TestHeartbeatIntervalGrowsWithTheClientCount(t *testing.T) {
	cluster := startCluster(feed.Config{})
	expectedIntervals := map[int]time.Duration{40: 10 * time.Millisecond, 400: 100 * time.Millisecond, 1000: 200 * time.Millisecond}
	for clientCount := 1; clientCount <= 1000; clientCount++ {
		c := connect(cluster, fmt.Sprintf("client%d", clientCount))
		c.connection.Send(&wire.OpenStream{StreamID: 1, Span: wholeRing})
		require.True(t, cluster.World.RunUntil(time.Second, func() bool { return c.lastBatch != nil }))
		if expected, isListed := expectedIntervals[clientCount]; isListed {
			require.Equal(t, expected, c.lastBatch.NextBatchDelay, "with %d clients", clientCount)
		}
	}
}

func TestHeartbeatIntervalGrowsWithTheNodeCount(t *testing.T) {
	cluster := feedtest.NewCluster(1, 200, feed.Config{})
	cluster.Repartition(1, 0)
	cluster.World.RunFor(10 * time.Millisecond)
	c := connect(cluster, "client")
	c.send(&wire.OpenStream{StreamID: 1, Span: wholeRing})
	require.Equal(t, wire.StatusOK, c.status)
	require.Equal(t, 20*time.Millisecond, c.lastBatch.NextBatchDelay)
}

func TestLoadCatchesUpAfterALongLoopIteration(t *testing.T) {
	const sliceKeys, keyCount = 4, 100
	c := connect(startCluster(feed.Config{SliceKeys: sliceKeys}), "client")
	for index := range keyCount {
		c.Put(fmt.Sprint(index), nil)
	}
	c.send(&wire.OpenStream{StreamID: 1, Span: wholeRing})
	c.connection.Send(&wire.StreamRequest{StreamID: 1, RequestID: 1, Operation: wire.WatchPrefixes, Keys: everyKey})
	node := c.Nodes[0]
	waitForMoreRecords := func() {
		sentCount := node.Feed.GetStats().SentRecords
		require.True(t, c.World.RunUntil(time.Second, func() bool { return node.Feed.GetStats().SentRecords > sentCount }))
	}
	waitForMoreRecords()
	require.EqualValues(t, sliceKeys, node.Feed.GetStats().SentRecords)

	node.Process.Pause()
	c.World.RunFor(5 * time.Millisecond)
	node.Process.Resume()
	waitForMoreRecords()
	require.GreaterOrEqual(t, node.Feed.GetStats().SentRecords, uint64(10*sliceKeys))
}

// discardingConnection lets a test pass several requests to a Feed within one batch.
type discardingConnection struct{ eventloop.Connection }

func (discardingConnection) Send(wire.Message)               {}
func (discardingConnection) GetProgress() eventloop.Progress { return eventloop.Progress{} }
func (discardingConnection) GetFormatVersion() uint8         { return wire.FormatVersion }
func (discardingConnection) GetQueuedBytes() int             { return 0 }

func TestSubscriptionsDoNotWaitForOtherLoads(t *testing.T) {
	const sliceKeys, streamCount = 4, 50
	cluster := startCluster(feed.Config{SliceKeys: sliceKeys})
	for index := range 100 {
		cluster.Put(fmt.Sprint("listed/", index), nil)
	}
	cluster.World.RunFor(10 * time.Millisecond)
	serving := cluster.Nodes[0].Feed
	reconcilePrefixes := func(streamID uint64, prefixes ...string) {
		cluster.Nodes[0].HandleMessage(discardingConnection{}, &wire.OpenStream{StreamID: streamID, Span: wholeRing})
		for index, prefix := range prefixes {
			cluster.Nodes[0].HandleMessage(discardingConnection{}, &wire.StreamRequest{
				StreamID: streamID, RequestID: uint64(index + 1), Operation: wire.WatchPrefixes, Keys: []wire.KeyVersion{{Key: prefix}},
			})
		}
	}
	for streamID := range uint64(streamCount) {
		reconcilePrefixes(streamID, "listed/")
	}
	require.True(t, cluster.World.RunUntil(time.Second, func() bool { return serving.GetStats().SentRecords > 0 }))

	sentCount := serving.GetStats().SentRecords
	reconcilePrefixes(streamCount, "a/", "b/", "c/")
	require.True(t, cluster.World.RunUntil(time.Second, func() bool { return serving.GetStats().Subscriptions == streamCount+3 }))
	require.LessOrEqual(t, serving.GetStats().SentRecords-sentCount, uint64(sliceKeys))
}
