package agent_test

import (
	"fmt"
	"path/filepath"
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

// stopAfterDelivery stops an agent that has delivered a message of address, and has no acknowledgement.
func stopAfterDelivery(t *testing.T, config agent.Config, address string) {
	running := launchAgent(t, config)
	zone := connectOwner(t, running.address, address)
	requireReply(t, zone, "OK", "RKV.SEND", address, "gift", "10")
	newReceiver(t, zone).receiveTokens(1)
	running.stop()
}

func TestAgentWithAnotherStateDirectoryBlocksDeliveredAddresses(t *testing.T) {
	t.Parallel()
	config := newZoneConfig(t)
	stopAfterDelivery(t, config, "{player}")
	config.WriterName, config.StateDirectory = "", t.TempDir()
	zone := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	requireReply(t, zone, "OK", "RKV.OPEN", "zone")
	err := zone.Do(t.Context(), "SET", "{player}", "110").Err()
	knownissue.Expect(t, "the write of the address", func(t require.TestingT) { require.Error(t, err, "the write of the address") })
}

func TestAgentForgetsABlockedAddressThatAnotherNameHasTaken(t *testing.T) {
	t.Parallel()
	config := newZoneConfig(t)
	stopAfterDelivery(t, config, "{player}")
	_, err := openWriter(t, config.Client, "other").Acquire(t.Context(), "{player}", ringkv.Force())
	require.NoError(t, err)
	launchAgent(t, config).stop()
	paths, err := filepath.Glob(filepath.Join(config.StateDirectory, "addresses-*"))
	require.NoError(t, err)
	knownissue.Expect(t, "the stored addresses", func(t require.TestingT) { require.Empty(t, paths, "the stored addresses") })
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
