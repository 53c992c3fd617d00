package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/feed/feedtest"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

func TestViewKeepsItsSourcesWhenItsOwnLinkDelaysThemAll(t *testing.T) {
	for _, delay := range []simnet.Delay{
		{Minimum: 300 * time.Millisecond, Maximum: 300 * time.Millisecond},
		{Minimum: 100 * time.Millisecond, Maximum: 500 * time.Millisecond},
	} {
		c := startClient(t, feedtest.NewCluster(1, 24, feed.Config{}), clientAddress, Config{})
		c.Repartition(24, 0)
		c.startView(c.putKeys("key/", 500, []byte("value"))...)
		c.World.RunFor(5 * time.Second)
		previousCount := c.reader.GetStats().SourceChanges
		c.process.Hardware.LinkDelay = delay
		c.World.RunFor(2 * time.Second)
		require.LessOrEqual(t, c.reader.GetStats().SourceChanges-previousCount, uint64(4), "moves of 24 ranges with a link delay of %v", delay)
	}
}
