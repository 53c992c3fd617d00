package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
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

// isDemotedAfterResets resets resetCount consecutive long probes on a link with a round trip of 10 ms, and reports whether one of its ends is demoted.
func isDemotedAfterResets(t *testing.T, resetCount int) (isDemoted bool) {
	c, prober, neighbor := startClusterWithSilentNeighbor(t)
	isProbe := func(from, to string, message wire.Message) bool {
		_, isInspect := message.(*wire.Inspect)
		return isInspect && from == prober.address && to == neighbor.address
	}
	requestCount, sentAt := 0, time.Duration(0)
	c.world.OnSend = func(from, to string, message wire.Message) {
		if isProbe(from, to, message) {
			requestCount, sentAt = requestCount+1, c.world.Now()
		}
	}
	for range 10_000 {
		c.world.HoldMessages(func(from, to string, message wire.Message) bool {
			return isProbe(from, to, message) && c.world.Now()-sentAt < 10*time.Millisecond
		})
		c.world.RunFor(time.Millisecond)
		if resetCount > 0 && requestCount >= longProbeRoundCount/2 {
			resetCount, requestCount, prober.silentNeighbors = resetCount-1, 0, nil
			neighbor.process.ResetConnections(prober.address)
		}
		isDemoted = isDemoted || c.getState(neighbor) != ring.NodeUp || c.getState(prober) != ring.NodeUp
	}
	require.Zero(t, resetCount)
	c.world.Heal()
	c.waitUntilHealthy(10 * time.Second)
	return isDemoted
}

func TestOneResetOfALongProbeDemotesNoNode(t *testing.T) {
	require.False(t, isDemotedAfterResets(t, 1))
}

func TestTwoResetsOfLongProbesDemoteNoNode(t *testing.T) {
	require.False(t, isDemotedAfterResets(t, 2), "a node with working links was demoted")
}

func TestLinkThatResetsEveryLongProbeCountsAsCut(t *testing.T) {
	c, prober, neighbor := startClusterWithSilentNeighbor(t)
	requestCount := 0
	c.world.OnSend = func(from, to string, message wire.Message) {
		if _, isProbe := message.(*wire.Inspect); isProbe && from == prober.address && to == neighbor.address {
			requestCount++
		}
	}
	require.True(t, c.world.RunUntil(15*time.Second, func() bool {
		if requestCount >= longProbeRoundCount/2 {
			requestCount, prober.silentNeighbors = 0, nil
			neighbor.process.ResetConnections(prober.address)
		}
		return c.getState(neighbor) != ring.NodeUp || c.getState(prober) != ring.NodeUp
	}))
	c.waitUntilHealthy(10 * time.Second)
}
