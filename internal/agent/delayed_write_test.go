package agent_test

import (
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// The test plays the network: it delivers a command that its client sent first after a later one, and the close after the reply.
func TestDelayedWriteOfClosedConnection(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout})
	delayed, client := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	delayed.requireReplyLine("SET gold initial", "+OK")
	requireReply(t, client, "OK", "SET", "gold", "new")
	delayed.requireReplyLine("SET gold old", "")
	require.NoError(t, delayed.Close())
	value, err := client.Get(t.Context(), "gold").Result()
	require.NoError(t, err)
	knownissue.Expect(t, "the delayed write was applied", func(t require.TestingT) {
		require.Equal(t, "new", value, "the delayed write was applied")
	})
}
