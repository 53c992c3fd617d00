package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/health"

	"github.com/helmsgate/ringkv/internal/controller/raft"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// startClusterOfThree returns a healthy cluster, and its nodes in an order that depends on seed.
func startClusterOfThree(t *testing.T, seed uint64) (c *testCluster, first, second, third *testNode) {
	c = startHealthyCluster(t, seed, 3)
	c.world.RunFor(3 * time.Second)
	return c, c.nodes[seed%3], c.nodes[(seed+1)%3], c.nodes[(seed+2)%3]
}

func (c *testCluster) requireProblem(expected string) {
	c.t.Helper()
	require.Contains(c.t, fmt.Sprint(c.runCommand(wire.Command{Action: wire.ActionStatus}).Cluster.Problems), expected)
}

func (n *testNode) restartWithOverride() {
	n.crash()
	n.startsTrusted = true
	n.start()
}

// startOnceWithOverride leaves later starts without the override.
func (n *testNode) startOnceWithOverride() {
	n.startsTrusted = true
	n.start()
	n.startsTrusted = false
}

// hasLostQuorumPeers reports whether the replica of node keeps an exclusion that each quorum peer accepted on a disk which no node has any more.
func (c *testCluster) hasLostQuorumPeers(node *testNode) bool {
	if !node.hasReplica() {
		return false
	}
	own := node.getProbe().Header.Exclusion
	return own.ExcludedID != 0 && !slices.ContainsFunc(own.ListQuorumPeers(), func(id uint64) bool {
		diskID, isAccepted := c.exclusionDiskIDs[wire.Exclusion{ReplicaID: id, Number: own.Number, ExcludedID: own.ExcludedID}]
		return !isAccepted || slices.ContainsFunc(c.nodes, func(other *testNode) bool { return other.disk.id == diskID })
	})
}

// waitUntilHealthyAfterDiskLoss runs recover only if status advises it and hasLostQuorumPeers holds.
// The recovery must keep every range, node and writer, and give up exactly one lost disk.
func (c *testCluster) waitUntilHealthyAfterDiskLoss(timeout time.Duration) {
	c.t.Helper()
	deadline := c.world.Now() + timeout
	status := c.repeatCommand(statusCommand, timeout, func(reply wire.CommandReply) bool {
		return reply.Cluster.IsHealthy ||
			strings.Contains(fmt.Sprint(reply.Cluster.Problems), "if that is impossible, see ringkv recover") && slices.ContainsFunc(c.nodes, c.hasLostQuorumPeers)
	})
	if status.Cluster.IsHealthy {
		return
	}
	waiting := c.listNodes(c.hasLostQuorumPeers)[0]
	quorumPeer := waiting.controller.member.GetState().FindReplica(waiting.getProbe().Header.Exclusion.QuorumPeerID)
	require.False(c.t, c.hasLeader(), "a leader could assign epochs before the recovery")
	request := c.recoverThrough(waiting)
	require.Len(c.t, request.Lost, 1)
	require.Equal(c.t, quorumPeer.Node, request.Lost[0].Node)
	require.Empty(c.t, request.Sources)
	require.True(c.t, c.newest.Recovery.IsWriterTableExact())
	c.waitUntilHealthy(deadline - c.world.Now())
}

// runOnThreeReplicas runs test for each seed on a healthy cluster of three nodes.
func runOnThreeReplicas(t *testing.T, test func(t *testing.T, c *testCluster, first, second, third *testNode)) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, 3)
		c.repeatUntilDone(c.newInitCommand())
		c.waitUntilHealthy(time.Second)
		c.world.RunFor(3 * time.Second)
		test(t, c, c.nodes[seed%3], c.nodes[(seed+1)%3], c.nodes[(seed+2)%3])
	})
}

// The other two replicas run behind a firewall that rejects the connections of the stale one.
func TestRefusedConnectionDoesNotShowThatAReplicaHasStopped(t *testing.T) {
	runOnThreeReplicas(t, func(t *testing.T, c *testCluster, stale, witness, rolledBack *testNode) {
		backup := rolledBack.disk.clone()
		for _, other := range []*testNode{witness, rolledBack} {
			c.world.Reject(stale.address, other.address)
			c.world.Reject(other.address, stale.address)
		}
		c.world.RunFor(5 * time.Second)
		epoch := c.sendCommand(witness, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}).Epoch
		require.Positive(t, epoch)
		witness.process.Kill()
		rolledBack.process.Kill()
		c.world.Heal()
		rolledBack.durableDisk = backup
		rolledBack.start()
		c.requireNoLeader()

		witness.start()
		c.waitUntilHealthyAfterDiskLoss(15 * time.Second)
		require.Greater(t, c.openWriter("zone"), epoch)
	})
}

func TestReplicasRestartWhileTheThirdIsDead(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, dead, first, second := startClusterOfThree(t, seed)
		if seed%2 == 0 {
			dead.process.Kill()
			c.world.RunFor(4 * time.Second)
		} else {
			dead.process.Pause()
			c.world.RunFor(testReplaceAfter + 4*time.Second)
		}
		for _, restarted := range [][]*testNode{{first}, {second}, {first, second}, {first}, {second}} {
			for _, node := range restarted {
				node.crash()
			}
			c.world.RunFor(time.Minute)
			for _, node := range restarted {
				node.start()
			}
			// The disks after a full stop are as in TestReplicaThatRanWithoutItsVolumeHidesNoRollback.
			if len(restarted) == 2 {
				require.Zero(t, c.tryOpenWriter(first))
				for _, node := range restarted {
					c.requireProblem("node " + node.address + " has restarted, and waits for " + dead.address)
					node.crash()
					node.startOnceWithOverride()
					c.world.RunFor(5 * time.Second)
				}
			}
			c.openWriter("zone")
		}
	})
}

// The running replica cannot tell that from a partition, behind which the other two have gone on.
func TestReplicaThatStoppedTogetherWithAnotherWaitsForIt(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, dead, restarted, _ := startClusterOfThree(t, seed)
		epoch := c.openWriter("zone")
		dead.process.Kill()
		restarted.process.Kill()
		c.world.RunFor(time.Minute)
		restarted.start()
		c.requireNoLeader()
		c.requireProblem("node " + restarted.address + " has restarted, and waits for " + dead.address)
		restarted.restartWithOverride()
		require.Greater(t, c.openWriter("zone"), epoch)
	})
}

// Otherwise the quorum peer, which keeps the exclusion, would attest to a disk from before that work.
func TestExcludedReplicaFormsNoMajorityUntilBothOthersKnow(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, excluded, running, quorumPeer := startClusterOfThree(t, seed)
		excluded.process.Pause()
		c.world.RunFor(testReplaceAfter + 4*time.Second)
		epoch := c.openWriter("zone")
		quorumPeer.crash()
		c.world.RunFor(5 * time.Second)
		excluded.process.Resume()
		// A paused leader needs time to step down.
		c.world.RunFor(5 * time.Second)
		c.requireNoLeader()
		c.requireProblem("node " + running.address + " has worked without " + excluded.address + ", and waits for " + quorumPeer.address)
		switch seed / 3 % 3 {
		case 0:
			quorumPeer.start()
		case 1:
			quorumPeer.wipeDisk()
			quorumPeer.start()
			c.requireNoLeader()
			c.waitUntilHealthyAfterDiskLoss(15 * time.Second)
		default:
			running.restartWithOverride()
			c.requireNoLeader()
			require.Len(t, c.recoverThrough(running).Lost, 1)
		}
		require.Greater(t, c.openWriter("zone"), epoch)
	})
}

func TestExcludedReplicaReturnsWhileTheOtherTwoAreCutOffFromEachOther(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, excluded, first, second := startClusterOfThree(t, seed)
		excluded.crash()
		c.world.RunFor(testReplaceAfter + 4*time.Second)
		c.world.Partition([]string{first.address}, []string{second.address})
		c.world.RunFor(5 * time.Second)
		excluded.start()
		c.openWriter("zone")
	})
}

// The disk is from the time of the exclusion, which has ended since.
func TestEndedExclusionAttestsToNoDisk(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, excluded, rolledBack, stale := startClusterOfThree(t, seed)
		excluded.process.Kill()
		c.world.RunFor(5 * time.Second)
		backup := rolledBack.disk.clone()
		excluded.start()
		c.waitUntilHealthy(15 * time.Second)
		excluded.crash()
		rolledBack.process.Kill()
		// The write counters would expose this rollback too.
		header := stale.getProbe().Header
		c.world.RunFor(5 * time.Second)
		header.WriteCounters = nil
		rolledBack.durableDisk = backup
		rolledBack.start()
		c.requireNoLeader()
		require.False(t, *rolledBack.getProbe().IsVerified)
	})
}

// A paused process answers nothing and refuses no connection, like a machine without power.
func TestReplicaOfThreeRestartsBesideARemovedSilentNode(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, silent, restarted, _ := startClusterOfThree(t, seed)
		silent.process.Pause()
		c.world.RunFor(10 * time.Second)
		require.Zero(t, c.countVotingSlots(silent))
		restarted.crash()
		c.world.RunFor(10 * time.Second)
		restarted.start()
		c.openWriter("zone")
	})
}

// startClusterOfFive returns a healthy cluster, and two sets of its nodes that depend on seed.
func startClusterOfFive(t *testing.T, seed uint64) (c *testCluster, minority, majority []*testNode) {
	c = startHealthyCluster(t, seed, 5)
	c.world.RunFor(3 * time.Second)
	nodes := slices.Concat(c.nodes[seed%5:], c.nodes[:seed%5])
	return c, nodes[:2], nodes[2:]
}

// killNodes kills nodes, and runs until their envelopes in flight, which would expose a rollback, are gone.
func (c *testCluster) killNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.process.Kill()
	}
	c.world.RunFor(8 * time.Second)
}

func startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.start()
	}
}

// tryOpenWriter allows time for an election, and returns the epoch that node assigns, or zero without a leader.
func (c *testCluster) tryOpenWriter(node *testNode) uint64 {
	c.world.RunFor(10 * time.Second)
	return c.sendCommand(node, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}).Epoch
}

// The three disks are as after a full stop beside two dead replicas, but those two have witnessed later writes.
func TestTwoRestoredReplicasOfFiveFormNoMajorityWithAStaleOne(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, witnesses, majority := startClusterOfFive(t, seed)
		stale, restored := majority[0], majority[1:]
		c.killNodes(witnesses...)
		firstBackup, secondBackup := restored[0].disk.clone(), restored[1].disk.clone()
		c.killNodes(stale)
		startNodes(witnesses...)
		epoch := c.openWriter("zone")
		c.killNodes(slices.Concat(witnesses, restored)...)

		restored[0].durableDisk, restored[1].durableDisk = firstBackup, secondBackup
		startNodes(majority...)
		require.Zero(t, c.tryOpenWriter(stale))
		startNodes(witnesses...)
		require.Greater(t, c.openWriter("zone"), epoch)
	})
}

// One replica starts once without its volume. With its volume, it has no record of the writes of that time.
func TestReplicaThatRanWithoutItsVolumeHidesNoRollback(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				c := startHealthyCluster(t, seed, nodeCount)
				c.world.RunFor(3 * time.Second)
				offset := int(seed) % nodeCount
				nodes := slices.Concat(c.nodes[offset:], c.nodes[:offset])
				witnesses, majority := nodes[:nodeCount/2], nodes[nodeCount/2:]
				restored, unmounted := majority[0], majority[1]
				c.killNodes(witnesses...)
				c.killNodes(majority[1:]...)
				backup, volume := restored.disk.clone(), unmounted.durableDisk.clone()
				unmounted.wipeDisk()
				unmounted.start()
				startNodes(witnesses...)
				epoch := c.tryOpenWriter(restored)
				c.killNodes(c.listNodes((*testNode).isRunning)...)

				restored.durableDisk, unmounted.durableDisk = backup, volume
				startNodes(majority...)
				if nextEpoch := c.tryOpenWriter(restored); nextEpoch != 0 {
					require.Greater(t, nextEpoch, epoch)
					epoch = nextEpoch
				}
				startNodes(witnesses...)
				require.Greater(t, c.openWriter("zone"), epoch)
			})
		})
	}
}

// The quorum peer keeps running behind a partition, and so keeps its exclusion.
func TestPartitionedQuorumPeerHidesNoRollback(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, excluded, quorumPeer, rolledBack := startClusterOfThree(t, seed)
		c.killNodes(excluded)
		c.world.Partition([]string{quorumPeer.address}, []string{excluded.address, rolledBack.address})
		c.killNodes(rolledBack)
		backup := rolledBack.durableDisk.clone()
		excluded.startOnceWithOverride()
		rolledBack.startOnceWithOverride()
		c.world.RunFor(15 * time.Second)
		require.Zero(t, c.tryOpenWriter(rolledBack), "the quorum peer would attest to a disk without this epoch")
		c.killNodes(excluded, rolledBack)

		rolledBack.durableDisk = backup
		c.world.Heal()
		rolledBack.start()
		c.openWriter("zone")
	})
}

// The process of the original directory may still run, on a machine that has lost the address.
func TestOtherDirectoryAtTheQuorumPeersAddressEndsNoExclusion(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, excluded, quorumPeer, running := startClusterOfThree(t, seed)
		c.killNodes(excluded)
		backup := quorumPeer.disk.clone()
		c.openWriter("zone")
		c.killNodes(quorumPeer)
		if quorumPeer.durableDisk = backup; seed%2 == 0 {
			quorumPeer.wipeDisk()
		}
		// The copy hears the excluded replica before the one that exposes it.
		running.process.Pause()
		startNodes(quorumPeer, excluded)
		c.world.RunFor(3 * time.Second)
		running.process.Resume()
		c.requireNoLeader()
		require.Contains(t, fmt.Sprint(c.sendCommand(running, statusCommand).Cluster.Problems),
			"node "+running.address+" has worked without "+excluded.address+", and waits for "+quorumPeer.address)
	})
}

// restartInIsolation returns the probe of a new process of node, which receives no message.
func (c *testCluster) restartInIsolation(node *testNode) raft.Probe {
	c.killNodes(node)
	c.world.Partition([]string{node.address}, listAddresses(c.nodes))
	node.start()
	c.world.RunFor(2 * time.Second)
	return node.getProbe()
}

// buildEnvelope returns an envelope of senderID, which says that quorumPeerID keeps own.
func buildEnvelope(own raft.StoredExclusion, senderID, quorumPeerID uint64) *wire.RaftEnvelope {
	return &wire.RaftEnvelope{From: senderID, Exclusions: []wire.Exclusion{{ReplicaID: quorumPeerID, Number: own.Number, ExcludedID: own.ExcludedID}}}
}

func TestOnlyFreshEnvelopesOfAllQuorumPeersAttestForExcludedReplicas(t *testing.T) {
	c, dead, running := startClusterOfFive(t, 1)
	c.killNodes(dead...)
	restarted := c.restartInIsolation(running[0])
	own, listAwaitedVoters := restarted.Header.Exclusion, restarted.ListAwaitedVoters
	restarted.HandleExclusions(buildEnvelope(own, own.SecondQuorumPeerID, own.SecondQuorumPeerID), true)
	require.Len(t, listAwaitedVoters(), 4, "one of two quorum peers")
	restarted.HandleExclusions(buildEnvelope(own, own.QuorumPeerID, own.QuorumPeerID), false)
	require.Len(t, listAwaitedVoters(), 4, "an envelope from before the start")
	restarted.HandleExclusions(buildEnvelope(own, own.SecondQuorumPeerID, own.QuorumPeerID), true)
	require.Len(t, listAwaitedVoters(), 4, "a relayed state")
	restarted.HandleExclusions(buildEnvelope(own, own.QuorumPeerID, own.QuorumPeerID), true)
	require.ElementsMatch(t, own.ListQuorumPeers(), listAwaitedVoters())
}

func TestRestartedReplicaPublishesItsExclusionOnlyAfterAFreshRaftMessageOfAQuorumPeer(t *testing.T) {
	c, dead, node, _ := startClusterOfThree(t, 1)
	c.killNodes(dead)
	restarted := c.restartInIsolation(node)
	own, payload := restarted.Header.Exclusion, []byte{1}
	restarted.HandleExclusions(&wire.RaftEnvelope{From: own.QuorumPeerID, Payload: payload}, true)
	require.NotContains(t, restarted.ListKnownExclusions(), own.Exclusion, "an unverified replica")
	*restarted.IsVerified = true
	restarted.HandleExclusions(&wire.RaftEnvelope{From: own.QuorumPeerID, Payload: payload}, false)
	require.NotContains(t, restarted.ListKnownExclusions(), own.Exclusion, "an envelope from before the start")
	restarted.HandleExclusions(&wire.RaftEnvelope{From: own.ExcludedID, Payload: payload}, true)
	require.NotContains(t, restarted.ListKnownExclusions(), own.Exclusion, "an envelope of the excluded replica")
	restarted.HandleExclusions(&wire.RaftEnvelope{From: own.QuorumPeerID}, true)
	require.NotContains(t, restarted.ListKnownExclusions(), own.Exclusion, "an envelope without a Raft message")
	restarted.HandleExclusions(&wire.RaftEnvelope{From: own.QuorumPeerID, Payload: payload}, true)
	require.Contains(t, restarted.ListKnownExclusions(), own.Exclusion)
}

func TestRestartedReplicaPublishesNoExclusionThatItHasEnded(t *testing.T) {
	c, dead, node, _ := startClusterOfThree(t, 1)
	c.killNodes(dead)
	restarted := c.restartInIsolation(node)
	own := restarted.Header.Exclusion
	restarted.EndExclusion(own.Number)
	*restarted.IsVerified = true
	restarted.HandleExclusions(&wire.RaftEnvelope{From: own.QuorumPeerID, Payload: []byte{1}}, true)
	require.NotContains(t, restarted.ListKnownExclusions(), own.Exclusion)
}

func (c *testCluster) hasExclusion() bool {
	return slices.ContainsFunc(c.nodes, func(node *testNode) bool {
		return node.isRunning() && node.hasReplica() && node.getProbe().Header.Exclusion.ExcludedID != 0
	})
}

func TestReturnOfEitherExcludedReplicaEndsTheExclusion(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, dead, _ := startClusterOfFive(t, seed/2)
		c.killNodes(dead...)
		require.True(t, c.hasExclusion())
		dead[seed%2].start()
		c.world.RunFor(3 * time.Second)
		require.False(t, c.hasExclusion())
	})
}

func TestRestartWithoutTheOverrideExcludesNoBrieflySilentReplica(t *testing.T) {
	c, _, _, _ := startClusterOfThree(t, 1)
	followers := c.listFollowers()
	followers[0].process.Pause()
	followers[1].process.Kill()
	followers[1].start()
	require.False(t, c.world.RunUntil(2*time.Second, c.hasExclusion))
	require.True(t, *followers[1].getProbe().IsVerified)
}

func TestReplicaRestartsWhileTwoOfFiveAreDead(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, dead, running := startClusterOfFive(t, seed)
		for _, node := range dead {
			if seed%2 == 0 {
				node.process.Pause()
			} else {
				node.process.Kill()
			}
		}
		c.world.RunFor(8 * time.Second)
		for _, node := range slices.Concat(running, running) {
			epoch := c.openWriter("zone")
			c.killNodes(node)
			node.start()
			require.Greater(t, c.openWriter("zone"), epoch)
		}
	})
}

// Either excluded replica could otherwise lead the other and the running one, without the quorum peers' knowledge.
func TestTwoExcludedReplicasFormNoMajorityUntilAQuorumPeerKnows(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, excluded, majority := startClusterOfFive(t, seed)
		c.world.Partition(listAddresses(excluded), listAddresses(majority))
		epoch := c.tryOpenWriter(majority[0])
		require.Positive(t, epoch)
		c.killNodes(majority[1:]...)
		c.world.Heal()
		replica := majority[0].getProbe()
		term := replica.GetTerm()
		for _, node := range excluded {
			node.getProbe().SendMessage(&raftpb.Message{
				Type: new(raftpb.MsgHeartbeat), From: new(node.controller.member.GetReplicaID()), To: &replica.Header.ReplicaID, Term: new(term + 1),
			})
		}
		c.requireNoLeader()
		require.Equal(t, term, replica.GetTerm())
		c.requireProblem("node " + majority[0].address + " has worked without ")
		majority[1+seed%2].start()
		require.Greater(t, c.openWriter("zone"), epoch)
	})
}

// The stale quorum peer runs behind a partition, and keeps the exclusion that the other two have ended.
func TestRunningQuorumPeerOfFiveHidesNoRollback(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, witnesses, majority := startClusterOfFive(t, seed)
		stale, restored := majority[0], majority[1:]
		c.killNodes(witnesses...)
		c.world.Partition([]string{stale.address}, listAddresses(c.nodes))
		c.world.RunFor(5 * time.Second)
		firstBackup, secondBackup := restored[0].disk.clone(), restored[1].disk.clone()
		startNodes(witnesses...)
		require.Positive(t, c.tryOpenWriter(restored[0]))
		c.killNodes(slices.Concat(witnesses, restored)...)
		stale.process.ResetConnections("")

		restored[0].durableDisk, restored[1].durableDisk = firstBackup, secondBackup
		c.world.Heal()
		startNodes(restored...)
		c.requireNoLeader()
		require.Zero(t, restored[0].invalidationCount+restored[1].invalidationCount, "the stale quorum peer has no evidence")
	})
}

func TestReplicaRestartsBesideTwoSilentNodesOfFour(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 4)
		c.world.RunFor(3 * time.Second)
		replicas := c.listFollowers()
		replicas[0].process.Pause()
		c.listNodes(func(node *testNode) bool { return !node.hasReplica() })[0].process.Pause()
		c.world.RunFor(testReplaceAfter / 2)
		c.killNodes(replicas[1])
		replicas[1].start()
		require.True(t, c.world.RunUntil(time.Minute, c.hasLeader), "the controller has no leader")
	})
}

func TestReplicaRestartsJustAfterTheOverride(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, dead, first, second := startClusterOfThree(t, seed)
		c.killNodes(dead, first, second)
		first.startOnceWithOverride()
		second.startOnceWithOverride()
		require.True(t, c.world.RunUntil(time.Minute, c.hasLeader))
		c.killNodes(first)
		first.start()
		require.True(t, c.world.RunUntil(time.Minute, c.hasLeader), "the controller has no leader")
	})
}

// A follower's proposal that its quorum peer did not accept must end before that quorum peer fails.
func TestFollowerEndsItsExclusionOfAnotherFollower(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, _, _, _ := startClusterOfThree(t, seed)
		leader, followers := c.getLeader(), c.listFollowers()
		followers[1].getProbe().EndExclusion(seed % 2)
		followers[0].getProbe().StoreExclusion(raft.StoredExclusion{
			QuorumPeerID: leader.controller.member.GetReplicaID(), Exclusion: wire.Exclusion{Number: 1, ExcludedID: followers[1].controller.member.GetReplicaID()},
		})
		c.world.Reject(followers[0].address, followers[1].address)
		c.world.Reject(followers[1].address, followers[0].address)
		c.world.RunFor(3 * time.Second)
		c.world.Heal()
		c.world.RunFor(3 * time.Second)
		c.killNodes(leader)
		c.openWriter("zone")
	})
}

// Once the skipped replica has returned, its silence toward another follower is normal.
func TestOverrideExcludesNoReplicaThatHasReturned(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, absent, first, second := startClusterOfThree(t, seed)
		c.killNodes(absent, first, second)
		first.startOnceWithOverride()
		second.startOnceWithOverride()
		c.openWriter("zone")
		absent.start()
		c.waitUntilHealthy(15 * time.Second)
		require.False(t, c.world.RunUntil(10*time.Second, c.hasExclusion))
	})
}

func TestFourNodesRestartTogetherBesideARemovedNode(t *testing.T) {
	for _, test := range []struct {
		name                   string
		hasReplica, isReplaced bool
	}{{"without a replica", false, false}, {"with a replaced replica", true, true}, {"with an excluded replica", true, false}} {
		t.Run(test.name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				c := startHealthyCluster(t, seed, 4)
				c.world.RunFor(3 * time.Second)
				candidates := c.listNodes(func(node *testNode) bool { return node.controller.GetStats().IsReplica == test.hasReplica })
				dead := candidates[int(seed)%len(candidates)]
				c.killNodes(dead)
				require.Zero(t, c.countVotingSlots(dead))
				if test.isReplaced {
					c.world.RunFor(health.ReplicaExpiryMultiple * dead.controller.config.DemoteAfter)
				}
				isAwaited := slices.Contains(c.newest.Controllers, c.newest.FindNodeByAddress(dead.address).ID)
				require.Equal(t, test.hasReplica && !test.isReplaced, isAwaited)
				require.Equal(t, isAwaited, c.hasExclusion())
				epoch, running := c.openWriter("zone"), c.listNodes((*testNode).isRunning)
				c.killNodes(running...)
				startNodes(running...)
				if isAwaited {
					c.requireNoLeader()
					c.requireProblem("has restarted, and waits for " + dead.address)
					dead.start()
				}
				require.Greater(t, c.openWriter("zone"), epoch)
			})
		})
	}
}

// The quorum peer still hears the third replica, so it would never accept, and only it could end the proposal.
func TestFailedLinkStartsNoExclusion(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, _, _, _ := startClusterOfThree(t, seed)
		leader, followers := c.getLeader(), c.listFollowers()
		c.world.Partition([]string{leader.address}, []string{followers[0].address})
		require.False(t, c.world.RunUntil(15*time.Second, c.hasExclusion))
	})
}

func TestExclusionEndsAfterItsQuorumPeerHasLeft(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 4)
		c.world.RunFor(3 * time.Second)
		proposer, followers := c.getLeader(), c.listFollowers()
		quorumPeer, excluded := followers[0], followers[1]
		c.world.Partition([]string{proposer.address}, listAddresses(c.nodes))
		proposer.getProbe().StoreExclusion(raft.StoredExclusion{
			QuorumPeerID: quorumPeer.controller.member.GetReplicaID(), Exclusion: wire.Exclusion{Number: 100, ExcludedID: excluded.controller.member.GetReplicaID()},
		})
		c.world.RunFor(time.Second)
		proposer.process.ResetConnections("")
		c.killNodes(proposer)
		c.world.Heal()
		c.runCommand(wire.Command{Action: wire.ActionLeave, Address: quorumPeer.address})
		quorumPeerID := quorumPeer.controller.identity.GetNodeID()
		require.True(t, c.world.RunUntil(30*time.Second, func() bool { return !slices.Contains(c.newest.Controllers, quorumPeerID) }))
		c.killNodes(quorumPeer)
		proposer.start()
		c.waitUntilHealthy(15 * time.Second)
		require.False(t, c.hasExclusion())
	})
}

func TestOnlyARingFromAfterTheAppliedGroupShowsThatAQuorumPeerHasLeft(t *testing.T) {
	_, _, node, quorumPeer := startClusterOfThree(t, 1)
	applied := node.controller.member.GetState().Placement.Ring
	for _, test := range []struct {
		version                          uint64
		isMember, isController, expected bool
	}{
		{applied.Version - 1, false, false, false},
		{applied.Version + 1, false, false, true},
		{applied.Version + 1, true, false, false},
		{applied.Version + 2, true, false, true},
		{applied.Version + 2, true, true, false},
	} {
		adopted := *applied
		adopted.Version, node.disk.ring = test.version, &adopted
		if !test.isMember {
			adopted.Nodes = nil
		}
		if !test.isController {
			adopted.Controllers = nil
		}
		require.Equal(t, test.expected, node.getProbe().HasLeftGroup(quorumPeer.controller.member.GetReplicaID()), "%+v", test)
	}
}

// The leader finds the dead replica's envelopes in its queue before the envelopes of the live one.
func TestResumedLeaderExcludesNoLiveReplica(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, _, _, _ := startClusterOfThree(t, seed)
		leader, followers := c.getLeader(), c.listFollowers()
		resumed, deadID := leader.getProbe(), followers[0].controller.member.GetReplicaID()
		queued := &wire.RaftEnvelope{From: deadID, To: resumed.Header.ReplicaID, Exclusions: []wire.Exclusion{{ReplicaID: deadID, ExcludedID: followers[1].controller.member.GetReplicaID()}}}
		leader.process.Pause()
		c.killNodes(followers[0])
		leader.process.Resume()
		require.NoError(t, leader.controller.member.HandleEnvelope(queued))
		require.Zero(t, resumed.Header.Exclusion.ExcludedID)
		c.openWriter("zone")
	})
}

func TestOverrideTakesNoUnverifiedReplicaAsItsQuorumPeer(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, overridden, rolledBack, intact := startClusterOfThree(t, seed)
		backup := rolledBack.disk.clone()
		c.openWriter("zone")
		c.world.RunFor(2 * time.Second)
		// This entry makes the write counters of the first one durable.
		epoch := c.openWriter("zone")
		c.world.RunFor(2 * time.Second)
		c.killNodes(c.nodes...)
		overridden.startOnceWithOverride()
		c.world.RunFor(3 * time.Second)
		rolledBack.durableDisk = backup
		rolledBack.start()
		require.False(t, c.world.RunUntil(4*time.Second, c.hasExclusion))
		require.Equal(t, 1, rolledBack.invalidationCount)
		intact.start()
		require.Greater(t, c.openWriter("zone"), epoch)
	})
}

// The second follower's last offer is still recent when the first has been silent for an election timeout.
func TestLeaderTakesNoQuorumPeerThatFailedJustAfterTheThirdReplica(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, _, _, _ := startClusterOfThree(t, seed)
		followers := c.listFollowers()
		followers[0].process.Kill()
		c.world.RunFor(600 * time.Millisecond)
		c.killNodes(followers[1])
		require.False(t, c.hasExclusion())
	})
}

// It could not accept a proposal.
func TestReplicaWithAnExclusionOffersNoOther(t *testing.T) {
	c, dead, node, _ := startClusterOfThree(t, 1)
	c.killNodes(dead)
	require.NotZero(t, node.getProbe().Header.Exclusion.ExcludedID)
	require.Zero(t, node.getProbe().BuildOffer())
}
