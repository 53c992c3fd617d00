package main

import (
	"context"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/backup"
)

// newImportConfig returns the configuration of an import of path in this process, and the client that it uses.
func (c *testCluster) newImportConfig(path string, isReleased bool) (backup.ImportConfig, *ringkv.Client) {
	adminClient, client := admin.NewClient(c.addresses, nil), c.connect()
	c.t.Cleanup(adminClient.Close)
	current, err := adminClient.GetRing(c.t.Context())
	require.NoError(c.t, err)
	return backup.ImportConfig{
		Path: path, Cluster: getBackupHeader(current), IsReleased: isReleased, MaxResumeAge: time.Hour, Logger: slog.New(slog.DiscardHandler),
		Destination: backup.NewClusterDestination(backup.DestinationConfig{Client: client, Admin: adminClient, TakesIdleKeys: isReleased}),
		OnProgress:  func(int64, int64) {},
	}, client
}

func TestResumedImportRestoresKeysThatChangedSinceItsInterruption(t *testing.T) {
	t.Parallel()
	const keyCount = 200
	cluster, path := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup")
	cluster.writeKeys("zone", keyCount)
	cluster.run("export", path).requireSuccess()
	cluster.requireConvergence()
	expected := cluster.readAll()

	config, client := cluster.newImportConfig(path, false)
	ctx, interrupt := context.WithCancel(t.Context())
	config.OnProgress = func(readBytes, totalBytes int64) {
		if readBytes > totalBytes*3/4 {
			interrupt()
		}
	}
	_, err := backup.Import(ctx, config)
	require.ErrorIs(t, err, context.Canceled)
	require.FileExists(t, path+backup.ProgressSuffix)
	require.NoError(t, client.Close())

	writer := cluster.openWriter("zone")
	for index := range keyCount {
		if key := "data/" + strconv.Itoa(index); index%2 == 0 {
			writer.PutAsync(key, []byte("another value"))
		} else {
			writer.PutAsync(key, []byte(expected[key][1]), ringkv.TTL(time.Hour))
		}
	}
	require.NoError(t, writer.Close())
	cluster.run("import", "--force", path).requireSuccess()
	cluster.requireConvergence()
	require.Equal(t, expected, cluster.readAll())
	client = cluster.connect()
	for key := range expected {
		_, ttl, err := client.GetTTL(t.Context(), key)
		require.NoError(t, err)
		require.Zero(t, ttl, key)
	}
}

// Writing them again would need disk space that the first run has not asked for.
func TestResumedImportSkipsTheKeysWithATTLThatItWrote(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup")
	writeKeys := func(ttl time.Duration) {
		writer := cluster.openWriter("zone")
		for index := range 200 {
			writer.PutAsync("data/"+strconv.Itoa(index), []byte("value"), ringkv.TTL(ttl))
		}
		require.NoError(t, writer.Close())
	}
	writeKeys(2 * time.Hour)
	cluster.run("export", path).requireSuccess()
	for _, laterTTL := range []time.Duration{0, time.Hour, 3 * time.Hour} {
		config, client := cluster.newImportConfig(path, false)
		ctx, interrupt := context.WithCancel(t.Context())
		config.OnProgress = func(readBytes, totalBytes int64) {
			if readBytes > totalBytes*3/4 {
				interrupt()
			}
		}
		cluster.waitUntilNoWriterIsConnected()
		_, err := backup.Import(ctx, config)
		require.ErrorIs(t, err, context.Canceled)
		require.NoError(t, client.Close())
		if laterTTL > 0 {
			writeKeys(laterTTL)
		}
		// A read counts only if its lag does not reach back before the start of the import.
		config, client = cluster.newImportConfig(path, false)
		cluster.requireConvergence()
		cluster.waitUntilNoWriterIsConnected()
		summary, err := backup.Import(t.Context(), config)
		require.NoError(t, err)
		require.Equal(t, laterTTL == 0, summary.ResumedKeyCount > 0, "later TTL %v", laterTTL)
		require.NoError(t, client.Close())
	}
}

func TestReleasedImportsDoNotFenceEachOther(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, 3, ""), t.Context()
	var destinations [2]backup.Destination
	getEntries := func(index, page int) []backup.Entry {
		return []backup.Entry{{Key: strconv.Itoa(index) + "/" + strconv.Itoa(page), Value: []byte("value")}}
	}
	for index := range destinations {
		config, _ := cluster.newImportConfig("", true)
		destinations[index] = config.Destination
		require.NoError(t, config.Destination.CheckEntries(ctx, getEntries(index, 0)))
		require.NoError(t, config.Destination.CheckCluster(ctx))
	}
	for page := range 2 {
		for index, destination := range destinations {
			require.NoError(t, destination.WriteEntries(ctx, getEntries(index, page)))
		}
	}
}

func TestImportSparesAWriterThatStartsAfterItsCheck(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, 3, ""), t.Context()
	for _, owner := range []string{"", "zone"} {
		cluster.writeKeys("zone", 1)
		cluster.waitUntilNoWriterIsConnected()
		cluster.requireConvergence()
		config, _ := cluster.newImportConfig("", owner == "")
		entries := []backup.Entry{{Key: "data/0", Owner: owner, Value: []byte("restored")}}
		require.NoError(t, config.Destination.CheckEntries(ctx, entries))
		require.NoError(t, config.Destination.CheckCluster(ctx))

		client := cluster.connect()
		zone, err := client.OpenWriter(ctx, "zone")
		require.NoError(t, err)
		_, err = zone.Put(ctx, "data/0", []byte("saved"))
		require.NoError(t, err)
		require.Error(t, config.Destination.WriteEntries(ctx, entries), "owner %q", owner)
		item, err := zone.Acquire(ctx, "data/0")
		require.NoError(t, err)
		require.Equal(t, "saved", string(item.Value))
		require.NoError(t, client.Close())
	}
}

func TestImportSparesAToolThatStartsAfterItsCheck(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, 3, ""), t.Context()
	cluster.writeKeys("zone", 1)
	cluster.waitUntilNoWriterIsConnected()
	config, _ := cluster.newImportConfig("", false)
	entries := []backup.Entry{{Key: "restored", Owner: "zone", Value: []byte("restored")}}
	require.NoError(t, config.Destination.CheckEntries(ctx, entries))
	require.NoError(t, config.Destination.CheckCluster(ctx))

	tool, err := cluster.connect().OpenWriter(ctx, "zone", admin.MarkAsTool)
	require.NoError(t, err)
	require.ErrorIs(t, config.Destination.WriteEntries(ctx, entries), admin.ErrNameHeld)
	_, err = tool.Put(ctx, "data/0", []byte("saved"))
	require.NoError(t, err)
}

func TestImportKnowsTheOwnerOfAKeyInAnUnfinishedAdoption(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup")
	ctx, former := t.Context(), cluster.openSetupWriter("zone-1")
	for index := range 20_000 {
		former.PutAsync("npc/"+strconv.Itoa(index), nil)
	}
	former.PutAsync("player/gold", []byte("old"))
	former.PutAsync("player/item", []byte("old"))
	require.NoError(t, former.Flush(ctx))
	cluster.run("export", path).requireSuccess()
	former.PutAsync("player/item", []byte("new"))
	former.DeleteAsync("player/gold")
	require.NoError(t, former.Close())

	adopter := cluster.openSetupWriter("zone-2")
	for _, err := range adopter.Adopt(ctx, "zone-1", former.Epoch()) {
		require.NoError(t, err)
		break
	}
	cluster.requireConvergence()
	readPlayer := func() []ringkv.Item {
		items, err := cluster.connect().GetMany(ctx, "player/gold", "player/item")
		require.NoError(t, err)
		items[0].Lag, items[1].Lag, items[0].Version = 0, 0, ringkv.Version{}
		return items
	}
	expected := readPlayer()
	require.Equal(t, "zone-1", expected[1].Owner)
	cluster.run("import", "--released", "--prefix", "player/", path).requireFailure(`the live writer "zone-2"`)
	cluster.run("import", "--prefix", "player/", path).requireFailure(`now belongs to writer "zone-2"`)
	require.Equal(t, expected, readPlayer())

	require.NoError(t, adopter.Close())
	cluster.run("import", "--released", "--prefix", "player/", path).requireSuccess()
	require.Equal(t, "old", string(readPlayer()[1].Value))
}

func TestWriterCredentialImportsTheKeysOfAnInterruptedImport(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, 3, generateCredentials(t)), filepath.Join(t.TempDir(), "backup")
	startProcess(t, nil, "credentials", "issue", "--authority", cluster.getCredentials("authority"), "--role", "writer", "--name", "support",
		"--writer", "ringkv-import*", "--prefix", "data/", cluster.getCredentials("support")).requireSuccess()
	cluster.writeKeys("ringkv-import-0123456789abcdef", 3)
	cluster.run("export", path).requireSuccess()
	cluster.run("import", "--released", "--credentials", cluster.getCredentials("support"), path).requireSuccess()
	cluster.requireConvergence()
	for key, content := range cluster.readAll() {
		require.Empty(t, content[0], key)
	}
}

func TestImportBesideLoginsLosesNoSaveAndLocksNoKey(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, 3, ""), t.Context()
	zone := cluster.openWriter("zone")
	var entries []backup.Entry
	for index := range 600 {
		entries = append(entries, backup.Entry{Key: "player/" + strconv.Itoa(index), Value: []byte("restored")})
	}
	for range 15 {
		for _, entry := range entries {
			zone.AcquireAsync(entry.Key)
			zone.ReleaseAsync(entry.Key, []byte("offline"))
		}
		require.NoError(t, zone.Flush(ctx), "an earlier import has left a key with its own name")
		config, client := cluster.newImportConfig("", true)
		require.Eventually(t, func() bool { return config.Destination.CheckEntries(ctx, entries[1:]) == nil }, time.Minute, time.Millisecond)
		require.NoError(t, config.Destination.CheckCluster(ctx))
		result := make(chan error, 1)
		go func() { result <- config.Destination.WriteEntries(ctx, entries) }()
		// One player logs in and out. While the zone owns it, no write of the zone may fail.
		for len(result) == 0 {
			if _, err := zone.Acquire(ctx, entries[0].Key); err == nil {
				_, err = zone.Put(ctx, entries[0].Key, []byte("saved"))
				require.NoError(t, err)
				_, err = zone.Release(ctx, entries[0].Key, nil)
				require.NoError(t, err)
			}
		}
		require.NoError(t, client.Close())
	}
}

func TestImportDoesNotOverwriteAKeyThatAZoneTakesByForceMeanwhile(t *testing.T) {
	t.Parallel()
	const keyCount = 3000
	cluster, ctx := startCluster(t, 3, ""), t.Context()
	cluster.writeKeys("stopped", keyCount)
	cluster.waitUntilNoWriterIsConnected()
	cluster.requireConvergence()
	var entries []backup.Entry
	for index := range keyCount {
		entries = append(entries, backup.Entry{Key: "data/" + strconv.Itoa(index), Value: []byte("restored")})
	}
	config, client := cluster.newImportConfig("", true)
	require.NoError(t, config.Destination.CheckEntries(ctx, entries))
	require.NoError(t, config.Destination.CheckCluster(ctx))
	zone, result := cluster.openWriter("running"), make(chan error, 1)
	go func() { result <- config.Destination.WriteEntries(ctx, entries) }()
	// The zone takes the last key once the import has taken the first, and so has read all owners.
	for owner := "stopped"; owner == "stopped" && len(result) == 0; {
		item, err := client.Get(ctx, entries[0].Key)
		require.NoError(t, err)
		owner = item.Owner
	}
	acquired, err := zone.Acquire(ctx, entries[keyCount-1].Key, ringkv.Force())
	require.NoError(t, err)
	if err := <-result; err != nil {
		require.ErrorContains(t, err, entries[keyCount-1].Key)
	}
	current, err := client.Get(ctx, entries[keyCount-1].Key)
	require.NoError(t, err)
	require.Equal(t, "running", current.Owner)
	require.Equal(t, acquired.Value, current.Value)
}

func (c *testCluster) waitUntilNoWriterIsConnected() {
	c.t.Helper()
	waitUntil(c.t, "no writer is connected", func() bool {
		return !strings.Contains(c.run("writer", "list", "--json").requireSuccess(), `"connected": true`)
	})
}
