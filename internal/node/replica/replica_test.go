package replica

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

var testValue = bytes.Repeat([]byte("v"), 3000)

func TestAcknowledgedWriteSurvivesPowerLossOfAllNodes(t *testing.T) {
	c := startCluster(t, Config{})
	c.put(1, "key", testValue)
	c.restartBesideDeadVoter()
	c.world.RunFor(time.Second)
	for _, id := range []ring.NodeID{2, 3} {
		require.True(t, c.runBarrier(id))
		require.Equal(t, record.ComputeChecksum(testValue), c.getSaved(id, "key").Checksum)
	}
}

func TestRecordOnOneDiskIsNotSaved(t *testing.T) {
	c := startCluster(t, Config{})
	generation := c.put(1, "key", []byte("old"))
	c.world.RunFor(time.Second)
	c.nodes[1].process.ExtraBlockingDelay = time.Minute
	c.world.Partition([]string{getAddress(1)}, []string{getAddress(3)})
	c.client.Dial(getAddress(1), c).Send(c.buildWrite("key", generation, 2, []byte("new")))
	c.world.RunFor(50 * time.Millisecond)
	held, _ := c.nodes[2].store.Get("key")
	require.Len(t, held.Pending, 1)
	require.Equal(t, uint64(1), held.Saved.Version.Counter)
	require.Nil(t, c.replies[c.lastID])

	// The other voters then settle it by themselves.
	c.waitUntil("recovery", func() bool { return c.getSaved(2, "key").Checksum == record.ComputeChecksum([]byte("new")) })
	require.Equal(t, testWriter, c.getSaved(2, "key").Owner)
}

func TestWriteWithoutSecondVoterIsNotAcknowledged(t *testing.T) {
	c := startCluster(t, Config{})
	generation := c.put(1, "key", testValue)
	c.nodes[2].process.Pause()
	c.nodes[3].process.Pause()
	require.Equal(t, wire.StatusUnknown, c.write(1, "key", generation, 2, testValue))
	require.Equal(t, wire.StatusUnavailable, c.write(1, "key", generation, 3, testValue))
	require.Equal(t, uint64(1), c.getSaved(1, "key").Version.Counter)
	require.False(t, c.runBarrier(1))
}

func TestPrepareReturnsRecordThatOnlyTheVoterHolds(t *testing.T) {
	c := startCluster(t, Config{})
	c.world.HoldMessages(func(_, to string, message wire.Message) bool { return to == getAddress(3) })
	generation := c.put(1, "key", testValue)
	c.nodes[3].store.AppendPromise("key", generation)
	c.cutPower(1)
	c.world.Heal()
	reply := c.prepare(3, "key", record.Writer{Name: "zone", Epoch: 2}, record.AcquireExplicit)
	require.Equal(t, wire.StatusOK, reply.Status)
	require.Equal(t, testValue, reply.Value)
	require.Equal(t, wire.StatusFenced, c.write(2, "key", generation, 2, testValue))
}

func TestRefusedPrepareDoesNotDisturbOwner(t *testing.T) {
	c := startCluster(t, Config{})
	generation := c.put(1, "key", testValue)
	c.world.RunFor(time.Second)
	require.Equal(t, wire.StatusNotOwner, c.prepare(2, "key", record.Writer{Name: "other", Epoch: 1}, record.AcquireExplicit).Status)
	require.Equal(t, wire.StatusOK, c.write(2, "key", generation, 2, testValue))
}

func TestValueCrossesNetworkOnceForEachReplica(t *testing.T) {
	c := startCluster(t, Config{})
	generation := c.put(1, "key", testValue)
	const writeCount = 500
	c.peerBytes = 0
	for counter := range uint64(writeCount) {
		require.Equal(t, wire.StatusOK, c.write(ring.NodeID(counter%3+1), "key", generation, counter+2, testValue))
	}
	require.InDelta(t, 2.1, float64(c.peerBytes)/float64(writeCount*len(testValue)), 0.1)
}

func TestTruncatedCursorResyncsOnlyDifferences(t *testing.T) {
	c := startCluster(t, Config{BatchKeyCount: 8})
	for index := range 200 {
		c.put(1, fmt.Sprintf("{tag}%d", index), testValue)
	}
	c.world.RunFor(time.Second)
	disk := c.cutPower(3)
	for range 4 {
		for index := range 100 {
			c.put(2, fmt.Sprintf("{tag}%d", 150+index), testValue)
		}
	}
	c.startNode(3, disk)
	c.waitUntilCaughtUp(3)
	require.Equal(t, c.listSaved(2), c.listSaved(3))
	stats := c.nodes[3].replica.GetStats()
	require.Equal(t, uint64(2), stats.Resyncs)
	require.Equal(t, uint64(100*len(testValue)), stats.ResyncedBytes+stats.FetchedBytes)
}

func TestPurgeWaitsForEveryVoterAndRefusesDelayedWrite(t *testing.T) {
	c := startCluster(t, Config{PurgeDelay: time.Second})
	c.put(1, "key", testValue)
	c.nodes[3].process.Pause()
	generation := c.put(1, "key", nil)
	c.world.RunFor(10 * time.Second)
	require.True(t, c.getSaved(1, "key").Deleted)

	c.nodes[3].process.Resume()
	c.world.RunFor(10 * time.Second)
	for id := ring.NodeID(1); id <= 3; id++ {
		_, exists := c.nodes[id].store.Get("key")
		require.False(t, exists)
		require.Equal(t, wire.StatusPreempted, c.write(id, "key", generation, 1, testValue))
	}
	require.Greater(t, c.put(3, "key", testValue), generation)
}

func TestPullsListNoPromiseOrTombstoneThatThePullerGot(t *testing.T) {
	c, listedCount := startCluster(t, Config{PurgeDelay: time.Second}), 0
	c.put(1, "first", testValue)
	c.world.RunFor(time.Second)
	c.world.OnDeliver = func(_, _ string, message wire.Message) {
		if reply, isReply := message.(*wire.PullReply); isReply {
			listedCount += len(reply.States)
		}
	}
	const keyCount = 200
	for index := range keyCount {
		c.put(1, fmt.Sprint("key", index), nil)
	}
	c.world.RunFor(5 * time.Second)
	// A pull names what its sender had before the last proposals arrived.
	require.Less(t, listedCount, keyCount/2)
	require.EqualValues(t, keyCount, c.nodes[3].replica.GetStats().Purges)
}

// Node 3 has the tombstone from its proposal, so no pull lists it, and it does not hear that it is saved.
func TestPurgeWaitsUntilEveryVoterHasTheTombstoneSaved(t *testing.T) {
	c := startCluster(t, Config{PurgeDelay: 100 * time.Millisecond, RecoveryDelay: time.Hour})
	generation := c.put(1, "key", testValue)
	c.world.RunFor(time.Second)
	c.world.OnSend = func(_, to string, message wire.Message) {
		if exchange, isExchange := message.(*wire.Exchange); isExchange && to == getAddress(3) {
			exchange.DurableID, exchange.DurableRuns = 0, nil
		} else if reply, isReply := message.(*wire.PullReply); isReply && to == getAddress(3) {
			reply.DurableRuns, reply.States = nil, nil
		}
	}
	require.Equal(t, wire.StatusOK, c.write(1, "key", generation, 2, nil))
	c.world.RunFor(3 * time.Second)
	require.True(t, c.getSaved(3, "key").IsLive())
	require.True(t, c.getSaved(1, "key").Deleted)
}

func TestReturningNodeDropsPurgedKey(t *testing.T) {
	c := startCluster(t, Config{PurgeDelay: time.Second})
	c.put(1, "deleted", testValue)
	c.put(1, "kept", testValue)
	c.world.RunFor(time.Second)
	disk := c.cutPower(3)
	c.demoteThirdVoter()
	generation := c.put(1, "deleted", nil)
	c.world.RunFor(10 * time.Second)
	require.Equal(t, uint64(1), c.nodes[1].replica.GetStats().Purges)

	c.startNode(3, disk)
	c.promote(3)
	c.world.RunFor(time.Second)
	for id := ring.NodeID(1); id <= 3; id++ {
		require.Equal(t, map[string]record.Header{"kept": c.getSaved(1, "kept")}, c.listSaved(id))
	}
	require.Zero(t, c.nodes[3].replica.GetStats().ResyncedBytes)
	require.Equal(t, wire.StatusPreempted, c.write(3, "deleted", generation, 2, testValue))
}

func TestNewVoterTranslatesCursorsAndRemovedVoterFreesItsCopy(t *testing.T) {
	c := startCluster(t, Config{})
	for index := range 50 {
		c.put(1, fmt.Sprint(index), testValue)
	}
	c.demoteThirdVoter()
	c.world.RunFor(time.Second)
	c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2}, Learners: []ring.NodeID{3, 4}})
	c.nodes[4].replica.ConfirmDisk()
	c.changeRange(ring.Range{Epoch: 3, Voters: []ring.NodeID{1, 2}, Learners: []ring.NodeID{4}, Joining: 4})
	c.world.RunFor(time.Second)
	require.Len(t, c.listSaved(3), 50)
	c.changeRange(ring.Range{Epoch: 4, Voters: []ring.NodeID{1, 2, 4}})
	c.waitUntilCaughtUp(1, 2, 4)
	require.Len(t, c.listSaved(4), 50)
	require.Equal(t, uint64(1), c.nodes[4].replica.GetStats().TranslatedCursors)
	require.Empty(t, c.listSaved(3))
}

func TestRolledBackNodeIsDetectedBeforeItVotes(t *testing.T) {
	c := startCluster(t, Config{})
	c.put(3, "old", testValue)
	backup := c.nodes[3].disk.Clone()
	c.put(3, "new", testValue)
	c.cutPower(3)
	c.startNode(3, backup)
	c.world.RunFor(time.Second)
	require.Error(t, c.nodes[3].invalidated)
	require.Equal(t, wire.StatusUnavailable, c.prepare(3, "new", testWriter, record.AcquireForce).Status)
}

func TestRestartNeedsNoResync(t *testing.T) {
	c := startCluster(t, Config{})
	c.put(1, "key", testValue)
	c.world.RunFor(time.Second)
	for id := ring.NodeID(1); id <= 3; id++ {
		c.startNode(id, c.cutPower(id))
	}
	c.waitUntilCaughtUp(1, 2, 3)
	for id := ring.NodeID(1); id <= 3; id++ {
		require.Zero(t, c.nodes[id].replica.GetStats().Resyncs)
		require.NoError(t, c.nodes[id].invalidated)
	}
}

func TestHintsNameTheSilentNode(t *testing.T) {
	c := startCluster(t, Config{})
	generation := c.put(1, "key", testValue)
	c.nodes[1].suspects, c.nodes[3].suspects = nil, nil
	c.world.Partition([]string{getAddress(3)}, []string{getAddress(1), getAddress(2)})
	for counter := range uint64(100) {
		require.Equal(t, wire.StatusOK, c.write(1, "key", generation, counter+2, testValue))
	}
	for _, id := range []ring.NodeID{1, 3} {
		require.NotEmpty(t, c.nodes[id].suspects)
		require.Subset(t, []ring.NodeID{3}, c.nodes[id].suspects)
	}
}

// One page for each round trip carries 400 keys a second here, and 1,000 change.
func TestVoterCatchesUpWhenWritesOutrunOnePageForEachRoundTrip(t *testing.T) {
	c := startCluster(t, Config{BatchKeyCount: 8, SuspicionTimeout: 200 * time.Millisecond})
	c.world.Config.NetworkDelay = simnet.Delay{Minimum: 10 * time.Millisecond, Maximum: 10 * time.Millisecond}
	var writeNextKey func()
	writeNextKey = func() {
		c.client.Dial(getAddress(1), c).Send(c.buildWrite(fmt.Sprint("key", c.lastID), 1, 1, []byte("v")))
		c.world.After(time.Millisecond, writeNextKey)
	}
	writeNextKey()
	c.world.RunFor(time.Second)
	disk := c.cutPower(3)
	c.world.RunFor(300 * time.Millisecond)
	c.startNode(3, disk)
	require.True(t, c.world.RunUntil(3*time.Second, func() bool { return c.nodes[3].isCaughtUp() }))
	require.Zero(t, c.nodes[3].replica.GetStats().Resyncs)
}
