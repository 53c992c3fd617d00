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

func TestTransactionsAreIsolated(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	for name, test := range map[string]func(*testing.T, agent.Config){
		"one taker":           testOneTransactionTakesItem,
		"own write":           testTransactionReadsOwnWrite,
		"queued write":        testTransactionFollowsQueuedWrite,
		"blocked output":      testBlockedTransactionHoldsNoLock,
		"failed leading read": testFailedReadPreventsCommit,
	} {
		t.Run(name, func(t *testing.T) {
			test(t, agent.Config{Client: cluster, WriterName: name, WriteTimeout: testTimeout})
		})
	}
}

// readTransaction returns the lines of the reply to EXEC, after that to MULTI and commandCount others, up to a PONG.
func (c *rawConnection) readTransaction(commandCount int) string {
	c.t.Helper()
	var lines []string
	for {
		line, err := c.reader.ReadString('\n')
		require.NoError(c.t, err)
		if line == "+PONG\r\n" {
			return strings.Join(lines[1+commandCount:], " ")
		}
		lines = append(lines, strings.TrimSpace(line))
	}
}

func testOneTransactionTakesItem(t *testing.T, config agent.Config) {
	address := startAgent(t, config)
	first, second := connectRaw(t, address), connectRaw(t, address)
	for range 50 {
		first.requireReplyLine("SET mailbox sword", "+OK")
		for _, connection := range []*rawConnection{first, second} {
			connection.send("MULTI\r\nGET mailbox\r\nDEL mailbox\r\nEXEC\r\nPING\r\n")
		}
		require.ElementsMatch(t, []string{"*2 $5 sword :1", "*2 $-1 :0"}, []string{first.readTransaction(2), second.readTransaction(2)})
	}
}

func testTransactionReadsOwnWrite(t *testing.T, config agent.Config) {
	address := startAgent(t, config)
	reading, writing := connectRaw(t, address), connectRaw(t, address)
	for range 50 {
		reading.send("MULTI\r\nSET shared own\r\nGET shared\r\nEXEC\r\nPING\r\n")
		for range 3 {
			writing.requireReplyLine("RKV.SETASYNC shared other", "+OK")
		}
		require.Equal(t, "*2 +OK $3 own", reading.readTransaction(2))
	}
}

func testTransactionFollowsQueuedWrite(t *testing.T, config agent.Config) {
	address := startAgent(t, config)
	taking, writing := connectRaw(t, address), connectRaw(t, address)
	for index := range 50 {
		writing.requireReplyLine(fmt.Sprint("RKV.SETASYNC queued ", 100+index), "+OK")
		taking.send("MULTI\r\nGET queued\r\nDEL queued\r\nEXEC\r\nPING\r\n")
		require.Equal(t, fmt.Sprintf("*2 $3 %d :1", 100+index), taking.readTransaction(2))
	}
}

func testBlockedTransactionHoldsNoLock(t *testing.T, config agent.Config) {
	address := startAgent(t, config)
	blocked, client := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	requireReply(t, client, "OK", "SET", "{blocked}large", strings.Repeat("x", ringkv.MaxValueBytes))
	blocked.send("MULTI\r\n" + strings.Repeat("GET {blocked}large\r\n", 16) + "SET {blocked}small 1\r\nEXEC\r\n")
	require.Eventually(t, func() bool { return client.Get(t.Context(), "{blocked}small").Val() == "1" }, testTimeout, pollInterval)
	requireReply(t, client, "OK", "SET", "{blocked}small", "2")
}

func testFailedReadPreventsCommit(t *testing.T, config agent.Config) {
	config.MaxBytes = 16 << 20
	address := startAgent(t, config)
	taking := connectRaw(t, address)
	requireReply(t, connectRedis(t, redis.Options{Addr: address}), "OK", "SET", "unread", strings.Repeat("x", ringkv.MaxValueBytes))
	taking.send("MULTI\r\nMGET unread unread unread\r\nDEL unread\r\nEXEC\r\nPING\r\n")
	require.Regexp(t, `^\*2 -OVERLOADED .* -OVERLOADED `, taking.readTransaction(2))
	taking.requireReplyLine("EXISTS unread", ":1")
}

func TestTransactionTimesOutBehindEarlierWrite(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	address := startAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses()}, WriterName: "zone", WriteTimeout: 2 * time.Second})
	client, taking := connectRedis(t, redis.Options{Addr: address}), connectRaw(t, address)
	stopNodes(t, cluster)
	requireReply(t, client, "OK", "RKV.SETASYNC", "mailbox", "sword")
	taking.send("MULTI\r\nGET mailbox\r\nDEL mailbox\r\nEXEC\r\nPING\r\n")
	require.Regexp(t, `^\*2 -UNAVAILABLE .*earlier transaction or write.* -UNAVAILABLE `, taking.readTransaction(2))
	requireReply(t, client, "OK", "RKV.SETASYNC", "mailbox", "shield")
	startNodes(t, cluster)
	require.Eventually(t, func() bool { return client.Get(t.Context(), "mailbox").Val() == "shield" }, testTimeout, pollInterval)
}

func TestStalledTransactionDoesNotBlockAnotherReader(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	address := startAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses()}, WriterName: "zone", WriteTimeout: time.Second})
	connections := []*rawConnection{connectRaw(t, address), connectRaw(t, address), connectRaw(t, address), connectRaw(t, address)}
	client := connectRedis(t, redis.Options{Addr: address})
	require.Eventually(t, func() bool { return client.Exists(t.Context(), "price").Err() == nil }, testTimeout, pollInterval)
	stopNodes(t, cluster)
	for index, connection := range connections {
		connection.send(fmt.Sprintf("MULTI\r\nGET price\r\nSET player/%d 1\r\nEXEC\r\nPING\r\n", index))
	}
	for _, connection := range connections {
		require.Regexp(t, `^\*2 \$-1 -(UNAVAILABLE|UNKNOWN) `, connection.readTransaction(2))
	}
	startNodes(t, cluster)
}
