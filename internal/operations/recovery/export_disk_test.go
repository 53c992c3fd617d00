package recovery

import (
	"context"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// changingDisk overwrites one key, and deletes another, before every read of values.
type changingDisk struct {
	*modelDisk
	knowsNewestVersion bool
}

func (d changingDisk) ReadRecords(ctx context.Context, keys []wire.KeyVersion) ([]wire.CopiedRecord, error) {
	d.states["hot"] = record.State{Saved: newValueHeader("hot", record.Version{Generation: 1, Counter: d.states["hot"].Saved.Version.Counter + 1})}
	d.states["expired"] = record.State{Saved: record.Header{Version: record.Version{Generation: 2, Counter: 1}, Deleted: true}}
	keys = slices.Clone(keys)
	for index, requested := range keys {
		if requested.Version == wire.NewestVersion && d.knowsNewestVersion {
			keys[index].Version = d.states[requested.Key].GetNewest().Version
		}
	}
	return d.modelDisk.ReadRecords(ctx, keys)
}

func TestExportOfANodeSurvivesAWrite(t *testing.T) {
	for _, knowsNewestVersion := range []bool{true, false} {
		disk, path, first := newModelDisk(10), filepath.Join(t.TempDir(), "backup"), record.Version{Generation: 1, Counter: 1}
		for _, key := range []string{"hot", "expired", "idle"} {
			disk.states[key] = record.State{Saved: newValueHeader(key, first)}
		}
		_, err := ExportDisk(t.Context(), changingDisk{disk, knowsNewestVersion}, path, backup.Header{}, func(string) {})
		if !knowsNewestVersion {
			require.ErrorContains(t, err, "needs a node of release 0.6")
			continue
		}
		require.NoError(t, err)
		entries := readBackup(t, path)
		require.Len(t, entries, 2)
		require.Equal(t, getValue("hot", disk.states["hot"].Saved.Version), string(entries["hot"].Value))
		require.Equal(t, getValue("idle", first), string(entries["idle"].Value))
	}
}
