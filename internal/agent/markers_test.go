package agent_test

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// stopAfterDelivery stops an agent that has delivered a message of address, and has no acknowledgement.
func stopAfterDelivery(t *testing.T, config agent.Config, address string) {
	running := launchAgent(t, config)
	zone := connectOwner(t, running.address, address)
	requireReply(t, zone, "OK", "RKV.SEND", address, "gift", "10")
	newReceiver(t, zone).receiveTokens(1)
	running.stop()
}

func countMarkers(t *testing.T, config ringkv.Config) (count int) {
	cluster, err := ringkv.Connect(t.Context(), config)
	require.NoError(t, err)
	defer cluster.Close()
	for _, err := range client.GetTarget(cluster).ScanSavedKeys(t.Context(), "outbox/ringkv-blocked/") {
		require.NoError(t, err)
		count++
	}
	return count
}

func TestAgentWithAnotherStateDirectoryBlocksDeliveredAddresses(t *testing.T) {
	t.Parallel()
	config := newZoneConfig(t)
	running := launchAgent(t, config)
	zone := connectOwner(t, running.address, "{player}")
	requireReply(t, zone, "OK", "RKV.SEND", "{player}", "gift", "10")
	newReceiver(t, zone).receiveTokens(1)
	// The first agent goes on running, as on a host that is cut off. Its stop must not take the markers from its successors.
	for range 2 {
		config.WriterName, config.StateDirectory = "", t.TempDir()
		zone = connectRedis(t, redis.Options{Addr: startAgent(t, config)})
		requireReply(t, zone, "OK", "RKV.OPEN", "zone")
		for _, key := range []string{"{player}", "{player}/gold"} {
			requireErrorCode(t, zone, "NOTOWNER", "SET", key, "100")
		}
		requireReply(t, zone, "OK", "SET", "{payer}", "alice")
		running.stop()
	}
	require.Equal(t, "0", acquireValue(t, zone, "{player}"))
	requireReply(t, zone, "OK", "SET", "{player}", "100")
}

func TestAgentForgetsABlockedAddressThatAnotherNameHasTaken(t *testing.T) {
	t.Parallel()
	config := newZoneConfig(t)
	stopAfterDelivery(t, config, "{player}")
	_, err := openWriter(t, config.Client, "other").Acquire(t.Context(), "{player}", ringkv.Force())
	require.NoError(t, err)
	require.Equal(t, 1, countMarkers(t, config.Client))
	// A slow cluster can leave the marker to the next stop.
	for attempt := 0; countMarkers(t, config.Client) > 0; attempt++ {
		require.Less(t, attempt, 5)
		running := launchAgent(t, config)
		connectRaw(t, running.address).requireReplyLine("SET {player}/gold 110", "-NOTOWNER")
		running.stop()
	}
}

func TestAcknowledgedAddressesLeaveABoundedNumberOfMarkers(t *testing.T) {
	if testing.Short() {
		t.Skip("it acknowledges over 1,000 messages")
	}
	t.Parallel()
	const batchSize, batchCount = 260, 5
	config := newZoneConfig(t)
	var hasFailedCompaction atomic.Bool
	config.Logger = slog.New(slog.NewTextHandler(logHook(func(line string) {
		if strings.Contains(line, "may block addresses") {
			hasFailedCompaction.Store(true)
		}
	}), nil))
	zone := connectRedis(t, redis.Options{Addr: startAgent(t, config), ReadTimeout: testTimeout})
	messages, trader := newReceiver(t, zone), connectRedis(t, *zone.Options()).Conn()
	runPipeline := func(add func(redis.Pipeliner) error) {
		_, err := trader.Pipelined(t.Context(), add)
		require.NoError(t, err)
	}
	for batch := range batchCount {
		runPipeline(func(pipeline redis.Pipeliner) error {
			for index := range batchSize {
				pipeline.Do(t.Context(), "RKV.ACQUIRE", fmt.Sprintf("{%d/%d}", batch, index))
				pipeline.Do(t.Context(), "RKV.SEND", fmt.Sprintf("{%d/%d}", batch, index), "gift", "")
			}
			for index := range batchSize {
				pipeline.Do(t.Context(), "RKV.SUBSCRIBE", fmt.Sprintf("{%d/%d}", batch, index))
			}
			return nil
		})
		barrier := trader.Do(t.Context(), "RKV.BARRIER").Val()
		for receivedCount := 0; receivedCount < batchSize; {
			runPipeline(func(pipeline redis.Pipeliner) error {
				for _, message := range messages.receiveMessages("BLOCK", 0) {
					address, token := message.([]any)[0], message.([]any)[1]
					for _, command := range [][]any{{"MULTI"}, {"SET", address, "1"}, {"RKV.ACK", address, token}, {"RKV.AFTER", barrier}, {"EXEC"}} {
						pipeline.Do(t.Context(), command...)
					}
					receivedCount++
				}
				return nil
			})
		}
	}
	// A compaction leaves only the markers of its own batch and the next, unless its deletes time out.
	maxCount := 2 * batchSize
	if hasFailedCompaction.Load() {
		maxCount = batchSize*batchCount - 1
	}
	require.LessOrEqual(t, countMarkers(t, config.Client), maxCount)
}

func TestAddressOfAnotherNameBlocksNoKeyThatWasAcquiredSince(t *testing.T) {
	t.Parallel()
	config := newZoneConfig(t)
	stopAfterDelivery(t, config, "{guild}/alice")
	_, err := openWriter(t, config.Client, "other").Acquire(t.Context(), "{guild}/alice", ringkv.Force())
	require.NoError(t, err)
	zone := connectRedis(t, redis.Options{Addr: startAgent(t, config)})
	require.NoError(t, zone.Do(t.Context(), "RKV.ACQUIRE", "{guild}/bob").Err())
	requireReply(t, zone, "OK", "RKV.SUBSCRIBE", "{guild}/bob")
	requireReply(t, zone, "OK", "RKV.SEND", "{guild}/bob", "gift", "10")
	token := newReceiver(t, zone).requireMessage("{guild}/bob", "gift", "10")
	require.NoError(t, runTransaction(t, zone, []any{"SET", "{guild}/bob", "10"}, []any{"RKV.ACK", "{guild}/bob", token}))
	requireErrorCode(t, zone, "NOTOWNER", "SET", "{guild}/bank", "10")
	require.Equal(t, "10", acquireValue(t, zone, "{guild}/bob"))
}

func TestAcquiredAddressIsReleasedDespiteADelivery(t *testing.T) {
	t.Parallel()
	zone := connectOwner(t, startAgent(t, newZoneConfig(t)), "{bob}")
	requireReply(t, zone, "OK", "RKV.SEND", "{bob}", "gift", "10")
	newReceiver(t, zone).receiveTokens(1)
	requireErrorCode(t, zone, "NOTOWNER", "RKV.RELEASE", "{bob}")
	require.Equal(t, "0", acquireValue(t, zone, "{bob}"))
	requireErrorCode(t, zone, "NOTOWNER", "RKV.RELEASE", "{bob}", "10")
	acquireValue(t, zone, "{bob}/gold")
	require.ErrorContains(t, runTransaction(t, zone, []any{"RKV.RELEASE", "{bob}"}, []any{"SET", "{bob}/gold", "10"}), "NOTOWNER")
	requireReply(t, zone, "OK", "RKV.RELEASE", "{bob}/gold")
	require.NoError(t, runTransaction(t, zone, []any{"RKV.RELEASE", "{bob}"}))
}

func TestMessageWithoutAMarkerIsDeliveredOnceAfterTheOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a timeout and a restart of the nodes")
	}
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	config := agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses()}, WriterName: "zone", WriteTimeout: 5 * time.Second, StateDirectory: t.TempDir()}
	zone := connectRedis(t, redis.Options{Addr: startAgent(t, config), ReadTimeout: testTimeout})
	// A subscription completes with its earlier messages queued. Only the first address gets its marker before the outage.
	subscribeWithGift := func(address string) {
		requireReply(t, zone, "OK", "RKV.SEND", address, "gift", "10")
		requireReply(t, zone, "OK", "SET", address, "0")
		requireReply(t, zone, "OK", "RKV.SUBSCRIBE", address)
	}
	subscribeWithGift("{marked}")
	newReceiver(t, zone).receiveTokens(1)
	subscribeWithGift("{unmarked}")
	stopNodes(t, cluster)
	messages := newReceiver(t, zone)
	messages.requireMessage("{marked}", "gift", "10")
	startNodes(t, cluster)
	messages.requireMessage("{unmarked}", "gift", "10")
	require.Empty(t, messages.receiveMessages())
}
