package storage

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/storage/wal"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

func TestCheckPositionDetectsTruncationAndRollback(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 4096, MaxRetainedEntries: 50})
	for range 100 {
		h.putValue("key", 100)
	}
	h.waitUntilDurable()
	h.world.RunFor(time.Second)
	durable := h.store.GetDurable()
	h.putValue("key", 100)
	lost := h.store.GetHead()
	require.NoError(t, h.store.CheckPosition(lost))
	h.killProcess(false, 0)
	h.recoverStore()
	for range 10 {
		h.putValue("key", 100)
	}

	require.NotEqual(t, durable.LogEpoch, h.store.GetHead().LogEpoch)
	require.NoError(t, h.store.CheckPosition(durable))
	require.NoError(t, h.store.CheckPosition(record.Position{LogEpoch: durable.LogEpoch, Entry: 60}))
	require.ErrorIs(t, h.store.CheckPosition(record.Position{LogEpoch: durable.LogEpoch, Entry: 59}), wal.ErrTruncated)
	require.ErrorIs(t, h.store.CheckPosition(record.Position{}), wal.ErrTruncated)
	require.ErrorIs(t, h.store.CheckPosition(lost), ErrUnknownPosition)
	require.ErrorIs(t, h.store.CheckPosition(record.Position{LogEpoch: 2, Entry: 1}), ErrUnknownPosition)
}

func TestRestartKeepsRetainedEntriesAndReadsFewValues(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 64 << 10, LogRetentionBytes: 2 << 20})
	for index := range 2000 {
		h.overwriteValue(fmt.Sprint("key/", index), 4000)
		h.world.RunFor(time.Millisecond)
	}
	h.world.RunFor(time.Second)
	before := h.store.GetStats()
	require.Positive(t, before.CheckpointCount)
	h.killProcess(false, 0)
	require.NoError(t, h.openStore())
	after := h.store.GetStats()
	require.Equal(t, before.RetainedEntryCount, after.RetainedEntryCount)
	require.Equal(t, before.LiveBytes, after.LiveBytes)
	require.Less(t, after.ReadBytes, before.LiveBytes/10)
}

func TestSyncGroupsMutationsAndKeepsCallOrder(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 64 << 10})
	syncCount := h.store.GetStats().SyncCount
	var order []int
	for index := range 4 {
		h.store.Sync(func() { order = append(order, index) })
		require.Empty(t, order)
		h.putValue("key", 100)
	}
	require.Greater(t, h.store.GetUnsyncedBytes(), 400)
	h.waitUntil(func() bool { return len(order) == 4 })
	require.Equal(t, []int{0, 1, 2, 3}, order)
	require.Equal(t, syncCount+1, h.store.GetStats().SyncCount)
	require.Zero(t, h.store.GetUnsyncedBytes())

	h.putValue("key", 100)
	h.world.RunFor(12 * time.Millisecond)
	require.Equal(t, h.store.GetHead(), h.store.GetDurable(), "mutation without Sync")
}

func (h *harness) isInMemory(key string) bool {
	_, hasValue := h.store.PeekSaved(0, key)
	return hasValue
}

func TestCacheIsBoundedAndKeepsUnsyncedValues(t *testing.T) {
	const cacheBytes = 16 << 10
	h := startHarness(t, 1, Config{SegmentBytes: 8 << 10, ImageBytes: 4 << 10, CacheBytes: cacheBytes})
	first := h.putValue("first", 1000)
	for index := range 50 {
		h.putValue(fmt.Sprint("key/", index), 1000)
	}
	saved, _ := h.store.PeekSaved(0, "first")
	require.Equal(t, first.Value, saved.Value)
	h.waitUntilDurable()
	require.True(t, h.isInMemory("key/49"), "recently written value")
	require.False(t, h.isInMemory("first"), "old unread value")
	isRead := false
	h.store.ReadValues([]record.Record{saved}, func([]error) { isRead = true })
	h.waitUntil(func() bool { return isRead })
	require.True(t, h.isInMemory("first"), "recently read value")
	h.checkValues()
	require.LessOrEqual(t, h.store.GetStats().CacheBytes, int64(cacheBytes))
}

func TestPinnedValueOutlivesItsImage(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 8 << 10, ImageBytes: 4 << 10, CacheBytes: 8 << 10})
	fillLog := func() {
		for range 50 {
			h.putValue("other", 1000)
			h.waitUntilDurable()
		}
	}
	pinValue := func(key string) (record.Record, []byte, Pin) {
		pending := h.makeRecord(key, record.Version{Generation: 1, Counter: 1}, 1000)
		_, location, _ := appendPending(h.store, pending)
		value, pin := h.store.PinValue(location, pending.ValueLength)
		return pending, value, pin
	}
	first, pinned, _ := pinValue("first")
	fillLog()
	second, released, pin := pinValue("second")
	pin.Release()
	fillLog()
	require.Equal(t, first.Value, pinned)
	require.NotEqual(t, second.Value, released, "an image without a pin is reused")
	h.checkValues()
}

func TestReadOutlivesRemovalAndRecycling(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 2048, CacheBytes: 1, LogRetentionBytes: 1})
	saved := h.putValue("key", 500)
	for h.waitUntilDurable(); h.isInMemory("key"); h.waitUntilDurable() {
		h.putValue("other", 500)
	}
	records, isDone := []record.Record{{Key: "key", Header: saved.Header}}, false
	h.process.ExtraBlockingDelay = 10 * time.Second
	h.store.ReadValues(records, func(errors []error) {
		require.Nil(t, errors)
		isDone = true
	})
	h.process.ExtraBlockingDelay = 0
	for range 200 {
		h.putValue("key", 500)
		h.waitUntilDurable()
	}
	require.False(t, isDone)
	require.Positive(t, h.store.GetStats().RecycledSegmentCount)
	h.waitUntil(func() bool { return isDone })
	require.Equal(t, saved.Value, records[0].Value)
}

// TestLargeIndexStaysOrdered uses enough keys for leaf splits, hash table growth and several arena chunks.
func TestLargeIndexStaysOrdered(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 1 << 20})
	expected := map[string]bool{}
	addKey := func(key string) {
		expected[key] = true
		h.store.AppendPromise(key, 1)
	}
	for round := range 4 {
		for range 60000 {
			key := fmt.Sprint([]string{"{tag}", "key/"}[h.random.IntN(2)], h.random.IntN(400000))
			if h.random.IntN(4) > 0 {
				addKey(key)
			} else {
				delete(expected, key)
				h.store.Drop(key)
			}
		}
		if round%2 == 1 {
			span := ring.Span{First: ring.HashKey("{tag}") / 2, Last: ring.HashKey("{tag}")}
			maps.DeleteFunc(expected, func(key string, _ bool) bool { return span.Contains(ring.HashKey(key)) })
			h.store.DropSpan(span)
			addKey("{tag}7")
		}
		h.world.RunFor(5 * time.Millisecond)
		if round >= 2 {
			h.closeStore()
			require.NoError(t, h.openStore())
		}
		var actual, actualTagged []string
		h.store.ScanKeys("", func(key string, _ ring.Slot, _ record.State) bool {
			actual = append(actual, key)
			_, isPresent := h.store.Get(key)
			return isPresent
		})
		h.store.ScanSlot(ring.HashKey("{tag}"), "{tag}2", func(key string, _ record.State) bool {
			actualTagged = append(actualTagged, key)
			return true
		})
		require.Equal(t, slices.Sorted(maps.Keys(expected)), actual)
		start, _ := slices.BinarySearch(actual, "{tag}2")
		require.Equal(t, actual[start:], actualTagged)
	}
}

func TestGetDoesNotAllocate(t *testing.T) {
	h := startHarness(t, 1, getSmallConfig(1))
	const key = "a key that is longer than the compiler's 32-byte stack buffer"
	h.putValue(key, 10)
	h.store.AppendPending(h.makeRecord(key, record.Version{Generation: 2, Counter: 1}, 10))
	require.Zero(t, testing.AllocsPerRun(100, func() {
		h.store.Get(key)
		h.store.Get("absent")
	}))
}

func TestWriteDoesNotAllocate(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 1 << 20})
	pending := h.putValue("a key that is longer than the compiler's 32-byte stack buffer", 100)
	// The result is rounded down, so slabs and growing buffers do not count.
	require.Zero(t, testing.AllocsPerRun(1000, func() {
		pending.Version.Counter++
		handle, _, _ := appendPending(h.store, pending)
		h.store.MarkSavedAt(handle, pending.Key, pending.Version)
		h.store.PeekSaved(handle, pending.Key)
	}))
}

func TestHandleOfRemovedPendingKeyIsHarmless(t *testing.T) {
	h := startHarness(t, 1, getSmallConfig(1))
	var handle Handle
	for _, key := range []string{"first", "second", "third"} {
		handle, _, _ = appendPending(h.store, h.makeRecord(key, record.Version{Generation: 1, Counter: 1}, 0))
	}
	h.store.Drop("third")
	h.store.PrefetchHandles(1, func(int) Handle { return handle })
	require.False(t, h.store.MarkSavedAt(handle, "third", record.Version{Generation: 1, Counter: 1}))
}

func TestSameSeedWritesSameBytes(t *testing.T) {
	runSeed := func() (Stats, uint64) {
		h := startHarness(t, 3, getSmallConfig(3))
		h.runWorkload(1000)
		return h.store.GetStats(), h.world.GetEventCount()
	}
	firstStats, firstEventCount := runSeed()
	secondStats, secondEventCount := runSeed()
	require.Equal(t, firstStats, secondStats)
	require.Equal(t, firstEventCount, secondEventCount)
}

func TestOpenRefusesInvalidConfig(t *testing.T) {
	for message, config := range map[string]Config{
		"SegmentBytes is 1": {SegmentBytes: 1}, "MaxConcurrentSyncs is 9": {MaxConcurrentSyncs: 9}, "CacheBytes (-1)": {CacheBytes: -1},
	} {
		require.ErrorContains(t, newHarness(t, 1, config).openStore(), message)
	}
}

func TestRealDiskKeepsLargestValuesAndIsLocked(t *testing.T) {
	node := startRealStore(t, Config{Directory: t.TempDir(), SegmentBytes: 1 << 20, LogRetentionBytes: 1 << 20, CacheBytes: 1})
	h := newHarness(t, 1, Config{})
	expected := make([]record.Record, 200)
	for count := range 2000 {
		keyIndex, valueBytes := count, 1+h.random.IntN(20000)
		if count >= len(expected) {
			keyIndex = min(h.random.IntN(len(expected)), h.random.IntN(len(expected)))
		}
		if count == 1999 {
			valueBytes = record.MaxValueBytes
		}
		expected[keyIndex] = h.makeRecord(fmt.Sprint("key/", keyIndex), record.Version{Generation: 1, Counter: uint64(count + 1)}, valueBytes)
		node.loop.Call(func() { node.store.AppendSaved(expected[keyIndex]) })
		if count%20 == 0 {
			node.waitUntilDurable()
		}
	}
	metadata := h.makeRecord("", record.Version{}, MaxMetadataBytes).Value
	var lockErr error
	node.loop.Call(func() {
		node.store.PutMetadata("large", metadata)
		_, lockErr = Open(Config{Loop: node.loop, FS: vfs.OS{}, Directory: node.config.Directory})
	})
	require.ErrorIs(t, lockErr, vfs.ErrLocked)
	node.closeStore()
	node.openStore()

	actual, result := slices.Clone(expected), make(chan []error, 1)
	var actualMetadata []byte
	node.loop.Call(func() {
		actualMetadata = node.store.GetMetadata("large")
		node.store.ReadValues(actual, func(errors []error) { result <- errors })
	})
	require.Nil(t, <-result)
	require.Equal(t, expected, actual)
	require.Equal(t, metadata, actualMetadata)
}
