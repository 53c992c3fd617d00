package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultStateDirectory(t *testing.T) {
	base := t.TempDir()
	t.Setenv("XDG_STATE_HOME", base)
	current, released := filepath.Join(base, "ringkv-agent"), filepath.Join(base, "ringkv")
	require.NoError(t, os.WriteFile(released, nil, 0o600))
	require.Equal(t, current, getDefaultStateDirectory(), "the binary is in the same directory")
	require.NoError(t, os.Remove(released))
	require.NoError(t, os.Mkdir(released, 0o700))
	require.Equal(t, released, getDefaultStateDirectory(), "the last release has stored its epochs")
	require.NoError(t, os.Mkdir(current, 0o700))
	require.Equal(t, current, getDefaultStateDirectory())
}

func TestAgentProbesReadNoKey(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	agent := cluster.run("agent", "--listen", allocateAddresses(1)[0])
	agent.waitForLog("agent is ready")
	for _, node := range cluster.nodes {
		node.sendSignal(syscall.SIGSTOP)
	}
	agent.waitForLog("cut off from the cluster")
	for _, node := range cluster.nodes {
		node.sendSignal(syscall.SIGCONT)
	}
	agent.waitForLog("reaches the cluster again")
	cluster.getStatus("--wait")
	require.Empty(t, decodeJSON[activityJSON](t, cluster.run("top", "--sort", "reads", "--json").requireSuccess()).Keys)
}
