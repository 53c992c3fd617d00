package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestLeaveNamesTheNodeThatItWaitsFor(t *testing.T) {
	for state, impairNode := range map[string]func(*testCluster, *testNode){
		"in maintenance": func(c *testCluster, node *testNode) {
			c.repeatUntilDone(wire.Command{Action: wire.ActionStartMaintenance, Address: node.address})
		},
		"full": func(_ *testCluster, node *testNode) { node.isDiskFull = true },
	} {
		t.Run(state, func(t *testing.T) {
			c := startHealthyCluster(t, 1, 4)
			impairNode(c, c.nodes[1])
			c.world.RunFor(2 * time.Second)
			reply := c.runCommand(wire.Command{Action: wire.ActionLeave, Address: c.nodes[2].address})
			require.Contains(t, reply.Message, "wait for node "+c.nodes[1].address+", which is "+state)
		})
	}
}

func TestStatusNamesAJoinedNodeWithoutRoomForItsShare(t *testing.T) {
	c := startClusterOfThreeRacks(t, 1, ampleBytes, ampleBytes)
	joined := c.addNode()
	joined.rack, joined.indexLimitBytes, joined.diskBytes, joined.isAccepting = "d", ampleBytes, ring.SlotCount/100, true
	joined.start()
	c.waitForProblem("node " + joined.address + " lacks the disk space or index memory")
	joined.diskBytes = ampleBytes
	c.waitUntilHealthy(time.Minute)
}
