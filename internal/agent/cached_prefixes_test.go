package agent

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

func formatPrefix(index int) string { return fmt.Sprintf("player/{%04d}/", index) }

func holdPrefixes(t *testing.T, target *cache, firstIndex, count int) (entries []*cacheEntry) {
	t.Helper()
	for index := range count {
		entry, err := target.holdPrefix(t.Context(), formatPrefix(firstIndex+index))
		require.NoError(t, err)
		entries = append(entries, entry)
	}
	return entries
}

func TestReleasedPrefixesExpire(t *testing.T) {
	t.Parallel()
	const expiredCount = expiryBatchSize + 10
	started, _ := startCache(t)
	entries, startTime := holdPrefixes(t, started, 0, 1+expiredCount+maxIdlePrefixes), time.Now()
	for _, entry := range entries {
		started.releasePrefix(entry, true)
	}
	heldAgain := holdPrefixes(t, started, 0, 1)[0]
	started.expireReleasedPrefixes(startTime.Add(releasedPrefixRetention - 1))
	require.Len(t, started.prefixes, len(entries))
	started.expireReleasedPrefixes(time.Now().Add(releasedPrefixRetention))
	for index := range entries {
		require.Equal(t, index == 0 || index > expiredCount, started.isWatched(formatPrefix(index)), "prefix %d", index)
	}
	started.releasePrefix(heldAgain, false)
	started.evictEntries(0)
	require.Zero(t, started.budget.prefixBytes.Load())
	require.Zero(t, started.heldBytes)
	require.Zero(t, started.released.Len())
}

func TestPrefixesCountTowardTheMemoryLimit(t *testing.T) {
	t.Parallel()
	started, _ := startCache(t)
	started.budget.maxBytes = 1 << 20
	sample := cacheEntry{name: formatPrefix(0), isPrefix: true, holderCount: 1}
	maxCount := int((started.budget.maxBytes + minPoolBytes) / sample.countBytes())
	require.NoError(t, started.loadKeys(t.Context(), []string{"key"}))
	entries := holdPrefixes(t, started, 0, maxCount)
	require.False(t, started.isWatched("key"))
	require.Negative(t, started.budget.getFreeBytes(), "buffers get only their minimum")
	_, err := started.holdPrefix(t.Context(), formatPrefix(maxCount))
	require.ErrorIs(t, err, ringkv.ErrOverloaded)
	require.False(t, started.isWatched(formatPrefix(maxCount)))

	for range sample.countBytes()/holderBytes + 1 {
		_, err = started.holdPrefix(t.Context(), formatPrefix(0))
	}
	require.ErrorIs(t, err, ringkv.ErrOverloaded, "each holder counts")
	require.True(t, started.isWatched(formatPrefix(0)))

	for _, entry := range entries {
		started.releasePrefix(entry, true)
	}
	holdPrefixes(t, started, maxCount, 1)
	require.Less(t, started.budget.prefixBytes.Load(), started.budget.maxBytes)
}

func TestGrownPrefixIsDroppedBesideManyOthers(t *testing.T) {
	t.Parallel()
	started, writer := startCache(t)
	started.budget.maxBytes = 1 << 20
	started.feed.addPrefix(&subscription{prefixes: map[string]*cacheEntry{}, wake: func() {}}, holdPrefixes(t, started, 0, 1)[0])
	others := holdPrefixes(t, started, 1, 1400)
	for _, valueBytes := range []int{200 << 10, 700 << 10} {
		_, err := writer.Put(t.Context(), formatPrefix(0)+"key", make([]byte, valueBytes))
		require.NoError(t, err)
		_, isDropped := started.dropExcessPrefix(nil)
		require.Equal(t, valueBytes > 200<<10, isDropped)
	}
	for _, entry := range others {
		started.releasePrefix(entry, false)
	}
	started.expireReleasedPrefixes(time.Now())
	require.Zero(t, started.budget.prefixBytes.Load())
}

func TestWatchIsRepeatedAfterConcurrentEvictions(t *testing.T) {
	t.Parallel()
	started, writer := startCache(t)
	_, err := writer.Put(t.Context(), "{zone}/large", make([]byte, 2<<20))
	require.NoError(t, err)
	// Each failed attempt unwatches the prefix, which stands for another command's eviction.
	client.GetTarget(started.view).SetOnUnwatch(func(_ string, isPrefix bool) {
		if isPrefix && started.batchCount.Load() < 2*maxWatchAttempts {
			started.batchCount.Add(1)
		}
	})
	_, err = started.holdPrefix(t.Context(), "{zone}/")
	require.ErrorIs(t, err, ringkv.ErrViewFull)
	require.EqualValues(t, maxWatchAttempts, started.batchCount.Load())
}

func TestCacheCountsItsCopiesOfLongKeys(t *testing.T) {
	t.Parallel()
	started, _ := startCache(t)
	started.budget.maxBytes = 256 << 10
	for index := range 200 {
		require.NoError(t, started.loadKeys(t.Context(), []string{fmt.Sprint(strings.Repeat("k", 1000), index)}))
	}
	require.InDelta(t, 60, started.countEntries(), 5)
}
