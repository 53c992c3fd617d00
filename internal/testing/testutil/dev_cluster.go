package testutil

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/localcluster"
)

const logPollInterval = 50 * time.Millisecond

var startedNodePattern = regexp.MustCompile(`started node-\d+ on \S+, process (\d+)`)

// DevCluster is a run of "ringkv dev", for tests of programs that are built separately from the test.
type DevCluster struct {
	*localcluster.Process
	// Addresses has the addresses of the nodes, the agent and the nodes' HTTP servers, in that order.
	Addresses      []string
	NodeProcessIDs []int
}

// StartDevCluster appends the arguments of "dev" to command, which runs a ringkv binary, and
// returns once the cluster is ready. The cluster is killed at the end of the test.
func StartDevCluster(t *testing.T, command *exec.Cmd, nodeCount int, dataDirectory string) DevCluster {
	t.Helper()
	addresses, err := localcluster.AllocateAddresses(2*nodeCount + 1)
	require.NoError(t, err)
	command.Args = append(command.Args, "dev", "--nodes", strconv.Itoa(nodeCount), "--base-port", strings.TrimPrefix(addresses[0], "127.0.0.1:"), "--data-dir", dataDirectory)
	logPath := filepath.Join(t.TempDir(), "dev.log")
	process, err := localcluster.StartWithLog(command, logPath)
	require.NoError(t, err)
	t.Cleanup(func() { localcluster.Stop(syscall.SIGKILL, process) })
	// The command exits if its cluster does not start in time.
	var log []byte
	for !strings.Contains(string(log), "ready:") {
		select {
		case <-process.Exited():
			require.FailNow(t, "ringkv dev ended", process.DescribeExit())
		case <-time.After(logPollInterval):
		}
		log, err = os.ReadFile(logPath)
		require.NoError(t, err)
	}
	cluster := DevCluster{Process: process, Addresses: addresses}
	for _, match := range startedNodePattern.FindAllStringSubmatch(string(log), -1) {
		processID, err := strconv.Atoi(match[1])
		require.NoError(t, err)
		cluster.NodeProcessIDs = append(cluster.NodeProcessIDs, processID)
	}
	require.Len(t, cluster.NodeProcessIDs, nodeCount, "log: %s", log)
	return cluster
}

// FormatNodeAddresses returns the value of the flag --cluster.
func (c DevCluster) FormatNodeAddresses() string {
	return strings.Join(c.Addresses[:len(c.NodeProcessIDs)], ",")
}
