package transport

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestBatchIntervalIsTheBatchAtARandomMoment(t *testing.T) {
	loop, now := &Loop{}, time.Duration(0)
	// runBatches repeats batches of durations, and then idleTime, for several windows.
	runBatches := func(idleTime time.Duration, durations ...time.Duration) float64 {
		for end := now + 3*meterWindow; now < end; now += idleTime {
			for _, duration := range durations {
				loop.meter.batchStart = now
				now += duration
				loop.meter.recordBatch(now)
			}
		}
		return float64(loop.GetBatchInterval()) / float64(time.Millisecond)
	}
	require.InEpsilon(t, 1, runBatches(0, time.Millisecond), 0.05)
	require.InEpsilon(t, 0.5, runBatches(time.Millisecond, time.Millisecond), 0.05)
	require.InEpsilon(t, 0.82, runBatches(0, 100*time.Microsecond, 900*time.Microsecond), 0.05, "9 of 10 requests meet the longer batch")
	require.InEpsilon(t, 2.5, runBatches(0, 2500*time.Microsecond), 0.001, "a saturated loop")
	require.Less(t, runBatches(40*time.Millisecond, 10*time.Millisecond), 1.0, "one stall in each window")
	require.InEpsilon(t, 3, runBatches(0, time.Minute), 0.001, "a pause")
	require.Less(t, runBatches(40*time.Millisecond, 100*time.Microsecond), 0.001, "an idle loop after a pause")
}

func TestServerReadsNeighborsBeforeClients(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only the epoll poller has secondary sockets")
	}
	serverLoop, clientLoop, server := NewLoop(), NewLoop(), newRecordingHandler()
	defer serverLoop.Close()
	defer clientLoop.Close()
	serverLoop.Call(serverLoop.EnableServerMode)
	address, network := startListener(t, NewNetwork(serverLoop, Config{}), server), NewNetwork(clientLoop, Config{})
	client := dialAndSend(network, address, newRecordingHandler(), &wire.Hello{})
	receiveValue(t, server.messages)
	neighbor := dialAndSend(network, address, newRecordingHandler(), &wire.Witness{DiskID: 1})
	receiveValue(t, server.messages)

	// A posted callback runs on the poller's goroutine, so the poller finds both messages in its next wait.
	serverLoop.Post(func() {
		clientLoop.Call(func() { client.Send(&wire.Fence{RequestID: 1}) })
		clientLoop.Call(func() { neighbor.Send(&wire.Witness{DiskID: 2}) })
	})
	expectMessages(t, server, []wire.Message{&wire.Witness{DiskID: 2}, &wire.Fence{RequestID: 1}})
}
