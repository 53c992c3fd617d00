package cache

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/budget"
	"github.com/helmsgate/ringkv/internal/agent/notify"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/ringkvtest"
)

type fixture struct {
	*Cache
	t       *testing.T
	cluster *ringkvtest.Cluster
	feed    *notify.Feed
}

// startCache returns an empty cache of maxBytes, for a cluster of nodeCount that has a value of each size in stored.
func startCache(t *testing.T, maxBytes int64, nodeCount int, stored map[string]int) *fixture {
	t.Helper()
	f := &fixture{t: t, cluster: ringkvtest.Start(t, ringkvtest.Config{NodeCount: nodeCount})}
	// A client that has written cannot read from a voter without a quorum.
	f.putValues(f.connect(), stored)
	require.NoError(t, f.cluster.WaitUntilHealthy(t.Context()))
	watched, err := f.connect().NewView(ringkv.ViewConfig{MaxBytes: maxBytes})
	require.NoError(t, err)
	limits := budget.New(maxBytes, time.Minute, func() int64 { return f.GetUsedBytes() })
	f.feed = notify.New(watched, limits.GetShare(budget.KeySets))
	client.GetTarget(watched).SetOnUnwatch(f.feed.RecordUnwatch)
	f.Cache = New(watched, limits, f.feed)
	return f
}

func (f *fixture) connect() *ringkv.Client {
	connected, err := ringkv.Connect(f.t.Context(), ringkv.Config{Addresses: f.cluster.GetAddresses(), Timeout: time.Minute})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { assert.NoError(f.t, connected.Close()) })
	return connected
}

func (f *fixture) putValues(connected *ringkv.Client, sizes map[string]int) {
	writer, err := connected.OpenWriter(f.t.Context(), "zone")
	require.NoError(f.t, err)
	for key, size := range sizes {
		writer.PutAsync(key, make([]byte, size))
	}
	require.NoError(f.t, writer.Close())
}

func (f *fixture) stopNodes(count int) {
	for index := range count {
		require.NoError(f.t, f.cluster.StopNode(index))
	}
}

func (f *fixture) isWatched(key string) bool {
	_, isWatched := f.view.Get(key)
	return isWatched
}

func (f *fixture) countWatched(keys []string) int {
	return len(keys) - len(slices.DeleteFunc(slices.Clone(keys), f.isWatched))
}

func formatPrefix(index int) string { return fmt.Sprintf("player/{%04d}/", index) }

func formatKeys(prefix string, keyCount int) (keys []string) {
	for index := range keyCount {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

func (f *fixture) holdPrefixes(firstIndex, count int) (held []*Prefix) {
	for index := range count {
		prefix, err := f.HoldPrefix(f.t.Context(), formatPrefix(firstIndex+index))
		require.NoError(f.t, err)
		held = append(held, prefix)
	}
	return held
}

func (f *fixture) readUnderPrefix(prefixIndex, keyCount int) []string {
	keys := formatKeys(formatPrefix(prefixIndex), keyCount)
	require.True(f.t, f.MarkCached(keys))
	return keys
}

func (f *fixture) expireAll(now time.Time) {
	for f.ExpirePrefixes(f.t.Context(), now) {
	}
}

func TestReleasedPrefixesExpire(t *testing.T) {
	t.Parallel()
	const expiredCount = expiryBatchSize + 10
	f := startCache(t, 64<<20, 3, nil)
	held, startTime := f.holdPrefixes(0, 1+expiredCount+maxIdlePrefixes), time.Now()
	for _, prefix := range held {
		prefix.Release(true)
	}
	heldAgain := f.holdPrefixes(0, 1)[0]
	require.False(t, f.ExpirePrefixes(t.Context(), startTime.Add(releasedPrefixRetention-1)))
	f.expireAll(time.Now().Add(releasedPrefixRetention))
	for index := range held {
		require.Equal(t, index == 0 || index > expiredCount, f.isWatched(formatPrefix(index)), "prefix %d", index)
	}
	heldAgain.Release(false)
	f.EvictTo(0)
	require.Zero(t, f.GetUsedBytes())
}

func TestExpiredPrefixKeepsTheKeysThatWereRead(t *testing.T) {
	t.Parallel()
	unreadKey := formatPrefix(0) + "unread"
	f := startCache(t, 64<<20, 3, map[string]int{unreadKey: 1, formatPrefix(0) + "0": 1})
	held := f.holdPrefixes(0, 3)
	keys := slices.Concat(f.readUnderPrefix(0, MaxLoadKeys+10), f.readUnderPrefix(1, 1))
	for index, prefix := range held {
		prefix.Release(index == 2)
	}
	f.expireAll(time.Now())
	require.Equal(t, len(keys), f.countWatched(keys))
	require.Zero(t, f.countWatched([]string{unreadKey, formatPrefix(1)}))
	require.True(t, f.isWatched(formatPrefix(2)), "the prefix of a closed connection has a retention")
	f.EvictTo(0)
	require.Zero(t, f.countWatched(keys))
}

func TestExpiredPrefixAddsNoReferenceUnderAShorterPrefix(t *testing.T) {
	t.Parallel()
	f := startCache(t, 64<<20, 3, nil)
	_, err := f.HoldPrefix(t.Context(), "player/")
	require.NoError(t, err)
	f.holdPrefixes(0, 1)[0].Release(false)
	f.readUnderPrefix(0, 1)
	f.expireAll(time.Now())
	require.Len(t, f.entries.prefixes, 1)
	require.Equal(t, 1, f.entries.covered.Len())
}

func TestUnwatchedPrefixKeepsAbsentKeysPastTheirShareOfMemory(t *testing.T) {
	t.Parallel()
	f := startCache(t, 8<<20, 3, nil)
	held := f.holdPrefixes(0, 2)
	keys := slices.Concat(f.readUnderPrefix(0, 6000), f.readUnderPrefix(1, 500))
	for _, prefix := range held {
		prefix.Release(false)
	}
	f.expireAll(time.Now())
	require.Empty(t, f.entries.prefixes)
	require.Equal(t, len(keys), f.countWatched(keys))
}

func TestReadsUnderAPrefixStayWithinTheLimit(t *testing.T) {
	t.Parallel()
	const maxBytes = 1 << 20
	f := startCache(t, maxBytes, 3, nil)
	f.holdPrefixes(0, 1)
	f.readUnderPrefix(0, 100_000)
	require.Less(t, f.GetUsedBytes(), int64(maxBytes))
}

func TestPrefixStaysIfAnOutageFailsTheWatchOfItsKeys(t *testing.T) {
	t.Parallel()
	f := startCache(t, 64<<20, 3, nil)
	f.holdPrefixes(0, 1)[0].Release(false)
	keys := f.readUnderPrefix(0, 1000)
	f.stopNodes(3)
	require.False(t, f.ExpirePrefixes(client.WithStallTimeout(t.Context(), 100*time.Millisecond), time.Now()))
	require.Equal(t, len(keys), f.countWatched(keys))
	require.True(t, f.MarkCached([]string{formatPrefix(0) + "new"}))
	require.True(t, f.hasFailedExpiry.Load())
}

func TestBlockedExpiryTakesHalfOfOneCommandsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 4 * time.Second
		blocked := New(nil, nil, nil)
		blocked.expiryLock <- struct{}{}
		for _, expected := range []time.Duration{timeout / 2, 0} {
			startTime := time.Now()
			blocked.expireUnwatchedPrefixes(client.WithStallTimeout(t.Context(), timeout))
			require.Equal(t, expected, time.Since(startTime))
		}
	})
}

func TestNewPrefixReplacesAnUnwatchedOneWithoutEviction(t *testing.T) {
	t.Parallel()
	// Both prefixes together exceed the eviction target, or also the limit of the view.
	for _, valueBytes := range []int{330_000, 450_000} {
		f := startCache(t, 1<<20, 3, map[string]int{"read": 300_000, formatPrefix(0): valueBytes, formatPrefix(1): valueBytes})
		require.NoError(t, f.Load(t.Context(), []string{"read"}))
		f.holdPrefixes(0, 1)[0].Release(false)
		keys := append(f.readUnderPrefix(0, 1), "read")
		f.holdPrefixes(1, 1)
		require.Equal(t, len(keys), f.countWatched(keys), "values of %d bytes", valueBytes)
	}
}

func TestExpiryAddsOnlyTheReferencesThatFit(t *testing.T) {
	t.Parallel()
	stored := map[string]int{formatPrefix(0) + "unread": 200_000}
	for _, key := range formatKeys(formatPrefix(0), 1400) {
		stored[key] = 1
	}
	f := startCache(t, 1<<20, 3, stored)
	require.NoError(t, f.Load(t.Context(), []string{"other"}))
	f.holdPrefixes(0, 1)[0].Release(false)
	keys := f.readUnderPrefix(0, 1400)
	f.expireAll(time.Now())
	require.True(t, f.isWatched("other"))
	require.Greater(t, f.countWatched(keys), 200_000/(2*referenceBytes), "the references replace the unread value")
	require.Less(t, f.countWatched(keys), len(keys))
}

func TestPrefixesCountTowardTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const maxBytes = 1 << 20
	f := startCache(t, maxBytes, 3, nil)
	sampleBytes := f.entries.getHeldBytesWith(formatPrefix(0))
	maxCount := int((maxBytes + budget.MinShareBytes) / sampleBytes)
	require.NoError(t, f.Load(t.Context(), []string{"key"}))
	held := f.holdPrefixes(0, maxCount)
	require.False(t, f.isWatched("key"))
	_, err := f.HoldPrefix(t.Context(), formatPrefix(maxCount))
	require.ErrorIs(t, err, ringkv.ErrOverloaded)
	require.False(t, f.isWatched(formatPrefix(maxCount)))
	for range sampleBytes/holderBytes + 1 {
		_, err = f.HoldPrefix(t.Context(), formatPrefix(0))
	}
	require.ErrorIs(t, err, ringkv.ErrOverloaded, "each holder counts")
	require.True(t, f.isWatched(formatPrefix(0)))
	for _, prefix := range held {
		prefix.Release(true)
	}
	f.holdPrefixes(maxCount, 1)
	require.Less(t, f.GetUsedBytes(), int64(maxBytes))
}

func TestGrownPrefixIsDroppedBesideManyOthers(t *testing.T) {
	t.Parallel()
	f := startCache(t, 1<<20, 3, nil)
	subscription, key := f.feed.NewSubscription(func() {}), formatPrefix(0)+"key"
	require.NoError(t, subscription.AddPrefix(formatPrefix(0), f.holdPrefixes(0, 1400)[0]))
	for _, valueBytes := range []int{200 << 10, 700 << 10} {
		f.putValues(f.connect(), map[string]int{key: valueBytes})
		require.Eventually(t, func() bool { item, _ := f.view.Get(key); return len(item.Value) == valueBytes }, time.Minute, time.Millisecond)
		_, isDropped := f.DropExcessPrefix(nil)
		require.Equal(t, valueBytes > 200<<10, isDropped)
	}
	_, err := subscription.TakeChanges(1 << 20)
	require.ErrorIs(t, err, ringkv.ErrOverloaded)
}

func TestWatchIsRepeatedAfterConcurrentEvictions(t *testing.T) {
	t.Parallel()
	f := startCache(t, 1<<20, 3, map[string]int{"{zone}/large": 2 << 20})
	// Each failed attempt unwatches the prefix, which stands for another command's eviction.
	client.GetTarget(f.view).SetOnUnwatch(func(_ string, isPrefix bool) {
		if isPrefix && f.batchCount.Load() < 2*maxWatchAttempts {
			f.batchCount.Add(1)
		}
	})
	_, err := f.HoldPrefix(t.Context(), "{zone}/")
	require.ErrorIs(t, err, ringkv.ErrViewFull)
	require.EqualValues(t, maxWatchAttempts, f.batchCount.Load())
}

func TestCacheCountsItsCopiesOfLongKeys(t *testing.T) {
	t.Parallel()
	f := startCache(t, 256<<10, 3, nil)
	for _, key := range formatKeys(strings.Repeat("k", 1000), 200) {
		require.NoError(t, f.Load(t.Context(), []string{key}))
	}
	require.InDelta(t, 50, f.entries.clock.Len(), 5)
}

// A connection can read a key between its load and the failure of the watch, after which no change of it is seen.
func TestFailedWatchInvalidatesItsKeys(t *testing.T) {
	t.Parallel()
	f, wakeCount := startCache(t, 1<<20, 3, map[string]int{"zone/large": 2 << 20}), 0
	tracker := f.feed.NewTracker(func() { wakeCount++ })
	tracker.Track([]string{"key", "zone/small", "other"})
	require.NoError(t, f.Load(t.Context(), []string{"key", "zone/large"}))
	require.Equal(t, 1, wakeCount)
	_, err := f.HoldPrefix(t.Context(), "zone/")
	require.ErrorIs(t, err, ringkv.ErrViewFull)
	require.Equal(t, 2, wakeCount)
	keys, _ := tracker.TakeInvalidations(nil)
	require.Equal(t, []string{"key", "zone/small"}, keys)
}

// startPartialOutage returns a cache and stored keys, of which only some have a running voter.
func startPartialOutage(t *testing.T) (*fixture, []string) {
	keys, stored := formatKeys("k", 100), map[string]int{}
	for _, key := range keys {
		stored[key] = 1
	}
	f := startCache(t, 64<<20, 4, stored)
	f.stopNodes(3)
	return f, keys
}

func testReadDuringFailingLoad(t *testing.T, load func(ctx context.Context, f *fixture, keys []string) error) {
	f, keys := startPartialOutage(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- load(ctx, f, keys) }()
	require.Eventually(t, func() bool { return f.countWatched(keys) > 1 }, time.Minute, time.Millisecond)
	read := []string{keys[slices.IndexFunc(keys, f.isWatched)]}
	if !f.MarkCached(read) {
		require.NoError(t, f.Load(t.Context(), read))
	}
	require.False(t, f.MarkCached(keys))
	cancel()
	require.Error(t, <-result)
	require.Eventually(t, func() bool { return f.countWatched(keys) <= 1 }, time.Minute, time.Millisecond, "keys that were never served stay")
	require.True(t, f.isWatched(read[0]))
	require.Equal(t, 1, f.entries.clock.Len())
}

func TestKeyThatIsReadDuringAFailingLoadStaysCached(t *testing.T) {
	t.Parallel()
	testReadDuringFailingLoad(t, func(ctx context.Context, f *fixture, keys []string) error { return f.Load(ctx, keys) })
}

func TestKeyThatIsReadDuringAFailingPrefixWatchStaysCached(t *testing.T) {
	t.Parallel()
	testReadDuringFailingLoad(t, func(ctx context.Context, f *fixture, _ []string) error {
		_, err := f.HoldPrefix(ctx, "k")
		return err
	})
}

func TestWideLoadAddsNoKeyIfItsLastIsUnavailable(t *testing.T) {
	t.Parallel()
	f, keys := startPartialOutage(t)
	ctx := client.WithStallTimeout(t.Context(), 3*time.Second)
	reads := slices.Collect(slices.Chunk(keys, 1))
	require.ErrorIs(t, f.Load(ctx, reads...), ringkv.ErrUnavailable)
	available, unavailable := keys[slices.IndexFunc(keys, f.isWatched)], keys[slices.IndexFunc(keys, func(key string) bool { return !f.isWatched(key) })]
	f.EvictTo(0)
	wide := append(formatKeys("{"+available+"}", 2*MaxLoadKeys), unavailable)
	require.ErrorIs(t, f.Load(ctx, wide), ringkv.ErrUnavailable)
	require.Zero(t, f.entries.clock.Len())
	require.Zero(t, f.countWatched(wide))
}
