package agent_test

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// The test plays the network: it delivers a command that its client sent first after a later one, and the close after the reply.
func TestWriteThatArrivesLastOnAnOpenConnectionIsApplied(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout})
	delayed, client := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	delayed.requireReplyLine("SET gold initial", "+OK")
	requireReply(t, client, "OK", "SET", "gold", "new")
	delayed.requireReplyLine("SET gold old", "+OK")
	require.NoError(t, delayed.Close())
	requireReply(t, client, "old", "GET", "gold")
}

func TestOpenFencesTheDelayedWriteOfAnEarlierConnection(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, WriteTimeout: testTimeout})
	delayed, later := connectRaw(t, address), connectRaw(t, address)
	for _, connection := range []*rawConnection{delayed, later} {
		connection.requireReplyLine("RKV.OPEN zone", "+OK")
		connection.requireReplyLine("SET gold new", "+OK")
	}
	delayed.requireReplyLine("SET gold old", "-FENCED")
	requireReply(t, connectRedis(t, redis.Options{Addr: address}), "new", "GET", "gold")
}

func TestClosedConnectionRunsItsCommands(t *testing.T) {
	t.Parallel()
	const keyCount = 2000
	path := filepath.Join(t.TempDir(), "s")
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, ListenAddress: "unix:" + path, WriterName: "zone", WriteTimeout: testTimeout})
	var (
		commands strings.Builder
		keys     []string
	)
	for index := range keyCount {
		keys = append(keys, fmt.Sprint("closed/", index))
		fmt.Fprintf(&commands, "SET %s 1\r\n", keys[index])
	}
	closed, err := net.Dial("unix", path)
	require.NoError(t, err)
	_, err = closed.Write([]byte(commands.String()))
	require.NoError(t, err)
	require.NoError(t, closed.Close())
	client := connectRedis(t, redis.Options{Addr: address})
	require.Eventually(t, func() bool { return client.Exists(t.Context(), keys...).Val() == keyCount }, testTimeout, 10*pollInterval)
}
