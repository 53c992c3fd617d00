package agent_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestScans(t *testing.T) {
	t.Parallel()
	const keyCount = 1500
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	writer := openWriter(t, cluster, "market")
	var keys []string
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("auction/%04d", index))
		writer.PutAsync(keys[index], []byte(fmt.Sprint("offer ", index)))
	}
	require.NoError(t, writer.Flush(t.Context()))
	config := agent.Config{Client: cluster, WriterName: "agent", WriteTimeout: testTimeout, MaxBytes: 16 << 20}
	client := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	waitUntilListed := func(pattern string, expected []string, count int64) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			iterator := client.Scan(t.Context(), 0, pattern, count).Iterator()
			require.Equal(collect, expected, slices.Collect(iterator.Vals(t.Context())))
		}, testTimeout, pollInterval)
	}
	waitUntilListed("auction/*", keys, 500)

	t.Run("cursors of many readers", func(t *testing.T) {
		cursors := []uint64{0}
		for range 1000 {
			_, next, err := client.Scan(t.Context(), cursors[len(cursors)-1], "auction/*", 1).Result()
			require.NoError(t, err)
			cursors = append(cursors, next)
		}
		for index, cursor := range cursors {
			page, _, err := client.Scan(t.Context(), cursor, "auction/*", 2).Result()
			require.NoError(t, err)
			require.Equal(t, keys[index:index+2], page)
		}
	})
	t.Run("pages", func(t *testing.T) {
		requireReply(t, client, []any{keys[11], keys[12]}, "RKV.SCAN", "auction/", "AFTER", keys[10], "LIMIT", 2, "KEYSONLY")
		requireReply(t, client, []any{keys[1], keys[0]}, "RKV.SCAN", "auction/", "rev", "after", keys[2], "keysonly")
		requireReply(t, client, []any{}, "RKV.SCAN", "auction/", "AFTER", keys[keyCount-1])
		page, err := client.Do(t.Context(), "RKV.SCAN", "auction/", "REV").Slice()
		require.NoError(t, err)
		require.Len(t, page, 100)
		require.Regexp(t, `^\[auction/1499 offer 1499 \d+\.\d+ \d+\]$`, fmt.Sprint(page[0]))
		for _, option := range [][]any{{"LIMIT", 0}, {"LIMIT", 10_001}, {"LIMIT"}, {"AFTER"}, {"COUNT", 1}} {
			requireErrorCode(t, client, "ERR", append([]any{"RKV.SCAN", "auction/"}, option...)...)
		}
	})
	t.Run("page past the share of replies", func(t *testing.T) {
		for index := range 12 {
			requireReply(t, client, "OK", "SET", fmt.Sprint("large/", index), strings.Repeat("x", 1<<20))
		}
		requireErrorCode(t, client, "OVERLOADED", "RKV.SCAN", "large/")
		require.Len(t, client.Do(t.Context(), "RKV.SCAN", "large/", "LIMIT", 5).Val(), 5)
		require.Len(t, client.Do(t.Context(), "RKV.SCAN", "large/", "KEYSONLY").Val(), 12)
	})
	t.Run("empty key", func(t *testing.T) {
		requireReply(t, client, "OK", "SET", "", "value")
		page, cursor, err := client.Scan(t.Context(), 0, "*", 1).Result()
		require.NoError(t, err)
		require.Equal(t, []string{"", keys[0]}, page)
		page, _, err = client.Scan(t.Context(), cursor, "*", 1).Result()
		require.NoError(t, err)
		require.Equal(t, keys[1:2], page)
	})
	t.Run("GUI", func(t *testing.T) { testBrowserCommands(t, client, keys) })
}

// testBrowserCommands sends what graphical clients such as Redis Insight send to connect, list keys and open one.
func testBrowserCommands(t *testing.T, client *redis.Client, keys []string) {
	require.Contains(t, client.Info(t.Context()).Val(), "redis_version:")
	requireReply(t, client, "OK", "CLIENT", "SETNAME", "redisinsight-browser")
	requireReply(t, client, "OK", "SELECT", 0)
	requireReply(t, client, []any{}, "MODULE", "LIST")
	requireReply(t, client, map[any]any{"databases": "1"}, "CONFIG", "GET", "databases")
	require.Eventually(t, func() bool { return client.DBSize(t.Context()).Val() >= int64(len(keys)) }, testTimeout, 20*pollInterval)
	require.Regexp(t, `db0:keys=15\d\d,`, client.Info(t.Context(), "keyspace").Val())
	page, cursor, err := client.ScanType(t.Context(), 0, "*/000?", 10_000, "string").Result()
	require.NoError(t, err)
	require.Equal(t, keys[:10], page)
	require.Zero(t, cursor)
	for key, expected := range map[string][]any{keys[7]: {"string", int64(-1), int64(19), int64(7), "offer", "offer 7"}, "absent": {"none", int64(-2), nil, int64(0), "", nil}} {
		for index, command := range [][]any{{"TYPE", key}, {"TTL", key}, {"MEMORY", "USAGE", key, "SAMPLES", 0}, {"STRLEN", key}, {"GETRANGE", key, 0, 4}, {"GET", key}} {
			requireReply(t, client, expected[index], command...)
		}
	}
}
