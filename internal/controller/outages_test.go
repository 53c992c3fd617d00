package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// restartLeaders restarts the leader at every third of testReplaceAfter, for duration.
func (c *testCluster) restartLeaders(duration time.Duration) {
	for deadline := c.world.Now() + duration; c.world.Now() < deadline; {
		leader := c.getLeader()
		leader.process.Kill()
		c.world.RunFor(time.Second)
		leader.start()
		c.world.RunFor(min(testReplaceAfter/3, deadline-c.world.Now()))
	}
}

func TestNewLeaderContinuesTheReplacementTimer(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 7)
		dead := c.listFollowers()[0]
		dead.crash()
		c.restartLeaders(testReplaceAfter - 10*time.Second)
		require.Equal(t, ring.NodeDown, c.getState(dead))

		// A return starts the timer again.
		dead.start()
		c.waitUntilHealthy(15 * time.Second)
		c.world.RunFor(time.Second)
		dead.crash()
		c.restartLeaders(testReplaceAfter - 10*time.Second)
		require.Equal(t, ring.NodeDown, c.getState(dead))
		c.restartLeaders(30 * time.Second)
		require.Equal(t, ring.NodeReplaced, c.getState(dead))
	})
}

func TestSparesVoteForNodeWhoseDiskStaysFull(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 6)
		full := c.listFollowers()[0]
		slotCount := c.countVotingSlots(full)
		isDegraded := func(current ring.Range) bool { return len(current.Voters) < ring.ReplicaCount }
		full.isDiskFull = true
		c.restartLeaders(testReplaceAfter - 10*time.Second)
		require.True(t, slices.ContainsFunc(c.newest.Ranges, isDegraded))
		// The cleaner frees a little, which is not enough to catch up.
		full.isDiskFull, full.isCopyStalled = false, true
		c.world.RunFor(3 * time.Second)
		full.isDiskFull, full.isCopyStalled = true, false
		c.restartLeaders(30 * time.Second)
		c.world.RunFor(5 * time.Second)
		require.False(t, slices.ContainsFunc(c.newest.Ranges, isDegraded))
		require.Zero(t, c.countVotingSlots(full))

		full.isDiskFull = false
		c.waitUntilHealthy(10 * time.Second)
		require.Equal(t, slotCount, c.countVotingSlots(full))
	})
}

func TestSparesVoteForNodeWhoseIndexStaysFull(t *testing.T) {
	c := startHealthyCluster(t, 1, 6)
	c.nodes[1].isIndexFull = true
	c.world.RunFor(2 * testReplaceAfter)
	require.Zero(t, c.countVotingSlots(c.nodes[1]))
	for _, current := range c.newest.Ranges {
		require.Len(t, current.Voters, ring.ReplicaCount, "a range lacks a voter")
	}
}

// Each of 6 nodes holds half of the slots, at one byte of its index for each, and a spare holds two thirds.
func TestSpareForAFullIndexDeletesItsCopyBeforeItFills(t *testing.T) {
	c := startHealthyCluster(t, 1, 6)
	countDegradedRanges := func(ownPercent int64, duration time.Duration) (count int) {
		for _, node := range c.nodes {
			node.indexLimitBytes = ring.SlotCount / 2 * 100 / ownPercent
		}
		c.world.RunFor(duration)
		for _, current := range c.newest.Ranges {
			if len(current.Voters) < ring.ReplicaCount {
				require.Subset(t, current.Target, current.Learners, "a spare keeps a copy")
				count++
			}
		}
		return count
	}
	c.nodes[1].isIndexFull = true
	require.Equal(t, 3, countDegradedRanges(70, 2*testReplaceAfter), "a copy would take a spare to 93%")
	require.Zero(t, countDegradedRanges(55, 10*time.Second))
	require.Zero(t, countDegradedRanges(70, 10*time.Second))
	require.Equal(t, 3, countDegradedRanges(73, 10*time.Second))
	c.requireUnchangedRing(2 * testReplaceAfter)
	c.nodes[1].isIndexFull = false
	c.waitUntilHealthy(10 * time.Second)
}

// findUnrelatedNode returns a node that shares no range with node.
func (c *testCluster) findUnrelatedNode(node *testNode) *testNode {
	return c.listNodes(func(other *testNode) bool {
		return !slices.ContainsFunc(c.newest.Ranges, func(current ring.Range) bool {
			return current.HasVoter(node.controller.identity.GetNodeID()) && current.HasVoter(other.controller.identity.GetNodeID())
		})
	})[0]
}

// No range needs the intact disk, which therefore does not keep the empty one from taking its ID.
func TestEmptyNodeWaitsForMemberWhoseAddressItHasTaken(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 7)
		before, intact := c.newest, c.nodes[1+seed%6]
		wiped := c.findUnrelatedNode(intact)
		wiped.crash()
		intact.crash()
		wiped.wipeDisk()
		wiped.address, intact.address = intact.address, wiped.address
		// The session of a machine that has lost power lasts for two heartbeat intervals.
		c.world.RunFor(2 * time.Second)
		wiped.start()
		c.world.RunFor(testReplaceAfter / 3)
		c.repeatCommand(statusCommand, 5*time.Second, func(reply wire.CommandReply) bool {
			return strings.Contains(strings.Join(reply.Cluster.Problems, "\n"), "may have exchanged addresses with "+intact.address)
		})
		intact.start()
		c.requireSameNodes(before, c.listNodes(func(node *testNode) bool { return node != wiped }))
		require.Len(t, c.newest.Nodes, len(c.nodes))
	})
}

func TestEmptyNodeWaitsNoLongerThanReplaceAfter(t *testing.T) {
	c := startHealthyCluster(t, 1, 7)
	wiped := c.nodes[1]
	stopped := c.findUnrelatedNode(wiped)
	c.repeatUntilDone(wire.Command{Action: wire.ActionStartMaintenance, Address: stopped.address})
	stopped.crash()
	unmountVolumes([]*testNode{wiped})
	c.world.RunFor(testReplaceAfter + 10*time.Second)
	require.NotNil(t, c.newest.FindNodeByDisk(wiped.disk.id))
	require.NotZero(t, c.countVotingSlots(wiped))
}

func TestEmptyNodeDoesNotWaitIfItsRangeLacksQuorum(t *testing.T) {
	c := startHealthyCluster(t, 1, 7)
	wiped := c.nodes[1]
	id := wiped.controller.identity.GetNodeID()
	wiped.crash()
	wiped.wipeDisk()
	c.world.RunFor(10 * time.Second)
	degraded := c.newest.Ranges[slices.IndexFunc(c.newest.Ranges, func(current ring.Range) bool { return slices.Contains(current.Target, id) })]
	for _, node := range c.nodes {
		node.isDiskFull = node != wiped && !degraded.HasVoter(node.controller.identity.GetNodeID())
	}
	c.listNodes(func(node *testNode) bool { return node.controller.identity.GetNodeID() == degraded.Voters[0] })[0].crash()
	wiped.start()
	c.world.RunFor(15 * time.Second)
	require.True(t, c.newest.FindRange(degraded.First).HasVoter(id))
}
