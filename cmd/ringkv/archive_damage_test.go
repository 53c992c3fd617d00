package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive"
)

// copyArchive copies the directory url while worker is paused.
func copyArchive(t *testing.T, worker *testWorker, url string) string {
	copyURL := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, worker.Pause())
	require.NoError(t, os.CopyFS(copyURL, os.DirFS(url)))
	worker.sendSignal(syscall.SIGCONT)
	return copyURL
}

func TestRunningWorkersRepairTheirArchive(t *testing.T) {
	t.Parallel()
	c, url := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "archive")
	zone, expected := c.openSetupWriter("zone"), map[string][2]string{}
	putKeys := func(prefix string) {
		for index := range 50 {
			zone.PutAsync(prefix+strconv.Itoa(index), []byte(prefix))
			expected[prefix+strconv.Itoa(index)] = [2]string{"zone", prefix}
		}
		require.NoError(t, zone.Flush(t.Context()))
	}
	putKeys("first")
	worker := c.startWorker(url, "--thin-after", "4s")
	waitForArchive(t, url, expected)

	// The archive goes back to a copy, between two requests of the worker.
	copyURL := copyArchive(t, worker, url)
	putKeys("second")
	waitForArchive(t, url, expected)
	require.NoError(t, worker.Pause())
	require.NoError(t, os.RemoveAll(url))
	require.NoError(t, os.Rename(copyURL, url))
	worker.sendSignal(syscall.SIGCONT)
	waitForArchive(t, url, expected)

	// It loses every data file. A key that is deleted meanwhile must not return.
	c.startWorker(url, "--thin-after", "4s")
	require.NoError(t, os.Rename(filepath.Join(url, "data"), filepath.Join(url, "lost")))
	_, err := zone.Delete(t.Context(), "first0")
	require.NoError(t, err)
	delete(expected, "first0")
	putKeys("third")
	waitForArchive(t, url, expected)
	c.run("archive", "status", url).requireSuccess()
}

func TestWorkerOfACopyIsRefusedAndDamagesNothing(t *testing.T) {
	t.Parallel()
	c, url := startCluster(t, 3, ""), t.TempDir()
	worker := c.startWorker(url)
	waitForArchive(t, url, map[string][2]string{})
	stranger := c.startWorker(copyArchive(t, worker, url))
	c.writeKeys("zone", 200)
	stranger.requireFailure("it is a copy of their archive")
	waitForArchive(t, url, c.readUnreservedKeys())
	require.NotContains(t, worker.stderr.String(), "new base")
}

func TestStatusOfADamagedArchiveNamesTheLastIntactCut(t *testing.T) {
	t.Parallel()
	source := newScriptedArchive(t, 7)
	intactTime := source.publishCut(newArchiveEntry("a", "zone", "1"))
	source.publishCut(newArchiveEntry("a", "zone", "2"))
	source.publishCut()
	files, err := filepath.Glob(filepath.Join(source.url, "data", "0", "*2-*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(files[0]))
	status := (&testCluster{t: t}).run("archive", "status", source.url)
	require.Equal(t, 1, status.waitForExit())
	require.Contains(t, status.stdout.String(), "newest cut      1, of "+intactTime)
	require.Contains(t, status.stdout.String(), filepath.Base(files[0]))
}

func TestWorkerWithoutItsBucketLeavesUntilThatReturns(t *testing.T) {
	t.Parallel()
	c, url, link := startCluster(t, 3, ""), t.TempDir(), filepath.Join(t.TempDir(), "mount")
	coordinator := c.startWorker(url)
	require.NoError(t, os.Symlink(url, link))
	isolated := c.startWorker(link)
	require.NoError(t, os.Remove(link))
	isolated.waitForLog("reach the bucket")
	waitUntil(t, "one worker remains", func() bool { return coordinator.getMetric("workers") == 1 })
	require.NoError(t, os.Symlink(url, link))
	waitUntil(t, "both workers run", func() bool { return coordinator.getMetric("workers") == 2 })
}

func TestRestoreIntoTheSourceNoticesThatTheBucketLostItsNewestCuts(t *testing.T) {
	t.Parallel()
	c, url := startCluster(t, 3, ""), t.TempDir()
	worker := c.startWorker(url)
	waitForArchive(t, url, map[string][2]string{})
	copyURL := copyArchive(t, worker, url)
	c.writeKeys("zone", 1)
	newest, _ := waitForArchive(t, url, c.readUnreservedKeys())
	waitUntil(t, "the cluster has recorded the cut", func() bool {
		var recorded struct{ Sequence uint64 }
		return json.Unmarshal([]byte(c.readAll()[archive.LastCutKey][1]), &recorded) == nil && recorded.Sequence >= newest.Sequence
	})
	worker.kill()

	old, _, err := readNewestCut(t.Context(), copyURL)
	require.NoError(t, err)
	for _, instant := range []string{"latest", old.Time.Add(time.Nanosecond).Format(time.RFC3339Nano)} {
		c.run("restore", copyURL, "--time", instant, "--force").requireFailure("the bucket has lost objects")
	}
	c.run("restore", url, "--time", "latest", "--force", "--dry-run").requireSuccess()
	c.run("restore", copyURL, "--time", old.Time.Format(time.RFC3339Nano), "--force", "--dry-run").requireSuccess()
	c.run("restore", copyURL, "--cut", fmt.Sprint(old.Sequence), "--force", "--dry-run").requireSuccess()
}
