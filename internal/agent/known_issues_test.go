package agent_test

import (
	"fmt"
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

func TestRepeatedWriteSavesNoEffectOfAFailedTransaction(t *testing.T) {
	t.Parallel()
	address := startAgent(t, newZoneConfig(t))
	zone, source := connectOwner(t, address, "{player}"), connectRaw(t, address)
	requireReply(t, zone, "OK", "RKV.SEND", "{player}", "gift", "10")
	token := newReceiver(t, zone).requireMessage("{player}", "gift", "10")
	source.requireLastLine(fmt.Sprint("MULTI; SET {player} 110; RKV.ACK {player} ", token, "; EXEC"), "-ERR .* needs RKV.AFTER")
	// The client has read the transaction's error. It loses the replies to these commands, and repeats them.
	const repeated = "SET {player} 110; RKV.ACQUIRE {player}"
	require.Regexp(t, "^-NOTOWNER", source.runCommands(repeated)[0])
	source.closeAndWait()
	connectRaw(t, address).runCommands(repeated)
	gold := acquireValue(t, zone, "{player}")
	requireReply(t, zone, "OK", "RKV.SUBSCRIBE", "{player}")
	newReceiver(t, zone).requireMessage("{player}", "gift", "10")
	knownissue.Expect(t, "the gift is saved and delivered again", func(t require.TestingT) {
		require.NotEqual(t, "110", gold, "the gift is saved and delivered again")
	})
}
