package controller

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/identity"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

var scaleNodeCount = flag.Int("nodes", 100, "cluster size in TestTenthOfNodesFailsAndJoins")

func TestTenthOfNodesFailsAndJoins(t *testing.T) {
	nodeCount := *scaleNodeCount
	c := startHealthyCluster(t, 1, nodeCount)
	leader := c.getLeader()
	var codec wire.Codec
	var messageCount, byteCount int
	c.world.OnSend = func(from, to string, message wire.Message) {
		if from == leader.address || to == leader.address {
			messageCount, byteCount = messageCount+1, byteCount+len(codec.Encode(nil, message))
		}
	}
	c.world.RunFor(20 * time.Second)
	t.Logf("idle leader: %d messages/s, %d bytes/s", messageCount/20, byteCount/20)
	c.world.OnSend = nil

	runChange := func(name string, waitTime time.Duration) {
		before := c.newest
		c.world.RunFor(waitTime)
		c.waitUntilHealthy(30 * time.Second)
		copiedSlots := 0
		for slot := range ring.SlotCount {
			old := before.FindRange(ring.Slot(slot))
			copiedSlots += len(placement.FilterIDs(c.newest.FindRange(ring.Slot(slot)).Voters, func(id ring.NodeID) bool { return !old.HasVoter(id) }))
		}
		shares := float64(copiedSlots) / (ring.ReplicaCount * ring.SlotCount) * 10
		t.Logf("%s: %d ring versions, %.2f shares for each node", name, c.newest.Version-before.Version, shares)
		require.Less(t, shares, 1.6)
	}
	// Nodes 5, 15, 25, ... share no range, so every range keeps its quorum.
	for index := 5; index < nodeCount; index += 10 {
		c.nodes[index].crash()
	}
	runChange("failure", testReplaceAfter+5*time.Second)
	for range nodeCount / 10 {
		c.addNode().start()
	}
	runChange("join", time.Second)
}

// Each version reaches every client. Only a range without a quorum gets its versions at once.
func TestLargeClusterSpacesTheRingVersionsThatAreNotUrgent(t *testing.T) {
	testutil.SkipIfShort(t, "a cluster of 240 nodes")
	c := startHealthyCluster(t, 1, 240)
	nodes := c.listNodes(func(node *testNode) bool { return !slices.Contains(c.newest.Controllers, getNodeID(node)) })
	firstVersion := c.newest.Version
	for index := range 20 {
		nodes[10*index].crash()
		c.world.RunFor(250 * time.Millisecond)
	}
	c.world.RunFor(5 * time.Second)
	require.LessOrEqual(t, c.newest.Version-firstVersion, uint64(8))

	degraded := c.newest.Ranges[slices.IndexFunc(c.newest.Ranges, func(shared ring.Range) bool {
		return len(shared.Voters) == ring.QuorumSize && !slices.ContainsFunc(shared.Voters, func(id ring.NodeID) bool { return slices.Contains(c.newest.Controllers, id) })
	})]
	c.listNodes(func(node *testNode) bool { return node.address == c.newest.FindNode(degraded.Voters[0]).Address })[0].crash()
	require.True(t, c.world.RunUntil(3*time.Second, func() bool { return len(c.newest.FindRange(degraded.First).Learners) > len(degraded.Learners) }))
	require.True(t, c.world.RunUntil(300*time.Millisecond, func() bool { return len(c.newest.FindRange(degraded.First).Voters) == ring.ReplicaCount }))
}

// Each Locate is a new connection, and a controller replica that is flooded with them cannot elect a leader.
func TestNodesWithoutALeaderDoNotFloodTheReplicas(t *testing.T) {
	const nodeCount, seconds = 256, 10
	c := startHealthyCluster(t, 1, nodeCount)
	replicas := c.listNodes(func(node *testNode) bool {
		return slices.ContainsFunc(c.newest.Controllers, func(id ring.NodeID) bool { return c.newest.FindNode(id).Address == node.address })
	})
	for _, replica := range replicas[1:] {
		replica.crash()
	}
	c.world.RunFor(10 * time.Second)
	locateCount := 0
	c.world.OnSend = func(_, to string, message wire.Message) {
		if _, isLocate := message.(*wire.Locate); isLocate && to == replicas[0].address {
			locateCount++
		}
	}
	c.world.RunFor(seconds * time.Second)
	require.Positive(t, locateCount)
	require.Less(t, locateCount/seconds, 3*identity.MaxLocatingNodeCount)

	for _, replica := range replicas[1:] {
		replica.start()
	}
	c.waitUntilHealthy(30 * time.Second)
}
