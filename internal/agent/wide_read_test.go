package agent_test

import (
	"bufio"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// formatWideCommand returns the command name with keyCount distinct keys under prefix.
func formatWideCommand(name, prefix string, keyCount int) string {
	var command strings.Builder
	fmt.Fprintf(&command, "*%d\r\n$%d\r\n%s\r\n", keyCount+1, len(name), name)
	for index := range keyCount {
		fmt.Fprintf(&command, "$%d\r\n%s%06d\r\n", len(prefix)+6, prefix, index)
	}
	return command.String()
}

// startAgentWithLongTimeout returns an agent of 32 MiB whose commands wait in an outage for longer than a test does.
func startAgentWithLongTimeout(t *testing.T) (*ringkvtest.Cluster, string) {
	t.Helper()
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	client := ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: 4 * testTimeout}
	return cluster, startAgent(t, agent.Config{Client: client, WriterName: "agent", MaxBytes: 32 << 20, WriteTimeout: client.Timeout})
}

func TestCachedWideReadOvertakesBlockedLoads(t *testing.T) {
	t.Parallel()
	cluster, address := startAgentWithLongTimeout(t)
	connection, observer := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	connection.send("RKV.WATCH watched/\r\n")
	connection.requireLines("+OK")
	stopNodes(t, cluster)
	connectRaw(t, address).send(formatWideCommand("EXISTS", "first/", 30_000))
	require.Eventually(t, func() bool { return getUsedBytes(t, observer) > 8<<20 }, testTimeout, pollInterval)
	connectRaw(t, address).send(formatWideCommand("EXISTS", "second/", 5000))
	for _, keyCount := range []int{3000, 5000} {
		connection.send(formatWideCommand("EXISTS", "watched/", keyCount))
		connection.requireLines(":0\r")
	}
	connection.send("MULTI\r\n" + formatWideCommand("EXISTS", "watched/", 5000) + "EXEC\r\n")
	connection.requireLines("+OK", "+QUEUED", "*1", ":0\r")
}

func TestCachedWideReadIsTracked(t *testing.T) {
	t.Parallel()
	cluster, address := startAgentWithLongTimeout(t)
	connection := connectTracker(t, address)
	// The second read overwrites the last arguments of the first.
	connection.send("RKV.WATCH k\r\n" + formatWideCommand("EXISTS", "k1/", 5000) + formatWideCommand("EXISTS", "k2/", 5000))
	connection.requireLines("+OK", ":0\r", ":0\r")
	putValue(t, openWriter(t, ringkv.Config{Addresses: cluster.GetAddresses()}, "zone"), "k1/004999", "1")
	connection.requireInvalidation("k1/004999")
}

func connectTracker(t *testing.T, address string) *rawConnection {
	t.Helper()
	connection := connectRaw(t, address)
	connection.send("HELLO 3\r\nCLIENT TRACKING ON\r\n")
	for line := ""; line != "+OK\r\n"; {
		var err error
		line, err = connection.reader.ReadString('\n')
		require.NoError(t, err)
	}
	return connection
}

func TestWideDeleteSendsInvalidationsWhileItWaits(t *testing.T) {
	t.Parallel()
	testInvalidationDuringCommand(t, formatWideDelete("first", "last"))
}

func TestWideReadSendsInvalidationsWhileItLoads(t *testing.T) {
	t.Parallel()
	testInvalidationDuringCommand(t, formatWideCommand("EXISTS", "k", 5000))
}

func TestWideReadSendsInvalidationsWhileItWaitsForOtherLoads(t *testing.T) {
	t.Parallel()
	testInvalidationDuringCommand(t, "EXISTS"+strings.Repeat(" k", 5000)+"\r\n", formatWideCommand("EXISTS", "k", 30_000))
}

func TestLargeCommandSendsInvalidationsWhileItWaitsForMemory(t *testing.T) {
	t.Parallel()
	// The agent reserves each argument once its header has arrived.
	const header = "*2\r\n$4\r\nECHO\r\n$4194304\r\n"
	testInvalidationDuringCommand(t, header, header, header, header)
}

// testInvalidationDuringCommand sends command in an outage, after otherCommands on other connections, each of which reserves at least 4 MiB.
func testInvalidationDuringCommand(t *testing.T, command string, otherCommands ...string) {
	var view *ringkv.View
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	address := startAgent(t, agent.Config{
		Client: ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: 4 * testTimeout}, WriterName: "agent", MaxBytes: 32 << 20, WriteTimeout: 4 * testTimeout,
		OnConnect: func(_ *ringkv.Client, opened *ringkv.View) { view = opened },
	})
	connection, observer := connectTracker(t, address), connectRedis(t, redis.Options{Addr: address})
	connection.send("GET tracked\r\n")
	connection.requireLines("_")
	stopNodes(t, cluster)
	for index, other := range otherCommands {
		connectRaw(t, address).send(other)
		require.Eventually(t, func() bool { return getUsedBytes(t, observer) >= (index+1)*4<<20 }, testTimeout, pollInterval)
	}
	usedBytes := getUsedBytes(t, observer)
	connection.send("PING\r\n" + command)
	connection.requireLines("+PONG")
	// A command that fits in the read buffer has started before that reply.
	require.Eventually(t, func() bool { return len(command) < 16<<10 || getUsedBytes(t, observer) > usedBytes+1<<20 }, testTimeout, pollInterval, "the command has started")
	view.Unwatch("tracked")
	connection.requireInvalidation("tracked")
	startNodes(t, cluster)
}

func TestTransactionWithTTLInvalidatesOnlyAChangedKey(t *testing.T) {
	t.Parallel()
	_, address := startAgentWithLongTimeout(t)
	connection := connectTracker(t, address)
	connection.send("SET price 1\r\nGET price\r\n")
	connection.requireLines("+OK", "$1", "1")
	connection.send("MULTI\r\nPTTL price\r\nGET price\r\nEXEC\r\nPING\r\n")
	connection.requireLines("+OK", "+QUEUED", "+QUEUED", "*2", ":-1", "$1", "1", "+PONG")
	requireReply(t, connectRedis(t, redis.Options{Addr: address}), "OK", "SET", "price", 2)
	connection.requireInvalidation("price")
}

// readCachedKeysInOutage caches 35,000 keys under the prefix k, stops the nodes, and sends commands.
// It returns the agent's INFO once their EXISTS has its reply, or a key is evicted.
func readCachedKeysInOutage(t *testing.T, commands string) (info string) {
	t.Helper()
	cluster, address := startAgentWithLongTimeout(t)
	connection, observer := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	var keys []string
	for index := range 35_000 {
		if keys = append(keys, fmt.Sprintf("k%06d", index)); len(keys) == 1000 {
			require.NoError(t, observer.Exists(t.Context(), keys...).Err())
			keys = nil
		}
	}
	require.Contains(t, observer.Info(t.Context()).Val(), "evicted_keys:0\r")
	stopNodes(t, cluster)
	require.NoError(t, connection.SetDeadline(time.Time{}))
	connection.send(commands)
	var hasReply atomic.Bool
	go func() {
		for lines := bufio.NewScanner(connection); lines.Scan(); {
			hasReply.Store(lines.Text() == ":0")
		}
	}()
	require.Eventually(t, func() bool {
		return hasReply.Load() || !strings.Contains(observer.Info(t.Context()).Val(), "evicted_keys:0\r")
	}, testTimeout, pollInterval)
	return observer.Info(t.Context()).Val()
}

func TestCachedWideReadEvictsNoKey(t *testing.T) {
	t.Parallel()
	require.Contains(t, readCachedKeysInOutage(t, formatWideCommand("EXISTS", "k", 35_000)), "evicted_keys:0\r")
}

func TestCachedWideTransactionEvictsNoKey(t *testing.T) {
	t.Parallel()
	info := readCachedKeysInOutage(t, "MULTI\r\n"+formatWideCommand("EXISTS", "k", 20_000)+"EXEC\r\n")
	require.Contains(t, info, "evicted_keys:0\r")
}

func TestCachedWideReadOvertakesLargeCommands(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	address := startAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses()}, MaxBytes: 8 << 20, WriteTimeout: time.Second})
	holder, client := connectRedis(t, redis.Options{Addr: address}), connectRedis(t, redis.Options{Addr: address})
	require.Eventually(t, func() bool { return client.Do(t.Context(), "RKV.WATCH", "k").Err() == nil }, testTimeout, pollInterval)
	requireReply(t, holder, "OK", "MULTI")
	requireReply(t, holder, "QUEUED", "ECHO", strings.Repeat("x", ringkv.MaxValueBytes))
	for _, keyCount := range []int{3000, 40_000} {
		require.NoError(t, client.Exists(t.Context(), slices.Repeat([]string{"key"}, keyCount)...).Err())
	}
	transaction := client.TxPipeline()
	for range 5000 {
		transaction.Exists(t.Context(), "key")
	}
	_, err := transaction.Exec(t.Context())
	require.NoError(t, err)
	requireErrorCode(t, client, "OVERLOADED", "ECHO", strings.Repeat("x", 1<<20))
	require.Eventually(t, func() bool {
		return client.Exists(t.Context(), append(slices.Repeat([]string{"key"}, 3000), "uncached")...).Err() == nil
	}, testTimeout, pollInterval)
	requireReply(t, holder, "OK", "DISCARD")
	require.Eventually(t, func() bool { return getUsedBytes(t, client) < 10_000 }, testTimeout, pollInterval, "every reservation is released")
}

func TestCachedWideTransactionRunsBesideALargePrefix(t *testing.T) {
	t.Parallel()
	const keyCount = 10_000
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, MaxBytes: 32 << 20, WriteTimeout: testTimeout})
	writer := openWriter(t, cluster, "zone")
	for index := range 25 {
		putValue(t, writer, fmt.Sprint("map/", index), strings.Repeat("x", 1_000_000))
	}
	connection := connectRaw(t, address)
	putValue(t, writer, "map/s", "v")
	connection.requireReplyLine("RKV.WATCH map/", "+OK")
	waitForValue(t, connectRedis(t, redis.Options{Addr: address}), "map/s", "v")
	var keys strings.Builder
	for index := range keyCount {
		fmt.Fprintf(&keys, "$8\r\nmap/%04d\r\n", index)
	}
	connection.send(fmt.Sprintf("MULTI\r\n*%d\r\n$6\r\nEXISTS\r\n$5\r\nmap/s\r\n%sEXEC\r\n", keyCount+2, keys.String()))
	connection.requireLines("+OK", "+QUEUED", "*1", ":1")
}
