package main

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/operations/backup"
)

func TestValueOfAKeyThatWasAbsentInTheBackupIsSurplus(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup")
	zone := cluster.openWriter("zone")
	putValues(t, zone, map[string]string{"{a}/gold": "100"})
	for _, key := range []string{"{a}/sword", "{a}/shield"} {
		_, err := zone.Acquire(t.Context(), key)
		require.NoError(t, err)
	}
	cluster.run("export", path).requireSuccess()
	putValues(t, zone, map[string]string{"{a}/sword": "new"})
	require.NoError(t, zone.Close())
	cluster.waitUntilNoWriterIsConnected()

	require.NotContains(t, cluster.run("import", path, "--merge", "--dry-run").requireSuccess(), "sword")
	cluster.run("import", path, "--released", "--prefix", "{a}/").requireFailure(`["{a}/sword"]`)
	for _, flags := range [][]string{{"--merge"}, nil, {"--merge", "--released"}, {"--merge", "--force"}} {
		cluster.run(append([]string{"import", path}, flags...)...).requireSuccess()
		cluster.requireConvergence()
		require.Equal(t, [2]string{"zone", "new"}, cluster.readAll()["{a}/sword"], flags)
		cluster.waitUntilNoWriterIsConnected()
	}
	// The key without a value has its owner again.
	cluster.run("put", "--writer", "other", "{a}/shield", "1").requireFailure("zone")

	cluster.run("put", "--writer", "zone", "{a}/gold", "70").requireSuccess()
	cluster.waitUntilNoWriterIsConnected()
	cluster.run("import", path).requireFailure(`["{a}/sword"]`)
	cluster.run("import", path, "--exact").requireSuccess()
	cluster.waitUntilNoWriterIsConnected()

	// A value that is saved after the import's read stays too.
	config, _ := cluster.newImportConfig(path, true)
	config.Prefix = "{a}/sword"
	config.Destination = lateValueDestination{config.Destination, func() {
		cluster.run("put", "--writer", "zone", "{a}/sword", "late").requireSuccess()
	}}
	_, err := backup.Import(t.Context(), config)
	require.NoError(t, err)
	cluster.requireConvergence()
	require.Equal(t, [2]string{"zone", "late"}, cluster.readAll()["{a}/sword"])
}

// lateValueDestination calls beforeWrite before each page.
type lateValueDestination struct {
	backup.Destination
	beforeWrite func()
}

func (d lateValueDestination) WriteEntries(ctx context.Context, entries []backup.Entry) error {
	d.beforeWrite()
	return d.Destination.WriteEntries(ctx, entries)
}
