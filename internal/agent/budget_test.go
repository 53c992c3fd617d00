package agent_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// testCommandMemory leaves a transaction open that holds all memory for commands.
func testCommandMemory(t *testing.T, config agent.Config) {
	config.MaxBytes, config.WriteTimeout = 8<<20, time.Second
	address, value := startAgent(t, config), strings.Repeat("x", ringkv.MaxValueBytes)
	holder, client := connectRedis(t, redis.Options{Addr: address}), connectRedis(t, redis.Options{Addr: address})
	requireReply(t, holder, "OK", "MULTI")
	requireReply(t, holder, "QUEUED", "SET", "{held}", value)
	requireErrorCode(t, client, "OVERLOADED", "ECHO", value)
	requireReply(t, client, value[:100_000], "ECHO", value[:100_000])
	// These transactions end within the size of EXEC of the memory that needs no reservation, and EXEC arrives in two parts.
	for _, ending := range [][2]string{{"EXEC", "*1"}, {"DISCARD", "+OK"}} {
		connection, valueBytes := connectRaw(t, address), 128<<10-3*50-len("SETk")-1
		connection.send(fmt.Sprintf("MULTI\r\n*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$%d\r\n%s\r\n*1\r\n", valueBytes, value[:valueBytes]))
		connection.requireLines("+OK", "+QUEUED")
		connection.requireReplyLine(fmt.Sprintf("$%d\r\n%s", len(ending[0]), ending[0]), ending[1])
	}
	requireReply(t, holder, "OK", "DISCARD")
	requireReply(t, client, value, "ECHO", value)
	requireErrorCode(t, client, "ERR", "MSET", "{held}1", value, "{held}2", value)
	require.Eventually(t, func() bool { return getUsedBytes(t, client) < 1000 }, testTimeout, pollInterval, "every reservation is released")
}

// testKeySetMemory has many connections leave the changes of one prefix uncollected.
func testKeySetMemory(t *testing.T, config agent.Config) {
	const keyCount, connectionCount = 2000, 20
	config.MaxBytes = 4 << 20
	address, writer := startAgent(t, config), openWriter(t, config.Client, "uncollected")
	for index := range keyCount {
		writer.PutAsync(fmt.Sprint("uncollected/", index), nil)
	}
	putValue(t, writer, "collected/1", "value")
	require.NoError(t, writer.Flush(t.Context()))
	bystander, clients := connectRedis(t, redis.Options{Addr: address}), []*redis.Client{}
	requireReply(t, bystander, "OK", "RKV.WATCH", "collected/")
	for range connectionCount {
		clients = append(clients, connectRedis(t, redis.Options{Addr: address}))
		requireReply(t, clients[len(clients)-1], "OK", "RKV.WATCH", "uncollected/")
	}
	refusedCount := 0
	for _, client := range clients {
		if changes, err := client.Do(t.Context(), "RKV.CHANGES").Slice(); err == nil {
			require.Len(t, changes, keyCount)
		} else {
			require.Regexp(t, "^OVERLOADED .* read the keys again", err)
			refusedCount++
		}
	}
	require.InDelta(t, connectionCount/2, refusedCount, connectionCount/4)
	require.Len(t, bystander.Do(t.Context(), "RKV.CHANGES").Val(), 1)
}

func TestWideReadReservesMemoryWhileItLoads(t *testing.T) {
	t.Parallel()
	testWideReadReservesMemory(t, "%sPING\r\n", ":20000", "+PONG")
}

func TestWideTransactionReservesMemoryWhileItLoads(t *testing.T) {
	t.Parallel()
	testWideReadReservesMemory(t, "MULTI\r\n%sEXEC\r\n", "+OK", "+QUEUED", "*1", ":20000")
}

func testWideReadReservesMemory(t *testing.T, commandsFormat string, expectedLines ...string) {
	const keyCount = 20_000
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	address := startAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses()}, WriterName: "agent", WriteTimeout: testTimeout})
	connection, observer := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	connection.send("SET key 1\r\n")
	connection.requireLines("+OK")
	stopNodes(t, cluster)
	connection.send(fmt.Sprintf(commandsFormat, fmt.Sprintf("*%d\r\n$6\r\nEXISTS\r\n%s", keyCount+1, strings.Repeat("$3\r\nkey\r\n", keyCount))))
	require.Eventually(t, func() bool { return getUsedBytes(t, observer) > 300*keyCount }, testTimeout/2, pollInterval)
	startNodes(t, cluster)
	connection.requireLines(expectedLines...)
	require.Eventually(t, func() bool { return getUsedBytes(t, observer) < 1000 }, testTimeout, pollInterval)
}
