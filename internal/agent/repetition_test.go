package agent_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// runCommands sends commands, whose lines end with a semicolon, and returns the lines of their replies.
func (c *rawConnection) runCommands(commands string) (lines []string) {
	c.t.Helper()
	c.send(strings.ReplaceAll(commands, "; ", "\r\n") + "\r\nECHO end\r\n")
	for {
		line, err := c.reader.ReadString('\n')
		if require.NoError(c.t, err); line == "end\r\n" {
			return lines[:len(lines)-1]
		}
		lines = append(lines, strings.TrimSuffix(line, "\r\n"))
	}
}

// requireLastLine is runCommands with a check of the start of the last line.
func (c *rawConnection) requireLastLine(commands, prefix string) {
	c.t.Helper()
	lines := c.runCommands(commands)
	require.Regexp(c.t, "^\\"+prefix, lines[len(lines)-1], commands)
}

func (c *rawConnection) getBarrier() string { return c.runCommands("RKV.BARRIER")[1] }

// formatTrade returns a transaction that sets key to gold, and sends a message with that ID.
func formatTrade(key string, gold int, barrier string) string {
	return fmt.Sprintf("MULTI; SET %s %d; RKV.SEND {payee} %[2]d 10; RKV.AFTER %s; EXEC", key, gold, barrier)
}

func TestTransactionBehindAnyUnprovenWriteIsRefused(t *testing.T) {
	t.Parallel()
	address := startAgent(t, newZoneConfig(t))
	source, other, zone := connectRaw(t, address), connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	mark := source.getMark()
	for index, save := range []string{
		"set K 100", "SET K 100 KEEPTTL", "SETNX K 100", "SETEX K 1000 100", "PSETEX K 1000000 100", "RKV.SET K 100 NX", "MSET K/other 1 K 100", "RKV.SETASYNC K 100; GET K",
		"DEL other K", "UNLINK K", "GETDEL K", "DELIFEQ K 100", "RKV.DEL K XX", "INCR K", "DECRBY K 1", "EXPIRE K 1000", "PERSIST K", "RKV.CAS K 1.1 100", "RKV.RELEASE K 100",
		"MULTI; SET K 100; EXEC", "MULTI; GET K; DEL K; EXEC", "MULTI; SET K 100; UNKNOWN; EXEC",
	} {
		key := fmt.Sprintf("{%d}", index)
		save = strings.ReplaceAll(save, " K", " "+key)
		save = strings.ReplaceAll(save, key+"EEPTTL", "KEEPTTL")
		pipeline := save + "; RKV.BARRIER; " + formatTrade(key, 90, source.getBarrier())
		source.requireLastLine(pipeline, "-CONFLICT")
		source.requireReplyLine("SET "+key+" 90", "-NOTOWNER")
		connectRaw(t, address).requireLastLine(pipeline, "-UNKNOWN")

		// Another connection's barrier follows the write, but proves no read of its reply.
		acquireValue(t, zone, key)
		source.requireLastLine(formatTrade(key, 90, other.getBarrier()), "-UNKNOWN")
		require.NotEqual(t, "90", acquireValue(t, zone, key))
		source.requireLastLine(formatTrade(key, 90, source.getBarrier()), "+OK")
	}
	// The repeated RKV.SETASYNC may fail after its reply, and the agent's stop returns a failure that no flush has reported.
	source.requireLastLine("RKV.FLUSH "+mark, "-NOTOWNER")
}

func TestBarrierServesPipelinedTransactionsBesideOtherCommands(t *testing.T) {
	t.Parallel()
	address := startAgent(t, newZoneConfig(t))
	source, other := connectRaw(t, address), connectRaw(t, address)
	source.requireReplyLine("SET {payer} 100", "+OK")
	barrier := source.getBarrier()
	trades := formatTrade("{payer}", 90, barrier) + "; SET {payer}/position 1; GET {payer}; MULTI; DEL {payer}; DISCARD; " + formatTrade("{payer}", 80, barrier)
	source.requireLastLine(trades, "+OK")
	// A transaction without mail ignores its barrier.
	source.requireLastLine("MULTI; SET {payer}/position 2; RKV.AFTER "+barrier+"; EXEC", "+OK")
	source.requireLastLine("MULTI; RKV.AFTER "+barrier+"; EXEC", "+OK")
	other.requireLastLine(formatTrade("{payer}", 90, other.getBarrier()), "-EXISTS")
	require.Equal(t, "80", acquireValue(t, connectRedis(t, redis.Options{Addr: address}), "{payer}"))
	other.requireReplyLine("SET {payer} 100", "+OK")
}

func TestTransactionWithoutAValidBarrierBlocksItsKeys(t *testing.T) {
	t.Parallel()
	config := newZoneConfig(t)
	running := launchAgent(t, config)
	earlier := connectRaw(t, running.address).getBarrier()
	running.stop()
	address := startAgent(t, config)
	source := connectRaw(t, address)
	requireRefusal := func(key, commands, prefix string) {
		source.requireLastLine(commands, prefix)
		source.requireReplyLine("SET "+key+" 90", "-NOTOWNER")
	}
	requireRefusal("{missing}", "MULTI; SET {missing} 90; RKV.SEND {payee} 1 10; EXEC", "-ERR .* needs RKV.AFTER")
	requireRefusal("{malformed}", formatTrade("{malformed}", 90, "1-2"), "-EXECABORT")
	requireRefusal("{earlier}", formatTrade("{earlier}", 90, earlier), "-UNKNOWN")

	barrier := source.getBarrier()
	acquireValue(t, connectRedis(t, redis.Options{Addr: address}), "{acquired}")
	requireRefusal("{acquired}", formatTrade("{acquired}", 90, barrier), "-CONFLICT .* acquired")

	source.send(fmt.Sprintf("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$%d\r\n%s\r\n", ringkv.MaxValueBytes+1, strings.Repeat("x", ringkv.MaxValueBytes+1)))
	source.requireLines("-ERR")
	requireRefusal("{unread}", formatTrade("{unread}", 90, barrier), "-CONFLICT .* unread")
}

func TestConcurrentRepetitionsUndoNoTransaction(t *testing.T) {
	t.Parallel()
	const playerCount = 24
	address := startAgent(t, newZoneConfig(t))
	var group sync.WaitGroup
	isConfirmed := make([]bool, playerCount)
	for index := range playerCount {
		original, repetition, key := connectRaw(t, address), connectRaw(t, address), fmt.Sprintf("{%d}", index)
		commands := formatTrade(key, 90, original.getBarrier())
		if index%3 == 0 {
			commands = "SET " + key + " 100; " + commands
		}
		runOriginal := func() { isConfirmed[index] = slices.Contains(original.runCommands(commands), "*3") }
		if index%3 == 1 {
			// A concurrent repetition may block the key first, so only these trades must succeed.
			runOriginal()
			require.True(t, isConfirmed[index], key)
		} else {
			group.Go(runOriginal)
		}
		group.Go(func() { repetition.runCommands(commands) })
	}
	group.Wait()
	source, zone := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	for index := range playerCount {
		key := fmt.Sprintf("{%d}", index)
		require.Equal(t, isConfirmed[index], acquireValue(t, zone, key) == "90", key)
		source.requireLastLine(formatTrade(key, 90, source.getBarrier()), map[bool]string{true: "-EXISTS", false: "+OK"}[isConfirmed[index]])
		require.Equal(t, "90", acquireValue(t, zone, key))
		require.Equal(t, 1, countSentMessages(t, zone, key), key)
	}
}

func TestRepeatedTransactionSavesNoEffectOfADroppedOne(t *testing.T) {
	t.Parallel()
	address := startAgent(t, newZoneConfig(t))
	source, zone := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	source.requireReplyLine("SET {payer} 100", "+OK")
	barrier := source.getBarrier()
	// The agent has only the start of the first trade when the client repeats the second.
	source.requireReplyLine("MULTI", "+OK")
	source.requireReplyLine("SET {payer} 90", "+QUEUED")
	connectRaw(t, address).requireLastLine(formatTrade("{payer}", 80, barrier), "-UNKNOWN .* subscribe again")
	require.Equal(t, "100", acquireValue(t, zone, "{payer}"))
}

func TestAcquisitionThatOvertakesAWaitingTransactionRefusesIt(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	address := startAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: testTimeout}, WriterName: "zone", WriteTimeout: testTimeout})
	source, zone := connectRaw(t, address), connectRedis(t, redis.Options{Addr: address})
	source.requireReplyLine("SET {payer} 100", "+OK")
	// A transaction with a read waits for the earlier replies after the first check of its barrier. The acquisition comes before or during that wait.
	source.send("RKV.CALL {callee} 1 x\r\nMULTI\r\nGET {payer}\r\nSET {payer} 80\r\nRKV.SEND {payee} 1 10\r\nRKV.AFTER " + source.getBarrier() + "\r\nEXEC\r\n")
	requireReply(t, zone, "OK", "SET", "{callee}", "0")
	requireReply(t, zone, "OK", "RKV.SUBSCRIBE", "{callee}")
	token := newReceiver(t, zone).receiveTokens(1)[0]
	require.Equal(t, "100", acquireValue(t, zone, "{payer}"))
	require.NoError(t, runTransaction(t, zone, []any{"SET", "{callee}", "1"}, []any{"RKV.ACK", "{callee}", token}))
	source.requireLastLine("", "-CONFLICT .* acquired")
	require.Equal(t, "100", acquireValue(t, zone, "{payer}"))
	source.requireReplyLine("SET {payer} 100", "+OK")
}

// countSentMessages counts the messages of the saved transactions of a key that is its own tag.
func countSentMessages(t *testing.T, zone *redis.Client, key string) int {
	guards, err := zone.Do(t.Context(), "RKV.SCAN", "outbox/ringkv-sent/"+key, "LIMIT", 10_000, "KEYSONLY").Slice()
	require.NoError(t, err)
	return len(guards)
}

func TestRepeatedTransactionIsUnknownOnAConnectionWithoutAWriter(t *testing.T) {
	t.Parallel()
	config := newZoneConfig(t)
	config.WriterName = ""
	address := startAgent(t, config)
	source := connectRaw(t, address)
	source.requireReplyLine("RKV.OPEN zone", "+OK")
	barrier := source.getBarrier()
	trade := formatTrade("{payer}", 90, barrier)
	source.requireLastLine(trade, "+OK")
	connectRaw(t, address).requireLastLine(trade, "-UNKNOWN")
	// The first connection of another agent has the ID of source.
	connectRaw(t, startAgent(t, config)).requireLastLine(trade, "-UNKNOWN")
	// A transaction on the barrier's connection is no repetition.
	connectRaw(t, address).requireReplyLine("RKV.OPEN zone", "+OK")
	source.requireLastLine(formatTrade("{payer}", 80, barrier), "-FENCED")
}
