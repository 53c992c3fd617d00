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

	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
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

// isVoterInNewestRing reports whether node votes in the first range of the newest ring that a node has. It needs no controller leader.
func (c *testCluster) isVoterInNewestRing(node *testNode) bool {
	c.t.Helper()
	client := admin.NewClient(c.addresses, nil)
	defer client.Close()
	newest, err := client.GetRing(c.t.Context())
	require.NoError(c.t, err)
	return newest.Ranges[0].HasVoter(newest.FindNodeByAddress(node.address).ID)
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
	// It can also outlast that of a demotion. The leader logs the change of the ring.
	isStaleDemoted := strings.Contains(restored.stderr.String()+witness.stderr.String(), "address="+stale.address+" state=down")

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
	expectedWait := "waits for " + restored.address + " to return .* restart " + witness.address + " once with --skip-disk-verification"
	if isStaleExcluded {
		expectedWait = witness.address + " has worked without " + stale.address + ", and waits for " + restored.address + " .* run ringkv recover"
	}
	waitUntil(t, "status names the wait of the witness", func() bool {
		status := c.run("status")
		status.waitForExit()
		return regexp.MustCompile(expectedWait).MatchString(status.stdout.String())
	})
	read = c.run("get", "--timeout", "2s", "key")
	require.Equal(t, exitFailure, read.waitForExit(), "get printed %q", read.stdout.String())

	if isStaleExcluded {
		// A leader may stop between the commit of a demotion and its log line.
		isStaleDemoted = isStaleDemoted || !c.isVoterInNewestRing(stale)
		plan := c.run("recover")
		plan.requireFailure("requires --accept-data-loss")
		require.Contains(t, plan.stdout.String(), "the original data directory of "+restored.address+" would be given up")
		result := c.run("recover", "--accept-data-loss").requireSuccess()
		require.Contains(t, result, "the original data directory of "+restored.address+" was given up")
		output := plan.stdout.String() + result
		if isStaleDemoted {
			// The witness is then the only intact voter, and the source of the range.
			output = regexp.MustCompile("(?m)^slots 0-65535: (would restart|restarted) from "+witness.address+": the last writes, .*").ReplaceAllString(output, "")
		}
		require.NotRegexp(t, "(?m)^(slots|node) ", output)
	}

	// The stale node waits too, unless it pulled the copy before that was exposed.
	c.stopNodes(witness, stale)
	c.startNode(witness, "--skip-disk-verification")
	c.startNode(stale, "--skip-disk-verification")
	c.requireConvergence()
	require.Equal(t, "new\n", c.run("get", "key").requireSuccess())
}

func TestMovedDirectoriesStartWithAllNeighborsOrWhenTrusted(t *testing.T) {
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
	for _, node := range c.nodes[:2] {
		c.run("node", "--data-dir", node.directory, "--listen", node.address, "--skip-disk-verification")
	}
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

// The dead node is no controller replica, so only the ranges wait for it.
func TestRangesWaitForADeadNodeAfterAPowerLossUntilTheOverride(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 6, "")
	c.writeKeys("owner", 50)
	expected := c.readAll()
	members := c.getStatus("--wait").Nodes
	dead := members[slices.IndexFunc(members, func(member wire.NodeStatus) bool { return !member.IsController })].Address
	survivors := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node.address == dead })
	for _, node := range c.nodes {
		node.kill()
	}
	c.startNodes(survivors...)
	var waiting []*testNode
	// The dead node shares a range with two neighbors on each side.
	waitUntil(t, "status names the waiting nodes", func() bool {
		status := c.run("status")
		status.waitForExit()
		waiting = slices.DeleteFunc(slices.Clone(survivors), func(node *testNode) bool {
			return !regexp.MustCompile("waits for " + dead + " to return .* restart " + node.address + " once with --skip-disk-verification").MatchString(status.stdout.String())
		})
		return len(waiting) == 4
	})
	c.stopNodes(waiting...)
	for _, node := range waiting {
		c.startNode(node, "--skip-disk-verification")
	}
	c.run("leave", "--timeout", "2m", dead).requireSuccess()
	require.Equal(t, expected, c.readAll())
}
