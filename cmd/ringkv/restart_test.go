package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) stopNodes(nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		node.sendSignal(syscall.SIGTERM)
	}
	for _, node := range nodes {
		node.requireSuccess()
	}
}

func (c *testCluster) startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		c.startNode(node)
	}
}

func copyDirectory(t *testing.T, source string) string {
	t.Helper()
	destination := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(destination, os.DirFS(source)))
	return destination
}

// Neither the restored node nor the stale one knows of the last write, and together they are a majority.
func TestRestoredDirectoryFormsNoQuorumWithAStaleNode(t *testing.T) {
	t.Parallel()
	t.Run("brief absence", func(t *testing.T) { runRestoreBesideStaleNode(t, false) })
	t.Run("excluded replica", func(t *testing.T) { runRestoreBesideStaleNode(t, true) })
}

func runRestoreBesideStaleNode(t *testing.T, waitsForExclusion bool) {
	t.Parallel()
	c := startCluster(t, 3, "")
	restored, witness, stale := c.nodes[0], c.nodes[1], c.nodes[2]
	c.run("put", "--writer", "owner", "key", "old").requireSuccess()
	c.stopNodes(stale)
	restored.sendSignal(syscall.SIGSTOP)
	outdatedCopy := copyDirectory(t, restored.directory)
	restored.sendSignal(syscall.SIGCONT)

	c.run("put", "--timeout", "1m", "--writer", "owner", "key", "new").requireSuccess()
	exclusionLog := `msg="excluding absent controller replicas" addresses=` + stale.address
	if waitsForExclusion {
		restored.waitForLog(exclusionLog)
		witness.waitForLog(exclusionLog)
	}
	c.stopNodes(restored, witness)
	// On a slow machine, the write alone outlasts the delay of an exclusion. The log determines the only valid result.
	isStaleExcluded := strings.Contains(witness.stderr.String(), exclusionLog)

	restored.directory = outdatedCopy
	c.startNodes(restored, stale)
	read := c.run("get", "--timeout", "5s", "key")
	require.Equal(t, exitFailure, read.waitForExit(), "get printed %q", read.stdout.String())
	// Without a leader, status has only the wait of the node that answers first.
	waitUntil(t, "status names the wait of the restored node", func() bool {
		return strings.Contains(c.run("status").requireSuccess(), "node "+restored.address+" has restarted, and waits for "+witness.address)
	})

	// The witness exposes the copy. It has restarted too, and the original directory may have a write that its own lacks.
	c.startNode(witness)
	expectedWait := "waits for " + restored.address + " to return .* see ringkv recover"
	if isStaleExcluded {
		expectedWait = witness.address + " has worked without " + stale.address + ", and waits for " + restored.address + " .* see ringkv recover"
	}
	waitUntil(t, "status names the wait of the witness", func() bool {
		status := c.run("status")
		status.waitForExit()
		return regexp.MustCompile(expectedWait).MatchString(status.stdout.String())
	})
	read = c.run("get", "--timeout", "2s", "key")
	require.Equal(t, exitFailure, read.waitForExit(), "get printed %q", read.stdout.String())

	// The copy has a new disk ID by now, so the directory that the ring admits for its node is lost.
	arguments := c.waitForAdvisedCommand()
	require.Equal(t, []string{"recover", "--lost", restored.address}, arguments[:3])
	require.Equal(t, isStaleExcluded, slices.Contains(arguments, "--accept-data-loss"))
	if c.run(arguments...).requireSuccess(); isStaleExcluded {
		c.run("resume").requireSuccess()
	} else {
		restored.waitForLog("was given up by ringkv recover")
		c.startOnEmptyDisk(restored)
	}
	c.requireConvergence()
	require.Equal(t, "new\n", c.run("get", "key").requireSuccess())
}

func TestMovedDirectoriesStartWithAllNeighborsOrAfterARecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "")
	c.run("put", "--writer", "owner", "key", "value").requireSuccess()
	moveDirectories := func() {
		c.stopNodes(c.nodes...)
		for _, node := range c.nodes {
			node.directory = copyDirectory(t, node.directory)
		}
	}
	moveDirectories()
	c.startNodes(c.nodes...)
	c.requireConvergence()

	moveDirectories()
	c.startNodes(c.nodes[:2]...)
	c.run(c.waitForAdvisedCommand()...).requireSuccess()
	require.Equal(t, "value\n", c.run("get", "--timeout", "1m", "key").requireSuccess())
}

func TestIdleWriterStaysListedAfterARestartOfAllNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "")
	c.openWriter("idle")
	c.stopNodes(c.nodes...)
	c.startNodes(c.nodes...)
	c.requireConvergence()
	waitUntil(t, "the writer is connected", func() bool { return strings.Contains(c.run("writer", "list").requireSuccess(), "connected") })
	c.run("put", "--writer", "idle", "key", "value").requireFailure("a live process holds")
}
