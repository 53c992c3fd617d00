package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// copyNodes returns stopped nodes on new addresses, each with a copy of the directory of one of originals.
func copyNodes(t *testing.T, originals ...*testNode) (copies []*testNode) {
	t.Helper()
	for _, original := range originals {
		addresses := allocateAddresses(2)
		copies = append(copies, &testNode{address: addresses[0], httpAddress: addresses[1], directory: copyDirectory(t, original.directory)})
	}
	return copies
}

// createStoppedCluster returns a stopped cluster of 3 nodes that has saved "value" in "key".
func createStoppedCluster(t *testing.T) *testCluster {
	t.Helper()
	c := startCluster(t, 3, "")
	c.run("put", "--writer", "owner", "key", "value").requireSuccess()
	c.requireConvergence()
	c.stopNodes(c.nodes...)
	return c
}

func TestCopiesThatStartWithTheirOriginalsFormNoSecondCluster(t *testing.T) {
	t.Parallel()
	c := createStoppedCluster(t)
	copies := copyNodes(t, c.nodes...)
	// No original answers the first start, and that start must not authorize the next.
	c.startNodes(copies...)
	for index, copied := range copies {
		requireWait(t, copied, c.nodes[index].address)
	}
	c.stopNodes(copies...)
	c.startNodes(copies...)
	c.startNodes(c.nodes...)
	requireOneCluster(c, copies)
}

// requireWait waits until node asks for the confirmation of its move from formerAddress. It fails if the node starts instead.
func requireWait(t *testing.T, node *testNode, formerAddress string) {
	t.Helper()
	waitUntil(t, "the node waits or starts", func() bool {
		return strings.Contains(node.stderr.String(), "--moved-from "+formerAddress) || strings.Contains(node.stderr.String(), "node started")
	})
	require.NotContains(t, node.stderr.String(), "node started")
}

// requireOneCluster requires that, of each node of c and its copy, one exits, and that the others form a cluster with most originals.
// On a loaded machine, the last original may start so late that its copy has taken over.
func requireOneCluster(c *testCluster, copies []*testNode) {
	c.t.Helper()
	const refusal = "which is running at"
	takeoverCount := 0
	for index, refused := range copies {
		waitUntil(c.t, "the copy or its original is refused", func() bool {
			return strings.Contains(refused.stderr.String()+c.nodes[index].stderr.String(), refusal)
		})
		if !strings.Contains(refused.stderr.String(), refusal) {
			c.nodes[index], c.addresses[index], refused = refused, refused.address, c.nodes[index]
			takeoverCount++
		}
		refused.requireFailure(refusal + " " + c.nodes[index].address)
	}
	require.LessOrEqual(c.t, takeoverCount, 1)
	c.requireConvergence()
	require.Equal(c.t, "value\n", c.run("get", "key").requireSuccess())
}

// The snapshots get the very files that the cluster ran on, so no attribute of a file exposes them.
func TestOriginalsThatStartAfterTheirVolumeSnapshotsFormNoSecondCluster(t *testing.T) {
	t.Parallel()
	c := createStoppedCluster(t)
	snapshots, originalAddresses := copyNodes(t, c.nodes...), c.addresses
	c.addresses = []string{snapshots[0].address, snapshots[1].address, snapshots[2].address}
	for index, original := range c.nodes {
		original.directory, snapshots[index].directory = snapshots[index].directory, original.directory
	}
	c.startNodes(snapshots...)
	for index, snapshot := range snapshots {
		requireWait(t, snapshot, originalAddresses[index])
	}
	c.run("status").requireFailure("--moved-from")
	c.addresses = originalAddresses
	c.startNodes(c.nodes...)
	requireOneCluster(c, snapshots)
}

func TestNodesMoveOneAtATimeWithoutAFlag(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "")
	c.run("put", "--writer", "owner", "key", "value").requireSuccess()
	for index, original := range c.nodes {
		c.requireConvergence()
		c.stopNodes(original)
		c.nodes[index] = copyNodes(t, original)[0]
		c.addresses[index] = c.nodes[index].address
		c.startNode(c.nodes[index])
	}
	c.requireConvergence()
	require.Equal(t, "value\n", c.run("get", "key").requireSuccess())
}

func TestMovedFromConfirmsOnlyOneMove(t *testing.T) {
	t.Parallel()
	c := createStoppedCluster(t)
	originals := c.nodes
	c.nodes = copyNodes(t, originals...)
	c.addresses = []string{c.nodes[0].address, c.nodes[1].address, c.nodes[2].address}
	for index, moved := range c.nodes {
		c.startNode(moved, "--moved-from", originals[index].address)
	}
	c.requireConvergence()
	c.stopNodes(c.nodes...)

	secondCopy := copyNodes(t, c.nodes[0])[0]
	c.startNode(secondCopy, "--moved-from", originals[0].address)
	requireWait(t, secondCopy, c.nodes[0].address)
	c.stopNodes(secondCopy)
	c.startNodes(c.nodes...)
	c.requireConvergence()
	require.Equal(t, "value\n", c.run("get", "key").requireSuccess())
}

// One original is no majority, so no leader can refuse the copy.
func TestConfirmedCopyIsRefusedWhileItsOriginalAnswers(t *testing.T) {
	t.Parallel()
	c := createStoppedCluster(t)
	original := c.nodes[0]
	copied := copyNodes(t, original)[0]
	c.startNode(original)
	original.waitForLog("node started")
	c.startNode(copied, "--moved-from", original.address)
	copied.requireFailure("which is running at " + original.address)
}

func TestRenamedDirectoryStartsOnANewAddressWithoutAFlag(t *testing.T) {
	t.Parallel()
	c := createStoppedCluster(t)
	moved, renamedDirectory := c.nodes[0], filepath.Join(t.TempDir(), "renamed")
	require.NoError(t, os.Rename(moved.directory, renamedDirectory))
	moved.directory, moved.address = renamedDirectory, allocateAddresses(1)[0]
	c.addresses[0] = moved.address
	c.startNodes(c.nodes...)
	c.requireConvergence()
	require.Equal(t, "value\n", c.run("get", "key").requireSuccess())
}

func TestStatusAdvisesNoLossForNodesThatWaitOnNewAddresses(t *testing.T) {
	t.Parallel()
	c := createStoppedCluster(t)
	for index, moved := range copyNodes(t, c.nodes[:2]...) {
		c.startNodes(moved)
		requireWait(t, moved, c.nodes[index].address)
		c.addresses[index] = moved.address
	}
	c.startNodes(c.nodes[2])
	c.nodes[2].waitForLog("waiting for witnesses")
	problems := strings.Join(c.getStatus().Problems, "\n")
	require.Contains(t, problems, "has restarted, and waits for")
	require.NotContains(t, problems, "--disks-not-restored")
	require.NotContains(t, problems, "--accept-data-loss")
}

func TestCommandsAndProbesNameANodeThatWaitsOnANewAddress(t *testing.T) {
	t.Parallel()
	c := createStoppedCluster(t)
	moved, advice := copyNodes(t, c.nodes[0])[0], "--moved-from "+c.nodes[0].address
	c.startNodes(moved, c.nodes[1])
	c.nodes[1].waitForLog("node started")
	requireWait(t, moved, c.nodes[0].address)

	// Without the new address in --cluster, the commands cannot find the node.
	require.Contains(t, strings.Join(c.getStatus().Problems, "\n"), "--moved-from")
	c.run("recover").requireFailure("--moved-from")

	c.addresses[0] = moved.address
	require.Contains(t, c.getStatus().Problems[0], advice)
	c.run("recover").requireFailure(advice)
	c.run("recover", "--accept-data-loss", "--save-to", t.TempDir()).requireFailure(advice)

	statusCode, _ := fetchURL(t, http.DefaultClient, "http://"+moved.httpAddress+"/health")
	require.Equal(t, http.StatusOK, statusCode)
	statusCode, body := fetchURL(t, http.DefaultClient, "http://"+moved.httpAddress+"/ready")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	require.Contains(t, body, advice)
	statusCode, body = fetchURL(t, http.DefaultClient, "http://"+moved.httpAddress+"/metrics")
	require.Equal(t, http.StatusInternalServerError, statusCode, "a failed scrape fires RingkvNodeDown")
	require.Contains(t, body, advice)

	// The commands probe the address of every member, also one that --cluster omits.
	c.stopNodes(moved)
	moved.address, c.addresses = c.nodes[2].address, c.addresses[1:2]
	c.startNode(moved)
	requireWait(t, moved, c.nodes[0].address)
	require.Contains(t, c.getStatus().Problems[0], advice)
	c.run("recover", "--accept-data-loss", "--save-to", t.TempDir()).requireFailure(advice)
}

func TestNodesThatMoveTogetherWaitForMovedFrom(t *testing.T) {
	t.Parallel()
	c := createStoppedCluster(t)
	formerAddresses := c.addresses
	c.addresses = allocateAddresses(len(c.nodes))
	for index, node := range c.nodes {
		node.address = c.addresses[index]
		c.startNode(node)
		requireWait(t, node, formerAddresses[index])
	}
	c.stopNodes(c.nodes...)
	for index, node := range c.nodes {
		c.startNode(node, "--moved-from", formerAddresses[index])
	}
	c.requireConvergence()
	require.Equal(t, "value\n", c.run("get", "key").requireSuccess())
}

func TestInitOnEmptyDirectoriesSaysThatTheClusterIsNew(t *testing.T) {
	t.Parallel()
	const notice = "the cluster is new and empty"
	c := createStoppedCluster(t)
	for _, node := range c.nodes {
		node.directory = t.TempDir()
	}
	c.startNodes(c.nodes...)
	output := c.run("init").requireSuccess()
	require.Contains(t, output, notice)
	require.Contains(t, output, fmt.Sprint("--cluster-id ", c.getStatus().ClusterID))
	require.Empty(t, c.readAll())
	require.NotContains(t, c.run("init").requireSuccess(), notice)
}
