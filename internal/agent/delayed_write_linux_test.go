package agent_test

import (
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// TCP_CORK delays the command until the close, as a retransmission would.
func TestRetransmittedWriteIsRefused(t *testing.T) {
	t.Parallel()
	const retransmissionTimeout = 200 * time.Millisecond
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout})
	delayed, open, client := connectRaw(t, address), connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	delayed.requireReplyLine("SET own initial", "+OK")
	open.requireReplyLine("PING", "+PONG")
	requireReply(t, client, "OK", "MSET", "{player}gold", "new", "{player}level", "new")
	time.Sleep(retransmissionTimeout)

	raw, err := delayed.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, 1)
	}))
	require.NoError(t, err)
	delayed.send("SET {player}gold old\r\nSET own final\r\n")
	require.NoError(t, delayed.CloseWrite())
	delayed.requireLines("-ERR another connection", "+OK")
	open.requireReplyLine("SET {player}level newest", "+OK")
	requireReply(t, client, []any{"new", "newest", "final"}, "MGET", "{player}gold", "{player}level", "own")
}
