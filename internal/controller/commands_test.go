package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// recordAttempts runs command until it is done or refused, and returns all its attempts and the last reply.
func (c *testCluster) recordAttempts(command wire.Command) (attempts []wire.Command, reply wire.CommandReply) {
	for ; !reply.IsDone && reply.Status != wire.StatusInvalid; c.world.RunFor(100 * time.Millisecond) {
		require.Less(c.t, len(attempts), 1000, reply.Message)
		attempts = append(attempts, command)
		if reply = c.sendAttempt(c.chooseRunningNode(), command); reply.Token != (wire.CommandToken{}) {
			command.Token = reply.Token
		}
	}
	return attempts, reply
}

// replayAttempts delivers delayed duplicates, whose replies no caller receives.
func (c *testCluster) replayAttempts(attempts []wire.Command) {
	for _, attempt := range attempts {
		c.sendAttempt(c.chooseRunningNode(), attempt)
	}
	c.world.RunFor(2 * time.Second)
}

func TestDelayedMaintenanceCommandDoesNotUndoLaterOne(t *testing.T) {
	c := startHealthyCluster(t, 1, 5)
	node := c.listFollowers()[0]
	start := wire.Command{Action: wire.ActionStartMaintenance, Address: node.address}
	starts, _ := c.recordAttempts(start)
	stops, _ := c.recordAttempts(wire.Command{Action: wire.ActionStopMaintenance, Address: node.address})
	leader := c.getLeader()
	leader.crash()
	leader.start()
	c.waitUntilHealthy(10 * time.Second)
	c.replayAttempts(starts)
	require.Equal(t, ring.NodeUp, c.getState(node))

	c.repeatUntilDone(start)
	c.replayAttempts(stops)
	require.Equal(t, ring.NodeMaintenance, c.getState(node))
}

func TestMaintenanceStopWithdrawsStartThatHasNotArrived(t *testing.T) {
	c := startHealthyCluster(t, 1, 4)
	start := wire.Command{Action: wire.ActionStartMaintenance, Address: c.nodes[1].address}
	start.Token = c.sendAttempt(c.nodes[0], start).Token
	c.repeatUntilDone(wire.Command{Action: wire.ActionStopMaintenance, Address: start.Address})
	require.Equal(t, wire.StatusInvalid, c.sendAttempt(c.nodes[0], start).Status)
	c.waitUntilHealthy(0)
}

func TestDelayedLeaveRemovesNoOtherNode(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	refusedLeaves, reply := c.recordAttempts(wire.Command{Action: wire.ActionLeave, Address: c.nodes[1].address})
	require.Contains(t, reply.Message, "cannot leave")
	node := c.addNode()
	node.start()
	c.world.RunFor(time.Second)
	leaves, reply := c.recordAttempts(wire.Command{Action: wire.ActionLeave, Address: node.address})
	require.True(t, reply.IsDone)
	require.ErrorIs(t, node.failure, env.ErrRemoved)
	node.wipeDisk()
	node.start()
	c.world.RunFor(time.Second)

	c.replayAttempts(append(refusedLeaves, leaves...))
	require.Len(t, c.waitUntilHealthy(5*time.Second).Nodes, 4)
}

func TestDelayedRecoverDiscardsNoDataInLaterOutage(t *testing.T) {
	for name, losesController := range map[string]bool{"ranges": false, "controller": true} {
		t.Run(name, func(t *testing.T) {
			c := startHealthyCluster(t, 1, 12)
			stopNodes := func() []*testNode {
				stopped := c.listFollowers()[:3]
				if !losesController {
					stopped = c.listNodes(func(node *testNode) bool { return !node.hasReplica() })
				}
				for _, node := range stopped {
					node.crash()
				}
				c.world.RunFor(20 * time.Second)
				return stopped
			}
			stopped := stopNodes()
			command, receiver := c.planRecovery(true), c.chooseRunningNode()
			require.True(t, losesController || len(command.Recovery.Sources) > 0)
			attempts := []wire.Command{command, command}
			attempts[1].Token = c.sendAttempt(receiver, command).Token
			reply := c.requireDone(receiver, attempts[1])
			require.Equal(t, reply, c.runCommand(attempts[1]), "a caller that lost the reply must learn the result")
			c.requireDone(receiver, newResumeCommand(receiver))
			for _, node := range stopped {
				node.start()
			}
			c.world.RunFor(10 * time.Second)
			c.replaceRetiredDisks()
			c.world.RunFor(10 * time.Second)
			incarnation := c.waitUntilHealthy(20 * time.Second).Incarnation

			stopNodes()
			c.replayAttempts(attempts)
			require.Equal(t, c.listNodes((*testNode).isRunning), c.listNodes((*testNode).isServing))
			require.Equal(t, incarnation, c.newest.Incarnation)
		})
	}
}

// The second attempt may seal the nodes before or after the first has formed the group.
func TestOverlappingRecoverAttemptsFormOneGroup(t *testing.T) {
	for delay := range 40 {
		c := startHealthyCluster(t, 1, 6)
		for _, node := range append(c.listFollowers()[:2], c.getLeader()) {
			node.process.Kill()
		}
		c.world.RunFor(10 * time.Second)
		command := c.planRecovery(true)
		attempts, receivers := []wire.Command{command, command}, []*testNode{c.chooseRunningNode(), c.chooseRunningNode()}
		for index, receiver := range receivers {
			attempts[index].Token = c.sendAttempt(receiver, command).Token
		}
		c.startCommand(receivers[0], attempts[0], func(wire.CommandReply) {})
		c.world.After(time.Duration(delay)*200*time.Microsecond, func() { c.startCommand(receivers[1], attempts[1], func(wire.CommandReply) {}) })
		formedIDs := map[uint64]bool{}
		c.world.RunUntil(10*time.Second, func() bool {
			for _, node := range c.listNodes((*testNode).isRunning) {
				if own := node.controller.member.GetState(); own != nil && node.getProbe().Header.Group > 0 && len(own.Replicas) == 1 {
					formedIDs[node.controller.member.GetReplicaID()] = true
				}
			}
			return false
		})
		require.Len(t, formedIDs, 1, "second attempt after %d steps", delay)
		c.requireDone(receivers[0], command)
		require.Equal(t, c.listNodes((*testNode).isRunning), c.listNodes((*testNode).isServing), "second attempt after %d steps", delay)
	}
}

func TestDelayedInitFormsNoClusterOnOtherDisks(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.world.RunFor(time.Second)
	attempts := []wire.Command{c.newInitCommand(), c.newInitCommand()}
	attempts[1].Token = c.sendAttempt(c.nodes[0], attempts[0]).Token
	c.repeatUntilDone(attempts[1])
	for _, node := range c.nodes {
		node.crash()
		node.wipeDisk()
	}
	for _, node := range c.nodes {
		node.start()
	}
	c.world.RunFor(time.Second)
	for _, node := range c.nodes {
		for _, attempt := range attempts {
			c.sendAttempt(node, attempt)
			require.Zero(t, c.nodes[0].controller.member.GetClusterID(), "token %v sent to node %s", attempt.Token, node.address)
		}
	}
}

func TestWaitingMaintenanceCommandsTakeTurns(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 3+int(seed%3))
		current := c.getLeader().getProbe().GetLeaderTerm().GetRing()
		var waiting []wire.Command
		for _, id := range current.Ranges[0].Voters {
			waiting = append(waiting, wire.Command{Action: wire.ActionStartMaintenance, Address: current.FindNode(id).Address})
		}
		for len(waiting) > 0 {
			var safe []wire.Command
			for deadline := c.world.Now() + 30*time.Second; len(safe) == 0; c.world.RunFor(100 * time.Millisecond) {
				require.Less(t, c.world.Now(), deadline, "none of %d commands is done", len(waiting))
				waiting = slices.DeleteFunc(waiting, func(command wire.Command) bool {
					isDone := c.runCommand(command).IsDone
					if isDone {
						safe = append(safe, command)
					}
					return isDone
				})
			}
			require.Len(t, safe, 1)
			c.world.RunFor(2 * time.Second)
			for _, command := range waiting {
				require.Contains(t, c.runCommand(command).Message, "until the maintenance of node "+safe[0].Address+" ends")
			}
			c.repeatUntilDone(wire.Command{Action: wire.ActionStopMaintenance, Address: safe[0].Address})
		}
		c.waitUntilHealthy(5 * time.Second)
	})
}
