package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/wire"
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
	n.isDiskTrusted = true
	n.start()
}

// startOnceWithOverride leaves later starts without the override.
func (n *testNode) startOnceWithOverride() {
	n.isDiskTrusted = true
	n.start()
	n.isDiskTrusted = false
}

// The other two replicas run behind a firewall that rejects the connections of the stale one.
func TestRefusedConnectionDoesNotShowThatAReplicaHasStopped(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, stale, witness, rolledBack := startClusterOfThree(t, seed)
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
		c.waitUntilHealthy(15 * time.Second)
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
			// The disks after a full stop are those of TestReplicaThatRanWithoutItsVolumeHidesNoRollback.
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

// Otherwise the partner, which keeps the exclusion, would attest to a disk from before that work.
func TestExcludedReplicaFormsNoMajorityUntilBothOthersKnow(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, excluded, running, partner := startClusterOfThree(t, seed)
		excluded.process.Pause()
		c.world.RunFor(testReplaceAfter + 4*time.Second)
		epoch := c.openWriter("zone")
		partner.crash()
		c.world.RunFor(5 * time.Second)
		excluded.process.Resume()
		// A paused leader needs time to step down.
		c.world.RunFor(5 * time.Second)
		c.requireNoLeader()
		c.requireProblem("node " + running.address + " has worked without " + excluded.address + ", and waits for " + partner.address)
		switch seed / 3 % 3 {
		case 0:
			partner.start()
		case 1:
			partner.wipeDisk()
			partner.start()
		default:
			running.restartWithOverride()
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
		header := &stale.controller.replica.storage.header
		c.world.RunFor(5 * time.Second)
		header.WriteCounters = nil
		rolledBack.durableDisk = backup
		rolledBack.start()
		c.requireNoLeader()
		require.False(t, rolledBack.controller.replica.witnesses.isVerified)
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

// The three disks are those of a full stop beside two dead replicas, but those two have witnessed later writes.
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
				// Of 3 replicas, two are lost: one is rolled back, and the empty directory has replaced the other.
				if nodeCount == 3 {
					c.requireNoLeader()
					c.recoverThrough(witnesses[0])
				}
				require.Greater(t, c.openWriter("zone"), epoch)
			})
		})
	}
}
