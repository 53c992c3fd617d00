package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/availability"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func (c *testCluster) hasLeader() bool {
	return slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.isRunning() && node.controller.getLeader() != nil })
}

func (c *testCluster) requireNoLeader() {
	c.t.Helper()
	require.False(c.t, c.world.RunUntil(20*time.Second, c.hasLeader))
}

func TestThreeReplicasWaitForTheAbsentOneAfterATotalStop(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 3)
		dead, survivors := c.getLeader(), c.listFollowers()
		for _, node := range c.nodes {
			node.crash()
		}
		for _, node := range survivors {
			node.start()
		}
		c.requireNoLeader()
		problems := fmt.Sprint(c.runCommand(wire.Command{Action: wire.ActionStatus}).Cluster.Problems)
		for _, node := range survivors {
			require.Contains(t, problems, "node "+node.address+" has restarted, and waits for "+dead.address+" to confirm")
			require.Contains(t, problems, availability.RecoveryAdvice)
		}

		if seed%2 == 0 {
			dead.wipeDisk()
			dead.start()
			c.waitUntilHealthy(15 * time.Second)
			return
		}
		for _, node := range survivors {
			node.crash()
			node.startsTrusted = true
			node.start()
		}
		c.openWriter("zone")
	})
}

func TestReplicaThatMissedCommitsDoesNotAttest(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		runOnThreeReplicas(t, func(t *testing.T, c *testCluster, stale, witness, rolledBack *testNode) {
			c.world.Partition([]string{stale.address}, []string{witness.address, rolledBack.address})
			if isPaused {
				stale.process.Pause()
			}
			c.world.RunFor(5 * time.Second)
			backup := rolledBack.disk.clone()
			epoch := c.sendCommand(witness, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}).Epoch
			require.Positive(t, epoch)
			witness.process.Kill()
			rolledBack.process.Kill()
			stale.process.ResetConnections("")
			c.world.Heal()
			stale.process.Resume()
			c.world.RunFor(3 * time.Second)
			rolledBack.durableDisk = backup
			rolledBack.start()
			c.requireNoLeader()

			witness.start()
			c.waitUntilHealthyAfterDiskLoss(15 * time.Second)
			require.Greater(t, c.openWriter("zone"), epoch)
		})
	}
}

// The old leader dials just after it is cut off, so its queued envelopes say that it is up to date.
func TestEnvelopeFromBeforeARestartDoesNotAttest(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 3)
		c.world.RunFor(3 * time.Second)
		stale, followers := c.getLeader(), c.listFollowers()
		witness, rolledBack := followers[0], followers[1]
		c.world.Partition([]string{stale.address}, []string{witness.address, rolledBack.address})
		stale.process.ResetConnections("")
		c.world.RunFor(3 * time.Second)
		backup := rolledBack.disk.clone()
		epoch := c.sendCommand(witness, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}).Epoch
		require.Positive(t, epoch)
		witness.process.Kill()
		rolledBack.process.Kill()
		rolledBack.durableDisk = backup
		rolledBack.start()
		c.world.Heal()
		c.requireNoLeader()

		witness.start()
		c.waitUntilHealthy(15 * time.Second)
		require.Greater(t, c.openWriter("zone"), epoch)
	})
}

// The rolled-back replica and two that missed the commits are a majority of five.
func TestRolledBackReplicaDoesNotCountAsItsOwnWitness(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 5)
		leader, followers := c.getLeader(), c.listFollowers()
		rolledBack, witness, stale := followers[0], followers[1], followers[2:]
		stale[0].crash()
		stale[1].crash()
		backup := rolledBack.disk.clone()
		c.openWriter("zone")
		epoch := c.openWriter("zone")
		for _, node := range []*testNode{leader, witness, rolledBack} {
			node.crash()
		}
		rolledBack.durableDisk = backup
		for _, node := range append(stale, rolledBack) {
			node.start()
		}
		c.requireNoLeader()

		leader.start()
		require.Greater(t, c.openWriter("zone"), epoch)
		require.Equal(t, 1, rolledBack.invalidationCount)
	})
}

func TestIntactDisksReturnAfterAStartOnEmptyOnes(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 9)
		var affected []*testNode
		for _, current := range c.newest.Ranges {
			voters := c.listNodes(func(node *testNode) bool { return current.HasVoter(c.newest.FindNodeByAddress(node.address).ID) })
			if slices.ContainsFunc(voters, func(node *testNode) bool { return !node.hasReplica() }) {
				affected = voters
			}
		}
		volumes := map[*testNode]testDisk{}
		for _, node := range affected {
			node.process.Kill()
			volumes[node] = node.durableDisk.clone()
			node.wipeDisk()
			node.start()
		}
		c.world.RunFor(30 * time.Second)
		require.Contains(t, fmt.Sprint(c.sendCommand(c.getLeader(), wire.Command{Action: wire.ActionStatus}).Cluster.Problems),
			"node "+affected[0].address+" runs with an empty, corrupt or outdated data directory")
		for _, node := range affected {
			node.process.Kill()
			node.durableDisk = volumes[node]
			node.start()
		}
		require.EqualValues(t, 1, c.waitUntilHealthy(15*time.Second).Incarnation)
		for _, node := range affected {
			require.Zero(t, node.invalidationCount)
		}
	})
}

// The first snapshot names a single voter, which needs no witness. Only the log after it adds the others.
func TestReplicaIsNotVerifiedBeforeItHasReplayedItsLog(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 3)
		replica := c.getLeader().getProbe()
		applied := c.getLeader().controller.member.GetState()
		applied.Replicas, *replica.AppliedIndex = []placement.Replica{*applied.FindReplica(replica.Header.ReplicaID)}, 1
		*replica.IsVerified = false
		require.False(t, replica.VerifyOwnState())
	})
}

// A replica misses the change that replaces another, and restarts while the leader's disk is lost.
func TestNewMemberAttestsInPlaceOfTheReplicaThatItReplaced(t *testing.T) {
	for _, hasLeftCluster := range []bool{false, true} {
		runSeeds(t, func(t *testing.T, seed uint64) {
			c := startHealthyCluster(t, seed, 4)
			leader, followers := c.getLeader(), c.listFollowers()
			stale, replaced := followers[0], followers[1]
			epoch := c.openWriter("zone")
			replacedID := c.newest.FindNodeByAddress(replaced.address).ID
			c.world.HoldMessages(func(_, to string, message wire.Message) bool {
				_, isEnvelope := message.(*wire.RaftEnvelope)
				return isEnvelope && to == stale.address
			})
			c.sendCommand(leader, wire.Command{Action: wire.ActionLeave, Address: replaced.address})
			require.True(t, c.world.RunUntil(time.Minute, func() bool {
				adopted := stale.durableDisk.ring
				return !slices.Contains(adopted.Controllers, replacedID) && (!hasLeftCluster || adopted.FindNode(replacedID) == nil)
			}))
			if !hasLeftCluster && replaced.isRunning() {
				replaced.controller.member.DiscardReplica()
			}
			leader.process.Kill()
			stale.process.Kill()
			c.world.HoldMessages(nil)
			added := c.listNodes(func(node *testNode) bool { return node != leader && !slices.Contains(followers, node) })[0]
			added.process.Pause()
			leader.wipeDisk()
			leader.start()
			stale.start()
			c.world.RunFor(10 * time.Second)
			require.False(t, *stale.getProbe().IsVerified, "the new member may hold evidence")
			added.process.Resume()
			require.Greater(t, c.openWriter("zone"), epoch)
		})
	}
}

// The operator's override says that the absent node is not about to start, so the grace period of a full restart does not apply.
func TestAbsentNodeIsDemotedPromptlyAfterAnOverride(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 4)
		dead := c.getLeader()
		for _, node := range c.nodes {
			node.crash()
			if node.startsTrusted = true; node != dead {
				node.start()
			}
		}
		demoteAfter := c.getLeader().controller.config.DemoteAfter
		require.True(t, c.world.RunUntil(2*demoteAfter, func() bool { return c.getState(dead) == ring.NodeDown }))
	})
}
