package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func TestNodesRestartOnNewAndExchangedAddresses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, "")
	c.writeKeys("owner", 100)
	expected, ids := c.readAll(), map[*testNode]ring.NodeID{}
	for _, member := range c.getStatus().Nodes {
		for _, node := range c.nodes {
			if node.address == member.Address {
				ids[node] = member.ID
			}
		}
	}
	c.stopNodes(c.nodes...)
	c.addresses = append([]string{c.addresses[1], c.addresses[0]}, allocateAddresses(2)...)
	for index, node := range c.nodes {
		formerAddress := node.address
		node.address = c.addresses[index]
		c.startNode(node, "--moved-from", formerAddress)
	}
	c.requireConvergence()
	require.Equal(t, expected, c.readAll())
	members := map[string]ring.NodeID{}
	for _, member := range c.getStatus().Nodes {
		members[member.Address] = member.ID
	}
	require.Len(t, members, len(c.nodes))
	for _, node := range c.nodes {
		require.Equal(t, ids[node], members[node.address])
	}
}
