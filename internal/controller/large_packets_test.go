package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/wire"
)

func TestNodeWhoseLargePacketsAreLostDoesNotLead(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 5)
		c.world.RunFor(time.Second)
		faulty := c.getLeader()
		var codec wire.Codec
		c.world.HoldMessages(func(from, _ string, message wire.Message) bool {
			return from == faulty.address && len(codec.Encode(nil, message)) > 1400
		})
		c.world.RunFor(8 * time.Second)
		require.NotEqual(t, faulty.address, c.getLeader().address)
		for range 5 {
			leader := c.getLeader()
			leader.process.Kill()
			c.world.RunFor(5 * time.Second)
			require.NotEqual(t, faulty.address, c.getLeader().address)
			leader.start()
			c.world.RunFor(10 * time.Second)
		}
	})
}
