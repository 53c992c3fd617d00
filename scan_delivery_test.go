package ringkv_test

import (
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestScanDelivery(t *testing.T) {
	config := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	for name, run := range map[string]func(*testing.T, ringkv.Config){
		"own writes": testScanYieldsLaterOwnWrites, "lost keys": testOnlyYieldedLostKeysAreWritable, "blocked keys": testOnlyYieldedBlockedKeysAreWritable,
		"failed commit": testKeyOfAFailedCommitIsWritableOnceYielded, "outcomes": testOnlySavedWritesOutdateCollectedItems,
		"two results": testOnlyAnotherValueOutdatesASecondResult,
	} {
		t.Run(name, func(t *testing.T) { run(t, config) })
	}
}

func testScanYieldsLaterOwnWrites(t *testing.T, config ringkv.Config) {
	_, zone := startWriter(t, config, "serving")
	keys, values := putKeys(t, zone, "{serving}/", 6), map[string]string{}
	for item, err := range zone.Scan(t.Context(), "{serving}/") {
		require.NoError(t, err)
		if values[item.Key] = string(item.Value); item.Key != keys[1] {
			continue
		}
		var batch ringkv.Batch
		batch.Put(keys[2], []byte("committed"))
		batch.Delete(keys[3])
		require.NoError(t, zone.Commit(t.Context(), &batch))
		zone.PutAsync(keys[4], []byte("pending"))
	}
	require.Equal(t, map[string]string{keys[0]: keys[0], keys[1]: keys[1], keys[2]: "committed", keys[4]: "pending", keys[5]: keys[5]}, values)
}

// requireFirstKeysWritable stops items after yieldedCount of keys, once the acquisitions ahead of them are saved. Only the yielded ones must be writable.
func requireFirstKeysWritable(t *testing.T, zone *ringkv.Writer, items iter.Seq2[ringkv.Item, error], keys []string, yieldedCount int) {
	t.Helper()
	for item, err := range items {
		require.NoError(t, err)
		requirePut(t, zone, item.Key, item.Key)
		if item.Key == keys[yieldedCount-1] {
			require.NoError(t, zone.Flush(t.Context()))
			break
		}
	}
	for _, key := range keys[yieldedCount:] {
		_, err := zone.Put(t.Context(), key, []byte("outdated"), ringkv.IfExists())
		require.ErrorIs(t, err, ringkv.ErrNotOwner, key)
	}
}

func testOnlyYieldedLostKeysAreWritable(t *testing.T, config ringkv.Config) {
	_, zone := startWriter(t, config, "losing")
	_, neighbor := startWriter(t, config, "neighbor")
	keys := putKeys(t, zone, "{lost}/", 8)
	_, err := neighbor.AcquireGroup(t.Context(), keys, ringkv.Force())
	require.NoError(t, err)
	requireFirstKeysWritable(t, zone, zone.Adopt(t.Context(), neighbor.Name(), neighbor.Epoch()), keys, 2)
	requireFirstKeysWritable(t, zone, zone.Adopt(t.Context(), neighbor.Name(), neighbor.Epoch()), keys, 4)
	require.NoError(t, zone.Close())
	_, restarted := startWriter(t, config, zone.Name())
	requirePut(t, restarted, keys[3], keys[3])
	requireFirstKeysWritable(t, restarted, restarted.Scan(t.Context(), "{lost}/"), keys, 6)
}

func testOnlyYieldedBlockedKeysAreWritable(t *testing.T, config ringkv.Config) {
	_, zone := startWriter(t, config, "blocked")
	keys := putKeys(t, zone, "{blocked}/", 4)
	var batch ringkv.Batch
	for _, key := range keys {
		batch.Put(key, nil, ringkv.IfAbsent())
	}
	batch.Send("{other}", nil)
	require.ErrorIs(t, zone.Commit(t.Context(), &batch), ringkv.ErrExists)
	requireFirstKeysWritable(t, zone, zone.Scan(t.Context(), "{blocked}/"), keys, 2)

	batch.Reset()
	batch.Put(keys[0], nil)
	batch.Put(keys[3], nil)
	require.ErrorContains(t, zone.Commit(t.Context(), &batch), keys[3], "the error names the blocked key")
}

func testKeyOfAFailedCommitIsWritableOnceYielded(t *testing.T, config ringkv.Config) {
	_, zone := startWriter(t, config, "ticking")
	_, neighbor := startWriter(t, config, "ticking-neighbor")
	keys := putKeys(t, zone, "{ticking}/", 6)
	_, err := neighbor.AcquireGroup(t.Context(), keys, ringkv.Force())
	require.NoError(t, err)
	yieldedCount := 0
	for item, err := range zone.Adopt(t.Context(), neighbor.Name(), neighbor.Epoch()) {
		require.NoError(t, err)
		requirePut(t, zone, item.Key, item.Key)
		if yieldedCount++; yieldedCount < len(keys) {
			var batch ringkv.Batch
			batch.Put(keys[yieldedCount], []byte("outdated"))
			batch.Send("{other}", nil)
			require.ErrorIs(t, zone.Commit(t.Context(), &batch), ringkv.ErrNotOwner)
		}
	}
	require.Equal(t, len(keys), yieldedCount)
}

func requireItemCount(t *testing.T, items iter.Seq2[ringkv.Item, error], expectedCount int) {
	t.Helper()
	itemCount := 0
	for _, err := range items {
		require.NoError(t, err)
		itemCount++
	}
	require.Equal(t, expectedCount, itemCount)
}

func testOnlySavedWritesOutdateCollectedItems(t *testing.T, config ringkv.Config) {
	_, zone := startWriter(t, config, "collecting")
	keys := putKeys(t, zone, "{collected}/", 5)
	delivery := client.GetTarget(zone).NewScanDelivery()
	defer delivery.Close()
	requireItemCount(t, delivery.Scan(t.Context(), "{collected}/", nil), len(keys))

	zone.PutAsync(keys[0], nil, ringkv.IfAbsent())
	var batch ringkv.Batch
	batch.Put(keys[1], nil)
	batch.Put(keys[2], nil, ringkv.IfAbsent())
	zone.CommitAsync(&batch)
	zone.PutAsync(keys[3], []byte("saved"))
	require.True(t, delivery.MayBecomeOutdated(keys[3]))
	requirePut(t, zone, keys[4], "saved before a refusal")
	zone.PutAsync(keys[4], nil, ringkv.IfAbsent())
	delivery.WaitForWrites()
	for index, key := range keys {
		require.Equal(t, index >= 3, delivery.IsOutdated(key), key)
		require.Equal(t, index >= 3, delivery.MayBecomeOutdated(key), key)
	}
	require.ErrorIs(t, zone.Flush(t.Context()), ringkv.ErrExists)
}

func testOnlyAnotherValueOutdatesASecondResult(t *testing.T, config ringkv.Config) {
	_, zone := startWriter(t, config, "twice")
	keys := putKeys(t, zone, "{twice}/", 3)
	takeKeys := func(name string, keys []string) *ringkv.Writer {
		_, neighbor := startWriter(t, config, name)
		_, err := neighbor.AcquireGroup(t.Context(), keys, ringkv.Force())
		require.NoError(t, err)
		return neighbor
	}
	neighbor := takeKeys("twice-first", keys)
	earlier, later := client.GetTarget(zone).NewScanDelivery(), client.GetTarget(zone).NewScanDelivery()
	defer earlier.Close()
	defer later.Close()
	requireItemCount(t, earlier.Adopt(t.Context(), neighbor.Name(), neighbor.Epoch(), nil), len(keys))
	neighbor = takeKeys("twice-second", keys[2:])
	requirePut(t, neighbor, keys[2], "newer")
	requireItemCount(t, later.Adopt(t.Context(), neighbor.Name(), neighbor.Epoch(), nil), 1)
	requireItemCount(t, later.Scan(t.Context(), "{twice}/", nil), len(keys))

	for _, key := range keys {
		later.ConfirmKey(key)
	}
	zone.PutAsync(keys[1], []byte("newer"))
	for index, key := range keys {
		require.Equal(t, index > 0, earlier.MayBecomeOutdated(key), key)
	}
	earlier.ConfirmKey(keys[0])
	requirePut(t, zone, keys[0], "writable")
}
