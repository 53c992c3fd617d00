package feed_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/feed/feedtest"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const watcherCount = 1000

// watcherConnection is a discardingConnection that differs from all others.
type watcherConnection struct {
	discardingConnection
	index int
}

// startWatchers has watcherCount clients watch "hot", and the last of them also "other".
func startWatchers(config feed.Config) *feedtest.Cluster {
	cluster := startCluster(config)
	for index := range watcherCount {
		connection, keys := watcherConnection{index: index}, []wire.KeyVersion{{Key: "hot"}}
		if index == watcherCount-1 {
			keys = append(keys, wire.KeyVersion{Key: "other"})
		}
		cluster.Nodes[0].HandleMessage(connection, &wire.OpenStream{StreamID: 1, Span: wholeRing})
		cluster.Nodes[0].HandleMessage(connection, &wire.StreamRequest{StreamID: 1, RequestID: 1, Operation: wire.WatchKeys, Keys: keys})
	}
	cluster.World.RunFor(time.Second)
	return cluster
}

func TestKeyWithManyWatchersDelaysNoOtherKey(t *testing.T) {
	var sentKeys []string
	cluster := startWatchers(feed.Config{OnDelivery: func(_ eventloop.Connection, key string, _ int) { sentKeys = append(sentKeys, key) }})
	sentKeys = nil
	cluster.Put("hot", []byte("value"))
	require.True(t, cluster.World.RunUntil(time.Second, func() bool { return len(sentKeys) > 0 }))
	require.Less(t, len(sentKeys), watcherCount/10, "the first slice")

	cluster.Nodes[0].Feed.HandleSaved(ring.HashKey("other"), "other", 0)
	cluster.World.RunFor(time.Second)
	require.Len(t, sentKeys, watcherCount+1)
	require.Contains(t, sentKeys[:watcherCount/10], "other", "its index is %d", slices.Index(sentKeys, "other"))
}

func TestHeartbeatsYieldTheLoop(t *testing.T) {
	cluster := startWatchers(feed.Config{})
	serving := cluster.Nodes[0].Feed
	firstCount := serving.GetStats().SentBatches
	for lastCount := firstCount; lastCount < firstCount+2*watcherCount; lastCount = serving.GetStats().SentBatches {
		require.True(t, cluster.World.RunUntil(time.Second, func() bool { return serving.GetStats().SentBatches > lastCount }))
		require.Less(t, serving.GetStats().SentBatches-lastCount, uint64(watcherCount/10))
	}
}

// Other work takes 30 ms between two slices, so slices of 32 clients would need a second.
func TestBroadcastOnALoopWithLongBatchesTakesFewSlices(t *testing.T) {
	sentCount := 0
	cluster := startWatchers(feed.Config{OnDelivery: func(eventloop.Connection, string, int) { sentCount++ }})
	sentCount = 0
	start, process := cluster.World.Now(), cluster.Nodes[0].Process
	cluster.Put("hot", []byte("value"))
	for sentCount < watcherCount {
		previousCount := sentCount
		require.True(t, cluster.World.RunUntil(time.Second, func() bool { return sentCount > previousCount }))
		process.Pause()
		cluster.World.RunFor(30 * time.Millisecond)
		process.Resume()
	}
	require.Less(t, cluster.World.Now()-start, 300*time.Millisecond, "simulated time")
}
