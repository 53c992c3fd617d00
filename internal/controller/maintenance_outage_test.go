package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func (c *testCluster) getMemberID(node *testNode) ring.NodeID {
	return c.getLeaderPlacement().Ring.FindNodeByAddress(node.address).ID
}

// requireTurns ends the maintenance of each of waiting once it is safe to stop.
func (c *testCluster) requireTurns(waiting []ring.NodeID) {
	for len(waiting) > 0 {
		safe := c.findSafeNode(waiting, 3*testReplaceAfter)
		require.NotZero(c.t, safe, "none of the nodes %v is safe to stop", waiting)
		c.repeatUntilDone(c.newMaintenanceCommand(safe, false))
		waiting = slices.DeleteFunc(waiting, func(id ring.NodeID) bool { return id == safe })
	}
}

// findNodeBetween returns a follower, and two nodes that share a range with it but none with each other.
// One is adjacent to it, so the two share a range once it is replaced.
func (c *testCluster) findNodeBetween() (between *testNode, neighbors []ring.NodeID) {
	current := c.getLeaderPlacement().Ring
	between = c.findRunningFollower()
	id := c.getMemberID(between)
	for _, first := range current.Nodes {
		for _, second := range current.Nodes {
			if shareRange(current, first.ID, id) && shareRange(current, second.ID, id) && !shareRange(current, first.ID, second.ID) &&
				countSharedRanges(current, first.ID, id)+countSharedRanges(current, second.ID, id) == 3 {
				neighbors = []ring.NodeID{first.ID, second.ID}
			}
		}
	}
	return between, neighbors
}

func countSharedRanges(current *ring.Ring, first, second ring.NodeID) (rangeCount int) {
	for _, other := range current.Ranges {
		if other.HasVoter(first) && other.HasVoter(second) {
			rangeCount++
		}
	}
	return rangeCount
}

// Node i is in rack i % 3, and the third rack is down.
func TestMaintenanceCommandsTakeTurnsInARackOutage(t *testing.T) {
	for nodeCount, indexes := range map[int][]int{6: {0, 3}, 9: {0, 1, 3, 4}} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				c := newTestCluster(t, seed, 0)
				for index := range nodeCount {
					node := c.addNode()
					node.rack, node.indexLimitBytes, node.diskBytes, node.isAccepting = fmt.Sprint("rack", index%3), ampleBytes, ampleBytes, true
					node.start()
				}
				c.repeatUntilDone(c.newInitCommand())
				c.world.RunFor(5 * time.Second)
				c.waitUntilHealthy(time.Second)
				for _, node := range c.listRackNodes("rack2") {
					node.crash()
				}
				c.world.RunFor(2 * testReplaceAfter)
				var waiting []ring.NodeID
				for _, index := range indexes {
					waiting = append(waiting, c.getMemberID(c.nodes[index]))
				}
				c.startMaintenanceTogether(waiting)
				// The placement settles before any maintenance ends.
				c.world.RunFor(testReplaceAfter)
				c.requireTurns(waiting)
			})
		})
	}
}

func TestMaintenanceCommandsTakeTurnsBesideAnUndetectedFailure(t *testing.T) {
	c := startHealthyCluster(t, 1, 7)
	dead, waiting := c.findNodeBetween()
	dead.process.Kill()
	c.world.RunFor(50 * time.Millisecond)
	c.startMaintenanceTogether(waiting)
	safe := c.findSafeNode(waiting, 3*testReplaceAfter)
	c.repeatUntilDone(c.newMaintenanceCommand(waiting[0], false))
	c.requireTurns(waiting[1:])
	require.NotZero(t, safe, "no command is done")
}

func TestMaintenanceCommandsOfADeadNodeAndItsNeighborTakeTurns(t *testing.T) {
	for stoppedIndex := range 2 {
		t.Run(fmt.Sprint("stop of command ", stoppedIndex), func(t *testing.T) {
			c := startHealthyCluster(t, 1, 7)
			dead, neighbors := c.findNodeBetween()
			waiting := []ring.NodeID{neighbors[0], c.getMemberID(dead)}
			dead.process.Kill()
			c.world.RunFor(5 * time.Second)
			require.Zero(t, c.findSafeNode(waiting[:1], time.Second))
			safe := c.findSafeNode(waiting, 3*testReplaceAfter)
			c.repeatUntilDone(c.newMaintenanceCommand(waiting[stoppedIndex], false))
			c.requireTurns([]ring.NodeID{waiting[1-stoppedIndex]})
			require.NotZero(t, safe, "no command is done")
		})
	}
}

// The learner replica stands for one that catches up only after its node was called safe to stop.
func TestLearnerReplicaOfAStoppingNodeIsNotPromoted(t *testing.T) {
	c := startHealthyCluster(t, 1, 7)
	stopping := c.listNodes(func(node *testNode) bool { return !node.hasReplica() })[0]
	id := c.getMemberID(stopping)
	c.repeatUntilDone(c.newMaintenanceCommand(id, true))
	leader, term := c.getLeader().controller.getLeader(), c.getLeader().getProbe().GetLeaderTerm()
	learner := placement.Replica{ID: leader.GetSessions().FindNode(id).GetHeartbeat().ReplicaID, Node: id, IsLearner: true}
	require.NoError(t, term.ProposeMembershipChange(learner, false))
	require.True(t, c.world.RunUntil(time.Second, func() bool {
		return slices.Contains(term.GetState().Replicas, learner)
	}))
	blocker := leader.FindStopBlocker(id)
	isVoting := func() bool {
		return slices.Contains(placement.ListVotingNodes(term.GetState().Replicas), id)
	}
	require.False(t, c.world.RunUntil(10*time.Second, isVoting), "the replica was promoted")
	require.NotEmpty(t, blocker, "a node with a learner replica is safe to stop")
	c.repeatUntilDone(c.newMaintenanceCommand(id, true))
	c.repeatUntilDone(c.newMaintenanceCommand(id, false))
	c.waitUntilHealthy(5 * time.Second)
}

func TestLearnerReplicaReturnsAfterTheMaintenanceOfItsNode(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 5)
		wiped := c.findRunningFollower()
		id, term := c.getMemberID(wiped), c.getLeader().getProbe().GetLeaderTerm()
		token := c.sendAttempt(c.getLeader(), c.newMaintenanceCommand(id, true)).Token
		wiped.crash()
		wiped.wipeDisk()
		wiped.start()
		require.True(t, c.world.RunUntil(time.Minute, func() bool {
			return slices.ContainsFunc(term.GetState().Replicas, func(replica placement.Replica) bool { return replica.IsLearner })
		}))
		command := c.newMaintenanceCommand(id, true)
		command.Token = token
		c.sendAttempt(c.getLeader(), command)
		c.requireTurns([]ring.NodeID{id})
		c.waitUntilHealthy(time.Minute)
	})
}

func TestQueuedNodeIsASpareForAControllerReplica(t *testing.T) {
	c := startHealthyCluster(t, 1, 6)
	queued := c.getMemberID(c.listNodes(func(node *testNode) bool { return !node.hasReplica() })[0])
	ranges := c.getLeaderPlacement().Ring.Ranges
	shared := ranges[slices.IndexFunc(ranges, func(current ring.Range) bool { return current.HasVoter(queued) })]
	stopping := placement.FilterIDs(shared.Voters, func(id ring.NodeID) bool { return id != queued })[0]
	c.repeatUntilDone(c.newMaintenanceCommand(stopping, true))
	c.runCommand(c.newMaintenanceCommand(queued, true))
	leader := c.getLeader().controller.getLeader()
	require.True(t, c.getLeader().getProbe().GetLeaderTerm().GetPlacement().Members[queued].IsQueued)
	spares := leader.ListSpares()
	require.Len(t, spares, 1)
	require.Equal(t, queued, spares[0].Node)
}
