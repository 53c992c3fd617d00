package main

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The commands time out before a connection attempt or a request does, which would name the address.
func TestTimeoutNamesAnAddressThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	// After its restart, the first node still sends its ring, but serves no read.
	cluster.nodes[0].kill()
	cluster.nodes[1].sendSignal(syscall.SIGSTOP)
	cluster.nodes[2].sendSignal(syscall.SIGSTOP)
	cluster.startNode(cluster.nodes[0])
	waitUntil(t, "the first node answers", func() bool { return cluster.run("status", "--cluster", cluster.addresses[0]).waitForExit() == 0 })
	for _, arguments := range [][]string{{"get", "key"}, {"scan", ""}, {"export", filepath.Join(t.TempDir(), "backup")}} {
		command := cluster.run(append(arguments, "--cluster", cluster.addresses[0], "--timeout", "3s")...)
		require.Equal(t, exitFailure, command.waitForExit())
		message := command.stderr.String()
		require.True(t, strings.Contains(message, cluster.addresses[1]) || strings.Contains(message, cluster.addresses[2]), message)
		require.LessOrEqual(t, strings.Count(message, "context deadline exceeded"), 1, message)
	}
}
