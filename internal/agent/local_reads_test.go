package agent_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// Only a RESP3 attribute could add the lag to the reply of GET, and the parser of redis-py rejects attributes.
func TestOnlyRKVGetHasTheLagInItsReply(t *testing.T) {
	t.Parallel()
	const outageDuration = 200 * time.Millisecond
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	address := startAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses()}, WriterName: "zone", WriteTimeout: testTimeout})
	client, connection := connectRedis(t, redis.Options{Addr: address}), connectRaw(t, address)
	requireReply(t, client, "OK", "SET", "gold", "1")
	requireReply(t, client, "1", "GET", "gold")
	stopNodes(t, cluster)
	time.Sleep(outageDuration)
	item, err := client.Do(t.Context(), "RKV.GET", "gold").Slice()
	require.NoError(t, err)
	require.GreaterOrEqual(t, item[2], outageDuration.Microseconds())

	connection.send("HELLO 3\r\nPING\r\nGET gold\r\nMGET gold\r\nEXISTS gold\r\nQUIT\r\n")
	output, err := io.ReadAll(connection.reader)
	require.NoError(t, err)
	_, replies, _ := strings.Cut(string(output), "+PONG\r\n")
	require.Equal(t, "$1\r\n1\r\n*1\r\n$1\r\n1\r\n:1\r\n+OK\r\n", replies)
}

func TestEvictedKeyIsUnavailableWithoutTheCluster(t *testing.T) {
	testutil.SkipIfShort(t, "long waits in real time")
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	var view *ringkv.View
	client := connectRedis(t, redis.Options{Addr: startAgent(t, agent.Config{
		Client: ringkv.Config{Addresses: cluster.GetAddresses()}, WriterName: "zone", WriteTimeout: testTimeout / 3, MaxBytes: 200_000,
		OnConnect: func(_ *ringkv.Client, opened *ringkv.View) { view = opened },
	})})
	value := strings.Repeat("x", 10_000)
	var keys []string
	for index := range 40 {
		keys = append(keys, fmt.Sprint("key/", index))
		requireReply(t, client, "OK", "SET", keys[index], value)
		requireReply(t, client, value, "GET", keys[index])
	}
	stopNodes(t, cluster)
	requireReply(t, client, value, "GET", keys[slices.IndexFunc(keys, func(key string) bool { _, isWatched := view.Get(key); return isWatched })])
	err := client.Get(t.Context(), keys[slices.IndexFunc(keys, func(key string) bool { _, isWatched := view.Get(key); return !isWatched })]).Err()
	require.ErrorContains(t, err, "UNAVAILABLE")
}
