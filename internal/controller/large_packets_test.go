package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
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

// The faulty node's own request for a vote stalls the connection on which it must answer the request of the other survivor.
func TestNodeWhoseLargePacketsAreLostCountsTowardAMajority(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 3)
		c.world.RunFor(3 * time.Second)
		faulty := c.listFollowers()[0]
		var codec wire.Codec
		c.world.HoldMessages(func(from, _ string, message wire.Message) bool {
			return from == faulty.address && len(codec.Encode(nil, message)) > 1400
		})
		for range 5 {
			leader := c.getLeader()
			leader.process.Kill()
			require.NotEqual(t, faulty.address, c.getLeader().address)
			c.world.RunFor(5 * time.Second)
			leader.start()
			c.world.RunFor(10 * time.Second)
		}
	})
}
