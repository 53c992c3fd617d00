package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// startMixedCluster returns a cluster of 6 whose last node runs formatVersion.
func startMixedCluster(t *testing.T, formatVersion uint8) (c *testCluster, outdated *testNode) {
	c = newTestCluster(t, 1, 6)
	outdated = c.nodes[5]
	outdated.process.FormatVersion = formatVersion
	c.repeatUntilDone(c.newInitCommand())
	c.waitUntilHealthy(time.Second)
	return c, outdated
}

func TestFormatVersionWaitsForStoppedMember(t *testing.T) {
	const formatVersion uint8 = wire.MinFormatVersion
	c, outdated := startMixedCluster(t, formatVersion)
	outdated.crash()
	c.world.RunFor(2 * testReplaceAfter)
	require.Equal(t, ring.NodeReplaced, c.getState(outdated))
	status := c.waitUntilHealthy(time.Second)
	require.Equal(t, formatVersion, status.FormatVersion)
	require.Equal(t, formatVersion, c.nodes[0].controller.config.Host.GetRing().FormatVersion)
	require.Len(t, status.Warnings, 1)
	require.Contains(t, status.Warnings[0], "start the new release on "+outdated.address+";")

	outdated.start()
	c.world.RunFor(5 * time.Second)
	status = c.waitUntilHealthy(10 * time.Second)
	require.EqualValues(t, wire.FormatVersion, status.FormatVersion)
	require.Empty(t, status.Warnings)
	for _, node := range c.nodes {
		require.EqualValues(t, wire.FormatVersion, node.controller.config.Host.GetRing().FormatVersion, node.address)
	}
}

func TestNodeOfThePreviousReleaseCannotJoinAfterTheUpgrade(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	outdated := c.addNode()
	outdated.start()
	outdated.process.FormatVersion = wire.MinFormatVersion
	c.world.RunFor(10 * time.Second)
	require.ErrorIs(t, outdated.failure, env.ErrRefused)
	require.ErrorContains(t, outdated.failure, "the cluster uses wire format 6, and this node's release has format 5")
	require.Len(t, c.waitUntilHealthy(time.Second).Nodes, 3)
}

func TestFormatVersionRisesOnceLostMemberHasLeft(t *testing.T) {
	c, outdated := startMixedCluster(t, wire.MinFormatVersion)
	outdated.crash()
	c.repeatUntilDone(wire.Command{Action: wire.ActionLeave, Address: outdated.address})
	require.EqualValues(t, wire.FormatVersion, c.waitUntilHealthy(5*time.Second).FormatVersion)
}

func TestDowngradedReplicaCannotLead(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	followers := c.listFollowers()
	downgraded, behind := followers[0], followers[1]
	behind.crash()
	c.openWriter("zone")
	leader := c.getLeader()
	downgraded.crash()
	downgraded.start()
	downgraded.process.FormatVersion = wire.MinFormatVersion
	c.world.RunFor(5 * time.Second)
	// Of these two, only the downgraded replica has a log that can win an election.
	leader.crash()
	behind.startsTrusted = true
	behind.start()
	c.world.RunFor(10 * time.Second)
	require.False(t, downgraded.controller.GetStats().IsLeader)

	downgraded.crash()
	downgraded.start()
	leader.start()
	c.waitUntilHealthy(30 * time.Second)
}
