package view

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/feed/feedtest"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// startPacedView returns a view of a cluster of 3 nodes that has idleClientCount more clients. Its network's
// one-way delay is firstDelay at the start, and has then been delay for a long time.
func startPacedView(t *testing.T, idleClientCount int, firstDelay, delay time.Duration) (*testClient, *View) {
	c := startClient(t, feedtest.NewCluster(1, 3, feed.Config{CreditBytes: 4 << 10}), clientAddress, Config{})
	c.ReplicationDelay, c.World.Config.NetworkDelay = simnet.Delay{}, simnet.Delay{Minimum: firstDelay}
	c.World.RunFor(100 * time.Millisecond)
	v := c.startView("key")
	for index := range idleClientCount {
		startClient(t, c.Cluster, fmt.Sprint("idle", index), Config{}).startView("idle key")
	}
	c.writeFor(2*time.Second, 2*time.Millisecond, v, "key")
	c.World.Config.NetworkDelay.Minimum = delay
	c.writeFor(5*time.Second, 2*time.Millisecond, v, "key")
	return c, v
}

func TestOnlyQueueingDelayAndManyClientsPaceDeliveries(t *testing.T) {
	const fast, slow = 500 * time.Microsecond, 5 * time.Millisecond
	for name, test := range map[string]struct {
		idleClientCount   int
		firstDelay, delay time.Duration
		expectedCount     int
	}{
		"fast network":    {240, fast, fast, 500},
		"distant clients": {240, slow, slow, 500},
		"few clients":     {2, fast, slow, 500},
		"queueing delay":  {240, fast, slow, 56},
	} {
		c, v := startPacedView(t, test.idleClientCount, test.firstDelay, test.delay)
		recordCount := c.GetStats().SentRecords
		c.writeFor(time.Second, 2*time.Millisecond, v, "key")
		require.InDelta(t, test.expectedCount, c.GetStats().SentRecords-recordCount, 4, name)
	}
}

func TestPacedChangeLeavesAtOnceAfterAPauseOrWithAReply(t *testing.T) {
	const delay = 5 * time.Millisecond
	c, v := startPacedView(t, 240, 500*time.Microsecond, delay)
	c.World.RunFor(50 * time.Millisecond)
	c.Put("key", []byte("after a pause"))
	c.World.RunFor(time.Millisecond)
	c.Put("key", []byte("with a reply"))
	c.World.RunFor(delay)
	require.Equal(t, "after a pause", readValue(v, "key"))

	recordCount := c.GetStats().SentRecords
	c.reader.Get([]string{"key"}, func([]Item, error) {})
	c.World.RunFor(delay + time.Millisecond)
	require.Equal(t, recordCount+1, c.GetStats().SentRecords)
}
