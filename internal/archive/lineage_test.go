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

func TestBasesKeepATombstoneOnlyWithinItsRetention(t *testing.T) {
	h := newHistory(t, newMemoryBucket(), 1)
	retained := Entry{Key: "sold", IsDeleted: true, Lineage: record.Lineage{FormerOwners: record.FormerOwners{7}}}
	h.publishCut(retained, Entry{Key: "plain", IsDeleted: true})
	const baseInterval = record.MinTombstoneRetention * 2 / 5
	for _, expected := range [][]Entry{{retained}, {retained}, nil} {
		h.publishCut()
		draft := h.prepareDraft(h.getNewest()+1, nil)
		h.publisher.ageTime = draft.Time.Add(-baseInterval)
		cut, err := h.publisher.Publish(t.Context(), draft)
		require.NoError(t, err)
		h.states = append(h.states, h.states[h.getNewest()])
		state, err := h.archive.OpenState(t.Context(), cut.Sequence)
		require.NoError(t, err)
		require.NoError(t, h.archive.writeRun(t.Context(), manifest{Level: baseLevel, Cut: state.GetCut()}, state.runs))

		batchCount := 0
		for batch, err := range h.archive.ReadChanges(t.Context(), ChangesConfig{}) {
			require.NoError(t, err)
			batchCount++
			require.Len(t, batch.runs.runs, 1)
			require.Equal(t, baseLevel, batch.runs.runs[0].Level)
			entries, err := collectEntries(batch.Scan(t.Context()))
			require.NoError(t, err)
			require.Equal(t, expected, entries)
		}
		require.Equal(t, 1, batchCount)
		h.requireState(cut.Sequence)
	}
	state, err := h.archive.OpenState(t.Context(), h.getNewest())
	require.NoError(t, err)
	require.Zero(t, state.runs.getBytes())
}
