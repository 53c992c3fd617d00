package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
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
	rolledBack.durableDisk, rolledBack.startsTrusted, stale.startsTrusted = backup, true, true
	rolledBack.start()
	stale.start()
	c.world.RunFor(10 * time.Second)
	require.NotEqual(t, witness, c.getLeader())
	c.world.Heal()
	c.world.RunFor(10 * time.Second)
	require.Equal(t, 1, rolledBack.invalidationCount)
	hasLeader := c.world.RunUntil(time.Minute, c.hasLeader)
	c.recoverThrough(witness)
	c.openWriter("zone")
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

func TestExcludedReplicaReturnsAfterASecondOneHasLostItsDisk(t *testing.T) {
	c, excluded, _, second := startClusterOfThree(t, 1)
	c.killNodes(excluded)
	c.killNodes(second)
	second.wipeDisk()
	startNodes(excluded, second)
	hasLeader := c.world.RunUntil(time.Minute, c.hasLeader)
	c.waitUntilHealthyAfterDiskLoss(15 * time.Second)
	knownissue.Expect(t, "has no leader", func(t require.TestingT) { require.True(t, hasLeader, "the controller has no leader") })
}

// The restarted replica lacks a third witness, and the two that have kept running are no longer up to date.
func TestExcludedReplicaOfFiveReturnsAfterAThirdHasDied(t *testing.T) {
	c, excluded, majority := startClusterOfFive(t, 1)
	c.killNodes(excluded...)
	c.killNodes(majority[0])
	excluded[0].start()
	hasLeader := c.world.RunUntil(time.Minute, c.hasLeader)
	excluded[0].restartWithOverride()
	c.openWriter("zone")
	knownissue.Expect(t, "has no leader", func(t require.TestingT) { require.True(t, hasLeader, "the controller has no leader") })
}

// The brief return ends the exclusion on which the stopped replica relies.
func TestReplicaOfFiveRestartsAfterABriefReturnOfAnExcludedOne(t *testing.T) {
	c, excluded, majority := startClusterOfFive(t, 1)
	c.killNodes(excluded...)
	c.killNodes(majority[0])
	excluded[0].start()
	c.world.RunFor(time.Second)
	c.killNodes(excluded[0])
	majority[0].start()
	hasLeader := c.world.RunUntil(time.Minute, c.hasLeader)
	majority[0].restartWithOverride()
	c.openWriter("zone")
	knownissue.Expect(t, "has no leader", func(t require.TestingT) { require.True(t, hasLeader, "the controller has no leader") })
}

func TestTwoReplicasOfThreeRestartTogetherBesideAnExcludedOne(t *testing.T) {
	c, excluded, first, second := startClusterOfThree(t, 1)
	c.killNodes(excluded)
	c.openWriter("zone")
	c.killNodes(first, second)
	startNodes(first, second)
	hasLeader := c.world.RunUntil(time.Minute, c.hasLeader)
	knownissue.Expect(t, "has no leader", func(t require.TestingT) { require.True(t, hasLeader, "the controller has no leader") })
}

// No override hides the rollbacks: the only witness of one runs on an old directory too, and later on its original.
func TestControllerKeepsALeaderWhenAnOriginalDirectoryReturnsAfterTwoRollbacks(t *testing.T) {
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
	hasLeader := c.world.RunUntil(time.Minute, c.hasLeader)
	c.recoverThrough(witness)
	c.openWriter("zone")
	knownissue.Expect(t, "has no leader", func(t require.TestingT) { require.True(t, hasLeader, "the controller has no leader") })
}

// The recovery gives up a partner that is only cut off, and so keeps its exclusion.
func TestPartnerThatARecoveryGaveUpHidesNoRollback(t *testing.T) {
	c, excluded, partner, rolledBack := startClusterOfThree(t, 1)
	c.killNodes(excluded)
	c.world.Partition([]string{partner.address}, []string{excluded.address, rolledBack.address})
	backup := rolledBack.disk.clone()
	excluded.start()
	require.Len(t, c.recoverThrough(rolledBack, partner).Lost, 1)
	epoch := c.tryOpenWriter(rolledBack)
	require.Positive(t, epoch)
	c.killNodes(excluded, rolledBack)

	rolledBack.durableDisk = backup
	c.world.Heal()
	rolledBack.start()
	nextEpoch := c.tryOpenWriter(rolledBack)
	knownissue.Expect(t, "follows epoch", func(t require.TestingT) {
		require.True(t, nextEpoch == 0 || nextEpoch > epoch, "epoch %d follows epoch %d", nextEpoch, epoch)
	})
}

func TestExcludedReplicasOfFiveReturnBesideTwoStalledDisks(t *testing.T) {
	c, excluded, majority := startClusterOfFive(t, 1)
	c.killNodes(excluded...)
	majority[0].isDiskStalled, majority[1].isDiskStalled = true, true
	startNodes(excluded...)
	epoch := c.tryOpenWriter(majority[2])
	majority[0].resumeDisk()
	require.Positive(t, c.tryOpenWriter(majority[2]))
	knownissue.Expect(t, "commits nothing", func(t require.TestingT) { require.Positive(t, epoch, "the controller commits nothing") })
}
