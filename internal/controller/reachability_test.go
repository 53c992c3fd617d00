package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/sessions"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// redirectDials makes new connections to node reach target. Open connections and the node's own dials are unaffected.
func (c *testCluster) redirectDials(node *testNode, target string) {
	c.world.ResolveAddress = func(_, address string) string {
		if address == node.address {
			return target
		}
		return address
	}
}

func (c *testCluster) blockDials(nodes []*testNode) {
	c.world.ResolveAddress = func(_, address string) string {
		if slices.Contains(listAddresses(nodes), address) {
			return "unused:1"
		}
		return address
	}
}

func (c *testCluster) getLeaderProblems() string {
	return strings.Join(c.sendCommand(c.getLeader(), wire.Command{Action: wire.ActionStatus}).Cluster.Problems, "\n")
}

func TestNodeJoinsOnlyOnceItsAddressAcceptsConnections(t *testing.T) {
	for name, target := range map[string]string{"no listener": "unused:1", "another node": formatAddress(1)} {
		t.Run(name, func(t *testing.T) {
			c := startHealthyCluster(t, 1, 3)
			node := c.addNode()
			c.redirectDials(node, target)
			node.start()
			c.world.RunFor(20 * time.Second)
			require.Len(t, c.newest.Nodes, 3)
			require.Contains(t, c.getLeaderProblems(), "node "+node.address+" cannot join, because it accepts no connection")

			c.world.ResolveAddress = nil
			require.Len(t, c.waitUntilHealthy(10*time.Second).Nodes, 4)
		})
	}
}

func TestRestartedNodeLearnsWhenTheLeaderHasReachedIt(t *testing.T) {
	c := startHealthyCluster(t, 1, 4)
	node := c.listNodes(func(node *testNode) bool { return !node.controller.GetStats().IsReplica })[0]
	require.True(t, node.controller.HasBeenReached())
	c.redirectDials(node, c.getLeader().address)
	node.crash()
	node.start()
	require.False(t, c.world.RunUntil(30*time.Second, node.controller.HasBeenReached))
	c.world.ResolveAddress = nil
	require.True(t, c.world.RunUntil(1100*time.Millisecond, node.controller.HasBeenReached))
}

func TestMemberThatAcceptsNoConnectionIsAProblemAndBlocksMaintenance(t *testing.T) {
	for _, role := range []string{"no replica", "leader"} {
		t.Run(role, func(t *testing.T) {
			c := startHealthyCluster(t, 1, 4)
			node := c.listNodes(func(node *testNode) bool { return !node.controller.GetStats().IsReplica })[0]
			if role == "leader" {
				node = c.getLeader()
			}
			c.redirectDials(node, "unused:1")
			c.world.RunFor(15 * time.Second)
			command := wire.Command{Action: wire.ActionStartMaintenance, Address: c.listFollowers()[0].address}
			c.sendCommand(c.listFollowers()[1], command)
			c.world.RunFor(5 * time.Second)
			require.Contains(t, c.sendCommand(c.listFollowers()[1], command).Message, "voters that accept connections")
			problems := strings.Join(c.sendCommand(c.listFollowers()[1], wire.Command{Action: wire.ActionStatus}).Cluster.Problems, "\n")
			require.Contains(t, problems, "node "+node.address+" accepts no connection")
			require.Equal(t, 1, strings.Count(problems, "accepts no connection"))
			require.Equal(t, ring.NodeUp, c.getState(node))

			c.world.ResolveAddress = nil
			c.repeatUntilDone(command)
		})
	}
}

func TestRestartedMemberIsNeverHealthyBeforeItAcceptsAConnection(t *testing.T) {
	c := startHealthyCluster(t, 1, 4)
	node := c.listNodes(func(node *testNode) bool { return !node.controller.GetStats().IsReplica })[0]
	node.process.Kill()
	c.world.HoldMessages(func(_, to string, message wire.Message) bool {
		_, isInspect := message.(*wire.Inspect)
		return isInspect && to == node.address
	})
	node.start()
	for range 100 {
		c.world.RunFor(100 * time.Millisecond)
		require.Contains(t, c.getLeaderProblems(), "node "+node.address)
	}
}

func TestSingleFailedAddressProbeIsNoProblem(t *testing.T) {
	c := startHealthyCluster(t, 1, 4)
	node := c.listNodes(func(node *testNode) bool { return !node.controller.GetStats().IsReplica })[0]
	dialCount := 0
	c.world.ResolveAddress = func(_, address string) string {
		if address == node.address {
			if dialCount++; dialCount%2 == 1 {
				return "unused:1"
			}
		}
		return address
	}
	for range 300 {
		c.world.RunFor(100 * time.Millisecond)
		require.Empty(t, c.getLeaderProblems())
	}
	require.Greater(t, dialCount, 3)
}

func TestAddressProbesOfLargeClusterHaveBoundedRate(t *testing.T) {
	const seconds = 30
	c := startHealthyCluster(t, 1, 160)
	leader, dialCount := c.getLeader(), 0
	c.world.ResolveAddress = func(_, address string) string {
		if address != leader.address {
			dialCount++
		}
		return address
	}
	c.world.RunFor(seconds * time.Second)
	require.InDelta(t, sessions.MaxAddressProbeRate, dialCount/seconds, 2)
}

func TestNewNodeFindsTheOnlyMemberAmongItsJoinAddresses(t *testing.T) {
	for seed := range uint64(10) {
		c := startHealthyCluster(t, seed, 3)
		for range 6 {
			c.addNode()
		}
		for _, node := range c.nodes[3:] {
			node.joinAddresses = listAddresses(c.nodes[2:])
			node.start()
		}
		c.world.RunFor(2 * time.Second)
		require.Len(t, c.newest.Nodes, len(c.nodes), "seed %d", seed)
	}
}

func TestNewNodeSkipsStoppedJoinAddressesAgainAfterAMemberHasAnswered(t *testing.T) {
	c := startHealthyCluster(t, 1, 4)
	member := c.listNodes(func(node *testNode) bool { return !node.controller.GetStats().IsReplica })[0]
	node := c.addNode()
	node.joinAddresses = []string{member.address, "unused:1", "unused:2", "unused:3", "unused:4", "unused:5"}
	for _, address := range node.joinAddresses[1:] {
		c.world.StartProcess(address).Kill()
	}
	node.start()
	// The member names no leader in the first second.
	for range 1000 {
		member.controller.referralCount = maxReferrals
		c.world.RunFor(time.Millisecond)
	}
	require.Len(t, c.newest.Nodes, 4)
	c.world.RunFor(3 * time.Second)
	require.Len(t, c.newest.Nodes, 5)
}

func TestNodesWithoutAClusterBackOff(t *testing.T) {
	const nodeCount = 5
	c := newTestCluster(t, 1, 0)
	c.startNodes(nodeCount)
	c.world.RunFor(20 * time.Second)
	dialCount := 0
	c.world.ResolveAddress = func(_, address string) string {
		dialCount++
		return address
	}
	c.world.RunFor(40 * time.Second)
	require.LessOrEqual(t, dialCount, 10*nodeCount)
}

func TestNewLeaderProbesAddressesOnlyAfterItsAnnouncements(t *testing.T) {
	c := startHealthyCluster(t, 1, 100)
	c.getLeader().process.Kill()
	c.world.Config.FirstDialDelay = simnet.Delay{Minimum: 100 * time.Millisecond}
	leader := c.getLeader()
	c.world.OnSend = func(from, _ string, message wire.Message) {
		if request, isInspect := message.(*wire.Inspect); isInspect && from == leader.address && request.LeaderAddress == "" {
			require.True(t, leader.controller.getLeader().GetSessions().HasAnnouncedToAll())
		}
	}
	require.False(t, leader.controller.getLeader().GetSessions().HasAnnouncedToAll())
	c.world.RunFor(5 * time.Second)
}

func TestMemberThatAcceptsNoConnectionLosesItsVotes(t *testing.T) {
	c := startHealthyCluster(t, 1, 4)
	node := c.listNodes(func(node *testNode) bool { return !node.controller.GetStats().IsReplica })[0]
	c.redirectDials(node, "unused:1")
	c.world.RunFor(2 * testReplaceAfter)
	require.Contains(t, c.getLeaderProblems(), "node "+node.address+" accepts no connection")
	require.Zero(t, c.countVotingSlots(node), "the member keeps its votes")
	require.Equal(t, ring.NodeUp, c.getState(node))

	leader := c.getLeader()
	leader.process.Pause()
	c.world.After(3*time.Second, leader.process.Resume)
	require.False(t, c.world.RunUntil(testReplaceAfter/2, func() bool { return c.countVotingSlots(node) > 0 }), "a new leader returned the votes")
	require.NotSame(t, leader, c.getLeader())
	c.world.ResolveAddress = nil
	c.world.RunFor(5 * time.Second)
	c.waitUntilHealthy(10 * time.Second)
	require.NotZero(t, c.countVotingSlots(node))
}

func TestLeaderThatAcceptsNoConnectionLosesAllItsRoles(t *testing.T) {
	c := startHealthyCluster(t, 1, 4)
	node := c.getLeader()
	c.redirectDials(node, "unused:1")
	c.world.RunFor(2 * testReplaceAfter)
	require.Zero(t, c.countVotingSlots(node))
	require.False(t, node.controller.GetStats().IsReplica)
	require.Empty(t, c.getLeader().controller.getLeader().ListSpares())
	for _, adopted := range c.rings {
		for _, current := range adopted.Ranges {
			require.Len(t, current.Voters, ring.ReplicaCount)
		}
	}
}

func TestUnreachableMemberKeepsItsArc(t *testing.T) {
	for name, addCondition := range map[string]func(c *testCluster, node *testNode){
		"beside two others of seven": func(c *testCluster, node *testNode) { c.blockDials(append(c.listFollowers()[:2], node)) },
		"in maintenance": func(c *testCluster, node *testNode) {
			c.sendCommand(c.getLeader(), wire.Command{Action: wire.ActionStartMaintenance, Address: node.address})
		},
		"after two shorter periods": func(c *testCluster, node *testNode) {
			c.world.After(testReplaceAfter/2, func() { c.world.ResolveAddress = nil })
			c.world.After(testReplaceAfter*3/4, func() { c.redirectDials(node, "unused:1") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startHealthyCluster(t, 1, 7)
			node := c.listNodes(func(node *testNode) bool { return !node.controller.GetStats().IsReplica })[0]
			c.redirectDials(node, "unused:1")
			addCondition(c, node)
			require.False(t, c.world.RunUntil(testReplaceAfter*3/2, func() bool { return len(c.newest.GetTargetArcs()) < len(c.nodes) }))
		})
	}
}

func TestUnreachableMembersKeepTheArcsOfTheThirdRackOrThoseThatFitNowhere(t *testing.T) {
	for unreachableCount, diskBytes := range map[int]int64{1: ring.SlotCount, 2: ampleBytes} {
		c := startClusterOfThreeRacks(t, 1, ampleBytes, diskBytes)
		c.blockDials(c.listRackNodes("c")[:unreachableCount])
		require.False(t, c.world.RunUntil(2*testReplaceAfter, func() bool { return len(c.newest.GetTargetArcs()) < len(c.nodes) }))
	}
}

func TestMaintenanceOfTheUnreachableMemberDoesNotWait(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	node := c.listFollowers()[0]
	c.redirectDials(node, "unused:1")
	c.world.RunFor(15 * time.Second)
	c.sendCommand(c.getLeader(), wire.Command{Action: wire.ActionStartMaintenance, Address: node.address})
	c.world.RunFor(5 * time.Second)
	require.Zero(t, c.countVotingSlots(node))
}

func TestMaintenanceBesideAnUnreachableMemberEndsWithItsReplacement(t *testing.T) {
	c := startHealthyCluster(t, 1, 4)
	c.redirectDials(c.listNodes(func(node *testNode) bool { return !node.controller.GetStats().IsReplica })[0], "unused:1")
	c.world.RunFor(15 * time.Second)
	command := wire.Command{Action: wire.ActionStartMaintenance, Address: c.listFollowers()[0].address}
	c.sendCommand(c.getLeader(), command)
	c.world.RunFor(2 * testReplaceAfter)
	require.Empty(t, c.sendCommand(c.getLeader(), command).Message)
}

func TestMaintenanceThatWaitsForAReachableVoterKeepsItsVotes(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	unreachable, target := c.listFollowers()[0], c.listFollowers()[1]
	c.redirectDials(unreachable, "unused:1")
	c.world.RunFor(15 * time.Second)
	command := wire.Command{Action: wire.ActionStartMaintenance, Address: target.address}
	c.sendCommand(c.getLeader(), command)
	c.world.RunFor(5 * time.Second)
	require.Contains(t, c.sendCommand(c.getLeader(), command).Message, "voters that accept connections")
	require.NotZero(t, c.countVotingSlots(target), "the node has lost its votes")
	c.killNodes(target)
	require.Zero(t, c.countVotingSlots(target))
}
