package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func (c *testCluster) getLeaderPlacement() *placement.Placement {
	require.True(c.t, c.world.RunUntil(time.Minute, c.hasLeader))
	return c.getLeader().getProbe().GetLeaderTerm().GetPlacement()
}

func (c *testCluster) findNode(id ring.NodeID) *testNode {
	return c.listNodes(func(node *testNode) bool { return c.getMemberID(node) == id })[0]
}

func (c *testCluster) newMaintenanceCommand(id ring.NodeID, isStart bool) wire.Command {
	command := wire.Command{Action: wire.ActionStopMaintenance, Address: c.getLeaderPlacement().Ring.FindNode(id).Address}
	if isStart {
		command.Action = wire.ActionStartMaintenance
	}
	return command
}

// findSafeNode repeats maintenance start for all of ids, and returns the first that is safe to stop, or zero after timeout.
func (c *testCluster) findSafeNode(ids []ring.NodeID, timeout time.Duration) ring.NodeID {
	for deadline := c.world.Now() + timeout; c.world.Now() < deadline; c.world.RunFor(500 * time.Millisecond) {
		for _, id := range ids {
			if c.runCommand(c.newMaintenanceCommand(id, true)).IsDone {
				return id
			}
		}
	}
	return 0
}

// startMaintenanceTogether sends the first request of each command to the leader at the same time.
func (c *testCluster) startMaintenanceTogether(ids []ring.NodeID) {
	token := c.sendAttempt(c.getLeader(), c.newMaintenanceCommand(ids[0], true)).Token
	for _, id := range ids {
		command := c.newMaintenanceCommand(id, true)
		command.Token = token
		c.startCommand(c.getLeader(), command, func(wire.CommandReply) {})
	}
	c.world.RunFor(time.Second)
}

// commitEntryOfEarlierRelease commits an entry without QueuedNodes, as a leader of an earlier release does before it answers a command.
func (c *testCluster) commitEntryOfEarlierRelease() {
	require.NoError(c.t, c.getLeader().getProbe().ProposeVerbatim(replicated.Entry{}))
	c.world.RunFor(time.Second)
}

func shareRange(current *ring.Ring, first, second ring.NodeID) bool {
	return slices.ContainsFunc(current.Ranges, func(other ring.Range) bool { return other.HasVoter(first) && other.HasVoter(second) })
}

func TestEntryOfAnEarlierReleaseEmptiesTheMaintenanceQueue(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	c.repeatUntilDone(c.newMaintenanceCommand(1, true))
	require.Zero(t, c.findSafeNode([]ring.NodeID{2}, 5*time.Second))
	c.openWriter("zone")
	require.Equal(t, []ring.NodeID{2}, placement.ListQueuedNodes(c.getLeaderPlacement().Members))
	c.commitEntryOfEarlierRelease()
	for _, node := range c.nodes {
		require.True(t, node.controller.member.GetState().Placement.Members[2].IsStopping(), "node 2 at the replica of %s", node.address)
	}
}

func TestMaintenanceCommandsTakeTurnsAfterARecovery(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	c.repeatUntilDone(c.newMaintenanceCommand(1, true))
	waiting := []ring.NodeID{2, 3}
	require.Zero(t, c.findSafeNode(waiting, 5*time.Second))
	c.recoverThrough(c.getLeader())
	c.repeatUntilDone(c.newMaintenanceCommand(1, false))
	safe := c.findSafeNode(waiting, time.Minute)
	c.repeatUntilDone(c.newMaintenanceCommand(2, false))
	c.repeatUntilDone(c.newMaintenanceCommand(3, true))
	require.NotZero(t, safe, "no command is done")
}

// The lost replicas may have called the waiting nodes safe to stop, so neither is queued again.
func TestMaintenanceCommandsTakeTurnsAfterTheLossOfMostControllerReplicas(t *testing.T) {
	c := startHealthyCluster(t, 1, 7)
	c.repeatUntilDone(c.newMaintenanceCommand(1, true))
	waiting := []ring.NodeID{2, 3}
	require.Zero(t, c.findSafeNode(waiting, 5*time.Second))
	lost := c.listNodes(func(node *testNode) bool { return c.getMemberID(node) > 3 })
	survivor := c.findNode(1)
	c.killNodes(lost...)
	c.recoverThrough(survivor)
	require.False(t, c.newest.Recovery.IsWriterTableExact())
	c.repeatUntilDone(c.newMaintenanceCommand(1, false))
	safe := c.findSafeNode(waiting, time.Minute)
	c.repeatUntilDone(c.newMaintenanceCommand(2, false))
	c.repeatUntilDone(c.newMaintenanceCommand(3, true))
	knownissue.Expect(t, "no command is done", func(t require.TestingT) { require.NotZero(t, safe, "no command is done") })
}

// The new group has one voter, so the node in maintenance gets no replica.
func TestRecoveryEndsIfTheOnlySpareIsInMaintenance(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	c.repeatUntilDone(c.newMaintenanceCommand(2, true))
	receiver := c.findNode(1)
	c.killNodes(c.findNode(3))
	c.recoverThrough(receiver)
	require.Len(t, c.getLeader().controller.member.GetState().Replicas, 1)
}

func TestMaintenanceCommandsOfControllerReplicasTakeTurns(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 12)
		current := c.getLeaderPlacement().Ring
		waiting := slices.Clone(current.Controllers)
		// Three that share no range go first, if the seed has them.
		for first := range waiting {
			apart := []ring.NodeID{waiting[first]}
			for _, id := range waiting[first+1:] {
				if !slices.ContainsFunc(apart, func(other ring.NodeID) bool { return shareRange(current, id, other) }) {
					apart = append(apart, id)
				}
			}
			if len(apart) >= 3 {
				waiting = apart
				break
			}
		}
		c.startMaintenanceTogether(waiting)
		for len(waiting) > 0 {
			safe := c.findSafeNode(waiting, 30*time.Second)
			require.NotZero(t, safe, "none of the nodes %v is safe to stop", waiting)
			c.repeatUntilDone(c.newMaintenanceCommand(safe, false))
			waiting = slices.DeleteFunc(waiting, func(id ring.NodeID) bool { return id == safe })
		}
		c.waitUntilHealthy(5 * time.Second)
	})
}

func TestMaintenanceCommandsTakeTurnsAfterTheDeadNodeBetweenThemHasLeft(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 7)
		current := c.getLeaderPlacement().Ring
		dead := current.FindNode(ring.NodeID(1 + seed%7))
		var waiting []ring.NodeID
		for _, first := range current.Nodes {
			for _, second := range current.Nodes {
				if shareRange(current, first.ID, dead.ID) && shareRange(current, second.ID, dead.ID) && !shareRange(current, first.ID, second.ID) {
					waiting = []ring.NodeID{first.ID, second.ID}
				}
			}
		}
		c.listNodes(func(node *testNode) bool { return node.address == dead.Address })[0].process.Kill()
		c.world.RunFor(5 * time.Second)
		require.Zero(t, c.findSafeNode(waiting, 2*time.Second))
		c.repeatCommand(wire.Command{Action: wire.ActionLeave, Address: dead.Address}, 30*time.Second, func(wire.CommandReply) bool { return true })
		for len(waiting) > 0 {
			safe := c.findSafeNode(waiting, time.Minute)
			require.NotZero(t, safe, "none of the nodes %v is safe to stop", waiting)
			c.repeatUntilDone(c.newMaintenanceCommand(safe, false))
			waiting = slices.DeleteFunc(waiting, func(id ring.NodeID) bool { return id == safe })
		}
	})
}
