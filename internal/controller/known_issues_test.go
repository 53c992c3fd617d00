package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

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
