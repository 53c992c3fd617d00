package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func startClusterWithData(t *testing.T, rangeBytes int64) *lagCluster {
	c := startLagCluster(t)
	for _, node := range c.nodes {
		node.rangeBytes = rangeBytes
	}
	c.world.RunFor(2 * time.Second)
	return c
}

func TestDeadNodeGetsSparesOnceItsOutageHasOutlastedTheirCopy(t *testing.T) {
	for rangeBytes, expectedDelay := range map[int64]time.Duration{300 << 20: 3 * time.Second, 3 << 30: 12 * time.Second} {
		c := startClusterWithData(t, rangeBytes)
		c.slow.crash()
		require.False(t, c.world.RunUntil(expectedDelay-time.Second, c.hasSpare), "%d bytes", rangeBytes)
		require.True(t, c.world.RunUntil(5*time.Second, c.hasSpare), "%d bytes", rangeBytes)
		c.world.RunFor(2 * time.Second)
		c.slow.start()
		c.waitUntilHealthy(10 * time.Second)
		require.False(t, c.hasSpare())
	}
}

func TestOutageGetsNoEarlySpare(t *testing.T) {
	for name, prepare := range map[string]func(c *lagCluster){
		"in maintenance": func(c *lagCluster) {
			c.repeatUntilDone(wire.Command{Action: wire.ActionStartMaintenance, Address: c.slow.address})
		},
		"in an overload": func(c *lagCluster) {
			for _, node := range c.nodes {
				node.isOverloaded = true
			}
		},
		"with little data": func(c *lagCluster) {
			for _, node := range c.nodes {
				node.rangeBytes = 10 << 20
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithData(t, 300<<20)
			prepare(c)
			c.slow.crash()
			require.False(t, c.world.RunUntil(15*time.Second, c.hasSpare))
		})
	}
}
