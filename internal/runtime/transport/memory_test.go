package transport

import (
	"testing"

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
