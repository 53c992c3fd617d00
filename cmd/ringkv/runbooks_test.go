package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

// runRunbook runs the first shell block after heading in docs/archive.md against the cluster.
func (c *testCluster) runRunbook(heading, url string, instant time.Time) *process {
	c.t.Helper()
	return c.runRunbookOf("archive.md", heading, url, instant)
}

// runRunbookOf is runRunbook for any page of the manual. The script's last command replaces the shell, so that signals reach it.
func (c *testCluster) runRunbookOf(pageName, heading, url string, instant time.Time) *process {
	c.t.Helper()
	page, err := os.ReadFile("../../docs/" + pageName)
	require.NoError(c.t, err)
	script := string(page)
	for _, start := range []string{"## " + heading + "\n", "```sh\n"} {
		var isFound bool
		_, script, isFound = strings.Cut(script, start)
		require.True(c.t, isFound, start)
	}
	script, _, _ = strings.Cut(script, "\n```")
	lastLineIndex := strings.LastIndexByte(script, '\n') + 1
	script = script[:lastLineIndex] + "exec " + script[lastLineIndex:]
	executable, err := os.Executable()
	require.NoError(c.t, err)
	binDirectory := c.t.TempDir()
	require.NoError(c.t, os.Symlink(executable, filepath.Join(binDirectory, "ringkv")))
	return startCommand(c.t, []string{
		"PATH=" + binDirectory, clusterVariable + "=" + strings.Join(c.addresses, ","), "ARCHIVE=" + url, "TIME=" + instant.Format(time.RFC3339Nano),
	}, exec.Command("/bin/sh", "-ec", script))
}

func TestArchiveRunbooks(t *testing.T) {
	t.Parallel()
	primary, url := startCluster(t, 3, ""), t.TempDir()
	worker := primary.startWorker(url)
	zone := primary.openWriter("zone")
	commitValues := func(values map[string]string) {
		var batch ringkv.Batch
		for key, value := range values {
			batch.Put(key, []byte(value))
		}
		require.NoError(t, zone.Commit(t.Context(), &batch))
	}
	// waitForPoint returns a time at which the cluster, and so every restore point just before it, had expected.
	waitForPoint := func(expected map[string][2]string) time.Time {
		waitForArchive(t, url, expected)
		return time.Now()
	}
	commitValues(map[string]string{"player/{alice}/gold": "100", "player/{alice}/potion": "1"})
	commitValues(map[string]string{"player/{bob}/gold": "5", "player/{bob}/level": "1"})
	initial := map[string][2]string{
		"player/{alice}/gold": {"zone", "100"}, "player/{alice}/potion": {"zone", "1"}, "player/{bob}/gold": {"zone", "5"}, "player/{bob}/level": {"zone", "1"},
	}
	beforePurchase := waitForPoint(initial)

	commitValues(map[string]string{"player/{alice}/gold": "70", "player/{alice}/sword": "1"})
	commitValues(map[string]string{"player/{bob}/gold": "6", "player/{bob}/level": "2"})
	primary.runRunbook("Roll back a player", url, beforePurchase).requireFailure(`belongs to the live writer "zone"`)
	for _, name := range []string{"gold", "potion", "sword"} {
		_, err := zone.Release(t.Context(), "player/{alice}/"+name, nil)
		require.NoError(t, err)
	}
	require.Contains(t, primary.runRunbook("Roll back a player", url, beforePurchase).requireSuccess(), "delete player/{alice}/sword\n")
	item, err := zone.Acquire(t.Context(), "player/{alice}/gold")
	require.NoError(t, err)
	require.Equal(t, "100", string(item.Value))
	rolledBack := map[string][2]string{
		"player/{alice}/gold": {"zone", "100"}, "player/{alice}/potion": {"", "1"}, "player/{bob}/gold": {"zone", "6"}, "player/{bob}/level": {"zone", "2"},
	}
	beforeRelease := waitForPoint(rolledBack)

	commitValues(map[string]string{"player/{bob}/gold": "corrupt", "player/{bob}/garbage": "1"})
	_, err = zone.Delete(t.Context(), "player/{alice}/gold")
	require.NoError(t, err)
	require.NoError(t, zone.Close())
	primary.runRunbook("Undo a bad release", url, beforeRelease).requireSuccess()
	waitForPoint(rolledBack)
	putValues(t, primary.openWriter("zone"), map[string]string{"player/{bob}/gold": "7"})
	rolledBack["player/{bob}/gold"] = [2]string{"zone", "7"}
	waitForPoint(rolledBack)

	worker.kill()
	for _, node := range primary.nodes {
		node.kill()
	}
	secondary := &testCluster{t: t, addresses: allocateAddresses(4)}
	for _, address := range secondary.addresses {
		secondary.addNode(address)
	}
	secondary.runRunbook("Restore into a new cluster", url, time.Time{}).requireSuccess()
	secondary.waitForContents(rolledBack)
	putValues(t, secondary.openWriter("zone"), map[string]string{"player/{bob}/gold": "8"})
}

func TestStandbyRunbooks(t *testing.T) {
	t.Parallel()
	primary, url := startCluster(t, 3, ""), t.TempDir()
	worker := primary.startWorker(url)
	putValues(t, primary.openWriter("zone"), map[string]string{"player/{alice}/gold": "100", "player/{bob}/gold": "5"})
	secondary := &testCluster{t: t, addresses: allocateAddresses(4)}
	for _, address := range secondary.addresses {
		secondary.addNode(address)
	}
	follower := secondary.runRunbookOf("standby.md", "Start a standby", url, time.Time{})
	follower.waitForLog(followerLog)
	expected := map[string][2]string{"player/{alice}/gold": {"zone", "100"}, "player/{bob}/gold": {"zone", "5"}}
	secondary.waitForContents(expected)

	// The last cuts are in the archive alone.
	follower.sendSignal(syscall.SIGSTOP)
	putValues(t, primary.openWriter("zone"), map[string]string{"player/{bob}/gold": "6"})
	expected["player/{bob}/gold"] = [2]string{"zone", "6"}
	waitForArchive(t, url, expected)
	primary.killAll(worker.process)
	require.Contains(t, secondary.runRunbookOf("standby.md", "Lose the region", url, time.Time{}).requireSuccess(), "is promoted")
	follower.sendSignal(syscall.SIGCONT)
	follower.requireSuccess()
	secondary.waitForContents(expected)
	zone, newURL := secondary.openWriter("zone"), t.TempDir()
	require.Len(t, scanOwnedKeys(t, zone), 2)
	putValues(t, zone, map[string]string{"player/{bob}/gold": "7"})
	expected["player/{bob}/gold"] = [2]string{"zone", "7"}
	secondary.startWorker(newURL)
	waitForArchive(t, newURL, expected)
}
