package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/health"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const testLag = 10 * time.Second

// lagCluster has 9 nodes. slow does not lead, shares a range with neighbor, and none with distant.
type lagCluster struct {
	*testCluster
	slow, neighbor, distant *testNode
}

func getNodeID(node *testNode) ring.NodeID { return node.controller.identity.GetNodeID() }

func startLagCluster(t *testing.T) *lagCluster {
	c := &lagCluster{testCluster: startHealthyCluster(t, 1, 9)}
	others := c.listNodes(func(node *testNode) bool { return node != c.getLeader() })
	c.slow = others[0]
	for _, node := range others[1:] {
		if slices.ContainsFunc(c.slow.disk.ring.Ranges, func(shared ring.Range) bool {
			return shared.HasVoter(getNodeID(c.slow)) && shared.HasVoter(getNodeID(node))
		}) {
			c.neighbor = node
		} else {
			c.distant = node
		}
	}
	return c
}

func (c *lagCluster) isDemotedWithin(node *testNode, timeout time.Duration) bool {
	return c.world.RunUntil(timeout, func() bool { return c.countVotingSlots(node) == 0 })
}

// measureTimeUntilVote returns the time until node votes again.
func (c *lagCluster) measureTimeUntilVote(node *testNode) time.Duration {
	start := c.world.Now()
	require.True(c.t, c.world.RunUntil(time.Hour, func() bool { return c.countVotingSlots(node) > 0 }))
	return c.world.Now() - start
}

func (c *testCluster) requireUnchangedRing(duration time.Duration) {
	version := c.getLeader().disk.ring.Version
	c.world.RunFor(duration)
	require.Equal(c.t, version, c.getLeader().disk.ring.Version, "ring version")
}

func TestLaggingVoterIsNamedAndNeverReplaced(t *testing.T) {
	c := startLagCluster(t)
	c.slow.lag = testLag
	require.False(t, c.isDemotedWithin(c.slow, 3*time.Second))
	require.True(t, c.isDemotedWithin(c.slow, 2*time.Second))
	c.world.RunFor(5 * time.Second)
	c.requireUnchangedRing(3 * testReplaceAfter)
	status := c.runCommand(wire.Command{Action: wire.ActionStatus}).Cluster
	require.Contains(t, fmt.Sprint(status.Problems), "node "+c.slow.address+" cannot keep up")
	for _, node := range status.Nodes {
		require.Equal(t, node.Address == c.slow.address, node.IsLagging, node.Address)
		require.Equal(t, ring.NodeUp, node.State)
	}
	for _, described := range status.Ranges {
		require.Len(t, described.Voters, ring.ReplicaCount)
	}
	require.Equal(t, c.slow.address, c.getLeader().controller.GetLaggingAddress())

	c.slow.lag = 0
	c.waitUntilHealthy(10 * time.Second)
	require.Empty(t, c.getLeader().controller.GetLaggingAddress())
}

func TestLagDemotesNoNodeUnlessItsNeighborsAreFaster(t *testing.T) {
	for name, prepare := range map[string]func(c *lagCluster){
		"a neighbor lags":                       func(c *lagCluster) { c.neighbor.lag = testLag },
		"the link between its neighbors stalls": func(c *lagCluster) { c.stallLinkBeside(c.slow) },
		"a neighbor nearly lags":                func(c *lagCluster) { c.slow.lag, c.neighbor.lag = 1200*time.Millisecond, 900*time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			c := startLagCluster(t)
			c.slow.lag = testLag
			prepare(c)
			c.requireUnchangedRing(time.Minute)
		})
	}
}

func TestLoadAndSlowNodesElsewhereDoNotProtectASlowNode(t *testing.T) {
	for name, prepare := range map[string]func(c *lagCluster){
		"a distant node lags":      func(c *lagCluster) { c.distant.lag = 2 * time.Second },
		"a neighbor is overloaded": func(c *lagCluster) { c.neighbor.isOverloaded = true },
		"every node is overloaded": func(c *lagCluster) {
			for _, node := range c.nodes {
				node.isOverloaded = true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLagCluster(t)
			c.slow.lag = testLag
			c.world.RunFor(time.Second)
			prepare(c)
			require.True(t, c.isDemotedWithin(c.slow, 5*time.Second))
			c.world.RunFor(5 * time.Second)
			c.requireThreeVoters()
		})
	}
}

func (c *testCluster) requireThreeVoters() {
	for _, described := range c.getLeader().disk.ring.Ranges {
		require.Len(c.t, described.Voters, ring.ReplicaCount)
	}
}

// stallLinkBeside makes the link between the two other voters of a range of node count as stalling, once node has reported.
func (c *lagCluster) stallLinkBeside(node *testNode) {
	c.world.RunFor(time.Second)
	ranges := node.disk.ring.Ranges
	voters := ranges[slices.IndexFunc(ranges, func(other ring.Range) bool { return other.HasVoter(getNodeID(node)) })].Voters
	voters = slices.DeleteFunc(slices.Clone(voters), func(id ring.NodeID) bool { return id == getNodeID(node) })
	reporter := c.listNodes(func(other *testNode) bool { return getNodeID(other) == voters[0] })[0]
	reporter.silentNeighbors = voters[1:2]
	reporter.controller.impairments.SetStallTime(voters[1], time.Minute)
}

func TestInterruptedLagDemotesNoNode(t *testing.T) {
	c := startLagCluster(t)
	for range 10 {
		c.slow.lag = testLag
		c.requireUnchangedRing(2 * time.Second)
		c.slow.lag = 0
		c.requireUnchangedRing(time.Second)
	}
}

func TestVoterFarBehindItsNeighborsIsDemotedBelowOneSecond(t *testing.T) {
	c := startLagCluster(t)
	c.slow.lag = health.MinRelativeLag
	c.requireUnchangedRing(10 * time.Second)
	c.slow.lag = 500 * time.Millisecond
	require.True(t, c.isDemotedWithin(c.slow, 5*time.Second))
	require.False(t, c.world.RunUntil(time.Minute, func() bool { return c.countVotingSlots(c.slow) > 0 }))
}

func TestOverloadedRangeOfTwoVotersGetsASpareUnlessAllAreOverloaded(t *testing.T) {
	c := startLagCluster(t)
	for _, node := range c.nodes {
		node.isOverloaded = true
	}
	c.slow.crash()
	c.world.RunFor(10 * time.Second)
	c.requireUnchangedRing(10 * time.Second)
	countDegradedRanges := func() int {
		return len(slices.DeleteFunc(slices.Clone(c.neighbor.disk.ring.Ranges), func(shared ring.Range) bool {
			return len(shared.Voters) == ring.ReplicaCount || !shared.HasVoter(getNodeID(c.neighbor))
		}))
	}
	require.Positive(t, countDegradedRanges())
	for _, node := range c.nodes {
		node.isOverloaded = node == c.neighbor
	}
	require.True(t, c.world.RunUntil(10*time.Second, func() bool { return countDegradedRanges() == 0 }))
}

// returnAsLearner lets slow lose its votes for silence, and return with a copy that never ends.
func (c *lagCluster) returnAsLearner(copyBytesPerSecond int64) {
	c.slow.process.Pause()
	require.True(c.t, c.isDemotedWithin(c.slow, 5*time.Second))
	c.world.RunFor(time.Second)
	c.slow.lag, c.slow.isCopyStalled = testLag, true
	c.world.OnSend = func(from, _ string, message wire.Message) {
		if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat && from == c.slow.address {
			for index := range heartbeat.Report.Ranges {
				heartbeat.Report.Ranges[index].CopiedBytes = int64(c.world.Now().Seconds() * float64(copyBytesPerSecond))
			}
		}
	}
	c.slow.process.Resume()
	require.True(c.t, c.world.RunUntil(time.Second, func() bool { return c.getState(c.slow) == ring.NodeUp }))
}

func (c *lagCluster) hasSpare() bool {
	return slices.ContainsFunc(c.getLeader().disk.ring.Ranges, func(shared ring.Range) bool {
		return slices.ContainsFunc(slices.Concat(shared.Voters, shared.Learners), func(id ring.NodeID) bool { return !slices.Contains(shared.Target, id) })
	})
}

func TestOnlyALearnerThatCopiesSlowlyGetsASpare(t *testing.T) {
	c := startLagCluster(t)
	c.returnAsLearner(4 << 20)
	require.False(t, c.world.RunUntil(30*time.Second, c.hasSpare))
	require.Empty(t, c.getLeader().controller.GetLaggingAddress())

	c = startLagCluster(t)
	c.returnAsLearner(400 << 10)
	require.True(t, c.world.RunUntil(5*time.Second, c.hasSpare))
	c.world.RunFor(10 * time.Second)
	require.Equal(t, c.slow.address, c.getLeader().controller.GetLaggingAddress())
	require.Contains(t, fmt.Sprint(c.runCommand(wire.Command{Action: wire.ActionStatus}).Cluster.Problems), "node "+c.slow.address+" cannot keep up")
	c.slow.lag, c.slow.isCopyStalled = 0, false
	c.waitUntilHealthy(5 * time.Second)
}

func TestRangeWithoutAQuorumDoesNotWaitForASlowLearner(t *testing.T) {
	c := startLagCluster(t)
	c.returnAsLearner(400 << 10)
	c.world.RunFor(500 * time.Millisecond)
	c.neighbor.crash()
	require.True(t, c.world.RunUntil(500*time.Millisecond, c.hasSpare))
}

func TestOnlyOneOfNineNodesIsDemotedForLag(t *testing.T) {
	c := startLagCluster(t)
	c.slow.lag = testLag
	require.True(t, c.isDemotedWithin(c.slow, 5*time.Second))
	c.slow.lag, c.distant.lag = 0, testLag
	require.False(t, c.isDemotedWithin(c.distant, 20*time.Second))
	require.True(t, c.isDemotedWithin(c.distant, 5*time.Second))
}

func TestEachDemotionForLagLastsTwiceAsLongUpToALimit(t *testing.T) {
	c := startLagCluster(t)
	runDemotion := func(expectedSeconds int) {
		c.slow.lag = testLag
		require.True(t, c.isDemotedWithin(c.slow, 10*time.Second))
		c.slow.lag = 0
		require.InDelta(t, expectedSeconds, c.measureTimeUntilVote(c.slow).Seconds(), 2)
		c.waitUntilHealthy(10 * time.Second)
	}
	for _, seconds := range []int{21, 42, 84, 168, 336, 336} {
		runDemotion(seconds)
	}
	c.world.RunFor(12 * time.Minute)
	runDemotion(21)
}

func TestDemotionForLagSurvivesANewLeaderAndARestart(t *testing.T) {
	c := startLagCluster(t)
	c.slow.lag = testLag
	require.True(t, c.isDemotedWithin(c.slow, 5*time.Second))
	c.world.RunFor(2 * time.Second)
	for _, node := range []*testNode{c.getLeader(), c.slow} {
		node.crash()
		require.False(t, c.world.RunUntil(5*time.Second, func() bool { return c.countVotingSlots(c.slow) > 0 }))
		node.start()
		require.False(t, c.world.RunUntil(time.Minute, func() bool { return c.countVotingSlots(c.slow) > 0 }))
	}
}

func TestNewLeaderContinuesTheHoldOfADemotedNode(t *testing.T) {
	c := startLagCluster(t)
	c.slow.lag = testLag
	require.True(t, c.isDemotedWithin(c.slow, 5*time.Second))
	c.slow.lag = 0
	c.world.RunFor(11 * time.Second)
	c.getLeader().crash()
	require.InDelta(t, 12, c.measureTimeUntilVote(c.slow).Seconds(), 2)
}

func TestNewLeaderCountsTheLagBeforeTheFirstReportOfANode(t *testing.T) {
	c := startLagCluster(t)
	previous := c.getLeader()
	c.slow.lag = testLag
	c.slow.process.Pause()
	previous.crash()
	require.True(t, c.world.RunUntil(5*time.Second, func() bool { return c.getLeader() != nil }))
	previous.start()
	c.world.RunFor(2 * time.Second)
	c.slow.process.Resume()
	require.True(t, c.world.RunUntil(1800*time.Millisecond, func() bool { return c.getLeader().controller.GetLaggingAddress() == c.slow.address }))
}

func TestClusterIsHealthyWithinThirtySecondsOfALagThatEndsJustBeforeItsDemotion(t *testing.T) {
	c := startLagCluster(t)
	c.slow.lag = testLag
	require.True(t, c.isDemotedWithin(c.slow, 5*time.Second))
	c.slow.lag = 0
	// The evidence of a lag can outlast it by twice DemoteAfter.
	c.waitUntilHealthy(24 * time.Second)
}

func TestLaggingNodeCanLeaveOrBeMaintained(t *testing.T) {
	for _, action := range []wire.Action{wire.ActionLeave, wire.ActionStartMaintenance} {
		c := startLagCluster(t)
		c.slow.lag = testLag
		require.True(t, c.isDemotedWithin(c.slow, 5*time.Second))
		c.repeatUntilDone(wire.Command{Action: action, Address: c.slow.address})
		require.Empty(t, c.getLeader().controller.GetLaggingAddress())
	}
}

func TestNeighborThatIsSilentAndAnswersProbesLosesItsVotesUntilThatEnds(t *testing.T) {
	c := startLagCluster(t)
	c.neighbor.silentNeighbors = []ring.NodeID{getNodeID(c.slow)}
	require.True(t, c.isDemotedWithin(c.slow, 15*time.Second))
	c.neighbor.silentNeighbors = nil
	require.InDelta(t, 21, c.measureTimeUntilVote(c.slow).Seconds(), 2)
	c.waitUntilHealthy(10 * time.Second)
}

func TestOccasionalSilenceOrResetsDemoteNoNode(t *testing.T) {
	c := startLagCluster(t)
	for range 20 {
		c.neighbor.silentNeighbors = []ring.NodeID{getNodeID(c.slow)}
		c.slow.process.ResetConnections(c.neighbor.address)
		c.requireUnchangedRing(time.Second)
		c.neighbor.silentNeighbors = nil
		c.requireUnchangedRing(3 * time.Second)
	}
}

func TestCrashedNeighborDoesNotCountAsStalling(t *testing.T) {
	c := startLagCluster(t)
	c.neighbor.silentNeighbors = []ring.NodeID{getNodeID(c.slow)}
	c.world.RunFor(2 * time.Second)
	c.slow.process.PowerOff()
	require.False(t, c.world.RunUntil(15*time.Second, func() bool { return len(c.neighbor.controller.getReport().StallingNodes) > 0 }))
}
