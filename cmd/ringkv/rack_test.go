package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Three machines run two nodes each, and each machine is a rack.
func TestTwoNodesOnAMachineSurviveItsLoss(t *testing.T) {
	t.Parallel()
	const machineCount, nodesPerMachine = 3, 2
	c := &testCluster{t: t, addresses: allocateAddresses(machineCount * nodesPerMachine)}
	initialization := c.run("init")
	for index, address := range c.addresses {
		c.addNode(address, "--rack", fmt.Sprint("machine-", index/nodesPerMachine))
	}
	initialization.requireSuccess()
	c.writeKeys("zone", 200)
	for _, node := range c.nodes[:nodesPerMachine] {
		node.kill()
	}
	// A range with two voters on the lost machine would have no quorum.
	c.writeKeys("zone", 400)
	require.Len(t, c.readAll(), 400)
}
