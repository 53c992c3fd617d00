package transport

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const testTimeout = 20 * time.Second

var testPollers = map[string]func(*Loop) poller{"portable": newPortablePoller}

// runWithEachPoller runs test once for each poller of this platform.
func runWithEachPoller(t *testing.T, test func(t *testing.T, startLoop func() *Loop)) {
	for name, newPoller := range testPollers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, func() *Loop {
				loop := newLoop(newPoller)
				t.Cleanup(loop.Close)
				return loop
			})
		})
	}
}

// recordingHandler passes events to the test, or messages to onMessage if set.
type recordingHandler struct {
	onMessage func(eventloop.Connection, wire.Message)
	messages  chan wire.Message
	causes    chan error
}

func newRecordingHandler() *recordingHandler {
	return &recordingHandler{messages: make(chan wire.Message, 4096), causes: make(chan error, 4096)}
}

func newEchoHandler() *recordingHandler {
	handler := newRecordingHandler()
	handler.onMessage = eventloop.Connection.Send
	return handler
}

func (h *recordingHandler) HandleMessage(connection eventloop.Connection, message wire.Message) {
	if message = wire.Retain(message); h.onMessage != nil {
		h.onMessage(connection, message)
	} else {
		h.messages <- message
	}
}

func (h *recordingHandler) HandleClose(_ eventloop.Connection, cause error) { h.causes <- cause }

func receiveValue[T any](t testing.TB, values <-chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("received no %T within %s", *new(T), testTimeout)
		panic("unreachable")
	}
}

func expectCause(t *testing.T, handler *recordingHandler, expected error, expectedTexts ...string) {
	t.Helper()
	cause := receiveValue(t, handler.causes)
	require.ErrorIs(t, cause, expected)
	for _, expectedText := range expectedTexts {
		require.ErrorContains(t, cause, expectedText)
	}
}

func startListener(t testing.TB, network *Network, handler eventloop.Handler) string {
	t.Helper()
	listener, err := network.Listen("127.0.0.1:0", handler)
	if err != nil {
		t.Fatal(err)
	}
	return listener.GetAddress()
}

func dialAndSend(network *Network, address string, handler eventloop.Handler, messages ...wire.Message) (connection eventloop.Connection) {
	network.loop.Call(func() {
		connection = network.Dial(address, handler)
		for _, message := range messages {
			connection.Send(message)
		}
	})
	return connection
}

func waitUntilEstablished(t *testing.T, network *Network) {
	t.Helper()
	require.Eventually(t, func() bool { return getStats(network).ConnectionCount > 0 }, testTimeout, time.Millisecond)
}

// closeWithoutTimeout is Close without lingerTimeout, which a large queue can exceed on a slow machine. It runs on the loop.
func closeWithoutTimeout(connection eventloop.Connection) {
	connection.Close()
	connection.(*Connection).timer.Stop()
}

// generateWrites returns messages from a few bytes to the largest value.
func generateWrites(count int) []wire.Message {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	messages := make([]wire.Message, count)
	for index := range messages {
		value := make([]byte, random.IntN(1<<random.IntN(18)))
		if index%100 == 50 {
			value = make([]byte, record.MaxValueBytes)
		}
		_, _ = source.Read(value)
		messages[index] = &wire.Write{RequestID: uint64(index), Record: record.Record{Key: "key", Value: value}}
	}
	return messages
}

func expectMessages(t *testing.T, handler *recordingHandler, expected []wire.Message) {
	t.Helper()
	var codec wire.Codec
	for index, message := range expected {
		if !bytes.Equal(codec.Encode(nil, receiveValue(t, handler.messages)), codec.Encode(nil, message)) {
			t.Fatalf("message %d differs from the one sent", index)
		}
	}
}

func TestMessagesArriveInOrder(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		address := startListener(t, NewNetwork(startLoop(), Config{}), newEchoHandler())
		client, messages := newRecordingHandler(), generateWrites(400)
		dialAndSend(NewNetwork(startLoop(), Config{}), address, client, messages...)
		expectMessages(t, client, messages)
	})
}

func TestOneBatchIsOneWriteCall(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		server, network := newRecordingHandler(), NewNetwork(startLoop(), Config{})
		connection := dialAndSend(network, startListener(t, NewNetwork(startLoop(), Config{}), server), newRecordingHandler(), &wire.Hello{})
		receiveValue(t, server.messages)
		before := getStats(network)
		network.loop.Call(func() {
			network.loop.Defer(func() { connection.Send(&wire.Hello{}) })
			for range 99 {
				connection.Send(&wire.Hello{})
			}
		})
		after := getStats(network)
		require.Equal(t, before.WriteCalls+1, after.WriteCalls)
		require.Equal(t, before.SentMessages+100, after.SentMessages)
		require.Equal(t, after.SentBytes, after.SentBytesByKind[new(wire.Hello).Kind()])
	})
}

func TestCloseSendsTheQueue(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		server, client, messages := newRecordingHandler(), newRecordingHandler(), generateWrites(300)
		address, network := startListener(t, NewNetwork(startLoop(), Config{}), server), NewNetwork(startLoop(), Config{})
		connection := dialAndSend(network, address, client)
		waitUntilEstablished(t, network)
		network.loop.Call(func() {
			for _, message := range messages {
				connection.Send(message)
			}
			connection.Close()
			connection.Send(&wire.Hello{})
		})
		expectMessages(t, server, messages)
		expectCause(t, server, io.EOF)
		waitUntilNoConnections(t, network)
		require.Empty(t, server.messages)
		require.Empty(t, client.causes)
	})
}

func TestClosingTheLoopEndsItsConnectionsAndListeners(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		serverLoop, server, client, network := startLoop(), newEchoHandler(), newRecordingHandler(), NewNetwork(startLoop(), Config{})
		address := startListener(t, NewNetwork(serverLoop, Config{}), server)
		dialAndSend(network, address, client, &wire.Hello{})
		receiveValue(t, client.messages)
		serverLoop.Close()
		expectCause(t, client, io.EOF)
		require.Empty(t, server.causes)
		listener, err := network.Listen(address, server)
		require.NoError(t, err)
		require.Equal(t, address, listener.GetAddress())
	})
}
