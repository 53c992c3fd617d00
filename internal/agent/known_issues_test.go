package agent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func newZoneConfig(t *testing.T) agent.Config {
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	return agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout, StateDirectory: t.TempDir()}
}

func TestRepeatedAcquisitionAfterARestartLetsNoSaveUndoATransaction(t *testing.T) {
	t.Parallel()
	const pipeline = "RKV.ACQUIRE {payer}; SET {payer} 100; MULTI; SET {payer} 90; RKV.SEND {payee} 1 10; EXEC"
	config := newZoneConfig(t)
	running := launchAgent(t, config)
	connectRaw(t, running.address).runUnread(pipeline)
	running.stop()
	address := startAgent(t, config)
	connectRaw(t, address).runUnread(pipeline)
	gold := acquireValue(t, connectRedis(t, redis.Options{Addr: address}), "{payer}")
	knownissue.Expect(t, "the payer's gold", func(t require.TestingT) { require.Equal(t, "90", gold, "the payer's gold") })
}

func TestRefusalOfOneSaveLetsNoOtherUndoATransaction(t *testing.T) {
	t.Parallel()
	address := startAgent(t, newZoneConfig(t))
	for range 2 {
		source := connectRaw(t, address)
		for _, commands := range []string{"SET {payer} 99", "RKV.ACQUIRE {payer}", "SET {payer} 100", "MULTI; SET {payer} 90; RKV.SEND {payee} 1 10; EXEC"} {
			source.runUnread(commands)
		}
	}
	gold := acquireValue(t, connectRedis(t, redis.Options{Addr: address}), "{payer}")
	knownissue.Expect(t, "the payer's gold", func(t require.TestingT) { require.Equal(t, "90", gold, "the payer's gold") })
}

func TestRepeatedSaveRestoresNoDeadlineThatATransactionRemoved(t *testing.T) {
	t.Parallel()
	address := startAgent(t, newZoneConfig(t))
	connectRaw(t, address).runUnread("SET {payer}/item 1 EX 1000; MULTI; SET {payer}/item 1; RKV.SEND {payee} 1 10; EXEC")
	repeating := connectRedis(t, redis.Options{Addr: address})
	_ = repeating.Do(t.Context(), "SET", "{payer}/item", "1", "EX", 1000).Err() // A refusal would be correct.
	ttl, err := repeating.Do(t.Context(), "TTL", "{payer}/item").Int()
	require.NoError(t, err)
	knownissue.Expect(t, "the item's TTL", func(t require.TestingT) { require.Equal(t, -1, ttl, "the item's TTL") })
}

func TestMarkerOfAnAddressDoesNotOutliveItsName(t *testing.T) {
	t.Parallel()
	config := newZoneConfig(t)
	stopAfterDelivery(t, config, "{player}")
	_, err := openWriter(t, config.Client, "other").Acquire(t.Context(), "{player}", ringkv.Force())
	require.NoError(t, err)
	config.WriterName = ""
	reader := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	keys, err := reader.Do(t.Context(), "RKV.SCAN", "outbox/ringkv-blocked/", "KEYSONLY").StringSlice()
	require.NoError(t, err)
	permanentCount := 0
	for _, key := range keys {
		if reader.TTL(t.Context(), key).Val() == -1 {
			permanentCount++
		}
	}
	knownissue.Expect(t, "markers without a deadline", func(t require.TestingT) { require.Zero(t, permanentCount, "markers without a deadline") })
}

func TestDeleteCountsNoOverdueKey(t *testing.T) {
	t.Parallel()
	zone := connectRedis(t, redis.Options{Addr: startAgent(t, newZoneConfig(t))})
	var deletedCount int64
	// The nodes may delete a key first.
	for attempt := 0; attempt < 200 && deletedCount == 0; attempt++ {
		key := fmt.Sprint("session/", attempt)
		requireReply(t, zone, "OK", "SET", key, "", "PX", 1)
		time.Sleep(10 * time.Millisecond)
		deletedCount = zone.Del(t.Context(), key).Val()
	}
	knownissue.Expect(t, "the reply of DEL", func(t require.TestingT) { require.Zero(t, deletedCount, "the reply of DEL") })
}
