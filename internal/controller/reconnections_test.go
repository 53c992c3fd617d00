package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestOnlyARestartOrARemovedNodeStartsAReconnectionWait(t *testing.T) {
	c := startHealthyCluster(t, 1, 4)
	node := c.nodes[0]
	getWait := func() time.Duration {
		return c.sendCommand(node, wire.Command{Action: wire.ActionDescribeDiskWait}).ReconnectionWait
	}
	require.Zero(t, getWait(), "after init")
	node.crash()
	node.start()
	require.Greater(t, getWait(), 2*time.Second, "after a restart")
	c.world.RunFor(reconnectionTimeout)
	require.Zero(t, getWait())

	c.waitUntilHealthy(time.Minute)
	c.runCommand(wire.Command{Action: wire.ActionLeave, Address: c.nodes[3].address})
	require.True(t, c.world.RunUntil(time.Minute, func() bool { return len(node.GetRing().Nodes) == 3 }))
	require.Greater(t, getWait(), 2*time.Second, "after a leave")
}
