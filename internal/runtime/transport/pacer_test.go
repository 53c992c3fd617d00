package transport

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestIntervalAndCycleFollowTheWriteRate(t *testing.T) {
	loop, now := &Loop{pacer: pacer{isAutomatic: true}}, time.Duration(0)
	runForOneSecond := func(writesPerMillisecond int) []time.Duration {
		for end := now + time.Second; now < end; now += time.Millisecond {
			loop.pacer.recordCount += ring.ReplicaCount * writesPerMillisecond
			loop.pacer.recordBatch(now)
		}
		return []time.Duration{loop.GetBatchInterval().Round(time.Millisecond), loop.getCycle().Round(time.Millisecond)}
	}
	require.Equal(t, []time.Duration{0, 0}, runForOneSecond(3))
	require.Equal(t, []time.Duration{2 * time.Millisecond, 2 * time.Millisecond}, runForOneSecond(13))
	require.Equal(t, []time.Duration{maxAutomaticInterval, maxAutomaticInterval}, runForOneSecond(100))
	require.Equal(t, []time.Duration{0, 0}, runForOneSecond(1))

	loop.SetNetworkInterval(3 * time.Millisecond)
	require.Equal(t, []time.Duration{3 * time.Millisecond, 0}, runForOneSecond(1))
	now += networkIntervalLifetime
	require.Equal(t, []time.Duration{0, 0}, runForOneSecond(1))

	loop.pacer.isAutomatic, loop.pacer.interval = false, 20*time.Millisecond
	require.Equal(t, []time.Duration{20 * time.Millisecond, 0}, runForOneSecond(1))
	require.Equal(t, []time.Duration{20 * time.Millisecond, maxAutomaticInterval}, runForOneSecond(100))
	loop.pacer.interval = 0
	require.Equal(t, []time.Duration{0, 0}, runForOneSecond(100))
}

func TestIntervalDelaysOnlyClients(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only the epoll poller paces sockets")
	}
	serverLoop, clientLoop, server := NewLoop(), NewLoop(), newRecordingHandler()
	defer serverLoop.Close()
	defer clientLoop.Close()
	serverLoop.Call(func() { serverLoop.SetBatchInterval(new(time.Hour)) })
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
