package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestThreeReplicasRestartWithoutOneLink(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, middle, first, second := startClusterOfThree(t, seed)
		if seed%2 == 0 {
			c.killNodes(middle)
		}
		epoch := c.openWriter("zone")
		c.killNodes(c.nodes...)
		c.world.Partition([]string{first.address}, []string{second.address})
		startNodes(c.nodes...)
		require.Greater(t, c.tryOpenWriter(middle), epoch)
	})
}

// Only witness has the entry that rolledBack has lost, and they cannot reach each other.
func TestRollbackLosesNoEntryWhenOnlyTheThirdReplicaReachesItsWitness(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		for _, hasLostCounters := range []bool{false, true} {
			c := startHealthyCluster(t, seed, 3)
			witness, rolledBack, stale := c.partitionLeaderFromOneFollower()
			c.world.Partition([]string{rolledBack.address}, []string{stale.address})
			backup := rolledBack.disk.clone()
			var epoch uint64
			for range 3 {
				epoch = c.sendCommand(witness, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}).Epoch
				require.Positive(t, epoch)
			}
			witness.process.PowerOff()
			rolledBack.process.PowerOff()
			stale.process.ResetConnections("")
			c.world.RunFor(8 * time.Second)
			c.world.Heal()
			c.world.Partition([]string{witness.address}, []string{rolledBack.address})
			rolledBack.durableDisk = backup
			startNodes(witness, rolledBack)
			if hasLostCounters {
				require.True(t, c.world.RunUntil(time.Second, func() bool { return witness.controller != nil && witness.hasReplica() }))
				witness.getProbe().Header.WriteCounters = nil
			}
			c.world.RunFor(20 * time.Second)
			if !hasLostCounters {
				require.Equal(t, 1, rolledBack.invalidationCount)
				c.world.Heal()
			}
			require.Greater(t, c.tryOpenWriter(stale), epoch)
		}
	})
}
