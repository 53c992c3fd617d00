package agent_test

import (
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/agent"
)

// connectOwner returns a connection that owns address and has subscribed to it.
func connectOwner(t *testing.T, agentAddress, address string) *redis.Client {
	client := connectRedis(t, redis.Options{Addr: agentAddress})
	requireReply(t, client, "OK", "SET", address, "0")
	requireReply(t, client, "OK", "RKV.SUBSCRIBE", address)
	return client
}

func runTransaction(t *testing.T, client *redis.Client, commands ...[]any) error {
	transaction := client.TxPipeline()
	for _, command := range commands {
		transaction.Do(t.Context(), command...)
	}
	_, err := transaction.Exec(t.Context())
	return err
}

func testGift(t *testing.T, config agent.Config) {
	const bob = "player/{bob}"
	zoneAddress := startAgent(t, config)
	config.WriterName = ""
	shop := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	requireReply(t, shop, "OK", "RKV.SEND", bob, "order/1", "10 gold", "DEDUPLICATE", 3_600_000, "EX", 3600, "MAXKEYS", 1)
	requireReply(t, shop, "OK", "RKV.SEND", bob, "order/1", "a duplicate")
	requireErrorCode(t, shop, "OVERLOADED", "RKV.SEND", bob, "order/2", "refused", "MAXKEYS", 1)
	zone, gift := connectOwner(t, zoneAddress, bob), []any{[]any{bob, "order/1", "10 gold"}}
	requireReply(t, zone, gift, "RKV.RECEIVE", "BLOCK", 0)
	requireReply(t, zone, []any{}, "RKV.RECEIVE", "BLOCK", 1)

	// This is the recovery from a lost reply.
	require.NoError(t, zone.Do(t.Context(), "RKV.ACQUIRE", bob).Err())
	requireReply(t, zone, "OK", "RKV.SUBSCRIBE", bob)
	requireReply(t, zone, gift, "RKV.RECEIVE", "BLOCK", 0)
	require.NoError(t, runTransaction(t, zone, []any{"SET", bob, "10"}, []any{"RKV.ACK", bob, "order/1", "thanks"}))
	requireReply(t, shop, "thanks", "RKV.CALL", bob, "order/1", "10 gold")
	require.Error(t, runTransaction(t, zone, []any{"SET", bob, "20"}, []any{"RKV.ACK", bob, "order/1"}))
	requireReply(t, zone, "10", "GET", bob)
	requireReply(t, zone, []any{}, "RKV.RECEIVE")
}

func testTrade(t *testing.T, config agent.Config) {
	const buyer, seller = "player/{buyer}", "player/{seller}"
	buyerZone := connectOwner(t, startAgent(t, config), buyer)
	config.WriterName = "other zone"
	sellerZone := connectOwner(t, startAgent(t, config), seller)
	receiveID := func(zone *redis.Client, expectedBody string) any {
		messages, err := zone.Do(t.Context(), "RKV.RECEIVE", "BLOCK", 0).Slice()
		require.NoError(t, err)
		require.Len(t, messages, 1)
		require.Equal(t, expectedBody, messages[0].([]any)[2])
		return messages[0].([]any)[1]
	}
	require.NoError(t, runTransaction(t, buyerZone, []any{"SET", buyer, "paid"}, []any{"RKV.SEND", seller, "*", "30 gold"}))
	require.NoError(t, runTransaction(t, sellerZone,
		[]any{"GET", seller}, []any{"SET", seller, "sold"}, []any{"RKV.ACK", seller, receiveID(sellerZone, "30 gold")}, []any{"RKV.SEND", buyer, "*", "sword"}))
	require.NoError(t, runTransaction(t, buyerZone, []any{"SET", buyer, "armed"}, []any{"RKV.ACK", buyer, receiveID(buyerZone, "sword")}))
	require.Eventually(t, func() bool {
		keys, err := buyerZone.Do(t.Context(), "RKV.SCAN", "outbox/").Slice()
		return err == nil && len(keys) == 0
	}, testTimeout, pollInterval)
	requireReply(t, buyerZone, "OK", "RKV.UNSUBSCRIBE", buyer)
}

// A zone that has applied a message in its memory must not save that state without the acknowledgement, whoever has refused the commit.
func testFailedAcknowledgementBlocksItsKeys(t *testing.T, config agent.Config) {
	const address = "player/{blocked}"
	zone := connectOwner(t, startAgent(t, config), address)
	for _, refused := range [][]any{{"RKV.ACK", address, "unknown"}, {"SET", "other tag", "1"}, {"SET", "unowned/{blocked}", "1"}, {"SET", address, "1", "EX", "never"}} {
		require.Error(t, runTransaction(t, zone, refused, []any{"SET", address, "1"}, []any{"RKV.SEND", "player/{payee}", "*", "gold"}), "%v", refused)
		for _, command := range [][]any{{"INCR", address}, {"SET", address, "1"}} {
			requireErrorCode(t, zone, "NOTOWNER", command...)
		}
		require.Equal(t, "0", zone.Do(t.Context(), "RKV.ACQUIRE", address).Val().([]any)[0])
		requireReply(t, zone, "OK", "SET", address, "0")
	}
	require.Error(t, runTransaction(t, zone, []any{"SET", "{blocked}/gold", "1"}, []any{"RKV.ACK", address, "unknown"}))
	requireErrorCode(t, zone, "NOTOWNER", "SET", address, "1")
}

func testClosedReceiverTakesNoMessage(t *testing.T, config agent.Config) {
	const address = "player/{waiting}"
	agentAddress := startAgent(t, config)
	zone, closed := connectOwner(t, agentAddress, address), connectRaw(t, agentAddress)
	closed.requireReplyLine("PING\r\nRKV.RECEIVE BLOCK 0", "+PONG")
	require.NoError(t, closed.CloseWrite())
	closed.requireLines("*0")
	requireReply(t, zone, "OK", "RKV.SEND", address, "1", "")
	requireReply(t, zone, []any{[]any{address, "1", ""}}, "RKV.RECEIVE", "BLOCK", 0)
}

func testInvalidMessages(t *testing.T, config agent.Config) {
	client := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	for _, command := range [][]any{
		{"RKV.SEND", "no tag", "1", "body"}, {"RKV.SEND", "{a}", "*", "body"}, {"RKV.SEND", "{a}", "1", strings.Repeat("x", 64<<10+1)},
		{"RKV.SEND", "{a}", "1", "body", "MAXKEYS", 0}, {"RKV.CALL", "{a}", "1", "body", "EX"}, {"RKV.ACK", "{a}", "1"}, {"RKV.RECEIVE", "BLOCK"},
	} {
		requireErrorCode(t, client, "ERR", command...)
	}
	requireErrorCode(t, client, "NOTOWNER", "RKV.SUBSCRIBE", "{not acquired}")
	require.Error(t, runTransaction(t, client, []any{"SET", "{a}", "1"}, []any{"RKV.SEND", "{b}", "1", "body"}))
	requireReply(t, client, []any{}, "RKV.SCAN", "inbox/{")
}
