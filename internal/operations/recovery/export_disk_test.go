package recovery

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// changingDisk overwrites its key once, between its listing and the read of its value.
type changingDisk struct{ *modelDisk }

func (d changingDisk) ReadRecords(ctx context.Context, keys []wire.KeyVersion) ([]wire.CopiedRecord, error) {
	d.states["key"] = record.State{Saved: newValueHeader("key", record.Version{Generation: 1, Counter: 2})}
	return d.modelDisk.ReadRecords(ctx, keys)
}

func TestExportOfANodeSurvivesAWrite(t *testing.T) {
	disk := newModelDisk(10)
	disk.states["key"] = record.State{Saved: newValueHeader("key", record.Version{Generation: 1, Counter: 1})}
	_, err := ExportDisk(t.Context(), changingDisk{disk}, filepath.Join(t.TempDir(), "backup"), backup.Header{}, func(string) {})
	knownissue.Expect(t, "has changed during the export", func(t require.TestingT) { require.NoError(t, err) })
}
