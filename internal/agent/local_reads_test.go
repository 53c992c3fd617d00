package agent_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// An attribute is the only part of RESP that adds to a reply without changing its type.
func TestGetReportsItsLag(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	connection := connectRaw(t, startAgent(t, agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout}))
	connection.requireReplyLine("SET gold 1", "+OK")
	connection.send("HELLO 3\r\nGET gold\r\nQUIT\r\n")
	replies, err := io.ReadAll(connection.reader)
	require.NoError(t, err)
	require.Contains(t, string(replies), "$1\r\n1\r\n")
	knownissue.Expect(t, "GET has no attribute", func(t require.TestingT) { require.Contains(t, string(replies), "\r\n|", "GET has no attribute") })
}

func TestEvictedKeyIsServedWithoutTheCluster(t *testing.T) {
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
	knownissue.Expect(t, "UNAVAILABLE", func(t require.TestingT) { require.NoError(t, err) })
}
