package agent

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// startCacheWithNodes returns an empty cache of 64 MiB for a cluster that has storedKeys, and a function that stops the first stoppedCount of its nodes.
func startCacheWithNodes(t *testing.T, nodeCount int, storedKeys ...string) (_ *cache, stopNodes func(stoppedCount int)) {
	t.Helper()
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: nodeCount})
	connectClient := func() *ringkv.Client {
		client, err := ringkv.Connect(t.Context(), ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: time.Minute})
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, client.Close()) })
		return client
	}
	// A client that has written cannot read from a voter without a quorum.
	writer, err := connectClient().OpenWriter(t.Context(), "zone")
	require.NoError(t, err)
	for _, key := range storedKeys {
		_, err := writer.Put(t.Context(), key, []byte("value"))
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	require.NoError(t, cluster.WaitUntilHealthy(t.Context()))
	view, err := connectClient().NewView(ringkv.ViewConfig{})
	require.NoError(t, err)
	limits := newBudget(view, 64<<20)
	return newCache(limits, newChangeFeed(view, &limits.keySets)), func(stoppedCount int) {
		for index := range stoppedCount {
			require.NoError(t, cluster.StopNode(index))
		}
	}
}

func formatKeys(prefix string, keyCount int) (keys []string) {
	for index := range keyCount {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

// readDuringFailingLoad returns a key that was read while load waited for an unavailable range, once load has failed.
func readDuringFailingLoad(t *testing.T, load func(ctx context.Context, started *cache, keys []string) error) (_ *cache, readKey string) {
	t.Helper()
	keys, result := formatKeys("k", 100), make(chan error, 1)
	started, stopNodes := startCacheWithNodes(t, 4, keys...)
	// The last node is a voter of some ranges only.
	stopNodes(3)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { result <- load(ctx, started, keys) }()
	require.Eventually(t, func() bool { return slices.ContainsFunc(keys, started.isWatched) }, time.Minute, time.Millisecond)
	readKey = keys[slices.IndexFunc(keys, started.isWatched)]
	_, isComplete := started.appendCachedItems(nil, []string{readKey})
	require.True(t, isComplete)
	cancel()
	require.Error(t, <-result)
	return started, readKey
}

func TestKeyThatIsReadDuringAFailingLoadStaysCached(t *testing.T) {
	t.Parallel()
	started, readKey := readDuringFailingLoad(t, func(ctx context.Context, started *cache, keys []string) error { return started.loadKeys(ctx, keys) })
	knownissue.Expect(t, "has no entry", func(t require.TestingT) {
		require.True(t, started.hasKeyEntry(readKey), "the key that was read has no entry")
	})
}

func TestFailingReadsOfTheSameKeysAddNoEntry(t *testing.T) {
	t.Parallel()
	started, stopNodes := startCacheWithNodes(t, 4)
	stopNodes(3)
	keys, result := formatKeys("k", 1000), make(chan error, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { result <- started.loadKeys(ctx, keys) }()
	require.Eventually(t, func() bool { return slices.ContainsFunc(keys, started.isWatched) }, time.Minute, time.Millisecond)
	// This second read marks the loaded keys as used, but serves none of them.
	_, isComplete := started.appendCachedItems(nil, keys)
	require.False(t, isComplete)
	cancel()
	require.Error(t, <-result)
	require.Zero(t, started.countEntries(), "entries of keys that were never served can evict those of served keys")
	require.Eventually(t, func() bool { return !slices.ContainsFunc(keys, started.isWatched) }, time.Minute, time.Millisecond)
}

func TestKeyThatIsReadDuringAFailingPrefixWatchStaysCached(t *testing.T) {
	t.Parallel()
	started, readKey := readDuringFailingLoad(t, func(ctx context.Context, started *cache, _ []string) error { return started.watchPrefix(ctx, "k") })
	knownissue.Expect(t, "has no entry", func(t require.TestingT) {
		require.True(t, started.hasKeyEntry(readKey), "the key that was read has no entry")
	})
}

func TestTransactionAnswersAnAvailableKeyBesideAnUnavailableOne(t *testing.T) {
	t.Parallel()
	started, availableKey := readDuringFailingLoad(t, func(ctx context.Context, started *cache, keys []string) error { return started.loadKeys(ctx, keys) })
	require.Eventually(t, func() bool { return !started.isWatched(availableKey) }, time.Minute, time.Millisecond)
	idle := newIdleConnection(t, time.Minute)
	idle.server.cache, idle.server.changes, idle.server.budget = started, started.feed, started.budget
	// This is the state of EXEC after its load has failed.
	idle.transaction.loadError = ringkv.ErrUnavailable
	taken := idle.takeSnapshot([]request{parseRequest("GET " + availableKey), parseRequest("EXISTS " + strings.Join(formatKeys("k", 1000), " "))})
	require.ErrorIs(t, taken.err, ringkv.ErrUnavailable)
	knownissue.Expect(t, "lacks the available key", func(t require.TestingT) {
		require.NotNil(t, taken.items[availableKey], "the snapshot lacks the available key")
	})
}

// startFullAgent returns a connection whose cache is at its eviction target, and a command that reads one uncached key among cached ones.
func startFullAgent(t *testing.T, timeout time.Duration) (_ *connection, command string, stopNodes func(stoppedCount int)) {
	t.Helper()
	idle := newIdleConnection(t, timeout)
	idle.isAuthenticated, idle.pipeline.expectedValueBytes = true, 1
	started, stopNodes := startCacheWithNodes(t, 3)
	idle.server.cache, idle.server.changes, idle.server.budget = started, started.feed, started.budget
	require.NoError(t, started.loadKeys(t.Context(), []string{"cached"}))
	started.keyBytes.Add(started.getTargetBytes() - started.countUsedBytes() - 1<<20)
	return idle, "EXISTS uncached" + strings.Repeat(" cached", 40_000), stopNodes
}

func TestFailingWideReadEvictsNoKey(t *testing.T) {
	t.Parallel()
	idle, command, stopNodes := startFullAgent(t, 50*time.Millisecond)
	stopNodes(3)
	idle.keys = strings.Fields(command)[1:]
	require.ErrorIs(t, idle.runWideRead(formatFoundCount), ringkv.ErrUnavailable)
	require.Zero(t, idle.server.cache.evictionCount.Load())

	idle.transaction = transaction{state: transactionQueueing, leadingReads: []request{parseRequest(command), parseRequest("EXISTS cached")}}
	require.NoError(t, idle.runExec(nil))
	require.Zero(t, idle.server.cache.evictionCount.Load())
	require.Regexp(t, `^\*2\r\n-UNAVAILABLE .*\r\n:0\r\n$`, string(idle.output.bytes))
	require.EqualValues(t, 2, idle.server.cache.missCount.Load()-1, "each command loads once")
	require.NoError(t, idle.transaction.loadError)
	require.Zero(t, idle.server.budget.getBufferBytes())
}

func TestWideReadOfOneUncachedKeyEvictsNoKey(t *testing.T) {
	t.Parallel()
	idle, command, _ := startFullAgent(t, time.Minute)
	idle.keys = strings.Fields(command)[1:]
	require.NoError(t, idle.runWideRead(formatFoundCount))
	require.Equal(t, ":0\r\n", string(idle.output.bytes))
	idle.output.bytes = nil
	idle.transaction = transaction{state: transactionQueueing, leadingReads: []request{parseRequest(command + " other")}}
	require.NoError(t, idle.runExec(nil))
	require.Equal(t, "*1\r\n:0\r\n", string(idle.output.bytes))
	require.Zero(t, idle.server.cache.evictionCount.Load())
	require.Zero(t, idle.server.budget.getBufferBytes())
}

func TestWideTransactionThatWritesEvictsNoKeyInAnOutage(t *testing.T) {
	t.Parallel()
	idle, command, stopNodes := startFullAgent(t, 50*time.Millisecond)
	stopNodes(3)
	_, _ = idle.reserveWideTransaction(strings.Fields(command)[1:], true)
	knownissue.Expect(t, "evicted keys", func(t require.TestingT) {
		require.Zero(t, idle.server.cache.evictionCount.Load(), "evicted keys")
	})
}
