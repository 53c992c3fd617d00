package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/archive/archivetest"
)

type testWorker struct {
	*process
	httpAddress string
}

// startWorker returns once the worker has joined the others. It serves metrics only in a plaintext cluster.
func (c *testCluster) startWorker(url string, flags ...string) *testWorker {
	c.t.Helper()
	started := &testWorker{httpAddress: allocateAddresses(1)[0]}
	started.process = c.run(append([]string{"archive", "run", url, "--interval", "50ms", "--http", started.httpAddress}, flags...)...)
	started.waitForLog("worker joined")
	return started
}

func getMetric(t *testing.T, httpAddress, name string) float64 {
	t.Helper()
	_, body := fetchURL(t, http.DefaultClient, "http://"+httpAddress+"/metrics")
	_, rest, hasMetric := strings.Cut(body, "\n"+name+" ")
	require.True(t, hasMetric, "no metric %s in %s", name, body)
	value, err := strconv.ParseFloat(strings.Fields(rest)[0], 64)
	require.NoError(t, err)
	return value
}

func (w *testWorker) getMetric(name string) float64 {
	w.t.Helper()
	return getMetric(w.t, w.httpAddress, "ringkv_archive_"+name)
}

// readNewestCut returns the keys with a value in the newest cut, with their resolved owners.
func readNewestCut(ctx context.Context, url string) (archive.Cut, map[string]archive.Entry, error) {
	source, err := archive.Open(ctx, url)
	if err != nil {
		return archive.Cut{}, nil, err
	}
	state, err := source.OpenStateAt(ctx, time.Time{})
	if err != nil {
		return archive.Cut{}, nil, err
	}
	entries := map[string]archive.Entry{}
	for entry, err := range state.Scan(ctx, archive.Selection{}) {
		if err != nil {
			return archive.Cut{}, nil, err
		}
		if entry.Owner.Name = state.ResolveOwner(entry); !entry.IsDeleted {
			entries[entry.Key] = entry
		}
	}
	return state.GetCut(), entries, nil
}

// waitForArchive waits until the newest cut has exactly the owners and values of expected.
func waitForArchive(t *testing.T, url string, expected map[string][2]string) (newest archive.Cut, entries map[string]archive.Entry) {
	t.Helper()
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		var err error
		newest, entries, err = readNewestCut(t.Context(), url)
		require.NoError(attempt, err)
		require.Equal(attempt, len(expected), len(entries))
		for key, entry := range entries {
			require.True(attempt, expected[key] == [2]string{entry.Owner.Name, string(entry.Value)}, "key %.40q has owner %q and value %.40q", key, entry.Owner.Name, entry.Value)
		}
	}, waitTimeout, pollInterval)
	return newest, entries
}

func (c *testCluster) readUnreservedKeys() map[string][2]string {
	contents := c.readAll()
	maps.DeleteFunc(contents, func(key string, _ [2]string) bool { return strings.HasPrefix(key, archive.ReservedPrefix) })
	return contents
}

func TestWorkersArchiveEveryKindOfRecordInABucket(t *testing.T) {
	bucket := archivetest.StartMinIO(t)
	bucket.SetEnvironment(t)
	c := startCluster(t, 4, generateCredentials(t))
	c.writeKeys("first", 1000)
	workers := []*testWorker{c.startWorker(bucket.URL), c.startWorker(bucket.URL)}
	expected := c.readUnreservedKeys()
	waitForArchive(t, bucket.URL, expected)

	zone, err := c.connectWithTimeout(waitTimeout).OpenWriter(t.Context(), "zone", ringkv.WithLease(time.Hour))
	require.NoError(t, err)
	putValue := func(key string, value []byte, options ...ringkv.PutOption) {
		_, err := zone.Put(t.Context(), key, value, options...)
		require.NoError(t, err)
		expected[key] = [2]string{"zone", string(value)}
	}
	large, edited := make([]byte, 4<<20), make([]byte, 8<<10)
	_, _ = rand.Read(large)
	_, _ = rand.Read(edited)
	putValue("large", large)
	putValue("compressed", bytes.Repeat([]byte("sword"), 100_000))
	putValue("empty", nil)
	putValue("timed", []byte("1"), ringkv.TTL(time.Hour))
	putValue("ephemeral", []byte("1"), ringkv.Ephemeral())
	putValue("deleted", []byte("1"))
	for index := range 8 {
		edited[index]++
		putValue("edited", bytes.Clone(edited))
	}
	_, entries := waitForArchive(t, bucket.URL, expected)
	require.InDelta(t, time.Hour, entries["timed"].TTL, float64(2*waitTimeout))
	require.True(t, entries["ephemeral"].IsEphemeral)

	// The second worker continues alone. An adoption changes owners before it has changed any record.
	workers[0].sendSignal(syscall.SIGTERM)
	workers[0].requireSuccess()
	_, err = zone.Delete(t.Context(), "deleted")
	require.NoError(t, err)
	_, err = zone.Put(t.Context(), "timed", []byte("2"), ringkv.TTL(time.Second))
	require.NoError(t, err)
	delete(expected, "deleted")
	delete(expected, "timed")
	for _, err := range zone.Adopt(t.Context(), "first", entries["data/1"].Owner.Epoch) {
		require.NoError(t, err)
		break
	}
	for key, held := range expected {
		expected[key] = [2]string{"zone", held[1]}
	}
	waitForArchive(t, bucket.URL, expected)
	require.Contains(t, c.run("export", filepath.Join(t.TempDir(), "backup")).requireSuccess(), fmt.Sprintf(" %d keys", len(expected)-1), "a backup has no ephemeral key, and so none of a worker")
}

// The change set of a node with 256 MiB holds about 4,000 keys of this length.
func TestStoppedBucketCostsNoWriteAndBoundedMemory(t *testing.T) {
	bucket := archivetest.StartMinIO(t)
	bucket.SetEnvironment(t)
	c := &testCluster{t: t, addresses: allocateAddresses(3)}
	for _, address := range c.addresses {
		c.addNode(address, "--memory-bytes", "256MiB")
	}
	c.run("init").requireSuccess()
	const keyCount = 12_000
	zone, expected := c.openSetupWriter("zone"), map[string][2]string{}
	getKey := func(index int) string { return strconv.Itoa(index) + strings.Repeat("k", 1000) }
	putKeys := func(step int, value string) {
		for index := 0; index < keyCount; index += step {
			zone.PutAsync(getKey(index), []byte(value))
			expected[getKey(index)] = [2]string{"zone", value}
		}
		require.NoError(t, zone.Flush(t.Context()))
	}
	putKeys(1, "old")
	worker := c.startWorker(bucket.URL)
	waitForArchive(t, bucket.URL, expected)

	require.NoError(t, bucket.Pause())
	stoppedAt, writtenBefore := time.Now(), worker.getMetric("written_changes_total")
	putKeys(2, "new")
	_, err := zone.Delete(t.Context(), getKey(1))
	require.NoError(t, err)
	delete(expected, getKey(1))
	for _, node := range c.nodes {
		waitUntil(t, "the change set is dropped", func() bool { return getMetric(t, node.httpAddress, "ringkv_change_set_overflows_total") > 0 })
		require.Less(t, getMetric(t, node.httpAddress, "ringkv_change_set_bytes"), float64(16<<20))
	}
	stoppedSeconds := time.Since(stoppedAt).Seconds()
	require.GreaterOrEqual(t, worker.getMetric("cut_age_seconds"), stoppedSeconds)

	bucket.SendSignal(syscall.SIGCONT)
	waitForArchive(t, bucket.URL, expected)
	require.Positive(t, worker.getMetric("resyncs_total"))
	require.Less(t, worker.getMetric("written_changes_total")-writtenBefore, float64(keyCount), "the resync stores only what has changed")
}

func TestWorkerPublishesNoCutBetweenRecoverAndResume(t *testing.T) {
	t.Parallel()
	c, url := startCluster(t, 3, ""), t.TempDir()
	c.writeKeys("zone", 100)
	c.requireConvergence()
	expected, worker := c.readAll(), c.startWorker(url)
	before, _ := waitForArchive(t, url, expected)
	for _, lost := range c.nodes[1:] {
		lost.kill()
	}
	c.run(c.waitForAdvisedCommand()...).requireSuccess()
	for _, lost := range c.nodes[1:] {
		c.startOnEmptyDisk(lost)
	}
	c.run("put", "--timeout", "1m", "--writer", "tool", "held", "value").requireSuccess()
	failureCount := worker.getMetric("repeated_rounds_total")
	waitUntil(t, "the worker has tried again", func() bool {
		return worker.getMetric("repeated_rounds_total") > failureCount || strings.Contains(worker.stderr.String(), "after ringkv resume")
	})
	held, _ := waitForArchive(t, url, expected)
	require.Equal(t, before.Incarnation, held.Incarnation)

	c.run("resume").requireSuccess()
	expected["held"] = [2]string{"tool", "value"}
	resumed, _ := waitForArchive(t, url, expected)
	require.Greater(t, resumed.Incarnation, before.Incarnation)
}

func TestArchiveRunRefusesBadInputBeforeItWrites(t *testing.T) {
	t.Parallel()
	c, url := startCluster(t, 3, generateCredentials(t)), filepath.Join(t.TempDir(), "archive")
	c.run("archive", "run", url, "--interval", "0").requireFailure("--interval is 0s, expected 1ms to 1h0m0s")
	c.run("archive", "run", url, "--retention", "-1h").requireFailure("must be positive")
	c.run("archive", "run", url, "--credentials", c.getCredentials("writer")).requireFailure(`have role "writer"`)
	_, err := os.Stat(url)
	require.ErrorIs(t, err, os.ErrNotExist)
	c.run("archive", "run", newScriptedArchive(t, 7).url).requireFailure("the archive is of cluster 7")

	// An application's key under the reserved prefix is no worker.
	c.run("put", "--writer", "zone", archive.ReservedPrefix+"members/zone", `{"Rank":0}`).requireSuccess()
	c.startWorker(url)
	c.run("archive", "run", t.TempDir()).requireFailure("other workers write this cluster to another archive")
	waitForArchive(t, url, map[string][2]string{})
}
