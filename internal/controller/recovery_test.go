package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

var recoverCommand = wire.Command{Action: wire.ActionRecover}

// recoverThrough repeats a recovery at node until it is done.
func (c *testCluster) recoverThrough(node *testNode) (reply wire.CommandReply) {
	c.t.Helper()
	for command, deadline := recoverCommand, c.world.Now()+time.Minute; !reply.IsDone; c.world.RunFor(100 * time.Millisecond) {
		require.Less(c.t, c.world.Now(), deadline, reply.Message)
		if reply = c.sendAttempt(node, command); reply.Token != (wire.CommandToken{}) {
			command.Token = reply.Token
		}
	}
	return reply
}

// requireSeparated checks that each of nodes has stopped, and still has its disk ID and a ring of group.
func (c *testCluster) requireSeparated(nodes []*testNode, group uint64) {
	c.t.Helper()
	for _, node := range nodes {
		require.ErrorIs(c.t, node.failure, ErrSeparated, node.address)
		require.Zero(c.t, node.invalidationCount)
		require.Equal(c.t, group, placement.GetGroup(node.GetRing().Version))
		require.NotNil(c.t, node.GetRing().FindNodeByDisk(node.disk.id))
	}
}

// replaceSeparatedDisks starts each node that a recovery has stopped with an empty directory.
func (c *testCluster) replaceSeparatedDisks() {
	for _, node := range c.listNodes(func(node *testNode) bool { return node.failure != nil }) {
		require.ErrorIs(c.t, node.failure, ErrSeparated)
		node.wipeDisk()
		node.start()
	}
}

func TestGroupWithLeaderOutlivesRecoveryOfMinority(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 5)
		minority, majority := c.nodes[:1+seed%2], c.nodes[1+seed%2:]
		c.world.Partition(listAddresses(minority), listAddresses(majority))
		c.world.RunFor(20 * time.Second)
		require.True(t, c.sendCommand(majority[0], wire.Command{Action: wire.ActionRetireWriter, Name: "zone"}).IsDone)
		reply := c.recoverThrough(minority[0])
		require.Contains(t, listAddresses(minority), reply.RestartAddress)
		require.Equal(t, listAddresses(majority), reply.AbandonedAddresses)
		c.world.Heal()
		c.world.RunFor(15 * time.Second)
		for _, node := range majority {
			require.NoError(t, node.failure)
			require.Zero(t, placement.GetGroup(node.GetRing().Version))
		}
		c.requireSeparated(minority, placement.GetGroup(c.newest.Version))

		// A supervisor's restart does not bring the recovered side back.
		c.world.Partition(listAddresses(minority), listAddresses(majority))
		minority[0].start()
		c.world.RunFor(time.Millisecond)
		require.ErrorIs(t, minority[0].failure, ErrSeparated)
		minority[0].isDiskTrusted = true
		minority[0].start()
		c.world.RunFor(time.Second)
		require.NoError(t, minority[0].failure)
		c.world.Heal()
		c.world.RunFor(15 * time.Second)
		c.replaceSeparatedDisks()
		c.world.RunFor(10 * time.Second)
		if len(minority) >= ring.QuorumSize {
			require.NotEmpty(t, c.recoverThrough(majority[0]).Recovered, "the minority had the quorum of a range")
		}
		require.Len(t, c.waitUntilHealthy(30*time.Second).Nodes, 5)
		require.Equal(t, wire.StatusFenced, c.runCommand(wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}).Status)
	})
}

func TestRecoveryOfMostMembersOutlivesEarlierGroup(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 9)
		cutOff := append(c.listFollowers()[:2], c.getLeader())
		others := c.listNodes(func(node *testNode) bool { return !slices.Contains(cutOff, node) })
		c.world.Partition(listAddresses(cutOff), listAddresses(others))
		c.world.RunFor(20 * time.Second)
		c.recoverThrough(others[0])
		c.world.Heal()
		c.world.RunFor(30 * time.Second)
		c.requireSeparated(cutOff, 0)
		require.Equal(t, others, c.listNodes((*testNode).isRunning))
	})
}

func TestOnlyOneOfTwoRecoveriesGoesOn(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 5)
		left, right := c.nodes[:2], c.nodes[2:4]
		c.world.Partition(listAddresses(left), listAddresses(right))
		c.nodes[4].crash()
		c.world.RunFor(20 * time.Second)
		c.recoverThrough(left[0])
		c.recoverThrough(right[0])
		c.world.RunFor(10 * time.Second)
		group := placement.GetGroup(right[0].GetRing().Version)
		c.world.Heal()
		c.world.RunFor(20 * time.Second)
		c.requireSeparated(right, group)
		require.Equal(t, left, c.listNodes((*testNode).isRunning))
		require.Contains(t, left, c.getLeader())
	})
}

func TestRecoveryRefusesToAbandonRunningNode(t *testing.T) {
	c := startHealthyCluster(t, 1, 5)
	c.world.Partition(listAddresses(c.nodes[:1]), listAddresses(c.nodes[1:]))
	c.world.RunFor(20 * time.Second)
	command := recoverCommand
	command.RunningNodes = append(command.RunningNodes, c.nodes[3].controller.identity.Node)
	reply := c.sendCommand(c.nodes[0], command)
	require.Equal(t, wire.StatusInvalid, reply.Status)
	require.Contains(t, reply.Message, c.nodes[3].address+" is not lost")
	require.False(t, c.nodes[0].controller.hasNewGroup())
}

func TestDryRunWithoutLeaderListsWhatRecoveryDoes(t *testing.T) {
	c := startHealthyCluster(t, 1, 5)
	for _, node := range c.nodes[1:] {
		node.crash()
	}
	c.world.RunFor(20 * time.Second)
	listed := c.sendCommand(c.nodes[0], wire.Command{Action: wire.ActionRecover, IsDryRun: true})
	require.NotEmpty(t, listed.Recovered)
	require.False(t, listed.IsApplied || c.nodes[0].controller.hasNewGroup())
	listed.IsApplied = true
	applied := c.recoverThrough(c.nodes[0])
	applied.RequestID = listed.RequestID
	require.Equal(t, listed, applied)
}

// The request with the token is delayed past the end of its command.
func TestUnusedRecoveryTokenExpires(t *testing.T) {
	for name, losesController := range map[string]bool{"ranges": false, "controller": true} {
		t.Run(name, func(t *testing.T) {
			c := startHealthyCluster(t, 1, 12)
			for _, node := range c.listNodes(func(node *testNode) bool { return (node.controller.replica != nil) == losesController }) {
				node.crash()
			}
			c.world.RunFor(20 * time.Second)
			command, receiver := recoverCommand, c.chooseRunningNode()
			first := c.sendAttempt(receiver, command)
			require.NotZero(t, first.Token)
			c.world.RunFor(first.TokenLifetime)
			command.Token = first.Token
			require.False(t, c.sendAttempt(receiver, command).IsApplied)
			c.world.RunFor(5 * time.Second)
			require.EqualValues(t, 1, c.newest.Incarnation)
		})
	}
}

func TestUnmountedVolumeIsKeptAfterRecovery(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	var volumes []testDisk
	for _, node := range c.nodes[1:] {
		node.crash()
		volumes = append(volumes, node.disk)
		node.wipeDisk()
	}
	for _, node := range c.nodes[1:] {
		node.start()
	}
	c.recoverThrough(c.nodes[0])
	c.waitUntilHealthy(10 * time.Second)
	c.nodes[1].crash()
	c.nodes[1].durableDisk = volumes[0]
	c.nodes[1].start()
	c.world.RunFor(10 * time.Second)
	c.requireSeparated(c.nodes[1:2], 0)
}

func TestRecoveryWithoutReplicaKeepsFormatVersion(t *testing.T) {
	c := startHealthyCluster(t, 1, 8)
	for _, node := range append(c.listFollowers(), c.getLeader()) {
		node.crash()
	}
	reply := c.sendCommand(c.chooseRunningNode(), statusCommand)
	require.Empty(t, reply.Cluster.Leader)
	c.recoverThrough(c.chooseRunningNode())
	require.EqualValues(t, wire.FormatVersion, c.getLeader().controller.replica.state.FormatVersion)
}

// The nodes hold the same fence for a name that has closed as for one whose successor got the next epoch.
// reopenAfterRecoveryWithoutReplica closes a name, loses every replica, and returns the reply to an open that expects the closed epoch.
// Without keepsHistory, the nodes lack the close, as they do if it preceded the upgrade or maxWriterHistoryBytes of later changes.
func reopenAfterRecoveryWithoutReplica(t *testing.T, keepsHistory bool) wire.CommandReply {
	t.Helper()
	c := startHealthyCluster(t, 1, 8)
	epoch := c.openWriter("zone")
	c.repeatUntilDone(wire.Command{Action: wire.ActionCloseWriter, Writer: record.Writer{Name: "zone", Epoch: epoch}})
	for _, node := range append(c.listFollowers(), c.getLeader()) {
		node.crash()
	}
	if c.world.RunFor(time.Second); !keepsHistory {
		for _, node := range c.listNodes((*testNode).isRunning) {
			node.controller.history = writerHistory{store: node}
		}
	}
	require.True(t, c.recoverThrough(c.chooseRunningNode()).LosesWriters)
	change := &writerChange{Name: "zone", OpenID: 1, ExpectedEpoch: &epoch, NodeFence: epoch + 1}
	return c.getLeader().controller.replica.state.clone().applyWriterOpen(change)
}

func TestRecentlyStoppedWriterReopensAfterRecoveryWithoutReplica(t *testing.T) {
	require.True(t, reopenAfterRecoveryWithoutReplica(t, true).IsDone)
}

func TestStoppedWriterReopensAfterRecoveryWithoutReplica(t *testing.T) {
	reply := reopenAfterRecoveryWithoutReplica(t, false)
	knownissue.Expect(t, "refused the stopped writer", func(t require.TestingT) { require.True(t, reply.IsDone, "refused the stopped writer") })
}
