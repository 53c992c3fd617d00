package transport

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestBatchIntervalIsTheShortestThatAvoidsSaturation(t *testing.T) {
	loop, now := &Loop{}, time.Duration(0)
	// A batch takes fixedCost, and workShare of the time since the last one began.
	const fixedCost = 200 * time.Microsecond
	runFor := func(duration time.Duration, workShare float64, arrivalGap time.Duration) time.Duration {
		for end := now + duration; now < end; {
			period := max(arrivalGap, loop.GetBatchInterval(), time.Duration(float64(fixedCost)/(1-workShare)))
			loop.pacer.batchStart = now
			loop.pacer.recordBatch(now + fixedCost + time.Duration(workShare*float64(period)))
			now += period
		}
		return loop.GetBatchInterval()
	}
	require.Zero(t, runFor(time.Second, 0.3, time.Millisecond), "a loop that is half idle")
	require.InEpsilon(t, float64(fixedCost)/(targetUtilization-0.5), float64(runFor(time.Second, 0.5, 0)), 0.05)
	require.Equal(t, maxBatchInterval, runFor(time.Second, 0.9, 0))
	require.Zero(t, runFor(200*time.Millisecond, 0, 100*time.Millisecond), "an idle loop")

	loop.pacer.batchStart = now
	loop.pacer.recordBatch(now + time.Minute)
	require.Less(t, loop.GetBatchInterval(), maxBatchInterval/4, "after one pause")
}

func TestIntervalDelaysOnlyTheRequestsOfClients(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only the epoll poller paces sockets")
	}
	serverLoop, clientLoop, server := NewLoop(), NewLoop(), newRecordingHandler()
	defer serverLoop.Close()
	defer clientLoop.Close()
	serverLoop.Call(func() {
		serverLoop.EnablePacing()
		// The first window never ends, so the interval stays.
		serverLoop.pacer.interval.Store(int64(time.Hour))
		serverLoop.pacer.windowStart += time.Hour
	})
	serverNetwork, replies := NewNetwork(serverLoop, Config{}), newRecordingHandler()
	address, network := startListener(t, serverNetwork, server), NewNetwork(clientLoop, Config{})
	client := dialAndSend(network, address, replies, &wire.Hello{})
	receiveValue(t, server.messages)
	// The first request after a quiet interval is served at once, and starts the next interval.
	clientLoop.Call(func() { client.Send(&wire.Fence{RequestID: 1}) })
	expectMessages(t, server, []wire.Message{&wire.Fence{RequestID: 1}})

	// Output does not wait.
	serverLoop.Call(func() {
		for connection := range serverLoop.connections {
			connection.Send(&wire.FenceReply{RequestID: 1})
		}
	})
	expectMessages(t, replies, []wire.Message{&wire.FenceReply{RequestID: 1}})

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
