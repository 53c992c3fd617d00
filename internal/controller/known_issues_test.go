package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/wire"
)

// The override hides the rollback, as the restoration of a virtual machine with its memory does.
func TestControllerKeepsALeaderWhenTheWitnessOfAnUndetectedRollbackReturns(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	witness, rolledBack, stale := c.partitionLeaderFromOneFollower()
	backup := rolledBack.disk.clone()
	for range 3 {
		require.Positive(t, c.sendCommand(witness, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}).Epoch)
	}
	c.world.Partition([]string{witness.address}, []string{rolledBack.address})
	rolledBack.process.PowerOff()
	stale.process.PowerOff()
	witness.process.ResetConnections("")
	rolledBack.durableDisk, rolledBack.isDiskTrusted, stale.isDiskTrusted = backup, true, true
	rolledBack.start()
	stale.start()
	c.world.RunFor(10 * time.Second)
	require.NotEqual(t, witness, c.getLeader())
	c.world.Heal()
	c.world.RunFor(10 * time.Second)
	require.Equal(t, 1, rolledBack.invalidationCount)
	hasLeader := c.world.RunUntil(time.Minute, c.hasLeader)
	knownissue.Expect(t, "has no leader", func(t require.TestingT) { require.True(t, hasLeader, "the controller has no leader") })
}

func TestExcludedReplicaReturnsAfterASecondOneHasDied(t *testing.T) {
	c, excluded, _, second := startClusterOfThree(t, 1)
	excluded.process.Kill()
	c.world.RunFor(8 * time.Second)
	second.process.Kill()
	c.world.RunFor(5 * time.Second)
	excluded.start()
	hasLeader := c.world.RunUntil(time.Minute, c.hasLeader)
	knownissue.Expect(t, "has no leader", func(t require.TestingT) { require.True(t, hasLeader, "the controller has no leader") })
}
