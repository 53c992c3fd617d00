package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// rewriteKeys saves value, or a tombstone if it is nil, for each key of generations, through node 1.
func (c *testCluster) rewriteKeys(prefix string, generations []uint64, value []byte) {
	for number, generation := range generations {
		require.Equal(c.t, wire.StatusOK, c.write(1, fmt.Sprint(prefix, number), generation, 2, value))
	}
}

// writeUntilKeysAreMissed writes keys through node 1 until node 3 is full, and has missed missedKeyCount.
func (c *testCluster) writeUntilKeysAreMissed(missedKeyCount int) (generations []uint64) {
	full := c.nodes[3]
	full.disk.SetCapacity(2 << 20)
	for missedCount := 0; missedCount < missedKeyCount; {
		generations = append(generations, c.put(1, fmt.Sprint("key/", len(generations)), make([]byte, 2000)))
		if full.store.IsDiskFull() {
			missedCount++
		}
	}
	return generations
}

// fillWithOwnData leaves node 3 full even after a cleaning.
func (c *testCluster) fillWithOwnData() (generations []uint64) {
	generations = c.writeUntilKeysAreMissed(160)
	// A cleaning frees about two segments, which some of the missed keys then take.
	c.world.RunFor(5 * time.Second)
	require.True(c.t, c.nodes[3].store.IsDiskFull())
	return generations
}

func TestFullLearnerFreesTheSpaceOfDeletedAndShrunkValues(t *testing.T) {
	for _, value := range [][]byte{nil, []byte("small")} {
		c := startCluster(t, Config{})
		generations := c.fillWithOwnData()
		c.demoteThirdVoter()
		c.world.RunFor(5 * time.Second)
		require.True(t, c.nodes[3].store.IsDiskFull())
		c.rewriteKeys("key/", generations[:len(generations)-250], value)
		c.promote(3)
		require.Equal(t, c.listSaved(1), c.listSaved(3))
	}
}

// Without a tombstone or a floor, a recovery could not tell that this copy has deleted the key.
func TestFullLearnerRaisesTheFloorOfEachDeletedKeyThatItDrops(t *testing.T) {
	c := startCluster(t, Config{PurgeDelay: time.Hour})
	generations := c.fillWithOwnData()[:20]
	c.demoteThirdVoter()
	c.world.RunFor(5 * time.Second)
	c.rewriteKeys("key/", generations, nil)
	for number, generation := range generations {
		key, store := fmt.Sprint("key/", number), c.nodes[3].store
		c.waitUntil("node 3 drops the key", func() bool { _, exists := store.Get(key); return !exists })
		require.Greater(t, store.GetFloor(ring.HashKey(key)), generation)
	}
}

func TestFullLearnerLeavesASilentSource(t *testing.T) {
	for _, stopped := range []ring.NodeID{1, 2} {
		c := startCluster(t, Config{})
		generations := c.fillWithOwnData()
		c.demoteThirdVoter()
		c.world.RunFor(5 * time.Second)
		c.nodes[3].process.Pause()
		c.rewriteKeys("key/", generations[:len(generations)-250], nil)
		c.world.RunFor(time.Second)
		c.cutPower(stopped)
		c.nodes[3].process.Resume()
		c.waitUntil("node 3 has space", func() bool { return !c.nodes[3].store.IsDiskFull() })
	}
}

func TestFullLearnerThatHasCaughtUpLeavesASilentSource(t *testing.T) {
	for _, stopped := range []ring.NodeID{1, 2} {
		c := startCluster(t, Config{})
		c.appendSaved("key/", 1, testValue, 1, 2, 3)
		c.demoteThirdVoter()
		c.waitUntilCaughtUp(3)
		full := c.nodes[3]
		full.disk.SetCapacity(1)
		for !full.store.IsDiskFull() {
			full.store.PutMetadata("filler", make([]byte, 4000))
			c.world.RunFor(10 * time.Millisecond)
		}
		require.True(t, full.isCaughtUp())
		c.cutPower(stopped)
		remaining := full.replica.node.Peers.FindOrCreate(3 - stopped)
		c.waitUntil("node 3 follows the remaining voter", func() bool { return full.replica.engine.IsFollowing(remaining) })
		require.True(t, full.store.IsDiskFull())
	}
}

func TestFullVoterAppliesTheDeletesThatItMissed(t *testing.T) {
	// The first page of the log has only values that node 3 lacks.
	c := startCluster(t, Config{BatchKeyCount: 16})
	generations := c.writeUntilKeysAreMissed(40)
	disk := c.cutPower(3)
	c.rewriteKeys("key/", generations[:400], nil)
	// A start frees a few segments.
	disk.SetCapacity(disk.GetUsedBytes() - 200<<10)
	c.startNode(3, disk)
	c.nodes[3].replica.ConfirmDisk()
	c.waitUntilCaughtUp(3)
	require.Equal(t, c.listSaved(1), c.listSaved(3))
}

func TestReturningLearnerDropsBeforeItCopies(t *testing.T) {
	c := startCluster(t, Config{})
	c.memoryBytes = 4 << 20
	c.startNode(3, c.cutPower(3))
	c.nodes[3].replica.ConfirmDisk()
	getPrefix := func(name string) string { return fmt.Sprintf("%s/%0500d/", name, 0) }
	keyCount := 0
	for stats := c.nodes[3].store.GetStats(); stats.IndexBytes < stats.IndexLimitBytes*7/10; stats = c.nodes[3].store.GetStats() {
		c.put(1, fmt.Sprint(getPrefix("old"), keyCount), testValue)
		keyCount++
	}
	disk := c.cutPower(3)
	c.demoteThirdVoter()
	for _, id := range []ring.NodeID{1, 2} {
		c.nodes[id].store.DropSpan(allSlots)
	}
	c.appendSaved(getPrefix("new"), keyCount, testValue, 1, 2)
	c.startNode(3, disk)
	c.nodes[3].replica.ConfirmDisk()
	c.waitUntil("node 3 catches up", func() bool {
		require.False(t, c.nodes[3].store.IsIndexFull())
		return c.nodes[3].isCaughtUp()
	})
	require.Equal(t, c.listSaved(1), c.listSaved(3))
}

var longPrefix = fmt.Sprintf("%0500d/", 0)

// startWithFullIndex returns a cluster in which node 3 has missed keys under longPrefix, and the generations of all keys.
func startWithFullIndex(t *testing.T) (c *testCluster, generations []uint64) {
	c = startCluster(t, Config{})
	c.memoryBytes = 4 << 20
	c.startNode(3, c.cutPower(3))
	c.nodes[3].replica.ConfirmDisk()
	c.waitUntilCaughtUp(3)
	for missedCount := 0; missedCount < 2000; {
		generations = append(generations, c.put(1, fmt.Sprint(longPrefix, len(generations)), testValue))
		if c.nodes[3].store.IsIndexFull() {
			missedCount++
		}
	}
	c.memoryBytes = 0
	return c, generations
}

func TestVoterFreesItsFullIndexAfterDeletes(t *testing.T) {
	c, generations := startWithFullIndex(t)
	c.rewriteKeys(longPrefix, generations[:len(generations)-100], nil)
	c.world.RunFor(2 * time.Minute)
	require.False(t, c.nodes[3].store.IsIndexFull(), "the index stays full")
	require.Equal(t, c.listSaved(1), c.listSaved(3))
	for id := ring.NodeID(1); id <= 3; id++ {
		require.Equal(t, 100, c.nodes[id].store.GetKeyCount())
	}
}

func TestDemotedLearnerFreesItsFullIndexAfterDeletes(t *testing.T) {
	testutil.SkipIfShort(t, "a full index")
	c, generations := startWithFullIndex(t)
	full := c.nodes[3]
	full.process.Pause()
	c.rewriteKeys(longPrefix, generations[:len(generations)-100], nil)
	c.world.RunFor(2 * time.Minute)
	c.demoteThirdVoter()
	require.True(t, full.store.IsIndexFull())
	full.process.Resume()
	c.waitUntil("the learner frees its index", func() bool { return !full.store.IsIndexFull() })
}

// deleteFirstKey returns a function that reports whether node 3 still holds the tombstone.
func (c *testCluster) deleteFirstKey(generations []uint64) (holdsTombstone func() bool) {
	c.rewriteKeys(longPrefix, generations[:1], nil)
	holdsTombstone = func() bool { return c.getSaved(3, longPrefix+"0").Deleted }
	c.waitUntil("the tombstone", holdsTombstone)
	return holdsTombstone
}

func TestFullVoterKeepsATombstoneUntilItsPurgeIsSafe(t *testing.T) {
	testutil.SkipIfShort(t, "a full index")
	changeMessagesOfNode2 := func(change func(wire.Message)) func(*testCluster) {
		return func(c *testCluster) {
			c.world.OnSend = func(from, to string, message wire.Message) {
				if from == getAddress(2) && to == getAddress(3) {
					change(message)
				}
			}
		}
	}
	for name, interfere := range map[string]func(*testCluster){
		"a voter does not hold it": changeMessagesOfNode2(func(message wire.Message) {
			if pull, isPull := message.(*wire.Pull); isPull {
				pull.Held = record.Position{}
			}
		}),
		"a voter refuses the probe": changeMessagesOfNode2(func(message wire.Message) {
			if reply, isReply := message.(*wire.PullReply); isReply {
				reply.IsRefused = true
			}
		}),
		"a voter is down": func(c *testCluster) { c.cutPower(2) },
		"a learner is joining": func(c *testCluster) {
			c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2, 3}, Learners: []ring.NodeID{4}, Joining: 4})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, generations := startWithFullIndex(t)
			interfere(c)
			c.world.RunFor(time.Second)
			holdsTombstone := c.deleteFirstKey(generations)
			c.world.RunFor(4 * c.nodes[3].replica.config.PurgeDelay)
			require.True(t, holdsTombstone())
		})
	}
}

func TestFullVoterWitnessesEachTombstoneThatItPurges(t *testing.T) {
	c, generations := startWithFullIndex(t)
	beforeDelete := c.nodes[2].store.GetDurable()
	// Only the probe has no cursor, and so only its reply renews the witness.
	isProbe := map[uint64]bool{}
	c.world.OnSend = func(from, to string, message wire.Message) {
		switch m := message.(type) {
		case *wire.Pull:
			if from == getAddress(3) && to == getAddress(2) {
				isProbe[m.RequestID] = m.After == record.Position{}
			}
		case *wire.PullReply:
			m.IsRefused = m.IsRefused || from == getAddress(2) && to == getAddress(3) && !isProbe[m.RequestID]
		case *wire.Exchange:
			if from == getAddress(2) && to == getAddress(3) {
				m.Durable = beforeDelete
			}
		}
	}
	holdsTombstone := c.deleteFirstKey(generations)
	c.waitUntil("the purge", func() bool { return !holdsTombstone() })
	require.Greater(t, c.nodes[3].replica.node.Peers.Find(2).Witness.Position.Entry, beforeDelete.Entry)
}

func TestVoterFreesItsFullIndexBesideADeadVoter(t *testing.T) {
	testutil.SkipIfShort(t, "a full index")
	c, generations := startWithFullIndex(t)
	full := c.nodes[3].store
	c.cutPower(2)
	c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 3}, Previous: []ring.NodeID{1, 2, 3}})
	c.waitUntilCaughtUp(1)
	c.rewriteKeys(longPrefix, generations[:len(generations)/2], nil)
	c.world.RunFor(2 * time.Minute)
	isFullBesideDeadVoter := full.IsIndexFull()
	c.startNode(2, c.nodes[2].disk)
	c.nodes[2].replica.ConfirmDisk()
	c.changeRange(ring.Range{Epoch: 3, Voters: []ring.NodeID{1, 2, 3}})
	c.world.RunFor(2 * time.Minute)
	require.False(t, full.IsIndexFull())
	require.Len(t, c.listSaved(3), len(generations)-len(generations)/2)
	knownissue.Expect(t, "stays full", func(t require.TestingT) { require.False(t, isFullBesideDeadVoter, "the index stays full") })
}
