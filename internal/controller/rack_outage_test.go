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

// ampleBytes is a capacity that no placement fills.
const ampleBytes = 10 * ring.SlotCount

// startClusterOfThreeRacks starts six nodes, in the racks a, a, b, b, c and c.
func startClusterOfThreeRacks(t *testing.T, seed uint64, indexLimitBytes, diskBytes int64) *testCluster {
	c := newTestCluster(t, seed, 0)
	for _, rack := range []string{"a", "a", "b", "b", "c", "c"} {
		node := c.addNode()
		node.rack, node.indexLimitBytes, node.diskBytes, node.isAccepting = rack, indexLimitBytes, diskBytes, true
		node.start()
	}
	c.repeatUntilDone(c.newInitCommand())
	c.world.RunFor(5 * time.Second)
	c.waitUntilHealthy(time.Second)
	return c
}

func (c *testCluster) listRackNodes(rack string) []*testNode {
	return c.listNodes(func(node *testNode) bool { return node.rack == rack })
}

// crashRackWithOneReplica leaves four of the five controller replicas running.
func (c *testCluster) crashRackWithOneReplica() []*testNode {
	crashed := c.listRackNodes(c.listNodes(func(node *testNode) bool { return !node.hasReplica() })[0].rack)
	for _, node := range crashed {
		node.crash()
	}
	return crashed
}

func (c *testCluster) findRunningFollower() *testNode {
	return c.listNodes(func(node *testNode) bool { return node.isRunning() && node != c.getLeader() })[0]
}

func (c *testCluster) waitForProblem(text string) {
	c.t.Helper()
	c.repeatCommand(statusCommand, 5*time.Second, func(reply wire.CommandReply) bool {
		return slices.ContainsFunc(reply.Cluster.Problems, func(problem string) bool { return strings.Contains(problem, text) })
	})
}

// The absent node was the leader, so its successor has never had its report.
func TestAbsentNodeGainsNoMoreThanItsCapacity(t *testing.T) {
	for name, limits := range map[string][2]int64{"index": {ring.SlotCount * 5 / 6, ampleBytes}, "disk": {ampleBytes, ring.SlotCount}, "neither": {ampleBytes, ampleBytes}} {
		t.Run(name, func(t *testing.T) {
			c := startClusterOfThreeRacks(t, 1, limits[0], limits[1])
			absent := c.getLeader()
			dead := c.listNodes(func(node *testNode) bool { return node != absent && node.rack == absent.rack })[0]
			dead.crash()
			c.world.RunFor(testReplaceAfter / 2)
			absent.crash()
			c.world.RunFor(testReplaceAfter * 5 / 6)
			require.Equal(t, name == "neither", c.getState(dead) == ring.NodeReplaced)
			reply := c.runCommand(wire.Command{Action: wire.ActionLeave, Address: dead.address})
			if name == "neither" {
				require.Equal(t, wire.StatusOK, reply.Status)
			} else {
				require.Contains(t, reply.Message, "would fill the disk or the index of node "+absent.address)
			}
		})
	}
}

func TestCrashAfterRackOutageStartsNoGrace(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startClusterOfThreeRacks(t, seed, 0, 0)
		c.crashRackWithOneReplica()
		c.world.RunFor([]time.Duration{20 * time.Second, 2 * testReplaceAfter}[seed%2])
		crashed := c.findRunningFollower()
		crashed.crash()
		c.world.RunFor(8 * time.Second)
		require.Zero(t, c.countVotingSlots(crashed))
	})
}

func TestStatusAndLeaveExplainRackOutage(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startClusterOfThreeRacks(t, seed, 0, 0)
		c.crashRackWithOneReplica()
		c.world.RunFor(2 * testReplaceAfter)
		// Either node of the rack may expire before the other, and be replaced.
		downNodes := c.listNodes(func(node *testNode) bool { return c.getState(node) == ring.NodeDown })
		require.NotEmpty(t, downNodes)
		for _, down := range downNodes {
			c.waitForProblem(down.address + " is down and is not replaced, because fewer than 3 racks would remain")
		}
		reply := c.runCommand(wire.Command{Action: wire.ActionLeave, Address: c.findRunningFollower().address})
		require.Contains(t, reply.Message, "which is down")
	})
}

func TestStatusCountsRangesWithTwoVotersInOneRack(t *testing.T) {
	c := startClusterOfThreeRacks(t, 1, 0, 0)
	for _, node := range c.listRackNodes("c") {
		node.isDiskFull = true
	}
	c.world.RunFor(10 * time.Second)
	for _, node := range c.listRackNodes("b") {
		node.crash()
	}
	c.world.RunFor(30 * time.Second)
	c.waitForProblem("ranges have two voters in one rack")
}

func TestLeaveAndMaintenanceFinishDuringRackOutage(t *testing.T) {
	runDuringOutage := func(action wire.Action) wire.CommandReply {
		c := startClusterOfThreeRacks(t, 1, 0, 0)
		c.crashRackWithOneReplica()
		c.world.RunFor(2 * testReplaceAfter)
		command := wire.Command{Action: action, Address: c.findRunningFollower().address}
		require.Equal(t, wire.StatusOK, c.runCommand(command).Status)
		c.world.RunFor(2 * testReplaceAfter)
		return c.runCommand(command)
	}
	leave, maintenance := runDuringOutage(wire.ActionLeave), runDuringOutage(wire.ActionStartMaintenance)
	require.True(t, leave.IsDone, leave.Message)
	require.True(t, maintenance.IsDone, maintenance.Message)
}
