package agent

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// releasePrefixes holds and releases prefixes, of which the first expiredCount expire at the returned time.
func releasePrefixes(t *testing.T, target *cache, expiredCount int) time.Time {
	t.Helper()
	for _, entry := range holdPrefixes(t, target, 0, expiredCount+maxIdlePrefixes) {
		target.releasePrefix(entry, true)
	}
	return time.Now().Add(releasedPrefixRetention)
}

func TestExpiredPrefixKeepsTheKeysThatWereRead(t *testing.T) {
	t.Parallel()
	started, writer := startCache(t)
	var keys []string
	for index := range maxLoadKeys + 10 {
		keys = append(keys, fmt.Sprint(formatPrefix(index%2), index))
		writer.PutAsync(keys[index], []byte("old"))
	}
	unreadKey := formatPrefix(0) + "unread"
	writer.PutAsync(unreadKey, []byte("old"))
	require.NoError(t, writer.Flush(t.Context()))
	expiryTime := releasePrefixes(t, started, 2)
	started.appendCachedItems(nil, keys)
	for _, hasMore := range []bool{true, false} {
		require.Equal(t, hasMore, started.expireReleasedPrefixes(expiryTime))
		require.Zero(t, len(slices.DeleteFunc(slices.Clone(keys), started.isWatched)), "uncached keys")
		require.Equal(t, len(keys), len(started.keys))
	}
	require.False(t, started.isWatched(formatPrefix(1)))
	require.False(t, started.isWatched(unreadKey))
	started.evictEntries(0)
	require.False(t, slices.ContainsFunc(keys, started.isWatched))
}

func TestExpiredPrefixAddsNoKeyUnderAShorterPrefix(t *testing.T) {
	t.Parallel()
	started, writer := startCache(t)
	_, err := writer.Put(t.Context(), formatPrefix(0), []byte("value"))
	require.NoError(t, err)
	_, err = started.holdPrefix(t.Context(), "player/")
	require.NoError(t, err)
	started.markUsed(formatPrefix(0))
	started.expireReleasedPrefixes(releasePrefixes(t, started, 1))
	require.Empty(t, started.keys)
	require.Equal(t, maxIdlePrefixes, started.released.Len())
}

func TestExpiredPrefixKeepsAnAbsentKeyThatWasRead(t *testing.T) {
	t.Parallel()
	started, _ := startCache(t)
	expiryTime, key := releasePrefixes(t, started, 1), formatPrefix(0)+"absent"
	_, isCached := started.appendCachedItems(nil, []string{key})
	require.True(t, isCached)
	started.expireReleasedPrefixes(expiryTime)
	require.True(t, started.isWatched(key))
	require.False(t, started.isWatched(formatPrefix(0)))
	require.Zero(t, started.absentBytes)
}

func TestExpiredPrefixKeepsAKeyThatWasReadAndThenDeleted(t *testing.T) {
	t.Parallel()
	started, _ := startCache(t)
	agent := &server{cache: started, changes: started.feed}
	expiryTime, readKey, unreadKey := releasePrefixes(t, started, 1), formatPrefix(0)+"read", formatPrefix(0)+"unread"
	started.markUsed(readKey)
	agent.handleChange(ringkv.Item{Key: readKey, Found: true})
	require.Zero(t, started.absentBytes)
	agent.handleChange(ringkv.Item{Key: readKey})
	agent.handleChange(ringkv.Item{Key: unreadKey})
	started.expireReleasedPrefixes(expiryTime)
	require.True(t, started.isWatched(readKey))
	require.False(t, started.isWatched(unreadKey))
}

func TestKeyThatIsReadDuringAnExpiryIsLoadedAgain(t *testing.T) {
	t.Parallel()
	started, _ := startCache(t)
	expiryTime, lateKey, slowKey := releasePrefixes(t, started, 2), formatPrefix(1)+"late", formatPrefix(1)+"slow"
	client.GetTarget(started.view).SetOnUnwatch(func(name string, _ bool) {
		if name == formatPrefix(0) {
			started.appendCachedItems(nil, []string{lateKey, "under no expired prefix"})
		}
	})
	firstPhase := started.phase.Load()
	started.expireReleasedPrefixes(expiryTime)
	require.Equal(t, map[string]struct{}{lateKey: {}}, started.keys)

	// One read has lasted for the whole expiry, and another has started after it.
	started.recordLateKeys(firstPhase, []string{slowKey})
	readAbsentKeys(started, 1, 1)
	started.expireReleasedPrefixes(expiryTime)
	require.Equal(t, map[string]struct{}{lateKey: {}, slowKey: {}}, started.keys)

	started.budget.maxBytes = int64(2 * (absentKeyBytes + len(lateKey)) * absentBytesDivisor)
	started.recordLateKeys(firstPhase, []string{lateKey, lateKey, slowKey, formatPrefix(1)})
	require.Equal(t, map[string]bool{lateKey: true, slowKey: true}, started.lateKeys)
}

func readAbsentKeys(target *cache, prefixIndex, keyCount int) (keys []string) {
	for index := range keyCount {
		keys = append(keys, fmt.Sprint(formatPrefix(prefixIndex), index))
	}
	target.appendCachedItems(nil, slices.Concat(keys, keys))
	return keys
}

func TestExpiryAddsTheAbsentKeysOfAWholeBatch(t *testing.T) {
	t.Parallel()
	started, _ := startCache(t)
	expiryTime := releasePrefixes(t, started, 5)
	var keys []string
	for index := range 5 {
		keys = append(keys, readAbsentKeys(started, index, 1000)...)
	}
	for _, hasMore := range []bool{true, false} {
		require.Equal(t, hasMore, started.expireReleasedPrefixes(expiryTime))
		require.Zero(t, len(slices.DeleteFunc(slices.Clone(keys), started.isWatched)), "uncached keys")
		require.Equal(t, len(keys), len(started.keys))
	}
}

func TestPrefixWithTooManyAbsentKeysIsEvictedButDoesNotExpire(t *testing.T) {
	t.Parallel()
	for maxBytes, keyCount := range map[int64]int{64 << 20: maxAbsentKeys + 10, 1 << 20: 300} {
		started, _ := startCache(t)
		started.budget.maxBytes = maxBytes
		held := holdPrefixes(t, started, 0, 1)[0]
		keys := readAbsentKeys(started, 0, keyCount)
		started.releasePrefix(held, true)
		expiryTime := releasePrefixes(t, started, 2)
		keys = append(keys, readAbsentKeys(started, 1, keyCount)...)
		started.expireReleasedPrefixes(expiryTime)
		require.Zero(t, len(slices.DeleteFunc(slices.Clone(keys), started.isWatched)), "uncached keys")
		require.Empty(t, started.keys)
		require.LessOrEqual(t, started.absentBytes, maxBytes/absentBytesDivisor)
		started.evictEntries(0)
		require.Zero(t, started.absentBytes)
		require.Empty(t, started.largeAbsentSets)
		require.False(t, slices.ContainsFunc(keys, started.isWatched))
	}
}

func TestAbsentKeysLeaveWithTheirPrefix(t *testing.T) {
	t.Parallel()
	started, _ := startCache(t)
	require.NoError(t, started.loadKeys(t.Context(), readAbsentKeys(started, 0, 1)))
	entries := holdPrefixes(t, started, 0, 2)
	readAbsentKeys(started, 0, 1)
	require.Zero(t, started.absentBytes, "the key has its own entry")
	for index, entry := range entries {
		readAbsentKeys(started, index, 10)
		started.releasePrefix(entry, index == 0)
	}
	started.evictEntries(0)
	require.Zero(t, started.absentBytes)
}

func TestPrefixesDoNotExpireInAnOutage(t *testing.T) {
	t.Parallel()
	const timeout, interval = time.Minute, 5 * time.Millisecond
	started, _ := startCache(t)
	releasePrefixes(t, started, 1)
	oldest := started.released.Front()
	oldest.Value = releasedPrefix{oldest.Value.(releasedPrefix).entry, time.Now().Add(-releasedPrefixRetention)}
	probed := ringkvtest.Start(t, ringkvtest.Config{})
	client, err := ringkv.Connect(t.Context(), ringkv.Config{Addresses: probed.GetAddresses()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	for index := range probed.GetAddresses() {
		require.NoError(t, probed.StopNode(index))
	}
	agent := &server{config: Config{Logger: slog.New(slog.DiscardHandler)}, client: client, cache: started}
	var probes sync.WaitGroup
	probes.Go(func() { agent.runProbes(t.Context()) })
	t.Cleanup(probes.Wait)
	require.Eventually(t, func() bool { return agent.checkReady() != nil }, timeout, interval)
	require.True(t, started.isWatched(formatPrefix(0)), "the prefix expired during the outage")
	require.True(t, agent.hasFailedProbe.Load())
	for index := range probed.GetAddresses() {
		require.NoError(t, probed.StartNode(index))
	}
	require.Eventually(t, func() bool { return !started.isWatched(formatPrefix(0)) }, timeout, interval)
}

func TestPrefixThatIsHeldDuringItsExpiryStays(t *testing.T) {
	t.Parallel()
	started, _ := startCache(t)
	expired := started.listExpiredPrefixes(releasePrefixes(t, started, 3))
	started.releasePrefix(holdPrefixes(t, started, 0, 2)[1], true)
	started.expireBatch(expired)
	for index := range 3 {
		require.Equal(t, index < 2, started.isWatched(formatPrefix(index)), "prefix %d", index)
	}
}

func TestUnwatchedPrefixKeepsItsReadKeysAndHasNoRetention(t *testing.T) {
	t.Parallel()
	started, _ := startCache(t)
	entries := holdPrefixes(t, started, 0, 4)
	keys := append(readAbsentKeys(started, 1, maxAbsentKeys), readAbsentKeys(started, 2, 1)...)
	for index, entry := range entries {
		started.releasePrefix(entry, index == 0)
	}
	started.expireUnwatchedPrefixes(t.Context())
	require.False(t, started.isWatched(formatPrefix(3)))
	require.True(t, started.markCachedKeys(keys))
	require.False(t, started.expireReleasedPrefixes(time.Now()))
	require.True(t, started.markCachedKeys(keys))
	require.True(t, started.isWatched(formatPrefix(0)))
	require.False(t, started.isWatched(formatPrefix(2)))
}

// A comparison of each key with each prefix would exceed the timeout of the test binary.
func TestManyUnwatchedPrefixesInvalidateOnlyTheirKeys(t *testing.T) {
	t.Parallel()
	const count = 600_000
	feed := &changeFeed{unwatchedPrefixes: []string{"key/0599999"}}
	reader := feed.addTracker()
	for index := range count {
		reader.addKey(fmt.Sprintf("key/%07d", index))
		feed.unwatchedPrefixes = append(feed.unwatchedPrefixes, fmt.Sprintf("key/%07d", count+index))
	}
	feed.invalidateUnwatched()
	require.Equal(t, []string{"key/0599999"}, reader.invalidatedKeys)
}

func TestPrefixStaysIfAnOutageFailsTheWatchOfItsKeys(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	client, err := ringkv.Connect(t.Context(), ringkv.Config{Addresses: cluster.GetAddresses()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	view, err := client.NewView(ringkv.ViewConfig{})
	require.NoError(t, err)
	limits := newBudget(view, 64<<20)
	started := newCache(limits, newChangeFeed(view, &limits.keySets))
	started.releasePrefix(holdPrefixes(t, started, 0, 1)[0], false)
	keys := readAbsentKeys(started, 0, maxAbsentKeys)
	for index := range cluster.GetAddresses() {
		require.NoError(t, cluster.StopNode(index))
	}
	require.False(t, started.expireReleasedPrefixes(time.Now()))
	require.True(t, started.markCachedKeys(keys))
	require.True(t, started.hasFailedExpiry.Load())
}

func TestUnwatchedPrefixKeepsManyAbsentKeys(t *testing.T) {
	t.Parallel()
	started, _ := startCache(t)
	entries := holdPrefixes(t, started, 0, 2)
	keys := readAbsentKeys(started, 0, maxAbsentKeys+1)
	for _, entry := range entries {
		started.releasePrefix(entry, false)
	}
	readAbsentKeys(started, 1, maxAbsentKeys+1)
	started.expireReleasedPrefixes(time.Now())
	require.Zero(t, len(started.prefixes), "subscribed prefixes")
	require.True(t, started.markCachedKeys(keys), "uncached keys")
}

func TestUnwatchedPrefixKeepsAbsentKeysPastTheirShareOfMemory(t *testing.T) {
	t.Parallel()
	started, _ := startCache(t)
	started.budget.maxBytes = 8 << 20
	entries := holdPrefixes(t, started, 0, 2)
	manyKeys, fewKeys := readAbsentKeys(started, 0, 1500), readAbsentKeys(started, 1, 500)
	for _, entry := range entries {
		started.releasePrefix(entry, false)
	}
	started.expireReleasedPrefixes(time.Now())
	require.Zero(t, len(started.prefixes), "subscribed prefixes")
	require.True(t, started.markCachedKeys(fewKeys), "the prefix with the most keys loses them first")
	knownissue.Expect(t, "uncached keys", func(t require.TestingT) {
		require.True(t, started.markCachedKeys(manyKeys), "uncached keys")
	})
}

func TestCoveredKeysAreWatchedInParts(t *testing.T) {
	t.Parallel()
	started, _ := startCache(t)
	var keys []string
	for index := range maxLoadKeys {
		keys = append(keys, fmt.Sprint(index))
	}
	// The oversized key fails its own part only.
	keys = append(keys, strings.Repeat("k", ringkv.MaxKeyBytes+1))
	require.ErrorIs(t, started.watchCoveredKeys(t.Context(), keys), ringkv.ErrTooLarge)
	require.Equal(t, maxLoadKeys, len(started.keys))
}

func TestUnwatchedPrefixIsNotEvictedBeforeAnUnusedKey(t *testing.T) {
	t.Parallel()
	started, _ := startCache(t)
	require.NoError(t, started.loadKeys(t.Context(), []string{"unused"}))
	started.releasePrefix(holdPrefixes(t, started, 0, 1)[0], false)
	keys := readAbsentKeys(started, 0, 1)
	started.evictBatch(1)
	require.True(t, started.markCachedKeys(keys))
}

func TestNewPrefixReplacesAnUnwatchedOneWithoutEviction(t *testing.T) {
	t.Parallel()
	// Both prefixes together exceed the eviction target, or also the limit of the view.
	for _, valueBytes := range []int{330_000, 450_000} {
		started, writer := startCache(t)
		started.budget.maxBytes = 1 << 20
		writer.PutAsync("read", make([]byte, 300_000))
		for index := range 2 {
			writer.PutAsync(formatPrefix(index), make([]byte, valueBytes))
		}
		require.NoError(t, writer.Flush(t.Context()))
		require.NoError(t, started.loadKeys(t.Context(), []string{"read"}))
		started.releasePrefix(holdPrefixes(t, started, 0, 1)[0], false)
		keys := append(readAbsentKeys(started, 0, 1), "read")
		holdPrefixes(t, started, 1, 1)
		require.True(t, started.markCachedKeys(keys), "values of %d bytes", valueBytes)
	}
}

func TestExpiryAddsOnlyTheEntriesThatFit(t *testing.T) {
	t.Parallel()
	started, writer := startCache(t)
	started.budget.maxBytes = 1 << 20
	writer.PutAsync(formatPrefix(0)+"unread", make([]byte, 400_000))
	for index := range 2000 {
		key := fmt.Sprint(formatPrefix(0), index)
		writer.PutAsync(key, []byte("v"))
		started.markUsed(key)
	}
	require.NoError(t, writer.Flush(t.Context()))
	require.NoError(t, started.loadKeys(t.Context(), []string{"other"}))
	started.releasePrefix(holdPrefixes(t, started, 0, 1)[0], false)
	started.expireReleasedPrefixes(time.Now())
	require.True(t, started.isWatched("other"))
	require.Greater(t, len(started.keys), 400_000/entryOverheadBytes, "the entries replace the unread value")

	// The cache is now full, and still admits a few keys.
	started.releasePrefix(holdPrefixes(t, started, 1, 1)[0], false)
	started.budget.maxBytes = started.view.GetBytes() + started.keyBytes.Load()
	keys := readAbsentKeys(started, 1, 10)
	started.expireReleasedPrefixes(time.Now())
	require.True(t, started.markCachedKeys(keys))
}

func TestBlockedExpiryTakesHalfOfOneCommandsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 4 * time.Second
		blocked := &cache{expiryLock: make(chan struct{}, 1)}
		blocked.phase.Store(&expiryPhase{})
		blocked.expiryLock <- struct{}{}
		for _, expected := range []time.Duration{timeout / 2, 0} {
			startTime := time.Now()
			blocked.expireUnwatchedPrefixes(client.WithStallTimeout(t.Context(), timeout))
			require.Equal(t, expected, time.Since(startTime))
		}
		<-blocked.expiryLock
		blocked.expirePrefixes(t.Context(), time.Now())
		require.False(t, blocked.hasFailedExpiry.Load())
	})
}
