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

func newZoneConfig(t *testing.T) agent.Config {
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	return agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout, StateDirectory: t.TempDir()}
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

func TestRepeatedWriteSavesNoEffectOfAnEarlierWritersTransaction(t *testing.T) {
	t.Parallel()
	config := newZoneConfig(t)
	config.WriterName = ""
	address := startAgent(t, config)
	source, next := connectRaw(t, address), connectRaw(t, address)
	source.requireLastLine("RKV.OPEN zone; SET {payer} 100", "+OK")
	source.requireLastLine("MULTI; SET {payer} 90; RKV.SEND {payee} 1 10; EXEC", "-ERR .* needs RKV.AFTER")
	// The client loses this reply, and repeats the command.
	source.requireReplyLine("SET {payer} 90", "-NOTOWNER")
	next.runCommands("RKV.OPEN zone; SET {payer} 90")
	gold := next.runCommands("RKV.ACQUIRE {payer}")[2]
	knownissue.Expect(t, "the payment is saved without its message", func(t require.TestingT) {
		require.Equal(t, "100", gold, "the payment is saved without its message")
	})
}

func TestLateOriginalUndoesNoTransaction(t *testing.T) {
	t.Parallel()
	address := startAgent(t, newZoneConfig(t))
	original, repeating := connectRaw(t, address), connectRaw(t, address)
	original.requireReplyLine("PING", "+PONG")
	// The network delays this command and the close of its connection. The client times out, and repeats it.
	const save = "SET {payer} 100"
	repeating.requireReplyLine(save, "+OK")
	repeating.requireLastLine(formatTrade("{payer}", 90, repeating.getBarrier()), "+OK")
	// The command arrives before the close.
	original.runCommands(save)
	original.closeAndWait()
	gold := repeating.runCommands("RKV.ACQUIRE {payer}")[2]
	knownissue.Expect(t, "the late original undoes the payment", func(t require.TestingT) {
		require.Equal(t, "90", gold, "the late original undoes the payment")
	})
}
