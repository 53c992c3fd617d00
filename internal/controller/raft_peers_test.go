package controller

import (
	"cmp"
	"testing"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/raft"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// The first connection to each peer stays open and delivers nothing, like one to a paused node at that address.
// An unverified replica requests no vote, so closeStalledConnection does not apply.
func TestRestartedReplicaReplacesAConnectionWhoseTokenIsNeverEchoed(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 3)
		c.world.RunFor(3 * time.Second)
		restarted := c.listFollowers()[0]
		restarted.process.Kill()
		c.world.RunFor(100 * time.Millisecond)
		firstTokens := map[string]uint64{}
		c.world.HoldMessages(func(from, to string, message wire.Message) bool {
			envelope, isEnvelope := message.(*wire.RaftEnvelope)
			if !isEnvelope || from != restarted.address {
				return false
			}
			firstTokens[to] = cmp.Or(firstTokens[to], envelope.Token)
			return envelope.Token == firstTokens[to]
		})
		restarted.start()
		require.True(t, c.world.RunUntil(time.Second, func() bool { return restarted.hasReplica() }))
		replica := restarted.getProbe()
		isVerified := func() bool { return *replica.IsVerified }
		timeout := raft.MaxUnconfirmedTimeouts * restarted.controller.config.GetHeartbeatInterval()
		require.False(t, c.world.RunUntil(timeout, isVerified), "verified while the first connections deliver nothing")
		require.True(t, c.world.RunUntil(timeout, isVerified), "the unconfirmed connections were not replaced")
	})
}
