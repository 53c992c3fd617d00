package agent_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestTransactionAnswersAnAvailableKeyBesideAnUnavailableOne(t *testing.T) {
	t.Parallel()
	const keyCount = 100
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 4})
	config := ringkv.Config{Addresses: cluster.GetAddresses()}
	writer := openWriter(t, config, "zone")
	for index := range keyCount {
		putValue(t, writer, fmt.Sprint("k", index), "value")
	}
	require.NoError(t, writer.Close())
	require.NoError(t, cluster.WaitUntilHealthy(t.Context()))
	startClient := func() *redis.Client {
		return connectRedis(t, redis.Options{Addr: startAgent(t, agent.Config{Client: config, WriteTimeout: 3 * time.Second})})
	}
	first, second := startClient(), startClient()
	// The last node is a voter of some ranges only.
	for index := range 3 {
		require.NoError(t, cluster.StopNode(index))
	}
	readKeys := func(pipeline redis.Pipeliner) (values []string) {
		for index := range keyCount {
			pipeline.Get(t.Context(), fmt.Sprint("k", index))
		}
		commands, err := pipeline.Exec(t.Context())
		require.ErrorContains(t, err, "UNAVAILABLE")
		for _, command := range commands {
			values = append(values, command.(*redis.StringCmd).Val())
		}
		return values
	}
	var expected []string
	done := make(chan struct{})
	go func() {
		defer close(done)
		expected = make([]string, keyCount)
		var group sync.WaitGroup
		for index := range expected {
			reader := connectRedis(t, redis.Options{Addr: first.Options().Addr})
			group.Go(func() { expected[index] = reader.Get(t.Context(), fmt.Sprint("k", index)).Val() })
		}
		group.Wait()
	}()
	actual := readKeys(second.TxPipeline())
	<-done
	require.Contains(t, expected, "value")
	require.Equal(t, expected, actual, "each key is answered as it is outside a transaction")
}

// startFullAgent returns an agent of 32 MiB whose cache is at its eviction target. It has the keys of formatWideCommand under "k", up to cachedCount.
func startFullAgent(t *testing.T, writeTimeout time.Duration) (cluster *ringkvtest.Cluster, address string, cachedCount int) {
	cluster = ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	var view *ringkv.View
	address = startAgent(t, agent.Config{
		Client: ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: testTimeout}, WriterName: "agent", MaxBytes: 32 << 20, WriteTimeout: writeTimeout,
		OnConnect: func(_ *ringkv.Client, opened *ringkv.View) { view = opened },
	})
	client := connectRedis(t, redis.Options{Addr: address})
	// The keys are loaded from the highest down, so the first eviction takes the highest.
	for end := 44_000; end > 0; end -= 500 {
		var keys []string
		for index := end - 500; index < end; index++ {
			keys = append(keys, fmt.Sprintf("k%06d", index))
		}
		require.Eventually(t, func() bool { return client.Exists(t.Context(), keys...).Err() == nil }, testTimeout, pollInterval)
	}
	for isWatched := true; isWatched; cachedCount++ {
		_, isWatched = view.Get(fmt.Sprintf("k%06d", cachedCount))
	}
	require.Greater(t, cachedCount, 30_000)
	require.Less(t, cachedCount, 44_000, "the cache is not full")
	return cluster, address, cachedCount - 1
}

func getEvictedCount(t *testing.T, address string) string {
	return connectRedis(t, redis.Options{Addr: address}).InfoMap(t.Context(), "stats").Item("Stats", "evicted_keys")
}

func TestConcurrentWideReadsOfAFullCacheEvictNoKey(t *testing.T) {
	t.Parallel()
	cluster, address, cachedCount := startFullAgent(t, testTimeout)
	evictedCount, command := getEvictedCount(t, address), formatWideCommand("EXISTS", "k", cachedCount)
	stopNodes(t, cluster)
	var group sync.WaitGroup
	for index := range 12 {
		connection := connectRaw(t, address)
		group.Go(func() {
			if index%2 == 0 {
				connection.send(command)
			} else {
				connection.send("MULTI\r\n" + command + "EXEC\r\n")
				connection.requireLines("+OK", "+QUEUED", "*1")
			}
			connection.requireLines(":0\r")
		})
	}
	group.Wait()
	require.Equal(t, evictedCount, getEvictedCount(t, address))
	startNodes(t, cluster)
}

func TestWideTransactionThatWritesEvictsNoKeyInAnOutage(t *testing.T) {
	testutil.SkipIfShort(t, "long waits in real time")
	t.Parallel()
	cluster, address, _ := startFullAgent(t, 2*time.Second)
	evictedCount, connection := getEvictedCount(t, address), connectRaw(t, address)
	stopNodes(t, cluster)
	connection.send("MULTI\r\n" + formatWideCommand("EXISTS", "k", 20_000) + "SET written 1\r\nEXEC\r\n")
	connection.requireLines("+OK", "+QUEUED", "+QUEUED", "*2", ":0\r", "-UNAVAILABLE")
	connection.send("MULTI\r\n" + formatWideCommand("EXISTS", "uncached", 20_000) + "SET written 1\r\nEXEC\r\n" + formatWideCommand("EXISTS", "uncached", 40_000))
	connection.requireLines("+OK", "+QUEUED", "+QUEUED", "*2", "-UNAVAILABLE", "-UNAVAILABLE", "-UNAVAILABLE")
	require.Equal(t, evictedCount, getEvictedCount(t, address))
	startNodes(t, cluster)
}

func TestUnwatchedPrefixStaysInAnOutage(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	var view *ringkv.View
	running := launchAgent(t, agent.Config{
		Client: ringkv.Config{Addresses: cluster.GetAddresses()}, WriteTimeout: testTimeout, OnConnect: func(_ *ringkv.Client, opened *ringkv.View) { view = opened },
	})
	client := connectRedis(t, redis.Options{Addr: running.address})
	requireReply(t, client, "OK", "RKV.WATCH", "zone/")
	stopNodes(t, cluster)
	require.Eventually(t, func() bool { return running.checkReady() != nil }, testTimeout, pollInterval)
	requireReply(t, client, "OK", "RKV.UNWATCH", "zone/")
	requireReply(t, client, nil, "GET", "zone/read")
	startNodes(t, cluster)
	require.Eventually(t, func() bool { _, isWatched := view.Get("zone/unread"); return !isWatched }, testTimeout, pollInterval)
	_, isWatched := view.Get("zone/read")
	require.True(t, isWatched)
}
