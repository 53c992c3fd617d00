package main

import (
	"crypto/rand"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// putLargeValues saves count random values of a page each, so that a copy has at least that many.
func putLargeValues(t *testing.T, zone *ringkv.Writer, count int) {
	for index := range count {
		value := make([]byte, 1<<20)
		_, _ = rand.Read(value) // It never fails.
		zone.PutAsync("large/"+strconv.Itoa(index), value)
	}
	require.NoError(t, zone.Flush(t.Context()))
}

// The snapshot of a node with 256 MiB holds about 15,000 changed keys of this length. A batch of them follows each copied page.
func TestStreamedExportOutlastsItsSnapshotsAndANode(t *testing.T) {
	testutil.SkipIfShort(t, "60 MB of writes")
	t.Parallel()
	c := &testCluster{t: t, addresses: allocateAddresses(3)}
	for _, address := range c.addresses {
		c.addNode(address, "--memory-bytes", "256MiB")
	}
	c.run("init").requireSuccess()
	const keyCount, batchKeyCount, maxWriteCount = 20_000, 400, 80_000
	zone, writeCount := c.openSetupWriter("zone"), 0
	getKey := func(index int) string { return strconv.Itoa(index%keyCount) + strings.Repeat("k", 1000) }
	writeBatch := func() {
		for range batchKeyCount {
			zone.PutAsync(getKey(writeCount), []byte(strconv.Itoa(writeCount)))
			writeCount++
		}
		require.NoError(t, zone.Flush(t.Context()))
	}
	for writeCount < keyCount {
		writeBatch()
	}
	putLargeValues(t, zone, 40)
	c.requireConvergence()

	client := admin.NewClient(c.addresses, nil)
	defer client.Close()
	current, err := client.GetRing(t.Context())
	require.NoError(t, err)
	output, err := os.Create(filepath.Join(t.TempDir(), "backup"))
	require.NoError(t, err)
	defer output.Close()
	summary, err := backup.ExportToStream(t.Context(), backup.ExportConfig{
		Header: getBackupHeader(current), Source: client.NewCutReader(current, time.Hour, waitTimeout), Logger: slog.Default(),
		OnProgress: func(int64) {
			if writeCount < maxWriteCount {
				if writeBatch(); writeCount == keyCount+25*batchKeyCount {
					c.nodes[0].kill()
				}
			}
		},
	}, output)
	require.NoError(t, err)
	require.Greater(t, writeCount, keyCount+16_000)
	require.Less(t, writeCount, maxWriteCount, "the export ended only after the writes")
	require.Greater(t, summary.RoundCount, uint64(1))

	restored := startCluster(t, 3, "")
	require.Contains(t, restored.run("import", output.Name()).requireSuccess(), "imported 20040 keys")
	restored.requireConvergence()
	contents, lastWrite := restored.readAll(), 0
	for index := range keyCount {
		written, err := strconv.Atoi(contents[getKey(index)][1])
		require.NoError(t, err)
		lastWrite = max(lastWrite, written)
	}
	require.Zero(t, (lastWrite+1)%batchKeyCount, "no cut is taken within a batch")
	for index := lastWrite + 1 - keyCount; index <= lastWrite; index++ {
		require.Equal(t, [2]string{"zone", strconv.Itoa(index)}, contents[getKey(index)])
	}
}

// A worker that finds a copy incomplete takes small steps. Each worker here is killed after two of them.
func TestWorkersCompleteAFirstCutThatOthersHaveBegun(t *testing.T) {
	testutil.SkipIfShort(t, "several leases")
	t.Parallel()
	c, url := startCluster(t, 3, ""), t.TempDir()
	zone := c.openSetupWriter("zone")
	putLargeValues(t, zone, 48)
	target, err := archive.OpenForCluster(t.Context(), url, c.connectWithTimeout(waitTimeout).ClusterID())
	require.NoError(t, err)
	publisher, err := target.NewPublisher(t.Context())
	require.NoError(t, err)
	allSlots := cut.Spans(nil).Invert()
	_, err = publisher.Publish(t.Context(), archive.Draft{Number: [2]uint64{1, 1}, Time: time.Now(), Progress: archive.Progress{Stale: allSlots, Missing: allSlots}})
	require.NoError(t, err)

	first := c.startWorker(url)
	waitUntil(t, "two steps", func() bool {
		sequence, err := target.GetNewestSequence(t.Context())
		return err == nil && sequence >= 3
	})
	first.kill()
	for index := range 200 {
		zone.PutAsync("small/"+strconv.Itoa(index), []byte("value"))
	}
	zone.DeleteAsync("large/0")
	require.NoError(t, zone.Flush(t.Context()))
	c.requireConvergence()
	expected := c.readUnreservedKeys()
	successors := []*testWorker{c.startWorker(url), c.startWorker(url)}
	waitForArchive(t, url, expected)
	for _, successor := range successors {
		successor.kill()
	}

	status, err := target.GetStatus(t.Context())
	require.NoError(t, err)
	require.Greater(t, status.Oldest.Sequence, uint64(3))
	oldest, err := target.OpenState(t.Context(), status.Oldest.Sequence)
	require.NoError(t, err)
	missing := maps.Clone(expected)
	maps.DeleteFunc(missing, func(key string, _ [2]string) bool { return !strings.HasPrefix(key, "large/") })
	for entry, err := range oldest.Scan(t.Context(), archive.Selection{OmitsValues: true}) {
		require.NoError(t, err)
		delete(missing, entry.Key)
	}
	require.Zero(t, len(missing), "the first restore point lacks keys")
}

func TestArchivedTTLFollowsTheNodesThroughOutages(t *testing.T) {
	testutil.SkipIfShort(t, "two outages")
	t.Parallel()
	const outage = 2 * time.Second
	c, url := startCluster(t, 3, ""), t.TempDir()
	zone, worker := c.openSetupWriter("zone"), c.startWorker(url)
	_, err := zone.Put(t.Context(), "timed", []byte("1"), ringkv.TTL(time.Hour))
	require.NoError(t, err)
	// The cut that has the new value of another key was taken between two reads of the TTL.
	requireArchivedTTL := func(step string) {
		before := c.getTTL("timed")
		_, err := zone.Put(t.Context(), "step", []byte(step))
		require.NoError(t, err)
		_, entries := waitForArchive(t, url, map[string][2]string{"timed": {"zone", "1"}, "step": {"zone", step}})
		require.LessOrEqual(t, entries["timed"].TTL, before+time.Second, step)
		require.GreaterOrEqual(t, entries["timed"].TTL, c.getTTL("timed"), step)
	}
	requireArchivedTTL("no outage")

	worker.kill()
	time.Sleep(outage)
	c.startWorker(url)
	requireArchivedTTL("an outage of the worker")

	for _, node := range c.nodes {
		node.kill()
	}
	time.Sleep(outage)
	for _, node := range c.nodes {
		c.startNode(node)
	}
	c.getStatus("--wait")
	requireArchivedTTL("an outage of the nodes")
}

func TestPromotionBeforeTheFirstCutNamesItsCause(t *testing.T) {
	t.Parallel()
	scripted := newScriptedArchive(t, 7)
	scripted.draft.Progress.Stale = []ring.Span{{First: 7, Last: 9}}
	scripted.publishCut()
	startStandby(t, 3, "").run("promote", "--force", scripted.url).requireFailure("the standby has no cut yet")
}
