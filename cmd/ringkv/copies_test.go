package main

import (
	"os"
	"path/filepath"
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
	requireRefusals := func() {
		for index, copied := range copies {
			copied.requireFailure("--moved-from " + c.nodes[index].address)
		}
	}
	// No original answers the first start, and a refused start must not authorize the next.
	c.startNodes(copies...)
	requireRefusals()
	c.startNodes(copies...)
	c.startNodes(c.nodes...)
	requireRefusals()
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
	secondCopy.requireFailure("--moved-from " + c.nodes[0].address)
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
