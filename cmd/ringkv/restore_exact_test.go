package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestRestoreOfAllKeysEndsEveryEarlierWriter(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, 3, ""), t.Context()
	history := newScriptedArchive(t, cluster.getStatus().ClusterID)
	history.publishCut(newArchiveEntry("equal", "unchanged", "old"), newArchiveEntry("offline", "", "old"), newArchiveEntry("session", "leased", "old"))
	restore := func(flags ...string) *process {
		return cluster.run(append([]string{"restore", history.url, "--cut", "1"}, flags...)...)
	}
	keyless := cluster.openWriter("keyless")
	restore().requireFailure(`a live process holds the writer name "keyless"`)
	require.Empty(t, cluster.readAll())

	unchanged, displaced := cluster.openWriter("unchanged"), cluster.openWriter("displaced")
	putValues(t, unchanged, map[string]string{"equal": "old"})
	putValues(t, displaced, map[string]string{"offline": "new", "later": "new"})
	leased, err := cluster.connect().OpenWriter(ctx, "leased", ringkv.WithLease(time.Hour))
	require.NoError(t, err)
	_, err = leased.Put(ctx, "session", []byte("old"), ringkv.Ephemeral())
	require.NoError(t, err)
	cluster.requireConvergence()

	restore("--force").requireSuccess()
	for _, writer := range []*ringkv.Writer{keyless, unchanged, displaced, leased} {
		_, err := writer.Put(ctx, "of/"+writer.Name(), nil)
		require.ErrorIs(t, err, ringkv.ErrFenced, writer.Name())
	}
	// An ephemeral key would be gone for a writer without a lease.
	item, err := cluster.openWriter("leased").Acquire(ctx, "session")
	require.NoError(t, err)
	require.Equal(t, "old", string(item.Value))
	putValues(t, cluster.openWriter("displaced"), map[string]string{"later": "again"})
	cluster.waitForContents(map[string][2]string{"equal": {"unchanged", "old"}, "offline": {"", "old"}, "session": {"leased", "old"}, "later": {"displaced", "again"}})
	holds, err := filepath.Glob(filepath.Join(history.url, "holds", "*"))
	require.NoError(t, err)
	require.Empty(t, holds)
}

// A silent voter may have a pending write of an equal key, which it would save at its return. A learner drops it.
func TestRestoreOutlastsTheVoteOfASilentNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	history := newScriptedArchive(t, cluster.getStatus().ClusterID)
	history.publishCut(newArchiveEntry("gold", "zone", "old"))
	cluster.run("restore", history.url, "--cut", "1").requireSuccess()
	cluster.waitUntilNoWriterIsConnected()

	absent := cluster.nodes[2]
	absent.sendSignal(syscall.SIGSTOP)
	cluster.run("restore", history.url, "--cut", "1", "--force").requireSuccess()
	for _, current := range cluster.getStatus().Ranges {
		require.NotContains(t, current.Voters, absent.address)
	}
}

func TestExactImportReportsAValueThatChangesMeanwhile(t *testing.T) {
	t.Parallel()
	cluster, path, ctx := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup"), t.Context()
	shop := cluster.connect()
	_, err := shop.Create(ctx, "stock", []byte("10"))
	require.NoError(t, err)
	cluster.run("export", path).requireSuccess()
	config, _ := cluster.newImportConfig(path, true)
	config.Surplus = backup.DeleteSurplus
	config.Destination = interruptedDestination{config.Destination, func() error {
		_, err := shop.Update(ctx, "stock", func(ringkv.Item) ([]byte, error) { return []byte("9"), nil })
		return err
	}}
	_, err = backup.Import(ctx, config)
	require.ErrorIs(t, err, backup.ErrIncomplete)
	require.ErrorContains(t, err, `key "stock" was changed`)
}

// interruptedDestination calls afterWrite after each page.
type interruptedDestination struct {
	backup.Destination
	afterWrite func() error
}

func (d interruptedDestination) WriteEntries(ctx context.Context, entries []backup.Entry) error {
	if err := d.Destination.WriteEntries(ctx, entries); err != nil {
		return err
	}
	return d.afterWrite()
}

func TestImportOfAllKeysLeavesNoLaterKeyUnlessItMerges(t *testing.T) {
	t.Parallel()
	cluster, path, ctx := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup"), t.Context()
	zone := cluster.openWriter("zone")
	putValues(t, zone, map[string]string{"{payer}": "100"})
	cluster.run("export", path).requireSuccess()
	var payment ringkv.Batch
	payment.Put("{payer}", []byte("70"))
	payment.Send(payeeAddress, []byte("30"))
	require.NoError(t, zone.Commit(ctx, &payment))
	require.NoError(t, zone.Close())
	cluster.waitUntilNoWriterIsConnected()
	cluster.requireConvergence()
	paid := cluster.readAll()

	for _, flags := range [][]string{nil, {"--released"}, {"--force"}} {
		cluster.run(append([]string{"import", path}, flags...)...).requireFailure("inbox/" + payeeAddress)
	}
	cluster.run("import", path, "--exact", "--prefix", "").requireFailure("--prefix is empty")
	require.Equal(t, paid, cluster.readAll())
	require.Contains(t, cluster.run("import", path, "--exact").requireSuccess(), "deleted 1 keys")
	cluster.waitForContents(map[string][2]string{"{payer}": {"zone", "100"}})

	other := startCluster(t, 3, "")
	other.run("put", "--writer", "other", "unrelated", "1").requireSuccess()
	other.run("import", path, "--exact").requireFailure("--from-cluster")
	other.run("import", path).requireSuccess()
	other.requireKeys("{payer}", "unrelated")
	other.waitUntilNoWriterIsConnected()
	other.run("import", path, "--exact", "--from-cluster", strconv.FormatUint(cluster.getStatus().ClusterID, 10)).requireSuccess()
	other.requireKeys("{payer}")

	copyPath := filepath.Join(t.TempDir(), "copy")
	cluster.run("export", "--node", cluster.addresses[0], copyPath).requireSuccess()
	cluster.run("import", copyPath, "--exact").requireFailure("no consistent cut")
}

func TestRestoreDeliversTheEntriesThatItWritesWithoutAnOwner(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	history := newScriptedArchive(t, cluster.getStatus().ClusterID)
	entries := []archive.Entry{newArchiveEntry(inbox.OutboxPrefix+"marker/{payee}/acknowledged", "zone", "payer")}
	for _, id := range []string{"waiting", "acknowledged"} {
		entry, err := inbox.NewEntry("payer", id, payeeAddress, []byte("30"))
		require.NoError(t, err)
		entries = append(entries, newArchiveEntry(entry.Key, "zone", string(entry.Value)))
	}
	history.publishCut(entries...)
	restore := func(flags ...string) *process {
		cluster.waitUntilNoWriterIsConnected()
		return cluster.run(append([]string{"restore", history.url, "--time", "latest"}, flags...)...)
	}
	restore("--prefix", "outbox/").requireFailure("exact only in a restore of all keys")
	cluster.requireKeys()
	restore("--released").requireSuccess()
	cluster.requireKeys(inbox.GetKey(payeeAddress, "waiting"))

	cluster.run("put", "--writer", "zone", "later", "1").requireSuccess()
	cluster.run("writer", "retire", "zone").requireSuccess()
	restore("--force").requireSuccess()
	cluster.requireKeys(inbox.GetKey(payeeAddress, "waiting"))
}

func TestFailedRestoreKeepsItsPoint(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	history := newScriptedArchive(t, cluster.getStatus().ClusterID)
	entry, err := inbox.NewEntry("payer", "1", payeeAddress, nil)
	require.NoError(t, err)
	// The message cannot be written over this key, so the restore fails in its last step.
	history.publishCut(newArchiveEntry(entry.Key, "", string(entry.Value)), newArchiveEntry(inbox.GetKey(payeeAddress, "1"), "zone", ""))
	cluster.run("restore", history.url, "--time", "latest", "--timeout", "3s").requireFailure("--cut 1 selects the same point")
	holds, err := os.ReadDir(filepath.Join(history.url, "holds"))
	require.NoError(t, err)
	require.Len(t, holds, 1)
}

func TestNoVersionOrEpochOfTheSourceMatchesInANewCluster(t *testing.T) {
	t.Parallel()
	source, ctx := startCluster(t, 3, ""), t.Context()
	zone := source.openWriter("zone")
	putValues(t, zone, map[string]string{"player": "1"})
	restored, err := source.connect().Create(ctx, "restored", []byte("1"))
	require.NoError(t, err)
	// The second cluster is the source of the third, whose backup does not say where its versions start.
	for step := range 2 {
		path, target := filepath.Join(t.TempDir(), "backup"), startCluster(t, 3, "")
		source.run("export", path).requireSuccess()
		laterKey := fmt.Sprint("later/", step)
		later, err := source.connect().Create(ctx, laterKey, []byte("1"))
		require.NoError(t, err)
		target.run("import", path).requireSuccess()
		target.waitUntilNoWriterIsConnected()

		client := target.connect()
		_, err = client.Create(ctx, laterKey, []byte("2"))
		require.NoError(t, err)
		for key, version := range map[string]ringkv.Version{"restored": restored, laterKey: later} {
			_, err = client.CompareAndSwap(ctx, key, version, []byte("stale"))
			require.ErrorAs(t, err, new(*ringkv.ConflictError), key)
		}
		for epoch := zone.Epoch(); epoch < zone.Epoch()+4; epoch++ {
			_, err = client.OpenWriter(ctx, "zone", ringkv.IfEpoch(epoch))
			require.ErrorIs(t, err, ringkv.ErrFenced)
		}
		require.True(t, strings.HasPrefix(target.run("status", "--wait").requireSuccess(), "healthy"))
		item, err := client.Get(ctx, "restored")
		require.NoError(t, err)
		source, zone, restored = target, target.openWriter("zone"), item.Version
	}
}

func TestRestoreBeforeResumeOpensTheOwners(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	history := newScriptedArchive(t, cluster.getStatus().ClusterID)
	history.publishCut(newArchiveEntry("gold", "zone", "archived"))
	cluster.run("put", "--writer", "zone", "gold", "surviving").requireSuccess()
	cluster.requireConvergence()
	for _, lost := range cluster.nodes[1:] {
		lost.kill()
	}
	cluster.run(cluster.waitForAdvisedCommand()...).requireSuccess()
	for _, lost := range cluster.nodes[1:] {
		cluster.startOnEmptyDisk(lost)
	}
	waitUntil(t, "the ranges save writes", func() bool { return cluster.run("put", "--writer", "probe", "probe", "1").waitForExit() == 0 })
	cluster.waitUntilNoWriterIsConnected()
	cluster.run("restore", history.url, "--time", "latest").requireSuccess()
	cluster.run("resume").requireSuccess()
	cluster.waitForContents(map[string][2]string{"gold": {"zone", "archived"}})
}

func TestComparisonsOfARestoreSeeEveryEarlierAdoption(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, 3, ""), t.Context()
	zone := cluster.openWriter("zone-1")
	putValues(t, zone, map[string]string{"gold": "1"})
	require.NoError(t, zone.Close())
	config, _ := cluster.newImportConfig("", false)
	destination := config.Destination
	entries := []backup.Entry{{Key: "gold", Owner: "zone-1", Value: []byte("1")}}
	require.NoError(t, destination.SettleWrites(ctx))
	require.NoError(t, destination.VerifyEntries(ctx, entries, 0))

	// The adoption is only in the controller, as for a key that its adopter has not rewritten yet.
	adopter, operator, epoch := cluster.openWriter("zone-2"), admin.NewClient(cluster.addresses, nil), zone.Epoch()
	defer operator.Close()
	_, err := operator.RunCommand(ctx, wire.Command{
		Action: wire.ActionAdopt, Writer: record.Writer{Name: adopter.Name(), Epoch: adopter.Epoch()}, Name: "zone-1", ExpectedEpoch: &epoch,
	}, nil)
	require.NoError(t, err)
	require.NoError(t, destination.SettleWrites(ctx))
	unsaved, err := destination.FilterUnsavedEntries(ctx, entries, 0)
	require.NoError(t, err)
	require.Equal(t, entries, unsaved)
	require.ErrorContains(t, destination.VerifyEntries(ctx, entries, 0), `key "gold" was changed`)
}

func TestRestoreFromAnotherClusterGivesEqualKeysNewVersions(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, 3, ""), t.Context()
	client, zone := cluster.connect(), cluster.openWriter("zone")
	putValues(t, zone, map[string]string{"owned": "0"})
	require.NoError(t, zone.Close())
	staleVersion, err := client.Create(ctx, "unowned", []byte("0"))
	require.NoError(t, err)
	sourceID := cluster.getStatus().ClusterID + 1
	history := newScriptedArchive(t, sourceID)
	history.publishCut(newArchiveEntry("owned", "zone", "0"), newArchiveEntry("unowned", "", "0"))
	restoreAndReadVersions := func() (versions []ringkv.Version) {
		cluster.waitUntilNoWriterIsConnected()
		cluster.requireConvergence()
		cluster.run("restore", history.url, "--cut", "1", "--from-cluster", strconv.FormatUint(sourceID, 10)).requireSuccess()
		cluster.requireConvergence()
		items, err := client.GetMany(ctx, "owned", "unowned")
		require.NoError(t, err)
		for _, item := range items {
			require.GreaterOrEqual(t, item.Version.Generation, uint64(1<<24), item.Key)
			versions = append(versions, item.Version)
		}
		return versions
	}
	require.Equal(t, restoreAndReadVersions(), restoreAndReadVersions(), "a repetition writes no key")
	_, err = client.CompareAndSwap(ctx, "unowned", staleVersion, []byte("stale"))
	require.ErrorAs(t, err, new(*ringkv.ConflictError))
}

func TestImportOfFormatVersion1KeepsLaterKeysOnlyWithMerge(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup")
	content, err := os.ReadFile("../../internal/testing/compatibility/testdata/0.1/backup.ringkv")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	cluster.run("import", path, "--released").requireSuccess()
	cluster.requireConvergence()
	changedKey := slices.Min(slices.Collect(maps.Keys(cluster.readAll())))
	_, err = cluster.connect().Update(t.Context(), changedKey, func(ringkv.Item) ([]byte, error) { return []byte("paid"), nil })
	require.NoError(t, err)
	cluster.run("put", "--writer", "shop", "later", "1").requireSuccess()
	cluster.requireConvergence()

	cluster.run("import", path, "--released").requireFailure(`["later"]`)
	cluster.run("import", path, "--released", "--exact").requireFailure("no consistent cut")
	cluster.run("import", path, "--released", "--merge").requireSuccess()
}
