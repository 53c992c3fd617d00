package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestSnapshotHasATombstoneOnlyWithinItsRetention(t *testing.T) {
	h := newHistory(t, newMemoryBucket(), 1)
	retained := Entry{Key: "sold", IsDeleted: true, Lineage: record.Lineage{FormerOwners: record.FormerOwners{7}}}
	h.publishCut(retained, Entry{Key: "plain", IsDeleted: true})
	h.publishCut()
	batchCount := 0
	for batch, err := range h.archive.ReadChanges(t.Context(), ChangesConfig{}) {
		require.NoError(t, err)
		batchCount++
		entries, err := collectEntries(batch.Scan(t.Context()))
		require.NoError(t, err)
		require.Equal(t, []Entry{retained}, entries)

		batch.runs.runs[0].Cut.Age += record.MinTombstoneRetention + time.Second
		entries, err = collectEntries(batch.Scan(t.Context()))
		require.NoError(t, err)
		require.Empty(t, entries)
	}
	require.Equal(t, 1, batchCount)
	h.requireState(2)
}
