package storage

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func (h *harness) openSnapshot() *Snapshot {
	isReadable := false
	snapshot := h.store.OpenSnapshot(func() { isReadable = true })
	h.mutateRandomly()
	h.waitUntil(func() bool { return isReadable })
	return snapshot
}

// readSnapshot returns the headers of slot, one key in each scan, and checks their values.
func (h *harness) readSnapshot(snapshot *Snapshot, slot ring.Slot) map[string]record.Header {
	var records []record.Record
	for startKey, hasMore := "", true; hasMore; {
		hasMore = false
		snapshot.ScanSlot(slot, startKey, func(key string, header record.Header) bool {
			records, startKey, hasMore = append(records, record.Record{Key: key, Header: header}), key+"\x00", true
			return false
		})
	}
	headers, isDone := map[string]record.Header{}, false
	snapshot.BorrowValues(records, func(errors []error) {
		require.Nil(h.t, errors)
		for _, read := range records {
			require.Equal(h.t, string(h.values[read.Checksum]), string(read.Value))
			headers[read.Key] = read.Header
		}
		isDone = true
	})
	h.waitUntil(func() bool { return isDone })
	return headers
}

func TestSnapshotIsUnchangedByMutationsAndCleaning(t *testing.T) {
	checkedCount := 0
	for seed := range testutil.GetSeedCount(40) {
		h := startHarness(t, seed, getSmallConfig(seed))
		h.hasDeltas = seed >= 20
		for range 100 {
			h.mutateRandomly()
		}
		expected := map[ring.Slot]map[string]record.Header{}
		h.store.ScanKeys("", func(key string, slot ring.Slot, state record.State) bool {
			if expected[slot] == nil {
				expected[slot] = map[string]record.Header{}
			}
			if newest := state.GetNewest(); !newest.Version.IsZero() {
				expected[slot][key] = newest
			}
			return true
		})
		snapshot := h.openSnapshot()
		for range 40 {
			h.mutateRandomly()
			for index := range 10 {
				h.putValue(fmt.Sprint("{tag}new", index), 300)
			}
			h.waitUntilDurable()
		}
		require.Positive(t, h.store.GetStats().RecycledSegmentCount)
		for slot := range maps.Keys(expected) {
			if snapshot.Check(ring.Span{First: slot, Last: slot}) == nil {
				require.Equal(t, expected[slot], h.readSnapshot(snapshot, slot), "seed %d, slot %d", seed, slot)
				checkedCount++
			}
		}
		snapshot.Close()
		require.Empty(t, h.store.snapshots)
	}
	testutil.SkipIfShort(t, "every seed for its coverage checks")
	require.Greater(t, checkedCount, 100)
}

// startStoreOnSmallDisk opens a store on a disk of 2.5 times the values that writeAllKeys puts. That function requires that the disk never fills.
func startStoreOnSmallDisk(t *testing.T) (h *harness, writeAllKeys func()) {
	const keyCount, valueBytes = 200, 500
	h = newHarness(t, 1, getSmallConfig(1))
	h.disk.SetCapacity(keyCount * valueBytes * 5 / 2)
	require.NoError(t, h.openStore())
	return h, func() {
		for index := range keyCount {
			h.putValue(fmt.Sprint("large/", index), valueBytes)
			h.waitUntilDurable()
			h.world.RunUntil(10*time.Millisecond, func() bool { return false })
			require.False(t, h.store.IsDiskFull())
		}
	}
}

func TestSnapshotFailsBeforeTheDiskIsFull(t *testing.T) {
	h, writeAllKeys := startStoreOnSmallDisk(t)
	writeAllKeys()
	snapshot := h.openSnapshot()
	writeAllKeys()
	writeAllKeys()
	require.ErrorContains(t, snapshot.Check(ring.Span{}), "too full")
}

func TestSnapshotKeepsTheRemainingTTLOfItsInstant(t *testing.T) {
	h, expiry := startHarness(t, 1, Config{}), record.Expiry{ID: 7, TTL: time.Minute}
	h.saveExpiring("unchanged", 1, expiry)
	h.saveExpiring("overwritten", 1, expiry)
	h.runWithUptime(50 * time.Second)
	snapshot := h.store.OpenSnapshot(func() {})
	defer snapshot.Close()
	h.runWithUptime(5 * time.Second)
	h.saveExpiring("overwritten", 2, record.Expiry{})
	for _, key := range []string{"unchanged", "overwritten"} {
		require.InDelta(t, 10, snapshot.GetRemainingTTL(key, expiry).Seconds(), 0.5, key)
	}
}
