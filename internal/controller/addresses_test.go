package controller

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// requireSameNodes checks that the cluster becomes healthy with each node under its ID and disk ID in before, at its present address.
func (c *testCluster) requireSameNodes(before *ring.Ring, nodes []*testNode) {
	c.t.Helper()
	c.waitUntilHealthy(15 * time.Second)
	for _, node := range nodes {
		require.NoError(c.t, node.failure)
		require.Zero(c.t, node.invalidationCount)
		member := c.newest.FindNode(before.FindNodeByDisk(node.disk.id).ID)
		require.Equal(c.t, node.disk.id, member.DiskID)
		require.Equal(c.t, node.address, member.Address)
	}
}

func TestAllNodesRestartAtNewAddresses(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 3+int(seed))
		before := c.newest
		for _, node := range c.nodes {
			node.crash()
		}
		for index, node := range c.nodes {
			// Each node knows the new address of only one other.
			node.address, node.joinAddresses = fmt.Sprintf("moved%04d:1", index), []string{"moved0000:1"}
			node.start()
		}
		c.requireSameNodes(before, c.nodes)
		require.Len(t, c.newest.Nodes, len(c.nodes))
	})
}

func TestEmptyDiskUnderAnotherSpellingReplacesItsNode(t *testing.T) {
	c := startHealthyCluster(t, 1, 4)
	node := c.listNodes(func(node *testNode) bool { return !node.controller.GetStats().IsReplica })[0]
	id := c.newest.FindNodeByAddress(node.address).ID
	node.crash()
	node.wipeDisk()
	node.address = strings.ToUpper(node.address)
	node.start()
	c.world.RunFor(10 * time.Second)
	require.Len(t, c.waitUntilHealthy(time.Minute).Nodes, 4)
	require.Equal(t, node.address, c.newest.FindNode(id).Address)
}

func TestNodesRotateTheirAddresses(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 6)
		before, moved := c.newest, c.nodes[:2+seed%5]
		addresses := listAddresses(moved)
		for _, node := range moved {
			node.crash()
		}
		for index, node := range moved {
			node.address = addresses[(index+1)%len(addresses)]
			node.start()
			c.world.RunFor(time.Duration(seed) * 100 * time.Millisecond)
		}
		c.requireSameNodes(before, c.nodes)
	})
}

func TestLeaderIsElectedAfterStaleNamesAreCorrected(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 3)
		before, first, second := c.newest, c.nodes[1], c.nodes[2]
		exchanged := map[string]string{first.address: second.address, second.address: first.address, c.nodes[0].address: c.nodes[0].address}
		c.world.ResolveAddress = func(_, address string) string { return exchanged[address] }
		for _, node := range []*testNode{first, second} {
			node.process.Kill()
			node.start()
		}
		c.world.RunFor(3 * time.Second)
		c.world.ResolveAddress = nil
		c.requireSameNodes(before, c.nodes)
	})
}

// The empty disk appears at the address of an intact one, which must not count as a second lost disk.
func TestExchangeOfAddressesWithEmptyDiskKeepsIntactDisk(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 3)
		before, wiped, intact := c.newest, c.nodes[1], c.nodes[2]
		wiped.crash()
		intact.crash()
		wiped.wipeDisk()
		wiped.address, intact.address = intact.address, wiped.address
		wiped.start()
		c.world.RunFor(time.Duration(seed) * time.Second)
		intact.start()
		c.requireSameNodes(before, []*testNode{c.nodes[0], intact})
		require.Len(t, c.newest.Nodes, 3)
	})
}

func TestNodeWhoseAddressAndIDWereTakenJoinsAsNewNode(t *testing.T) {
	c := startHealthyCluster(t, 1, 4)
	displaced, successor := c.nodes[3], c.addNode()
	displaced.crash()
	displaced.address, successor.address = successor.address, displaced.address
	successor.start()
	c.waitUntilHealthy(15 * time.Second)
	displaced.start()
	c.world.RunFor(3 * time.Second)
	require.Len(t, c.waitUntilHealthy(15*time.Second).Nodes, 5)
	require.Equal(t, 1, displaced.invalidationCount)
}

func TestCopyOfRunningNodeIsRefused(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 6)
		before, originals := c.newest, c.nodes
		duplicate := c.addNode()
		duplicate.durableDisk = originals[seed%6].disk.clone()
		duplicate.start()
		c.world.RunFor(15 * time.Second)
		require.ErrorIs(t, duplicate.failure, env.ErrRefused)
		require.ErrorContains(t, duplicate.failure, "running at "+originals[seed%6].address)
		c.requireSameNodes(before, originals)
		require.Equal(t, before.Version, c.newest.Version)
	})
}
