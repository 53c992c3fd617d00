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

// connectOwner returns a connection that owns address and has subscribed to it.
func connectOwner(t *testing.T, agentAddress, address string) *redis.Client {
	client := connectRedis(t, redis.Options{Addr: agentAddress})
	requireReply(t, client, "OK", "SET", address, "0")
	requireReply(t, client, "OK", "RKV.SUBSCRIBE", address)
	return client
}

// receiver keeps the cursor of RKV.RECEIVE.
type receiver struct {
	t      *testing.T
	client *redis.Client
	cursor any
}

func newReceiver(t *testing.T, client *redis.Client) *receiver { return &receiver{t, client, 0} }

func (r *receiver) receiveMessages(options ...any) []any {
	r.t.Helper()
	reply, err := r.client.Do(r.t.Context(), append([]any{"RKV.RECEIVE", r.cursor}, options...)...).Slice()
	require.NoError(r.t, err)
	r.cursor = reply[0]
	return reply[1].([]any)
}

// receiveTokens waits for count messages.
func (r *receiver) receiveTokens(count int) (tokens []any) {
	r.t.Helper()
	for len(tokens) < count {
		for _, message := range r.receiveMessages("BLOCK", 0) {
			tokens = append(tokens, message.([]any)[1])
		}
	}
	require.Len(r.t, tokens, count)
	return tokens
}

// receiveIDs is receiveTokens for the senders' IDs.
func (r *receiver) receiveIDs(count int) (ids []any) {
	r.t.Helper()
	for _, token := range r.receiveTokens(count) {
		id, _, _ := strings.Cut(token.(string), "@")
		ids = append(ids, id)
	}
	return ids
}

// requireMessage waits for one message, and returns its token.
func (r *receiver) requireMessage(address, id, body string) (token any) {
	r.t.Helper()
	messages := r.receiveMessages("BLOCK", 0)
	token = messages[0].([]any)[1]
	require.Equal(r.t, []any{[]any{address, token, body}}, messages)
	require.Regexp(r.t, "^"+id+`@\d+$`, token)
	return token
}

// runTransaction adds a new barrier to commands.
func runTransaction(t *testing.T, client *redis.Client, commands ...[]any) error {
	connection := client.Conn()
	defer connection.Close()
	barrier, err := connection.Do(t.Context(), "RKV.BARRIER").Result()
	if err != nil {
		return err
	}
	transaction := connection.TxPipeline()
	for _, command := range commands {
		transaction.Do(t.Context(), command...)
	}
	transaction.Do(t.Context(), "RKV.AFTER", barrier)
	_, err = transaction.Exec(t.Context())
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
	zone := connectOwner(t, zoneAddress, bob)
	messages := newReceiver(t, zone)
	token := messages.requireMessage(bob, "order/1", "10 gold")
	require.Empty(t, messages.receiveMessages("BLOCK", 1))

	require.NoError(t, zone.Do(t.Context(), "RKV.ACQUIRE", bob).Err())
	requireReply(t, zone, "OK", "RKV.SUBSCRIBE", bob)
	require.Equal(t, token, messages.requireMessage(bob, "order/1", "10 gold"))
	require.NoError(t, runTransaction(t, zone, []any{"SET", bob, "10"}, []any{"RKV.ACK", bob, token, "thanks"}))
	requireReply(t, shop, "thanks", "RKV.CALL", bob, "order/1", "10 gold")
	require.Error(t, runTransaction(t, zone, []any{"SET", bob, "20"}, []any{"RKV.ACK", bob, token}))
	requireReply(t, zone, "10", "GET", bob)
	require.Empty(t, messages.receiveMessages())
}

func testTrade(t *testing.T, config agent.Config) {
	const buyer, seller = "player/{buyer}", "player/{seller}"
	buyerZone := connectOwner(t, startAgent(t, config), buyer)
	config.WriterName = "other zone"
	sellerZone := connectOwner(t, startAgent(t, config), seller)
	receiveID := func(zone *redis.Client, expectedBody string) any {
		messages := newReceiver(t, zone).receiveMessages("BLOCK", 0)
		require.Len(t, messages, 1)
		require.Equal(t, expectedBody, messages[0].([]any)[2])
		return messages[0].([]any)[1]
	}
	require.NoError(t, runTransaction(t, buyerZone, []any{"SET", buyer, "paid"}, []any{"RKV.SEND", seller, "offer", "30 gold"}))
	require.NoError(t, runTransaction(t, sellerZone,
		[]any{"GET", seller}, []any{"SET", seller, "sold"}, []any{"RKV.ACK", seller, receiveID(sellerZone, "30 gold")}, []any{"RKV.SEND", buyer, "answer", "sword"}))
	require.NoError(t, runTransaction(t, buyerZone, []any{"SET", buyer, "armed"}, []any{"RKV.ACK", buyer, receiveID(buyerZone, "sword")}))
	require.Eventually(t, func() bool {
		keys, err := buyerZone.Do(t.Context(), "RKV.SCAN", "outbox/ringkv/").Slice()
		return err == nil && len(keys) == 0
	}, testTimeout, pollInterval)
	requireReply(t, buyerZone, "OK", "RKV.UNSUBSCRIBE", buyer)
}

// A zone that has applied a message in its memory must not save that state without the acknowledgement, whoever has refused the commit.
func testFailedAcknowledgementBlocksItsKeys(t *testing.T, config agent.Config) {
	const address = "player/{blocked}"
	zone := connectOwner(t, startAgent(t, config), address)
	for _, refused := range [][]any{{"RKV.ACK", address, "unknown@1"}, {"RKV.ACK", address, "no token"}, {"SET", "other tag", "1"}, {"SET", "unowned/{blocked}", "1"}, {"SET", address, "1", "EX", "never"}} {
		require.Error(t, runTransaction(t, zone, refused, []any{"SET", address, "1"}, []any{"RKV.SEND", "player/{payee}", "payment", "gold"}), "%v", refused)
		for _, command := range [][]any{{"INCR", address}, {"SET", address, "1"}} {
			requireErrorCode(t, zone, "NOTOWNER", command...)
		}
		require.Equal(t, "0", zone.Do(t.Context(), "RKV.ACQUIRE", address).Val().([]any)[0])
		requireReply(t, zone, "OK", "SET", address, "0")
	}
	require.Error(t, runTransaction(t, zone, []any{"SET", "{blocked}/gold", "1"}, []any{"RKV.ACK", address, "unknown"}))
	requireErrorCode(t, zone, "NOTOWNER", "SET", address, "1")
}

// A reply to RKV.RECEIVE may be lost, or go to a connection that its client has closed.
func testClosedReceiverTakesNoMessage(t *testing.T, config agent.Config) {
	const address = "player/{waiting}"
	agentAddress := startAgent(t, config)
	zone, closed := connectOwner(t, agentAddress, address), connectRaw(t, agentAddress)
	messages := newReceiver(t, zone)
	require.Empty(t, messages.receiveMessages())
	closed.requireReplyLine(fmt.Sprintf("PING\r\nRKV.RECEIVE %s BLOCK 0", messages.cursor), "+PONG")
	require.NoError(t, closed.CloseWrite())
	closed.requireLines("*2", "$", "", "*0")
	requireReply(t, zone, "OK", "RKV.SEND", address, "1", "")
	connectRaw(t, agentAddress).requireReplyLine(fmt.Sprintf("RKV.RECEIVE %s BLOCK 0", messages.cursor), "*2")
	messages.requireMessage(address, "1", "")
	require.Empty(t, messages.receiveMessages())
}

func testInvalidMessages(t *testing.T, config agent.Config) {
	client := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	for _, command := range [][]any{
		{"RKV.SEND", "no tag", "1", "body"}, {"RKV.SEND", "{a}", "*", "body"}, {"RKV.SEND", "{a}", "1", strings.Repeat("x", 64<<10+1)},
		{"RKV.SEND", "{a}", "1", "body", "MAXKEYS", 0}, {"RKV.CALL", "{a}", "1", "body", "EX"}, {"RKV.ACK", "{a}", "1"},
		{"RKV.RECEIVE"}, {"RKV.RECEIVE", "BLOCK"}, {"RKV.RECEIVE", "BLOCK", 1}, {"RKV.RECEIVE", 1}, {"RKV.RECEIVE", 0, "BLOCK"},
	} {
		requireErrorCode(t, client, "ERR", command...)
	}
	requireErrorCode(t, client, "NOTOWNER", "RKV.SUBSCRIBE", "{not acquired}")
	for _, options := range [][]any{{"*", "body"}, {"", "body"}, {"1", "body", "EX", 1}, {"1", "body", "DEDUPLICATE", 0}, {"twice", "body"}} {
		require.NoError(t, client.Do(t.Context(), "RKV.ACQUIRE", "{a}").Err())
		require.Error(t, runTransaction(t, client, []any{"SET", "{a}", "1"}, []any{"RKV.SEND", "{b}", "twice", ""}, append([]any{"RKV.SEND", "{b}"}, options...)))
	}
	requireReply(t, client, []any{}, "RKV.SCAN", "inbox/{")
}

func TestAckOfAnExpiredMessageLeavesANewOneWithItsID(t *testing.T) {
	t.Parallel()
	const bob = "player/{bob}"
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	zone := connectOwner(t, startAgent(t, agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout, StateDirectory: t.TempDir()}), bob)
	messages := newReceiver(t, zone)
	var tokens []any
	sendAndReceive := func(body string, options ...any) (isReceived bool) {
		requireReply(t, zone, "OK", append([]any{"RKV.SEND", bob, "daily", body}, options...)...)
		for _, message := range messages.receiveMessages("BLOCK", 100) {
			tokens, isReceived = append(tokens, message.([]any)[1]), true
		}
		return isReceived
	}
	// The first message may expire before its delivery, and the second is a duplicate until the first has expired.
	for !sendAndReceive("potion", "PX", 200) {
	}
	for !sendAndReceive("sword") {
	}
	require.ErrorContains(t, runTransaction(t, zone, []any{"SET", bob, "potion"}, []any{"RKV.ACK", bob, tokens[0]}), "has expired")
	require.NoError(t, zone.Do(t.Context(), "RKV.ACQUIRE", bob).Err())
	requireReply(t, zone, "OK", "RKV.SUBSCRIBE", bob)
	token := messages.requireMessage(bob, "daily", "sword")
	require.NoError(t, runTransaction(t, zone, []any{"SET", bob, "sword"}, []any{"RKV.ACK", bob, token}))
}
