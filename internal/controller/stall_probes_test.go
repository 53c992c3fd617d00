package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// startClusterWithSilentNeighbor returns two nodes without a controller replica, of which the second is silent as a neighbor of the first.
func startClusterWithSilentNeighbor(t *testing.T) (c *testCluster, prober, neighbor *testNode) {
	c = startHealthyCluster(t, 1, 7)
	nodes := c.listNodes(func(node *testNode) bool { return node.controller.replica == nil })
	nodes[0].silentNeighbors = []ring.NodeID{nodes[1].controller.identity.Node}
	return c, nodes[0], nodes[1]
}

func (c *testCluster) stallConnectionsLate(sender, receiver *testNode) {
	c.world.ShouldStall = func(from, to string, byteCount uint64) bool {
		return from == sender.address && to == receiver.address && byteCount > 1_000_000
	}
}

func TestNodeWhoseConnectionsStallAfterAMegabyteIsReplacedUntilThatEnds(t *testing.T) {
	c, prober, neighbor := startClusterWithSilentNeighbor(t)
	c.stallConnectionsLate(neighbor, prober)
	require.True(t, c.world.RunUntil(15*time.Second, func() bool { return c.getState(neighbor) == ring.NodeDown }))
	prober.silentNeighbors = nil
	require.False(t, c.world.RunUntil(3*testReplaceAfter, func() bool { return c.getState(neighbor) == ring.NodeUp }))
	require.Equal(t, ring.NodeReplaced, c.getState(neighbor))
	c.world.ShouldStall = nil
	c.waitUntilHealthy(10 * time.Second)
	require.NotZero(t, c.countVotingSlots(neighbor))
}

func TestSingleStallOfALongProbeDemotesNobody(t *testing.T) {
	c, prober, neighbor := startClusterWithSilentNeighbor(t)
	c.stallConnectionsLate(neighbor, prober)
	require.True(t, c.world.RunUntil(15*time.Second, func() bool {
		link := prober.controller.impairments.links[neighbor.controller.identity.Node]
		return link != nil && link.stallCount == 1
	}))
	prober.silentNeighbors = nil
	neighbor.process.PowerOff()
	require.False(t, c.world.RunUntil(15*time.Second, func() bool { return len(prober.controller.getReport().UnreachableNodes) > 0 }))
}

func TestSilentNeighborThatPassesGetsOneLongProbeAMinute(t *testing.T) {
	c, prober, neighbor := startClusterWithSilentNeighbor(t)
	probeCount := 0
	c.world.OnSend = func(from, _ string, message wire.Message) {
		if _, isProbe := message.(*wire.Inspect); isProbe && from == prober.address {
			probeCount++
		}
	}
	c.world.RunFor(time.Second)
	require.Less(t, probeCount, minAnsweredProbeCount)
	const seconds = 100
	require.False(t, c.world.RunUntil(seconds*time.Second, func() bool { return c.getState(neighbor) != ring.NodeUp }))
	require.InDelta(t, 2*seconds+2*longProbeRoundCount, probeCount, 5)
}
