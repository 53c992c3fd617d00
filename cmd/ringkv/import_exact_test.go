package main

import (
	"context"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/operations/backup"
)

func TestRestoreOfOnePlayerLeavesNoKeyThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	const prefix = "player/{alice}/"
	cluster, path, ctx := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup"), t.Context()
	zone := cluster.openWriter("zone")
	zone.PutAsync(prefix+"gold", []byte("1000"))
	zone.PutAsync(prefix+"potion", []byte("1"))
	zone.ReleaseAsync(prefix+"name", []byte("Alice"))
	require.NoError(t, zone.Flush(ctx))
	cluster.run("export", path).requireSuccess()
	zone.ReleaseAsync(prefix+"gold", []byte("100"))
	zone.DeleteAsync(prefix + "potion")
	zone.PutAsync(prefix+"sword", []byte("1"))
	zone.PutAsync("player/{bob}/gold", []byte("5"))
	require.NoError(t, zone.Flush(ctx))
	cluster.requireConvergence()
	original := cluster.readAll()
	restore := func(flags ...string) *process {
		return cluster.run(append([]string{"import", "--released", "--prefix", prefix, path}, flags...)...)
	}

	restore().requireFailure(`the keys ["player/{alice}/sword"] under "player/{alice}/" are not in the backup`)
	restore("--exact").requireFailure(`key "player/{alice}/sword" belongs to the live writer "zone"`)
	restore("--exact", "--dry-run").requireFailure("belongs to the live writer")
	restore("--exact", "--merge").requireFailure("exact merge")
	cluster.run("import", "--released", "--exact", path).requireFailure(`a live process holds the writer name "zone"`)
	cluster.run("import", "--exact", "--prefix", prefix, path).requireFailure(`a live process holds the writer name "zone"`)
	cluster.run("import", "--released", "--exact", "--force", "--prefix", "player/{bob}/", path).requireFailure("no key starts with")
	require.NoError(t, zone.Close())
	cluster.waitUntilNoWriterIsConnected()
	require.Equal(t, "update player/{alice}/gold\ncreate player/{alice}/potion\ndelete player/{alice}/sword\n", restore("--exact", "--dry-run").requireSuccess())
	require.Equal(t, original, cluster.readAll())

	expected := map[string][2]string{
		prefix + "gold": {"", "1000"}, prefix + "potion": {"", "1"}, prefix + "name": {"", "Alice"}, prefix + "sword": {"zone", "1"}, "player/{bob}/gold": {"zone", "5"},
	}
	restore("--merge").requireSuccess()
	cluster.requireConvergence()
	require.Equal(t, expected, cluster.readAll())

	require.Contains(t, restore("--exact").requireSuccess(), "deleted 1 keys")
	cluster.requireConvergence()
	delete(expected, prefix+"sword")
	require.Equal(t, expected, cluster.readAll())
	require.Empty(t, restore("--exact", "--dry-run").requireSuccess())
	restore().requireSuccess()
}

func TestExactImportDeletesSeveralPagesOfKeys(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup")
	cluster.writeKeys("zone", 1)
	cluster.run("export", path).requireSuccess()
	writer := cluster.openSetupWriter("zone")
	for index := range 17_000 {
		writer.ReleaseAsync("data/later/"+strconv.Itoa(index), []byte("value"))
	}
	require.NoError(t, writer.Close())
	cluster.run("import", "--released", "--prefix", "data/", path).requireFailure("and 16990 more")
	require.Contains(t, cluster.run("import", "--released", "--prefix", "data/", "--exact", path).requireSuccess(), "deleted 17000 keys")
	cluster.requireConvergence()
	require.Len(t, cluster.readAll(), 1)
}

// observedDestination calls beforeWrite before each page.
type observedDestination struct {
	backup.Destination
	beforeWrite func()
}

func (d observedDestination) WriteEntries(ctx context.Context, entries []backup.Entry) error {
	d.beforeWrite()
	return d.Destination.WriteEntries(ctx, entries)
}

func TestExactImportReportsAKeyThatIsCreatedMeanwhile(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup")
	zone := cluster.openWriter("zone")
	releaseKey := func(key string) {
		_, err := zone.Release(t.Context(), key, []byte("value"))
		require.NoError(t, err)
	}
	releaseKey("player/gold")
	cluster.run("export", path).requireSuccess()
	config, _ := cluster.newImportConfig(path, true)
	config.Prefix, config.Surplus = "player/", backup.DeleteSurplus
	config.Destination = observedDestination{config.Destination, func() { releaseKey("player/sword") }}
	_, err := backup.Import(t.Context(), config)
	require.ErrorContains(t, err, `["player/sword"]`)
}
