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
