package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// describeLogEnds returns what a node reports that has all of the logs of ids.
func (c *testCluster) describeLogEnds(hasGaps bool, ids ...ring.NodeID) (ends []wire.PulledLog) {
	for _, id := range ids {
		head := c.nodes[id].store.GetHead()
		ends = append(ends, wire.PulledLog{Last: allSlots.Last, Node: id, DiskID: getDiskID(id), Entry: head.Entry, LogEpochs: []uint64{head.LogEpoch}, HasGaps: hasGaps})
	}
	return ends
}

func (c *testCluster) waitForStalledPulls(id ring.NodeID) []wire.PulledLog {
	c.world.RunFor(2 * time.Second)
	return c.nodes[id].replica.ListStalledPulls()
}

func TestLearnerKeepsItsPulledLogsForAsLongAsItsData(t *testing.T) {
	c := startCluster(t, Config{})
	c.demoteThirdVoter()
	c.put(1, "key", testValue)
	require.Empty(t, c.waitForStalledPulls(3))
	expected := c.describeLogEnds(false, 1, 2)
	c.cutPower(1)
	c.cutPower(2)
	require.ElementsMatch(t, expected, c.waitForStalledPulls(3))
	c.startNode(3, c.cutPower(3))
	require.ElementsMatch(t, expected, c.waitForStalledPulls(3))
	c.changeRange(ring.Range{Epoch: 3, Voters: []ring.NodeID{1}, Learners: []ring.NodeID{3}})
	require.Equal(t, expected[:1], c.waitForStalledPulls(3))
	c.changeRange(ring.Range{Epoch: 4, Voters: []ring.NodeID{1, 2, 4}})
	require.Empty(t, c.waitForStalledPulls(3))
}

func TestDamageMarksGapsInPulledLogs(t *testing.T) {
	for _, isMostlyLost := range []bool{false, true} {
		c, value := startCluster(t, Config{}), []byte("a value to corrupt")
		corruptCount, intactCount := 1, 100
		if isMostlyLost {
			corruptCount, intactCount = intactCount, corruptCount
		}
		c.appendSaved("key/", corruptCount, value, 1, 2, 3)
		c.appendSaved("later/", intactCount, []byte("intact"), 1, 2, 3)
		expected := c.describeLogEnds(true, 1, 2)
		c.cutPower(1)
		c.cutPower(2)
		disk := c.cutPower(3)
		c.corruptValues(3, value)
		c.startNode(3, disk)
		require.True(t, c.nodes[3].store.IsDamaged())
		require.ElementsMatch(t, expected, c.waitForStalledPulls(3))
	}
}

func TestUnfinishedComparisonMarksGapsInPulledLogs(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		c := startCluster(t, Config{})
		learner := c.nodes[3]
		if isFull {
			generations := c.fillWithOwnData()
			c.demoteThirdVoter()
			c.rewriteKeys("key/", generations[:1], []byte("small"))
		} else {
			c.demoteThirdVoter()
			c.waitUntilCaughtUp(3)
			learner.store.AppendSaved(c.buildWrite("extra", 1, 1, testValue).Record)
			c.nodes[1].store.AppendSaved(record.Record{Key: "missing", Header: c.getSaved(3, "extra"), Value: testValue})
			c.changeRange(ring.Range{Epoch: 3, Voters: []ring.NodeID{1}, Learners: []ring.NodeID{3}})
		}
		c.waitUntil("the learner drops a key", func() bool { return learner.replica.GetStats().DroppedKeys > 0 })
		c.cutPower(1)
		c.cutPower(2)
		stalled := c.waitForStalledPulls(3)
		require.NotEmpty(t, stalled)
		for _, pulled := range stalled {
			require.True(t, pulled.HasGaps, "isFull %v", isFull)
		}
	}
}

func TestPulledLogsListTheLogEpochsThatTheirCursorHasPassed(t *testing.T) {
	c := startCluster(t, Config{})
	c.demoteThirdVoter()
	var expected []uint64
	for range 3 {
		c.startNode(2, c.cutPower(2))
		c.nodes[2].replica.ConfirmDisk()
		c.waitUntilCaughtUp(2)
		expected = append(expected, c.nodes[2].store.GetHead().LogEpoch)
		c.put(1, "key", testValue)
		require.Empty(t, c.waitForStalledPulls(3))
	}
	c.cutPower(1)
	c.cutPower(2)
	c.startNode(3, c.cutPower(3))
	stalled := c.waitForStalledPulls(3)
	require.Equal(t, expected, stalled[slices.IndexFunc(stalled, func(pulled wire.PulledLog) bool { return pulled.Node == 2 })].LogEpochs[1:])
}

func TestStartPositionsOutlastRestartsAndDamage(t *testing.T) {
	c, value := startCluster(t, Config{}), []byte("a value to corrupt")
	c.startNode(3, c.cutPower(3))
	c.appendSaved("key/", 1, value, 1, 2, 3)
	c.appendSaved("later/", 100, []byte("intact"), 1, 2, 3)
	c.cutPower(1)
	c.cutPower(2)
	var expected []record.Position
	for startIndex := range 4 {
		expected = append(expected, c.nodes[3].store.GetHead())
		disk := c.cutPower(3)
		if startIndex == 1 {
			c.corruptValues(3, value)
		}
		c.startNode(3, disk)
		require.Equal(t, startIndex >= 1, c.nodes[3].store.IsDamaged())
		require.Equal(t, expected, c.nodes[3].replica.ListStartPositions(), "start %d", startIndex)
		c.world.RunFor(time.Second)
	}
}

func TestGapInTheLogKeepsEarlierCursorsAndLaterTombstones(t *testing.T) {
	for _, dropsKey := range []bool{false, true} {
		c, value := startCluster(t, Config{}), []byte("a value to corrupt")
		deleteAndPurge := func(key string) {
			require.Equal(t, wire.StatusOK, c.write(1, key, c.put(1, key, testValue), 2, nil))
			c.waitUntil("node 3 has the tombstone", func() bool { return c.getSaved(3, key).Deleted })
			c.waitUntil("the purge", func() bool { return !c.getSaved(3, key).Deleted })
		}
		deleteAndPurge("earlier")
		expected := c.nodes[1].store.GetHead().Entry
		c.appendSaved("key/", 1, value, 3, 1, 2)
		deleteAndPurge("later")
		if dropsKey {
			c.nodes[3].store.Drop("key/0")
		}
		c.appendSaved("last/", 1, testValue, 1, 2, 3)
		c.cutPower(1)
		c.cutPower(2)
		disk := c.cutPower(3)
		c.corruptValues(3, value)
		c.startNode(3, disk)
		require.True(t, c.nodes[3].store.IsDamaged())
		require.True(t, c.getSaved(3, "later").Deleted)
		stalled := c.waitForStalledPulls(3)
		pulled := stalled[slices.IndexFunc(stalled, func(pulled wire.PulledLog) bool { return pulled.Node == 1 })]
		if dropsKey {
			expected = 0
		}
		require.Equal(t, expected, pulled.GetIntactEntry())
	}
}

func TestGapInTheLogKeepsNoCursorThatHadGapsAlready(t *testing.T) {
	c, value := startCluster(t, Config{}), []byte("a value to corrupt")
	generations := c.fillWithOwnData()
	c.demoteThirdVoter()
	c.rewriteKeys("key/", generations[:1], []byte("small"))
	learner := c.nodes[3]
	c.waitUntil("the learner drops a key", func() bool { return learner.replica.GetStats().DroppedKeys > 0 })
	c.cutPower(1)
	c.cutPower(2)
	learner.disk.SetCapacity(64 << 20)
	c.world.RunFor(5 * time.Second)
	c.appendSaved("corrupt/", 1, value, 3)
	c.appendSaved("last/", 1, testValue, 3)
	c.world.RunFor(time.Second)
	disk := c.cutPower(3)
	c.corruptValues(3, value)
	c.startNode(3, disk)
	require.NotNil(t, c.nodes[3].store.GetMetadataBeforeGap("replica/progress"))
	stalled := c.waitForStalledPulls(3)
	require.NotEmpty(t, stalled)
	for _, pulled := range stalled {
		require.Zero(t, pulled.GetIntactEntry())
	}
}
