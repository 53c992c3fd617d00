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

// An origin numbers the proposals of all its ranges in one sequence, so the run of one range spans IDs of another.
func TestDurableRunSavesNoRecordOfAnotherRange(t *testing.T) {
	c := startClusterWithoutPulledRuns(t)
	next, voters := *c.ring, []ring.NodeID{1, 2, 3}
	const rejectedKey, acceptedKey = "rejected", "accepted"
	boundary := min(ring.HashKey(rejectedKey), ring.HashKey(acceptedKey))
	next.Version, next.Ranges = next.Version+1, []ring.Range{
		{Span: ring.Span{Last: boundary}, Epoch: 2, Voters: voters},
		{Span: ring.Span{First: boundary + 1, Last: allSlots.Last}, Epoch: 3, Voters: voters},
	}
	c.ring = &next
	for _, n := range c.nodes[1:] {
		n.AdoptRing(c.ring)
	}
	c.world.RunFor(time.Second)

	// Only node 2 has a durable copy of rejectedKey, whose proposal lies between two of the other range.
	c.nodes[1].process.ExtraBlockingDelay = time.Minute
	c.nodes[3].store.AppendPromise(rejectedKey, 2)
	origin := c.client.Dial(getAddress(1), c)
	origin.Send(c.buildWrite(acceptedKey, 1, 1, testValue))
	origin.Send(c.buildWrite(rejectedKey, 1, 1, testValue))
	origin.Send(c.buildWrite(acceptedKey, 1, 2, testValue))
	c.world.RunFor(30 * time.Millisecond)
	require.EqualValues(t, 2, c.getSaved(2, acceptedKey).Version.Counter)
	held, _ := c.nodes[2].store.Get(rejectedKey)
	require.Len(t, held.Pending, 1)
}
