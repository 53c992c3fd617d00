package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/archive/archivetest"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// scriptedArchive has the cuts that a test chooses, one for each minute of 2030-01-01T00.
type scriptedArchive struct {
	t         *testing.T
	url       string
	archive   *archive.Archive
	publisher *archive.Publisher
	draft     archive.Draft
}

func newScriptedArchive(t *testing.T, clusterID uint64) *scriptedArchive {
	scripted := &scriptedArchive{t: t, url: t.TempDir()}
	var err error
	scripted.archive, err = archive.OpenForCluster(t.Context(), scripted.url, clusterID)
	require.NoError(t, err)
	scripted.publisher, err = scripted.archive.NewPublisher(t.Context())
	require.NoError(t, err)
	return scripted
}

func newArchiveEntry(key, owner, value string) archive.Entry {
	return archive.Entry{Key: key, Owner: record.Writer{Name: owner, Epoch: 1}, Value: []byte(value), Version: record.Version{Generation: 1, Counter: 1}}
}

// publishCut returns the time of the cut.
func (a *scriptedArchive) publishCut(entries ...archive.Entry) string {
	slices.SortFunc(entries, func(first, second archive.Entry) int {
		return wire.GetScanPosition(first.Key).Compare(wire.GetScanPosition(second.Key))
	})
	sequence, draft := a.publisher.GetLastCut().Sequence+1, a.draft
	writer := a.archive.NewFileWriter(sequence)
	for _, entry := range entries {
		require.NoError(a.t, writer.Add(a.t.Context(), entry))
	}
	var err error
	draft.Time = time.Date(2030, 1, 1, 0, int(sequence), 0, 0, time.UTC)
	draft.Files, err = writer.Close(a.t.Context())
	require.NoError(a.t, err)
	_, err = a.publisher.Publish(a.t.Context(), draft)
	require.NoError(a.t, err)
	return draft.Time.Format(time.RFC3339)
}

func putValues(t *testing.T, writer *ringkv.Writer, values map[string]string) {
	for key, value := range values {
		_, err := writer.Put(t.Context(), key, []byte(value))
		require.NoError(t, err)
	}
}

// waitForContents waits, since a read can lag.
func (c *testCluster) waitForContents(expected map[string][2]string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(attempt *assert.CollectT) { require.Equal(attempt, expected, c.readAll()) }, waitTimeout, pollInterval)
}

func TestRestoreOfOnePlayerLeavesItsZoneRunning(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	history := newScriptedArchive(t, cluster.getStatus().ClusterID)
	beforeLogin := history.publishCut(newArchiveEntry("player/{bob}/gold", "zone", "1"))
	beforePurchase := history.publishCut(newArchiveEntry("player/{alice}/gold", "zone", "100"), newArchiveEntry("player/{alice}/potion", "zone", "1"))
	history.publishCut(newArchiveEntry("player/{alice}/gold", "zone", "70"))
	zone := cluster.openWriter("zone")
	putValues(t, zone, map[string]string{"player/{alice}/gold": "70", "player/{alice}/sword": "1", "player/{bob}/gold": "2"})
	current := map[string][2]string{"player/{alice}/gold": {"zone", "70"}, "player/{alice}/sword": {"zone", "1"}, "player/{bob}/gold": {"zone", "2"}}
	cluster.waitForContents(current)
	restore := func(instant string, flags ...string) *process {
		return cluster.run(append([]string{"restore", history.url, "--time", instant, "--prefix", "player/{alice}/"}, flags...)...)
	}

	restore(beforePurchase).requireFailure(`belongs to the live writer "zone"`)
	restore("2029-12-31 23:00:00+00:00", "--force").requireFailure("before the oldest restore point")
	restore("2030-01-02T00:00:00Z", "--force").requireFailure("after the newest cut")
	restore("yesterday").requireFailure("expected a time with its zone")
	require.Equal(t, "update player/{alice}/gold\ncreate player/{alice}/potion\ndelete player/{alice}/sword\n", restore(beforePurchase, "--force", "--dry-run").requireSuccess())
	require.Equal(t, current, cluster.readAll())

	require.Equal(t, "restored 2 keys, deleted 1, and left 0 unchanged\n", restore(beforePurchase, "--force").requireSuccess())
	putValues(t, zone, map[string]string{"player/{bob}/gold": "3"})
	_, err := zone.Put(t.Context(), "player/{alice}/gold", []byte("from memory"))
	require.ErrorIs(t, err, ringkv.ErrNotOwner)
	cluster.waitForContents(map[string][2]string{"player/{alice}/gold": {"", "100"}, "player/{alice}/potion": {"", "1"}, "player/{bob}/gold": {"zone", "3"}})

	restore(beforeLogin).requireSuccess()
	cluster.waitForContents(map[string][2]string{"player/{bob}/gold": {"zone", "3"}})
	restore(beforeLogin).requireFailure(`no key starts with "player/{alice}/"`)
}

func TestRestoreOfEverythingEqualsThePoint(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	const otherClusterID = 17
	history := newScriptedArchive(t, otherClusterID)
	expiring, ephemeral := newArchiveEntry("offer", "zone-1", "x"), newArchiveEntry("online/alice", "zone-1", "x")
	expiring.TTL, ephemeral.IsEphemeral = time.Hour, true
	entries := []archive.Entry{expiring, ephemeral, newArchiveEntry("released", "", ""), newArchiveEntry("adopted", "zone-2", "x")}
	expected := map[string][2]string{"offer": {"zone-1", "x"}, "released": {"", ""}, "adopted": {"zone-1", "x"}}
	for index := range 300 {
		key := fmt.Sprint("data/", index)
		entries, expected[key] = append(entries, newArchiveEntry(key, "zone-3", key)), [2]string{"zone-3", key}
	}
	history.draft.Adoptions = record.Adoptions{{Name: "zone-2", LastEpoch: 1, Owner: "zone-1"}}
	history.publishCut(entries...)
	restore := func(flags ...string) *process {
		return cluster.run(append([]string{"restore", history.url, "--time", "latest"}, flags...)...)
	}
	restore().requireSuccess()
	cluster.waitForContents(expected)
	require.InDelta(t, time.Hour, cluster.getTTL("offer"), float64(5*time.Minute))

	cluster.writeKeys("zone-3", 400)
	restore().requireFailure("the archive is of cluster 17")
	zone := cluster.openWriter("zone-3")
	restore("--from-cluster", "17").requireFailure(`a live process holds the writer name "zone-3"`)
	require.NoError(t, zone.Close())
	files, err := filepath.Glob(filepath.Join(history.url, "data", "0", "*"))
	require.NoError(t, err)
	require.NoError(t, os.Rename(files[0], files[0]+".moved"))
	restore("--from-cluster", "17").requireFailure("the archive is damaged")
	require.Len(t, cluster.readAll(), len(expected)+100)

	require.NoError(t, os.Rename(files[0]+".moved", files[0]))
	require.Contains(t, restore("--from-cluster", "17").requireSuccess(), "deleted 100")
	cluster.waitForContents(expected)
}

// The restore opens both names itself, which must not count as a live process.
func TestRestoreReturnsKeysThatMovedBetweenZones(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	history := newScriptedArchive(t, cluster.getStatus().ClusterID)
	history.publishCut(newArchiveEntry("alice", "zone-1", "old"), newArchiveEntry("bob", "zone-2", "old"), newArchiveEntry("carol", "zone-2", "old"))
	for name, values := range map[string]map[string]string{"zone-1": {"bob": "new"}, "zone-2": {"alice": "new", "carol": "new"}} {
		zone := cluster.openWriter(name)
		putValues(t, zone, values)
		require.NoError(t, zone.Close())
	}
	cluster.waitForContents(map[string][2]string{"alice": {"zone-2", "new"}, "bob": {"zone-1", "new"}, "carol": {"zone-2", "new"}})

	cluster.run("restore", history.url, "--time", "latest").requireSuccess()
	cluster.waitForContents(map[string][2]string{"alice": {"zone-1", "old"}, "bob": {"zone-2", "old"}, "carol": {"zone-2", "old"}})
}

func TestRestoreReleasesAnAbsentKeyThatWasAcquiredSince(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	history := newScriptedArchive(t, cluster.getStatus().ClusterID)
	history.publishCut(newArchiveEntry("{alice}/gold", "zone-1", "old"))
	laterZone := cluster.openWriter("zone-2")
	_, err := laterZone.AcquireGroup(t.Context(), []string{"{alice}/gold", "{alice}/sword"})
	require.NoError(t, err)
	require.NoError(t, laterZone.Close())

	cluster.run("restore", history.url, "--time", "latest").requireSuccess()
	_, err = cluster.openWriter("zone-1").AcquireGroup(t.Context(), []string{"{alice}/gold", "{alice}/sword"})
	require.NoError(t, err)
}

// The restore holds the name zone-2 if an earlier page had one of its keys.
func TestRestoreTakesNoKeyFromAZoneThatStartsBetweenPages(t *testing.T) {
	t.Parallel()
	for firstPageOwner, expectedError := range map[string]string{"zone-1": `belongs to the live writer "zone-2"`, "zone-2": ringkv.ErrFenced.Error()} {
		t.Run("first page of "+firstPageOwner, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 3, "")
			// The two remaining nodes both accept each write, so both know the epoch of its writer.
			cluster.stopNodes(cluster.nodes[2])
			stoppedZone := cluster.openWriter("zone-2")
			putValues(t, stoppedZone, map[string]string{"alice": "new"})
			require.NoError(t, stoppedZone.Close())
			cluster.waitForContents(map[string][2]string{"alice": {"zone-2", "new"}})

			config, _ := cluster.newImportConfig("", true)
			firstPage := []backup.Entry{{Key: "bob", Owner: firstPageOwner, Value: []byte("old")}}
			secondPage := []backup.Entry{{Key: "alice", Owner: "zone-1", Value: []byte("old")}}
			require.NoError(t, config.Destination.CheckEntries(t.Context(), slices.Concat(firstPage, secondPage)))
			require.NoError(t, config.Destination.CheckCluster(t.Context()))
			require.NoError(t, config.Destination.WriteEntries(t.Context(), firstPage))

			startedZone := cluster.openWriter("zone-2")
			putValues(t, startedZone, map[string]string{"alice": "live"})
			require.ErrorContains(t, config.Destination.WriteEntries(t.Context(), secondPage), expectedError)
			cluster.waitForContents(map[string][2]string{"alice": {"zone-2", "live"}, "bob": {firstPageOwner, "old"}})
			putValues(t, startedZone, map[string]string{"alice": "still owned"})
		})
	}
}

func decodeChanges(t *testing.T, output string) (changes []changeJSON) {
	for line := range strings.Lines(output) {
		changes = append(changes, decodeJSON[changeJSON](t, line))
	}
	return changes
}

func describeChanges(changes []changeJSON) (descriptions []string) {
	for _, change := range changes {
		description := *change.Key + " deleted"
		if change.Found {
			description = *change.Key + "=" + *change.Value
		}
		descriptions = append(descriptions, description+map[bool]string{true: ";"}[change.EndsCut])
	}
	return descriptions
}

func TestChangesContinueAfterEveryLine(t *testing.T) {
	t.Parallel()
	history := newScriptedArchive(t, 1)
	start := func(flags ...string) *process {
		return startProcess(t, nil, append([]string{"changes", history.url}, flags...)...)
	}
	read := func(flags ...string) []changeJSON { return decodeChanges(t, start(flags...).requireSuccess()) }
	require.Empty(t, read())
	require.Equal(t, exitNegative, startProcess(t, nil, "archive", "status", history.url).waitForExit())
	follower := start("--follow")
	first := history.publishCut(newArchiveEntry("{t}a", "zone", "1"), newArchiveEntry("{t}b", "zone", "1"))
	follower.waitForOutput("{t}b")
	history.publishCut()
	history.publishCut(archive.Entry{Key: "{t}a", IsDeleted: true}, newArchiveEntry("{t}b", "zone", "2"), newArchiveEntry("{t}c", "zone", "\x1b[2J"))
	follower.waitForOutput("{t}c")

	all := read("--start-time", first)
	expected := []string{"{t}a=1", "{t}b=1;", "{t}a deleted", "{t}b=2", "{t}c=\x1b[2J;"}
	require.Equal(t, expected, describeChanges(all))
	require.Equal(t, expected, describeChanges(decodeChanges(t, follower.stdout.String())))
	for index, change := range all[:len(all)-1] {
		require.Equal(t, expected[index+1:], describeChanges(read("--after", string(change.Cursor)+"\r\n")))
	}
	require.Equal(t, expected[3:], describeChanges(read()))
	require.Equal(t, []string{"{t}b=2;"}, describeChanges(read("--prefix", "{t}b")))
	require.Len(t, append(read("--partition-count", "2"), read("--partition-count", "2", "--partition", "1")...), 2)
	start("--partition", "1").requireFailure("partition 1 of 1")
	start("--after", "17").requireFailure("the cursor is invalid")
	startProcess(t, nil, "changes", t.TempDir()).requireFailure("there is no archive")

	history.draft.Incarnation = 2
	history.publishCut(archive.Entry{Key: "{t}b", IsDeleted: true})
	follower.requireFailure("--incarnation 2 continues")
	require.Equal(t, []string{"{t}b deleted;"}, describeChanges(read("--after", string(all[4].Cursor), "--incarnation", "2")))
	status := decodeJSON[archiveStatusJSON](t, startProcess(t, nil, "archive", "status", history.url, "--json").requireSuccess())
	require.Equal(t, 4, status.RestorePointCount)
	require.Equal(t, first, status.OldestTime.Format(time.RFC3339))
}

func TestExportToAPipeAndABucket(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 3, ""), startCluster(t, 3, "")
	source.writeKeys("zone", 500)
	waitUntil(t, "all keys are readable", func() bool { return len(source.readAll()) == 500 })
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, []byte(source.run("export", "-").requireSuccess()), 0o600))
	require.Len(t, strings.Fields(target.run("import", path, "--dry-run").requireSuccess()), 2*500)

	server := archivetest.StartMinIO(t)
	run := func(cluster *testCluster, arguments ...string) *process {
		return startProcess(t, server.GetEnvironment(), append(arguments, "--cluster", cluster.addresses[0])...)
	}
	url := server.URL + "/nightly.backup"
	run(target, "import", url).requireFailure("the object does not exist")
	run(source, "export", server.URL+"/").requireFailure("must be s3://BUCKET/KEY")
	for range 2 {
		require.Contains(t, run(source, "export", url).requireSuccess(), "exported 500 keys")
	}
	run(target, "export", url).requireFailure("is a backup of cluster")
	source.nodes[1].kill()
	source.nodes[2].kill()
	run(source, "export", url, "--timeout", "2s").requireFailure("take a cut")
	run(target, "import", url).requireSuccess()
	waitUntil(t, "all keys are imported", func() bool { return len(target.readAll()) == 500 })
}
