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
	runFor := func(duration, busyTimePerMillisecond time.Duration, isBulk bool) time.Duration {
		for end := now + duration; now < end; now += time.Millisecond {
			loop.pacer.isBulkBatch = isBulk
			loop.pacer.recordBatch(now, now+busyTimePerMillisecond)
		}
		return loop.GetBatchInterval()
	}
	require.Zero(t, runFor(time.Second, 200*time.Microsecond, false))
	require.Zero(t, runFor(time.Second, 900*time.Microsecond, true))
	require.Equal(t, maxAutomaticInterval, runFor(time.Second, 900*time.Microsecond, false))
	require.Zero(t, runFor(time.Second, 100*time.Microsecond, false))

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
	address, network := startListener(t, NewNetwork(serverLoop, Config{}), server), NewNetwork(clientLoop, Config{})
	client := dialAndSend(network, address, newRecordingHandler(), &wire.Hello{})
	receiveValue(t, server.messages)
	// The first request after a quiet interval is served at once, and starts the next interval.
	clientLoop.Call(func() { client.Send(&wire.Fence{RequestID: 1}) })
	expectMessages(t, server, []wire.Message{&wire.Fence{RequestID: 1}})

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
}
