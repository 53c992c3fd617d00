package transport

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/wire"
)

func TestIntervalFollowsTheLoad(t *testing.T) {
	loop, now := &Loop{pacer: pacer{isAutomatic: true}}, time.Duration(0)
	runForOneSecond := func(busyTimePerMillisecond time.Duration, writesPerMillisecond int, isBulk bool) time.Duration {
		for end := now + time.Second; now < end; now += time.Millisecond {
			loop.pacer.isBulkBatch = isBulk
			loop.pacer.writeCount += writesPerMillisecond
			loop.pacer.recordBatch(now, now+busyTimePerMillisecond)
		}
		return loop.GetBatchInterval()
	}
	require.Zero(t, runForOneSecond(700*time.Microsecond, 3, false))
	require.InDelta(t, 2*time.Millisecond, runForOneSecond(500*time.Microsecond, 8, false), float64(100*time.Microsecond))
	require.Equal(t, maxAutomaticInterval, runForOneSecond(500*time.Microsecond, 100, false))
	require.Zero(t, runForOneSecond(990*time.Microsecond, 1, true))
	require.Equal(t, maxAutomaticInterval, runForOneSecond(990*time.Microsecond, 1, false))
	require.Zero(t, runForOneSecond(100*time.Microsecond, 1, false))

	loop.SetNetworkRoundTrip(2 * time.Millisecond)
	require.Equal(t, 2*time.Millisecond, runForOneSecond(100*time.Microsecond, 1, false))
	loop.SetNetworkRoundTrip(200 * time.Microsecond)
	loop.pacer.recordBatch(now, now+time.Minute)
	require.Less(t, loop.GetBatchInterval(), time.Millisecond, "one stall")
}

func TestIntervalDelaysOnlyClients(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only the epoll poller paces sockets")
	}
	serverLoop, clientLoop, server := NewLoop(), NewLoop(), newRecordingHandler()
	defer serverLoop.Close()
	defer clientLoop.Close()
	serverLoop.Call(func() { serverLoop.PaceClients(new(time.Hour)) })
	serverNetwork, replies := NewNetwork(serverLoop, Config{}), newRecordingHandler()
	address, network := startListener(t, serverNetwork, server), NewNetwork(clientLoop, Config{})
	client := dialAndSend(network, address, replies, &wire.Hello{})
	receiveValue(t, server.messages)
	// The first request after a quiet interval is served at once, and starts the next interval.
	clientLoop.Call(func() { client.Send(&wire.Fence{RequestID: 1}) })
	expectMessages(t, server, []wire.Message{&wire.Fence{RequestID: 1}})

	// The same holds for output.
	sendToClient := func(requestID uint64) uint64 {
		serverLoop.Call(func() {
			for connection := range serverLoop.connections {
				connection.Send(&wire.FenceReply{RequestID: requestID})
			}
		})
		return getStats(serverNetwork).WriteCalls
	}
	require.Equal(t, sendToClient(1), sendToClient(2))

	clientLoop.Call(func() { client.Send(&wire.Fence{RequestID: 2}) })
	dialAndSend(network, address, newRecordingHandler(), &wire.Witness{DiskID: 1})
	expectMessages(t, server, []wire.Message{&wire.Witness{DiskID: 1}})
	require.Empty(t, server.messages)

	serverLoop.Call(func() {
		for _, timer := range serverLoop.timers.timers {
			timer.deadline = 0
		}
		serverLoop.runExpiredTimers()
	})
	expectMessages(t, server, []wire.Message{&wire.Fence{RequestID: 2}})
	expectMessages(t, replies, []wire.Message{&wire.FenceReply{RequestID: 1}, &wire.FenceReply{RequestID: 2}})
}
