package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func (c *testCluster) cutLink(first, second ring.NodeID) {
	c.world.Partition([]string{getAddress(first)}, []string{getAddress(second)})
}

func (c *testCluster) canVote(id ring.NodeID) bool {
	return c.nodes[id].replica.node.Ranges[0].CanVote()
}

func TestRestartedNodePullsAnUnreachableHolderThroughTheThirdVoter(t *testing.T) {
	c := startCluster(t, Config{})
	c.put(1, "key", testValue)
	disk := c.cutPower(1)
	c.cutLink(1, 2)
	c.startNode(1, disk)
	c.waitUntil("the node votes", func() bool { return c.canVote(1) })
}

func TestHolderThatFallsSilentAfterItsHelloIsReportedAsAbsent(t *testing.T) {
	c := startCluster(t, Config{})
	disk := c.cutPower(1)
	c.cutLink(2, 3)
	c.world.HoldMessages(func(from, _ string, message wire.Message) bool {
		_, isHello := message.(*wire.PeerHello)
		return from == getAddress(2) && !isHello
	})
	c.startNode(1, disk)
	c.nodes[1].replica.ConfirmDisk()
	c.waitUntil("the hello", c.nodes[1].replica.node.Peers.Find(2).IsOpen)
	c.nodes[2].process.Pause()
	c.world.RunFor(time.Minute)
	require.Equal(t, []wire.DiskWait{{Epoch: 1, AbsentNodes: []ring.NodeID{2}}}, c.nodes[1].replica.ListDiskWaits())
}

func TestHolderThatReceivesNothingIsAlwaysReportedAsAbsent(t *testing.T) {
	c := startCluster(t, Config{})
	c.world.Block(getAddress(1), getAddress(2))
	c.world.Block(getAddress(3), getAddress(2))
	c.startNode(1, c.cutPower(1))
	c.nodes[1].replica.ConfirmDisk()
	c.world.RunFor(5 * time.Second)
	for range 1000 {
		c.world.RunFor(20 * time.Millisecond)
		require.Equal(t, []wire.DiskWait{{Epoch: 1, AbsentNodes: []ring.NodeID{2}}}, c.nodes[1].replica.ListDiskWaits())
	}
}

func TestRestartedNodeDoesNotWaitForAHolderThatARecoveryHasAbandoned(t *testing.T) {
	c := startCluster(t, Config{})
	c.cutPower(3)
	c.startNode(1, c.cutPower(1))
	c.nodes[1].replica.ConfirmDisk()
	c.world.RunFor(10 * time.Second)
	require.False(t, c.canVote(1))
	recovered := *c.ring
	recovered.Nodes = slices.Clone(recovered.Nodes)
	recovered.FindNode(3).DiskID = ring.RetiredDiskID
	c.ring = &recovered
	c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2}, Previous: []ring.NodeID{1, 2, 3}})
	c.waitUntilCaughtUp(1, 2)
}

// A copy of node 1 pulls node 2, and waits for node 3. The original then reaches node 2 again.
func TestHolderRefusesTheOriginalOnceACopyHasPulledIt(t *testing.T) {
	c := startCluster(t, Config{})
	c.put(1, "key", testValue)
	c.world.RunFor(time.Second)
	original := c.cutPower(1).Clone()
	c.cutPower(3)
	c.startNode(1, original.Clone())
	c.nodes[1].replica.ConfirmDisk()
	c.waitUntil("the pull of node 2", func() bool { return len(c.nodes[1].replica.node.Ranges[0].PulledHolders) == 1 })
	c.cutPower(1)
	c.startNode(1, original)
	c.waitUntil("the refusal of the original", func() bool { return c.nodes[1].invalidated != nil })
}

// Nodes 1 and 3 save a write, and 1 loses it. Node 4 replaces 3, and gets the write only after node 1 has pulled it.
func TestRestartedNodePullsTheIncomingVoterAgainIfItMissedTheOutgoingOne(t *testing.T) {
	c := startCluster(t, Config{})
	generation := c.put(1, "key", []byte("old"))
	c.nodes[4].replica.ConfirmDisk()
	c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2, 3}, Learners: []ring.NodeID{4}, Joining: 4})
	c.waitUntilCaughtUp(1, 2, 3, 4)
	c.world.RunFor(time.Second)
	setCutLinks := func(links ...[2]ring.NodeID) {
		c.world.Heal()
		for _, link := range links {
			c.cutLink(link[0], link[1])
		}
	}
	setCutLinks([2]ring.NodeID{1, 2}, [2]ring.NodeID{1, 4}, [2]ring.NodeID{3, 2}, [2]ring.NodeID{3, 4})
	backup := c.nodes[1].disk.Clone()
	require.Equal(t, wire.StatusOK, c.write(3, "key", generation, 2, []byte("new")))
	c.cutPower(1)
	for id := ring.NodeID(2); id <= 4; id++ {
		c.nodes[id].process.ResetConnections("")
	}
	c.changeRange(ring.Range{Epoch: 3, Voters: []ring.NodeID{1, 2, 4}, Previous: []ring.NodeID{1, 2, 3}})
	setCutLinks([2]ring.NodeID{1, 3}, [2]ring.NodeID{3, 2}, [2]ring.NodeID{3, 4})
	backup.Crash(0)
	c.startNode(1, backup)
	c.nodes[1].replica.ConfirmDisk()
	c.waitUntil("the pulls of nodes 2 and 4", func() bool { return len(c.nodes[1].replica.node.Ranges[0].PulledHolders) == 2 })

	setCutLinks([2]ring.NodeID{1, 2}, [2]ring.NodeID{1, 3}, [2]ring.NodeID{1, 4}, [2]ring.NodeID{3, 2})
	c.waitUntilCaughtUp(4)
	c.changeRange(ring.Range{Epoch: 4, Voters: []ring.NodeID{1, 2, 4}})
	require.False(t, c.canVote(1))
	setCutLinks([2]ring.NodeID{1, 3})
	c.waitUntil("the node votes", func() bool { return c.canVote(1) })
	held, _ := c.nodes[1].store.Get("key")
	require.EqualValues(t, 2, held.GetNewest().Version.Counter)
}

// The paused process is the snapshot of a virtual machine. A second one on a copy of its disk stands for the time after that snapshot.
func TestNodeRestoredWithItsMemoryLooksPausedUntilAWitnessReturns(t *testing.T) {
	c := startCluster(t, Config{})
	generation := c.put(1, "key", []byte("old"))
	c.world.RunFor(time.Second)
	restored := c.nodes[1]
	restored.process.Pause()
	c.cutLink(1, 2)
	c.world.Partition([]string{getAddress(3)}, []string{getAddress(1), getAddress(2), "continuation:1"})
	c.trustsDisks = true
	disk := restored.disk.Clone()
	disk.Crash(0)
	c.startNodeAt(1, "continuation:1", disk)
	c.nodes[1].replica.ConfirmDisk()
	c.world.RunFor(10 * time.Second)
	require.Equal(t, wire.StatusOK, c.write(2, "key", generation, 2, []byte("new")))
	c.cutPower(1)
	witnessDisk := c.cutPower(2)
	for _, n := range []*testNode{restored, c.nodes[3]} {
		n.process.ResetConnections("")
	}
	c.nodes[1] = restored
	c.world.Heal()
	restored.process.Resume()
	c.world.RunFor(10 * time.Second)
	require.True(t, c.runBarrier(1))
	require.EqualValues(t, 1, c.getSaved(1, "key").Version.Counter)

	c.startNode(2, witnessDisk)
	c.waitUntil("the detection of the rollback", func() bool { return restored.invalidated != nil })
}
