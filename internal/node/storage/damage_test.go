package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
)

// putWithMetadata writes key in a frame of its own, after one that sets the metadata "last" to key.
func (h *harness) putWithMetadata(key string) {
	h.store.PutMetadata("last", []byte(key))
	h.waitUntilDurable()
	h.putValue(key, 100)
	h.waitUntilDurable()
}

func (h *harness) reopenDamagedStore() {
	h.killProcess(false, 0)
	require.NoError(h.t, h.openStore())
	require.True(h.t, h.store.IsDamaged())
}

func TestStateBeforeAGapIsThatOfTheFirstGap(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 1 << 20})
	h.putWithMetadata("before")
	h.killProcess(false, 0)
	require.NoError(t, h.openStore())
	h.putWithMetadata("restarted")
	for _, key := range []string{"first gap", "between", "second gap", "after"} {
		h.putWithMetadata(key)
	}
	h.corruptValue("first gap")
	h.corruptValue("second gap")
	h.reopenDamagedStore()
	require.Equal(t, "first gap", string(h.store.GetMetadataBeforeGap("last")))
}

func TestMissingFileVoidsTheStateBeforeAGap(t *testing.T) {
	for _, isFileMissing := range []bool{false, true} {
		h := startHarness(t, 1, Config{SegmentBytes: 64 << 10})
		for keyIndex := range 100 {
			h.putValue(fmt.Sprint("old/", keyIndex), 2000)
		}
		h.store.checkpoints.isRequired = true
		h.world.RunFor(10 * time.Second)
		h.putWithMetadata("gap")
		h.putWithMetadata("after")
		h.corruptValue("gap")
		if isFileMissing {
			var lookup index.Lookup
			h.store.index.FindKey("old/0", &lookup)
			require.NoError(t, h.disk.Remove("data/"+lookup.State.SavedValue.Location.GetSegmentID().GetName()))
			require.NoError(t, h.disk.SyncDirectory("data"))
		}
		h.reopenDamagedStore()
		require.Equal(t, isFileMissing, h.store.GetMetadataBeforeGap("last") == nil)
		require.Equal(t, isFileMissing, h.store.GetMetadataBeforeGap("last") == nil)
	}
}

// A checkpoint has the effects of later frames, so the metadata at such a gap may be too new.
func TestGapThatACheckpointNeedsLeavesNoEarlierState(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 1 << 20})
	h.putWithMetadata("key")
	h.store.checkpoints.durable.NextSequence = 10
	for nextSequence, expected := range map[uint64]bool{9: false, 10: true} {
		h.store.metadataBeforeGap = nil
		(&recovery{store: h.store, nextSequence: nextSequence}).reportGap("frame %d is missing", nextSequence)
		require.Equal(t, expected, h.store.GetMetadataBeforeGap("last") != nil, "nextSequence %d", nextSequence)
	}
}
