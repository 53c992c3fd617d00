package main

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

// connectAgent starts an agent, and returns a client of it.
func (c *testCluster) connectAgent(flags ...string) (*process, *redis.Client) {
	address := allocateAddresses(1)[0]
	agent := c.run(append([]string{"agent", "--listen", address, "--state-dir", c.t.TempDir(), "--write-timeout", "1m"}, flags...)...)
	c.t.Cleanup(agent.kill)
	agent.waitForLog("agent is ready")
	client := redis.NewClient(&redis.Options{Addr: address, PoolSize: 1, MaxRetries: -1, ReadTimeout: 4 * waitTimeout})
	c.t.Cleanup(func() { _ = client.Close() })
	return agent, client
}

func formatKeys(format string, keyCount int) []string {
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index] = fmt.Sprintf(format, index)
	}
	return keys
}

func TestPrefixesOfClosedConnectionsLeaveRoomForWatches(t *testing.T) {
	skipUnderRaceDetector(t)
	cluster := &testCluster{t: t, addresses: allocateAddresses(3)}
	for _, address := range cluster.addresses {
		cluster.addNode(address, "--memory-bytes", "256MiB")
	}
	cluster.run("init").requireSuccess()
	_, observer := cluster.connectAgent()
	// Such a node accepts 52,428 watches.
	for prefixes := range slices.Chunk(formatKeys("player/{%d}/", 56_000), 500) {
		client := redis.NewClient(&redis.Options{Addr: observer.Options().Addr, MaxRetries: -1, ReadTimeout: waitTimeout})
		pipeline := client.Pipeline()
		for _, prefix := range prefixes {
			pipeline.Do(t.Context(), "RKV.WATCH", prefix)
		}
		_, err := pipeline.Exec(t.Context())
		require.NoError(t, err)
		require.NoError(t, client.Close())
	}
	waitUntil(t, "the idle agent has unwatched the prefixes", func() bool {
		usedBytes, err := strconv.Atoi(observer.InfoMap(t.Context(), "memory").Item("Memory", "used_memory"))
		require.NoError(t, err)
		require.Positive(t, usedBytes, "the newest prefixes stay watched")
		return usedBytes < 1<<20
	})
}

func TestWideDeleteStaysWithinTheAgentsMemoryLimit(t *testing.T) {
	skipUnderRaceDetector(t)
	// The manual adds 30 MiB for the program and 1 MiB for a connection to --max-bytes.
	const maxPeakBytes = (64 + 30 + 1) << 20
	agent, client := startCluster(t, 3, "").connectAgent("--max-bytes", "64MiB", "--writer", "agent")
	require.NoError(t, client.Del(t.Context(), formatKeys("%d", 100_000)...).Err())
	require.LessOrEqual(t, agent.GetUsage().MaxResidentBytes, int64(maxPeakBytes))
}
