package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// readChunks returns the keys of up to chunkCount chunks of 7, after a check of their values.
func (h *harness) readChunks(scan *FileScan, chunkCount int) (keys []string, last Chunk) {
	for ; chunkCount > 0 && !last.IsEnd; chunkCount-- {
		isDone := false
		scan.ReadChunk(ChunkRequest{MaxKeyCount: 7, MaxValueBytes: 1 << 20, Done: func(chunk Chunk) {
			for _, read := range chunk.Records {
				require.True(h.t, bytes.Equal(h.values[read.Checksum], read.Value), "value of %q", read.Key)
				keys = append(keys, read.Key)
			}
			last, isDone = chunk, true
		}})
		h.waitUntil(func() bool { return isDone })
	}
	return keys, last
}

// The limit on retained entries makes the scan take several plans.
func TestFileScanReadsInWriteOrderAndResumesAfterARestart(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 8 << 10, CacheBytes: 1, MaxRetainedEntries: 8})
	var written []string
	for _, number := range h.random.Perm(300) {
		written = append(written, h.putValue(fmt.Sprint("key/", number), 200).Key)
	}
	h.waitUntilDurable()
	first, last := h.readChunks(h.store.StartFileScan(index.AllSlots, 0, FilePosition{}), 20)
	h.killProcess(false, 1)
	require.NoError(t, h.openStore())
	rest, _ := h.readChunks(h.store.StartFileScan(index.AllSlots, 0, last.Next), 1000)
	// A restart renumbers the cells, so the last key may come again.
	require.Equal(t, written, slices.Compact(append(first, rest...)))
}

func TestFileScanSelectsBySpanAndEntry(t *testing.T) {
	h, span := startHarness(t, 1, Config{SegmentBytes: 64 << 10}), ring.Span{First: 20_000, Last: 50_000}
	var expected []string
	for number := range 100 {
		h.putValue(fmt.Sprint("key/", number), 50)
	}
	firstEntry := h.store.GetHead().Entry + 1
	for number := 80; number < 120; number++ {
		if key := h.putValue(fmt.Sprint("key/", number), number%2*50).Key; span.Contains(ring.HashKey(key)) {
			expected = append(expected, key)
		}
	}
	keys, _ := h.readChunks(h.store.StartFileScan(span, firstEntry, FilePosition{}), 1000)
	require.ElementsMatch(t, expected, keys)
}

func TestFileScanCountsKeysTowardTheSizeOfAChunk(t *testing.T) {
	const expectedCount = 8
	h := startHarness(t, 1, Config{})
	for number := range 4 * expectedCount {
		h.putValue(fmt.Sprintf("%0*d", record.MaxKeyBytes, number), 1)
	}
	h.waitUntilDurable()
	for _, omitsValues := range []bool{false, true} {
		recordCount := 0
		h.store.StartFileScan(index.AllSlots, 0, FilePosition{}).ReadChunk(ChunkRequest{
			MaxKeyCount: 4096, MaxValueBytes: expectedCount * record.MaxKeyBytes, OmitsValues: omitsValues,
			Done: func(chunk Chunk) { recordCount = len(chunk.Records) },
		})
		h.waitUntil(func() bool { return recordCount > 0 })
		require.Equal(t, expectedCount, recordCount, "OmitsValues %t", omitsValues)
	}
}

func TestBulkAppendOnlyBorrowsItsValues(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 64 << 10})
	saved := h.makeRecord("key", record.Version{Generation: 1, Counter: 1}, 100)
	expected := bytes.Clone(saved.Value)
	h.store.AppendSavedBatch([]record.Record{saved}, func(int) {})
	clear(saved.Value)
	peeked, _ := h.store.PeekSaved(0, "key")
	require.Equal(t, expected, peeked.Value)
	h.waitUntilDurable()
	reads, isDone := []record.Record{{Key: "key", Header: saved.Header}}, false
	h.store.ReadValues(reads, func(errs []error) { isDone = errs == nil })
	h.waitUntil(func() bool { return isDone })
	require.Equal(t, expected, reads[0].Value)
}

// Under the race detector, this checks that the jobs share no memory with the index's other methods.
func TestDeferredInsertionsRunBesideOtherChanges(t *testing.T) {
	h := startHarness(t, 1, Config{})
	var group sync.WaitGroup
	var expected []string
	for batch := range slices.Chunk(h.random.Perm(60_000), 2000) {
		records := make([]record.Record, len(batch))
		for position, number := range batch {
			header := record.Header{Version: record.Version{Generation: 1, Counter: 1}, Owner: record.Writer{Name: fmt.Sprint("zone-", number%7/6), Epoch: 1}}
			records[position] = record.Record{Key: fmt.Sprint("key/", number), Header: header}
			expected = append(expected, records[position].Key)
		}
		for _, job := range h.store.index.DeferSetChanges(func() { h.store.appendSavedRecords(records, func(int) {}) }) {
			group.Go(job)
		}
		if h.random.IntN(4) == 0 {
			h.store.Drop(expected[len(expected)-1])
			expected = expected[:len(expected)-1]
		}
	}
	x, ownedCount, slotCount := &h.store.index, 0, 0
	var keys []string
	x.ScanKeys("", func(id index.CellID) bool { keys = append(keys, x.GetKey(id)); return true })
	for _, name := range []string{"zone-0", "zone-1"} {
		previous := ""
		x.ScanOwner(name, "", func(id index.CellID) bool {
			ownedCount++
			isOrdered := previous < x.GetKey(id)
			previous = x.GetKey(id)
			return isOrdered
		})
	}
	for slot := range ring.SlotCount {
		x.ScanSlot(ring.Slot(slot), "", func(index.CellID) bool { slotCount++; return true })
	}
	group.Wait()
	require.Equal(t, slices.Sorted(slices.Values(expected)), keys)
	require.Equal(t, []int{len(expected), len(expected)}, []int{ownedCount, slotCount})
}
