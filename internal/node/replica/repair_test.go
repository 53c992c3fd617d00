package replica

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// appendSaved stores count keys with prefix and value directly in the nodes with ids.
func (c *testCluster) appendSaved(prefix string, count int, value []byte, ids ...ring.NodeID) {
	header := record.Header{
		Version: record.Version{Generation: 1, Counter: 1}, Owner: testWriter, ValueLength: uint32(len(value)), Checksum: record.ComputeChecksum(value),
	}
	for _, id := range ids {
		for number := range count {
			c.nodes[id].store.AppendSavedBatch([]record.Record{{Key: fmt.Sprint(prefix, number), Header: header, Value: value}}, func(int) {})
		}
	}
	c.world.RunFor(5 * time.Second)
}

// corruptValues changes each copy of value in the files of node id.
func (c *testCluster) corruptValues(id ring.NodeID, value []byte) {
	disk := c.nodes[id].disk
	names, err := disk.List("data")
	require.NoError(c.t, err)
	for _, name := range names {
		file, err := disk.Open("data/" + name)
		require.NoError(c.t, err)
		size, err := file.GetSize()
		require.NoError(c.t, err)
		data := vfs.NewBuffer(int(size), 64)
		require.NoError(c.t, file.ReadAt(data, 0))
		if bytes.Contains(data, value) {
			copy(data, bytes.ReplaceAll(data, value, bytes.ToUpper(value)))
			require.NoError(c.t, file.WriteAt(data, 0))
		}
		require.NoError(c.t, file.Close())
	}
}

func (c *testCluster) runScrub(id ring.NodeID) (result storage.ScrubResult) {
	isDone := false
	c.nodes[id].store.Scrub(allSlots, func(found storage.ScrubResult) { result, isDone = found, true })
	c.waitUntil("scrub", func() bool { return isDone })
	return result
}

func TestOneScrubRepairsMoreValuesThanTheQueueHolds(t *testing.T) {
	const keyCount = 10000
	c, value := startCluster(t, Config{}), []byte("a value to corrupt")
	c.appendSaved("key/", keyCount, value, 1, 2, 3)
	c.corruptValues(1, value)
	require.Len(t, c.runScrub(1).CorruptKeys, keyCount)
	c.world.RunFor(30 * time.Second)
	require.Empty(t, c.runScrub(1))
}

func TestSoleVoterDeletesOnlyAKeyThatNoLearnerHolds(t *testing.T) {
	c, value := startCluster(t, Config{}), []byte("a value to corrupt")
	c.appendSaved("shared/", 1, value, 1, 2, 3)
	disk := c.cutPower(3)
	c.appendSaved("sole/", 1, value, 1, 2)
	c.appendSaved("intact/", 2000, testValue, 1, 2)
	c.cutPower(2)
	c.startNode(1, c.cutPower(1))
	c.corruptValues(1, value)
	sole := c.nodes[1].replica
	sole.ConfirmDisk()
	c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1}, Learners: []ring.NodeID{3, 4}})
	c.world.RunFor(10 * time.Second)
	require.Empty(t, sole.ListUnreadableKeys(), "learner 3 has not asked yet")
	c.startNode(3, disk)
	c.world.RunFor(10 * time.Second)
	require.Equal(t, []string{"sole/0"}, sole.ListUnreadableKeys())
	require.Equal(t, []string{"sole/0"}, sole.DeleteUnreadableKeys([]string{"intact/0", "shared/0", "sole/0"}))
	c.waitUntilCaughtUp(3)
	require.Len(t, c.listSaved(3), 2001)
}

func TestFullLearnerRepairsOrConfirmsAnUnreadableKey(t *testing.T) {
	c, value := startCluster(t, Config{}), []byte("a value to corrupt")
	c.appendSaved("shared/", 1, value, 1, 2, 3)
	c.fillWithOwnData()
	c.demoteThirdVoter()
	c.cutPower(4)
	c.appendSaved("sole/", 1, value, 1, 2)
	c.appendSaved("intact/", 2000, testValue, 1, 2)
	c.cutPower(2)
	c.startNode(1, c.cutPower(1))
	c.corruptValues(1, value)
	sole := c.nodes[1].replica
	sole.ConfirmDisk()
	c.changeRange(ring.Range{Epoch: 3, Voters: []ring.NodeID{1}, Learners: []ring.NodeID{3, 4}})
	c.startNode(4, vfs.NewMemory())
	c.waitUntil("the sole voter lists a key", func() bool { return len(sole.ListUnreadableKeys()) > 0 })
	require.True(t, c.nodes[3].store.IsDiskFull())
	require.Equal(t, []string{"sole/0"}, sole.DeleteUnreadableKeys([]string{"shared/0", "sole/0"}))
	c.waitUntilCaughtUp(4)
	require.Contains(t, c.listSaved(4), "shared/0")
	require.Empty(t, sole.ListUnreadableKeys())
}

func TestMergingVoterDeletesOnlyAnUnchangedKeyThatNoNodeCanRead(t *testing.T) {
	c, value := startCluster(t, Config{}), []byte("a value to corrupt")
	c.appendSaved("shared/", 1, value, 1, 2, 3)
	c.demoteThirdVoter()
	c.nodes[3].replica.ConfirmDisk()
	c.waitUntilCaughtUp(3, 4)
	c.world.Partition([]string{getAddress(3)}, []string{getAddress(1), getAddress(2)})
	c.appendSaved("learned/", 1, value, 1, 2)
	disk := c.cutPower(4)
	c.appendSaved("sole/", 2, value, 1, 2)
	c.appendSaved("intact/", 2000, testValue, 1, 2)
	c.startNode(1, c.cutPower(1))
	damaged := c.nodes[1].replica
	damaged.ConfirmDisk()
	c.waitUntilCaughtUp(1)
	c.cutPower(2)
	c.corruptValues(1, value)
	merging := []ring.NodeID{1, 3}
	c.changeRange(ring.Range{Epoch: 3, Voters: merging, Previous: merging, Learners: []ring.NodeID{4}})
	c.startNode(4, vfs.NewMemory())
	c.world.RunFor(5 * time.Second)
	require.Empty(t, damaged.ListUnreadableKeys(), "voter 3 has not asked yet")
	c.cutPower(4)
	c.world.Heal()
	c.world.RunFor(5 * time.Second)
	require.Equal(t, []string{"learned/0", "sole/0", "sole/1"}, damaged.ListUnreadableKeys())
	c.world.Partition([]string{getAddress(3)}, []string{getAddress(4)})
	c.startNode(4, disk)
	c.world.RunFor(10 * time.Second)
	require.Equal(t, []string{"sole/0", "sole/1"}, damaged.ListUnreadableKeys())
	require.Equal(t, wire.StatusOK, c.write(1, "sole/1", 1, 2, testValue))
	require.Equal(t, []string{"sole/0"}, damaged.DeleteUnreadableKeys([]string{"learned/0", "shared/0", "sole/0", "sole/1"}))
	c.waitUntilCaughtUp(1, 3)
	require.Len(t, c.listSaved(3), 2003)
}

// Node 3 was removed from the range before node 2 died.
func TestLastLiveVoterOfTwoListsItsUnreadableKey(t *testing.T) {
	c, value := startCluster(t, Config{}), []byte("a value to corrupt")
	c.cutPower(3)
	c.appendSaved("sole/", 1, value, 1, 2)
	c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2}})
	c.startNode(1, c.cutPower(1))
	survivor := c.nodes[1].replica
	survivor.ConfirmDisk()
	c.waitUntilCaughtUp(1, 2)
	c.cutPower(2)
	c.corruptValues(1, value)
	c.changeRange(ring.Range{Epoch: 3, Voters: []ring.NodeID{1, 2}, Learners: []ring.NodeID{4}})
	c.world.RunFor(30 * time.Second)
	require.False(t, c.nodes[4].isCaughtUp())
	require.Equal(t, []string{"sole/0"}, survivor.ListUnreadableKeys())
	require.Empty(t, survivor.DeleteUnreadableKeys([]string{"sole/0"}), "node 2 may return with the value")
	c.changeRange(ring.Range{Epoch: 4, Voters: []ring.NodeID{1}, Learners: []ring.NodeID{4}})
	c.waitUntil("a sole voter lists the key", func() bool { return len(survivor.ListUnreadableKeys()) == 1 })
	require.Equal(t, []string{"sole/0"}, survivor.DeleteUnreadableKeys([]string{"sole/0"}))
	c.waitUntilCaughtUp(4)
}

func TestFetchOfARepairLimitsItsKeyBytes(t *testing.T) {
	const keyCount = 500
	c, value := startCluster(t, Config{}), []byte("a value to corrupt")
	c.appendSaved(strings.Repeat("k", 1000), keyCount, value, 1, 2, 3)
	c.corruptValues(1, value)
	maxKeyCount := 0
	c.world.OnSend = func(_, _ string, message wire.Message) {
		if fetch, isFetch := message.(*wire.Fetch); isFetch {
			maxKeyCount = max(maxKeyCount, len(fetch.Keys))
		}
	}
	require.Equal(t, keyCount, len(c.runScrub(1).CorruptKeys))
	c.world.RunFor(30 * time.Second)
	require.Equal(t, 64<<10/1000+1, maxKeyCount)
	require.Empty(t, c.runScrub(1))
}
