package feed_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestStalledClientsShareOneLimitOfUnsentChanges(t *testing.T) {
	const stalledCount, writeCount = 4, 300
	cluster := startCluster(feed.Config{CreditBytes: 2000, Limits: feed.Limits{MaxUnsentChanges: 200}})
	var stalled []*rawClient
	for index := range stalledCount {
		stalled = append(stalled, connect(cluster, fmt.Sprint("stalled", index)))
		stalled[index].returnsCredit = false
		stalled[index].watchEverything()
	}
	fast := connect(cluster, "fast")
	fast.watchEverything()
	for index := range writeCount {
		cluster.Put(fmt.Sprint("key/", index), make([]byte, 165))
		cluster.World.RunFor(3 * time.Millisecond)
	}
	require.Len(t, fast.records, writeCount)
	for _, client := range stalled {
		require.Equal(t, wire.StatusOverloaded, client.lastBatch.Updates[0].Status)
	}
}
