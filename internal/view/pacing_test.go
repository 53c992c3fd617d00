package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/feed"
	"github.com/helmsgate/ringkv/internal/feed/feedtest"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// startPacedView returns a view whose source has measured a network with the given one-way delay.
func startPacedView(t *testing.T, delay time.Duration) (*testClient, *View) {
	c := startClient(t, feedtest.NewCluster(1, 3, feed.Config{CreditBytes: 4 << 10}), clientAddress, Config{})
	c.ReplicationDelay, c.World.Config.NetworkDelay = simnet.Delay{}, simnet.Delay{Minimum: delay}
	c.World.RunFor(10 * time.Millisecond)
	v := c.startView("key")
	c.writeFor(30*time.Second, 2*time.Millisecond, v, "key")
	return c, v
}

func TestOnlyASlowNetworkPacesDeliveries(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{500 * time.Microsecond: 500, 5 * time.Millisecond: 50} {
		c, v := startPacedView(t, delay)
		batchCount := c.GetStats().SentBatches
		c.writeFor(time.Second, 2*time.Millisecond, v, "key")
		require.InDelta(t, expectedCount, c.GetStats().SentBatches-batchCount, 4, "one-way delay %v", delay)
	}
}

func TestPacedChangeLeavesAtOnceAfterAPauseOrWithAReply(t *testing.T) {
	const delay = 5 * time.Millisecond
	c, v := startPacedView(t, delay)
	c.World.RunFor(50 * time.Millisecond)
	c.Put("key", []byte("after a pause"))
	c.World.RunFor(time.Millisecond)
	c.Put("key", []byte("with a reply"))
	c.World.RunFor(delay)
	require.Equal(t, "after a pause", readValue(v, "key"))

	batchCount := c.GetStats().SentBatches
	c.reader.Get([]string{"key"}, func([]Item, error) {})
	c.World.RunFor(delay + time.Millisecond)
	require.Equal(t, batchCount+1, c.GetStats().SentBatches)
}
