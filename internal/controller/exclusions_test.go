package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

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
		for _, restarted := range [][]*testNode{{first}, {second}, {first, second}} {
			for _, node := range restarted {
				node.crash()
			}
			c.world.RunFor(time.Minute)
			for _, node := range restarted {
				node.start()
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

// excludeBehindFirewall rejects the connections between the two sets, and runs until majority has excluded the other.
func (c *testCluster) excludeBehindFirewall(excluded, majority []*testNode) {
	for _, node := range majority {
		for _, other := range excluded {
			c.world.Reject(node.address, other.address)
			c.world.Reject(other.address, node.address)
		}
	}
	c.world.RunFor(8 * time.Second)
	for _, node := range majority {
		require.Len(c.t, listExcluded(node.controller.replica.storage.header.Exclusion.Exclusion), len(excluded))
	}
}

func TestReplicasRestartWhileTwoOfFiveAreDead(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, dead, running := startClusterOfFive(t, seed)
		dead[0].process.Kill()
		dead[1].process.Kill()
		c.world.RunFor(8 * time.Second)
		for _, restarted := range [][]*testNode{running[:1], running[1:2], running[2:], running} {
			for _, node := range restarted {
				node.crash()
			}
			c.world.RunFor(3 * time.Second)
			for _, node := range restarted {
				node.start()
			}
			c.openWriter("zone")
			require.Len(t, c.newest.Controllers, 5)
		}
		dead[0].start()
		dead[1].start()
		c.waitUntilHealthy(30 * time.Second)
	})
}

// Otherwise the partners, which keep the exclusion, would attest to a disk from before that work.
func TestTwoExcludedReplicasFormNoMajorityUntilOnePartnerKnows(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, excluded, majority := startClusterOfFive(t, seed)
		running, partners := majority[0], majority[1:]
		c.excludeBehindFirewall(excluded, majority)
		epoch := c.openWriter("zone")
		for _, node := range partners {
			node.crash()
		}
		c.world.RunFor(5 * time.Second)
		c.world.Heal()
		c.requireNoLeader()
		c.requireProblem("node " + running.address + " has worked without ")
		switch partner := partners[seed%2]; seed / 2 % 3 {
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

// Either of the two could lead a majority with the other and one of the three.
func TestBothExcludedReplicasAreIgnored(t *testing.T) {
	c, excluded, majority := startClusterOfFive(t, 1)
	c.excludeBehindFirewall(excluded, majority)
	replica := majority[0].controller.replica
	term := replica.node.BasicStatus().GetTerm()
	for _, node := range excluded {
		heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &node.controller.replicaID, To: &replica.id, Term: new(term + 1)}
		require.NoError(t, replica.peers.handleEnvelope(&wire.RaftEnvelope{From: heartbeat.GetFrom(), To: replica.id, Payload: encodeProto(heartbeat)}))
		require.Equal(t, term, replica.node.BasicStatus().GetTerm())
	}
}

// One partner has withdrawn and is absent. The other was cut off, and still keeps the exclusion that the old disk has.
func TestOnePartnerOfTwoAttestsToNoDisk(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, excluded, majority := startClusterOfFive(t, seed)
		rolledBack, stale, witness := majority[0], majority[1], majority[2]
		c.excludeBehindFirewall(excluded, majority)
		backup := rolledBack.disk.clone()
		stale.process.Kill()
		c.world.Heal()
		epoch := c.openWriter("zone")
		for _, node := range c.listNodes((*testNode).isRunning) {
			node.process.Kill()
		}
		// Envelopes in flight would expose the rollback too.
		c.world.RunFor(5 * time.Second)
		rolledBack.durableDisk = backup
		rolledBack.start()
		stale.start()
		c.world.RunFor(20 * time.Second)
		require.False(t, rolledBack.controller.replica.witnesses.isVerified)
		for _, node := range []*testNode{witness, excluded[0], excluded[1]} {
			node.start()
		}
		require.Greater(t, c.openWriter("zone"), epoch)
	})
}
