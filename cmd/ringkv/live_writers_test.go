package main

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The pause of the agent stands for its backoff, so the commands reach the nodes first unless the machine is very slow.
func TestCommandsWaitForRunningWritersAfterAFullRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "")
	agent, connection := c.connectAgent("--writer", "zone")
	require.NoError(t, connection.Set(t.Context(), "key", "first", 0).Err())
	agent.sendSignal(syscall.SIGSTOP)
	c.stopNodes(c.nodes...)
	c.startNodes(c.nodes...)
	for _, node := range c.nodes {
		node.waitForLog("node started")
	}
	put, list := c.run("put", "--writer", "zone", "key", "refused"), c.run("writer", "list")
	time.Sleep(500 * time.Millisecond)
	agent.sendSignal(syscall.SIGCONT)
	put.requireFailure("a live process holds")
	require.Contains(t, list.requireSuccess(), "connected")
}
