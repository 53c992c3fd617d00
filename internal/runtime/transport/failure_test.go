package transport

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

func encodeFrames(messages ...wire.Message) (frames []byte) {
	var codec wire.Codec
	for _, message := range messages {
		encoded := codec.Encode(nil, message)
		frames = append(binary.BigEndian.AppendUint32(frames, uint32(len(encoded))), encoded...)
	}
	return frames
}

func dialRaw(t *testing.T, address string) net.Conn {
	t.Helper()
	stream, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = stream.Close() })
	require.NoError(t, stream.SetDeadline(time.Now().Add(testTimeout)))
	return stream
}

// startRawServer accepts one connection, sends greeting, and reads nothing.
func startRawServer(t *testing.T, greeting []byte) string {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		if stream, err := listener.Accept(); err == nil {
			_, _ = stream.Write(greeting)
			<-t.Context().Done()
			_ = stream.Close()
		}
	}()
	return listener.Addr().String()
}

func getStats(network *Network) (stats Stats) {
	network.loop.Call(func() { stats = network.GetStats() })
	return stats
}

func waitUntilNoConnections(t *testing.T, network *Network) {
	t.Helper()
	require.Eventually(t, func() bool { return getStats(network).ConnectionCount == 0 }, testTimeout, time.Millisecond)
}

func TestInvalidFrameIsReportedToBothSides(t *testing.T) {
	cases := []struct {
		frame    []byte
		expected error
	}{
		{[]byte{0xff, 0xff, 0xff, 0xff}, ErrFrameTooLarge},
		{[]byte{0, 0, 0, 0}, wire.ErrMalformed},
		{[]byte{0, 0, 0, 1, 255}, wire.ErrMalformed},
		{[]byte{0, 0, 0, 2, 1, 0x80}, wire.ErrMalformed},
	}
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		server, network := newRecordingHandler(), NewNetwork(startLoop(), Config{})
		address := startListener(t, network, server)
		for _, testCase := range cases {
			stream, hello := dialRaw(t, address), &wire.Hello{ClusterID: 7}
			_, err := stream.Write(append(append(append(encodePreamble(modePlaintext), encodeFrames(hello)...), testCase.frame...), encodeFrames(hello)...))
			require.NoError(t, err)
			expectMessages(t, server, []wire.Message{hello})
			expectCause(t, server, testCase.expected)
			reply, err := io.ReadAll(stream)
			require.NoError(t, err)
			refusal, err := new(wire.Codec).Decode(reply[preambleBytes+frameHeaderBytes:])
			require.NoError(t, err)
			require.Contains(t, refusal.(*wire.Refusal).Reason, testCase.expected.Error())
			require.NoError(t, stream.Close())
		}
		waitUntilNoConnections(t, network)
		require.Empty(t, server.messages)
		require.Empty(t, server.causes)
	})
}

func TestFailedHandshakeNamesItsCause(t *testing.T) {
	loop := NewLoop()
	defer loop.Close()
	for _, testCase := range []struct {
		greeting, text string
		timeout        time.Duration
		expected       error
	}{
		{"ringkv\xc8\x00", "wire format 200", testTimeout, ErrIncompatible},
		{"HTTP/1.1 400", "not ringkv", testTimeout, ErrIncompatible},
		{string(encodePreamble(modeTLS)), "requires credentials", testTimeout, ErrCredentials},
		{"", "not completed within 1.8s", 1800 * time.Millisecond / eventloop.ReachableTimeoutFactor, context.DeadlineExceeded},
	} {
		client := newRecordingHandler()
		dialAndSend(NewNetwork(loop, Config{HandshakeTimeout: testCase.timeout}), startRawServer(t, []byte(testCase.greeting)), client)
		expectCause(t, client, testCase.expected, testCase.text)
	}
}

func TestListenerAnswersAnotherVersionWithItsOwn(t *testing.T) {
	network := NewNetwork(NewLoop(), Config{})
	defer network.loop.Close()
	stream := dialRaw(t, startListener(t, network, newRecordingHandler()))
	_, err := stream.Write([]byte("ringkv\xc8\x00 and more"))
	require.NoError(t, err)
	reply, err := io.ReadAll(stream)
	require.NoError(t, err)
	require.Equal(t, encodePreamble(modePlaintext), reply)
	require.Eventually(t, func() bool { return getStats(network).RefusedConnections == 1 }, testTimeout, time.Millisecond)
}

func TestPortInUseAndClosedPort(t *testing.T) {
	network, client := NewNetwork(NewLoop(), Config{}), newRecordingHandler()
	defer network.loop.Close()
	listener, err := network.Listen("127.0.0.1:0", client)
	require.NoError(t, err)
	_, err = network.Listen(listener.GetAddress(), client)
	require.ErrorContains(t, err, listener.GetAddress())
	require.NoError(t, listener.Close())
	dialAndSend(network, listener.GetAddress(), client, &wire.Hello{})
	require.ErrorContains(t, receiveValue(t, client.causes), "refused")
}

func TestDialPassesOverSilentAddressOfHost(t *testing.T) {
	silent, live := startRawServer(t, nil), startRawServer(t, nil)
	dialer := net.Dialer{ControlContext: func(ctx context.Context, _, address string, _ syscall.RawConn) error {
		if address != silent {
			return nil
		}
		<-ctx.Done()
		return ctx.Err()
	}}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	stream, err := dialWithRetries(ctx, dialer, []string{silent, live})
	require.NoError(t, err)
	require.Equal(t, live, stream.RemoteAddr().String())
	require.NoError(t, stream.Close())
}

func TestConnectionLimit(t *testing.T) {
	loop := NewLoop()
	defer loop.Close()
	serverNetwork, network, client := NewNetwork(loop, Config{MaxConnections: 2}), NewNetwork(loop, Config{}), newRecordingHandler()
	address := startListener(t, serverNetwork, newEchoHandler())
	for range 20 {
		var connections []eventloop.Connection
		for range 2 {
			connections = append(connections, dialAndSend(network, address, client, &wire.Hello{}))
			receiveValue(t, client.messages)
		}
		dialAndSend(network, address, client, &wire.Hello{})
		expectCause(t, client, ErrRefused, "connection limit")
		for _, connection := range connections {
			loop.Call(connection.Close)
		}
		waitUntilNoConnections(t, serverNetwork)
	}
}

func TestSilentPeersDoNotHoldTheLimit(t *testing.T) {
	loop := NewLoop()
	defer loop.Close()
	address, client := startListener(t, NewNetwork(loop, Config{MaxConnections: 2, HandshakeTimeout: time.Hour}), newEchoHandler()), newRecordingHandler()
	for range 3 {
		silent, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = silent.Close() })
	}
	dialAndSend(NewNetwork(loop, Config{}), address, client, &wire.Hello{})
	receiveValue(t, client.messages)
}

func TestSlowPeerFillsOnlyItsOwnQueue(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		network, slowClient, client := NewNetwork(startLoop(), Config{MaxQueuedBytes: 4 << 20}), newRecordingHandler(), newRecordingHandler()
		slowConnection := dialAndSend(network, startRawServer(t, encodePreamble(modePlaintext)), slowClient)
		connection := dialAndSend(network, startListener(t, network, newEchoHandler()), client)
		for len(slowClient.causes) == 0 {
			network.loop.Call(func() {
				slowConnection.Send(&wire.PrepareReply{Value: make([]byte, 100<<10)})
				connection.Send(&wire.Hello{})
			})
			receiveValue(t, client.messages)
		}
		expectCause(t, slowClient, ErrQueueFull)
	})
}

func TestPeerThatAcceptsNoBytesTimesOut(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("TCP_USER_TIMEOUT is specific to Linux")
	}
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		network, client := NewNetwork(startLoop(), Config{PeerTimeout: 300 * time.Millisecond}), newRecordingHandler()
		dialAndSend(network, startRawServer(t, encodePreamble(modePlaintext)), client, &wire.PrepareReply{Value: make([]byte, 15<<20)})
		expectCause(t, client, syscall.ETIMEDOUT)
	})
}

func TestBusyLoopSlowsItsSender(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		network, server := NewNetwork(startLoop(), Config{}), newRecordingHandler()
		stream := dialRaw(t, startListener(t, network, server))
		_, err := stream.Write(append(encodePreamble(modePlaintext), encodeFrames(&wire.Hello{})...))
		require.NoError(t, err)
		receiveValue(t, server.messages)
		frame := encodeFrames(&wire.PrepareReply{Value: make([]byte, 1<<20)})
		network.loop.Call(func() {
			for index := 0; index < 256 && err == nil; index++ {
				_ = stream.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
				_, err = stream.Write(frame)
			}
		})
		require.ErrorContains(t, err, "timeout")
	})
}

func TestFailureInSendIsReportedAfterTheCallback(t *testing.T) {
	network, client := NewNetwork(NewLoop(), Config{}), newRecordingHandler()
	defer network.loop.Close()
	address, oversized := startListener(t, network, newRecordingHandler()), &wire.PrepareReply{Value: make([]byte, wire.MaxMessageBytes)}
	network.loop.Call(func() {
		network.Dial(address, client).Send(oversized)
		closedConnection := network.Dial(address, client)
		closedConnection.Send(oversized)
		closedConnection.Close()
		assert.Empty(t, client.causes)
	})
	expectCause(t, client, ErrFrameTooLarge)
	require.Empty(t, client.causes)
}

func TestRefusalReachesAPeerThatIsStillSending(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		server, client := newRecordingHandler(), newRecordingHandler()
		server.onMessage = func(connection eventloop.Connection, _ wire.Message) {
			connection.Send(&wire.Refusal{Reason: "other cluster"})
			connection.Close()
		}
		serverNetwork := NewNetwork(startLoop(), Config{})
		dialAndSend(NewNetwork(startLoop(), Config{}), startListener(t, serverNetwork, server), client, generateWrites(300)...)
		expectCause(t, client, ErrRefused, "other cluster")
		waitUntilNoConnections(t, serverNetwork)
		require.Equal(t, uint64(1), getStats(serverNetwork).ReceivedMessages)
		require.Empty(t, server.causes)
	})
}

// FuzzParseFrames checks that how a stream is split into reads changes nothing.
func FuzzParseFrames(f *testing.F) {
	valid := encodeFrames(&wire.Hello{ClusterID: 300}, &wire.Refusal{Reason: "reason"}, &wire.PrepareReply{Value: make([]byte, 40)})
	for readLength := range 12 {
		f.Add(valid, uint8(readLength))
		f.Add(append(valid[:len(valid):len(valid)], 0xff, 0, 0, 0, 1), uint8(readLength))
		f.Add(append(make([]byte, 4), valid...), uint8(readLength))
	}
	loop := NewLoop()
	defer loop.Close()
	parseStream := func(stream []byte, readLength int) (messages []wire.Message, isClosed bool) {
		handler := &recordingHandler{causes: make(chan error, 1)}
		handler.onMessage = func(_ eventloop.Connection, message wire.Message) { messages = append(messages, message) }
		loop.Call(func() {
			connection := NewNetwork(loop, Config{}).addConnection("test", handler)
			defer connection.release()
			for ; len(stream) > 0; stream = stream[min(readLength, len(stream)):] {
				connection.handleBytes(stream[:min(readLength, len(stream))])
			}
		})
		return messages, len(handler.causes) > 0
	}
	f.Fuzz(func(t *testing.T, stream []byte, readLength uint8) {
		expectedMessages, expectedIsClosed := parseStream(stream, len(stream))
		messages, isClosed := parseStream(stream, int(readLength)+1)
		require.Equal(t, expectedMessages, messages)
		require.Equal(t, expectedIsClosed, isClosed)
	})
}
