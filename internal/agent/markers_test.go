package agent_test

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/client"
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
	connectRaw(t, running.address).runUnread("SET {payer} 100; MULTI; SET {payer} 90; RKV.SEND {payee} 1 10; EXEC")
	// The first agent goes on running, as on a host that is cut off. Its stop must not take the markers from its successors.
	for range 2 {
		config.WriterName, config.StateDirectory = "", t.TempDir()
		zone = connectRedis(t, redis.Options{Addr: startAgent(t, config)})
		requireReply(t, zone, "OK", "RKV.OPEN", "zone")
		for _, key := range []string{"{player}", "{player}/gold", "{payer}"} {
			requireErrorCode(t, zone, "NOTOWNER", "SET", key, "100")
		}
		requireReply(t, zone, "OK", "SET", "{payer}/name", "alice")
		running.stop()
	}
	require.Equal(t, "90", acquireValue(t, zone, "{payer}"))
	requireReply(t, zone, "OK", "SET", "{payer}", "100")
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
	zone := connectRedis(t, redis.Options{Addr: startAgent(t, config), ReadTimeout: testTimeout})
	messages := newReceiver(t, zone)
	runPipeline := func(add func(redis.Pipeliner) error) {
		_, err := zone.Pipelined(t.Context(), add)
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
		for receivedCount := 0; receivedCount < batchSize; {
			runPipeline(func(pipeline redis.Pipeliner) error {
				for _, message := range messages.receiveMessages("BLOCK", 0) {
					address, token := message.([]any)[0], message.([]any)[1]
					for _, command := range [][]any{{"MULTI"}, {"SET", address, "1"}, {"RKV.ACK", address, token}, {"EXEC"}} {
						pipeline.Do(t.Context(), command...)
					}
					receivedCount++
				}
				return nil
			})
		}
	}
	require.Less(t, countMarkers(t, config.Client), batchSize*batchCount)
}
