package transport

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

func TestSendQueuesAndPartialFramesShareOneLimit(t *testing.T) {
	const limitBytes, peerCount = 4 << 20, 8
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		network, shed := NewNetwork(startLoop(), Config{MaxBufferedBytes: limitBytes}), newRecordingHandler()
		requireWithinLimit := func() {
			totalBytes := 0
			network.loop.Call(func() {
				for connection := range network.loop.connections {
					totalBytes += connection.getBufferedBytes()
				}
			})
			require.Less(t, totalBytes, 2*limitBytes)
		}
		client := newRecordingHandler()
		echoed := dialAndSend(network, startListener(t, network, newEchoHandler()), client)
		var stalled []eventloop.Connection
		for range peerCount {
			stalled = append(stalled, dialAndSend(network, startRawServer(t, encodePreamble(modePlaintext)), shed))
		}
		for len(shed.causes) < peerCount {
			network.loop.Call(func() {
				for _, connection := range stalled {
					connection.Send(&wire.PrepareReply{Value: make([]byte, 100<<10)})
				}
				echoed.Send(&wire.PrepareReply{})
			})
			receiveValue(t, client.messages)
			requireWithinLimit()
		}
		for range peerCount {
			expectCause(t, shed, ErrQueueFull, "all connections")
		}

		// Each peer sends 3 MiB of a frame of 4 MiB, and stops.
		partial := append(appendFrameHeader(encodePreamble(modePlaintext), frameMessage, 4<<20), make([]byte, 3<<20)...)
		for range peerCount {
			dialAndSend(network, startRawServer(t, partial), shed)
		}
		for range peerCount - 2 {
			expectCause(t, shed, ErrQueueFull, "all connections")
		}
		requireWithinLimit()
		require.Empty(t, client.causes)
	})
}

// startLargeMessage connects as a client, and sends the first half of a message of messageBytes. The result sends the rest.
func startLargeMessage(t *testing.T, address string, messageBytes int) (stream net.Conn, finishMessage func()) {
	return startLargeMessageAfter(t, address, &wire.Hello{}, messageBytes)
}

func startLargeMessageAfter(t *testing.T, address string, hello *wire.Hello, messageBytes int) (stream net.Conn, finishMessage func()) {
	stream, frame := dialRaw(t, address), encodeFrames(&wire.PrepareReply{Value: make([]byte, messageBytes)})
	_, err := stream.Write(append(encodePreamble(modePlaintext), encodeFrames(hello)...))
	require.NoError(t, err)
	canFinish := make(chan struct{})
	go func() {
		_, _ = stream.Write(frame[:len(frame)/2]) // The test notices a missing message.
		select {
		case <-canFinish:
			_, _ = stream.Write(frame[len(frame)/2:])
		case <-t.Context().Done():
		}
	}()
	return stream, func() { close(canFinish) }
}

func countReservations(network *Network) (grantedCount, waitingCount int) {
	network.loop.Call(func() {
		for index := range network.reservations.queues {
			grantedCount += network.reservations.queues[index].granted.Len()
		}
		waitingCount = network.reservations.countWaiting()
	})
	return grantedCount, waitingCount
}

func waitUntilReservationCounts(t *testing.T, network *Network, grantedCount, waitingCount int) {
	t.Helper()
	require.Eventually(t, func() bool {
		actualGrantedCount, actualWaitingCount := countReservations(network)
		return actualGrantedCount == grantedCount && actualWaitingCount == waitingCount
	}, testTimeout, time.Millisecond)
}

// disableReservationChecks lets a test call checkReservations itself.
func disableReservationChecks(network *Network) *Network {
	network.reservations.hasCheckTimer = true
	return network
}

func TestLargeMessagesBeyondTheLimitWaitInTheirSocketsAndAllArrive(t *testing.T) {
	const limitBytes, messageBytes, clientCount = 8 << 20, 1 << 20, 24
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		network, server := disableReservationChecks(NewNetwork(startLoop(), Config{MaxBufferedBytes: limitBytes})), newRecordingHandler()
		address := startListener(t, network, server)
		var finishers []func()
		for index := range clientCount {
			_, finishMessage := startLargeMessage(t, address, messageBytes)
			finishers = append(finishers, finishMessage)
			waitUntilReservationCounts(t, network, min(index+1, 2), max(index-1, 0))
		}
		for _, finishMessage := range finishers {
			finishMessage()
		}
		for range 2 * clientCount {
			receiveValue(t, server.messages)
		}
		waitUntilReservationCounts(t, network, 0, 0)
		require.Empty(t, server.causes)
	})
}

func TestStalledLargeMessageLosesItsMemoryToOneThatWaits(t *testing.T) {
	for poolIndex, pool := range reservationPools {
		// Such a message fits this pool and the later ones, and waits at this one.
		hello, messageBytes := &wire.Hello{}, min(pool.maxFrameBytes, 2<<20)*3/4
		if pool.isForRelays {
			hello.RelayAddress, messageBytes = "relay:7000", 100<<10
		}
		t.Run(fmt.Sprint("pool ", poolIndex), func(t *testing.T) {
			runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
				requireStalledMessageEviction(t, startLoop(), poolIndex, hello, messageBytes)
			})
		})
	}
}

func requireStalledMessageEviction(t *testing.T, loop *Loop, poolIndex int, hello *wire.Hello, messageBytes int) {
	network, server := disableReservationChecks(NewNetwork(loop, Config{MaxBufferedBytes: 64 << 20})), newRecordingHandler()
	for index := range network.reservations.queues {
		network.reservations.queues[index].maxBytes = 0 // Each pool then holds one message.
	}
	address, holderCount := startListener(t, network, server), len(reservationPools)-poolIndex
	for index := range holderCount {
		startLargeMessageAfter(t, address, hello, messageBytes)
		waitUntilReservationCounts(t, network, index+1, 0)
	}
	require.Eventually(t, func() bool { return int(getStats(network).ReceivedBytes) > holderCount*messageBytes/2 }, testTimeout, time.Millisecond)
	waiting, finishMessage := startLargeMessageAfter(t, address, hello, messageBytes)
	waitUntilReservationCounts(t, network, holderCount, 1)
	finishMessage()
	// The first check may still see progress.
	for checkCount := range maxStalledCheckCount + 1 {
		require.True(t, checkCount == maxStalledCheckCount || len(server.causes) == 0, "closed after %d checks", checkCount)
		network.loop.Call(network.checkReservations)
	}
	require.ErrorContains(t, receiveValue(t, server.causes), "others wait for its memory")
	// These are the Hellos, and the message that has waited.
	for range holderCount + 2 {
		receiveValue(t, server.messages)
	}
	// The waiting client has not found the server silent.
	_, err := io.ReadFull(waiting, make([]byte, preambleBytes+maxStalledCheckCount*frameHeaderBytes))
	require.NoError(t, err)
	require.Empty(t, server.causes, "a pool at which nobody waits has closed a connection")
}
