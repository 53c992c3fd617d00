package agent_test

import (
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestWideDeleteOfClosedConnectionKeepsALaterWrite(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	address := startAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses()}, WriterName: "agent", MaxBytes: 32 << 20, WriteTimeout: testTimeout})
	stopNodes(t, cluster)
	closed, client := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	closed.send(formatWideDelete("first", "last"))
	require.Eventually(t, func() bool { return getUsedBytes(t, client) > 1<<20 }, testTimeout, pollInterval, "the first batch is submitted")
	require.NoError(t, closed.CloseWrite())
	mark := getMark(t, client)
	requireReply(t, client, "OK", "RKV.SETASYNC", "last", "later")
	startNodes(t, cluster)
	closed.requireLines("-UNKNOWN")
	requireReply(t, client, "OK", "RKV.FLUSH", mark)
	requireReply(t, client, "later", "GET", "last")
}
