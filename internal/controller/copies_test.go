package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/wire"
)

// countLeadersAfterStartWithCopies restarts a cluster of 3 together with a copy of each node, and counts the leaders that then commit a command.
func countLeadersAfterStartWithCopies(t *testing.T, seed uint64) (leaderCount int) {
	c := startHealthyCluster(t, seed, 3)
	for _, original := range c.nodes {
		original.crash()
		c.addNode().durableDisk = original.durableDisk.clone()
	}
	for _, index := range c.world.Random().Perm(len(c.nodes)) {
		node := c.nodes[index]
		// Each node has its own history of rings, because observeRing fails the test if two clusters use one version.
		node.cluster, node.joinAddresses = &testCluster{t: t, world: c.world, rings: map[uint64]*ring.Ring{}}, listAddresses(c.nodes)
		node.start()
		c.world.RunFor(time.Millisecond)
	}
	c.world.RunFor(20 * time.Second)
	for _, node := range c.listNodes(func(node *testNode) bool { return node.isRunning() && node.controller.getLeader() != nil }) {
		if c.sendCommand(node, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}).Epoch != 0 {
			leaderCount++
		}
	}
	return leaderCount
}

func TestCopiesThatStartWithTheirOriginalsFormNoSecondCluster(t *testing.T) {
	hasSplit := false
	for seed := uint64(1); seed <= 40 && !hasSplit; seed++ {
		hasSplit = countLeadersAfterStartWithCopies(t, seed) > 1
	}
	knownissue.Expect(t, "two leaders", func(t require.TestingT) { require.False(t, hasSplit, "two leaders commit commands") })
}
