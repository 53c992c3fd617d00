package agent_test

import (
	"fmt"
	"strings"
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

	delayed.corkSocket()
	delayed.send("SET {player}gold old\r\nSET own final\r\n")
	require.NoError(t, delayed.CloseWrite())
	delayed.requireLines("-ERR another connection", "+OK")
	open.requireReplyLine("SET {player}level newest", "+OK")
	requireReply(t, client, []any{"new", "newest", "final"}, "MGET", "{player}gold", "{player}level", "own")
}

func (c *rawConnection) corkSocket() {
	c.t.Helper()
	raw, err := c.SyscallConn()
	require.NoError(c.t, err)
	require.NoError(c.t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, 1)
	}))
	require.NoError(c.t, err)
}

func TestDelayedPipelineLosesOnlyItsContendedWrite(t *testing.T) {
	t.Parallel()
	const retransmissionTimeout, foreignKeyCount, ownKeyCount = 200 * time.Millisecond, 20_000, 300
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout})
	delayed, client := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	delayed.requireReplyLine("PING", "+PONG")
	_, err := client.Pipelined(t.Context(), func(pipeline redis.Pipeliner) error {
		for index := range foreignKeyCount {
			pipeline.Set(t.Context(), fmt.Sprint("foreign/", index), "new", 0)
		}
		return nil
	})
	require.NoError(t, err)
	time.Sleep(retransmissionTimeout)

	var commands strings.Builder
	for index := range ownKeyCount {
		fmt.Fprintf(&commands, "SET own/%d 1\r\n", index)
	}
	delayed.corkSocket()
	// The second RKV.WRITERS blocks, so the last write runs long after it has arrived.
	delayed.send(commands.String() + strings.Repeat("RKV.WRITERS none BLOCK 200\r\n", 2) + "SET foreign/0 old\r\n")
	require.NoError(t, delayed.CloseWrite())
	for range ownKeyCount {
		delayed.requireLines("+OK")
	}
	delayed.requireLines("*0", "*0", "-ERR another connection")
	requireReply(t, client, "new", "GET", "foreign/0")
}

func TestDelayedOpenDoesNotFenceALaterOne(t *testing.T) {
	t.Parallel()
	const retransmissionTimeout = 200 * time.Millisecond
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, WriteTimeout: testTimeout})
	delayed, current := connectRaw(t, address), connectRaw(t, address)
	delayed.requireReplyLine("PING", "+PONG")
	current.requireReplyLine("RKV.OPEN zone", "+OK")
	current.requireReplyLine("SET gold new", "+OK")
	time.Sleep(retransmissionTimeout)
	delayed.corkSocket()
	delayed.send("RKV.OPEN zone\r\nSET gold old\r\n")
	require.NoError(t, delayed.CloseWrite())
	delayed.requireLines("-ERR another connection", "-")
	current.requireReplyLine("SET silver new", "+OK")
}

func TestDelayedWriteOfAnotherNameIsRefused(t *testing.T) {
	t.Parallel()
	const retransmissionTimeout = 200 * time.Millisecond
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, WriteTimeout: testTimeout})
	delayed, current := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	delayed.requireReplyLine("RKV.OPEN first", "+OK")
	requireReply(t, current, "OK", "RKV.OPEN", "second")
	requireReply(t, current, "OK", "RKV.RELEASE", "gold", "new")
	requireReply(t, current, "OK", "SET", "deleted", "new")
	requireReply(t, current, 1, "DEL", "deleted")
	time.Sleep(retransmissionTimeout)
	delayed.corkSocket()
	// The key "second" is not the writer name that the other connection has opened.
	delayed.send("SET deleted old\r\nRKV.ACQUIRE gold\r\nRKV.RELEASE gold old\r\nSET second own\r\n")
	require.NoError(t, delayed.CloseWrite())
	delayed.requireLines("-ERR another connection", "-ERR another connection", "-ERR another connection", "+OK")
	requireReply(t, current, []any{"new", nil, "own"}, "MGET", "gold", "deleted", "second")
}
