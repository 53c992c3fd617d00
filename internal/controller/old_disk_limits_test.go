package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// The override hides the rollback, as the restoration of a virtual machine with its memory does.
func TestControllerWaitsForRecoverWhenTheWitnessOfAnUndetectedRollbackReturns(t *testing.T) {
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
	rolledBack.durableDisk, rolledBack.startsTrusted, stale.startsTrusted = backup, true, true
	rolledBack.start()
	stale.start()
	c.world.RunFor(10 * time.Second)
	require.NotEqual(t, witness, c.getLeader())
	c.world.Heal()
	c.world.RunFor(10 * time.Second)
	require.Equal(t, 1, rolledBack.invalidationCount)
	require.False(t, c.world.RunUntil(time.Minute, c.hasLeader), "the controller has a leader")
	c.recoverThrough(witness)
	c.openWriter("zone")
}

// No override hides the rollbacks: the only witness of one runs on an old directory too, and later on its original.
func TestControllerWaitsForRecoverWhenAnOriginalDirectoryReturnsAfterTwoRollbacks(t *testing.T) {
	c, stale, witness, rolledBack := startClusterOfThree(t, 1)
	c.killNodes(stale)
	c.killNodes(witness, rolledBack)
	witnessBackup, rolledBackBackup := witness.durableDisk.clone(), rolledBack.durableDisk.clone()
	witness.startOnceWithOverride()
	rolledBack.startOnceWithOverride()
	for range 3 {
		c.openWriter("first-history")
	}
	c.killNodes(witness, rolledBack)
	original := witness.durableDisk.clone()

	clear(c.rings)
	witness.durableDisk, rolledBack.durableDisk = witnessBackup, rolledBackBackup
	startNodes(c.nodes...)
	c.openWriter("second-history")
	c.killNodes(witness)
	witness.durableDisk = original
	witness.start()
	c.world.RunFor(20 * time.Second)
	require.Equal(t, 1, rolledBack.invalidationCount)
	require.False(t, c.world.RunUntil(time.Minute, c.hasLeader), "the controller has a leader")
	c.recoverThrough(witness)
	c.openWriter("zone")
}

// The recovery gives up a quorum peer that is only cut off, and so keeps its exclusion.
func TestLostNodeThatKeepsRunningHidesARollbackUntilItMeetsTheRecovery(t *testing.T) {
	c, excluded, quorumPeer, rolledBack := startClusterOfThree(t, 1)
	c.killNodes(excluded)
	c.world.Partition([]string{quorumPeer.address}, []string{excluded.address, rolledBack.address})
	backup := rolledBack.disk.clone()
	excluded.start()
	require.Len(t, c.recoverThrough(rolledBack, quorumPeer).Lost, 1)
	epoch := c.tryOpenWriter(rolledBack)
	require.Positive(t, epoch)
	c.killNodes(excluded, rolledBack)

	rolledBack.durableDisk = backup
	c.world.Heal()
	rolledBack.start()
	nextEpoch := c.tryOpenWriter(rolledBack)
	require.Positive(t, nextEpoch)
	require.LessOrEqual(t, nextEpoch, epoch)

	excluded.start()
	require.True(t, c.world.RunUntil(10*time.Second, func() bool { return !quorumPeer.isServing() }), "the quorum peer must stop at a node that has the recovery")
	nextEpoch = c.tryOpenWriter(rolledBack)
	require.True(t, nextEpoch == 0 || nextEpoch > epoch, "epoch %d follows epoch %d", nextEpoch, epoch)
}

func TestExcludedReplicaWaitsForASecondOneThatHasDied(t *testing.T) {
	c, excluded, _, second := startClusterOfThree(t, 1)
	excluded.process.Kill()
	c.world.RunFor(8 * time.Second)
	epoch := c.openWriter("zone")
	second.process.Kill()
	c.world.RunFor(5 * time.Second)
	excluded.start()
	require.False(t, c.world.RunUntil(time.Minute, c.hasLeader), "the controller has a leader")
	second.start()
	require.Greater(t, c.openWriter("zone"), epoch)
}

func TestExcludedReplicaWaitsForRecoverAfterASecondOneHasLostItsDisk(t *testing.T) {
	c, excluded, _, second := startClusterOfThree(t, 1)
	c.killNodes(excluded)
	c.killNodes(second)
	second.wipeDisk()
	startNodes(excluded, second)
	require.False(t, c.world.RunUntil(time.Minute, c.hasLeader), "the controller has a leader")
	c.waitUntilHealthyAfterDiskLoss(15 * time.Second)
}

func TestTwoReplicasOfThreeThatRestartTogetherWaitForTheThirdOrForRecover(t *testing.T) {
	c, excluded, first, second := startClusterOfThree(t, 1)
	c.killNodes(excluded)
	epoch := c.openWriter("zone")
	c.killNodes(first, second)
	startNodes(first, second)
	require.False(t, c.world.RunUntil(time.Minute, c.hasLeader), "the controller has a leader")
	c.requireDone(first, c.planRecovery(false))
	require.Greater(t, c.openWriter("zone"), epoch)
}
