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
