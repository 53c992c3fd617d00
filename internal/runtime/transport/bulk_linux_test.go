package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// saturateLoop makes each batch of network take 5 ms or more, and calls onBatch with the bytes that it has sent and received.
func saturateLoop(network *Network, onBatch func(byteCount uint64)) {
	var previousBytes uint64
	var runBatch func()
	runBatch = func() {
		totalBytes := network.stats.SentBytes + network.stats.ReceivedBytes
		onBatch(totalBytes - previousBytes)
		previousBytes = totalBytes
		time.Sleep(5 * time.Millisecond)
		network.loop.After(0, runBatch)
	}
	network.loop.Call(func() {
		network.loop.EnableServerMode()
		network.loop.After(0, runBatch)
	})
}

// With one chunk in each batch, a repair from a node with batches of 20 ms ran at 10 MB/s.
func TestSaturatedLoopMovesSeveralChunksOfBulkInABatch(t *testing.T) {
	const messageCount, messageBytes = 16, 2 << 20
	for _, saturatedEnd := range []string{"sender", "receiver"} {
		t.Run(saturatedEnd, func(t *testing.T) {
			server, sender, receiver := newRecordingHandler(), NewNetwork(NewLoop(), Config{}), NewNetwork(NewLoop(), Config{})
			defer sender.loop.Close()
			defer receiver.loop.Close()
			connection := dialAndSend(sender, startListener(t, receiver, server), newRecordingHandler(), &wire.Heartbeat{})
			receiveValue(t, server.messages)
			saturated, maxBatchBytes := map[string]*Network{"sender": sender, "receiver": receiver}[saturatedEnd], uint64(0)
			saturateLoop(saturated, func(byteCount uint64) { maxBatchBytes = max(maxBatchBytes, byteCount) })
			sender.loop.Call(func() {
				for range messageCount {
					connection.SendBulk(&wire.PrepareReply{Value: make([]byte, messageBytes)})
				}
			})
			for range messageCount {
				receiveValue(t, server.messages)
			}
			saturated.loop.Close()
			require.Greater(t, maxBatchBytes, uint64(2*chunkBytes+1<<10))
		})
	}
}
