package transport

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

func TestBulkMessagesArriveInOrder(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		server := newRecordingHandler()
		server.onMessage = eventloop.Connection.SendBulk
		address, network := startListener(t, NewNetwork(startLoop(), Config{}), server), NewNetwork(startLoop(), Config{})
		client, messages := newRecordingHandler(), generateWrites(400)
		connection := dialAndSend(network, address, client)
		network.loop.Call(func() {
			for _, message := range messages {
				connection.SendBulk(message)
			}
		})
		expectMessages(t, client, messages)
		var progress eventloop.Progress
		network.loop.Call(func() { progress = connection.GetProgress() })
		require.Greater(t, progress.BulkQueuedBytes, uint64(4*record.MaxValueBytes))
		require.Equal(t, progress.BulkQueuedBytes, progress.BulkDeliveredBytes)
		require.Greater(t, progress.ReceivedBytes, progress.BulkQueuedBytes)
		require.Equal(t, progress.BulkQueuedBytes, progress.BulkReceivedBytes)
	})
}

func TestSmallMessageOvertakesBulkButNotConversely(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		server, network := newRecordingHandler(), NewNetwork(startLoop(), Config{})
		earlier, bulk := &wire.PrepareReply{RequestID: 1, Value: make([]byte, 1<<20)}, &wire.PrepareReply{RequestID: 2, Value: make([]byte, 8<<20)}
		later := &wire.Hello{RingVersion: 3}
		connection := dialAndSend(network, startListener(t, NewNetwork(startLoop(), Config{}), server), newRecordingHandler(), earlier)
		waitUntilEstablished(t, network)
		network.loop.Call(func() {
			connection.SendBulk(bulk)
			connection.Send(later)
			closeWithoutTimeout(connection)
		})
		expectMessages(t, server, []wire.Message{earlier, later, bulk})
		expectCause(t, server, io.EOF)
	})
}

func TestUnacknowledgedBulkIsLimitedToTheWindow(t *testing.T) {
	network := NewNetwork(NewLoop(), Config{})
	defer network.loop.Close()
	server := newRecordingHandler()
	serverNetwork := NewNetwork(NewLoop(), Config{})
	defer serverNetwork.loop.Close()
	connection := dialAndSend(network, startListener(t, serverNetwork, server), newRecordingHandler(), &wire.Hello{})
	receiveValue(t, server.messages)
	large := &wire.PrepareReply{Value: make([]byte, 2<<20)}
	// The receiver acknowledges nothing during its callback, and its kernel would take more than a window.
	serverNetwork.loop.Call(func() {
		network.loop.Call(func() { connection.SendBulk(large) })
		network.loop.Call(func() { connection.Send(&wire.Hello{RingVersion: 1}) })
		require.LessOrEqual(t, getStats(network).SentBytes, uint64(baseBulkWindowBytes))
	})
	expectMessages(t, server, []wire.Message{&wire.Hello{RingVersion: 1}, large})
}

func TestInvalidBulkFramesAreRefused(t *testing.T) {
	for name, frames := range map[string][]byte{
		"acknowledgement of unsent bytes": appendFrameHeader(nil, frameAcknowledgement, 1),
		"nested fragment":                 appendFrameHeader(appendFrameHeader(nil, frameFragment, frameHeaderBytes), frameFragment, 1),
		"unknown type":                    appendFrameHeader(nil, frameTypeMask, 0),
	} {
		t.Run(name, func(t *testing.T) {
			network, server := NewNetwork(NewLoop(), Config{}), newRecordingHandler()
			defer network.loop.Close()
			_, err := dialRaw(t, startListener(t, network, server)).Write(append(encodePreamble(modePlaintext), frames...))
			require.NoError(t, err)
			expectCause(t, server, wire.ErrMalformed)
		})
	}
}
