package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

func TestTwoAcceptorsSaveWithoutTheirOriginsDisk(t *testing.T) {
	c := startCluster(t, Config{})
	c.nodes[1].process.ExtraBlockingDelay = time.Minute
	require.Equal(t, wire.StatusOK, c.write(1, "key", 1, 1, testValue))

	// Neither learns that the write is saved, and the origin loses the record.
	c.restartBesideDeadVoter()
	c.waitUntil("the record", func() bool { return c.getSaved(2, "key").ValueLength > 0 && c.getSaved(3, "key").ValueLength > 0 })
}

// Every link works, so each voter holds the record and hears all that the others report.
func TestNoVoterExposesARecordThatOnlyOneHasSynced(t *testing.T) {
	voterIDs := []ring.NodeID{1, 2, 3}
	for _, syncingID := range voterIDs {
		c := startCluster(t, Config{})
		generation := c.put(1, "key", []byte("old"))
		c.world.RunFor(time.Second)
		for _, id := range voterIDs {
			if id != syncingID {
				c.nodes[id].process.ExtraBlockingDelay = time.Minute
			}
		}
		c.client.Dial(getAddress(1), c).Send(c.buildWrite("key", generation, 2, []byte("new")))
		c.world.RunFor(10 * time.Second)
		for _, id := range voterIDs {
			held, _ := c.nodes[id].store.Get("key")
			require.NotEmpty(t, held.Pending, "node %d, while only node %d syncs", id, syncingID)
			require.Equal(t, record.ComputeChecksum([]byte("old")), held.Saved.Checksum, "node %d, while only node %d syncs", id, syncingID)
		}
		require.Equal(t, wire.StatusUnknown, c.replies[c.lastID].(*wire.WriteReply).Status)
	}
}

func TestAcceptorsSettleTheRecordsOfADeadOriginWithoutRecovery(t *testing.T) {
	c := startCluster(t, Config{})
	c.nodes[1].process.ExtraBlockingDelay = time.Minute
	write := c.buildWrite("key", 1, 1, testValue)
	require.Equal(t, wire.StatusOK, c.call(1, write).(*wire.WriteReply).Status)
	c.cutPower(1)
	for _, id := range []ring.NodeID{2, 3} {
		require.True(t, c.runBarrier(id))
		require.Equal(t, write.Record.Header, c.getSaved(id, "key"))
		require.Zero(t, c.nodes[id].replica.GetStats().Recoveries)
	}
}

func TestPullsListOnlyWhatTheWritePathMissed(t *testing.T) {
	c := startCluster(t, Config{})
	listedKeys := map[string]bool{}
	c.world.OnSend = func(_, _ string, message wire.Message) {
		if reply, isPullReply := message.(*wire.PullReply); isPullReply {
			for _, state := range reply.States {
				listedKeys[state.Key] = true
			}
		}
	}
	const writeCount = 600
	for index := range writeCount {
		require.Equal(t, wire.StatusOK, c.write(ring.NodeID(index%3+1), fmt.Sprint("key", index), 1, 1, testValue))
	}
	// Only a proposal that is on its way during a pull is listed.
	require.Less(t, len(listedKeys), writeCount/10)

	// Node 3 rejects one record in the middle of a run, and still gets it.
	c.nodes[3].store.AppendPromise("rejected", 2)
	for _, key := range []string{"before", "rejected", "after"} {
		c.client.Dial(getAddress(1), c).Send(c.buildWrite(key, 1, 1, testValue))
	}
	c.waitUntil("the rejected record", func() bool { return c.getSaved(3, "rejected").ValueLength > 0 })
	require.True(t, listedKeys["rejected"])
	require.False(t, listedKeys["before"])
}

func TestBusyPullsListNoProposalInFlightAndMissNoneThatIsLost(t *testing.T) {
	c, keyCount, listedCount := startCluster(t, Config{}), 0, 0
	for _, delayed := range c.nodes {
		if delayed != nil {
			delayed.process.Hardware.LinkDelay = simnet.Delay{Minimum: 3 * time.Millisecond, Maximum: 3 * time.Millisecond}
		}
	}
	c.world.OnSend = func(_, _ string, message wire.Message) {
		if reply, isPullReply := message.(*wire.PullReply); isPullReply {
			listedCount += len(reply.States)
		}
	}
	writeKeys := func(count int) {
		for end := keyCount + count; keyCount < end; keyCount++ {
			c.client.Dial(getAddress(1), c).Send(c.buildWrite(fmt.Sprint("key", keyCount), 1, 1, testValue))
			c.world.RunFor(time.Millisecond)
		}
	}
	writeKeys(2000)
	require.Less(t, listedCount, keyCount/20)

	// Node 2 now omits proposals that never reach node 3.
	c.world.Block(getAddress(1), getAddress(3))
	writeKeys(100)
	c.world.RunFor(100 * time.Millisecond)
	require.True(t, c.runBarrier(3))
	require.Equal(t, keyCount, len(c.listSaved(3)))
}
