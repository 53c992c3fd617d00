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
	cluster.run("import", "--merge", before).requireSuccess()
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

// importWithHook runs an import of the keys under prefix, and calls afterWrite after each of its pages. It closes the import's client.
func (c *testCluster) importWithHook(path, prefix string, surplus backup.SurplusPolicy, afterWrite func() error) error {
	config, client := c.newImportConfig(path, true)
	config.Prefix, config.Surplus, config.MaxResumeAge = prefix, surplus, 0
	config.Destination = interruptedDestination{config.Destination, afterWrite}
	_, err := backup.Import(c.t.Context(), config)
	return errors.Join(err, client.Close())
}

func (c *testCluster) requireMarkerCount(expected int) {
	c.t.Helper()
	markers, err := backup.ListMarkers(c.t.Context(), c.connect())
	require.NoError(c.t, err)
	require.Len(c.t, markers, expected)
}

func TestEachRunKeepsItsMarkerUntilItIsCompleted(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, 3, ""), t.TempDir()
	first, second, within := filepath.Join(directory, "first"), filepath.Join(directory, "second"), filepath.Join(directory, "within")
	for _, backupKey := range [][2]string{{first, "{alice}/gold"}, {second, "{bob}/gold"}} {
		cluster.run("put", "--writer", "zone", "--release", backupKey[1], "1").requireSuccess()
		cluster.run("export", backupKey[0]).requireSuccess()
	}
	interrupt := func() error { return errors.New("interrupted") }

	// A marker concerns only the keys under its prefix.
	require.ErrorIs(t, cluster.importWithHook(first, "{alice}", backup.KeepSurplus, interrupt), backup.ErrIncomplete)
	cluster.run("export", within).requireSuccess()
	cluster.run("import", "--dry-run", within).requireFailure(`the keys under "{alice}"`)
	cluster.run("import", "--dry-run", "--prefix", "{alice}/gold", within).requireFailure("--accept-unfinished")
	cluster.run("import", "--dry-run", "--prefix", "{bob}", within).requireSuccess()
	require.Contains(t, cluster.run("status", "--wait").requireSuccess(), `the keys under "{alice}"`)

	// Another source does not complete the run, and the same one does.
	other := cluster.run("import", "--merge", second)
	other.requireSuccess()
	other.waitForLog("abandon it")
	cluster.requireMarkerCount(1)
	cluster.run("import", "--merge", first).requireSuccess()
	cluster.requireMarkerCount(0)

	// A run that is under way keeps its marker, also beside an exact one.
	require.NoError(t, cluster.importWithHook(second, "{bob}", backup.KeepSurplus, func() error {
		cluster.run("import", "--merge", first).requireSuccess()
		cluster.run("import", "--released", "--exact", "--prefix", "{bob}", within).requireSuccess()
		cluster.requireMarkerCount(1)
		return nil
	}))
	cluster.requireMarkerCount(0)

	// The repetition of a delete has no key left.
	config, client := cluster.newImportConfig("", true)
	config.Prefix, config.Destination = "{bob}", interruptedDestination{config.Destination, interrupt}
	_, err := backup.DeletePrefix(t.Context(), config)
	require.ErrorIs(t, err, backup.ErrIncomplete)
	require.NoError(t, client.Close())
	cluster.requireMarkerCount(1)
	cluster.run("delete", "--prefix", "{bob}").requireFailure("no key starts with")
	cluster.requireMarkerCount(0)
}

func TestPromotionWithinAnUnfinishedRestoreIsReported(t *testing.T) {
	t.Parallel()
	scripted, secondary := newScriptedArchive(t, 7), startStandby(t, 3, "")
	scripted.publishCut(newArchiveEntry("{payer}", "", "100"))
	scripted.publishCut(newArchiveEntry(backup.MarkerPrefix+"0", "", "2030-01-31T14:05:00Z"), newArchiveEntry("{payer}", "", "70"))
	secondary.run("promote", scripted.url, "--force").requireFailure(unfinishedRefusal)
	secondary.run("promote", "--skip-archive").requireFailure("2030-01-31T14:05:00Z")
	require.NotNil(t, secondary.getStatus().Standby)

	require.Contains(t, secondary.run("promote", "--force", "--accept-unfinished").requireSuccess(), "at cut 2")
	secondary.requireMarkerCount(1)
	secondary.run("restore", scripted.url, "--cut", "1", "--from-cluster", "7").requireSuccess()
	secondary.waitForContents(map[string][2]string{"{payer}": {"", "100"}})
}
