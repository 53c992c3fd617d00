package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func (c *testCluster) listVotersOfARangeWithoutTheLeader() []*testNode {
	leaderID := c.getLeader().controller.identity.GetNodeID()
	current := c.newest.Ranges[slices.IndexFunc(c.newest.Ranges, func(current ring.Range) bool { return !current.HasVoter(leaderID) })]
	return c.listNodes(func(node *testNode) bool { return current.HasVoter(node.controller.identity.GetNodeID()) })
}

// startClusterWithTwoVoters returns the two voters of a range, which do not lead. No copy ever ends.
func startClusterWithTwoVoters(t *testing.T) (c *testCluster, last, other *testNode) {
	c = startHealthyCluster(t, 1, 12)
	voters := c.listVotersOfARangeWithoutTheLeader()
	voters[0].process.Kill()
	c.world.RunFor(35 * time.Second)
	for _, node := range c.nodes {
		node.isCopyStalled = true
	}
	return c, voters[1], voters[2]
}

// losesLeadershipAfterCut cuts the link between the leader and node, and reports whether another replica leads within timeout.
func (c *testCluster) losesLeadershipAfterCut(node *testNode, timeout time.Duration) bool {
	leader := c.getLeader()
	c.world.Partition([]string{leader.address}, []string{node.address})
	return c.world.RunUntil(timeout, func() bool { return leader.controller.getLeader() == nil })
}

func TestLeadershipMovesOnlyForARequiredVoterAndNotTwiceInAGracePeriod(t *testing.T) {
	c, last, other := startClusterWithTwoVoters(t)
	require.False(t, c.losesLeadershipAfterCut(c.listNodes(func(node *testNode) bool {
		return !node.hasReplica() && !slices.ContainsFunc(c.newest.Ranges, func(current ring.Range) bool {
			return len(current.Voters) < ring.ReplicaCount && slices.Contains(current.Target, node.controller.identity.GetNodeID())
		})
	})[0], 12*time.Second))
	c.world.Heal()
	other.process.Kill()
	require.True(t, c.losesLeadershipAfterCut(last, 12*time.Second))
	c.world.Heal()
	require.False(t, c.losesLeadershipAfterCut(last, 14*time.Second))
}

func TestLeadershipStaysIfNoReplicaReachesTheRequiredVoter(t *testing.T) {
	c, last, other := startClusterWithTwoVoters(t)
	last.process.Kill()
	other.process.Kill()
	c.world.RunFor(10 * time.Second)
	requestCounts := map[ring.NodeID]int{}
	c.world.OnSend = func(_, _ string, message wire.Message) {
		if request, isInspect := message.(*wire.Inspect); isInspect && request.ProbedNode != 0 {
			requestCounts[request.ProbedNode]++
		}
	}
	require.False(t, c.losesLeadershipAfterCut(last, 30*time.Second))
	requestCount, followerCount := requestCounts[last.controller.identity.GetNodeID()], len(c.listFollowers())
	require.InDelta(t, 10*followerCount, requestCount, 5*float64(followerCount))
	require.InDelta(t, requestCount, requestCounts[other.controller.identity.GetNodeID()], float64(followerCount))
}

func TestLeadershipMovesToNoNodeInMaintenanceForARequiredVoter(t *testing.T) {
	c, last, other := startClusterWithTwoVoters(t)
	for _, node := range c.listFollowers() {
		c.sendCommand(c.getLeader(), wire.Command{Action: wire.ActionStartMaintenance, Address: node.address})
	}
	other.process.Kill()
	require.False(t, c.losesLeadershipAfterCut(last, 20*time.Second))
}

func TestLeadershipStaysWhileTheOtherVoterCanBeCopied(t *testing.T) {
	c, last, _ := startClusterWithTwoVoters(t)
	require.False(t, c.losesLeadershipAfterCut(last, 20*time.Second))
}

func TestLeadershipStaysIfTheRequiredVoterIsConnectedButSendsNoHeartbeat(t *testing.T) {
	c, last, other := startClusterWithTwoVoters(t)
	c.world.HoldMessages(func(from, _ string, message wire.Message) bool {
		_, isHeartbeat := message.(*wire.Heartbeat)
		return isHeartbeat && from == last.address
	})
	other.process.Kill()
	require.False(t, c.losesLeadershipAfterCut(other, 30*time.Second))
}

func TestLeadershipStaysIfTheRequiredVoterHasReconnected(t *testing.T) {
	c := startHealthyCluster(t, 1, 12)
	voters := c.listVotersOfARangeWithoutTheLeader()
	voters[0].process.Kill()
	c.world.RunFor(6 * time.Second)
	startNodes(voters[0])
	c.waitUntilHealthy(30 * time.Second)
	leader := c.getLeader()
	voters[1].process.Kill()
	voters[2].process.Kill()
	require.False(t, c.world.RunUntil(30*time.Second, func() bool { return leader.controller.getLeader() == nil }))
}
