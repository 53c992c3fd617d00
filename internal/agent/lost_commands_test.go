package agent_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestMessagesSurviveLostAndRepeatedCommands(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	for name, test := range map[string]func(*testing.T, agent.Config){
		"repeated-trade":   testRepeatedTradeIsSavedOnce,
		"restart":          testRestartBlocksDeliveredAddresses,
		"skipped":          testWriteThatSkipsADeliveryIsRefused,
		"duplicate":        testDuplicateTransactionWritesNothing,
		"abandoned":        testClosedConnectionEndsNoLoss,
		"refused-command":  testRefusedCommandBlocksItsTransaction,
		"refused-exec":     testRefusedExecEndsItsTransaction,
		"closed-commands":  testClosedConnectionEndsNoSubscription,
		"open-transaction": testCloseInTransactionBlocksItsKeys,
	} {
		t.Run(name, func(t *testing.T) {
			test(t, agent.Config{Client: cluster, WriterName: name, WriteTimeout: testTimeout, StateDirectory: t.TempDir()})
		})
	}
}

func acquireValue(t *testing.T, client *redis.Client, key string) any {
	t.Helper()
	reply, err := client.Do(t.Context(), "RKV.ACQUIRE", key).Slice()
	require.NoError(t, err)
	return reply[0]
}

// closeAndWait returns once the agent has ended the connection.
func (c *rawConnection) closeAndWait() {
	c.t.Helper()
	require.NoError(c.t, c.CloseWrite())
	c.requireClosed()
}

func testRepeatedTradeIsSavedOnce(t *testing.T, config agent.Config) {
	const payer, payee = "payer/{1}", "payee/{1}x"
	running := launchAgent(t, config)
	zone := connectRedis(t, redis.Options{Addr: running.address})
	pay := func(id, balance string) error {
		return runTransaction(t, zone, []any{"SET", payer, balance}, []any{"RKV.SEND", payee, id, "10"})
	}
	require.NoError(t, pay("first", "90"))
	require.NoError(t, pay("second", "80"))
	for range 2 {
		require.Regexp(t, "^EXISTS .* has been saved", pay("first", "90"))
		require.Equal(t, "80", acquireValue(t, zone, payer))
		running.stop()
		running = launchAgent(t, config)
		zone = connectRedis(t, redis.Options{Addr: running.address})
	}
	require.NoError(t, pay("third", "70"))
	require.Eventually(t, func() bool {
		return zone.Do(t.Context(), "RKV.SCAN", "outbox/ringkv/").String() == "RKV.SCAN outbox/ringkv/: []"
	}, testTimeout, pollInterval)
	require.Len(t, zone.Do(t.Context(), "RKV.SCAN", "inbox/"+payee).Val(), 3)
	for _, guard := range zone.Do(t.Context(), "RKV.SCAN", "outbox/ringkv-sent/{1}", "KEYSONLY").Val().([]any) {
		require.Positive(t, zone.TTL(t.Context(), guard.(string)).Val())
	}
}

func testRestartBlocksDeliveredAddresses(t *testing.T, config agent.Config) {
	for index, isCrash := range []bool{true, false, true, false} {
		name, hasSharedWriter := fmt.Sprint("restart-", index), index < 2
		if config.WriterName = ""; hasSharedWriter {
			config.WriterName = name
		}
		var running *runningAgent
		connectZone := func() *redis.Client {
			running = launchAgent(t, config)
			zone := connectRedis(t, redis.Options{Addr: running.address})
			if !hasSharedWriter {
				requireReply(t, zone, "OK", "RKV.OPEN", name)
			}
			return zone
		}
		zone, gifted, idle := connectZone(), "gifted/{"+name+"}", "idle/{idle-"+name+"}"
		for _, address := range []string{gifted, idle} {
			requireReply(t, zone, "OK", "SET", address, "100")
			requireReply(t, zone, "OK", "RKV.SUBSCRIBE", address)
		}
		requireReply(t, zone, "OK", "RKV.SEND", gifted, "gift", "10")
		messages := newReceiver(t, zone)
		messages.receiveTokens(1)
		if isCrash {
			config.StateDirectory = copyStateDirectory(t, config.StateDirectory)
		}
		// The block outlasts a run in which no client acquires the address.
		for range 2 {
			running.stop()
			zone = connectZone()
			requireErrorCode(t, zone, "UNSUBSCRIBED", "RKV.RECEIVE", messages.cursor)
			requireErrorCode(t, zone, "NOTOWNER", "SET", gifted, "110")
			requireErrorCode(t, zone, "NOTOWNER", "SET", gifted+"/gold", "110")
			requireReply(t, zone, "OK", "SET", idle, "100")
		}
		require.Equal(t, "100", acquireValue(t, zone, gifted))
		requireReply(t, zone, "OK", "RKV.SUBSCRIBE", gifted)
		token := newReceiver(t, zone).requireMessage(gifted, "gift", "10")
		// A pipeline of go-redis would use another connection.
		barrier := zone.Do(t.Context(), "RKV.BARRIER").Val()
		for _, command := range [][]any{{"MULTI"}, {"SET", gifted, "110"}, {"RKV.ACK", gifted, token}, {"RKV.AFTER", barrier}, {"EXEC"}} {
			require.NoError(t, zone.Do(t.Context(), command...).Err())
		}
		require.Eventually(t, func() bool { return len(newReceiver(t, zone).receiveMessages()) == 0 }, testTimeout, pollInterval)
		require.Equal(t, "110", acquireValue(t, zone, gifted))
		running.stop()
		// The delivery no longer blocks the tag.
		zone = connectZone()
		requireReply(t, zone, "OK", "SET", gifted+"/gold", "110")
		requireReply(t, zone, "OK", "SET", gifted, "110")
		running.stop()
	}
}

func testWriteThatSkipsADeliveryIsRefused(t *testing.T, config agent.Config) {
	const address, gold = "player/{skipped}", "player/{skipped}/gold"
	agentAddress := startAgent(t, config)
	zone := connectOwner(t, agentAddress, address)
	requireReply(t, zone, "OK", "SET", address, "0")
	for id := range 3 {
		requireReply(t, zone, "OK", "RKV.SEND", address, id, "")
	}
	messages := newReceiver(t, zone)
	acknowledge := func(id any) error {
		return runTransaction(t, zone, []any{"MSET", address, "applied", gold, "applied"}, []any{"RKV.ACK", address, id})
	}
	ids := messages.receiveTokens(3)
	requireRefusals := func(keys ...string) {
		for _, key := range keys {
			for _, command := range [][]any{{"SET", key, "applied"}, {"RKV.SETASYNC", key, "applied"}, {"MSET", key, "applied"}, {"INCR", key}, {"DEL", key}, {"RKV.RELEASE", key, "applied"}} {
				requireErrorCode(t, zone, "NOTOWNER", command...)
			}
		}
	}
	for _, endSubscription := range []func() error{
		func() error { return zone.Do(t.Context(), "RKV.SUBSCRIBE", address).Err() },
		func() error { return acknowledge(ids[1]) },
	} {
		requireRefusals(address, gold)
		require.Regexp(t, "^NOTOWNER ", endSubscription())
		requireRefusals(address, gold)
		require.Nil(t, acquireValue(t, zone, gold))
		requireReply(t, zone, 0, "DEL", gold)
		require.Equal(t, "0", acquireValue(t, zone, address))
		requireReply(t, zone, "OK", "RKV.SUBSCRIBE", address)
		ids = messages.receiveTokens(3)
	}
	// A client may apply a delivered message after an acquisition. A refusal leaves the subscription, and a close changes nothing.
	acquireValue(t, zone, address)
	for _, id := range ids {
		requireRefusals(address, gold)
		connectRaw(t, agentAddress).closeAndWait()
		require.NoError(t, acknowledge(id))
	}
	requireReply(t, zone, "OK", "SET", address, "applied")
}

// A pool's connection that has once written a key may get the retry of a transaction, with other values.
func testDuplicateTransactionWritesNothing(t *testing.T, config agent.Config) {
	const player, friend = "player/{duplicate}", "friend/{duplicate-friend}"
	address := launchAgent(t, config).address
	first, second := connectRedis(t, redis.Options{Addr: address}), connectRaw(t, address)
	second.requireReplyLine("SET "+player+" 100", "+OK")
	require.NoError(t, runTransaction(t, first, []any{"SET", player, 90}, []any{"RKV.SEND", friend, "order", "10"}))
	second.send("MULTI\r\nSET " + player + " 80\r\nRKV.SEND " + friend + " order 10\r\nRKV.AFTER " + second.getBarrier() + "\r\nEXEC\r\n")
	second.requireLines("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "-EXISTS")
	require.Equal(t, "90", acquireValue(t, first, player))
}

func testClosedConnectionEndsNoLoss(t *testing.T, config agent.Config) {
	const key = "player/{abandoned}"
	address := startAgent(t, config)
	zone := connectRedis(t, redis.Options{Addr: address})
	requireReply(t, zone, "OK", "SET", key, "stale")
	other := openWriter(t, config.Client, "other")
	_, err := other.Acquire(t.Context(), key, ringkv.Force())
	require.NoError(t, err)
	_, err = other.Release(t.Context(), key, []byte("saved"))
	require.NoError(t, err)
	for _, command := range []string{"RKV.ACQUIRE", "RKV.MACQUIRE"} {
		closed := connectRaw(t, address)
		// Only the close ends the wait of RKV.RECEIVE.
		closed.send("RKV.RECEIVE 0 BLOCK 0\r\n" + command + " " + key + "\r\n")
		require.NoError(t, closed.CloseWrite())
		closed.requireLines("*2", "$", "", "*0", "-ERR an acquisition needs an open connection")
		requireErrorCode(t, zone, "NOTOWNER", "SET", key, "stale")
	}
	require.Equal(t, "saved", acquireValue(t, zone, key))
}

func TestCloseCancelsAnIncompleteAcquisition(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	config := ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: testTimeout}
	address := startAgent(t, agent.Config{Client: config, WriterName: "zone", WriteTimeout: testTimeout})
	zone, closed, other := connectRaw(t, address), connectRaw(t, address), openWriter(t, config, "other")
	zone.requireReplyLine("SET player stale", "+OK")
	_, err := other.Acquire(t.Context(), "player", ringkv.Force())
	require.NoError(t, err)
	_, err = other.Release(t.Context(), "player", []byte("saved"))
	require.NoError(t, err)
	require.NoError(t, cluster.StopNode(1))
	require.NoError(t, cluster.StopNode(2))
	// The agent outputs the first reply once it waits for the second.
	closed.requireReplyLine("PING\r\nRKV.ACQUIRE player", "+PONG")
	require.NoError(t, closed.Close())
	zone.requireReplyLine("PING\r\nSET player stale", "+PONG")
	require.NoError(t, cluster.StartNode(1))
	require.NoError(t, cluster.StartNode(2))
	zone.requireLines("-NOTOWNER")
}

func testRefusedCommandBlocksItsTransaction(t *testing.T, config agent.Config) {
	const payer = "payer/{refused}"
	zone, tooLarge := connectRedis(t, redis.Options{Addr: startAgent(t, config)}), strings.Repeat("x", ringkv.MaxValueBytes+1)
	payment, message := []any{"SET", payer, "90"}, []any{"RKV.SEND", "payee/{refused}", "1", "10"}
	for index, commands := range [][][]any{
		{{"SET", payer, tooLarge}, message}, {{"MSET", "other/{refused}", tooLarge, payer, "90"}, message}, {{"SET", payer}, message}, {{"DECR", payer}, message},
		{payment, {"RKV.SEND", "payee/{refused}", "1", tooLarge}}, {payment, message[:3]}, {payment, {"RKV.ACK"}}, {payment, append([]any{"RKV.CALL"}, message[1:]...)},
	} {
		acquireValue(t, zone, payer)
		require.Error(t, runTransaction(t, zone, commands...), index)
		require.Regexp(t, "^NOTOWNER ", zone.Do(t.Context(), payment...).Err(), index)
	}
}

func testRefusedExecEndsItsTransaction(t *testing.T, config agent.Config) {
	connection := connectRaw(t, startAgent(t, config))
	connection.send("MULTI\r\nSET {exec} 1\r\nRKV.SEND {payee} 1 1\r\nEXEC now\r\nSET {exec} 1\r\nSET unrelated 1\r\n")
	connection.requireLines("+OK", "+QUEUED", "+QUEUED", "-ERR", "-NOTOWNER", "+OK")
}

func testCloseInTransactionBlocksItsKeys(t *testing.T, config agent.Config) {
	address := startAgent(t, config)
	broken := connectRaw(t, address)
	broken.send("MULTI\r\nSET {broken} 1\r\nRKV.SEND {payee} 1 1\r\n")
	broken.requireLines("+OK", "+QUEUED", "+QUEUED")
	broken.closeAndWait()
	connectRaw(t, address).requireReplyLine("SET {broken} 1", "-NOTOWNER")
}

func testClosedConnectionEndsNoSubscription(t *testing.T, config agent.Config) {
	// An acquisition outdates the barrier. After a SET, the transaction passes that check, and its commit is superseded.
	checkLateTransaction(t, config, "acquired", []any{"RKV.ACQUIRE", "player/{acquired}"}, "-CONFLICT")
	config.WriterName += "-written"
	checkLateTransaction(t, config, "written", []any{"SET", "player/{written}", "0"}, "-ERR another connection")
}

// checkLateTransaction expects refusal for a closed connection's transaction of player/{tag}, which another connection's command overtakes.
func checkLateTransaction(t *testing.T, config agent.Config, tag string, command []any, refusal string) {
	address, callee := "player/{"+tag+"}", "callee/{"+tag+"}"
	agentAddress := startAgent(t, config)
	zone, closed := connectOwner(t, agentAddress, address), connectRaw(t, agentAddress)
	requireReply(t, zone, "OK", "SET", callee, "")
	barrier := closed.getBarrier()
	// RKV.RECEIVE waits for the call, so the later commands run only after its acknowledgement.
	closed.send("RKV.CALL " + callee + " 1 x\r\nRKV.RECEIVE 0\r\nRKV.UNSUBSCRIBE " + address + "\r\nMULTI\r\nSET " + address + " 1\r\nRKV.SEND {payee} late 1\r\nRKV.AFTER " + barrier + "\r\nEXEC\r\n")
	require.NoError(t, closed.CloseWrite())
	require.NoError(t, zone.Do(t.Context(), command...).Err())
	requireReply(t, zone, "OK", "RKV.SUBSCRIBE", address)
	requireReply(t, zone, "OK", "RKV.SUBSCRIBE", callee)
	messages := newReceiver(t, zone)
	require.NoError(t, runTransaction(t, zone, []any{"SET", callee, ""}, []any{"RKV.ACK", callee, messages.receiveTokens(1)[0], "done"}))
	closed.requireLines("$4", "done", "*2", "$", "", "*0", "-ERR another connection", "+OK", "+QUEUED", "+QUEUED", "+QUEUED", refusal)
	requireReply(t, zone, "OK", "RKV.SEND", address, "gift", "")
	token := messages.requireMessage(address, "gift", "")
	require.NoError(t, runTransaction(t, zone, []any{"SET", address, "1"}, []any{"RKV.ACK", address, token}))
}
