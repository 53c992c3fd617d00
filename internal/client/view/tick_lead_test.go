package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// A batch that left only the fixed margin before its tick would arrive after it, and be read a tick later.
func TestBatchLeavesItsTransitTimeBeforeATick(t *testing.T) {
	const tickMilliseconds, delay = 50, 2 * time.Millisecond
	const interval = tickMilliseconds * time.Millisecond
	c := startDefaultClient(t, feed.Config{})
	c.World.Config.NetworkDelay = simnet.Delay{Minimum: delay, Maximum: delay}
	v, firstTickTime := c.reader.NewView(Options{}), c.World.Now()
	v.SetTick(c.process.Now(), interval)
	require.NoError(t, c.watchKeys(v, "key"))
	c.World.RunFor(interval - (c.World.Now()-firstTickTime)%interval)
	for tick := range 60 {
		for millisecond := range tickMilliseconds {
			c.Put("key", []byte{byte(tick), byte(millisecond)})
			c.World.RunFor(time.Millisecond)
		}
		if value := readValue(v, "key"); tick >= 20 {
			require.Less(t, (tick+1-int(value[0]))*tickMilliseconds-int(value[1]), 10, "the value's age at tick %d, in ms", tick)
		}
	}
}
