package storage

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// describeIndex lists every key's state by key and by slot, and the store's totals.
func describeIndex(s *Store) (lines []string) {
	s.ScanKeys("", func(key string, _ ring.Slot, _ record.State) bool {
		state, isPresent := s.Get(key)
		s.ScanKeys(key, func(firstKey string, _ ring.Slot, _ record.State) bool {
			lines = append(lines, fmt.Sprint(key, firstKey, state, isPresent, s.getLastEntry(key)))
			return false
		})
		return true
	})
	s.ScanSlotSummaries(index.AllSlots, func(slot ring.Slot, summary SlotSummary, floor uint64) bool {
		lines = append(lines, fmt.Sprint(slot, summary, floor))
		s.ScanSlot(slot, "", func(key string, _ record.State) bool {
			lines = append(lines, key)
			return true
		})
		return true
	})
	for number := range 37 {
		s.ScanOwner(fmt.Sprint("writer-", number), "", func(key string, _ ring.Slot, state record.State) bool {
			lines = append(lines, fmt.Sprint(number, key, state))
			return true
		})
	}
	promises := s.ListOpenPromises(index.AllSlots)
	slices.SortFunc(promises, func(a, b OpenPromise) int { return strings.Compare(a.Key, b.Key) })
	lines = append(lines, fmt.Sprint(promises))
	stats := s.GetStats()
	return append(lines, fmt.Sprint(stats.KeyCount, stats.UnsettledKeyCount, stats.LiveBytes, s.index.GetEncodedBytes(), s.index.GetOwnerCount()))
}

func TestConcurrentRecoveryRestoresIndexDeterministically(t *testing.T) {
	const keyCount = 40_000
	h := startHarness(t, 1, Config{SegmentBytes: 128 << 10, LogRetentionBytes: 256 << 10})
	writeKeys := func(first, end int, counter uint64) {
		for index := first; index < end; index++ {
			written := h.makeRecord(formatKey(index), record.Version{Generation: 1, Counter: counter}, 8)
			written.Owner = record.Writer{Name: fmt.Sprint("writer-", index%37), Epoch: counter}
			if index%7 == int(counter) {
				written.Anchor = record.Anchor{Version: written.Version, Length: 5, Checksum: record.ComputeChecksum(written.Value[:5])}
			}
			switch h.random.IntN(20) {
			case 0:
				h.store.AppendPending(written)
			case 1:
				h.store.Purge(written.Key)
			default:
				h.store.AppendSaved(written)
			}
		}
	}
	writeKeys(0, keyCount, 1)
	h.store.checkpoints.isRequired = true
	h.world.RunFor(10 * time.Second)
	writeKeys(keyCount-2000, keyCount+2000, 2)
	expected := describeIndex(h.store)
	h.closeStore()

	var cellOrders [2][]string
	original := h.disk
	for attempt := range cellOrders {
		h.process.Kill()
		h.disk = original.Clone()
		require.NoError(t, h.openStore())
		require.False(t, h.store.IsDamaged())
		require.Greater(t, h.store.checkpoints.durable.Offset, int64(minConcurrentBytes))
		require.Equal(t, expected, describeIndex(h.store))
		h.store.index.ScanCells(func(id index.CellID) {
			cellOrders[attempt] = append(cellOrders[attempt], fmt.Sprint(id, h.store.index.GetKey(id)))
		})
	}
	require.True(t, slices.Equal(cellOrders[0], cellOrders[1]), "the arenas differ")
	h.checkValues()
	h.store.DropSpan(index.AllSlots)
	h.world.RunFor(10 * time.Second)
	lines := describeIndex(h.store)
	require.Equal(t, "0 0 0 0 0", lines[len(lines)-1], "totals")
}

func TestOpenPromiseOfAnOutboxSurvivesAConcurrentRecovery(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 128 << 10, LogRetentionBytes: 256 << 10})
	h.store.AppendPromise(record.OutboxPrefix+"entry", 1)
	for number := range 40_000 {
		h.store.AppendSaved(h.makeRecord(formatKey(number), record.Version{Generation: 1, Counter: 1}, 8))
	}
	h.store.checkpoints.isRequired = true
	h.world.RunFor(10 * time.Second)
	h.closeStore()
	h.process.Kill()
	require.NoError(t, h.openStore())
	require.Greater(t, h.store.checkpoints.durable.Offset, int64(minConcurrentBytes))
	require.True(t, h.store.HasOpenOutboxPromise(index.AllSlots))
}
