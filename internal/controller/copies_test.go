package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// The copies have moved, one at a time or with --moved-from. The directories that they left behind then see what a cluster sees after a full stop.
func TestDirectoriesLeftBehindByAMoveFormASecondCluster(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	originals := c.nodes
	for _, original := range originals {
		original.crash()
		c.addNode().durableDisk = original.durableDisk.clone()
	}
	for _, side := range [][]*testNode{c.nodes[len(originals):], originals} {
		// Each side has its own history of rings, because observeRing fails the test if two clusters use one version.
		history := &testCluster{t: t, world: c.world, rings: map[uint64]*ring.Ring{}, exclusionDiskIDs: map[wire.Exclusion]uint64{}}
		for _, node := range side {
			node.cluster, node.joinAddresses = history, listAddresses(side)
			node.start()
		}
		c.world.RunFor(15 * time.Second)
	}
	leaders := c.listNodes(func(node *testNode) bool {
		return node.isRunning() && node.controller.getLeader() != nil &&
			c.sendCommand(node, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}).Epoch != 0
	})
	require.Equal(t, 2, len(leaders))
}
