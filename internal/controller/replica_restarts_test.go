package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// The leader has the acknowledgement of one follower, whose disk then loses the entry. A second follower
// attests to that disk before it gets the entry, and its acknowledgement would complete the majority.
func TestAcknowledgementFromBeforeARollbackCommitsNothing(t *testing.T) {
	for name, restartsWitness := range map[string]bool{"running witness": false, "restarted witness": true} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				c := startHealthyCluster(t, seed, 5)
				c.world.RunFor(3 * time.Second)
				leader, followers := c.getLeader(), c.listFollowers()
				restored, witness := followers[0], followers[1]
				c.world.Partition([]string{leader.address}, listAddresses(followers[1:]))
				c.world.RunFor(20 * time.Millisecond)
				snapshot := restored.disk.clone()
				var firstEpoch uint64
				c.startCommand(leader, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}, func(reply wire.CommandReply) { firstEpoch = reply.Epoch })
				require.True(t, c.world.RunUntil(time.Second, func() bool {
					return leader.getProbe().GetLeaderTerm().GetMatchIndex(restored.controller.member.GetReplicaID()) > leader.controller.member.GetAppliedIndex()
				}))

				c.world.Partition([]string{leader.address}, []string{restored.address})
				restored.process.PowerOff()
				restored.durableDisk = snapshot
				restored.start()
				require.True(t, c.world.RunUntil(time.Second, func() bool {
					return restored.hasReplica() && restored.getProbe().CountMissingWitnesses() <= 0
				}))
				if restartsWitness {
					witness.process.Kill()
					witness.start()
					c.world.RunFor(100 * time.Millisecond)
				}

				c.world.Heal()
				c.world.Partition([]string{leader.address, witness.address}, []string{restored.address, followers[2].address, followers[3].address})
				c.world.RunUntil(2*time.Second, func() bool { return firstEpoch != 0 })
				leader.process.PowerOff()
				witness.process.PowerOff()
				if secondEpoch := c.tryOpenWriter(restored); secondEpoch != 0 {
					require.Greater(t, secondEpoch, firstEpoch)
				}
			})
		})
	}
}

// The first two nodes speak only format version 4, and would refuse an envelope with the IDs of restarts.
func TestRestartCostsAtMostOneElectionDuringAnUpgrade(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, 5)
		c.nodes[0].process.FormatVersion, c.nodes[1].process.FormatVersion = wire.FormatVersion4, wire.FormatVersion4
		c.repeatUntilDone(c.newInitCommand())
		for _, node := range c.nodes[2:] {
			c.world.RunFor(3 * time.Second)
			leader := c.getLeader()
			term := leader.getProbe().GetAppliedTerm()
			node.crash()
			node.start()
			c.waitUntilHealthy(15 * time.Second)
			c.world.RunFor(10 * time.Second)
			if node != leader {
				// discardPartialMajority skips one term.
				require.LessOrEqual(t, c.getLeader().getProbe().GetAppliedTerm(), term+2)
			}
		}
	})
}
