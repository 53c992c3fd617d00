package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func (h *harness) saveExpiring(key string, counter uint64, expiry record.Expiry) {
	saved := h.makeRecord(key, record.Version{Generation: 1, Counter: counter}, 100)
	saved.Expiry = expiry
	h.store.AppendPending(saved)
	h.store.MarkSavedAt(0, key, saved.Version)
}

// runWithUptime lets duration pass as it does on a node.
func (h *harness) runWithUptime(duration time.Duration) {
	for range duration / (100 * time.Millisecond) {
		h.world.RunFor(100 * time.Millisecond)
		h.store.SaveUptime()
	}
}

func (h *harness) listDueKeys() (keys []string) {
	h.store.ScanDueKeys(h.store.GetTimerCount(), 1<<20, 0, false, func(owner record.Writer) bool { return owner.Name == "fenced" },
		func(due DueKey) bool { keys = append(keys, h.store.GetKeyAt(due.Handle)); return false })
	return keys
}

// With more keys the deadlines come from a checkpoint, and otherwise from the log.
func TestDeadlineSurvivesARewriteAndARestart(t *testing.T) {
	for _, keyCount := range []int{3, 500} {
		h, expiry := startHarness(t, 1, getSmallConfig(1)), record.Expiry{ID: 7, TTL: time.Minute}
		h.world.RunFor(time.Hour)
		for number := range keyCount {
			h.saveExpiring(fmt.Sprint("key/", number), 1, expiry)
		}
		h.runWithUptime(40 * time.Second)
		h.saveExpiring("key/0", 2, expiry)
		h.saveExpiring("key/1", 2, record.Expiry{ID: 8, TTL: time.Minute})
		h.saveExpiring("key/2", 2, record.Expiry{})
		h.runWithUptime(time.Second)
		h.killProcess(false, 1)
		h.world.RunFor(time.Hour)
		require.NoError(t, h.openStore())
		h.runWithUptime(18900 * time.Millisecond)
		require.Empty(t, h.listDueKeys())
		h.runWithUptime(1500 * time.Millisecond)
		require.Len(t, h.listDueKeys(), keyCount-2)
		require.Contains(t, h.listDueKeys(), "key/0")
		require.InDelta(t, 39, h.store.GetRemainingTTL("key/1", record.Expiry{ID: 8, TTL: time.Minute}).Seconds(), 1)
	}
}

func TestTimerIsShortenedOnlyForTheSameExpiry(t *testing.T) {
	h, expiry := startHarness(t, 1, Config{}), record.Expiry{ID: 7, TTL: time.Minute}
	h.saveExpiring("key", 1, expiry)
	require.NoError(t, h.store.ShortenTimer(Timer{Key: "key", ExpiryID: 6, Remaining: time.Second}))
	require.NoError(t, h.store.ShortenTimer(Timer{Key: "key", ExpiryID: 7, Remaining: 10 * time.Second}))
	require.NoError(t, h.store.ShortenTimer(Timer{Key: "key", ExpiryID: 7, Remaining: 30 * time.Second}))
	timers, _ := h.store.ListTimers(ring.Span{Last: ring.SlotCount - 1}, h.store.GetTimerCount(), 10)
	require.Equal(t, []Timer{{Key: "key", ExpiryID: 7, Remaining: 10 * time.Second}}, timers)
}

func TestEphemeralKeyIsDueOnceItsOwnerIsFenced(t *testing.T) {
	h := startHarness(t, 1, Config{})
	for _, name := range []string{"live", "fenced"} {
		for _, isEphemeral := range []bool{false, true} {
			saved := h.makeRecord(fmt.Sprint(name, "/", isEphemeral), record.Version{Generation: 1, Counter: 1}, 10)
			saved.Owner, saved.IsEphemeral = record.Writer{Name: name, Epoch: 1}, isEphemeral
			h.store.AppendSaved(saved)
		}
	}
	require.Equal(t, []string{"fenced/true"}, h.listDueKeys())
}

func TestPassListsEveryTimerWhileTheIndexIsCompacted(t *testing.T) {
	const keyCount, keptStride = 8000, 7
	h := startHarness(t, 1, Config{SegmentBytes: 1 << 20, MemoryBytes: 16 << 20})
	formatLongKey := func(number int) string { return fmt.Sprintf("%01000d", number) }
	for number := range keyCount {
		h.saveExpiring(formatLongKey(number), 1, record.Expiry{ID: uint64(number + 1), TTL: time.Hour})
	}
	for number := range keyCount {
		if number%keptStride != 0 {
			h.store.Purge(formatLongKey(number))
		}
	}
	allSlots, before := ring.Span{Last: ring.SlotCount - 1}, h.store.GetStats().MemoryUse
	firstPage, end := h.store.ListTimers(allSlots, h.store.GetTimerCount(), 100)
	h.world.RunFor(time.Second)
	after := h.store.GetStats().MemoryUse
	require.Less(t, after.IndexBytes+after.IndexGapBytes, before.IndexBytes+before.IndexGapBytes-3<<20, "no cell was moved")
	secondPage, _ := h.store.ListTimers(allSlots, end, keyCount)
	listedKeys := map[string]bool{}
	for _, timer := range append(firstPage, secondPage...) {
		require.Equal(t, formatLongKey(int(timer.ExpiryID-1)), timer.Key)
		require.Less(t, h.store.GetRemainingTTL(timer.Key, record.Expiry{ID: timer.ExpiryID, TTL: time.Hour}), time.Hour, "the cell has another timer")
		listedKeys[timer.Key] = true
	}
	require.Equal(t, keyCount/keptStride+1, len(listedKeys))
}

// With more keys the tombstones come from a checkpoint, and otherwise from the log.
func TestRetainedTombstoneIsHiddenAndThenDueAcrossARestart(t *testing.T) {
	for _, keyCount := range []int{3, 500} {
		config := getSmallConfig(1)
		config.TombstoneRetention = time.Minute
		h, version := startHarness(t, 1, config), record.Version{Generation: 1, Counter: 1}
		tombstone := record.Header{Version: version, Deleted: true, Lineage: record.Lineage{FormerOwners: record.FormerOwners{7, 8}}}
		for number := range keyCount {
			h.store.AppendPending(record.Record{Key: fmt.Sprint("key/", number), Header: tombstone})
			h.store.MarkSavedAt(0, fmt.Sprint("key/", number), version)
		}
		visible, _ := h.store.PeekSaved(0, "key/0")
		require.Equal(t, tombstone, visible.Header)
		h.runWithUptime(40 * time.Second)
		h.store.AppendPromise("key/0", 2)
		tombstone.Version.Counter++
		h.store.AppendSaved(record.Record{Key: "key/1", Header: tombstone})
		h.runWithUptime(time.Second)
		h.killProcess(false, 1)
		h.world.RunFor(time.Hour)
		require.NoError(t, h.openStore())

		hidden, _ := h.store.PeekSaved(0, "key/0")
		require.Zero(t, hidden.Header)
		require.Empty(t, h.store.TakePurgeable(keyCount, func(ring.Slot) uint64 { return 1 << 30 }))
		h.runWithUptime(18900 * time.Millisecond)
		require.Empty(t, h.listDueKeys())
		require.False(t, h.store.HasRetentionPassed(0, "key/0", version))
		h.runWithUptime(1500 * time.Millisecond)
		require.Len(t, h.listDueKeys(), keyCount-1)
		require.True(t, h.store.HasRetentionPassed(0, "key/0", version))
		require.False(t, h.store.HasRetentionPassed(0, "key/0", tombstone.Version))
		require.False(t, h.store.HasRetentionPassed(0, "key/1", tombstone.Version), "a later tombstone restarts the retention")
	}
}
