package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// pauseUntilDemoted stops the process of node until it has lost its votes.
func (c *lagCluster) pauseUntilDemoted(node *testNode) {
	node.process.Pause()
	require.True(c.t, c.isDemotedWithin(node, 5*time.Second))
	c.world.RunFor(time.Second)
	node.process.Resume()
}

func TestEverySecondPauseDoublesTheHold(t *testing.T) {
	c := startLagCluster(t)
	runPause := func(expectedSeconds int) {
		c.pauseUntilDemoted(c.slow)
		require.InDelta(t, expectedSeconds, c.measureTimeUntilVote(c.slow).Seconds(), 2)
		c.waitUntilHealthy(10 * time.Second)
	}
	for _, seconds := range []int{0, 21, 21, 42, 42, 84} {
		runPause(seconds)
	}
	c.world.RunFor(6 * time.Minute)
	runPause(0)
	c.world.RunFor(time.Minute)
	runPause(0)
	for range 4 {
		c.world.RunFor(25 * time.Second)
		runPause(21)
	}
}

func TestStalledDiskIsPenalizedOnceForItsOutageAndItsLag(t *testing.T) {
	c := startLagCluster(t)
	for range 2 {
		c.slow.isDiskStalled, c.slow.lag = true, testLag
		c.world.RunFor(8 * time.Second)
		c.slow.resumeDisk()
		c.slow.lag = 0
		c.waitUntilHealthy(27 * time.Second)
	}
}

func TestRestartsCauseNoHold(t *testing.T) {
	c := startLagCluster(t)
	for range 3 {
		c.slow.crash()
		require.True(t, c.isDemotedWithin(c.slow, 5*time.Second))
		c.slow.start()
		c.waitUntilHealthy(5 * time.Second)
	}
}

func TestNodeWithoutASpareIsNeverHeld(t *testing.T) {
	c := &lagCluster{testCluster: startHealthyCluster(t, 1, 3)}
	c.slow = c.listNodes(func(node *testNode) bool { return node != c.getLeader() })[0]
	for range 3 {
		c.slow.isDiskStalled, c.slow.lag = true, testLag
		c.world.RunFor(8 * time.Second)
		c.slow.resumeDisk()
		c.world.RunFor(4 * time.Second)
		c.slow.lag = 0
		c.waitUntilHealthy(3 * time.Second)

		c.pauseUntilDemoted(c.slow)
		c.waitUntilHealthy(3 * time.Second)
	}
}

func TestHoldEndsWhenItsOnlySpareFails(t *testing.T) {
	c := &lagCluster{testCluster: startHealthyCluster(t, 1, 4)}
	followers := c.listNodes(func(node *testNode) bool { return node != c.getLeader() })
	followers[0].lag = testLag
	require.True(t, c.isDemotedWithin(followers[0], 5*time.Second))
	followers[0].lag = 0
	c.world.RunFor(2 * time.Second)
	followers[1].crash()
	require.Less(t, c.measureTimeUntilVote(followers[0]), 5*time.Second)
}

func TestAFifthOfTheNodesCanBeDemotedAtOnce(t *testing.T) {
	c := &lagCluster{testCluster: startHealthyCluster(t, 1, 20)}
	ranges := c.getLeader().disk.ring.Ranges
	var slow []*testNode
	for _, node := range c.listNodes(func(node *testNode) bool { return node != c.getLeader() }) {
		sharesRange := func(other *testNode) bool {
			return slices.ContainsFunc(ranges, func(shared ring.Range) bool {
				return shared.HasVoter(getNodeID(node)) && shared.HasVoter(getNodeID(other))
			})
		}
		if !slices.ContainsFunc(slow, sharesRange) {
			slow, node.lag = append(slow, node), testLag
		}
	}
	require.Greater(t, len(slow), 4)
	c.world.RunFor(10 * time.Second)
	c.requireUnchangedRing(time.Minute)
	c.requireThreeVoters()
	require.Len(t, c.listNodes(func(node *testNode) bool { return c.countVotingSlots(node) == 0 }), 4)
	for _, described := range c.getLeader().disk.ring.Ranges {
		for _, node := range slow {
			isSpare := !slices.Contains(described.Target, getNodeID(node)) && slices.Contains(placement.ListHolders(&described), getNodeID(node))
			require.False(t, isSpare, "the slow node %s is a spare", node.address)
		}
	}
}
