package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// startClusterWithoutPulledRuns returns a cluster in which only an Exchange can report a record as durable.
func startClusterWithoutPulledRuns(t *testing.T) *testCluster {
	c := startCluster(t, Config{RecoveryDelay: time.Hour})
	c.world.RunFor(time.Second)
	c.world.OnSend = func(_, _ string, message wire.Message) {
		if reply, isPullReply := message.(*wire.PullReply); isPullReply {
			reply.DurableRuns, reply.States = nil, nil
		}
	}
	return c
}

func TestEveryVoterSavesARecordThatAnyTwoHaveSynced(t *testing.T) {
	for stalledID := ring.NodeID(1); stalledID <= 3; stalledID++ {
		t.Run(fmt.Sprint("stalled disk of node ", stalledID), func(t *testing.T) {
			c := startClusterWithoutPulledRuns(t)
			c.nodes[stalledID].process.ExtraBlockingDelay = time.Minute
			require.Equal(t, wire.StatusOK, c.write(1, "key", 1, 1, testValue))
			c.world.RunFor(20 * time.Millisecond)
			for id := ring.NodeID(1); id <= 3; id++ {
				require.True(t, c.getSaved(id, "key").IsLive(), "node %d", id)
			}
		})
	}
}

func TestDurableRunSavesNoRecordWithOneDurableCopy(t *testing.T) {
	t.Run("only the sender has synced", func(t *testing.T) {
		c := startClusterWithoutPulledRuns(t)
		c.nodes[1].process.ExtraBlockingDelay, c.nodes[2].process.ExtraBlockingDelay = time.Minute, time.Minute
		c.client.Dial(getAddress(1), c).Send(c.buildWrite("key", 1, 1, testValue))
		c.world.RunFor(50 * time.Millisecond)
		for id := ring.NodeID(1); id <= 3; id++ {
			held, _ := c.nodes[id].store.Get("key")
			require.Len(t, held.Pending, 1, "node %d", id)
		}
	})
	t.Run("the sender has rejected an earlier record", func(t *testing.T) {
		c := startClusterWithoutPulledRuns(t)
		c.nodes[1].process.ExtraBlockingDelay = time.Minute
		c.nodes[3].store.AppendPromise("rejected", 2)
		c.client.Dial(getAddress(1), c).Send(c.buildWrite("rejected", 1, 1, testValue))
		c.world.RunFor(10 * time.Millisecond)
		require.Equal(t, wire.StatusOK, c.write(1, "accepted", 1, 1, testValue))
		c.world.RunFor(20 * time.Millisecond)
		require.True(t, c.getSaved(2, "accepted").IsLive())
		held, _ := c.nodes[2].store.Get("rejected")
		require.Len(t, held.Pending, 1)
	})
}
