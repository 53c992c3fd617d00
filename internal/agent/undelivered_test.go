package agent_test

import (
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// This file tests the commands that act on a value or a message that their client has not got.

func startZoneAgent(t *testing.T) (zone *redis.Client, cluster ringkv.Config) {
	cluster = ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	address := startAgent(t, agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout, StateDirectory: t.TempDir()})
	return connectRedis(t, redis.Options{Addr: address}), cluster
}

func TestListingWithoutValuesEndsNoBlock(t *testing.T) {
	t.Parallel()
	const address = "player/{bob}"
	zone, cluster := startZoneAgent(t)
	requireReply(t, zone, "OK", "SET", address, "0")
	blockAddress := func() {
		require.Error(t, runTransaction(t, zone, []any{"SET", address, "1"}, []any{"RKV.ACK", address, "unknown"}))
	}
	requireBlockUntilAcquisition := func() {
		requireErrorCode(t, zone, "NOTOWNER", "SET", address, "1")
		require.Equal(t, "0", zone.Do(t.Context(), "RKV.ACQUIRE", address).Val().([]any)[0])
		requireReply(t, zone, "OK", "SET", address, "0")
	}
	blockAddress()
	requireReply(t, zone, []any{"0", []any{address}}, "RKV.OWNED", 0, "MATCH", "player/*")
	requireBlockUntilAcquisition()

	blockAddress()
	neighbor := openWriter(t, cluster, "neighbor")
	_, err := neighbor.Acquire(t.Context(), address, ringkv.Force())
	require.NoError(t, err)
	requireReply(t, zone, []any{address}, "RKV.ADOPT", neighbor.Name(), neighbor.Epoch())
	requireBlockUntilAcquisition()
}

func TestListingWithoutValuesEndsNoLoss(t *testing.T) {
	t.Parallel()
	zone, cluster := startZoneAgent(t)
	requireReply(t, zone, "OK", "SET", "key", "old")
	neighbor := openWriter(t, cluster, "neighbor")
	_, err := neighbor.Acquire(t.Context(), "key", ringkv.Force())
	require.NoError(t, err)
	_, err = neighbor.Put(t.Context(), "key", []byte("new"))
	require.NoError(t, err)
	requireReply(t, zone, []any{"key"}, "RKV.ADOPT", neighbor.Name(), neighbor.Epoch())
	requireErrorCode(t, zone, "NOTOWNER", "SET", "key", "old")
	requireReply(t, zone, []any{"0", []any{"key"}}, "RKV.OWNED", 0)
	require.Regexp(t, "^NOTOWNER .* must acquire it", zone.Do(t.Context(), "SET", "key", "old").Err())
	require.Equal(t, "new", acquireValue(t, zone, "key"))
	requireReply(t, zone, "OK", "SET", "key", "newer")
}

func TestRepeatedAckLeavesAReceivedMessageWithAReusedID(t *testing.T) {
	t.Parallel()
	const address = "player/{bob}"
	zone, _ := startZoneAgent(t)
	requireReply(t, zone, "OK", "SET", address, "0")
	requireReply(t, zone, "OK", "RKV.SUBSCRIBE", address)
	requireReply(t, zone, "OK", "RKV.SEND", address, "daily", "potion", "DEDUPLICATE", 100)
	messages := newReceiver(t, zone)
	transaction := [][]any{{"SET", address, "potion"}, {"RKV.ACK", address, messages.requireMessage(address, "daily", "potion")}}
	require.NoError(t, runTransaction(t, zone, transaction...))
	// The second message is a duplicate until the receipt of the first has expired.
	for isReceived := false; !isReceived; isReceived = len(messages.receiveMessages("BLOCK", 100)) > 0 {
		requireReply(t, zone, "OK", "RKV.SEND", address, "daily", "sword")
	}
	require.ErrorContains(t, runTransaction(t, zone, transaction...), "is acknowledged")
	acquireValue(t, zone, address)
	requireReply(t, zone, "OK", "RKV.SUBSCRIBE", address)
	token := messages.requireMessage(address, "daily", "sword")
	require.NoError(t, runTransaction(t, zone, []any{"SET", address, "sword"}, []any{"RKV.ACK", address, token}))
}

func TestAckLeavesAMessageThatWasNotReceived(t *testing.T) {
	t.Parallel()
	const address = "player/{bob}"
	zone, _ := startZoneAgent(t)
	requireReply(t, zone, "OK", "SET", address, "0")
	requireReply(t, zone, "OK", "RKV.SEND", address, "daily", "sword")
	requireReply(t, zone, "OK", "RKV.SUBSCRIBE", address)
	token := newReceiver(t, zone).requireMessage(address, "daily", "sword")
	acquireValue(t, zone, address)
	requireReply(t, zone, "OK", "RKV.SUBSCRIBE", address)
	require.ErrorContains(t, runTransaction(t, zone, []any{"SET", address, "potion"}, []any{"RKV.ACK", address, token}), "was not received")
	require.Equal(t, "0", zone.Do(t.Context(), "RKV.ACQUIRE", address).Val().([]any)[0])
	requireReply(t, zone, "OK", "RKV.SUBSCRIBE", address)
	require.Equal(t, []any{token}, newReceiver(t, zone).receiveTokens(1))
	require.NoError(t, runTransaction(t, zone, []any{"SET", address, "sword"}, []any{"RKV.ACK", address, token}))
}
