package agent_test

import (
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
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
	err = zone.Do(t.Context(), "SET", "key", "old").Err()
	knownissue.Expect(t, "the client has not read the key", func(t require.TestingT) { require.Error(t, err, "the client has not read the key") })
}

func TestRepeatedAckLeavesAReceivedMessageWithAReusedID(t *testing.T) {
	t.Parallel()
	const address = "player/{bob}"
	zone, _ := startZoneAgent(t)
	requireReply(t, zone, "OK", "SET", address, "0")
	requireReply(t, zone, "OK", "RKV.SUBSCRIBE", address)
	requireReply(t, zone, "OK", "RKV.SEND", address, "daily", "potion", "DEDUPLICATE", 100)
	messages, transaction := newReceiver(t, zone), [][]any{{"SET", address, "potion"}, {"RKV.ACK", address, "daily"}}
	messages.receiveIDs(1)
	require.NoError(t, runTransaction(t, zone, transaction...))
	// The second message is a duplicate until the receipt of the first has expired.
	for isReceived := false; !isReceived; isReceived = len(messages.receiveMessages("BLOCK", 100)) > 0 {
		requireReply(t, zone, "OK", "RKV.SEND", address, "daily", "sword")
	}
	err := runTransaction(t, zone, transaction...)
	knownissue.Expect(t, "acknowledged the second message", func(t require.TestingT) { require.Error(t, err, "the repetition has acknowledged the second message") })
}

func TestAckLeavesAMessageThatWasNotReceived(t *testing.T) {
	t.Parallel()
	const address = "player/{bob}"
	zone, _ := startZoneAgent(t)
	requireReply(t, zone, "OK", "SET", address, "0")
	requireReply(t, zone, "OK", "RKV.SEND", address, "daily", "sword")
	requireReply(t, zone, "OK", "RKV.SUBSCRIBE", address)
	require.ErrorContains(t, runTransaction(t, zone, []any{"SET", address, "potion"}, []any{"RKV.ACK", address, "daily"}), "was not received")
	require.Equal(t, "0", zone.Do(t.Context(), "RKV.ACQUIRE", address).Val().([]any)[0])
	requireReply(t, zone, "OK", "RKV.SUBSCRIBE", address)
	require.Equal(t, []any{"daily"}, newReceiver(t, zone).receiveIDs(1))
	require.NoError(t, runTransaction(t, zone, []any{"SET", address, "sword"}, []any{"RKV.ACK", address, "daily"}))
}
