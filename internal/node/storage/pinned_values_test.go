package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// pinAllValues also pins an absent key.
func (h *harness) pinAllValues() (records []record.Record, pinned PinnedValues) {
	keys := []string{"absent"}
	h.store.ScanKeys("", func(key string, _ ring.Slot, _ record.State) bool {
		keys = append(keys, key)
		return true
	})
	for _, key := range keys {
		saved, _ := h.store.PeekSaved(0, key)
		records = append(records, saved)
	}
	return records, h.store.PinValues(records)
}

func (h *harness) readPinned(pinned PinnedValues, records []record.Record, index int) (failures []error) {
	isDone := false
	pinned.ReadValues(index, records[index:index+1], func(errors []error) { failures, isDone = errors, true })
	h.waitUntil(func() bool { return isDone })
	return failures
}

func TestPinnedValuesAreUnchangedByMutationsAndCleaning(t *testing.T) {
	for seed := range testutil.GetSeedCount(20) {
		h := startHarness(t, seed, getSmallConfig(seed))
		h.hasDeltas = seed >= 10
		for range 100 {
			h.mutateRandomly()
		}
		records, pinned := h.pinAllValues()
		for index := range max(len(records), 40) {
			if index < len(records) {
				require.Nil(t, h.readPinned(pinned, records, index))
				require.Equal(t, string(h.values[records[index].Checksum]), string(records[index].Value))
			}
			h.mutateRandomly()
			for index := range 10 {
				h.putValue(fmt.Sprint("{tag}new", index), 300)
			}
			h.waitUntilDurable()
		}
		require.Positive(t, h.store.GetStats().RecycledSegmentCount)
		pinned.Release()
		require.Empty(t, h.store.pinnedValues)
	}
}

func TestPinnedValuesAreReleasedBeforeTheDiskIsFull(t *testing.T) {
	h, writeAllKeys := startStoreOnSmallDisk(t)
	writeAllKeys()
	records, pinned := h.pinAllValues()
	writeAllKeys()
	writeAllKeys()
	require.ErrorIs(t, h.readPinned(pinned, records, 1)[0], ErrNotHeld)
}
