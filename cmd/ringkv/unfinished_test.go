package main

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/operations/backup"
)

const unfinishedRefusal = "within an unfinished restore or import"

func TestStateWithinAnImportIsRestoredOnlyOnRequest(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, 3, ""), t.TempDir()
	before, within, after := filepath.Join(directory, "before"), filepath.Join(directory, "within"), filepath.Join(directory, "after")
	zone := cluster.openWriter("zone")
	putValues(t, zone, map[string]string{"{payer}": "100"})
	cluster.run("export", before).requireSuccess()
	putValues(t, zone, map[string]string{"{payer}": "70", "{payee}": "30"})
	require.NoError(t, zone.Close())
	cluster.waitUntilNoWriterIsConnected()

	// The import stops after it has deleted the payee, and before it refunds the payer.
	config, client := cluster.newImportConfig(before, true)
	config.Surplus, config.IsReleased = backup.DeleteSurplus, false
	config.Destination = interruptedDestination{config.Destination, func() error { return errors.New("interrupted") }}
	_, err := backup.Import(t.Context(), config)
	require.ErrorIs(t, err, backup.ErrIncomplete)
	require.NoError(t, client.Close())
	cluster.waitUntilNoWriterIsConnected()
	export := cluster.run("export", within)
	export.requireSuccess()
	export.waitForLog("unfinished restore or import")
	cluster.requireConvergence()

	history := newScriptedArchive(t, cluster.getStatus().ClusterID)
	history.publishCut(cluster.listArchiveEntries()...)
	restore := []string{"restore", history.url, "--cut", "1"}
	for _, arguments := range [][]string{
		{"import", within}, {"import", "--exact", within}, {"import", "--merge", within}, {"import", "--exact", "--prefix", "{payer}", within},
		restore, append(restore, "--dry-run"), append(restore, "--prefix", "{payer}"),
	} {
		cluster.run(arguments...).requireFailure(unfinishedRefusal)
	}

	// An import that keeps other keys does not finish an exact one.
	cluster.run("import", before).requireSuccess()
	cluster.run("export", after).requireSuccess()
	cluster.run("import", "--exact", after).requireFailure(unfinishedRefusal)

	cluster.run(append(restore, "--accept-unfinished")...).requireSuccess()
	cluster.waitForContents(map[string][2]string{"{payer}": {"zone", "70"}})
	cluster.run("import", "--exact", before).requireSuccess()
	cluster.run("export", after).requireSuccess()
	cluster.run("import", "--exact", "--dry-run", after).requireSuccess()
	cluster.waitForContents(map[string][2]string{"{payer}": {"zone", "100"}})
}

func TestDeleteOfTheMarkerAbandonsAnImport(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup")
	_, err := cluster.connect().Create(t.Context(), backup.MarkerPrefix+"exact", []byte("2030-01-31T14:05:00Z"))
	require.NoError(t, err)
	cluster.run("delete", "--prefix", "ringkv").requireFailure("no key starts with")
	cluster.run("delete", "--prefix", backup.MarkerPrefix).requireSuccess()
	cluster.run("export", path).requireSuccess()
	cluster.run("import", path).requireSuccess()
}

// listArchiveEntries returns the cluster's keys as the entries of a cut.
func (c *testCluster) listArchiveEntries() (entries []archive.Entry) {
	for key, contents := range c.readAll() {
		entries = append(entries, newArchiveEntry(key, contents[0], contents[1]))
	}
	return entries
}
